//! Which frames a checkpoint still holds although their consumers are done with them.
//!
//! A producer keeps a frame until it hears that the frame was consumed, and on a quiet channel that word waits for a sweep. Any
//! number of checkpoints may complete meanwhile, and each has the frame's records. An erasure must outwait those.

use crate::cut::Cut;
use crate::{TaskId, Topology};
use std::collections::BTreeMap;
use std::ops::Range;

/// How far a task had come on each of its channels when it made its part of a checkpoint.
pub struct Traffic {
    taken: Vec<u64>,
    /// The frames of each tail, the last of which may be a sink's.
    held: Vec<Range<u64>>,
}

impl Traffic {
    /// Leaves the frames themselves behind.
    pub fn of_part(part: &[u8]) -> Result<Traffic, String> {
        let Cut { taken, tails, .. }: Cut = Cut::decode(part)?;
        Ok(Traffic { taken, held: tails.iter().map(|tail| tail.first..tail.end).collect() })
    }

    /// A task whose `later` part holds a frame that had been taken, or given to a sink, by the `earlier` checkpoint.
    /// Both have every task, in order.
    pub fn find_old_frames(topology: &Topology, earlier: &[Traffic], later: &[Traffic]) -> Option<TaskId> {
        let mut taken = BTreeMap::new();
        for (consumer, traffic) in topology.tasks().zip(earlier) {
            let channels = topology.producers(consumer).into_iter().map(|producer| (producer, consumer));
            taken.extend(channels.zip(traffic.taken.iter().copied()));
        }
        topology.tasks().find(|&task| {
            let consumers = topology.consumers(task);
            let of_sink = earlier[task.index()].held.get(consumers.len()).map(|held| held.end);
            let old_ends = consumers.iter().map(|consumer| taken[&(task, *consumer)]).chain(of_sink);
            later[task.index()].held.iter().zip(old_ends).any(|(held, old_end)| held.start < held.end.min(old_end))
        })
    }
}
