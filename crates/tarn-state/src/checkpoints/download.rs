//! Fetching a task's part into a folder.

use super::layout::Contents;
use super::{Checkpoints, TRANSFERS_MAX, blocking, pieces};
use crate::error::{At, Result};
use crate::snapshot::listing::{self, Listed};
use crate::{Transfer, folder};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use tarn_protocol::{TaskId, Tick};

impl Checkpoints {
    /// Only the meta of the task's part of checkpoint `tick`.
    pub async fn meta(&self, task: TaskId, tick: Tick) -> Result<Bytes> {
        Ok(self.read_part(task, tick).await?.meta)
    }

    /// Fetches and checks the task's part of checkpoint `tick`, and returns its meta. The snapshot replaces whatever
    /// was in `dir`, ready for [`State::open`](crate::State::open).
    pub async fn download(&self, task: TaskId, tick: Tick, dir: &Path) -> Result<Bytes> {
        self.download_watched(task, tick, dir, &Transfer::default()).await
    }

    /// As [`download`](Checkpoints::download), and keeps `transfer` up to date.
    pub async fn download_watched(&self, task: TaskId, tick: Tick, dir: &Path, transfer: &Transfer) -> Result<Bytes> {
        let part = self.read_part(task, tick).await?;
        transfer.begin(part.files.iter().map(|(listed, _)| listed.size_bytes).fold(0, u64::saturating_add));
        let owned_dir = dir.to_owned();
        blocking(move || folder::create_empty(&owned_dir)).await?;
        let files = part.files.into_iter();
        let downloads: Vec<_> =
            files.map(|(listed, contents)| self.download_file(listed, contents, dir, transfer)).collect();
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
                blocking(move || fs::write(&path, bytes).at(&path)).await?;
                Ok((listed, None))
            }
            Contents::Object(name) => {
                let object = self.file_path(&name);
                self.fetch(&object, &listed, path, transfer).await?;
                Ok((listed, Some(object.into())))
            }
        }
    }

    async fn fetch(&self, object: &ObjectPath, listed: &Listed, path: PathBuf, transfer: &Transfer) -> Result<()> {
        let _turn = self.downloads.acquire().await;
        // Asking past the end of a truncated object would look like a passing failure of the store.
        let size_bytes = self.store.head(object).await.map_err(|error| self.unreadable(object, error))?.size;
        if size_bytes != listed.size_bytes {
            return Err(self.damaged(object, format!("has {size_bytes} bytes instead of {}", listed.size_bytes)));
        }
        let (mut file, mut checksum) = (File::create(&path).at(&path)?, 0);
        for range in pieces(size_bytes) {
            let piece = self.store.get_range(object, range).await.map_err(|error| self.unreadable(object, error))?;
            transfer.advance(piece.len());
            let path = path.clone();
            (file, checksum) = blocking(move || {
                file.write_all(&piece).at(&path)?;
                Ok((file, crc32c::crc32c_append(checksum, &piece)))
            })
            .await?;
        }
        if checksum == listed.checksum { Ok(()) } else { Err(self.damaged(object, "does not match its checksum")) }
    }
}
