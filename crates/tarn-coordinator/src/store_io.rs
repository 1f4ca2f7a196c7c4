//! A coordinator's dealings with the stores.

use super::fencing::claiming;
use super::input::release::release_input;
use super::operations::resuming::{await_vacancy, renew_topics};
use super::{Note, Process};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use tarn_connectors::retry::{Backoff, persist, warn_while_kept};
use tarn_connectors::{Error, LedgerMark};
use tarn_protocol::{Epoch, JobPhase, Record, Role, Tick, wire};
use tarn_runtime::admission::Store;
use tarn_runtime::backup::Backups;
use tarn_runtime::continuity::origins;
use tarn_runtime::continuity::reload::Reload;
use tarn_runtime::continuity::{deletions, former_sinks, input_check};
use tarn_runtime::job::{Instance, Job};
use tarn_runtime::refusal::exit_refused;
use tarn_runtime::stored_record;
use tarn_state::Flaw;
use tarn_threads::Mutex;

/// Each may take one of a database's sessions. Kafka's client sets its own limit, by the number of brokers.
const FENCES_AT_ONCE: usize = 64;

/// Warns while swaps keep failing. A store that is full still answers reads, so nothing else would.
#[derive(Default)]
pub(crate) struct FailingSwaps(Mutex<Option<Backoff>>);

impl FailingSwaps {
    /// Whether they have failed for so long that the status warns of them.
    pub fn have_lasted(&self) -> bool {
        self.0.lock().as_ref().is_some_and(Backoff::is_warning)
    }

    fn note(&self, swapped: &Result<bool, Error>) {
        const WHAT: &str = "write the job's record, so no cut completes and no failed worker is replaced";
        match swapped {
            Ok(_) => *self.0.lock() = None,
            // The protocol decides when to try again, so there is no wait.
            Err(error) => drop(self.0.lock().get_or_insert_with(|| Backoff::new(WHAT)).wait(error)),
        }
    }
}

/// Keeps in the status what the last tidying could not remove from the checkpoint store, which grows meanwhile.
#[derive(Default)]
pub(crate) struct TidyingWarnings(Mutex<Vec<Arc<str>>>);

impl TidyingWarnings {
    fn replace(&self, warnings: impl IntoIterator<Item = String>) {
        let logged = warnings.into_iter().inspect(|warning| tracing::warn!("{warning}"));
        *self.0.lock() = logged.map(warn_while_kept).collect();
    }
}

/// Waits until the control store shows that this job may use it. Until then this coordinator keeps out of sight, since
/// a worker that met it would exit.
pub(crate) async fn check_in(job: &Job) -> anyhow::Result<(Record, Option<Reload>)> {
    let record = await_vacancy(job).await?;
    tarn_runtime::continuity::loads::vet_start(job, &record).await?;
    let reload = deletions::vet(job, &record).await?;
    Ok((record, reload))
}

pub(crate) async fn read(process: Arc<Process>) {
    let _ = process.notes.send(Note::Store(process.job.read_record().await)).await;
}

pub(crate) async fn swap(process: Arc<Process>, record: Record, new_epoch: bool) {
    let assignment = new_epoch.then(|| stored_record::encode_assignment(&record.assignment));
    let swapped = process.job.control.swap(record.version - 1, assignment, wire::encode(&record.progress)).await;
    process.failing_swaps.note(&swapped);
    let outcome = match swapped {
        Ok(true) => Ok(record),
        Err(fatal @ Error::Fatal(_)) => Err(fatal),
        // It lost, or may have won unheard. Either way the store knows.
        Ok(false) | Err(_) => process.job.read_record().await,
    };
    let _ = process.notes.send(Note::Store(outcome)).await;
}

/// Rules 13 and 9: claims the output, checks that the stores are no older than the checkpoint, fences every sink, and
/// finds the highest frontier that any of them committed.
pub(crate) async fn fence(
    process: Arc<Process>,
    instance: Instance,
    record: Record,
    rollback: Epoch,
    sinks: Vec<Role>,
    is_new: bool,
) {
    let output = &instance.stores.output;
    // A copy of an output store would give a target that is too low.
    process.job.store_check.attempt_outputs(&process.job).await.unwrap_or_else(|refusal| exit_refused(refusal));
    let highest = async {
        // A new job starts even though the object store is away.
        if record.progress.checkpoint != Tick::ZERO {
            persist("claim the checkpoints", || claiming::renew_custody(&process, &instance)).await?;
        }
        renew_topics(&process, &instance, &record).await?;
        persist("claim the output", || output.claim(is_new)).await?;
        persist("claim the output", || claiming::renew(&process, &instance)).await?;
        input_check::resume(&process.job, &instance, &record).await?;
        former_sinks::check(&process.job, &instance, &record).await?;
        super::fencing::first_partitions::note(&process.job, &instance, &record).await?;
        // Even with no checkpoint, since one that is now being undone may have been backed up.
        if let Some(backups) = Backups::of(&instance).filter(|_| !is_new) {
            persist("back up the job's record", || backups.write_for_rollback(&process.job, &record)).await?;
        }
        let is_in_kafka = |sink: &Role| instance.stores.kafka.is_some() && !process.job.writes_table(sink.task);
        let (in_kafka, others): (Vec<_>, Vec<_>) = sinks.into_iter().partition(is_in_kafka);
        let open = |sinks: Vec<Role>, at_once| {
            stream::iter(sinks).map(|sink| persist("fence a sink", move || output.open(sink))).buffer_unordered(at_once)
        };
        let opened = stream::select(open(in_kafka, usize::MAX), open(others, FENCES_AT_ONCE));
        let highest =
            |highest: Tick, (_, at): (_, tarn_connectors::Position)| async move { Ok(highest.max(at.frontier)) };
        // If there is no room for a note, the next sink's will do.
        let tell = |_: &_| drop(process.notes.try_send(Note::SinkFenced));
        opened.inspect_ok(tell).try_fold(Tick::ZERO, highest).await
    };
    let _ = process.notes.send(Note::SinksFenced(rollback, highest.await)).await;
}

pub(crate) async fn mark(process: Arc<Process>, instance: Instance) {
    if let Ok(LedgerMark(mark)) = instance.stores.ledger.mark().await {
        let _ = process.notes.send(Note::LedgerMarked(mark)).await;
    }
}

/// Rule 6: a worker's word is not enough. The store may have lost a file since, or the worker may have another store.
/// A checkpoint that is whole is backed up with its `record` before it counts. A spare does all the same, or a store that takes
/// no backup would have the coordinators depose each other for ever. Its backup is no worse than a deposed leader's late one.
pub(crate) async fn inspect(process: Arc<Process>, instance: Instance, checkpoint: Tick, record: Record) {
    let (job, mut backoff) = (&process.job, Backoff::new("look for a checkpoint's files"));
    if record.assignment.leader != process.me.id {
        // An answer from some other store is no reason to take the lead.
        job.store_check.await_confirmed(Store::Checkpoints).await;
    }
    let flaws = loop {
        match instance.checkpoints.flaws(checkpoint, job.topology.task_count() as u32).await {
            Ok(flaws) => break flaws,
            Err(error) => backoff.wait(error).await,
        }
    };
    let warning = flaws.first().map(|Flaw { task, error, .. }| {
        tracing::warn!("checkpoint {checkpoint} is given up, and task {task} uploads what is missing again: {error}");
        warn_while_kept(format!(
            "gives up checkpoints, because task {task}'s is not whole in its store; if that lasts, see \
             that every process has the same --checkpoints, and that nothing else deletes from it"
        ))
    });
    if warning.is_some() {
        // The next opens at once, and may fare no better.
        tokio::time::sleep(job.settings.silence / 2).await;
    } else if *process.origins_noted_in.lock() != Some(instance.generation) {
        let mut backoff = Backoff::new("note what the job's idempotency keys are made from");
        while let Err(error) = origins::note(job, &instance, checkpoint).await {
            backoff.wait(error).await;
        }
        *process.origins_noted_in.lock() = Some(instance.generation);
    }
    if let Some(backups) = Backups::of(&instance).filter(|_| warning.is_none()) {
        let (record, mut backoff) = (record.with_complete_checkpoint(), Backoff::new("back up the job's record"));
        while let Err(error) = backups.write(job, &record).await {
            backoff.wait(error).await;
        }
    }
    let _ = process.notes.send(Note::CheckpointInspected(checkpoint, warning)).await;
}

/// Rule 6: what a complete checkpoint has made needless.
pub(crate) async fn tidy(
    process: Arc<Process>,
    instance: Instance,
    checkpoint: Tick,
    mark: Option<Vec<u64>>,
    phase: JobPhase,
) {
    let job = &process.job;
    // Rule 13: a copy that knows only an older checkpoint must be refused before that one is removed.
    if let Err(error) =
        tokio::try_join!(claiming::renew(&process, &instance), claiming::renew_custody(&process, &instance))
    {
        return process.tidying_warnings.replace([format!("cannot tidy until the next checkpoint: {error}")]);
    }
    let mut is_trimmed = mark.is_some();
    if let Some(mark) = mark
        && let Err(error) = instance.stores.ledger.trim(&LedgerMark(mark)).await
    {
        tracing::warn!("cannot trim the ledger until the next checkpoint: {error}");
        is_trimmed = false;
    }
    let mut warnings = Vec::new();
    if !process.savepoints.are_being_read() {
        match instance.checkpoints.prune(checkpoint, job.topology.task_count() as u32).await {
            Ok(true) if is_trimmed => _ = process.tidied.send_replace(checkpoint),
            Ok(_) => {}
            Err(error) => warnings.push(format!("cannot remove old checkpoints until the next one: {error}")),
        }
    }
    if let Some(backups) = Backups::of(&instance)
        && let Err(error) = backups.prune().await
    {
        warnings.push(format!("cannot remove old backups of the job's record until the next checkpoint: {error}"));
    }
    process.tidying_warnings.replace(warnings);
    // A stopping point may be another job's, with other sources.
    if job.settings.retention().is_some()
        && !phase.is_at_stopping_point()
        && let Err(error) = release_input(job, &instance, checkpoint).await
    {
        tracing::warn!("cannot let old input be deleted until the next checkpoint: {error}");
    }
}
