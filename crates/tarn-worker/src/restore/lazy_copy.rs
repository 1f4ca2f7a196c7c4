//! A new standby of a large state joins before it has the files that a checkpoint has too.
//!
//! It reads only those files' indexes from the object store, and never a row. If it is promoted meanwhile, it downloads the rest
//! and takes no step until then, since a step cannot say beforehand which rows it will read. That takeover is slow, and needs
//! the store. But without the standby, the same failure would mean the same download and a rollback.

use crate::Process;
use crate::checkpoint::store_io::off_the_loop;
use crate::lending::Borrowing;
use crate::restore::loading::{Tally, download};
use std::collections::HashSet;
use std::sync::Arc;
use tarn_runtime::status::Work;
use tarn_state::{Name, Segment, Snapshot, SnapshotId, StoredPart};

/// A copy that takes no longer at the rebuild rate is waited for.
const AWAITED_SECONDS: u64 = 2;

/// A snapshot's missing files are served for as long as this lasts.
pub(crate) struct LazyCopy {
    part: Arc<StoredPart>,
    snapshot: Snapshot,
    _borrowing: Borrowing,
}

/// Whether to start without those of the missing files that `are_stored`. Rows that fit in memory are better loaded first.
pub(crate) fn is_worthwhile(process: &Process, snapshot: &Snapshot, are_stored: impl Fn(&Segment) -> bool) -> bool {
    let stored = snapshot.view().missing().into_iter().filter(|file| are_stored(file));
    let awaited_bytes = AWAITED_SECONDS.saturating_mul(process.job.settings.rebuild_bytes_per_second);
    !process.local.was_marked
        && stored.map(|file| file.info().size_bytes).sum::<u64>() > awaited_bytes
        && !process.pool.has_room_for(snapshot.list().row_bytes() as usize)
}

fn is_mostly_rows(file: &Segment) -> bool {
    file.info().tail().start >= file.info().size_bytes / 2
}

impl LazyCopy {
    /// Gives `None` if it is better to wait for the files.
    pub fn begin(process: &Arc<Process>, part: &Arc<StoredPart>, snapshot: &Snapshot) -> Option<LazyCopy> {
        is_worthwhile(process, snapshot, |file| part.stores(file)).then(|| {
            process.stored_files.add(part);
            let borrowing =
                Borrowing::begin(process, part, snapshot.view().missing().into_iter().filter(|it| is_mostly_rows(it)));
            LazyCopy { part: part.clone(), snapshot: snapshot.clone(), _borrowing: borrowing }
        })
    }

    /// Whether a file must come before the start. A state reads every file's tail as it opens, and a run of patches is all tail.
    pub fn awaits(&self, file: &Segment) -> bool {
        !self.part.stores(file) || !is_mostly_rows(file)
    }

    /// Downloads the rest, and keeps it as the local copy `id`. An error means that a file which the state has is lost.
    pub async fn fill(self, process: &Arc<Process>, id: SnapshotId) -> Result<(), String> {
        let transfer = process.pending_metrics.lock().begin(id.task, Work::Download);
        let (_tally, mut wanted) = (Tally(process, &transfer), self.snapshot.view().missing());
        loop {
            let fetch = || self.part.fetch(wanted.iter().filter(|file| !file.is_here()).cloned().collect(), &transfer);
            let Err(reason) = download(process, id, "download a checkpoint", fetch).await else { break };
            // A file that a later checkpoint does without may have been pruned.
            let (latest, count) = (process.local.latest(id.task).ok_or_else(|| reason.clone())?, wanted.len());
            let names: HashSet<Name> = latest.list().files().into_iter().map(|file| file.name).collect();
            wanted.retain(|file| names.contains(&file.info().name));
            if wanted.len() == count {
                return Err(reason);
            }
        }
        process.inbox.wake();
        let local = process.local.clone();
        off_the_loop(process, move || local.keep_durably(id, false, &self.snapshot)).await;
        Ok(())
    }
}
