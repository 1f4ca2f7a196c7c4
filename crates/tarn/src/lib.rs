//! Exactly-once stream processing that recovers in moments. This crate is what a job imports.
//!
//! A job reads streams, passes their records through named stages, and writes streams:
//!
//! ```
//! use serde::{Deserialize, Serialize};
//! use tarn::{Job, format::Json, testing::TestRun};
//!
//! #[derive(Clone, Serialize, Deserialize)]
//! struct Sale {
//!     shop: String,
//!     cents: u64,
//! }
//!
//! let job = Job::new("totals");
//! job.source("read", "sales", Json)
//!     .key_by(|sale: &Sale| sale.shop.clone())
//!     .map_with_state("add", |sale, total: &mut u64, _| {
//!         *total += sale.cents;
//!         *total
//!     })
//!     .sink("totals", Json);
//!
//! // A job's binary hands the job to `tarn::main`. A test runs it in its own process, and may crash it.
//! let mut run = TestRun::new(job, 4)?;
//! run.send("sales", None, br#"{"shop": "quay", "cents": 250}"#);
//! run.step()?;
//! run.crash()?;
//! run.send("sales", None, br#"{"shop": "quay", "cents": 100}"#);
//! run.step()?;
//! assert_eq!(run.take_text("totals"), ["250", "350"]);
//! # Ok::<(), tarn::Error>(())
//! ```
//!
//! Start at [`Job`], go on to [`Stream`] for the stages, and end at [`main`]. `docs/tutorial.md` builds a whole job.
//!
//! # The one rule
//!
//! After a crash, a standby runs the last moments again and must make the same output. So a stage may depend only on
//! its record, its state and its [`Context`]: take time from [`Context::now_us`], randomness from
//! [`Context::random`], and the outside world from [`Stream::lookup`]. The order of a hash map or set cannot be
//! relied on, whatever its hasher, so use a `BTreeMap` where order matters. A running job tries a sample of its
//! records again, and warns of a stage that breaks the rule. A replay whose output or state differs stops the job.

mod api;
#[doc(hidden)]
pub mod backfill;
mod backlog;
pub mod collections;
mod dead_letter;
mod encoding;
pub mod features;
pub mod format;
#[cfg(test)]
mod fuzz;
pub mod http;
pub mod interpreter;
mod models;
mod operators;
mod plan;
#[doc(hidden)]
pub mod precompiled;
mod serving;
mod step;
#[doc(hidden)]
pub mod stored;
mod task;
pub mod testing;
mod upgrade;

pub use api::batched::BatchSize;
pub use api::changelog::Broadcast;
pub use api::context::{Context, StateContext, Timer, TimerContext};
pub use api::job::{Job, PlanError};
pub use api::launch::{NoArguments, main, try_main};
pub use api::message_keys::KeyEncoding;
pub use api::service::{CallId, IdUse, Lookup, Outcome, Service};
pub use api::sorted::{Accumulator, Rolling, Totals};
pub use api::stream::{Stream, Unkeyed};
pub use api::table::Table;
pub use api::temporal::{Change, LeftJoined};
pub use api::time::{Timed, Watermarks};
pub use api::windowed::{Joined, Window, Windows, WithLate};
pub use dead_letter::DeadLetter;
pub use either::Either;
pub use encoding::{Data, SelfDescribing};
pub use models::{Model, ModelVersion};
pub use serving::{Endpoint, Id};
pub use tarn_connectors::{OAuthToken, StartingOffsets};

/// Any error of a format or a service.
pub type Error = Box<dyn std::error::Error + Send + Sync>;

#[cfg(all(feature = "mimalloc", not(test)))]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
