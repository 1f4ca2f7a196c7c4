//! One copy of one task: a primary, a standby or a stale copy. A worker runs many, and lends each a [`Cx`].

mod activity;
mod backlog;
mod context;
pub(crate) mod primary;
pub(crate) mod routes;
pub(crate) mod stale;
mod stale_copies;
pub(crate) mod standby;
pub(crate) mod uploads;

pub use activity::{Activity, Backpressure};
pub use backlog::Backlog;
pub(crate) use context::{Cx, Outgoing, Shared};
pub(crate) use stale_copies::StaleCopies;
