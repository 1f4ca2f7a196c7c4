//! Counting the partitions of a source that does not know how many it began with.
//!
//! Up to stored format 23 neither the control store nor a savepoint says so. Both come by way of a stopping point, where the
//! source has a position in each partition that it has found. Any other is younger, and must be read from offset 0.

use super::input_check::{sort, sound_part};
use crate::job::{Instance, Job};
use crate::program::Plan;
use crate::retry::persist;
use crate::worker::{Starting, TaskMeta};
use anyhow::Result;
use tarn_protocol::{JobPhase, Record, VertexId, memo_of_part};

pub(crate) async fn note(job: &Job, instance: &Instance, record: &Record) -> Result<(), String> {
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
    let (source, mut memos) = (&former.vertices[vertex.0], Vec::<TaskMeta>::new());
    for task in former.topology().tasks_of(vertex) {
        // The task that needs a damaged part reports it.
        let part = sound_part(instance, task, record.progress.checkpoint).await?;
        let Some(memo) = part.and_then(|part| postcard::from_bytes(&memo_of_part(&part).ok()?).ok()) else {
            return Ok(());
        };
        memos.push(memo);
        if memos.len() == 1 && Starting::first_partitions(job, instance, source, memos[0].began).await?.is_some() {
            return Ok(());
        }
    }
    match memos.iter().flat_map(|memo| memo.positions.keys()).max().copied() {
        Some(last) => Ok(Starting::bound_first_partitions(job, instance, source, memos[0].began, last + 1).await?),
        None => Ok(()),
    }
}
