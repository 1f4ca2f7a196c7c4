//! Which tasks a failed job would give up because their share of its last checkpoint is damaged. The others keep theirs.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use tarn_plan::program::{BROADCAST, Plan, WAITING_THEIR_TURN};
use tarn_protocol::{Record, Repairs, TaskId, Tick, VertexId};
use tarn_runtime::continuity::input_check::sound_part;
use tarn_runtime::continuity::origins;
use tarn_runtime::job::{Instance, Job, plan_of};

/// Each may have tens of megabytes.
const PARTS_AT_ONCE: usize = 64;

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
    let earlier = record.waiver_of_checkpoint().map(|waiver| &waiver.repairs);
    let earlier = earlier.into_iter().flat_map(|it| it.lost_states.iter().chain(&it.lost_parts).copied());
    let mut lost: BTreeSet<TaskId> = flaws.iter().map(|flaw| flaw.task).chain(failed).chain(earlier).collect();
    // A large part's bytes are among those, and the rest of the assessment reads the parts of all sources and sinks.
    let topology = plan.topology();
    let is_assessed = |task: &TaskId| {
        let is_source = plan.vertices[topology.locate(*task).0.0].source.is_some();
        !record.reshapes_another() && (is_source || topology.is_sink(*task))
    };
    let suspects =
        topology.tasks().filter(|it| (lost.contains(it) || is_assessed(it)) && !repairs.lost_parts.contains(it));
    let read =
        |task| async move { anyhow::Ok(sound_part(instance, task, checkpoint).await?.is_none().then_some(task)) };
    let reads = Vec::from_iter(suspects.map(read));
    let damaged: Vec<_> = stream::iter(reads).buffered(PARTS_AT_ONCE).try_collect().await?;
    repairs.lost_parts.extend(damaged.into_iter().flatten());
    lost.extend(&repairs.lost_parts);
    let mut losses = Vec::from_iter(lost.iter().map(|task| describe(plan, *task, repairs.lost_parts.contains(task))));
    for (vertex, planned) in plan.vertices.iter().enumerate() {
        let tasks = Vec::from_iter(topology.tasks_of(VertexId(vertex)));
        let Some(&first_lost) = tasks.iter().find(|task| lost.contains(task)) else { continue };
        let are_all_lost = tasks.iter().all(|task| lost.contains(task));
        losses.extend(planned.stages.iter().filter_map(|stage| describe_stage(plan, stage, are_all_lost)));
        let have_parts = Vec::from_iter(tasks.iter().map(|task| !repairs.lost_parts.contains(task)));
        // Only a task that is restored as it was takes its origin from a sibling.
        let has_origin = !have_parts.contains(&false) || have_parts.contains(&true) && !record.reshapes_another();
        if let Some(stream) = planned.source.as_ref().filter(|_| !has_origin && job.plan.calls_made_again().is_some())
            && origins::find(job, instance, plan, first_lost, checkpoint).await?.is_none()
        {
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

/// What else follows for a stage of which some tasks are given up.
fn describe_stage(plan: &Plan, stage: &str, are_all_lost: bool) -> Option<String> {
    let fate = match plan.state.get(stage)?.as_str() {
        BROADCAST if are_all_lost => {
            "if none of its tasks is restored after all, its broadcast state is EMPTY, until an upgrade discards that and its \
             source, so that it is loaded again"
        }
        WAITING_THEIR_TURN => {
            "it forgets whose turn it is, so each such key whose numbers go on WAITS, until `tarn state set` gives it its next \
             number"
        }
        _ => return None,
    };
    Some(format!("stage {stage:?}: {fate}"))
}
