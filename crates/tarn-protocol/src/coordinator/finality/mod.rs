//! What makes steps final and state durable: ticks, the frontier, cuts and checkpoints.

pub(crate) mod checkpoints;
pub(crate) mod tick_interval;
pub(crate) mod ticker;
pub(crate) mod tidying;
