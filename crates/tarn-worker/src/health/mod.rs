//! What a worker finds out about its own threads, disk and stores, for the leader to judge.

pub(crate) mod crash_report;
pub(crate) mod disk_probe;
pub(crate) mod disk_space;
pub(crate) mod load_meter;
pub(crate) mod loss_meter;
pub(crate) mod store_probe;
pub(crate) mod watchdog;
