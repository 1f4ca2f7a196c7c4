//! Stored format 24, where it differs from format 25. Nothing here may change.

use super::format23;
use super::format26::Placement;
use super::format28::Provenance;
use serde::Deserialize;
use tarn_protocol::Version;

/// The first half of the control record.
#[derive(Deserialize)]
pub(super) struct Assignment<P = Placement> {
    /// A struct within another is encoded as its fields are.
    earlier: format23::Assignment<P>,
    provenance: Provenance,
    versions: Vec<Version>,
}

impl<P: Into<tarn_protocol::Placement>> From<Assignment<P>> for tarn_protocol::Assignment {
    fn from(Assignment { earlier, provenance, versions }: Assignment<P>) -> Self {
        Self { provenance: provenance.into(), versions, ..earlier.into() }
    }
}
