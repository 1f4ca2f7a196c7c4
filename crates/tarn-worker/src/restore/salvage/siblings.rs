//! Gives a task that a waiver has emptied the broadcast state of another task of its vertex, since each has a whole copy.
//!
//! Unless the job was stopped, that task may have been behind the lost one. The changes in between are in their producers' parts.

use super::READS_AT_ONCE;
use crate::Process;
use crate::restore::loading::{load, read_part};
use crate::task::partial_frames::Parts;
use crate::task::{setting_of, stop_job};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::sync::Arc;
use tarn_plan::program::{BROADCAST, Legacy, Plan, Stages, StepInput, StepOutput};
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{Halt, Repairs, Role, TaskId, Topology, frames_between, meta_of_part};
use tarn_runtime::job::Instance;
use tarn_runtime::status::Work;
use tarn_runtime::threads::die;
use tarn_state::{SnapshotId, State};

/// The stages of `plan` that keep broadcast state.
pub(crate) fn broadcast_stages(plan: &Plan) -> BTreeSet<String> {
    plan.state.iter().filter(|(_, kept)| *kept == BROADCAST).map(|(stage, _)| stage.clone()).collect()
}

pub(super) fn has_broadcast_state(plan: &Plan, task: TaskId) -> bool {
    let stages = broadcast_stages(plan);
    plan.vertices[plan.topology().locate(task).0.0].stages.iter().any(|it| stages.contains(it))
}

/// A sound task that has the broadcast state of the `lost` one, if that had any.
pub(crate) fn sound_sibling(plan: &Plan, lost: TaskId, repairs: &Repairs) -> Option<TaskId> {
    let topology = plan.topology();
    let is_sound = |task: &TaskId| !repairs.lost_states.contains(task) && !repairs.lost_parts.contains(task);
    topology.tasks_of(topology.locate(lost).0).find(is_sound).filter(|_| has_broadcast_state(plan, lost))
}

/// The state, and the stages' meta, with which a task goes on that has lost its own in the checkpoint `id`. It takes
/// its broadcast state from the `donor`.
pub(crate) async fn state_of_lost(
    process: &Arc<Process>,
    instance: &Instance,
    primary: Role,
    id: SnapshotId,
    repairs: &Repairs,
    donor: Option<TaskId>,
) -> Result<(State, Bytes), Halt> {
    let mut state = State::new(&process.pool, &process.local.folder);
    let Some(task) = donor else { return Ok((state, Bytes::new())) };
    let transfer = process.pending_metrics.with(|it| it.begin(id.task, Work::Restore));
    let (mut theirs, part) = load(process, instance, SnapshotId { task, ..id }, &transfer).await?;
    let read = |task| async move { read_part(process, instance, SnapshotId { task, ..id }).await.map(|it| (task, it)) };
    let has_part = |task: &TaskId| !repairs.lost_parts.contains(task);
    let own_part = if has_part(&id.task) { Some(read(id.task).await?.1) } else { None };
    let producers = Vec::from_iter(process.job.topology.producers(id.task).into_iter().filter(has_part));
    let producers: Vec<_> = stream::iter(producers).map(read).buffered(READS_AT_ONCE).try_collect().await?;
    let (process, instance) = (process.clone(), instance.clone());
    let copy = move || {
        let (meta, topology) = (meta_in(&part)?, &process.job.topology);
        let (plan, mut stages) =
            (&process.job.plan, process.job.program.instantiate(setting_of(&process, &instance, primary)));
        stages.restore(&[], &mut state).map_err(stop_job)?;
        if !meta.stages.is_empty() {
            let (version, hints, heirs) = (plan.version, &plan.terms.hints, &broadcast_stages(plan));
            let legacy = Legacy { version, is_same_code: true, hints, heirs, meta: &meta.stages, state: &mut theirs };
            stages.inherit(legacy, &mut state).map_err(stop_job)?;
        }
        for (producer, its_part) in &producers {
            let pending = |consumer| pending_changes(&*stages, topology, (*producer, its_part), consumer);
            // Both lists end with the producer's last change.
            let (mut missed, own) = (pending((task, Some(&part[..])))?, pending((id.task, own_part.as_deref()))?);
            missed.truncate(missed.len().saturating_sub(own.len()));
            if !missed.is_empty() {
                let frames = &Vec::from_iter(missed.iter().map(|change| (topology.locate(*producer).0, &change[..])));
                let channels = vec![Vec::new(); topology.consumers(id.task).len()];
                let input = StepInput { clock_us: meta.clock_us, frames, ..StepInput::default() };
                stages
                    .run(input, &mut state, &mut StepOutput { channels, ..StepOutput::default() })
                    .map_err(stop_job)?;
                state.end_step();
            }
        }
        let meta = stages.cut(&mut state).map_err(stop_job)?;
        state.absorb().unwrap_or_else(|error| die(error));
        Ok((state, meta.into()))
    };
    tokio::task::spawn_blocking(copy).await.unwrap_or_else(|panic| die(panic))
}

fn meta_in(part: &[u8]) -> Result<TaskMeta, String> {
    postcard::from_bytes(&meta_of_part(part)?).map_err(|error| error.to_string())
}

/// The changes to broadcast state that a consumer has yet to read from a producer. Each of the two comes with its part.
fn pending_changes(
    stages: &dyn Stages,
    topology: &Topology,
    producer: (TaskId, &[u8]),
    consumer: (TaskId, Option<&[u8]>),
) -> Result<Vec<Bytes>, Halt> {
    let mut parts = Parts::new(consumer.1.map(meta_in).transpose()?.unwrap_or_default().begun);
    let (from, mut changes) = (topology.locate(producer.0).0, Vec::new());
    for frame in frames_between(topology, producer, consumer)? {
        let rest = parts.rest(stages, (producer.0, from), &frame);
        changes.extend(stages.broadcasts(from, &rest).into_iter().map(|change| rest.slice_ref(change)));
        parts.take(stages, (producer.0, from), &frame, None);
    }
    Ok(changes)
}
