//! Rule 13 against real stores: checking that the output's claim is this history's, and moving it forward.

use crate::admission::home;
use crate::job::{Instance, Job};
use crate::refusal::Refusal;
use std::time::Duration;
use tarn_connectors::{ClaimStore, Error, Result, StoredClaim};
use tarn_protocol::{Claim, Record, wire};

/// A store that is away must not keep a coordinator from starting, or nobody could say what is wrong.
const VETTING_PATIENCE: Duration = Duration::from_secs(2);

/// The control store's record, read after the claim, provided that it descends from the claim.
pub async fn read_rightful_record(job: &Job, store: &dyn ClaimStore) -> Result<Record> {
    Ok(read_claim_and_record(job, store).await?.1)
}

/// The same for a sink, whose `store` must also have the claim that the leader is known to have made. One that lacks it
/// is a copy, in which output would be lost, or else has been restored and will soon be claimed again.
pub async fn read_record_for_sink(job: &Job, store: &dyn ClaimStore) -> Result<Record> {
    let (stored, record) = read_claim_and_record(job, store).await?;
    let is_current = |stored: &StoredClaim| claim_in(stored).unwrap_or_default().epoch >= record.progress.claimed;
    // The claim may have moved on between the two reads.
    if is_current(&stored) || is_current(&store.read_claim().await?) {
        return Ok(record);
    }
    job.store_check.doubt();
    Err(Error::Unavailable("its store lacks the claim that the leader has made".into()))
}

async fn read_claim_and_record(job: &Job, store: &dyn ClaimStore) -> Result<(StoredClaim, Record)> {
    loop {
        let stored = store.read_claim().await?;
        let record = job.preview_record().await?;
        if admits(&stored, &record) {
            return Ok((stored, record));
        }
        // A record forgets old leaders once the claim has moved on, which it may have done between the two reads.
        if store.read_claim().await? == stored {
            return Err(Error::fatal(moved_on(job)));
        }
    }
}

/// Makes the claim name `record`, or a later record of its leader. From then on, no older copy is let in.
pub async fn renew(job: &Job, store: &dyn ClaimStore, record: &Record) -> Result<()> {
    let mut stored = store.peek_claim().await?;
    loop {
        if admits(&stored, record) {
            if store.swap_claim(stored.version, wire::encode(&record.claim())).await? {
                return Ok(());
            }
        } else {
            read_rightful_record(job, store).await?;
            let is_own = claim_in(&stored).is_some_and(|claim| claim.leader == record.assignment.leader);
            return if is_own { Ok(()) } else { Err(Error::Unavailable("another coordinator leads".into())) };
        }
        stored = store.read_claim().await?;
    }
}

/// Refuses, before anything has been changed, a job whose output belongs to another history. Safety does not rest on
/// this: a job that gets past it is refused when it claims the output.
pub(crate) async fn vet(job: &Job, record: &Record) -> Result<(), Refusal> {
    vet_copy(job, record)?;
    let instance = job.instance(record.assignment.instance, record.assignment.generation());
    let Ok(instance @ Instance { stores, checkpoints, .. }) = &instance else { return Ok(()) };
    let is_at_stopping_point = record.progress.phase.is_at_stopping_point();
    let is_refused = async {
        if !record.progress.started {
            let vetted = stores.output.vet_new().await;
            // What looks like a rival may be this very job, which another coordinator has created since the record was read.
            let is_stale =
                vetted.is_err() && job.preview_record().await?.assignment.instance != record.assignment.instance;
            return if is_stale { Ok(()) } else { vetted };
        }
        for store in stores.claims.all() {
            // A claim that cannot be read at all fails the job later, where the failure can be recovered from.
            if store.peek_claim().await.is_ok_and(|stored| !admits(&stored, record)) {
                read_rightful_record(job, store).await?;
            }
        }
        // The streams are claimed first, so a copy whose database then refused it would leave the original shut out.
        if is_at_stopping_point && home::has_moved(job, record) {
            crate::stores::tables::rehearse_claim(job, instance).await?;
        }
        crate::custody::check(job, checkpoints).await
    };
    match tokio::time::timeout(VETTING_PATIENCE, is_refused).await {
        Ok(Err(Error::Fatal(halt))) => Err(halt.into()),
        _ => Ok(()),
    }
}

/// The part of [`vet`] that refuses a trial copy.
pub(crate) fn vet_copy(job: &Job, record: &Record) -> Result<(), Refusal> {
    if !record.progress.phase.is_at_stopping_point() {
        return Ok(());
    }
    let instance = job.instance(record.assignment.instance, record.assignment.generation());
    instance.map_or(Ok(()), |instance| home::refuse_trial_copy(job, &instance, record))
}

fn admits(stored: &StoredClaim, record: &Record) -> bool {
    stored.version == 0 || claim_in(stored).is_some_and(|claim| record.descends_from(claim))
}

pub(crate) fn claim_in(stored: &StoredClaim) -> Option<Claim> {
    wire::decode(&stored.value).ok()
}

fn moved_on(job: &Job) -> String {
    format!(
        "another copy of job {:?} has used its output since this control store or folder was copied or backed up, so \
         going on would repeat or contradict that output; use the newest control store or folder",
        job.plan.name
    )
}
