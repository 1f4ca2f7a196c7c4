//! Going on from the last checkpoint without replay, when the replay differs or what it needs is gone.
//!
//! That gives up exactly-once for what followed the checkpoint, so only an operator can ask for it. The job rolls back,
//! reads no ledger, and neither steps nor commits until it has a checkpoint of its own. The seals in that checkpoint hide
//! the abandoned steps (rule 10), and its sinks count from zero, so later failures meet nothing of the old history.

use crate::cut::Cut;
use crate::{Epoch, TaskId, Tick, Topology, wire};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// What an operator agreed to give up, so that a failed job could go on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waiver {
    /// Identifies the failure and the losses that the operator was shown.
    pub id: u64,
    /// The epoch of the rollback that carried it out.
    pub epoch: Epoch,
    /// When the operator agreed.
    pub at_unix_ms: u64,
    /// Why the job had failed. The record keeps only the kind of failure, since no erasure reaches it.
    pub error: String,
    /// The checkpoint that the job went on from.
    pub checkpoint: Tick,
    /// What was given up, in words.
    pub losses: Vec<String>,
    /// What the driver must do about it. Only the latest waiver keeps these.
    pub repairs: Repairs,
}

/// Where the stores no longer fit a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Repairs {
    /// Input streams that have been created again. Sources forget their offsets in these.
    pub replaced_inputs: Vec<String>,
    /// Offsets that are gone: a source task, its partition, and the offset to read next instead.
    pub seeks: Vec<(TaskId, u32, u64)>,
    /// Whether the output store cannot say what the sinks have committed.
    pub has_lost_positions: bool,
    /// Tasks that start with no state if theirs can be neither found on a disk nor downloaded.
    pub lost_states: Vec<TaskId>,
    /// Tasks whose parts are missing or damaged. They start with nothing.
    pub lost_parts: Vec<TaskId>,
    /// Where sources go back to. Unlike seeks, these name no task, and so hold through a reshaping.
    pub cut_backs: Vec<CutBack>,
}

/// An input partition whose messages from `end` on are not those that the checkpoint has read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CutBack {
    /// The stream's name.
    pub stream: String,
    /// The partition's number.
    pub partition: u32,
    /// The first offset that differs.
    pub end: u64,
}

impl Repairs {
    /// Where a source that was at `offset` goes on from, as far as the [`cut_backs`](Repairs::cut_backs) say.
    pub fn clamp(&self, stream: &str, partition: u32, offset: u64) -> u64 {
        let own = self.cut_backs.iter().filter(|it| it.stream == stream && it.partition == partition);
        own.fold(offset, |offset, cut_back| offset.min(cut_back.end))
    }
}

/// `part` with another meta, for a task that starts without its state. It is no longer of the checkpoint's cut, so no
/// standby may begin from a local copy of that.
pub fn emptied_part(part: &[u8], meta: Bytes) -> Result<Bytes, String> {
    let cut: Cut = Cut { tick: Tick::ZERO, meta, ..Cut::decode(part)? };
    Ok(wire::encode(&cut))
}

/// `part` with another meta, for the same state.
pub fn part_with_meta(part: &[u8], meta: Bytes) -> Result<Bytes, String> {
    let cut: Cut = Cut { meta, ..Cut::decode(part)? };
    Ok(wire::encode(&cut))
}

/// A part for `task` that fits between the `parts` of its producers and consumers. It takes every frame that a producer
/// still holds, and makes next the frame that each consumer expects. A channel whose other end has no part starts anew.
pub fn part_between(
    topology: &Topology,
    task: TaskId,
    parts: &BTreeMap<TaskId, Bytes>,
    meta: Bytes,
) -> Result<Bytes, String> {
    let cut_of = |other| parts.get(&other).map_or_else(|| Ok(Cut::blank(topology, other)), |part| Cut::decode(part));
    let place_among = |tasks: Vec<TaskId>| tasks.iter().position(|it| *it == task).expect("a channel has two ends");
    let mut cut = Cut { meta, ..Cut::blank(topology, task) };
    for (taken, producer) in cut.taken.iter_mut().zip(topology.producers(task)) {
        *taken = cut_of(producer)?.tails.get(place_among(topology.consumers(producer))).map_or(0, |tail| tail.first);
    }
    for (tail, consumer) in cut.tails.iter_mut().zip(topology.consumers(task)) {
        let taken = cut_of(consumer)?.taken.get(place_among(topology.producers(consumer))).copied().unwrap_or(0);
        (tail.first, tail.end) = (taken, taken);
    }
    Ok(wire::encode(&cut))
}

/// The frames that a producer had made for a consumer, and that had not taken, when they uploaded their parts.
/// A consumer that has no part takes all that the producer holds.
pub fn frames_between(
    topology: &Topology,
    (producer, of_producer): (TaskId, &[u8]),
    (consumer, of_consumer): (TaskId, Option<&[u8]>),
) -> Result<Vec<Bytes>, String> {
    let place = |task, tasks: Vec<TaskId>| tasks.iter().position(|it| *it == task).expect("a channel has two ends");
    let tail = Cut::decode(of_producer)?.tails.into_iter().nth(place(consumer, topology.consumers(producer)));
    let (tail, cut) = (tail.unwrap_or_default(), of_consumer.map(Cut::decode).transpose()?.unwrap_or_default());
    let taken = cut.taken.get(place(producer, topology.producers(consumer))).copied().unwrap_or(0);
    Ok(tail.frames.into_iter().skip(taken.saturating_sub(tail.first) as usize).collect())
}

/// The numbers of the frames that a sink had made, and did not know to be committed, when it uploaded `part`.
pub fn uncommitted_in_part(topology: &Topology, sink: TaskId, part: &[u8]) -> Result<Range<u64>, String> {
    Ok(Cut::decode(part)?.tails.get(topology.consumers(sink).len()).map_or(0..0, |tail| tail.first..tail.end))
}
