//! What a job takes on from an earlier version of itself.

pub(crate) mod defaults;
pub(crate) mod gaps;
mod lookups;
pub(crate) mod migration;
pub(crate) mod outliving;
pub(crate) mod succession;
