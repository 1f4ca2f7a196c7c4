//! Checking, before a rollback lets any source read, that the embedded log still has what the checkpoint has read.
//!
//! Kafka needs none of this: its readers check their own places.

use crate::job::{Instance, Job};
use anyhow::{Result, anyhow};
use bytes::Bytes;
use std::collections::BTreeMap;
use tarn_connectors::Error;
use tarn_connectors::retry::persist;
use tarn_plan::program::Plan;
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{CutBack, Halt, JobPhase, Record, TaskId, Tick, VertexId, meta_of_part};

/// How far the checkpoint has read one stream.
#[derive(Default)]
struct Furthest {
    /// The highest of any source in each partition.
    offsets: BTreeMap<u32, u64>,
    /// Whether the part of a source that needs it is missing or damaged, and so not counted.
    lacks_part: bool,
}

/// Tells the log where the job goes on from, and fails if the log never reached that.
pub async fn resume(job: &Job, instance: &Instance, record: &Record) -> Result<(), Halt> {
    let read = || async { furthest(job, instance, record).await.map_err(sort) };
    for (stream, Furthest { offsets, lacks_part }) in persist("read a checkpoint", read).await? {
        // That task is about to fail the job, and its part may then be put back.
        if lacks_part {
            continue;
        }
        let offsets = Vec::from_iter(offsets);
        let resumed = persist("find the job's place in its input", || instance.stores.input.resume(&stream, &offsets));
        resumed.await.map_err(Halt::store_loss)?;
    }
    Ok(())
}

/// The partitions that a waiver would have to move sources back in, and those of any waiver that it would replace.
pub async fn find_cut_backs(job: &Job, instance: &Instance, record: &Record) -> Result<Vec<CutBack>> {
    let mut found = record.waiver_of_checkpoint().map(|waiver| waiver.repairs.cut_backs.clone()).unwrap_or_default();
    for (stream, Furthest { offsets, .. }) in furthest(job, instance, record).await? {
        let held = instance.stores.input.extent(&stream).await?.offsets;
        for (partition, offset) in offsets {
            let end = held.get(partition as usize).map_or(0, |held| held.end);
            found.extend((offset > end).then(|| CutBack { stream: stream.clone(), partition, end }));
        }
    }
    Ok(found)
}

async fn furthest(job: &Job, instance: &Instance, record: &Record) -> Result<BTreeMap<String, Furthest>> {
    if instance.stores.kafka.is_some() {
        return Ok(BTreeMap::new());
    }
    let mut furthest = BTreeMap::from_iter(job.plan.inputs().map(|stream| (stream.to_owned(), Furthest::default())));
    let checkpoint = record.progress.checkpoint;
    if checkpoint == Tick::ZERO {
        return Ok(furthest);
    }
    let former: Plan = serde_json::from_str(record.job_of_checkpoint())?;
    let is_reshaping = record.progress.phase == JobPhase::Reshaping;
    let heirs = is_reshaping.then(|| job.program.heirs(&former)).transpose().map_err(|why| anyhow!(why))?;
    let waiver = record.waiver_of_checkpoint();
    for (vertex, planned) in former.vertices.iter().enumerate() {
        // A source that does not go on counts too. The old code may come back, and the log answers only once.
        let goes_on = heirs.as_ref().is_none_or(|heirs| heirs.contains(&planned.stages[0]));
        let Some(stream) = &planned.source else { continue };
        let Some(furthest) = furthest.get_mut(stream) else { continue };
        for task in former.topology().tasks_of(VertexId(vertex)) {
            let part = sound_part(instance, task, checkpoint).await?;
            let is_needed = goes_on && waiver.is_none_or(|it| !it.repairs.lost_parts.contains(&task));
            furthest.lacks_part |= is_needed && part.is_none();
            for (partition, offset) in part.as_ref().map(offsets_in).transpose()?.unwrap_or_default() {
                let offset = waiver.map_or(offset, |waiver| waiver.repairs.clamp(stream, partition, offset));
                furthest.offsets.entry(partition).and_modify(|other| *other = offset.max(*other)).or_insert(offset);
            }
        }
    }
    Ok(furthest)
}

/// A task's part, unless it is missing or damaged. That is for the task which needs it to report.
pub async fn sound_part(instance: &Instance, task: TaskId, checkpoint: Tick) -> Result<Option<Bytes>> {
    match instance.checkpoints.of(task).meta(task, checkpoint).await {
        Err(tarn_state::Error::Checkpoint { .. }) => Ok(None),
        part => Ok(Some(part?)),
    }
}

/// Tells a store that is away from a failure that trying again cannot mend.
pub fn sort(error: anyhow::Error) -> Error {
    match (error.downcast_ref(), error.downcast_ref::<Error>()) {
        (Some(tarn_state::Error::Unavailable(_)), _) => Error::Unavailable(error.to_string()),
        (_, Some(error)) => error.clone(),
        _ => Error::fatal(format!("{error:#}")),
    }
}

/// The next offset of each partition that a source task's `part` has.
pub fn offsets_in(part: &Bytes) -> Result<BTreeMap<u32, u64>> {
    let meta = meta_of_part(part).map_err(|reason| anyhow!(reason))?;
    let positions = postcard::from_bytes::<TaskMeta>(&meta)?.positions;
    Ok(positions.into_iter().map(|(partition, at)| (partition, at.offset)).collect())
}
