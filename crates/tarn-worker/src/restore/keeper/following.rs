//! Moving a keeper on to each checkpoint that completes, so that the earlier ones can be pruned.

use super::Keeping;
use crate::checkpoint::store_io::off_the_loop;
use crate::inbox::Note;
use crate::restore::lazy_copy::is_awaited;
use crate::restore::loading::{Tally, download};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::{Halt, Tick};
use tarn_state::{Mark, Segment, SnapshotId, StoredPart, Transfer, View};
use tokio::time::{Instant, sleep};

/// How often it looks whether files have come, or its state has let go of them.
pub(super) const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A thin standby's state has switched by then, and shares the tails.
const TAILS_KEPT: Duration = Duration::from_secs(10);

impl Keeping {
    pub(super) async fn follow_checkpoints(&self) {
        let (mut news, mut completed) = (self.books.subscribe(), self.process.checkpointed.subscribe());
        let (mut followed, mut tails) = ((self.id.tick, None), None);
        loop {
            let complete = completed.borrow_and_update().complete;
            self.books.send_if_modified(|books| {
                books.note_complete(complete);
                books.review()
            });
            tails.take_if(|(_, loaded_at): &mut (View, Instant)| loaded_at.elapsed() >= TAILS_KEPT);
            let (next, oldest) = {
                let books = news.borrow_and_update();
                ((books.complete, books.marks.get(&books.complete).copied()), books.oldest_held())
            };
            let may_move_on = next.1.is_some() || oldest.is_some_and(|oldest| oldest < next.0);
            if may_move_on && next != followed {
                followed = next;
                let made_whole = async { drop(news.wait_for(|books| !books.is_thin).await) };
                tokio::select! {
                    loaded = self.follow(next) => tails = loaded,
                    () = made_whole, if next.1.is_some() => {}
                }
            } else {
                tokio::select! {
                    _ = news.changed() => {}
                    _ = completed.changed() => {}
                    () = sleep(REVIEW_INTERVAL), if oldest.is_some() || tails.is_some() => {}
                }
            }
        }
    }

    /// If it fails, the replica goes on with what it has until the next checkpoint.
    async fn follow(&self, (tick, mark): (Tick, Option<Mark>)) -> Option<(View, Instant)> {
        let followed = self.try_to_follow(SnapshotId { tick, ..self.id }, mark).await;
        let tell =
            |why: &Halt| tracing::warn!("a replica of task {} does without checkpoint {tick}: {why}", self.id.task);
        Some((followed.inspect_err(tell).ok()??, Instant::now()))
    }

    /// Only a thin standby has a mark. Even with none, the part takes over the files that it shares with earlier ones.
    async fn try_to_follow(&self, id: SnapshotId, mark: Option<Mark>) -> Result<Option<View>, Halt> {
        let (process, transfer, standby) = (&self.process, Transfer::default(), self.books.borrow().role);
        let _tally = Tally(process, &transfer);
        let part = Arc::new(download(process, id, "read a checkpoint", || self.store.part(id.task, id.tick)).await?);
        let Some(mark) = mark else { return self.hold(&part, &[]).map(|()| None) };
        let snapshot =
            download(process, id, "read a checkpoint", || part.snapshot(&process.local.folder, &transfer)).await?;
        let (local, found) = (process.local.clone(), snapshot.clone());
        off_the_loop(process, move || local.take_up(&found)).await;
        self.hold(&part, &snapshot.view().missing())?;
        let awaited = || snapshot.view().missing().into_iter().filter(|file| is_awaited(&part, file)).collect();
        download(process, id, "download a checkpoint", || part.fetch(awaited(), &transfer)).await?;
        // The threads that write all of the worker's states must not wait for the store, so they find the tails in memory.
        let (tails, memory_bytes) = (snapshot.view().unloaded(), process.pool.budget_bytes() as u64 / 2);
        let (local, kept) = (process.local.clone(), snapshot.clone());
        let load = move || tails.load(memory_bytes).map(|()| tails).inspect(|_| drop(local.keep(id, false, &kept)));
        let tails = off_the_loop(process, load).await.map_err(|error| error.to_string())?;
        process.inbox.post(Note::Followed(standby, mark, snapshot));
        Ok(Some(tails))
    }

    fn hold(&self, part: &Arc<StoredPart>, missing: &[Arc<Segment>]) -> Result<(), Halt> {
        let is_held = self.books.send_if_modified(|books| books.hold(&self.process.stored_files, part, missing));
        if is_held { Ok(()) } else { Err("a later one has completed".into()) }
    }
}
