//! How a worker shares its time and memory between records and background work.

pub(crate) mod maintenance;
pub(crate) mod memory_limit;
pub(crate) mod pacer;
pub(crate) mod prefault;
pub(crate) mod step_budget;
