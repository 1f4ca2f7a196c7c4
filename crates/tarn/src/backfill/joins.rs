//! Refuses a backfill in which a record would meet another row of a table than that of its own time.
//!
//! `join_table` and broadcast state show a table as it is when a record comes. [`tables`](super::tables) makes that the
//! record's own time where it can. A record that waits on the way has no time that Tarn knows of, so there it asks.

use super::pace::calls_service;
use super::wire::{Setup, inexact_join};
use crate::plan::graph::Graph;
use crate::plan::waits::{Wait, Waiter};
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::VertexId;

/// A stage that takes a changelog.
pub(crate) struct Join {
    pub stage: String,
    pub vertex: VertexId,
    /// The port of its records.
    pub records: usize,
    /// That of its changes.
    pub changes: usize,
}

/// Gives the stages that must stop the backfill if an event-time timer of theirs gives a record, each with the reason.
/// Timers by the clock fire at their own time, and only a run shows which kind a stage sets.
pub(super) fn vet(graph: &Graph, setup: &Setup) -> Result<BTreeMap<String, String>, String> {
    let (ports, mut at_timers) = (&graph.ports, BTreeMap::new());
    let stream_of = |source: &VertexId| graph.vertices[source.0].source.as_deref().expect("it is a source");
    for Join { stage, vertex, records, changes } in &ports.joins {
        let sources = |port: usize, is_barred: &dyn Fn(&usize) -> bool| {
            let first = ports.sources_up_to([(port, *vertex)], is_barred);
            BTreeSet::from_iter(first.iter().map(|source| graph.renumbered[source.0]))
        };
        let Some(table) = sources(*changes, &|_| false).intersection(&setup.changing).map(stream_of).next() else {
            continue;
        };
        let refusal = |what: &str, remedy: &str| {
            format!(
                "in stage {stage:?} {what} would not meet stream {table:?} as it was at their own time. {remedy}, or use \
                 join_as_of. {}",
                inexact_join(table)
            )
        };
        // The tables that the records have met before give them no records.
        let is_table = |port: &usize| ports.changelogs.contains(port);
        if let Some(stream) = sources(*records, &is_table).intersection(&setup.untimed).map(stream_of).next() {
            let what = format!("the records of stream {stream:?}, which have no times,");
            return Err(refusal(&what, &format!("Give --time {stream}=COLUMN")));
        }
        let before = ports.up_to_barred(*records, is_table);
        for waiter @ Waiter { stage: earlier, wait, .. } in before.iter().filter_map(|port| ports.waiters.get(port)) {
            let (waited, first) = (format!("records that have waited in {earlier:?}"), "Join before that stage");
            match wait {
                Wait::Watermark | Wait::Match => {}
                Wait::Timer => drop(at_timers.insert(earlier.clone(), refusal(&waited, first))),
                Wait::Answer if !calls_service(setup, waiter) => {}
                Wait::Answer => return Err(refusal(&waited, &format!("{first}, give --stub {earlier}=JSON"))),
                Wait::Turn => return Err(refusal(&waited, first)),
            }
        }
        // The table can stay behind by only one lag.
        let recent = ports.since_last_sort(*records);
        let mut lags_us = BTreeSet::new();
        for Waiter { stage: earlier, wait, vertex } in recent.iter().filter_map(|port| ports.waiters.get(port)) {
            lags_us.extend((*wait == Wait::Watermark).then(|| graph.lag_us(graph.renumbered[vertex.0])));
            if *wait == Wait::Match || lags_us.len() > 1 {
                let what = format!("records that have waited in {earlier:?}, some for longer than others,");
                return Err(refusal(&what, "Put sort_by_time just before the join"));
            }
        }
        let is_released = |port: &usize| ports.waiters.get(port).is_some_and(|it| it.wait.ends_only_by_watermark());
        if before.iter().any(is_released) {
            let holds = |port: &usize| is_table(port) || is_released(port);
            if !sources(*records, &holds).is_empty() {
                let what = "records that have not waited for the watermark, among others that have,";
                return Err(refusal(what, "Join before the sort or the window"));
            }
            let own = graph.renumbered[vertex.0];
            // A frame waits whole, so it cannot also bring records, or changes for a join whose records have not waited.
            let is_prompt = |it: &&Join| !ports.up_to_barred(it.records, is_table).iter().any(is_released);
            let prompt = ports.joins.iter().filter(is_prompt).flat_map(|it| ports.up_to(it.changes));
            let at_once = BTreeSet::from_iter(prompt.chain(before.iter().copied()));
            if !senders(graph, own, &ports.up_to(*changes)).is_disjoint(&senders(graph, own, &at_once)) {
                return Err(refusal(
                    "records that have waited for the watermark",
                    "Join before the sort or the window",
                ));
            }
        }
    }
    Ok(at_timers)
}

/// The vertices that send to these `ports` of `vertex`.
pub(super) fn senders(graph: &Graph, vertex: VertexId, ports: &BTreeSet<usize>) -> BTreeSet<VertexId> {
    let edges = graph.vertices[vertex.0].edges_in.iter();
    edges.filter(|edge| ports.contains(&edge.port)).map(|edge| edge.from).collect()
}
