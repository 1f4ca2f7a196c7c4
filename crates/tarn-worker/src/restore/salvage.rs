//! What a task goes on from when a waiver has given up its share of the checkpoint, or its place in the input.

pub(super) mod donors;
pub(super) mod siblings;

use crate::Process;
use crate::restore::loading::read_part;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use tarn_connectors::retry::persist;
use tarn_plan::program::Plan;
use tarn_plan::savepoint::SavedTask;
use tarn_plan::task_meta::{Began, TaskMeta};
use tarn_protocol::{Epoch, Halt, Repairs, TaskId, emptied_part, meta_of_part, part_between};
use tarn_runtime::continuity::origins;
use tarn_runtime::job::Instance;
use tarn_state::SnapshotId;

const READS_AT_ONCE: usize = 16;

/// For a task that has lost its files. It keeps its place in the input, but its
/// own stages' meta means nothing without the rows, so it gets `stages`.
pub(crate) fn part_without_state(task: TaskId, part: &[u8], stages: Bytes) -> Result<Bytes, String> {
    tracing::warn!("task {task} goes on without its state, as the waiver allows");
    let meta: TaskMeta = postcard::from_bytes(&meta_of_part(part)?).map_err(|error| error.to_string())?;
    emptied_part(part, encode(&TaskMeta { stages, ..meta }))
}

/// What a stopped job's task leaves to its heirs if it cannot be loaded for this `reason`: a meta without stages, if the
/// `repairs` give the task up.
pub(crate) async fn meta_of_lost(
    process: &Process,
    instance: &Instance,
    (former, id): (&Plan, SnapshotId),
    repairs: &Repairs,
    reason: Halt,
) -> Result<Bytes, Halt> {
    if repairs.lost_parts.contains(&id.task) {
        return Ok(blank_meta(noted_origin(process, instance, former, id).await?, Bytes::new()));
    }
    repairs.lost_states.contains(&id.task).then_some(()).ok_or(reason)?;
    Ok(meta_of_part(&part_without_state(id.task, &read_part(process, instance, id).await?, Bytes::new())?)?)
}

/// That of a task which has lost its part of a checkpoint of `plan`. If it is not known, the task's calls get new keys.
async fn noted_origin(process: &Process, instance: &Instance, plan: &Plan, id: SnapshotId) -> Result<Epoch, Halt> {
    let find = || origins::find(&process.job, instance, plan, id.task, id.tick);
    Ok(persist("reach the control store", find).await?.unwrap_or(instance.generation))
}

fn blank_meta(origin: Epoch, stages: Bytes) -> Bytes {
    encode(&TaskMeta { began: Began::Replaced(origin), stages, ..TaskMeta::default() })
}

/// For a task that has lost its part. The tasks on either side still say how far each channel had come.
pub(crate) async fn part_anew(
    process: &Process,
    instance: &Instance,
    id: SnapshotId,
    repairs: &Repairs,
    stages: Bytes,
) -> Result<Bytes, Halt> {
    tracing::warn!("task {} goes on without its part of the checkpoint, as the waiver allows", id.task);
    let topology = &process.job.topology;
    let mut neighbours = [topology.producers(id.task), topology.consumers(id.task)].concat();
    neighbours.retain(|task| !repairs.lost_parts.contains(task));
    let read =
        |task| async move { read_part(process, instance, SnapshotId { task, ..id }).await.map(|part| (task, part)) };
    let parts: BTreeMap<_, _> = stream::iter(neighbours).map(read).buffered(READS_AT_ONCE).try_collect().await?;
    // A message that is read again must keep its call ids, and all tasks of a source have one origin.
    let vertex = topology.locate(id.task).0;
    let mut siblings = topology.tasks_of(vertex).filter(|_| process.job.plan.vertices[vertex.0].source.is_some());
    let origin = match siblings.find(|task| !repairs.lost_parts.contains(task)) {
        Some(task) => Epoch(SavedTask::of_part(&read(task).await?.1).map_err(|it| it.to_string())?.input.generation),
        None => noted_origin(process, instance, &process.job.plan, id).await?,
    };
    Ok(part_between(topology, id.task, &parts, blank_meta(origin, stages))?)
}

fn encode(meta: &TaskMeta) -> Bytes {
    postcard::to_stdvec(meta).expect("a meta can always be encoded").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_was_read_in_part_is_forgotten_with_its_producers_part() {
        let mut meta =
            TaskMeta { begun: [(TaskId(0), 100), (TaskId(1), 200), (TaskId(2), 300)].into(), ..TaskMeta::default() };
        let repairs = Repairs { lost_parts: vec![TaskId(0)], lost_states: vec![TaskId(1)], ..Repairs::default() };
        meta.repair(&repairs, TaskId(3), None, Epoch(1));
        assert_eq!(meta.begun, [(TaskId(1), 200), (TaskId(2), 300)].into());
    }
}
