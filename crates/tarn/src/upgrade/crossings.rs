//! A record that waits in a sort, a join or the like has reached what lies beside that stage, and has yet to reach what lies
//! after it. New code must agree on which is which, or the record would count twice or never.

use super::succession::WAITING;
use crate::plan::graph::Graph;
use std::collections::{BTreeMap, BTreeSet};
use tarn_plan::program::{Plan, Side};

impl Graph {
    /// See [`Terms::sides`](tarn_plan::program::Terms::sides). A compiler has a finer check of its own.
    pub fn sides(&self) -> BTreeMap<String, BTreeMap<String, Side>> {
        let holds_records = |stage: &&String| {
            self.succession.shapes.get(*stage).is_some_and(|it| it.contains_key(WAITING.0))
                && self.succession.compiler.is_none()
        };
        let holders = self.succession.state.keys().filter(holds_records);
        holders.map(|holder| (holder.clone(), self.sides_of(holder))).filter(|(_, it)| !it.is_empty()).collect()
    }

    fn sides_of(&self, holder: &str) -> BTreeMap<String, Side> {
        let counting = |(stages, streams): (BTreeSet<&str>, BTreeSet<&str>)| {
            let stages = stages.into_iter().filter(|it| self.succession.state.contains_key(*it) || self.is_lookup(it));
            BTreeSet::from_iter(stages.chain(streams).map(str::to_owned))
        };
        let sources = self.sources().filter_map(|source| self.vertices[source.0].stages().next());
        let feeding = sources.filter(|source| self.links.after(source).0.contains(holder));
        let beside = BTreeSet::from_iter(feeding.flat_map(|it| counting(self.links.after_but_for(it, Some(holder)))));
        let after = counting(self.links.after(holder));
        let only_after = after.difference(&beside).map(|it| (it.clone(), Side::After));
        only_after.chain(beside.difference(&after).map(|it| (it.clone(), Side::Beside))).collect()
    }

    /// Fails if a stage with state, a lookup or an output has crossed a stage that keeps its waiting records.
    pub fn check_crossings(&self, former: &Plan, heirs: &BTreeSet<String>) -> Result<(), String> {
        let holding = heirs | &self.succession.outlived(former);
        for (holder, sides) in self.sides().iter().filter(|(holder, _)| holding.contains(*holder)) {
            let Some(before) = former.terms.sides.get(holder) else { continue };
            let is_given_up = |name: &str| self.succession.discards(name, former.version);
            let has_crossed = |(name, side): &(&String, &Side)| {
                before.get(*name).is_some_and(|it| it != *side)
                    && !is_given_up(name)
                    && !is_given_up(&format!("{holder}>{name}"))
            };
            let Some((name, side)) = sides.iter().find(has_crossed) else { continue };
            let (harm, next) =
                (if *side == Side::After { "get twice" } else { "miss" }, self.succession.next_version(former));
            return Err(format!(
                "\"{name}\" is now on the other side of stage \"{holder}\", so it would {harm} the records that wait there; \
                 put it back, or accept that with job.version({next}) and job.discard(\"{holder}>{name}\", {next})"
            ));
        }
        Ok(())
    }
}
