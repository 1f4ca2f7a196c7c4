//! Which worker holds each primary and each standby, and the moves that change that.

pub(crate) mod balance;
pub(crate) mod disks;
pub(crate) mod drain;
pub(crate) mod groups;
pub(crate) mod hot_tasks;
pub(crate) mod ledger_groups;
pub(crate) mod load;
pub(crate) mod overwork;
pub(crate) mod pairs;
pub(crate) mod returning;
mod shedding;
pub(crate) mod standbys;
pub(crate) mod task_load;
#[cfg(test)]
mod tests;
mod thin;
mod zones;

use crate::{Epoch, Role, Time};
use std::collections::BTreeSet;

/// What the leader remembers from one look for moves to the next.
#[derive(Default)]
pub(super) struct Placer {
    pub loads: task_load::TaskLoads,
    pub planned_at: Time,
    /// The epoch in which the last look found no move to make, and none that was only put off.
    pub settled_in: Option<Epoch>,
    /// The standbys that were seated for the sake of their old files.
    pub reusing: BTreeSet<Role>,
    pub displaced: returning::Displaced,
}
