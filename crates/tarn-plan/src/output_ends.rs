//! Where a job's output streams ended when a savepoint was taken. A job that starts from it writes none of that again, so
//! it first looks whether the streams still have it.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tarn_connectors::InputPosition;

/// By the name of each stream.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OutputEnds(pub BTreeMap<String, StreamEnd>);

#[derive(Clone, Serialize, Deserialize)]
pub struct StreamEnd {
    pub topic_id: Option<String>,
    /// Those that have had any message.
    pub partitions: BTreeMap<u32, InputPosition>,
}

impl OutputEnds {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
