//! Stored formats 24 to 28, where they differ from format 29. Nothing here may change.

use super::format26;
use serde::Deserialize;
use std::collections::BTreeSet;
use tarn_protocol::{Placement, Shadow};

/// The first half of the control record in formats 27 and 28.
pub(super) type Assignment = format26::Assignment<Placement>;

#[derive(Deserialize)]
pub(super) struct Provenance {
    imports: BTreeSet<u64>,
    call_salt: Option<u64>,
    shadow: Option<Shadow>,
}

impl From<Provenance> for tarn_protocol::Provenance {
    fn from(Provenance { imports, call_salt, shadow }: Provenance) -> Self {
        // Those shadows needed no consent for their writes, and a job that was renamed counts as one.
        Self { imports, call_salt, shadow, writers: None, ..Self::default() }
    }
}
