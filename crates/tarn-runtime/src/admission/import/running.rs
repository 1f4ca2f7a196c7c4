//! What the job that an import replaces knows of a source which the savepoint does not bring.
//!
//! Such a source reads its stream again. It must begin where it began the first time, since `latest` has moved, and each message
//! must keep its call ids.

use super::{has_never_run, is_import};
use crate::continuity::input_check::{sort, sound_part};
use crate::job::{Instance, Job, plan_of};
use crate::refusal::Refusal;
use crate::starting_offsets::Starting;
use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use std::collections::BTreeMap;
use tarn_connectors::StartingOffsets;
use tarn_connectors::retry::persist;
use tarn_plan::savepoint::{FixedStart, Origin, SavedTask};
use tarn_plan::task_meta::{Began, TaskMeta};
use tarn_protocol::{Record, VertexId, meta_of_part};

/// The origin under which the job in `record` has read `stream` with the source called `stage`, unless that is another stream now.
pub(super) async fn origin_of(instance: &Instance, record: &Record, stage: &str, stream: &str) -> Result<Option<u32>> {
    if has_never_run(record) {
        return Ok(None);
    }
    let Some(origin) = origin_in_checkpoint(instance, record, stage, stream).await? else { return Ok(None) };
    let extent = persist("look at the job's input", || instance.stores.input.extent(stream)).await;
    Ok((!extent.map_err(Refusal::from)?.is_replaced).then_some(origin))
}

/// Records where an import's sources begin, for a later one that takes the job back to before them.
pub(super) async fn note_starts(
    job: &Job,
    instance: &Instance,
    record: &Record,
    starts: &BTreeMap<String, FixedStart>,
) -> Result<()> {
    for (stage, start) in starts {
        let Some(stream) = &start.stream else { continue };
        // Such a source first began elsewhere.
        if origin_of(instance, record, stage, stream).await? != Some(start.origin) {
            let note = || Starting::note_import(job, instance, stage, start);
            persist("reach the control store", note).await.map_err(Refusal::from)?;
        }
    }
    Ok(())
}

/// Whether an import gave the source called `stage` its first offsets, so that the code's setting says nothing of them.
async fn was_given_start(instance: &Instance, record: &Record, stage: &str, stream: &str) -> Result<bool> {
    let plan = plan_of(record.job_of_checkpoint())?;
    if is_import(&plan) && plan.starts.contains_key(stage) {
        return Ok(true);
    }
    let Some(part) = first_sound_part(instance, record, stage, stream).await? else { return Ok(false) };
    let meta: TaskMeta = postcard::from_bytes(&meta_of_part(&part).map_err(|why| anyhow!(why))?)?;
    Ok(matches!(meta.began, Began::Given { .. }))
}

async fn origin_in_checkpoint(instance: &Instance, record: &Record, stage: &str, stream: &str) -> Result<Option<u32>> {
    let plan = plan_of(record.job_of_checkpoint())?;
    if is_import(&plan)
        && let Some(start) = plan.starts.get(stage)
    {
        return Ok((start.stream.as_deref() == Some(stream)).then_some(start.origin));
    }
    let part = first_sound_part(instance, record, stage, stream).await?;
    Ok(part.map(|part| SavedTask::of_part(&part)).transpose()?.map(|saved| saved.input.generation))
}

/// Of any task of that source in the last checkpoint.
async fn first_sound_part(instance: &Instance, record: &Record, stage: &str, stream: &str) -> Result<Option<Bytes>> {
    let plan = plan_of(record.job_of_checkpoint())?;
    let source = plan.vertices.iter().position(|it| it.source.as_deref() == Some(stream) && it.stages[0] == stage);
    let Some(source) = source else { return Ok(None) };
    for task in plan.topology().tasks_of(VertexId(source)) {
        let read = || async { sound_part(instance, task, record.progress.checkpoint).await.map_err(sort) };
        if let Some(part) = persist("read the last checkpoint", read).await.map_err(Refusal::from)? {
            return Ok(Some(part));
        }
    }
    Ok(None)
}

/// Where a source begins that has neither a savepoint's offsets nor a `--start-at`. It gives nothing for one that is new to the job.
pub(super) async fn start_of(
    job: &Job,
    instance: &Instance,
    record: &Record,
    (stage, stream): (&str, &str),
    savepoint: Option<&Origin>,
) -> Result<Option<FixedStart>> {
    let Some(origin) = origin_of(instance, record, stage, stream).await? else { return Ok(None) };
    let version = plan_of(record.job_of_checkpoint())?.version;
    if job.plan.changes.iter().any(|it| it.stage == stage && it.is_discard && it.since > version) {
        return Ok(None);
    }
    let setting = job.program.starting_offsets(stage);
    let look_up = || Starting::fix(instance, stage, stream, &setting);
    let look_back = || Starting::first_offsets(job, instance, stage, origin);
    let refuse = |why: String| {
        bail!(
            "the savepoint has no offsets for stream {stream:?}, so that is read again from where the job began to read it, \
             but {why}. Nothing has been changed. Say where to start reading, with --start-at {stream}=earliest, latest, a \
             time or group:NAME"
        )
    };
    let offsets = match savepoint {
        // Files alone say nothing of how far they have read, so the code decides.
        None => persist("find where an input starts", look_up).await.map_err(Refusal::from)?,
        Some(_) => match persist("find where an input began", look_back).await.map_err(Refusal::from)? {
            Some(offsets) => offsets,
            None if was_given_start(instance, record, stage, stream).await? => {
                return refuse("an import chose where that was, and Tarn has no record of it".into());
            }
            None if matches!(setting, StartingOffsets::Earliest | StartingOffsets::Timestamp(_)) => {
                persist("find where an input starts", look_up).await.map_err(Refusal::from)?
            }
            None => return refuse(format!("Tarn no longer knows where {setting} was then")),
        },
    };
    let extent = persist("look at the job's input", || instance.stores.input.extent(stream)).await;
    for (partition, (offset, held)) in offsets.iter().zip(extent.map_err(Refusal::from)?.offsets).enumerate() {
        if let Some(offset) = offset.filter(|it| savepoint.is_some() && !(held.start..=held.end).contains(it)) {
            return refuse(format!("partition {partition} no longer has offset {offset}"));
        }
    }
    Ok(Some(FixedStart { origin, offsets, stream: Some(stream.to_owned()), latest_of: None, rows: None }))
}
