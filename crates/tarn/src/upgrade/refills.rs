//! A table that starts empty is filled by reading its sources again. No stage on the way may remember having read them.

use super::succession::{BROADCAST, KEYED_VALUES};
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
                let remembers = |stage: &&str| match (changelogs.get(*stage), &*self.succession.state[*stage]) {
                    // Records only pass these, and changes that come again leave them as they were.
                    (Some(_), KEYED_VALUES | BROADCAST) => false,
                    (Some(sources), VERSIONS) if sources.contains(source) => true,
                    _ => self.links.after(stage).0.contains(&**table),
                };
                let later = self.links.after(source).0.into_iter();
                let Some(stage) = later.filter(|it| heirs.contains(*it) && !self.is_lookup(it)).find(remembers) else {
                    continue;
                };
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
