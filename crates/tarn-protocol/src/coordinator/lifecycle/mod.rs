//! How a job stops, is reshaped, and gets out of a failure.

pub(crate) mod resuming;
pub(crate) mod stopping;

use crate::{Epoch, Record, TaskId, Topology, Version, Waiver};
use stopping::Ending;

/// What operators have asked of this coordinator, and how its job stands to other versions.
pub(super) struct Lifecycle {
    pub ending: Option<Ending>,
    /// The version for which that is a stop, if it is part of an upgrade.
    pub heir: Option<Version>,
    waiver: Option<(Epoch, Waiver)>,
    /// The record of another version of the job, which this one may take over.
    replayable: Option<Record>,
    /// Whether this job has been seen to be reshaped into another.
    pub is_superseded: bool,
    /// Whether this job is to replace the stopped one, even one with the same description, and has not seen that done.
    pub is_successor: bool,
    /// For each task, the one of the stopped job that it replaces.
    pub forebears: Vec<Option<TaskId>>,
}

impl Lifecycle {
    pub fn new(topology: &Topology) -> Lifecycle {
        let forebears = topology.tasks().map(Some).collect();
        Lifecycle {
            ending: None,
            heir: None,
            waiver: None,
            replayable: None,
            is_superseded: false,
            is_successor: false,
            forebears,
        }
    }
}
