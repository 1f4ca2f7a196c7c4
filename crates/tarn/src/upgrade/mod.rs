//! What a job takes on from an earlier version of itself.

mod crossings;
pub(crate) mod defaults;
pub(crate) mod gaps;
mod lookups;
pub(crate) mod migration;
pub(crate) mod outliving;
mod refills;
pub(crate) mod succession;
