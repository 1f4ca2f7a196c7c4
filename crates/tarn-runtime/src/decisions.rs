//! A step's decisions, as its log and the ledger have them. A worker replays them, and a leader reads them for `tarn recover`.

use serde::{Deserialize, Serialize};
use std::ops::Range;
use tarn_connectors::{Headers, Landmark, Limits, Message};
use tarn_plan::edit::EditId;
use tarn_plan::program::{Fetched, Share};
use tarn_protocol::{Tick, Watermark};

/// The offsets that one step took from one partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Read {
    pub partition: u32,
    pub start: u64,
    pub length: u64,
}

impl Read {
    pub fn offsets(&self) -> (u32, Range<u64>) {
        (self.partition, self.start..self.start + self.length)
    }
}

/// What one [`Read`] took.
#[derive(Serialize, Deserialize)]
pub struct LoggedRead<'a> {
    /// What a reader that goes on after these messages must find again.
    pub landmark: Landmark,
    #[serde(borrow)]
    messages: Vec<LoggedMessage<'a>>,
}

#[derive(Serialize, Deserialize)]
struct LoggedMessage<'a> {
    offset: u64,
    timestamp_ms: Option<u64>,
    #[serde(borrow, with = "serde_bytes")]
    key: Option<&'a [u8]>,
    /// `None` in a tombstone.
    #[serde(borrow, with = "serde_bytes")]
    value: Option<&'a [u8]>,
    #[serde(with = "serde_bytes")]
    headers: &'a [u8],
    is_truncated: bool,
}

impl<'a> LoggedRead<'a> {
    pub fn new(messages: Vec<Fetched<'a>>, landmark: Landmark) -> LoggedRead<'a> {
        let log = |Fetched { offset, message, is_truncated, .. }| {
            let Message { key, headers, timestamp_ms, .. } = message;
            let (value, headers) = (message.nullable_value(), headers.encoded());
            LoggedMessage { offset, timestamp_ms, key, value, headers, is_truncated }
        };
        LoggedRead { landmark, messages: messages.into_iter().map(log).collect() }
    }

    pub fn messages(&self, partition: u32) -> impl Iterator<Item = Fetched<'a>> {
        self.messages.iter().map(move |&LoggedMessage { offset, timestamp_ms, key, value, headers, is_truncated }| {
            let (is_tombstone, headers) = (value.is_none(), Headers::from_encoded(headers));
            let message = Message { key, value: value.unwrap_or_default(), is_tombstone, headers, timestamp_ms };
            Fetched { partition, offset, message, is_truncated, gap_end: self.landmark.gap_before(offset) }
        })
    }
}

/// More decisions, which may follow the others in a task that goes by event time.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    #[serde(with = "tarn_protocol::with_backlog")]
    pub watermark: Watermark,
    pub shares: Option<Vec<Share>>,
    /// See [`Reliance::as_of`](tarn_protocol::Reliance::as_of).
    pub as_of: Option<Tick>,
    /// See [`StepInput::came_after_us`](tarn_plan::program::StepInput::came_after_us).
    pub came_after_us: Option<u64>,
    /// See [`StepInput::release_marks`](tarn_plan::program::StepInput::release_marks).
    pub release_marks: Vec<u64>,
}

pub const NO_TIMERS: u8 = u8::MAX;

/// A step's decisions, beside the order of its frames.
#[derive(Serialize, Deserialize)]
pub struct Decisions<'a> {
    /// How far the clock has moved since the last step.
    pub elapsed_us: i64,
    /// An incarnation's first step draws a seed and a secret, and if the secret is used, so does the first after each cut.
    /// Later ones count on from the seed.
    pub seed: Option<([u8; 8], [u8; 32])>,
    pub reads: Vec<Read>,
    pub answers: &'a [u8],
    #[serde(borrow)]
    pub detail: InputDetail<'a>,
    /// Its [`timers_max`](tarn_plan::program::StepInput::timers_max), a power of two, as the number of its bits, which takes one byte. Zero stands for no
    /// limit, and [`NO_TIMERS`] for a limit of zero.
    pub timers_bits: u8,
    /// See the worker's `LoggedLimits`.
    pub limits: Option<Vec<Limits>>,
}

/// What a step's frames and offsets do not say of its input.
#[derive(Serialize, Deserialize)]
pub enum InputDetail<'a> {
    None,
    /// How many bytes it reads of its one frame, which is not all that is left.
    PartOfFrame(usize),
    /// The messages of each of its reads.
    Messages(#[serde(borrow)] Vec<LoggedRead<'a>>),
    /// The edit that it makes before anything else, and its own tick.
    Edit(EditId, Tick),
    /// The source's witness of its reads.
    Witness([u8; 4]),
}

impl<'a> InputDetail<'a> {
    pub fn part_bytes(&self) -> Option<usize> {
        if let InputDetail::PartOfFrame(part_bytes) = self { Some(*part_bytes) } else { None }
    }

    pub fn logged(&self) -> Option<&[LoggedRead<'a>]> {
        if let InputDetail::Messages(logged) = self { Some(logged) } else { None }
    }
}

/// The offsets that a source's logged step read, by partition.
pub fn offsets_read(decisions: &[u8]) -> Result<Vec<(u32, Range<u64>)>, String> {
    Ok(decode(decisions)?.0.reads.iter().map(Read::offsets).collect())
}

pub fn decode(decisions: &[u8]) -> Result<(Decisions<'_>, Option<Timing>), String> {
    let decoded = postcard::take_from_bytes(decisions).and_then(|(decisions, rest)| {
        Ok((decisions, if rest.is_empty() { None } else { Some(postcard::from_bytes(rest)?) }))
    });
    decoded.map_err(foreign)
}

/// Their checksum was right, so they were written like this, and a standby would fare no better with them.
pub fn foreign(error: postcard::Error) -> String {
    format!("a task's saved decisions or cut cannot be decoded ({error}); run the build of Tarn that wrote them")
}

#[cfg(all(test, feature = "kafka"))]
use tarn_plan::task_meta::{Began, TaskMeta};
#[cfg(all(test, feature = "kafka"))]
tarn_fuzz::golden!(Stored, golden_task:
    Began, tarn_connectors::StoredLandmark, TaskMeta, tarn_connectors::kafka::Compression, tarn_connectors::SizeLimit, InputDetail, Decisions,
    tarn_protocol::BacklogCause, Timing
);

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;
    use tarn_plan::task_meta::TaskMeta;

    #[test]
    fn decisions_and_metas() {
        Fuzz::new("steps' decisions, and tasks' metas")
            .run(|input| postcard::from_bytes::<TaskMeta>(input).is_ok() & decode(input).is_ok());
    }
}
