//! What a task goes on from when a waiver has given up its share of the checkpoint, or its place in the input.

pub(super) mod siblings;

use super::store_io::read_part;
use crate::job::Instance;
use crate::worker::Process;
use crate::worker::source::starting_offsets::Began;
use crate::worker::task::TaskMeta;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use tarn_connectors::InputPosition;
use tarn_protocol::{Epoch, Repairs, TaskId, emptied_part, memo_of_part, part_between};
use tarn_state::SnapshotId;

const READS_AT_ONCE: usize = 16;

impl TaskMeta {
    /// Makes a waiver's `repairs` in the memo of `task`, which reads `stream` if it is a source.
    pub(crate) fn repair(&mut self, repairs: &Repairs, task: TaskId, stream: Option<&String>, generation: Epoch) {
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

/// For a task that has lost its files. It keeps its place in the input, but its
/// own stages' memo means nothing without the rows, so it gets `stages`.
pub(crate) fn part_without_state(task: TaskId, part: &[u8], stages: Bytes) -> Result<Bytes, String> {
    tracing::warn!("task {task} goes on without its state, as the waiver allows");
    let memo: TaskMeta = postcard::from_bytes(&memo_of_part(part)?).map_err(|error| error.to_string())?;
    emptied_part(part, encode(&TaskMeta { stages, ..memo }))
}

/// What a stopped job's task leaves to its heirs if it cannot be loaded for this `reason`: a memo without stages, if the
/// `repairs` give the task up.
pub(crate) async fn memo_of_lost(
    process: &Process,
    instance: &Instance,
    id: SnapshotId,
    repairs: &Repairs,
    reason: String,
) -> Result<Bytes, String> {
    if repairs.lost_parts.contains(&id.task) {
        return Ok(blank_memo(instance, Bytes::new()));
    }
    repairs.lost_states.contains(&id.task).then_some(()).ok_or(reason)?;
    memo_of_part(&part_without_state(id.task, &read_part(process, instance, id).await?, Bytes::new())?)
}

fn blank_memo(instance: &Instance, stages: Bytes) -> Bytes {
    encode(&TaskMeta { began: Began::Replaced(instance.generation), stages, ..TaskMeta::default() })
}

/// For a task that has lost its part. The tasks on either side still say how far each channel had come.
pub(crate) async fn part_anew(
    process: &Process,
    instance: &Instance,
    id: SnapshotId,
    repairs: &Repairs,
    stages: Bytes,
) -> Result<Bytes, String> {
    tracing::warn!("task {} goes on without its part of the checkpoint, as the waiver allows", id.task);
    let topology = &process.job.topology;
    let mut neighbours = [topology.producers(id.task), topology.consumers(id.task)].concat();
    neighbours.retain(|task| !repairs.lost_parts.contains(task));
    let read =
        |task| async move { read_part(process, instance, SnapshotId { task, ..id }).await.map(|part| (task, part)) };
    let parts: BTreeMap<_, _> = stream::iter(neighbours).map(read).buffered(READS_AT_ONCE).try_collect().await?;
    part_between(topology, id.task, &parts, blank_memo(instance, stages))
}

fn encode(memo: &TaskMeta) -> Bytes {
    postcard::to_stdvec(memo).expect("a memo can always be encoded").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_was_read_in_part_is_forgotten_with_its_producers_part() {
        let mut memo =
            TaskMeta { begun: [(TaskId(0), 100), (TaskId(1), 200), (TaskId(2), 300)].into(), ..TaskMeta::default() };
        let repairs = Repairs { lost_parts: vec![TaskId(0)], lost_states: vec![TaskId(1)], ..Repairs::default() };
        memo.repair(&repairs, TaskId(3), None, Epoch(1));
        assert_eq!(memo.begun, [(TaskId(1), 200), (TaskId(2), 300)].into());
    }
}
