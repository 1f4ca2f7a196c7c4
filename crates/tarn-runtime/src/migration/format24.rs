//! Stored format 24, where it differs from format 25. Nothing here may change.

use super::format23;
use serde::Deserialize;
use tarn_protocol::{Provenance, Version};

/// The first half of the control record.
#[derive(Deserialize)]
pub(super) struct Assignment {
    /// A struct within another is encoded as its fields are.
    earlier: format23::Assignment,
    provenance: Provenance,
    versions: Vec<Version>,
}

impl From<Assignment> for tarn_protocol::Assignment {
    fn from(Assignment { earlier, provenance, versions }: Assignment) -> Self {
        Self { provenance, versions, ..earlier.into() }
    }
}
