//! The leader's view of the job's input: how far it reaches, and how much of it is no longer needed.

pub(crate) mod lag;
pub(crate) mod release;
