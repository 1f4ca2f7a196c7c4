//! Each source's origin, from which its calls' idempotency keys are made, kept apart from the checkpoint that has it too.
//!
//! A source that has lost its parts reads its stream again, and must make the same keys. An origin changes only with the job's
//! generation. So the leader notes it before the first checkpoint of each generation counts.

use super::input_check::{sort, sound_part};
use crate::admission::import::is_import;
use crate::job::{Instance, Job};
use std::collections::BTreeMap;
use tarn_connectors::{ControlStore, Error, Result};
use tarn_plan::program::Plan;
use tarn_plan::savepoint::SavedTask;
use tarn_protocol::{Epoch, TaskId, Tick, VertexId, wire};

/// A checkpoint can be the last one only while those after it are given up, so older changes are of no use.
const CHANGES_KEPT: usize = 32;

/// Each origin, by the first checkpoint that had it.
type Changes = BTreeMap<Tick, u32>;

/// Where the origin of a source's task is noted, if it matters.
fn store_of(job: &Job, instance: &Instance, plan: &Plan, source: VertexId) -> Option<Box<dyn ControlStore>> {
    let vertex = &plan.vertices[source.0];
    let matters = vertex.source.is_some() && plan.calls_made_again().is_some() && !is_import(plan);
    matters.then(|| job.control.subrecord(&format!("origins/{:016x}/{}", instance.id, vertex.stages[0])))
}

async fn read(store: &dyn ControlStore) -> Result<(u64, Changes)> {
    let stored = store.read().await?;
    let decode =
        || wire::decode(&stored.progress).map_err(|why| Error::fatal(format!("a source's origin is damaged: {why}")));
    Ok((stored.version, if stored.version == 0 { Changes::new() } else { decode()? }))
}

fn origin_at(changes: &Changes, checkpoint: Tick) -> Option<u32> {
    changes.range(..=checkpoint).next_back().map(|(_, origin)| *origin)
}

/// Notes the origins in one of the job's own checkpoints, whose parts are all stored.
pub async fn note(job: &Job, instance: &Instance, checkpoint: Tick) -> Result<()> {
    for source in (0..job.plan.vertices.len()).map(VertexId) {
        let Some(store) = store_of(job, instance, &job.plan, source) else { continue };
        let task = job.topology.tasks_of(source).next().expect("a vertex has a task");
        let Some(part) = sound_part(instance, task, checkpoint).await.map_err(sort)? else { continue };
        let origin = SavedTask::of_part(&part).map_err(sort)?.input.generation;
        loop {
            let (version, mut changes) = read(&*store).await?;
            if origin_at(&changes, checkpoint) == Some(origin) {
                break;
            }
            changes.insert(checkpoint, origin);
            (changes.len() > CHANGES_KEPT).then(|| changes.pop_first());
            store.swap(version, None, wire::encode(&changes)).await?;
        }
    }
    Ok(())
}

/// The origin that `task` had in a checkpoint which `plan` has made, if it is a source's and that has been noted.
pub async fn find(
    job: &Job,
    instance: &Instance,
    plan: &Plan,
    task: TaskId,
    checkpoint: Tick,
) -> Result<Option<Epoch>> {
    let Some(store) = store_of(job, instance, plan, plan.topology().locate(task).0) else { return Ok(None) };
    Ok(origin_at(&read(&*store).await?.1, checkpoint).map(Epoch))
}
