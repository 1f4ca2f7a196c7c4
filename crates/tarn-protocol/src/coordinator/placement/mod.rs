//! Which worker holds each primary and each standby, and the moves that change that.

pub(crate) mod balance;
pub(crate) mod disks;
pub(crate) mod drain;
pub(crate) mod groups;
pub(crate) mod hot_tasks;
pub(crate) mod load;
pub(crate) mod pairs;
pub(crate) mod returning;
pub(crate) mod standbys;
pub(crate) mod task_load;
#[cfg(test)]
mod tests;
