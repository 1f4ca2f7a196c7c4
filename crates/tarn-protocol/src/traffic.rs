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
    /// The producers whose next frame it had read in part. It may be done with some of that one's records too.
    begun: Vec<TaskId>,
    /// The frames of each tail, the last of which may be a sink's.
    held: Vec<Range<u64>>,
}

impl Traffic {
    /// Leaves the frames themselves behind. Only the task's own meta says which it has `begun`.
    pub fn of_part(part: &[u8], begun: Vec<TaskId>) -> Result<Traffic, String> {
        let Cut { taken, tails, .. }: Cut = Cut::decode(part)?;
        Ok(Traffic { taken, begun, held: tails.iter().map(|tail| tail.first..tail.end).collect() })
    }

    /// A task whose `later` part holds a frame that had been taken or begun, or given to a sink, by the `earlier` checkpoint.
    /// Both have every task, in order.
    pub fn find_old_frames(topology: &Topology, earlier: &[Traffic], later: &[Traffic]) -> Option<TaskId> {
        let mut taken = BTreeMap::new();
        for (consumer, traffic) in topology.tasks().zip(earlier) {
            for (producer, count) in topology.producers(consumer).into_iter().zip(&traffic.taken) {
                taken.insert((producer, consumer), count + u64::from(traffic.begun.contains(&producer)));
            }
        }
        topology.tasks().find(|&task| {
            let consumers = topology.consumers(task);
            let of_sink = earlier[task.index()].held.get(consumers.len()).map(|held| held.end);
            let old_ends = consumers.iter().map(|consumer| taken[&(task, *consumer)]).chain(of_sink);
            later[task.index()].held.iter().zip(old_ends).any(|(held, old_end)| held.start < held.end.min(old_end))
        })
    }
}
