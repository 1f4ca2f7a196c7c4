//! Finding that the tables of a stopping point may have missed deletions.
//!
//! Their sources would fail the job. But by then it could have joined records with the stale tables, and would no longer be at
//! the stopping point, from which they can be [loaded again](super::reload).

use super::input_check::{sort, sound_part};
use super::reload::Reload;
use crate::job::{Instance, Job};
use crate::refusal::Refusal;
use anyhow::{Result, anyhow};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;
use tarn_connectors::retry::persist;
use tarn_connectors::{Error, InputPosition, vet_changelog};
use tarn_plan::program::Plan;
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{Cause, Halt, Record, VertexId, meta_of_part};

/// Gives the tables to be loaded again, with their sources.
pub async fn vet(job: &Job, record: &Record) -> Result<Option<Reload>, Refusal> {
    let is_recovering = record.progress.halt.is_some() || record.waiver_of_checkpoint().is_some();
    let has_tables = job.settings.kafka.is_some() && !job.program.table_sources().is_empty();
    if !has_tables || !record.progress.phase.is_at_stopping_point() || is_recovering {
        return Ok(None);
    }
    // The job could not run without these stores either. Any trouble that waiting cannot mend is for the job to report.
    let look = || async { find_stale(job, record).await.map_err(sort) };
    let Ok((instance, former, stale)) = persist("see whether a table has missed deletions", look).await else {
        return Ok(None);
    };
    let Some(why) = stale.values().next() else { return Ok(None) };
    let reload = Reload::of(job, record, stale.keys(), why);
    let look = || reload.find_obstacle(job, &instance, record, &former);
    match persist("see whether a table can be loaded again", look).await.map_err(Refusal::from)? {
        None => Ok(Some(reload)),
        Some(obstacle) => Err(Refusal(format!(
            "{why}. Tarn does not load the table again by itself, since {obstacle}. The job has not gone on. {}",
            advice(job, &former, reload.sources_and_tables())
        ))),
    }
}

/// Gives the stopped job's stores and plan, and by source why its tables may be stale.
async fn find_stale(job: &Job, record: &Record) -> Result<(Instance, Plan, BTreeMap<String, String>)> {
    let former: Plan = serde_json::from_str(record.job_of_checkpoint())?;
    let (heirs, table_sources) = (job.program.heirs(&former).map_err(|why| anyhow!(why))?, job.program.table_sources());
    let (instance, mut stale) = (job.instance_of(&record.assignment)?, BTreeMap::new());
    for (vertex, planned) in former.vertices.iter().enumerate() {
        let Some((stream, source)) = planned.source.as_ref().zip(planned.stages.first()) else { continue };
        if !table_sources.values().any(|sources| sources.contains(source)) || !heirs.contains(source) {
            continue;
        }
        if instance.stores.input.identity(stream).await?.is_none() {
            continue;
        }
        let mut positions = BTreeMap::new();
        for mut meta in metas_of(&instance, record, &former, VertexId(vertex)).await? {
            meta.positions.values_mut().for_each(|at| at.landmark.assume_current_at(meta.clock_us / 1000));
            positions.extend(meta.positions);
        }
        stale.extend(find_missed(&instance, stream, &positions).await?.map(|why| (source.clone(), why)));
    }
    Ok((instance, former, stale))
}

/// Those of a vertex's tasks at the `former` job's stopping point.
pub(super) async fn metas_of(
    instance: &Instance,
    record: &Record,
    former: &Plan,
    vertex: VertexId,
) -> Result<Vec<TaskMeta>> {
    let mut metas = Vec::new();
    for task in former.topology().tasks_of(vertex) {
        let Some(part) = sound_part(instance, task, record.progress.checkpoint).await? else { continue };
        metas.push(postcard::from_bytes(&meta_of_part(&part).map_err(|why| anyhow!(why))?)?);
    }
    Ok(metas)
}

/// Why a source that went on from these `positions` may miss deletions. A quiet partition is slow to answer, so all are
/// asked together.
pub(crate) async fn find_missed(
    instance: &Instance,
    stream: &str,
    positions: &BTreeMap<u32, InputPosition>,
) -> tarn_connectors::Result<Option<String>> {
    let (input, now_ms) = (&*instance.stores.input, UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let looks = FuturesUnordered::from_iter(
        positions.iter().map(|(number, at)| vet_changelog(input, stream, *number, *at, now_ms)),
    );
    match looks.try_collect().await {
        Err(Error::Fatal(Halt { cause: Cause::MissedDeletions(_), message })) => Ok(Some(message)),
        vetted => vetted.map(|()| None),
    }
}

/// The ways on for a job whose tables may have missed deletions. One is to discard these `stages`.
pub(crate) fn advice<'a>(job: &Job, former: &Plan, stages: impl Iterator<Item = &'a String>) -> String {
    let next = job.plan.version.max(former.version + 1);
    let discards = Vec::from_iter(stages.map(|it| format!("job.discard({it:?}, /* since */ {next})"))).join(" and ");
    let mut advice = format!(
        "To load the table again, say job.version({next}), {discards}. If you know that no key was deleted, start once with \
         --kafka-option trust.tombstones=true"
    );
    job.program.reword(&mut advice);
    advice
}
