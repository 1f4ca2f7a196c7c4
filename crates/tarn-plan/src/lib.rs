//! What a job, its processes and the `tarn` command all mean by a plan, a stored task and a savepoint.
//!
//! It starts no process and opens no link, so the crates that only read or write those need not wait for the runtime.

#[doc(hidden)]
pub mod binary;
pub mod edit;
pub mod endpoint;
mod forebears;
pub mod models;
pub mod outline;
#[doc(hidden)]
pub mod output_ends;
pub mod program;
#[doc(hidden)]
pub mod python_values;
pub mod query;
pub mod release;
pub mod savepoint;
pub mod shape;
pub mod spelling;
#[doc(hidden)]
pub mod task_meta;
