//! The records that wait in a savepoint's lookups have been through some stages, and have the others ahead of them. Code that
//! starts from it must agree on which are which, or a record would count twice or never.

use super::succession::{ANSWERS, WAITING_FOR_ANSWERS};
use crate::plan::graph::Graph;
use std::collections::{BTreeMap, BTreeSet};
use tarn_plan::program::Plan;

fn output(stream: &str) -> String {
    format!("output {stream:?}")
}

fn stage(name: &str) -> String {
    format!("stage {name:?}")
}

impl Graph {
    pub(super) fn is_lookup(&self, stage: &str) -> bool {
        self.succession.shapes.get(stage).is_some_and(|it| it.contains_key(ANSWERS.0))
    }

    /// See [`Terms::after_lookups`](tarn_plan::program::Terms::after_lookups).
    pub fn after_lookups(&self) -> BTreeMap<String, BTreeSet<String>> {
        let after = |lookup: &str| {
            let (stages, streams) = self.links.after(lookup);
            let stages = stages.into_iter().filter(|it| self.succession.state.contains_key(*it) || self.is_lookup(it));
            stages.map(stage).chain(streams.into_iter().map(output)).collect()
        };
        self.succession.shapes.keys().filter(|it| self.is_lookup(it)).map(|it| (it.clone(), after(it))).collect()
    }

    /// Fails if a stage with state, another lookup or an output has crossed a lookup in which records wait.
    pub fn check_lookups(&self, former: &Plan, heirs: &BTreeSet<String>) -> Result<(), String> {
        for lookup in heirs.iter().filter(|it| former.state[*it] == WAITING_FOR_ANSWERS) {
            let is_shared =
                |it: &&str| heirs.contains(*it) || self.is_lookup(it) && former.shape(it, ANSWERS.0).is_some();
            let mut stages =
                self.vertices.iter().flat_map(|it| it.stages()).filter(is_shared).filter(|it| it != lookup);
            let now = &self.after_lookups()[lookup];
            let crossed = match former.terms.after_lookups.get(lookup) {
                Some(before) => {
                    let outputs = self.outputs.iter().filter(|it| former.outputs.contains(it)).map(|it| output(it));
                    stages.map(stage).chain(outputs).find(|it| before.contains(it) != now.contains(it))
                }
                // Up to stored format 28, only the order of its stages tells.
                None => stages
                    .find(|it| match former.may_feed(lookup, it) {
                        true => self.links.after(it).0.contains(&**lookup),
                        false => now.contains(&stage(it)),
                    })
                    .map(stage),
            };
            if let Some(crossed) = crossed {
                return Err(format!(
                    "records wait for answers in stage \"{lookup}\", and {crossed} is now on its other side, so it would miss \
                     them or get them twice; take a savepoint that has none, with `tarn savepoint --await-lookups`"
                ));
            }
        }
        Ok(())
    }
}
