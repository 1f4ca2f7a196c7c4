//! What a job is described with: streams, their stages, and what a stage's code is given. The crate's root exports it.

pub(crate) mod batched;
pub(crate) mod call_ids;
pub(crate) mod changelog;
pub(crate) mod context;
pub(crate) mod job;
mod kafka;
mod keyed;
pub(crate) mod launch;
pub(crate) mod message_keys;
pub(crate) mod service;
pub(crate) mod sorted;
pub(crate) mod stream;
pub(crate) mod table;
pub(crate) mod temporal;
pub(crate) mod time;
pub(crate) mod wall_clock;
pub(crate) mod windowed;
