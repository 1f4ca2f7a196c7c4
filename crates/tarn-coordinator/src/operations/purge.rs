//! The second half of an erasure: the leader has every file replaced that was written before it.
//!
//! Every task's files are replaced, and not only those of the key's task. Another's may have the key from before a change of
//! parallelism, or inside a record that once waited there.

use super::edit::{Course, Refusal, aside, ask, primaries};
use crate::Note;
use axum::http::StatusCode;
use futures::future::join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::LedgerMark;
use tarn_connectors::retry::persist;
use tarn_plan::edit::{Errand, Leftovers};
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{Epoch, Tick, Traffic, WorkerId, meta_of_part};
use tarn_runtime::disks::{Disk, Disks, Place};
use tokio::time::{Instant, sleep, timeout};

/// How long it waits for what a checkpoint should bring about, before it asks for another.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(1);
/// How long it waits for a worker that is away, and may only be restarting.
const RETURN_PATIENCE: Duration = Duration::from_secs(10);
/// A long wait is not spent on asking: it pauses for this fraction of the time so far.
const PAUSE_DIVISOR: u32 = 10;
const PAUSE_MAX: Duration = Duration::from_secs(5);
const NAMES_TOLD: usize = 5;
const PARTS_AT_ONCE: usize = 16;

fn traffic_of(part: &[u8]) -> Result<Traffic, String> {
    let meta: TaskMeta = postcard::from_bytes(&meta_of_part(part)?).map_err(|error| error.to_string())?;
    Traffic::of_part(part, meta.begun.into_keys().collect())
}

impl Course {
    /// Gives the disks that it could not reach, but for those of the workers that are called `wiped`.
    pub async fn purge(&self, wiped: &[String]) -> Result<Vec<Disk>, Refusal> {
        self.outwait_old_frames().await?;
        let away = loop {
            // A standby that takes over has old files, so any change of roles starts this again. No primary rewrites twice.
            let epoch = self.rewrite_files().await?;
            let checkpoint = self.checkpoint().await?;
            if let Some(away) = self.clear_disks(epoch, checkpoint, wiped).await? {
                break away;
            }
        };
        self.clear_stores().await?;
        self.clear_imports().await?;
        Ok(away)
    }

    /// Returns once a checkpoint has no frame that was done with when the keys were erased. No later one has any either.
    async fn outwait_old_frames(&self) -> Result<(), Refusal> {
        let (began, earlier) = (Instant::now(), self.read_traffic().await?);
        let mut later = earlier.clone();
        loop {
            let (process, earlier) = (self.process.clone(), earlier.clone());
            let Some(task) = aside(move || Traffic::find_old_frames(&process.job.topology, &earlier, &later)).await
            else {
                return Ok(());
            };
            self.tell(format!("erased; waiting until task {task} has let go of the records that it has passed on"));
            pause(began).await;
            self.checkpoint().await?;
            later = self.read_traffic().await?;
        }
    }

    /// That of each task in the last checkpoint.
    async fn read_traffic(&self) -> Result<Arc<[Traffic]>, Refusal> {
        let (job, began) = (&self.process.job, Instant::now());
        loop {
            let record = self.next_record().await?;
            let stores = job.checkpoints(record.assignment.instance);
            let stores = &stores.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
            let checkpoint = record.progress.checkpoint;
            let read = |task| async move {
                let part = stores.of(task).meta(task, checkpoint).await.map_err(|error| error.to_string())?;
                aside(move || traffic_of(&part)).await
            };
            let reads = Vec::from_iter(job.topology.tasks().map(read));
            match stream::iter(reads).buffered(PARTS_AT_ONCE).try_collect::<Vec<_>>().await {
                Ok(traffic) => return Ok(traffic.into()),
                Err(why) => self.tell(format!("erased; waiting for a checkpoint that can be read: {why}")),
            }
            pause(began).await;
            self.checkpoint().await?;
        }
    }

    /// An import that was refused or killed may have left a stopping point that is too far ahead for any pruning.
    async fn clear_imports(&self) -> Result<(), Refusal> {
        let fail = |why| (StatusCode::INTERNAL_SERVER_ERROR, why);
        let unavailable = |error: tarn_state::Error| tarn_connectors::Error::Unavailable(error.to_string());
        let stores = self.process.job.checkpoints(self.next_record().await?.assignment.instance);
        for store in stores.map_err(|error| fail(error.to_string()))?.all() {
            let mut ticks = persist("list the checkpoints", || store.ticks().map_err(unavailable))
                .await
                .map_err(|why| fail(why.message))?;
            if ticks.last() <= Some(&self.next_record().await?.progress.checkpoint) {
                continue;
            }
            // All that the job itself had written by then is older than this.
            let checkpoint = self.checkpoint().await?;
            ticks.retain(|tick| *tick > checkpoint);
            let remove = || store.remove_ticks(ticks.clone()).map_err(unavailable);
            persist("remove what an import has left", remove).await.map_err(|why| fail(why.message))?;
        }
        Ok(())
    }

    /// Returns once every primary of the epoch that it gives has only new files.
    async fn rewrite_files(&self) -> Result<Epoch, Refusal> {
        let began = Instant::now();
        loop {
            let record = self.next_record().await?;
            let Some(workers) = primaries(&record, self.process.job.topology.tasks()) else { continue };
            let asked =
                workers.into_iter().map(|(worker, roles)| ask(&self.process, worker, Errand::Purge(self.id, roles)));
            let answers: Vec<Option<bool>> = join_all(Vec::from_iter(asked)).await;
            match answers.iter().filter(|is_done| **is_done == Some(true)).count() {
                count if count == answers.len() => return Ok(record.assignment.epoch),
                count => self.tell(format!("erased; {count} of {} workers have rewritten their files", answers.len())),
            }
            pause(began).await;
        }
    }

    /// Takes a checkpoint of all that has happened by now, and gives its tick or a later one's.
    async fn checkpoint(&self) -> Result<Tick, Refusal> {
        let after = self.ask_loop(|reply| Note::WantCheckpoint(None, reply)).await?;
        loop {
            match self.next_record().await?.progress.checkpoint {
                checkpoint if checkpoint > after => return Ok(checkpoint),
                _ => self.ask_loop(|reply| Note::WantCheckpoint(Some(after), reply)).await?,
            };
        }
    }

    /// Waits until no worker has a file from before `checkpoint`, and gives the disks of those that are away. It gives nothing
    /// if the epoch ends first.
    ///
    /// A file that no later snapshot names may be old, or only too new for one. Either way it is soon gone or named. So a worker
    /// is done once no file has been in all its answers.
    async fn clear_disks(
        &self,
        epoch: Epoch,
        checkpoint: Tick,
        wiped: &[String],
    ) -> Result<Option<Vec<Disk>>, Refusal> {
        let (mut suspects, mut cleared) = (BTreeMap::<WorkerId, BTreeSet<String>>::new(), BTreeMap::new());
        let (began, mut checkpoint_at) = (Instant::now(), Instant::now());
        loop {
            let (record, mut workers) = (self.next_record().await?, self.ask_loop(Note::Workers).await?);
            if record.assignment.epoch != epoch {
                return Ok(None);
            }
            workers.retain(|worker| record.assignment.member(worker.id).is_none());
            workers.extend(record.assignment.members.iter().cloned());
            workers.retain(|worker| !cleared.contains_key(&worker.id));
            let asked =
                Vec::from_iter(workers.iter().map(|worker| ask(&self.process, worker, Errand::DropCopies(checkpoint))));
            let (answers, mut left): (Vec<Option<(Place, Leftovers)>>, _) = (join_all(asked).await, BTreeSet::new());
            for (worker, answer) in workers.iter().zip(answers) {
                if let Some((place, Some(files))) = &answer {
                    let suspects = suspects.entry(worker.id).or_insert_with(|| files.clone());
                    suspects.retain(|file| files.contains(file));
                    cleared.extend(suspects.is_empty().then(|| (worker.id, place.clone())));
                }
                let is_here = answer.is_some() || record.assignment.member(worker.id).is_some();
                left.extend((is_here && !cleared.contains_key(&worker.id)).then(|| worker.name.clone()));
            }
            // Until all that are here have been cleared, one of them could be taken for absent.
            let is_busy = !left.is_empty();
            let others = if is_busy { Vec::new() } else { self.other_disks(cleared.values().collect(), wiped).await? };
            if !is_busy && (others.is_empty() || began.elapsed() >= RETURN_PATIENCE) {
                return Ok(Some(others));
            }
            left.extend(others.into_iter().map(|disk| disk.worker));
            let (count, names) = (left.len(), Vec::from_iter(left.into_iter().take(NAMES_TOLD)).join(", "));
            self.tell(format!(
                "erased; {count} of {} workers have yet to drop old files: {names}",
                count + cleared.len()
            ));
            if is_busy && checkpoint_at.elapsed() >= CHECKPOINT_PATIENCE {
                self.checkpoint().await?;
                checkpoint_at = Instant::now();
            }
            pause(began).await;
        }
    }

    /// The disks that have had state, beside the `cleared` ones. It forgets those that are known to have none any more.
    async fn other_disks(&self, cleared: BTreeSet<&Place>, wiped: &[String]) -> Result<Vec<Disk>, Refusal> {
        let (disks, is_launched) = (Disks::new(&*self.process.job.control), self.process.job.settings.exit_with_stdin);
        let is_gone = |Disk { place, worker, is_earlier_run }: &Disk| {
            let is_here = is_launched && place.machine.is_none() && !is_earlier_run;
            wiped.contains(worker) || is_here && std::fs::exists(&place.dir).is_ok_and(|exists| !exists)
        };
        let sift = || async {
            let mut others = disks.list().await?;
            others.retain(|disk| !cleared.contains(&disk.place));
            for gone in Vec::from_iter(others.extract_if(.., |disk| is_gone(disk))) {
                disks.remove(&gone).await?;
            }
            Ok(others)
        };
        persist("read the list of workers' disks", sift)
            .await
            .map_err(|why| (StatusCode::INTERNAL_SERVER_ERROR, why.message))
    }

    /// Waits until the ledger and the checkpoint store have let go of all that they hold now. That happens only when a later
    /// checkpoint has completed.
    async fn clear_stores(&self) -> Result<(), Refusal> {
        let instance = self.process.job.instance_of(&self.next_record().await?.assignment);
        let ledger = instance.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?.stores.ledger;
        let (mut tidied, mut first, began) = (self.process.tidied.subscribe(), None, Instant::now());
        loop {
            self.tell(match self.process.savepoints.are_being_read() {
                true => "erased; waiting for a savepoint that is reading an old checkpoint",
                false => "erased; removing old checkpoints and trimming the ledger",
            });
            if let Ok(LedgerMark(mark)) = ledger.mark().await {
                let _ = self.process.notes.send(Note::LedgerMarked(mark)).await;
                let first = *first.get_or_insert(self.checkpoint().await?);
                let is_tidy = timeout(CHECKPOINT_PATIENCE, tidied.wait_for(|tidied| *tidied >= first)).await.is_ok();
                if is_tidy && ledger.purge().await.is_ok() {
                    return Ok(());
                }
            }
            pause(began).await;
            self.next_record().await?;
        }
    }
}

async fn pause(began: Instant) {
    sleep((began.elapsed() / PAUSE_DIVISOR).min(PAUSE_MAX)).await;
}
