//! Refuses a backfill in which `features` would get their records out of order, because a real service has delayed some.

use super::pace::{calls_service, delays_of};
use super::wire::Setup;
use crate::plan::graph::Graph;
use crate::plan::waits::Wait;
use std::collections::BTreeMap;

/// Gives the stages that must stop the backfill if an event-time timer of theirs gives a record, each with the reason.
pub(super) fn vet(graph: &Graph, setup: &Setup) -> Result<BTreeMap<String, String>, String> {
    let (ports, mut at_timers) = (&graph.ports, BTreeMap::new());
    for (stage, &(port, vertex)) in &graph.backfill.timed_features {
        let lookup = ports.waiters_before(port).find_map(|it| match it.wait {
            // A lookup keeps the order of each key's records.
            Wait::Answer => (calls_service(setup, it) && it.vertex != vertex).then_some(it),
            Wait::Turn | Wait::Timer => None,
            Wait::Watermark | Wait::Match => {
                delays_of(graph, setup, graph.renumbered[it.vertex.0]).find(|it| it.wait == Wait::Answer)
            }
        });
        let Some(lookup) = lookup.map(|it| &it.stage) else { continue };
        let refusal = format!(
            "in stage {stage:?} records would come out of order, and get wrong features, since lookup {lookup:?} calls a real \
             service. Give --stub {lookup}=JSON, or put sort_by_time between the features and their key_by"
        );
        let recent = ports.since_last_sort(port);
        let mut origins = recent.iter().filter(|it| ports.sorts(**it) || ports.links_into(**it).next().is_none());
        let (Some(sort), None) = (origins.next().and_then(|it| ports.waiters.get(it)), origins.next()) else {
            return Err(refusal);
        };
        for later in recent.iter().filter_map(|it| ports.waiters.get(it)) {
            match later.wait {
                Wait::Match => return Err(refusal),
                Wait::Answer if calls_service(setup, later) && later.vertex != vertex => return Err(refusal),
                Wait::Timer if later.vertex != sort.vertex => {
                    drop(at_timers.insert(later.stage.clone(), refusal.clone()))
                }
                Wait::Watermark | Wait::Answer | Wait::Timer | Wait::Turn => {}
            }
        }
    }
    Ok(at_timers)
}
