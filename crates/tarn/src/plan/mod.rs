//! From a job's description to its plan: which vertex each stage runs in, and what feeds what.

mod branches;
pub(crate) mod flow;
pub(crate) mod graph;
pub(crate) mod idle_lags;
pub(crate) mod loading;
mod outline;
mod ports;
mod reloading;
mod renaming;
pub(crate) mod waits;
