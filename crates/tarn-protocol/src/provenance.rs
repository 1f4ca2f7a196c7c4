//! How a run of a job began, and which versions have had it.
//!
//! Settings stay in deployments, get dropped, and differ between processes. So what they decide once is kept in the record,
//! where every process finds the same, and where the record's backup has it too. Only the driver interprets any of this.

use crate::{Assignment, Tick};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How many versions a record remembers.
const VERSIONS_KEPT: usize = 32;

/// What a run's imports have decided. It changes only in the swap that makes an import.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// A hash of the savepoint's URL and the files' paths, for each import, and one of each of those by itself.
    pub imports: BTreeSet<u64>,
    /// What tells its call ids from another job's, if it has taken that over from an earlier run. Otherwise its instance does.
    pub call_salt: Option<u64>,
    /// What it must leave alone, if it began as a shadow.
    pub shadow: Option<Shadow>,
    /// The only lookups that may write, if it began as a shadow in a release that asked for those.
    #[serde(default)]
    pub writers: Option<BTreeSet<String>>,
    /// Whether its named calls go by that salt too, as up to stored format 28, and not by the job's name.
    #[serde(default)]
    pub salts_names: bool,
    /// Whether its last import was of a job with another name. The calls that waited in that savepoint were that job's.
    #[serde(default)]
    pub is_from_other_job: bool,
}

/// What belongs to the jobs that a shadow descends from, each with the name of its job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shadow {
    /// Their inputs and outputs.
    pub streams: BTreeMap<String, String>,
    /// The tables that they write.
    pub tables: BTreeMap<String, String>,
}

/// What an upgrade replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// A hash of the binary and its arguments.
    pub logic: u64,
    /// A hash of the job's description.
    pub plan: u64,
}

impl Assignment {
    /// Makes `version` the last of its versions. `checkpoint` is the job's last.
    pub(crate) fn note_version(&mut self, version: Version, checkpoint: Tick) {
        if self.versions.last() != Some(&version) {
            self.predecessor = (self.epoch.next(), self.maker_of(checkpoint));
        }
        self.versions.retain(|it| *it != version);
        self.versions.push(version);
        self.versions.drain(..self.versions.len().saturating_sub(VERSIONS_KEPT));
    }

    /// The version that made the job's last `checkpoint`. Any that has led since has yet to show that it can run.
    pub fn maker_of(&self, checkpoint: Tick) -> Option<Version> {
        let (replaced_in, maker) = self.predecessor;
        if checkpoint.epoch < replaced_in { maker } else { self.versions.last().copied() }
    }
}
