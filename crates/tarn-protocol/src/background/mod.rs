//! How much of a worker's time goes to the work that no record waits for.

mod allowance;
mod policy;

pub use allowance::Allowance;
pub(crate) use policy::Policy;

/// A kind of background work. Each has an [`Allowance`] of its own, which all of a worker's threads share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Making a standby: either end of a copy, loading a local copy, and applying changes until it has caught up.
    Rebuild,
    /// Writing and uploading a checkpoint.
    Checkpoint,
    /// Rearranging state so that later work is cheaper, as compaction does.
    Compaction,
}

impl Chore {
    /// Every kind, in the order of their numbers.
    pub const ALL: [Chore; 3] = [Chore::Rebuild, Chore::Checkpoint, Chore::Compaction];
}
