//! A *rollout*: an [upgrade](super::upgrade) that no operator asks for, as under Kubernetes.
//!
//! A coordinator that has `--rollout` asks for the upgrade by waiting for it. The processes that it replaces have that
//! setting too, and may be restarted before they are removed. So that they do not then take the job back, a coordinator
//! notes in its folder that its version has had its turn. The record could not tell those from the new processes of a rollback.
//! `journal/kubernetes.md` has the reasons.

use super::succession::is_needed_again;
use super::upgrade::is_other;
use super::{find_stranger, read_notices, read_record};
use crate::job::Job;
use crate::refusal::Refusal;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use tarn_connectors::retry::Backoff;
use tarn_plan::binary::digest_of;
use tarn_protocol::Record;
use tokio::time::sleep;

/// What the processes of one rollout have in common, and those of an earlier or an abandoned one lack.
pub(super) fn id(job: &Job) -> Option<u64> {
    job.settings.rollout.then(|| digest_of([job.identity.logic_id().as_str(), &job.description]))
}

fn note_path(job: &Job) -> Option<PathBuf> {
    Some(job.settings.dir.join(format!("rollout-{:016x}", id(job)?)))
}

/// Whether any process of the other version in `record` is left to hand the job over.
pub(super) async fn has_predecessor(job: &Job, record: &Record) -> Result<bool, Refusal> {
    Ok(find_stranger(job, record, &read_notices(job).await?).await.is_some())
}

/// Refuses a coordinator whose turn is past, even while no process of the version in `record` is up.
pub(super) fn refuse_past_turn(job: &Job, record: &Record) -> Result<(), Refusal> {
    // An import changes the record's plan, but not whose turn it is.
    let is_replaced = is_other(job, record) && record.assignment.versions.last() != Some(&job.build().version());
    match note_path(job).filter(|note| is_replaced && !is_needed_again(job, record) && note.exists()) {
        Some(note) => Err(Refusal(format!(
            "another version of the job has replaced this one, and runs on. To go back to this one, delete {}, or on \
             Kubernetes this pod",
            note.display()
        ))),
        None => Ok(()),
    }
}

/// Notes in a coordinator's folder that its version has the job, once it has.
pub async fn note_turn(job: Arc<Job>) {
    let Some(note) = note_path(&job) else { return };
    while !read_record(&job).await.is_ok_and(|record| record.version > 0 && !is_other(&job, &record)) {
        sleep(job.settings.silence / 10).await;
    }
    let mut backoff = Backoff::new("note the rollout in the coordinator's folder");
    while let Err(error) = fs::create_dir_all(&job.settings.dir).and_then(|()| fs::write(&note, "")) {
        backoff.wait(error).await;
    }
}
