//! Rule 13 for a job whose copies would share nothing but their checkpoints.
//!
//! With neither Kafka nor etcd, the record and the streams are in the launcher's folder, and a copy of that needs no
//! claim. But if the checkpoints are elsewhere, each copy would prune and overwrite the other's. So that store holds one.

use crate::job::Job;
use crate::settings::Settings;
use std::path::PathBuf;
use tarn_connectors::{Error, Result};
use tarn_protocol::{Claim, Record};
use tarn_state::{Checkpoints, SpreadCheckpoints};

/// Whether a coordinator must claim its `checkpoints`. The launcher puts its folder beside the default store.
pub fn is_needed(job: &Job, checkpoints: &SpreadCheckpoints) -> bool {
    let launchers_folder = launchers_folder(&job.settings);
    let is_copied_along = |store: &Checkpoints| {
        launchers_folder.as_ref().is_some_and(|folder| store.is_under(&folder.join("checkpoints")))
    };
    is_embedded(job) && !checkpoints.all().iter().all(is_copied_along)
}

/// A launcher gives each of its processes a folder inside its own.
pub(crate) fn launchers_folder(settings: &Settings) -> Option<PathBuf> {
    settings.dir.parent()?.canonicalize().ok()
}

fn is_embedded(job: &Job) -> bool {
    job.settings.kafka.is_none() && job.settings.etcd.is_empty()
}

/// Fails for good if the checkpoints belong to another history than the control store's.
pub(crate) async fn check(job: &Job, checkpoints: &SpreadCheckpoints) -> Result<()> {
    if is_embedded(job) { read_rightful_claim(job, holder(checkpoints)).await.map(drop) } else { Ok(()) }
}

/// Makes the claim name `record`, or a later record of its leader.
pub async fn renew(job: &Job, checkpoints: &SpreadCheckpoints, record: &Record) -> Result<()> {
    let store = holder(checkpoints);
    loop {
        let (version, claim) = read_rightful_claim(job, store).await?;
        match claim {
            Some(claim) if claim.leader == record.assignment.leader && claim.version >= record.version => return Ok(()),
            Some(claim) if !admits(claim, record) => {
                return Err(Error::Unavailable("another coordinator leads".into()));
            }
            _ if store.swap_claim(version, record.claim()).await.map_err(unavailable)? => return Ok(()),
            _ => {}
        }
    }
}

/// The claim and its version, provided that the record, which is read after it, descends from it.
async fn read_rightful_claim(job: &Job, store: &Checkpoints) -> Result<(u64, Option<Claim>)> {
    let (version, claim) = store.read_claim().await.map_err(unavailable)?;
    let record = job.preview_record().await?;
    if claim.is_none_or(|claim| admits(claim, &record)) {
        return Ok((version, claim));
    }
    Err(Error::fatal(format!(
        "another copy of job {:?} has used its --checkpoints since this folder was copied or backed up, and each would \
         delete the other's; use the newest folder. To run a copy, give it a copy of the checkpoints that is as old as \
         itself. If no other copy will ever run again, delete {}",
        job.plan.name,
        store.claim_address()
    )))
}

/// A job runs on while this store is away, and may outlast more leaders meanwhile than its record remembers.
fn admits(claim: Claim, record: &Record) -> bool {
    record.descends_from(claim) || record.has_forgotten(claim)
}

fn holder(checkpoints: &SpreadCheckpoints) -> &Checkpoints {
    &checkpoints.all()[0]
}

fn unavailable(error: tarn_state::Error) -> Error {
    Error::Unavailable(error.to_string())
}
