//! The frames that a task reads in parts, because a faster producer made them too large for one of its steps.

use bytes::Bytes;
use std::collections::BTreeMap;
use tarn_plan::program::Stages;
use tarn_plan::task_meta::Begun;
use tarn_protocol::{TaskId, VertexId};

pub(crate) struct Parts {
    pub begun: Begun,
    /// Those frames as [sorted](tarn_plan::program::Framing::sorted), so that it is done once for each.
    sorted: BTreeMap<TaskId, Bytes>,
}

/// A frame's producer, and the vertex of that.
pub(crate) type Sender = (TaskId, VertexId);

impl Parts {
    pub fn new(begun: Begun) -> Parts {
        Parts { begun, sorted: BTreeMap::new() }
    }

    /// The length of a part of about `bytes` from where reading stopped, unless that is all the rest.
    pub fn choose(&mut self, stages: &dyn Stages, sender: Sender, frame: &Bytes, bytes: usize) -> Option<usize> {
        let rest = self.rest(stages, sender, frame);
        Some(stages.part_bytes(sender.1, &rest, bytes)).filter(|part_bytes| *part_bytes < rest.len())
    }

    /// Gives the next `part_bytes` of a frame or else all the rest, unless that is simply the frame.
    pub fn take(
        &mut self,
        stages: &dyn Stages,
        sender: Sender,
        frame: &Bytes,
        part_bytes: Option<usize>,
    ) -> Option<Bytes> {
        let mut rest =
            (part_bytes.is_some() || self.begun.contains_key(&sender.0)).then(|| self.rest(stages, sender, frame));
        if let Some((rest, part_bytes)) = rest.as_mut().zip(part_bytes) {
            rest.truncate(part_bytes);
            *self.begun.entry(sender.0).or_default() += rest.len();
        } else {
            self.begun.remove(&sender.0);
            self.sorted.remove(&sender.0);
        }
        rest
    }

    /// What is yet to be read of a frame.
    pub fn rest(&mut self, stages: &dyn Stages, (producer, from): Sender, frame: &Bytes) -> Bytes {
        let sort = || stages.sorted(from, frame).map_or_else(|| frame.clone(), Bytes::from);
        let sorted = self.sorted.entry(producer).or_insert_with(sort);
        sorted.slice(self.begun.get(&producer).map_or(0, |read| sorted.len().min(*read))..)
    }
}
