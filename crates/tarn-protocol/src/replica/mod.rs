//! One copy of one task: a primary or a standby. A worker runs many, and lends each a [`Cx`].

mod activity;
mod backlog;
mod context;
pub(crate) mod primary;
pub(crate) mod routes;
pub(crate) mod standby;
pub(crate) mod uploads;

pub use activity::{Activity, Backpressure};
pub use backlog::Backlog;
pub(crate) use context::{Cx, Outgoing, Shared};
