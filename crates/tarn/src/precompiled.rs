//! Generic code that many jobs use with the same types, compiled once here.
//!
//! A job's own crate compiles every generic function that it reaches, on one core. The exception is a function that is
//! `#[inline(never)]`, if this crate has compiled it with the same types already. `journal/compiling-a-job.md` has the figures.

use crate::Stream;
use crate::format::{Raw, Rejected};

/// Nothing calls this. It is public only so that the compiler keeps what it uses.
#[inline(never)]
pub fn sink_of_rejects(rejects: Stream<Rejected>, stream: &str) {
    rejects.sink(stream, Raw);
}
