//! How a job stops, is reshaped, and gets out of a failure.

pub(crate) mod resuming;
pub(crate) mod stopping;
