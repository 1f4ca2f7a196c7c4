//! Parts that consist of the last checkpoint's files and the rows that have changed since.

use super::layout::{Contents, Part, fresh_file_name};
use super::upload::INLINE_BYTES_MAX;
use super::{Checkpoints, blocking, unavailable};
use crate::Chore;
use crate::error::{Error, Result};
use crate::key_log::KeysSince;
use crate::pool::Pool;
use crate::snapshot::listing::Listed;
use crate::snapshot::{Snapshot, delta};
use object_store::ObjectStoreExt;
use std::sync::atomic::Ordering::Relaxed;
use tarn_protocol::{TaskId, Tick};
use tokio::sync::mpsc;

/// A chain sends the changed rows twice, now and later in the state's own files. So it is used only if the files that
/// the store lacks are this many times as large.
const SAVING_MIN: u64 = 2;
/// Once the store has caught up, those are an interval's ordinary compactions, unless they are as large as this.
const CAUGHT_UP_SAVING_MIN: u64 = 8;
/// How many checkpoints may add to one chain.
const LINKS_MAX: usize = 64;

/// Whether it is better to send the changed rows than the files that the store lacks.
pub(super) fn is_worthwhile(changed_bytes: u64, unsent_bytes: u64, has_caught_up: bool) -> bool {
    changed_bytes < unsent_bytes / if has_caught_up { CAUGHT_UP_SAVING_MIN } else { SAVING_MIN }
}

/// The number of the link to add to `base`, or `None` if that chain is long enough.
///
/// A chain's deltas are never larger than the state, so a restore at most doubles, whatever keeps it from being replaced.
pub(super) fn next_link(base: &Part, snapshot: &Snapshot, changed_bytes: u64) -> Option<usize> {
    let deltas = base.files.iter().filter_map(|(listed, _)| Some((delta::link_of(&listed.name)?, listed.size_bytes)));
    let (links, delta_bytes) = deltas
        .fold((0, changed_bytes), |(links, sum), (link, size_bytes)| (link.max(links), sum.saturating_add(size_bytes)));
    (links < LINKS_MAX && delta_bytes <= snapshot.size_bytes()).then_some(links + 1)
}

impl Checkpoints {
    /// Stores the snapshot's rows for `keys`, as deltas. They go from memory, and are never on this disk.
    pub(super) async fn upload_deltas(
        &self,
        (task, tick): (TaskId, Tick),
        link: usize,
        snapshot: &Snapshot,
        pool: &Pool,
        keys: KeysSince,
    ) -> Result<Vec<(Listed, Contents)>> {
        let (snapshot, pool, (sender, mut deltas)) = (snapshot.clone(), pool.clone(), mpsc::channel(1));
        let pass_on = move |delta| sender.blocking_send(delta).map_err(|_| Error::Abandoned);
        let reading = blocking(move || snapshot.read_deltas(&pool, &keys, pass_on));
        let sending = async move {
            let mut files = Vec::new();
            while let Some(rows) = deltas.recv().await {
                let listed = Listed::of_bytes(&delta::name(link, files.len()), &rows);
                if listed.size_bytes <= INLINE_BYTES_MAX {
                    files.push((listed, Contents::Inline(rows.into())));
                    continue;
                }
                self.slack.admit_bytes(Chore::Checkpoint, listed.size_bytes).await;
                let name = fresh_file_name(task, tick);
                self.store.put(&self.file_path(&name), rows.into()).await.map_err(unavailable)?;
                self.uploaded.awaited_bytes.fetch_add(listed.size_bytes, Relaxed);
                files.push((listed, Contents::Object(name)));
            }
            Ok(files)
        };
        tokio::try_join!(sending, reading).map(|(files, ())| files)
    }
}
