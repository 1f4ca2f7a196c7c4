//! Keeping a backup of the control store beside the checkpoints, for [when it is lost](crate::record_recovery).
//!
//! The backup is written *ahead*: before a checkpoint counts as complete, and before a rollback lets any task start. So
//! the newest names a checkpoint that has not been pruned, and from which the ledger leads to all committed output.

use crate::job::{Instance, Job};
use crate::stored_record;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tarn_connectors::{Error, Result, Stored};
use tarn_protocol::{Epoch, Record, Tick, wire};
use tarn_state::Checkpoints;

/// How the names of backups begin.
const RECORD: &str = "record-";
const SUBRECORD: &str = "subrecord-";

/// One of the job's [subrecords](tarn_connectors::ControlStore::subrecord).
#[derive(Serialize, Deserialize)]
pub struct Subrecord {
    pub name: String,
    pub value: Bytes,
}

/// The subrecord with the starting offsets of the source whose first stage this is.
pub(crate) fn name_of_starts(instance: u64, generation: Epoch, stage: &str) -> String {
    format!("starts/{instance:016x}/{generation}/{stage}")
}

/// The subrecord with the counts of earlier versions' sinks.
pub(crate) fn name_of_former_sinks(instance: u64) -> String {
    format!("former-sinks/{instance:016x}")
}

/// One instance's backups.
#[derive(Clone)]
pub struct Backups {
    store: Checkpoints,
    instance: u64,
}

impl Backups {
    /// A job has none if its streams are in the same store as its record, since the two are then lost together.
    pub fn of(instance: &Instance) -> Option<Backups> {
        let backups = Backups { store: instance.checkpoints.all()[0].clone(), instance: instance.id };
        instance.stores.claims.streams.is_some().then_some(backups)
    }

    /// Backs up `record`, and the subrecords that its generation may have written. Those of earlier ones stay.
    pub async fn write(&self, job: &Job, record: &Record) -> Result<()> {
        let sources = job.plan.vertices.iter().filter(|vertex| vertex.source.is_some());
        let starts = sources.map(|it| name_of_starts(self.instance, record.assignment.generation(), &it.stages[0]));
        let copy = async |name: String| match job.control.subrecord(&name).read().await? {
            Stored { version: 0, .. } => Ok(()),
            Stored { progress, .. } => self.write_subrecord(&Subrecord { name, value: progress }).await,
        };
        let models = (!job.program.models().is_empty()).then(|| crate::models::NAME.to_owned());
        let names = Vec::from_iter(starts.chain([name_of_former_sinks(self.instance)]).chain(models));
        futures::future::try_join_all(names.into_iter().map(copy)).await?;
        let (assignment, progress) =
            (stored_record::encode_assignment(&record.assignment), wire::encode(&record.progress));
        let stored = Stored { version: record.version, assignment, progress };
        self.store.write_backup(&name_of_record(record), &stored).await.map_err(sort)
    }

    /// The same for a rollback. A store that is full holds that up only if the last backup would otherwise mislead.
    pub async fn write_for_rollback(&self, job: &Job, record: &Record) -> Result<()> {
        let Err(error) = self.write(job, record).await else { return Ok(()) };
        let last = self.read_record().await?;
        let is_ahead = last.is_some_and(|last| last.progress.checkpoint > record.progress.checkpoint);
        if is_ahead || !record.progress.phase.has_own_state() { Err(error) } else { Ok(()) }
    }

    pub async fn write_subrecord(&self, subrecord: &Subrecord) -> Result<()> {
        let name = format!("{SUBRECORD}{:016x}", xxhash_rust::xxh3::xxh3_64(subrecord.name.as_bytes()));
        self.store.write_backup(&name, subrecord).await.map_err(sort)
    }

    /// Removes every record but the newest.
    pub async fn prune(&self) -> Result<()> {
        let mut names = self.store.backup_names(RECORD).await.map_err(sort)?;
        names.pop();
        self.store.remove_backups(&names).await.map_err(sort)
    }

    /// The newest record.
    pub async fn read_record(&self) -> Result<Option<Record>> {
        let Some(name) = self.store.backup_names(RECORD).await.map_err(sort)?.pop() else { return Ok(None) };
        stored_record::decode(&self.store.read_backup(&name).await.map_err(sort)?).map(Some)
    }

    pub async fn read_subrecords(&self) -> Result<Vec<Subrecord>> {
        let names = self.store.backup_names(SUBRECORD).await.map_err(sort)?;
        futures::future::try_join_all(names.iter().map(|name| self.store.read_backup(name))).await.map_err(sort)
    }
}

/// Names sort by age, so a deposed leader's late write hides nothing.
fn name_of_record(Record { assignment, progress, .. }: &Record) -> String {
    let Tick { epoch, span, .. } = progress.checkpoint;
    format!("{RECORD}{:010}-{:010}.{span:010}", assignment.rollback.0, epoch.0)
}

pub(crate) fn sort(error: tarn_state::Error) -> Error {
    match error {
        tarn_state::Error::Unavailable(_) => Error::Unavailable(error.to_string()),
        _ => Error::fatal(error.to_string()),
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_backups: Stored, Subrecord);
