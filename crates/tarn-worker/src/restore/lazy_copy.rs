//! A replica of a large state starts before it has the files that a checkpoint has too, and leaves those to its [keeper](super::keeper).
//!
//! It first reads only those files' tails. A standby needs no more. A primary, restored or promoted, reads each row that it
//! needs from [elsewhere](tarn_state::StoredFiles) while the rest is downloaded behind those reads.

use crate::Process;
use tarn_state::{Segment, Snapshot, StoredPart};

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
