//! The ways out of a failure: what to tell the operator, taking over from other code, and readying the stores.

use crate::Process;
use crate::fencing::claiming;
use tarn_connectors::Renewal;
use tarn_connectors::retry::persist;
use tarn_plan::program::Plan;
use tarn_protocol::coordinator::LAPSE_SILENCES;
use tarn_protocol::{Cause, Halt, JobPhase, Progress, Record};
use tarn_runtime::job::{Instance, Job};
use tarn_runtime::refusal::Refusal;
use tokio::time::{Instant, sleep};

/// Why the job has failed, if it has, and then the command that gets it going again.
pub(crate) fn explain_failure(progress: &Progress) -> Option<String> {
    const RESTART: &str = "start the job again, with `tarn run` or by restarting every process";
    let reason = progress.halt.as_ref()?;
    let needs_old_code = progress.phase == JobPhase::Reshaping && !progress.allows_waiver();
    Some(if needs_old_code && reason.cause.unrestorable_task().is_some() {
        format!(
            "{reason}. Put that right and {RESTART}. If it cannot be put right, start the code that was stopped, with \
             its --parallelism, and see what going on without that task would give up: run `tarn recover`"
        )
    } else if needs_old_code {
        format!(
            "{reason}. The stopping point is as it was: mend this code or go back to the old, and {RESTART}. If the old \
             code fails too, see what going on with it would give up: run `tarn recover`"
        )
    } else if progress.started && reason.cause == Cause::Stage {
        // Going on without replay would bring the same record to the same code.
        format!("{reason}. To resume exactly once, put that right and {RESTART}")
    } else if progress.allows_waiver() {
        format!(
            "{reason}. To resume exactly once, put that right and {RESTART}. If it cannot be put right, see what going \
             on from the last checkpoint would give up: run `tarn recover`"
        )
    } else {
        format!("{reason}. Nothing has been read or written yet: put that right, and {RESTART}")
    })
}

/// Gives the record once this job may lead it. Code that would replay another version's work must not take that from
/// processes which are still doing it, so it waits until the record has ended or lapsed.
pub(crate) async fn await_vacancy(job: &Job) -> Result<Record, Refusal> {
    let mut first_seen = None;
    loop {
        let record = persist("reach the control store", || job.preview_record()).await.map_err(Refusal::from)?;
        job.check_against(&record)?;
        let is_other = record.version > 0 && record.assignment.job != job.description;
        if !is_other || record.progress.has_ended() || record.progress.phase.is_at_stopping_point() {
            return Ok(record);
        }
        let (version, at) = *first_seen.get_or_insert((record.version, Instant::now()));
        if record.version != version {
            return Err(Refusal(
                "another version of the job is running; run `tarn stop`, end its processes, and then start this one"
                    .into(),
            ));
        }
        if at.elapsed() >= job.settings.silence * LAPSE_SILENCES {
            return Ok(record);
        }
        sleep(job.settings.silence / 2).await;
    }
}

/// If `record` starts a generation of the job, has Kafka carry over all that the job has not given up.
pub(crate) async fn renew_topics(process: &Process, instance: &Instance, record: &Record) -> Result<(), Halt> {
    // A job that starts from a savepoint is reshaping before it has any topics.
    let Some(kafka) = instance.stores.kafka.as_ref().filter(|_| record.progress.started) else { return Ok(()) };
    let is_reshaping = record.progress.phase == JobPhase::Reshaping;
    let mut renewal = match record.waiver_of_checkpoint() {
        Some(waiver) => Renewal {
            forgotten_inputs: waiver.repairs.replaced_inputs.clone(),
            replaces_missing: true,
            forgets_positions: waiver.repairs.has_lost_positions,
            ..Renewal::default()
        },
        None if is_reshaping => {
            persist("find the job's topics", || kafka.check_pins()).await?;
            Renewal::default()
        }
        None => return Ok(()),
    };
    if is_reshaping {
        renewal.widens_outputs = true;
        renewal.forgotten_inputs.extend(inputs_read_afresh(&process.job, record.job_of_checkpoint())?);
    }
    // Rule 13: a copy that the output has moved past must change nothing.
    persist("claim the output", || claiming::renew_streams(process, instance)).await?;
    persist("carry over the job's topics", || kafka.renew(&renewal)).await
}

/// The streams in which no source takes on an offset from the stopped job.
fn inputs_read_afresh(job: &Job, former_job: &str) -> Result<Vec<String>, String> {
    let former: Plan = serde_json::from_str(former_job).map_err(|error| error.to_string())?;
    let heirs = job.program.heirs(&former)?;
    let continued = job.plan.vertices.iter().filter(|vertex| heirs.contains(&vertex.stages[0]));
    let continued: Vec<&str> = continued.filter_map(|vertex| vertex.source.as_deref()).collect();
    Ok(job.plan.inputs().filter(|stream| !continued.contains(stream)).map(str::to_owned).collect())
}
