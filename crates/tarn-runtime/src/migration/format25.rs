//! Stored formats 24 and 25, where they differ from format 26. Nothing here may change.

use super::format23;
use serde::Deserialize;
use tarn_protocol::Version;

/// The second half of the control record.
#[derive(Deserialize)]
pub(super) struct Progress {
    /// A struct within another is encoded as its fields are.
    earlier: format23::Progress,
    heir: Option<Version>,
}

impl From<Progress> for tarn_protocol::Progress {
    fn from(Progress { earlier, heir }: Progress) -> Self {
        Self { heir, ..earlier.into() }
    }
}
