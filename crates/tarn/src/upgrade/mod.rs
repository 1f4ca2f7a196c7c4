//! What a job takes on from an earlier version of itself.

pub(crate) mod defaults;
mod lookups;
pub(crate) mod migration;
pub(crate) mod outliving;
pub(crate) mod succession;
