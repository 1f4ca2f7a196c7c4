//! Counting the partitions of a source that does not know how many it began with.
//!
//! Up to stored format 23 neither the control store nor a savepoint says so. Both come by way of a stopping point, where the
//! source has a position in each partition that it has found. Any other is younger, and must be read from offset 0.

use anyhow::Result;
use tarn_connectors::retry::persist;
use tarn_plan::program::Plan;
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{Halt, JobPhase, Record, VertexId, meta_of_part};
use tarn_runtime::continuity::input_check::{sort, sound_part};
use tarn_runtime::job::{Instance, Job};
use tarn_runtime::starting_offsets::Starting;

pub(crate) async fn note(job: &Job, instance: &Instance, record: &Record) -> Result<(), Halt> {
    let note_all = async || {
        let former: Plan = serde_json::from_str(record.job_of_checkpoint())?;
        for vertex in (0..former.vertices.len()).filter(|vertex| former.vertices[*vertex].source.is_some()) {
            note_source(job, instance, record, &former, VertexId(vertex)).await?;
        }
        anyhow::Ok(())
    };
    match record.progress.phase {
        JobPhase::Reshaping => persist("read a checkpoint", || async { note_all().await.map_err(sort) }).await,
        _ => Ok(()),
    }
}

async fn note_source(job: &Job, instance: &Instance, record: &Record, former: &Plan, vertex: VertexId) -> Result<()> {
    let (source, mut metas) = (&former.vertices[vertex.0], Vec::<TaskMeta>::new());
    for task in former.topology().tasks_of(vertex) {
        // The task that needs a damaged part reports it.
        let part = sound_part(instance, task, record.progress.checkpoint).await?;
        let Some(meta) = part.and_then(|part| postcard::from_bytes(&meta_of_part(&part).ok()?).ok()) else {
            return Ok(());
        };
        metas.push(meta);
        if metas.len() == 1 && Starting::first_partitions(job, instance, source, metas[0].began).await?.is_some() {
            return Ok(());
        }
    }
    match metas.iter().flat_map(|meta| meta.positions.keys()).max().copied() {
        Some(last) => Ok(Starting::bound_first_partitions(job, instance, source, metas[0].began, last + 1).await?),
        None => Ok(()),
    }
}
