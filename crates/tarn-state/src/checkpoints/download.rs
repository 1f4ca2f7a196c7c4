//! Fetching a task's part into a folder: several files at once, and several ranges of each.
//!
//! A file is written in order, so whatever a download that was broken off has left of it is its beginning. The next
//! goes on from there, and the file's checksum shows whether that was sound.

use super::layout::Contents;
use super::{Checkpoints, PIECE_BYTES, TRANSFERS_MAX, blocking};
use crate::Transfer;
use crate::error::{At, Error, Result};
use crate::snapshot::listing::{self, Listed};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;
use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tarn_protocol::{TaskId, Tick};

impl Checkpoints {
    /// Only the meta of the task's part of checkpoint `tick`.
    pub async fn meta(&self, task: TaskId, tick: Tick) -> Result<Bytes> {
        Ok(self.read_part(task, tick).await?.meta)
    }

    /// Fetches and checks the task's part of checkpoint `tick`, and returns its meta. The snapshot replaces whatever
    /// was in `dir`, ready for [`State::open`](crate::State::open). What is there of it already is not fetched again.
    pub async fn download(&self, task: TaskId, tick: Tick, dir: &Path) -> Result<Bytes> {
        self.download_watched(task, tick, dir, &Transfer::default()).await
    }

    /// As [`download`](Checkpoints::download), and keeps `transfer` up to date.
    pub async fn download_watched(&self, task: TaskId, tick: Tick, dir: &Path, transfer: &Transfer) -> Result<Bytes> {
        let part = self.read_part(task, tick).await?;
        transfer.begin(part.files.iter().map(|(listed, _)| listed.size_bytes).fold(0, u64::saturating_add));
        let (owned_dir, names) = (dir.to_owned(), part.files.iter().map(|(listed, _)| listed.name.clone()).collect());
        blocking(move || remove_all_but(&owned_dir, names).at(&owned_dir)).await?;
        let (files, store) = (part.files.into_iter(), self.patiently());
        let downloads: Vec<_> =
            files.map(|(listed, contents)| store.download_file(listed, contents, dir, transfer)).collect();
        let listing = stream::iter(downloads).buffer_unordered(TRANSFERS_MAX).try_collect().await?;
        let owned_dir = dir.to_owned();
        blocking(move || listing::write(&owned_dir, &listing)).await?;
        Ok(part.meta)
    }

    async fn download_file(
        &self,
        listed: Listed,
        contents: Contents,
        dir: &Path,
        transfer: &Transfer,
    ) -> Result<(Listed, Option<String>)> {
        let path = dir.join(&listed.name);
        match contents {
            Contents::Inline(bytes) => {
                transfer.advance(bytes.len());
                transfer.downloaded_bytes.fetch_add(bytes.len() as u64, Relaxed);
                let write = move |file: File| file.write_all_at(&bytes, 0).and_then(|()| file.sync_data());
                blocking(move || File::create(&path).and_then(write).at(&path)).await?;
                Ok((listed, None))
            }
            Contents::Object(name) => {
                let object = self.file_path(&name);
                self.fetch(&object, &listed, &path, transfer).await?;
                Ok((listed, Some(object.into())))
            }
        }
    }

    async fn fetch(&self, object: &ObjectPath, listed: &Listed, path: &Path, transfer: &Transfer) -> Result<()> {
        let (owned_path, size_bytes) = (path.to_owned(), listed.size_bytes);
        let (file, kept_bytes, kept_checksum) = blocking(move || open_to_go_on(&owned_path, size_bytes)).await?;
        transfer.advance(kept_bytes as usize);
        if kept_bytes < size_bytes || kept_checksum != listed.checksum {
            // Asking past the end of a truncated object would look like a passing failure of the store.
            self.find(object, size_bytes).await?;
        }
        let mut checksum = self.append(object, &file, path, kept_bytes..size_bytes, kept_checksum, transfer).await?;
        if checksum != listed.checksum && kept_bytes > 0 {
            transfer.done_bytes.fetch_sub(size_bytes, Relaxed);
            checksum = self.append(object, &file, path, 0..size_bytes, 0, transfer).await?;
        }
        if checksum != listed.checksum {
            return Err(self.damaged(object, "does not match its checksum"));
        }
        let path = path.to_owned();
        blocking(move || file.sync_data().at(&path)).await
    }

    /// Copies a stretch of an object to the same place in `file`, and carries `checksum` on past it.
    async fn append(
        &self,
        object: &ObjectPath,
        file: &Arc<File>,
        path: &Path,
        stretch: Range<u64>,
        mut checksum: u32,
        transfer: &Transfer,
    ) -> Result<u32> {
        let end = stretch.end;
        // Turns are given in the order in which they were asked for, so no piece waits for one that a later piece holds.
        let get = |start: u64| async move {
            let turn = self.downloads.acquire().await;
            let piece = self.store.get_range(object, start..end.min(start + PIECE_BYTES)).await;
            Ok::<_, Error>((start, piece.map_err(|error| self.unreadable(object, error))?, turn))
        };
        let mut pieces = stream::iter(stretch.step_by(PIECE_BYTES as usize)).map(get).buffered(TRANSFERS_MAX);
        while let Some((start, piece, _turn)) = pieces.try_next().await? {
            transfer.advance(piece.len());
            transfer.downloaded_bytes.fetch_add(piece.len() as u64, Relaxed);
            let (file, path) = (file.clone(), path.to_owned());
            let write = move || file.write_all_at(&piece, start).map(|()| crc32c::crc32c_append(checksum, &piece));
            checksum = blocking(move || write().at(&path)).await?;
        }
        Ok(checksum)
    }
}

/// Makes `dir` a folder that has no other files than those of `names`.
fn remove_all_but(dir: &Path, names: HashSet<String>) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else if !names.contains(&*entry.file_name().to_string_lossy()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Opens or makes a file that is to have `size_bytes`. Gives the length and the checksum of what it has already.
fn open_to_go_on(path: &Path, size_bytes: u64) -> Result<(Arc<File>, u64, u32)> {
    let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path).at(path)?;
    let kept_bytes = file.metadata().at(path)?.len().min(size_bytes);
    file.set_len(kept_bytes).at(path)?;
    let checksum = listing::pump(&mut file, kept_bytes, |error| Error::disk(path, error), |_| Ok(()))?;
    Ok((Arc::new(file), kept_bytes, checksum))
}
