//! What has been sent to one task of a test run, and not yet taken.

use crate::api::time::micros;
use std::time::Duration;
use tarn_connectors::local::packed;
use tarn_plan::program::{Ahead, BEHIND_AFTER, Fetched, Share};
use tarn_protocol::{VertexId, Watermark};

/// A step's input. A source task reads one partition, whose number is its index.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Inbox {
    /// Each [packed](tarn_connectors::local::packed), with its offset.
    pub messages: Vec<(u64, Vec<u8>)>,
    /// That of each of those.
    #[serde(default)]
    pub gap_end: Option<u64>,
    pub frames: Vec<(VertexId, Vec<u8>)>,
    pub share: Option<Share>,
    #[serde(with = "tarn_protocol::with_backlog")]
    pub watermark: Watermark,
    pub release_marks: Vec<u64>,
    /// When the first of its messages was sent.
    pub sent_us: u64,
    /// Whether its timers wait for a table.
    pub awaits_loading: bool,
    /// How many may fire otherwise, if the test has limited that.
    pub timers_max: Option<u32>,
}

impl Inbox {
    pub fn has_records(&self) -> bool {
        !self.messages.is_empty() || !self.frames.is_empty()
    }
}

/// How many of a partition's messages an uneven step can look at.
pub(super) const FETCHED_MAX: usize = 40;

impl Ahead for Inbox {
    fn count(&mut self, _: u32, _: usize) -> usize {
        self.messages.len().min(FETCHED_MAX)
    }

    fn message(&self, partition: u32, index: usize) -> Fetched<'_> {
        let (offset, raw) = &self.messages[index];
        let message = packed::take(&mut &raw[..]).expect("the test run packed it");
        Fetched { partition, offset: *offset, message, is_truncated: false, gap_end: self.gap_end }
    }

    fn came_after_us(&self, _: u32, clock_us: u64) -> Option<u64> {
        Some(self.sent_us).filter(|sent_us| sent_us + micros(BEHIND_AFTER) <= clock_us)
    }
}

/// A source task's partition.
#[derive(Clone, Copy)]
pub(super) struct Partition {
    pub next_offset: u64,
    pub written_at_us: u64,
}

impl Partition {
    pub fn is_idle(&self, now_us: u64, idle_after: Option<Duration>) -> bool {
        idle_after.is_some_and(|quiet| now_us >= self.written_at_us + micros(quiet))
    }
}
