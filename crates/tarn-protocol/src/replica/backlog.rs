//! What a worker's roles hold in memory, for those who watch that it stays within the [`Limits`](crate::Limits).

use crate::Stamp;

/// The lengths of one role's queues. All are empty once the job has been idle for a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// The records of frames that have arrived and that no step has taken.
    pub input_bytes: usize,
    /// When the first of those arrived, if the role is live.
    pub first_arrival: Stamp,
    /// Frames for which consumers have no room yet.
    pub unsent_bytes: usize,
    /// Frames that it has made and keeps in memory, for a consumer or for its sink.
    pub output_bytes: usize,
    /// Steps of its own log, and those that producers have carried to it.
    pub steps: usize,
    /// Its own log.
    pub log_bytes: usize,
    /// Cuts that a primary's standbys have not confirmed, or that a standby has not applied.
    pub cut_bytes: usize,
}
