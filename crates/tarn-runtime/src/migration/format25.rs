//! Stored format 25, where it differs from format 26. Nothing here may change.

use super::format24;
use serde::Deserialize;
use tarn_protocol::{Epoch, Version};

/// The first half of the control record.
#[derive(Deserialize)]
pub(super) struct Assignment {
    earlier: format24::Assignment,
    predecessor: (Epoch, Option<Version>),
}

impl From<Assignment> for tarn_protocol::Assignment {
    fn from(Assignment { earlier, predecessor }: Assignment) -> Self {
        Self { predecessor, ..earlier.into() }
    }
}
