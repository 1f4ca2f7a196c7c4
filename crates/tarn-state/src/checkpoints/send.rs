//! Sending one file to the store, in the time that is spare.

use super::layout::FILES;
use super::{Checkpoints, PIECE_BYTES, Scrub, blocking, unavailable};
use crate::error::{Error, Result};
use crate::folder::random_word;
use crate::transfer::FileReader;
use crate::{Chore, Segment};
use bytes::Bytes;
use object_store::path::Path as ObjectPath;
use object_store::{MultipartUpload, ObjectStoreExt};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tarn_segments::WriteBack;

/// Pages that wait to be written cannot be reclaimed, so a worker that is short of memory would stall on them.
const UNWRITTEN_BYTES_MAX: u64 = 1 << 20;

/// Apart from the worker's own disk, whose syncs must go on if a store that is a shared folder hangs.
static FOLDER_DISK: WriteBack = WriteBack::new();

impl Checkpoints {
    /// Makes the object of this `name` hold the file.
    pub(super) async fn send(&self, file: Arc<Segment>, name: &str, scrub: &Scrub) -> Result<()> {
        let (object, size_bytes, file) = (self.file_path(name), file.info().size_bytes, FileReader::new(file));
        let tag = match &self.folder {
            Some(folder) => {
                let (to, slack) = (folder.join(FILES).join(name), self.slack.clone());
                let _turn = self.uploads.acquire().await;
                blocking(move || slack.run(Chore::Checkpoint, || copy_file(file, &to))).await?;
                self.uploaded_bytes.fetch_add(size_bytes, Relaxed);
                self.store.head(&object).await.map_err(unavailable)?.e_tag
            }
            None => self.put_file(file, &object).await?,
        };
        scrub.note_written(name, tag);
        Ok(())
    }

    /// Gives the object's tag.
    async fn put_file(&self, mut file: FileReader, object: &ObjectPath) -> Result<Option<String>> {
        let _turn = self.uploads.acquire().await;
        if file.left_bytes() <= PIECE_BYTES {
            let (bytes, _room) = self.read_piece(&mut file).await?;
            return Ok(self.store.put(object, bytes.into()).await.map_err(unavailable)?.e_tag);
        }
        let mut upload = Unfinished(Some(self.store.put_multipart(object).await.map_err(unavailable)?));
        while file.left_bytes() > 0 {
            let (piece, _room) = self.read_piece(&mut file).await?;
            upload.get().put_part(piece.into()).await.map_err(unavailable)?;
        }
        let written = upload.get().complete().await.map_err(unavailable)?;
        upload.0 = None;
        Ok(written.e_tag)
    }

    /// Memory is held for a piece at a time, so that a slow file keeps no other waiting.
    async fn read_piece(&self, file: &mut FileReader) -> Result<(Bytes, impl Sized + use<'_>)> {
        let (size_bytes, mut reader) = (file.left_bytes().min(PIECE_BYTES), file.clone());
        self.slack.admit_bytes(Chore::Checkpoint, size_bytes).await;
        let room = self.upload_memory.acquire_many(size_bytes as u32).await;
        self.uploaded_bytes.fetch_add(size_bytes, Relaxed);
        let piece;
        (piece, *file) = blocking(move || Ok((reader.read(size_bytes)?, reader))).await?;
        Ok((piece, room))
    }
}

/// For a store that is a folder, which would itself sync a file only once all of it was in the page cache. The copy is
/// staged as the store's own are, since an earlier try may still be running.
fn copy_file(file: FileReader, to: &Path) -> Result<()> {
    let failed = |error: io::Error| Error::Unavailable(format!("cannot write {}: {error}", to.display()));
    let folder = to.parent().expect("files have a folder of their own");
    let staged = PathBuf::from(format!("{}#{}", to.display(), random_word()));
    let (mut copy, mut unwritten) =
        (fs::create_dir_all(folder).and_then(|()| File::create(&staged)).map_err(failed)?, 0..0);
    let copied = file.forward(|piece| {
        copy.write_all(piece).map_err(failed)?;
        unwritten.end += piece.len() as u64;
        if unwritten.end - unwritten.start >= UNWRITTEN_BYTES_MAX {
            FOLDER_DISK.write(&copy, unwritten.clone()).map_err(failed)?;
            unwritten.start = unwritten.end;
        }
        Ok(())
    });
    // The job's own folder is synced as the part is written.
    let sync_folders = || folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all());
    let publish = || copy.sync_all().and_then(|()| fs::rename(&staged, to)).and_then(|()| sync_folders());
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
