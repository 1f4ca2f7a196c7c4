//! Refusing a compiled job that would use what an earlier upgrade has left its waiting records without.
//!
//! A plan knows only the one before it. The metas of the last checkpoint's sources know the rest.

use super::input_check::{sort, sound_part};
use crate::job::{Job, outline, plan_of};
use crate::refusal::Refusal;
use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use tarn_connectors::retry::persist;
use tarn_plan::task_meta::{SourceMeta, TaskMeta};
use tarn_protocol::{Record, TaskId, Tick, meta_of_part};

const READS_AT_ONCE: usize = 16;

/// For a job that is to replace the one in `record`.
pub async fn vet(job: &Job, record: &Record) -> Result<(), Refusal> {
    let former = plan_of(record.job_of_checkpoint())?;
    // Up to stored format 28, compilers had no notes and jobs no gaps.
    if former.terms.notes.is_none() || record.progress.checkpoint == Tick::ZERO || former == *job.plan {
        return Ok(());
    }
    let sources = job.program.sources_in(&former);
    let read = || async { metas_of(job, record, &sources).await.map_err(sort) };
    let metas = persist("read a checkpoint", read).await.map_err(Refusal::from)?;
    let refuse = |why| Refusal(format!("{} cannot replace the job, which is as it was: {why}", outline(&job.plan)));
    job.program.vet_past(&former, &metas).map_err(refuse)
}

async fn metas_of(job: &Job, record: &Record, tasks: &[TaskId]) -> Result<Vec<SourceMeta>> {
    let instance = &job.instance_of(&record.assignment)?;
    let read = |task| async move {
        let Some(part) = sound_part(instance, task, record.progress.checkpoint).await? else {
            return Ok(SourceMeta::default());
        };
        Ok(postcard::from_bytes::<TaskMeta>(&meta_of_part(&part).map_err(|reason| anyhow!(reason))?)?.into())
    };
    stream::iter(tasks.to_vec()).map(read).buffered(READS_AT_ONCE).try_collect().await
}
