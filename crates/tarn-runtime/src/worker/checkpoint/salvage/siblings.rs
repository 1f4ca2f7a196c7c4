//! Gives a task that a waiver has emptied the broadcast state of another task of its vertex, since each has a whole copy.

use crate::job::Instance;
use crate::program::{BROADCAST, Legacy, Plan};
use crate::status::Work;
use crate::threads::die;
use crate::worker::Process;
use crate::worker::checkpoint::store_io::load;
use crate::worker::task::{TaskMeta, setting_of, stop_job};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::Arc;
use tarn_protocol::{Repairs, Role, TaskId, memo_of_part};
use tarn_state::{SnapshotId, State};

/// The stages of `plan` that keep broadcast state.
pub(crate) fn broadcast_stages(plan: &Plan) -> BTreeSet<String> {
    plan.state.iter().filter(|(_, kept)| *kept == BROADCAST).map(|(stage, _)| stage.clone()).collect()
}

/// A sound task that has the broadcast state of the `lost` one, if that had any.
pub(crate) fn sound_sibling(plan: &Plan, lost: TaskId, repairs: &Repairs) -> Option<TaskId> {
    let (topology, stages) = (plan.topology(), broadcast_stages(plan));
    let vertex = topology.locate(lost).0;
    let is_sound = |task: &TaskId| !repairs.lost_states.contains(task) && !repairs.lost_parts.contains(task);
    let sibling = topology.tasks_of(vertex).find(is_sound);
    sibling.filter(|_| plan.vertices[vertex.0].stages.iter().any(|it| stages.contains(it)))
}

/// The state, and the stages' memo, with which a task goes on that has lost its own in the checkpoint `id`.
pub(crate) async fn state_of_lost(
    process: &Arc<Process>,
    instance: &Instance,
    primary: Role,
    id: SnapshotId,
    repairs: &Repairs,
) -> Result<(State, Bytes), String> {
    let mut state = State::new(&process.pool, &process.local.folder);
    let Some(task) = sound_sibling(&process.job.plan, id.task, repairs) else { return Ok((state, Bytes::new())) };
    let transfer = process.pending_metrics.lock().begin(id.task, Work::Restore);
    let (mut theirs, part) = load(process, instance, SnapshotId { task, ..id }, &transfer).await?;
    let (process, instance) = (process.clone(), instance.clone());
    let copy = move || {
        let memo: TaskMeta = postcard::from_bytes(&memo_of_part(&part)?).map_err(|error| error.to_string())?;
        let (plan, mut stages) =
            (&process.job.plan, process.job.program.instantiate(setting_of(&process, &instance, primary)));
        stages.restore(&[], &mut state).map_err(stop_job)?;
        if !memo.stages.is_empty() {
            let (version, hints, heirs) = (plan.version, &plan.terms.hints, &broadcast_stages(plan));
            let legacy = Legacy { version, hints, heirs, memo: &memo.stages, state: &mut theirs };
            stages.inherit(legacy, &mut state).map_err(stop_job)?;
        }
        let memo = stages.cut(&mut state).map_err(stop_job)?;
        state.absorb().unwrap_or_else(|error| die(error));
        Ok((state, memo.into()))
    };
    tokio::task::spawn_blocking(copy).await.unwrap_or_else(|panic| die(panic))
}
