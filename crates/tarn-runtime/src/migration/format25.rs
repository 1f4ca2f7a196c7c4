//! Stored formats 24 and 25, where they differ from format 26. Nothing here may change.

use super::format26::Placement;
use super::{format23, format24};
use serde::Deserialize;
use tarn_protocol::{Epoch, Version};

/// The first half of format 25's control record.
#[derive(Deserialize)]
pub(super) struct Assignment<P = Placement> {
    earlier: format24::Assignment<P>,
    predecessor: (Epoch, Option<Version>),
}

impl<P: Into<tarn_protocol::Placement>> From<Assignment<P>> for tarn_protocol::Assignment {
    fn from(Assignment { earlier, predecessor }: Assignment<P>) -> Self {
        Self { predecessor, ..earlier.into() }
    }
}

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
