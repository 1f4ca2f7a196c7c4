//! Which tasks a failed job would give up because their share of its last checkpoint is damaged. The others keep theirs.

use anyhow::{Result, ensure};
use std::collections::BTreeSet;
use tarn_plan::program::Plan;
use tarn_protocol::{Record, Repairs, TaskId, Tick, VertexId};
use tarn_runtime::continuity::input_check::sound_part;
use tarn_runtime::job::{Instance, Job, plan_of};

/// Notes those tasks in `repairs`, and says in words what each loses.
pub(crate) async fn assess(
    job: &Job,
    instance: &Instance,
    record: &Record,
    repairs: &mut Repairs,
) -> Result<Vec<String>> {
    let plan = if record.reshapes_another() { &plan_of(record.job_of_checkpoint())? } else { &*job.plan };
    let (checkpoint, tasks) = (record.progress.checkpoint, plan.topology().task_count());
    let failed = record.progress.halt.as_ref().and_then(|halt| halt.cause.unrestorable_task());
    // A job that is reshaping gives up a task only for a failure that names one.
    if checkpoint == Tick::ZERO || record.reshapes_another() && failed.is_none() {
        return Ok(Vec::new());
    }
    let flaws = instance.checkpoints.flaws(checkpoint, tasks as u32).await?;
    repairs.lost_parts = flaws.iter().filter(|flaw| flaw.is_in_part).map(|flaw| flaw.task).collect();
    // Nothing would be kept, and it is likelier that this is the wrong store.
    ensure!(repairs.lost_parts.len() < tasks, "no task's part is there: {}", flaws[0].error);
    // Wrong bytes are found only by the worker that downloads them, one failure at a time.
    let earlier =
        record.waiver_of_checkpoint().into_iter().flat_map(|waiver| waiver.repairs.lost_states.iter().copied());
    let lost: BTreeSet<TaskId> = flaws.iter().map(|flaw| flaw.task).chain(failed).chain(earlier).collect();
    // A large part's bytes are among those.
    for &task in &lost {
        if !repairs.lost_parts.contains(&task) && sound_part(instance, task, checkpoint).await?.is_none() {
            repairs.lost_parts.push(task);
        }
    }
    let mut losses = Vec::from_iter(lost.iter().map(|task| describe(plan, *task, repairs.lost_parts.contains(task))));
    let topology = plan.topology();
    for (vertex, planned) in plan.vertices.iter().enumerate().filter(|_| job.plan.calls_made_again().is_some()) {
        let are_lost = Vec::from_iter(topology.tasks_of(VertexId(vertex)).map(|it| repairs.lost_parts.contains(&it)));
        // Only a task that is restored as it was takes its origin from a sibling.
        let has_origin = !are_lost.contains(&true) || are_lost.contains(&false) && !record.reshapes_another();
        if let Some(stream) = planned.source.as_ref().filter(|_| !has_origin) {
            losses.push(format!(
                "input {stream:?}: what its calls' idempotency keys were made from is lost, so a write without an id gets \
                 another key when its message is read again, and its service may act TWICE"
            ));
        }
    }
    repairs.lost_states = lost.into_iter().filter(|task| !repairs.lost_parts.contains(task)).collect();
    Ok(losses)
}

fn describe(plan: &Plan, task: TaskId, is_part_lost: bool) -> String {
    let vertex = &plan.vertices[plan.topology().locate(task).0.0];
    let fate = match (is_part_lost, &vertex.source) {
        (false, _) => ", unless they can be restored after all".to_owned(),
        (true, None) => ", and the records and output that it had in flight are lost or repeated".to_owned(),
        (true, Some(stream)) => format!(
            ", and so is its place in input {stream:?}: its partitions are read again from the oldest offset that is \
             left, and all that they had before the checkpoint has its effect on state and output a second time"
        ),
    };
    format!("task {task} ({}): its state, timers and waiting lookups are lost{fate}", vertex.stages.join("+"))
}
