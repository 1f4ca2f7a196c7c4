//! The operator's consent to an import that repeats output, or leaves some out. It is for one act on one run.
//!
//! `--from`, `--yes` and `--go-back` all stay in deployments. While the record is there, it shows that they have been
//! carried out. Once it is lost, the same words look like a move to a new control store, and must not consent to that.

use super::outputs::{Takeover, find_gap, find_loss};
use super::starts::Afresh;
use super::{Ask, LISTS_IMPORTS_SINCE, ids_of_parts, import_id, is_import, is_unused_import, plan_of, sources};
use crate::backup::Backups;
use crate::job::{Instance, Job};
use crate::record_recovery;
use anyhow::{Result, bail, ensure};
use tarn_connectors::retry::persist;
use tarn_plan::savepoint::Origin;
use tarn_protocol::{Epoch, Record, wire};
use xxhash_rust::xxh3::xxh3_64;

/// The stored format since which a savepoint says how far its job's outputs went.
const NOTES_OUTPUT_SINCE: u32 = 24;

/// Refuses a `takeover`, or a gap in the output, that the operator has not consented to.
pub(super) async fn require(
    job: &Job,
    record: &Record,
    origin: Option<&Origin>,
    afresh: &[Afresh],
    takeover: &Takeover,
    ask: Ask<'_>,
) -> Result<()> {
    let retired = if let Takeover::Retiring(run, counts_from) = takeover {
        origin.map(|it| (it, run, *counts_from))
    } else {
        None
    };
    // A run can be retired only once, so an id that names it serves only once.
    let id = retired.map_or_else(|| id_to_go_back(job, record), |(origin, ..)| id_of(&(origin.id(), sources(job))));
    if job.settings.start.go_back.as_ref() == Some(&id) {
        return Ok(());
    }
    let mut warning = takeover.warning(job);
    // Only the run that the savepoint was taken of has the positions to compare.
    if let Some(origin) = origin.filter(|it| retired.is_some() || it.instance == record.assignment.instance)
        && let Some(warning) = &mut warning
    {
        if let Some(loss) = find_loss(job, origin, retired.is_some()).await? {
            bail!(
                "{loss} that were committed before the savepoint, and the job would not write them again. \
                 Start from an older savepoint, or restore a newer backup. {warning} Nothing has been changed. To consent \
                 to both, start the job with --go-back {id}"
            );
        }
        if origin.stored_format < NOTES_OUTPUT_SINCE {
            warning.push_str(
                " An earlier release took this savepoint, so Tarn CANNOT CHECK that the outputs still have what was \
                 written before it. If a store has been restored from a backup, check that yourself.",
            );
        }
    }
    // This holds after an import that has failed too, though there is then no state to give up.
    if let Some(origin) = origin.filter(|_| !job.settings.start.allow_gap)
        && let Some(gap) = find_gap(job, record, origin, afresh).await?
    {
        bail!(
            "{gap}, so this job's output for the input between those may be MISSING for good. Let this job catch up and \
             stop it, and then start it from the savepoint. {}Nothing has been changed. If that output is not needed, as \
             when a shadow is refreshed, add --allow-gap. Or consent to all this once, with --go-back {id}",
            warning.map(|warning| warning + " ").unwrap_or_default()
        );
    }
    let Some(warning) = warning else { return Ok(()) };
    // Each of these may have made calls for the records that are read again.
    let running = plan_of(&record.assignment.job).ok().filter(|plan| record.progress.started && !is_import(plan));
    if let Some(origin) = origin
        && let Some(lookup) = running.iter().chain([&origin.plan]).find_map(|it| job.plan.lookup_named_otherwise(it))
    {
        bail!(
            "lookup {lookup:?} has gained or lost its id, so a call that is made again gets another idempotency key, and its \
             service may act TWICE. Start from a savepoint that was taken after that change. {warning} Nothing has been \
             changed. To consent to both, start the job with --go-back {id}"
        );
    }
    if let Some((origin, run, counts_from)) = retired
        && may_have_started_so(job, origin, run, counts_from).await
    {
        let recovery =
            record_recovery::vet(job, record).await.err().map(|why| format!("{why}.\n\n")).unwrap_or_default();
        bail!(
            "{recovery}The run that has these outputs may itself have started from {}, so that setting is not taken for a \
             move. {warning} Nothing has been changed. To consent, start the job with --go-back {id}",
            sources(job)
        );
    }
    ensure!(
        ids_of_parts(job, origin).any(|part| !record.assignment.provenance.imports.contains(&part)),
        "the job has started from all of that before, so these settings may be left over; leave them out to resume. \
         {warning} Nothing has been changed. To consent, start the job with --go-back {id}"
    );
    ensure!(
        !origin.is_some_and(|origin| may_have_started_unlisted(record, origin)),
        "the job may have started from that savepoint under an earlier release, so these settings may be left over; leave \
         them out to resume. {warning} Nothing has been changed. To consent, start the job with --go-back {id}"
    );
    ensure!(
        ask(&warning),
        "{warning} Nothing has been changed. To consent, start the job with --go-back {id}, or give `tarn run` --yes"
    );
    Ok(())
}

/// What the operator must give for the job in `record` to go back. It changes when the job does, so that it serves only once.
pub(super) fn id_to_go_back(job: &Job, record: &Record) -> String {
    let since = if is_unused_import(record) { record.progress.checkpoint } else { record.assignment.stopping_point };
    id_of(&(record.assignment.instance, since, sources(job)))
}

fn id_of(act: &impl serde::Serialize) -> String {
    format!("{:016x}", xxh3_64(&wire::encode(act)))
}

/// Whether the job may have started from that savepoint in a release which knew an import only by all its words.
fn may_have_started_unlisted(record: &Record, origin: &Origin) -> bool {
    let (assignment, is_early) = (&record.assignment, |format| format < LISTS_IMPORTS_SINCE);
    let has_run_on = origin.instance == assignment.instance && assignment.generation() <= origin.checkpoint.epoch;
    assignment.first_format.is_some_and(is_early) && is_early(origin.stored_format) && !has_run_on
}

/// Whether the settings may be left over from an import into `run`, which the savepoint was taken of.
async fn may_have_started_so(job: &Job, origin: &Origin, run: &Instance, counts_from: Epoch) -> bool {
    if origin.provenance.imports.contains(&import_id(job)) {
        return true;
    }
    // The backup may be in another store, or of another release. Then only the savepoint tells of the run's imports.
    let mut known_until = origin.checkpoint.epoch;
    if let Some(backups) = Backups::of(run)
        && let Ok(Some(backup)) = persist("look for a backup of the job's record", || backups.read_record()).await
    {
        if backup.assignment.provenance.imports.contains(&import_id(job)) {
            return true;
        }
        known_until = known_until.max(backup.assignment.epoch);
    }
    // Sinks count afresh after any import, as they do after an upgrade.
    counts_from > known_until
}
