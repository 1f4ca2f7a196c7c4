//! Taking a job that an earlier release has saved into this build's stored format.
//!
//! Only a stopped job is migrated, because its last checkpoint needs no decisions and has nothing in flight. The first
//! coordinator that opens it does so, after every check that could refuse it. One compare-and-swap of the control record
//! commits the migration. What comes before that swap must be safe to repeat, and must leave the job fit for the release
//! that saved it. So a crash at any point loses nothing, and any number of coordinators may try at once.
//!
//! A new format adds its steps in up to three places, with the old definitions frozen in a file such as `format19`:
//!
//! | what has changed | where it is converted |
//! | --- | --- |
//! | The control record | `convert_record` |
//! | Anything else in a store | `prepare_stores`, which writes the new beside the old |
//! | A task's rows, timers or meta | The reshaping that always follows, for which the old plan has `MARK` |
//!
//! The ledger, the notices and the backups of the record need no step. The first is emptied, and the others are rewritten.
//! Claims and the checkpoint store's markers are read before the migration, so every release must read their earlier forms.

mod format19;
mod format20;
mod format21;
mod format23;
mod format24;
mod format25;
mod format26;
mod format28;
pub(crate) mod halts;
mod tables;

use crate::admission::import;
use crate::history;
use crate::job::Job;
use crate::refusal::Refusal;
use crate::stored_record::{self, Packed};
use serde_json::{Map, Value};
use tarn_connectors::retry::persist;
use tarn_connectors::{Error, Result, Stored};
use tarn_plan::release::Release;
use tarn_protocol::{Assignment, Cause, CoordinatorId, Halt, JobPhase, Progress, Record, wire};

/// The oldest stored format that can be migrated.
pub(crate) const OLDEST_FORMAT: u32 = 19;
/// The field that an earlier release's plan is given, with that release's format. No code makes such a plan, so the job
/// that goes on from it always reshapes.
const MARK: &str = "saved_in_format";

/// The record in this build's form, whichever format it is stored in. It is for deciding whether to open the job. A
/// process that takes part in the job reads only the present format.
pub(crate) fn preview(stored: &Stored) -> Result<Record> {
    let Some(packed) = Packed::of(stored)?.filter(is_migratable) else { return stored_record::decode(stored) };
    let (mut assignment, progress) = convert_record(&packed).map_err(stored_record::damaged)?;
    let mut plan: Map<String, Value> = serde_json::from_str(&assignment.job).map_err(stored_record::damaged)?;
    // A job may be migrated twice before it reshapes, and its tasks' state is then still in the first format.
    plan.entry(MARK).or_insert(packed.format.into());
    assignment.job = Value::from(plan).to_string();
    assignment.first_format.get_or_insert(packed.format);
    assignment.provenance.salts_names |= packed.format < import::NAMES_GO_BY_JOB_SINCE;
    Ok(Record { version: stored.version, assignment: assignment.into(), progress })
}

fn is_migratable(packed: &Packed) -> bool {
    (OLDEST_FORMAT..Release::this().stored_format).contains(&packed.format)
}

fn convert_record(packed: &Packed) -> Result<(Assignment, Progress), wire::Malformed> {
    let assignment = match packed.format {
        19 => format20::Assignment::from(wire::decode::<format19::Assignment>(&packed.assignment)?).into(),
        20 => wire::decode::<format20::Assignment>(&packed.assignment)?.into(),
        21 => wire::decode::<format21::Assignment<_>>(&packed.assignment)?.convert(|(placement, _)| placement),
        22 | 23 => wire::decode::<format23::Assignment>(&packed.assignment)?.into(),
        24 => wire::decode::<format24::Assignment>(&packed.assignment)?.into(),
        25 => wire::decode::<format25::Assignment>(&packed.assignment)?.into(),
        26 => wire::decode::<format26::Assignment>(&packed.assignment)?.into(),
        27 | 28 => wire::decode::<format28::Assignment>(&packed.assignment)?.into(),
        _ => wire::decode(&packed.assignment)?,
    };
    let progress = match packed.format {
        ..24 => wire::decode::<format23::Progress>(packed.progress)?.into(),
        24 | 25 => wire::decode::<format25::Progress>(packed.progress)?.into(),
        _ => wire::decode(packed.progress)?,
    };
    Ok((assignment, halts::with_cause(progress)))
}

/// Refuses a [previewed](preview) record of an earlier format, unless its job has stopped.
pub(crate) fn require_stop(record: &Record) -> Result<(), Refusal> {
    let plan: Value = serde_json::from_str(&record.assignment.job).unwrap_or_default();
    let Some(format) = plan.get(MARK).filter(|_| record.progress.phase != JobPhase::Stopped) else { return Ok(()) };
    let (condition, first) = match &record.progress {
        Progress { halt: Some(_), .. } => {
            ("has failed", "get it running again with the build that saved it, as its status says")
        }
        Progress { cancelled: true, .. } => ("was cancelled", "start it with the build that saved it"),
        _ => ("is running, or was ended without a stop", "have it run with the build that saved it"),
    };
    Err(Refusal(format!(
        "the job was saved by a release of Tarn with stored format {format}, and this build, which has format {}, can go \
         on only from a stop. The job {condition}. Nothing has been changed: {first}, run `tarn stop`, end its processes, \
         and then start this build",
        Release::this().stored_format
    )))
}

/// Why a reshaping from `former_job` halts. A damaged task is usually given up by the code that was stopped, but an earlier
/// release cannot come back.
pub fn reason_to_halt(former_job: &str, halt: Halt) -> Halt {
    let is_migrated = serde_json::from_str::<Value>(former_job).is_ok_and(|plan| plan.get(MARK).is_some());
    match halt.cause {
        Cause::Unrestorable(task) if is_migrated => {
            Halt { cause: Cause::UnrestorableAfterMigration(task), ..Halt::store_loss(halt) }
        }
        _ => halt,
    }
}

/// Returns once the job is in this build's format. Call it only when the job's former processes have gone, or are being
/// dismissed.
pub async fn migrate(job: &Job) -> Result<(), Refusal> {
    loop {
        let stored = persist("reach the control store", || job.control.read()).await.map_err(Refusal::from)?;
        let refuse = |error: Error| Refusal(error.to_string());
        let Some(Packed { format, .. }) = Packed::of(&stored).map_err(refuse)?.filter(is_migratable) else {
            return Ok(());
        };
        let record = preview(&stored).map_err(refuse)?;
        job.check_against(&record)?;
        job.store_check.require_before_upgrade(job, &record).await?;
        if persist("migrate the job", || attempt(job, &record, format)).await.map_err(Refusal::from)? {
            tracing::info!("migrated the job from stored format {format} to {}", Release::this().stored_format);
        }
    }
}

/// If the job is in an earlier format, readies its stores for a record of this one that replaces the [previewed](preview)
/// `record`. Storing that commits the migration.
pub(crate) async fn prepare_to_replace(job: &Job, record: &Record) -> Result<()> {
    if Packed::of(&job.control.read().await?)?.is_some_and(|packed| is_migratable(&packed)) {
        require_stop(record).map_err(|refusal| Error::fatal(refusal.0))?;
        // If the job has moved on, the record cannot be stored.
        prepare_stores(job, record).await?;
    }
    Ok(())
}

/// Returns false if the record has changed since it was read.
async fn attempt(job: &Job, record: &Record, format: u32) -> Result<bool> {
    assert_eq!(record.progress.phase, JobPhase::Stopped, "only a stopped job is migrated");
    if !prepare_stores(job, record).await? {
        return Ok(false);
    }
    // Copies of a control store are told apart by their leaders (rule 13), so this change needs a leader of its own.
    let mut assignment = record.handed_to(CoordinatorId(rand::random()), job.identity.to_stored());
    if format < import::LISTS_IMPORTS_SINCE {
        assignment.provenance.imports.extend(import::noted_by_earlier_release(job, record).await?);
    }
    let assignment = stored_record::encode_assignment(&assignment);
    job.control.swap(record.version, Some(assignment), wire::encode(&record.progress)).await
}

/// Empties the ledger, whose entries a later rollback could not decode. Returns false if the job has moved on.
async fn prepare_stores(job: &Job, record: &Record) -> Result<bool> {
    let instance = job.instance_of(&record.assignment).map_err(|error| Error::fatal(format!("{error:#}")))?;
    let mark = instance.stores.ledger.mark().await?;
    // Whoever resumes the job changes its record and claims its output before any task takes a step. If neither has
    // happened by now, the stopping point covers every entry before the mark.
    for store in instance.stores.claims.all() {
        history::read_rightful_record(job, store).await?;
    }
    crate::custody::check(job, &instance.checkpoints).await?;
    tables::require_readable(&instance.checkpoints, record).await?;
    let now = job.preview_record().await?;
    if now.assignment.epoch != record.assignment.epoch {
        return Ok(false);
    }
    instance.stores.ledger.trim(&mark).await.map(|()| true)
}

#[cfg(test)]
mod tests;
