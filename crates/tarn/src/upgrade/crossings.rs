//! A record that waits in a sort, a join or the like has reached what lies beside that stage, and has yet to reach what lies
//! after it. New code must agree on which is which, or the record would count twice or never.

use super::succession::WAITING;
use crate::plan::graph::Graph;
use std::cmp::Ordering::{Greater, Less};
use std::collections::{BTreeMap, BTreeSet};
use tarn_plan::program::{Plan, Ways};

impl Graph {
    /// See [`Terms::sides`](tarn_plan::program::Terms::sides). A compiler has a finer check of its own.
    pub fn sides(&self) -> BTreeMap<String, BTreeMap<String, Ways>> {
        let holds_records = |stage: &&String| {
            self.succession.shapes.get(*stage).is_some_and(|it| it.contains_key(WAITING.0))
                && self.succession.compiler.is_none()
        };
        let holders = self.succession.state.keys().filter(holds_records);
        holders.map(|holder| (holder.clone(), self.sides_of(holder))).filter(|(_, it)| !it.is_empty()).collect()
    }

    fn sides_of(&self, holder: &str) -> BTreeMap<String, Ways> {
        let mut sides = BTreeMap::<String, Ways>::new();
        let sources = self.sources().filter_map(|source| self.vertices[source.0].stages().next());
        let feeding = sources.filter(|source| self.links.after(source).0.contains(holder));
        for (name, count) in feeding.flat_map(|source| self.links.count_ways(source, holder)) {
            let ways = sides.entry(name.to_owned()).or_default();
            ways.beside = ways.beside.saturating_add(count);
        }
        for (name, count) in self.links.count_ways(holder, holder) {
            sides.entry(name.to_owned()).or_default().after = count;
        }
        let streams = self.links.streams();
        sides.retain(|it, _| self.succession.state.contains_key(it) || self.is_lookup(it) || streams.contains(&**it));
        sides
    }

    /// Fails if a stage with state, a lookup or an output has crossed a stage that keeps its waiting records.
    pub fn check_crossings(&self, former: &Plan, heirs: &BTreeSet<String>) -> Result<(), String> {
        let holding = heirs | &self.succession.outlived(former);
        for (holder, sides) in self.sides().iter().filter(|(holder, _)| holding.contains(*holder)) {
            let Some(before) = former.terms.sides.get(holder) else { continue };
            let is_given_up = |name: &str| self.succession.discards(name, former.version);
            // A way that is only added or only dropped is another rule's.
            let harm_to = |name: &str, now: &Ways| {
                let was =
                    before.get(name).filter(|_| !is_given_up(name) && !is_given_up(&format!("{holder}>{name}")))?;
                match (now.beside.cmp(&was.beside), now.after.cmp(&was.after)) {
                    (Less, Greater) => Some("get twice"),
                    (Greater, Less) => Some("miss"),
                    _ => None,
                }
            };
            let Some((name, harm)) = sides.iter().find_map(|(name, now)| Some((name, harm_to(name, now)?))) else {
                continue;
            };
            let next = self.succession.next_version(former);
            return Err(format!(
                "\"{name}\" is now on the other side of stage \"{holder}\", so it would {harm} the records that wait there; \
                 put it back, or accept that with job.version({next}) and job.discard(\"{holder}>{name}\", {next})"
            ));
        }
        Ok(())
    }
}
