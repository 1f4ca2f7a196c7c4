//! `tarn recover`, at the leader: showing what would be given up, and taking the operator's consent to just that.

use super::admin::{Outcome, done, under_way};
use super::losses;
use super::resuming::explain_failure;
use crate::{CoordinatorLoop, Process};
use axum::http::StatusCode;
use std::time::Duration;
use tarn_protocol::{Cause, Record, Tick, Waiver};
use tarn_runtime::job::Instance;
use tarn_runtime::status::Answer;

/// Less than a client waits for an answer.
const PATIENCE: Duration = Duration::from_secs(12);
/// Of a waiver's losses. The record goes to every worker whenever the assignment changes.
const KEPT_BYTES_MAX: usize = 4 << 10;

/// What the leader knows of a request to recover.
pub(crate) enum Case {
    /// It needs no look at the stores.
    Settled(Outcome),
    Open(Box<(Record, Instance)>),
}

impl CoordinatorLoop {
    pub(crate) fn case_for_recovery(&self, consent: Option<u64>) -> Case {
        let record @ Record { assignment, progress, .. } = self.coordinator.record();
        let refuse = |why: String| Case::Settled(Err((StatusCode::CONFLICT, why)));
        let is_consented = |waiver: &&Waiver| Some(waiver.id) == consent;
        if let Some(waiver) = assignment.waivers.last().filter(is_consented) {
            return match explain_failure(progress) {
                Some(error) => refuse(format!("the job has failed again: {error}")),
                None if record.waiver_of_checkpoint().is_some() => {
                    Case::Settled(under_way("restoring and saving the state"))
                }
                None => Case::Settled(done(format!("the job has gone on from {}", origin(waiver.checkpoint)))),
            };
        }
        if self.coordinator.wanted_waiver().filter(is_consented).is_some() {
            return Case::Settled(under_way("waiting for workers"));
        }
        match explain_failure(progress) {
            None => refuse(format!(
                "the job's state is {}, and only one that has failed can be recovered",
                self.state(record)
            )),
            Some(error) if !record.allows_waiver() => refuse(format!("nothing needs to be given up: {error}")),
            Some(_) => {
                Case::Open(Box::new((record.clone(), self.instance.clone().expect("a leader has read a record"))))
            }
        }
    }
}

/// The waiver that the failed job needs now.
pub(crate) async fn assess(
    process: &Process,
    instance: &Instance,
    record: &Record,
) -> Result<Waiver, (StatusCode, String)> {
    let refuse = |why: String| (StatusCode::CONFLICT, format!("cannot tell what would be given up: {why}"));
    let assessed = tokio::time::timeout(PATIENCE, losses::assess(&process.job, instance, record)).await;
    let assessed = assessed.map_err(|_| refuse(format!("the stores did not answer within {PATIENCE:?}; try again")))?;
    assessed.map_err(|error| refuse(format!("{error:#}")))
}

/// What the operator is shown. It counts as done, so that no client which repeats requests consents by accident.
pub(crate) fn propose(Waiver { id, error, checkpoint, losses, .. }: &Waiver) -> Answer {
    let losses: String = losses.iter().map(|loss| format!("\n  - {loss}")).collect();
    let message = format!(
        "The job has failed: {error}\n\nIt can go on with its state as of {}, without replaying what followed:{losses}",
        origin(*checkpoint)
    );
    Answer { done: true, message, again: Some(format!("/admin/recover/{id:016x}")) }
}

/// The waiver as the `record` of the failed job is to keep it. The error may quote a key, and no erasure reaches a record.
pub(crate) fn abridge(mut waiver: Waiver, record: &Record, at_unix_ms: u64) -> Waiver {
    waiver.error = record.progress.halt.as_ref().map_or(&Cause::Other, |halt| &halt.cause).describe();
    let (count, mut size_bytes) = (waiver.losses.len(), 0);
    waiver.losses.retain(|loss| {
        size_bytes += loss.len();
        size_bytes <= KEPT_BYTES_MAX
    });
    if waiver.losses.len() < count {
        waiver.losses.push(format!("and {} more, which are in the leader's log", count - waiver.losses.len()));
    }
    Waiver { at_unix_ms, ..waiver }
}

fn origin(checkpoint: Tick) -> String {
    if checkpoint == Tick::ZERO { "its first start".to_owned() } else { format!("checkpoint {checkpoint}") }
}
