//! What a savepoint needs of a checkpoint's parts.
//!
//! A frame means something only to the tasks at its two ends. So a checkpoint can become a savepoint only if every frame
//! that had been made by its cut had also been consumed.

use crate::cut::Cut;
use crate::{Tick, Topology, wire};
use bytes::Bytes;

/// How many frames were between tasks at a checkpoint, given the part of each task in order.
pub fn frames_in_flight(topology: &Topology, parts: &[Bytes]) -> Result<u64, String> {
    assert_eq!(parts.len(), topology.task_count(), "each task has a part");
    let (mut made, mut consumed) = (0, 0);
    for (task, part) in topology.tasks().zip(parts) {
        let cut = Cut::decode(part)?;
        made += cut.tails.iter().take(topology.consumers(task).len()).map(|tail| tail.end).sum::<u64>();
        consumed += cut.taken.iter().sum::<u64>();
    }
    // No channel's consumer is ahead of its producer (rule 1), so equal sums mean that every channel is empty.
    made.checked_sub(consumed).ok_or_else(|| "its tasks have consumed more frames than they made".to_owned())
}

/// The part of a task that has no channels and no sink, for a stopping point that no job has run to.
pub fn part_at_rest(tick: Tick, meta: Bytes) -> Bytes {
    let cut: Cut = Cut { tick, meta, ..Cut::default() };
    wire::encode(&cut)
}
