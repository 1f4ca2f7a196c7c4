//! Which of the versions that wait with `--upgrade` may take a job over.
//!
//! That flag stays in the command of the version that came by it. So a process that was down while its version was replaced
//! comes back looking like a successor. The record tells the two apart: it has the versions that have had the job, and the one
//! for which an upgrade has stopped it.

use super::conflict;
use super::upgrade::is_other;
use crate::job::Job;
use crate::refusal::Refusal;
use tarn_protocol::{JobPhase, Record};

const REPLACED: &str = "another version of the job has replaced this one, so do not restart this process. To go back to this binary and \
     these arguments, start all its processes with --upgrade --downgrade";
const NOT_CHOSEN: &str = "this version of the job has been replaced before, and the job has not stopped for an upgrade to it. To go back to \
     it all the same, start its processes again now, with --upgrade --downgrade";

/// Whether a process that is refused for this reason is left over from an earlier upgrade, and so must not fail the next.
pub(super) fn is_left_over(why: &str) -> bool {
    [REPLACED, NOT_CHOSEN].contains(&why)
}

/// Whether the version in `record` has failed to take on its state, so that the one before it is needed again.
fn has_failed_at_start(record: &Record) -> bool {
    record.progress.awaits_successor() && record.progress.phase != JobPhase::Stopped
}

/// Whether every version that has replaced this one has failed without a checkpoint of its own.
pub(super) fn is_needed_again(job: &Job, record: &Record) -> bool {
    (has_failed_at_start(record) || record.progress.halt.is_some()) && is_last_to_have_run(job, record)
}

/// Whether the other version in `record` has replaced this logic, and no `--downgrade` asks for it back.
fn is_replaced(job: &Job, record: &Record) -> bool {
    let (logic, versions) = (job.build().version().logic, &record.assignment.versions);
    // On etcd each launcher conflicts with the one before, even if that ran this very version.
    conflict(job, record).is_some()
        && versions.last() != Some(&job.build().version())
        && versions.iter().any(|it| it.logic == logic)
        && !job.settings.start.downgrade
        && !is_needed_again(job, record)
}

/// Refuses logic that the other version in `record` has replaced, unless the operator means to go back to it.
pub(super) fn refuse_replaced_logic(job: &Job, record: &Record) -> Result<(), Refusal> {
    // A launcher restarts no process of a version that it has replaced, and a rollout knows its own by their folders.
    if job.settings.exit_with_stdin || job.settings.rollout || !is_replaced(job, record) {
        return Ok(());
    }
    Err(Refusal(REPLACED.into()))
}

/// The same for a process without `--upgrade`, as the first version's are. Only a job that has ended shows that an operator is
/// at work: after a crash, the hosts may simply have started the older command first.
pub(super) fn refuse_return_after_crash(job: &Job, record: &Record) -> Result<(), Refusal> {
    // A launcher's command changes only by hand, unless `tarn upgrade` has left it out of date. The version that
    // the job last stopped for need not be the one that runs, since it may have failed and been mended.
    let is_by_hand = job.settings.exit_with_stdin && record.progress.heir.is_none();
    if record.progress.has_ended() || is_by_hand || job.settings.rollout || !is_replaced(job, record) {
        return Ok(());
    }
    Err(Refusal(
        "another version of the job has replaced this one, and has not been stopped; start that one. To go back to this \
         binary and these arguments, add --downgrade"
            .into(),
    ))
}

/// Refuses a coordinator of a former version while the heir of an upgrade is taking on its state. The stopping point still
/// stands then, so that coordinator could go on from it, even if only its parallelism is another.
pub fn refuse_return_in_upgrade(job: &Job, record: &Record) -> Result<(), Refusal> {
    let (Record { assignment, progress, .. }, settings) = (record, &job.settings);
    let is_upgrading = progress.phase == JobPhase::Reshaping && progress.heir.is_some() && !progress.has_ended();
    let is_former = is_other(job, record) && assignment.versions.contains(&job.build().version());
    // One with `--upgrade` has waited for its turn, and a launcher goes back only on purpose.
    if !is_upgrading || !is_former || settings.upgrade || settings.exit_with_stdin || settings.start.downgrade {
        return Ok(());
    }
    Err(Refusal(
        "an upgrade has replaced this version of the job, so do not restart this process. To undo the upgrade, end the \
         new processes, and start this one with --downgrade"
            .into(),
    ))
}

fn is_last_to_have_run(job: &Job, record: &Record) -> bool {
    record.assignment.maker_of(record.progress.checkpoint).is_some_and(|version| job.build().is(version))
}

/// Whether this process is to go on from the stopped job in `record`. Refuses one that never will be.
///
/// Unless it `has_waited` while the job ran, it is like any other that the operator starts after a stop.
pub(super) fn is_heir(job: &Job, record: &Record, has_waited: bool) -> Result<bool, Refusal> {
    let build = job.build();
    let heir = record.progress.heir.filter(|_| !has_failed_at_start(record));
    if heir.is_some_and(|heir| build.is(heir)) || has_failed_at_start(record) && is_last_to_have_run(job, record) {
        return Ok(true);
    }
    let may_be_left_over = record.assignment.versions.contains(&build.version()) && !job.settings.exit_with_stdin;
    let is_meant = !has_waited && (heir.is_none() || job.settings.start.downgrade || job.settings.rollout);
    if !may_be_left_over || is_meant {
        return Ok(heir.is_none() || !has_waited);
    }
    Err(Refusal(NOT_CHOSEN.into()))
}
