//! What a cut holds of a task beside its keyed state.

use crate::savepoint::FixedStart;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tarn_connectors::InputPosition;
use tarn_protocol::{Epoch, Repairs, TaskId};

/// How far each partition has been read.
pub type Positions = BTreeMap<u32, InputPosition>;

/// How many bytes have been read of each producer's next frame, where that is any.
pub type Begun = BTreeMap<TaskId, usize>;

/// What a task needs, beside its keyed state, to go on from a cut.
#[derive(Default, Serialize, Deserialize)]
pub struct TaskMeta {
    pub positions: Positions,
    pub began: Began,
    pub clock_us: u64,
    pub seed: u64,
    /// Zeros, in the place where stored format 23 kept the secret. A cut must give away none.
    pub secret: [u8; 32],
    pub stages: Bytes,
    pub begun: Begun,
}

/// What a source's task has left that says how far it had read.
#[derive(Default)]
pub struct SourceMeta {
    /// Empty if its part is damaged.
    pub stages: Bytes,
    /// The clock of its last step, if it is past the start of any partition.
    pub read_by_us: Option<u64>,
}

impl From<TaskMeta> for SourceMeta {
    fn from(TaskMeta { positions, clock_us, stages, .. }: TaskMeta) -> SourceMeta {
        SourceMeta { stages, read_by_us: positions.values().any(|it| it.offset > 0).then_some(clock_us) }
    }
}

/// Which record of starting offsets is a source's. It is part of each of its tasks' metas.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Began {
    /// The source was added to the job, or discarded its place, in this generation.
    In(Epoch),
    /// One of `Earliest`: a waiver has said that from this generation on its stream is read from the start, since that is a
    /// new one or its offsets are lost.
    Replaced(Epoch),
    /// None: an import has given it its positions. Any other of the stream's first `partitions` begins at its oldest message.
    Given { origin: u32, partitions: u32 },
}

impl Began {
    /// See [`StepInput::origin`](crate::program::StepInput::origin).
    pub fn origin(self) -> u64 {
        match self {
            Began::In(Epoch(origin)) | Began::Replaced(Epoch(origin)) | Began::Given { origin, .. } => origin.into(),
        }
    }
}

impl TaskMeta {
    /// Has task `index` of a source begin where an import has decided.
    pub fn begin_at(&mut self, start: &FixedStart, (index, parallelism): (u32, u32)) {
        self.began = Began::Given { origin: start.origin, partitions: start.offsets.len() as u32 };
        let own = (0..).zip(&start.offsets).filter(|(partition, _)| partition % parallelism == index);
        self.positions =
            own.filter_map(|(number, offset)| Some((number, InputPosition::starting_at((*offset)?)))).collect();
    }
}

impl Default for Began {
    fn default() -> Began {
        Began::In(Epoch::default())
    }
}

impl TaskMeta {
    /// Makes a waiver's `repairs` in the meta of `task`, which reads `stream` if it is a source.
    pub fn repair(&mut self, repairs: &Repairs, task: TaskId, stream: Option<&String>, generation: Epoch) {
        // Such a producer gives the number of the frame that was begun to a new one, all of which must be read.
        self.begun.retain(|producer, _| !repairs.lost_parts.contains(producer));
        let Some(stream) = stream else { return };
        if repairs.replaced_inputs.contains(stream) {
            self.positions.clear();
            self.began = Began::Replaced(generation);
        }
        for (partition, at) in &mut self.positions {
            let offset = repairs.clamp(stream, *partition, at.offset);
            *at = if offset < at.offset { InputPosition::starting_at(offset) } else { *at };
        }
        let seeks = repairs.seeks.iter().filter(|(seeker, ..)| *seeker == task);
        self.positions.extend(seeks.map(|(_, partition, offset)| (*partition, InputPosition::starting_at(*offset))));
    }
}
