//! The ways in which a run can fail.

use std::fmt;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Which promise.
    pub kind: FailureKind,
    /// How it showed.
    pub detail: String,
}

/// Which promise was broken, the gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum FailureKind {
    /// Committed output has a duplicate, a gap, a reordered key or a broken chain; or a watermark overtook a record.
    Wrong,
    /// Rule 12 stopped the job, though its code is deterministic and its stores are sound.
    Halted,
    /// An assertion failed, in the protocol or in the driver's check of how it is called.
    Panicked,
    /// With everything healed, the job did not finish its input, become protected, or come to rest.
    Stuck,
    /// A protected job rolled back after losing no more hosts than it tolerates.
    RolledBack,
    /// A worker or a leader was replaced in a run without faults, or in a drill for being late.
    FalseAlarm,
    /// In a drill, a failure was answered too late.
    Slow,
    /// A queue passed its limit, something was never let go, or roles stayed unevenly spread.
    Untidy,
}

impl FailureKind {
    pub(crate) fn because(self, detail: impl Into<String>) -> Failure {
        Failure { kind: self, detail: detail.into() }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.kind, self.detail)
    }
}
