//! Sending one file to the store, in the time that is spare.

use super::layout::FILES;
use super::scrub::Scrub;
use super::{Checkpoints, PIECE_BYTES, blocking, pieces, unavailable};
use crate::disk::{BulkWriter, Disk};
use crate::error::{At, Error, Result};
use crate::folder::random_word;
use crate::snapshot::listing::Listed;
use crate::snapshot::{Snapshot, SnapshotFile};
use crate::{Chore, Slack};
use object_store::path::Path as ObjectPath;
use object_store::{MultipartUpload, ObjectStoreExt};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::Semaphore;

/// What a file shares with others of its kind. Those that a checkpoint waits for never queue behind the rest.
#[derive(Clone, Copy)]
pub(super) struct Lane<'a> {
    pub slack: &'a Slack,
    pub chore: Chore,
    pub turns: &'a Semaphore,
    pub sent_bytes: &'a AtomicU64,
}

impl Checkpoints {
    /// Makes `object` hold the file, unless it does. The store copies an older object if it still has one.
    pub(super) async fn send(
        &self,
        snapshot: &Snapshot,
        file: &SnapshotFile,
        object: &ObjectPath,
        lane: Lane<'_>,
        scrub: &Scrub,
    ) -> Result<()> {
        let (listed, path) = (&file.listed, snapshot.path_of(file));
        if file.copies.stored().as_ref() == Some(object) {
            return Ok(());
        }
        lane.slack.admit_bytes(lane.chore, listed.size_bytes.min(PIECE_BYTES)).await;
        let _turns = (lane.turns.acquire().await, file.copies.await_turn_to_send().await);
        let is_copy = match &file.copies.stored() {
            Some(source) if source == object => return Ok(()),
            Some(source) => self.store.copy(source, object).await.is_ok(),
            None => false,
        };
        match &self.folder {
            _ if is_copy => {}
            Some(folder) => {
                let to = folder.join(FILES).join(object.filename().expect("a file's object has a name"));
                lane.slack.admit_bytes(lane.chore, listed.size_bytes.saturating_sub(PIECE_BYTES)).await;
                let (disk, owned) = (snapshot.disk.clone(), listed.clone());
                blocking(move || copy_file(&disk, &owned, &path, &to)).await?;
                lane.sent_bytes.fetch_add(listed.size_bytes, Relaxed);
            }
            None => self.put_file(&snapshot.disk, listed, path, object, lane).await?,
        }
        self.note_written(scrub, object).await?;
        file.copies.note_stored(object.clone());
        Ok(())
    }

    async fn put_file(
        &self,
        disk: &Arc<Disk>,
        listed: &Listed,
        path: PathBuf,
        object: &ObjectPath,
        lane: Lane<'_>,
    ) -> Result<()> {
        let mut checksum = 0;
        // Memory is held for a piece at a time, so that a slow file keeps no other waiting.
        let mut read = async |range: Range<u64>| {
            let room = self.upload_memory.acquire_many((range.end - range.start) as u32).await;
            lane.sent_bytes.fetch_add(range.end - range.start, Relaxed);
            let (disk, from, is_last) = (disk.clone(), path.clone(), range.end == listed.size_bytes);
            let piece;
            (piece, checksum) = blocking(move || read_piece(&disk, &from, range, checksum).at(&from)).await?;
            if is_last && checksum != listed.checksum { Err(Error::corrupt(&path)) } else { Ok((piece, room)) }
        };
        if listed.size_bytes <= PIECE_BYTES {
            let (bytes, _room) = read(0..listed.size_bytes).await?;
            return self.store.put(object, bytes.into()).await.map(drop).map_err(unavailable);
        }
        let mut upload = Unfinished(Some(self.store.put_multipart(object).await.map_err(unavailable)?));
        for range in pieces(listed.size_bytes) {
            if range.start > 0 {
                lane.slack.admit_bytes(lane.chore, range.end - range.start).await;
            }
            let (piece, _room) = read(range).await?;
            upload.get().put_part(piece.into()).await.map_err(unavailable)?;
        }
        upload.get().complete().await.map_err(unavailable)?;
        upload.0 = None;
        Ok(())
    }
}

/// Also carries the file's checksum on past it.
fn read_piece(disk: &Disk, path: &Path, range: Range<u64>, checksum: u32) -> io::Result<(Vec<u8>, u32)> {
    let (mut from, mut piece) = (disk.open(path)?, vec![0; (range.end - range.start) as usize]);
    from.file.seek(SeekFrom::Start(range.start))?;
    from.read_exact(&mut piece)?;
    let checksum = crc32c::crc32c_append(checksum, &piece);
    Ok((piece, checksum))
}

/// For a store that is a folder, which would itself sync a file only once all of it was in the page cache. The copy is
/// staged as the store's own are, since an earlier try may still be running.
fn copy_file(disk: &Disk, listed: &Listed, from: &Path, to: &Path) -> Result<()> {
    let failed = |error: io::Error| Error::Unavailable(format!("cannot write {}: {error}", to.display()));
    let folder = to.parent().expect("files have a folder of their own");
    let staged = PathBuf::from(format!("{}#{}", to.display(), random_word()));
    let mut copy = fs::create_dir_all(folder).and_then(|()| BulkWriter::create(&staged)).map_err(failed)?;
    let copied = listed.forward(disk, from, |piece| copy.write_all(piece).map_err(failed));
    // The folder above is synced as the part is written.
    let publish =
        || copy.file.sync_all().and_then(|()| fs::rename(&staged, to)).and_then(|()| File::open(folder)?.sync_all());
    copied.and_then(|()| publish().map_err(failed)).inspect_err(|_| drop(fs::remove_file(&staged)))
}

/// Aborts a multipart upload that fails or is cancelled, so that its pieces need not wait for a pruning.
struct Unfinished(Option<Box<dyn MultipartUpload>>);

impl Unfinished {
    fn get(&mut self) -> &mut dyn MultipartUpload {
        self.0.as_deref_mut().expect("the upload is unfinished")
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let (Some(mut upload), Ok(runtime)) = (self.0.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(async move { upload.abort().await });
        }
    }
}
