//! Getting the files that a replica lacks, unless it is a thin standby.

use super::Keeping;
use super::books::Batch;
use super::following::REVIEW_INTERVAL;
use crate::checkpoint::store_io::off_the_loop;
use crate::inbox::Note;
use crate::lending::Borrowing;
use crate::restore::lazy_copy::is_awaited;
use crate::restore::loading::{Tally, download};
use futures::future::try_join_all;
use tarn_protocol::Halt;
use tarn_runtime::migration::reason_to_halt;
use tarn_runtime::status::Work;
use tarn_runtime::threads::die;
use tarn_state::SnapshotId;

impl Keeping {
    pub(super) async fn fill_when_whole(&self) {
        let mut news = self.books.subscribe();
        loop {
            drop(news.wait_for(|books| books.is_filling()).await);
            let made_thin = async { drop(news.wait_for(|books| books.is_thin).await) };
            tokio::select! { () = self.fill() => {}, () = made_thin => {} }
        }
    }

    /// It ends only when no file is missing.
    async fn fill(&self) {
        let (process, mut news, lacking) = (&self.process, self.books.subscribe(), self.books.borrow().lacking());
        let borrow = |(part, files): Batch| {
            Borrowing::begin(process, self.id.task, &part, files.into_iter().filter(|file| !is_awaited(&part, file)))
        };
        let borrowings = Vec::from_iter(lacking.into_iter().map(borrow));
        while self.books.borrow().is_filling() {
            let due = news.borrow_and_update().due();
            if due.is_empty() {
                let _ = tokio::time::timeout(REVIEW_INTERVAL, news.changed()).await;
            } else {
                let _ = try_join_all(due.into_iter().map(|batch| self.fetch(batch))).await;
            }
            self.books.send_if_modified(|books| books.review());
        }
        drop(borrowings);
        process.inbox.wake();
        let (local, task) = (process.local.clone(), self.id.task);
        off_the_loop(process, move || local.note_arrivals(task)).await;
    }

    /// Fails if the files are to be asked for anew, and does not return if one is lost.
    async fn fetch(&self, (part, files): Batch) -> Result<(), ()> {
        let (process, (origin, tick)) = (&self.process, part.origin());
        let transfer = process.pending_metrics.with(|it| it.begin(self.id.task, Work::Download));
        let _tally = Tally(process, &transfer);
        let missing = || Vec::from_iter(files.iter().filter(|file| !file.is_here()).cloned());
        let fetch = || part.fetch_behind(&process.stored_files, missing(), &transfer);
        let id = SnapshotId { tick, task: origin, ..self.id };
        let Err(reason) = download(process, id, "download a checkpoint", fetch).await else { return Ok(()) };
        // Its primary may yet send the file.
        drop(self.books.subscribe().wait_for(|books| !books.is_copying).await);
        // Once a later part has taken a file over, this one's object may be pruned.
        let is_last_hope = |file: &_| self.books.borrow().part_of(file).is_some_and(|it| it.origin().1 == tick);
        if missing().is_empty() || !missing().iter().all(|file| is_last_hope(file)) {
            return Err(());
        }
        self.give_up(reason);
        std::future::pending().await
    }

    /// `reason` has the number of the task whose part it is, which for an heir may be another.
    fn give_up(&self, reason: Halt) {
        let (role, restored_from) = {
            let books = self.books.borrow();
            (books.role, books.restored_from.clone())
        };
        // The task may have other copies that are whole, so this is no reason to stop the job.
        let Some(former_job) = restored_from else { die(reason) };
        let checkpointed = *self.process.checkpointed.borrow();
        let reason = match checkpointed.is_former(checkpointed.complete) {
            true => reason_to_halt(&former_job, reason),
            false => Halt { cause: tarn_protocol::Cause::Unrestorable(role.task), ..reason },
        };
        self.process.inbox.post(Note::Halt(role, reason));
    }
}
