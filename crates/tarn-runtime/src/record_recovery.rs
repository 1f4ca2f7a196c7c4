//! `--recover-record`: going on, with the operator's consent, when the control store is lost or the output has moved past it.
//!
//! The record is taken from its [backup](crate::backup), and made the successor of the output's claims. The rollback that
//! follows is an ordinary one, so it gives nothing up: what it cannot replay fails the job, as ever.
//!
//! Consent is needed because that shuts out whichever copy made the claims. It names those claims, so it serves only once,
//! and not at all while another copy is running.

use crate::backup::{self, Backups, Subrecord};
use crate::job::{Instance, Job};
use crate::refusal::Refusal;
use crate::{history, stored_record, stores};
use std::time::Duration;
use tarn_connectors::retry::persist;
use tarn_connectors::{Error, Result};
use tarn_protocol::{Claim, CoordinatorId, Halt, Record, Tick, wire};

/// A store that is away must not keep a coordinator from starting, or from saying why it is refused.
const PATIENCE: Duration = Duration::from_secs(10);

/// What the control store would be given.
pub(crate) struct Recovery {
    /// What the operator must give to consent.
    id: String,
    pub record: Record,
    subrecords: Vec<Subrecord>,
}

impl Recovery {
    /// The one that the operator has consented to, if the job still needs it.
    pub async fn consented(job: &Job) -> Option<Recovery> {
        let consent = job.settings.recover_record.as_ref()?;
        find_in_time(job).await.ok().flatten().filter(|recovery| recovery.id == *consent)
    }

    /// It may be cut short at any point, and several coordinators may do it at once.
    pub async fn carry_out(&self, job: &Job) -> Result<(), Refusal> {
        job.check_against(&self.record)?;
        persist("put the job's record back", || self.store(job)).await.map_err(Refusal::from)
    }

    async fn store(&self, job: &Job) -> Result<()> {
        let replaced = self.record.version - 1;
        for Subrecord { name, value } in &self.subrecords {
            let store = job.control.subrecord(name);
            let stored = store.read().await?;
            // Once the record is back, the job may change these.
            if stored.progress != *value && job.control.read().await?.version == replaced {
                store.swap(stored.version, None, value.clone()).await?;
            }
        }
        let Record { assignment, progress, .. } = &self.record;
        if job
            .control
            .swap(replaced, Some(stored_record::encode_assignment(assignment)), wire::encode(progress))
            .await?
        {
            tracing::warn!("with an operator's consent, the job's record has been recovered as of {}", self.origin());
        }
        Ok(())
    }

    fn origin(&self) -> String {
        match self.record.progress.checkpoint {
            Tick::ZERO => "its first start".to_owned(),
            checkpoint => format!("checkpoint {checkpoint}"),
        }
    }
}

/// As `history::vet`, but a refusal also says how to go on with the job's state, or why that cannot be done.
pub async fn vet(job: &Job, record: &Record) -> Result<(), Refusal> {
    // A trial copy has lost no record, and must not be told how to take the job over.
    history::vet_copy(job, record)?;
    let Err(Refusal(reason)) = history::vet(job, record).await else { return Ok(()) };
    Err(Refusal(match find_in_time(job).await {
        Ok(Some(recovery)) => format!(
            "{reason}. If that control store is lost for good, or this one is the newest and it is the output's store that was \
             restored, end all the job's processes and start it with --recover-record {}. It then shuts out any other copy, takes \
             its state as of {}, and replays what followed; if it cannot, it fails and repeats nothing",
            recovery.id,
            recovery.origin()
        ),
        Ok(None) => reason,
        Err(why) => format!("{reason}. Its record cannot be recovered from --checkpoints: {why}"),
    }))
}

async fn find_in_time(job: &Job) -> Result<Option<Recovery>, Halt> {
    let found = tokio::time::timeout(PATIENCE, persist("look for a backup of the job's record", || find(job))).await;
    found.unwrap_or_else(|_| Err(format!("the stores did not answer within {PATIENCE:?}; try again").into()))
}

async fn find(job: &Job) -> Result<Option<Recovery>> {
    let stored = job.read_record().await?;
    let instance = |id| job.instance(id, Default::default()).map_err(|error| Error::fatal(format!("{error:#}")));
    if stored.progress.started {
        return find_for(&instance(stored.assignment.instance)?, &stored).await;
    }
    for id in instance(0)?.checkpoints.all()[0].instances().await.map_err(backup::sort)? {
        let instance = instance(id)?;
        // An earlier run with other outputs keeps its claim. The outputs that the job has now are then a rival's.
        if has_streams(job, &instance).await?
            && has_no_rival(&instance).await?
            && let Some(recovery) = find_for(&instance, &stored).await?
        {
            return Ok(Some(recovery));
        }
    }
    Ok(None)
}

async fn has_no_rival(instance: &Instance) -> Result<bool> {
    match instance.stores.output.vet_new().await {
        Err(Error::Fatal(_)) => Ok(false),
        vetted => vetted.map(|()| true),
    }
}

/// The checkpoints of earlier runs stay when those are retired.
async fn has_streams(job: &Job, instance: &Instance) -> Result<bool> {
    match &instance.stores.kafka {
        Some(kafka) => match kafka.find_claim().await {
            Err(Error::Fatal(_)) => Ok(false),
            found => found.map(|()| true),
        },
        None => {
            let log = stores::local_client(&job.settings, job.store_identity(instance.id));
            log.map_err(|error| Error::fatal(format!("{error:#}")))?.has_job().await
        }
    }
}

/// `stored` is what the control store holds, which is of this `instance` if it has ever started.
async fn find_for(instance: &Instance, stored: &Record) -> Result<Option<Recovery>> {
    // The claims are read first, so the backup is at least as new as they are.
    let Some(claims) = read_claims(instance).await? else { return Ok(None) };
    if stored.progress.started && claims.iter().all(|claim| stored.descends_from(*claim)) {
        return Ok(None);
    }
    let Some((base, subrecords)) = read_newest(instance, stored).await? else { return Ok(None) };
    let record = base.succeeding(&claims, stored, CoordinatorId(rand::random())).ok_or_else(|| {
        Error::Fatal("they are from before the job's last upgrade or `tarn recover`; give it the newest".into())
    })?;
    let id = xxhash_rust::xxh3::xxh3_64(&wire::encode(&(instance.id, claims, base.progress.checkpoint)));
    Ok(Some(Recovery { id: format!("{id:016x}"), record, subrecords }))
}

/// `None` if a job that was started afresh has taken over the outputs.
async fn read_claims(instance: &Instance) -> Result<Option<Vec<Claim>>> {
    let mut claims = Vec::new();
    for store in instance.stores.claims.all() {
        let stored = store.read_claim().await?;
        claims.extend((stored.version > 0).then(|| history::claim_in(&stored)));
    }
    Ok(claims.into_iter().collect())
}

/// The record to go on from, and the subrecords that the control store may lack.
async fn read_newest(instance: &Instance, stored: &Record) -> Result<Option<(Record, Vec<Subrecord>)>> {
    let own = stored.progress.started.then(|| stored.clone());
    let Some(backups) = Backups::of(instance) else { return Ok(own.zip(Some(Vec::new()))) };
    Ok(match backups.read_record().await? {
        Some(backup) if has_outgrown(stored, &backup) => own.zip(Some(Vec::new())),
        // Starting offsets are backed up before any record is.
        backup => backup.or(own).zip(Some(backups.read_subrecords().await?)),
    })
}

/// A later checkpoint is not enough. A copy that has been shut out may complete one before it finds out.
fn has_outgrown(stored: &Record, backup: &Record) -> bool {
    stored.progress.checkpoint > backup.progress.checkpoint && !stored.disowns(backup)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::{Assignment, Progress};

    fn record(leader: u64, version: u64, span: u32) -> Record {
        let assignment = Assignment { leader: CoordinatorId(leader), ..Assignment::default() }.into();
        Record { version, assignment, progress: Progress { checkpoint: Tick { span, ..Tick::ZERO }, ..<_>::default() } }
    }

    #[test]
    fn a_checkpoint_of_a_copy_that_was_shut_out_is_not_preferred_to_the_backup() {
        let (shared, original, successor) = (record(1, 10, 1), record(1, 12, 2), record(2, 11, 1));
        assert!(has_outgrown(&original, &shared) && !has_outgrown(&shared, &original));
        assert!(!has_outgrown(&original, &successor));
    }
}
