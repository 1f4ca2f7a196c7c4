//! A replica of a large state starts before it has the files that a checkpoint has too.
//!
//! It first reads only those files' tails. A standby needs no more. A primary, restored or promoted, reads each row that it
//! needs from [elsewhere](tarn_state::StoredFiles) while it downloads the rest behind those reads.

use crate::Process;
use crate::checkpoint::store_io::off_the_loop;
use crate::lending::Borrowing;
use crate::restore::loading::{Tally, download};
use std::collections::HashSet;
use std::sync::Arc;
use tarn_protocol::{Halt, TaskId};
use tarn_runtime::status::Work;
use tarn_state::{Name, Segment, Snapshot, SnapshotId, StoredPart};

/// A snapshot's missing files are served for as long as this lasts.
pub(crate) struct LazyCopy {
    pub part: Arc<StoredPart>,
    snapshot: Snapshot,
    /// Whether it was restored, and not copied to a standby.
    is_primary: bool,
    _borrowing: Borrowing,
}

/// Whether to start without those of the missing files that `are_stored`. A standby whose rows fit in memory had better load
/// them first, but the whole job waits for a primary.
pub(crate) fn is_worthwhile(
    process: &Process,
    snapshot: &Snapshot,
    is_primary: bool,
    are_stored: impl Fn(&Segment) -> bool,
) -> bool {
    let stored = snapshot.view().missing().into_iter().filter(|file| are_stored(file));
    !process.local.was_marked
        && stored.map(|file| file.info().size_bytes).sum::<u64>() > process.job.awaited_copy_bytes()
        && (is_primary || !process.pool.has_room_for(snapshot.list().row_bytes() as usize))
}

/// Whether a file must come before the start. A state reads every file's tail as it opens, and a run of patches is all tail.
pub(super) fn is_awaited(part: &StoredPart, file: &Segment) -> bool {
    !part.stores(file) || file.info().tail().start < file.info().size_bytes / 2
}

impl LazyCopy {
    /// Gives `None` if it is better to wait for the files.
    pub fn begin(
        process: &Arc<Process>,
        task: TaskId,
        part: &Arc<StoredPart>,
        snapshot: &Snapshot,
        is_primary: bool,
    ) -> Option<LazyCopy> {
        is_worthwhile(process, snapshot, is_primary, |file| part.stores(file)).then(|| {
            process.stored_files.add(part);
            let lent = snapshot.view().missing().into_iter().filter(|file| !is_awaited(part, file));
            let borrowing = Borrowing::begin(process, task, part, lent);
            LazyCopy { part: part.clone(), snapshot: snapshot.clone(), is_primary, _borrowing: borrowing }
        })
    }

    /// See [`is_awaited`].
    pub fn awaits(&self, file: &Segment) -> bool {
        is_awaited(&self.part, file)
    }

    /// Downloads the rest, and keeps it as the local copy `id`. An error means that a file which the state has is lost.
    pub async fn fill(self, process: &Arc<Process>, id: SnapshotId) -> Result<(), Halt> {
        let transfer = process.pending_metrics.with(|it| it.begin(id.task, Work::Download));
        let (_tally, mut wanted) = (Tally(process, &transfer), self.snapshot.view().missing());
        loop {
            let missing = || wanted.iter().filter(|file| !file.is_here()).cloned().collect();
            let fetch = || self.part.fetch_behind(&process.stored_files, missing(), &transfer);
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
        off_the_loop(process, move || local.keep_durably(id, self.is_primary, &self.snapshot)).await;
        Ok(())
    }
}
