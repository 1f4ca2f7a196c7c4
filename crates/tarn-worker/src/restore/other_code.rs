//! Checking a checkpoint that other code has made, when the job was not stopped and so does not reshape.

use crate::Process;
use crate::task::{setting_of, stop_job};
use bytes::Bytes;
use std::sync::Arc;
use tarn_plan::program::{Legacy, Plan};
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{Assignment, Halt, Role, Tick, meta_of_part, part_with_meta};
use tarn_runtime::admission::own_code_of;
use tarn_runtime::job::{Instance, Job, plan_of};
use tarn_runtime::threads::die;
use tarn_state::State;

/// The logic that made a checkpoint.
pub(crate) struct Maker {
    plan: Plan,
    /// Whether only what surrounds the job's own code differs.
    is_same_code: bool,
}

/// What made `checkpoint`, unless that is this logic.
pub(crate) fn other_maker(job: &Job, assignment: &Assignment, checkpoint: Tick) -> Option<Maker> {
    let maker = assignment.maker_of(checkpoint).filter(|maker| !job.build().is(*maker))?;
    let plan =
        if maker.plan == job.fingerprint { Plan::clone(&job.plan) } else { plan_of(&assignment.former_job).ok()? };
    Some(Maker { is_same_code: job.has_own_code(Some(own_code_of(maker)), plan.version), plan })
}

/// Gives the state and the part that a task goes on from, or why the job cannot.
pub(super) async fn vet(
    process: Arc<Process>,
    instance: Instance,
    primary: Role,
    former: Option<Maker>,
    (mut state, part): (State, Option<Bytes>),
) -> Result<(State, Option<Bytes>), Halt> {
    let Some((Maker { plan: former, is_same_code }, part)) = former.zip(part.clone()) else { return Ok((state, part)) };
    let check = move || {
        let mut meta: TaskMeta = postcard::from_bytes(&meta_of_part(&part)?).map_err(|error| error.to_string())?;
        if !meta.stages.is_empty() {
            let mut stages = process.job.program.instantiate(setting_of(&process, &instance, primary));
            let (version, hints, heirs) =
                (former.version, &former.terms.hints, &former.state.keys().cloned().collect());
            let legacy = Legacy { version, is_same_code, hints, heirs, meta: &meta.stages, state: &mut state };
            meta.stages = stages.vet_checkpoint(legacy).map_err(stop_job)?.into();
        }
        let meta = postcard::to_stdvec(&meta).expect("a meta can always be encoded");
        Ok((state, Some(part_with_meta(&part, meta.into())?)))
    };
    tokio::task::spawn_blocking(check).await.unwrap_or_else(|panic| die(panic))
}
