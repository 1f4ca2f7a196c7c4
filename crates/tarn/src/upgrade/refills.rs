//! A table that starts empty is filled by reading its sources again. No stage on the way may remember having read them.

use crate::plan::graph::Graph;
use std::collections::BTreeSet;
use tarn_plan::program::{Plan, VERSIONS};

impl Graph {
    /// Fails if a stage would take a source's changes for late, for repeats or for more, now that it gets them again.
    pub fn check_refills(&self, former: &Plan, heirs: &BTreeSet<String>) -> Result<(), String> {
        let changelogs = &self.succession.changelogs;
        let is_read_again =
            |source: &&String| former.state.contains_key(*source) && self.succession.discards(source, former.version);
        for (table, sources) in changelogs.iter().filter(|(table, _)| !heirs.contains(*table)) {
            for source in sources.iter().filter(is_read_again) {
                // What comes out of a join that it fills is another stream's records.
                let is_filled = |stage: &str| changelogs.get(stage).is_some_and(|sources| sources.contains(source));
                let (on_the_way, _) = self.links.after_but_for(source, is_filled);
                // Records only pass a table or broadcast state, and changes that come again leave those as they were.
                let is_as_of = |stage: &str| self.succession.state[stage] == VERSIONS;
                let remembers = |stage: &&String| match is_filled(stage) {
                    true => is_as_of(stage),
                    false => {
                        on_the_way.contains(&***stage)
                            && (!changelogs.contains_key(*stage) || is_as_of(stage))
                            && self.links.after(stage).0.contains(&**table)
                    }
                };
                let Some(stage) = heirs.iter().filter(|it| !self.is_lookup(it)).find(remembers) else { continue };
                let next = self.succession.next_version(former);
                return Err(format!(
                    "source \"{source}\" is read again to fill stage \"{table}\", but stage \"{stage}\" keeps what it made of \
                     the first reading, and would take the second for late or for more; say job.discard(\"{stage}\", {next}) too"
                ));
            }
        }
        Ok(())
    }
}
