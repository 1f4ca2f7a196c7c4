//! Writing a task's part, and those of its files that the store lacks.

use super::layout::{Contents, FILES, Part, fresh_file_name};
use super::{Checkpoints, PIECE_BYTES, TRANSFERS_MAX, blocking, pieces, unavailable};
use crate::disk::{BulkWriter, Disk};
use crate::error::{At, Error, Result};
use crate::pace::Pace;
use crate::sealed::seal;
use crate::snapshot::listing::Listed;
use crate::snapshot::{Snapshot, SnapshotFile};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{MultipartUpload, ObjectStoreExt};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::{Role, Tick};
use tokio::sync::Mutex;
use tokio::time::sleep_until;

/// Files up to this size go in the part itself, so that a small task's checkpoint is one request.
const INLINE_BYTES_MAX: u64 = 16 << 10;

/// The objects that have held one file. Locked while another is made, so that a file has one object in an incarnation.
#[derive(Clone, Debug, Default)]
pub(crate) struct Copies(Arc<Mutex<Known>>);

#[derive(Debug, Default)]
struct Known {
    /// The object that each series of parts uses.
    shared: Vec<(Series, String)>,
    /// The newest object. It may have been pruned since, so it is only ever a source to copy from.
    latest: Option<ObjectPath>,
}

/// The parts that may share objects.
#[derive(Debug, PartialEq)]
struct Series {
    origin: Arc<str>,
    root: ObjectPath,
    primary: Role,
}

impl Known {
    fn object_of(&self, series: &Series) -> Option<&str> {
        self.shared.iter().find(|(other, _)| other == series).map(|(_, name)| name.as_str())
    }
}

impl Copies {
    /// For a file that came from `object`, if from any.
    pub fn downloaded_from(object: Option<String>) -> Copies {
        let latest = object.and_then(|object| ObjectPath::parse(object).ok());
        Copies(Arc::new(Mutex::new(Known { shared: Vec::new(), latest })))
    }
}

impl Checkpoints {
    /// Spreads each large upload over this long. Every task uploads at the same moment, and all at once they would take
    /// the disks and the network from the records.
    pub fn with_upload_time(self, upload_time: Duration) -> Checkpoints {
        Checkpoints { upload_time, ..self }
    }

    /// Stores `snapshot` and `meta` as the task's part of checkpoint `tick`, durably. Files that the store already
    /// has are not sent again, so it is safe and cheap to repeat after a failure.
    ///
    /// All of one primary's snapshots must come from one state, with later snapshots at later ticks.
    pub async fn upload(&self, primary: Role, tick: Tick, snapshot: &Snapshot, meta: Bytes) -> Result<()> {
        let mut new_bytes = 0;
        for file in snapshot.files() {
            let is_stored = file.copies.0.lock().await.object_of(&self.series_of(primary)).is_some();
            new_bytes += if is_stored { 0 } else { file.listed.size_bytes };
        }
        let (files, rate) = (snapshot.files().iter(), &Rate::new(new_bytes, self.upload_time));
        let uploads: Vec<_> = files.map(|file| self.upload_file(primary, tick, snapshot, file, rate)).collect();
        let files = stream::iter(uploads).buffer_unordered(TRANSFERS_MAX).try_collect().await?;
        let part = seal(&Part { task: primary.task, tick, meta, files });
        self.store.put(&self.part_path(primary.task, tick), part.into()).await.map_err(unavailable)?;
        Ok(())
    }

    fn series_of(&self, primary: Role) -> Series {
        Series { origin: self.origin.clone(), root: self.root.clone(), primary }
    }

    async fn upload_file(
        &self,
        primary: Role,
        tick: Tick,
        snapshot: &Snapshot,
        file: &SnapshotFile,
        rate: &Rate,
    ) -> Result<(Listed, Contents)> {
        let (listed, path) = (file.listed.clone(), snapshot.path_of(file));
        if listed.size_bytes <= INLINE_BYTES_MAX {
            return Ok((listed.clone(), Contents::Inline(read_whole(listed, path).await?)));
        }
        let (series, mut known) = (self.series_of(primary), file.copies.0.lock().await);
        if let Some(name) = known.object_of(&series) {
            return Ok((listed, Contents::Object(name.to_owned())));
        }
        rate.wait_to_send(listed.size_bytes.min(PIECE_BYTES)).await;
        let _turn = self.uploads.acquire().await;
        let name = fresh_file_name(primary.task, tick);
        let object = self.file_path(&name);
        let copied = match &known.latest {
            Some(source) => self.store.copy(source, &object).await.is_ok(),
            None => false,
        };
        match &self.folder {
            _ if copied => {}
            Some(folder) => {
                let (disk, listed, to) = (snapshot.disk.clone(), listed.clone(), folder.join(FILES).join(&name));
                rate.wait_to_send(listed.size_bytes.saturating_sub(PIECE_BYTES)).await;
                blocking(move || copy_file(&disk, &listed, &path, &to)).await?;
            }
            None => self.send_file(&snapshot.disk, &listed, path, &object, rate).await?,
        }
        known.shared.push((series, name.clone()));
        known.latest = Some(object);
        Ok((listed, Contents::Object(name)))
    }

    async fn send_file(
        &self,
        disk: &Arc<Disk>,
        listed: &Listed,
        path: PathBuf,
        object: &ObjectPath,
        rate: &Rate,
    ) -> Result<()> {
        let _room = self.upload_memory.acquire_many(listed.size_bytes.min(PIECE_BYTES) as u32).await;
        let mut checksum = 0;
        let mut read = async |range: Range<u64>| {
            let (disk, from, is_last) = (disk.clone(), path.clone(), range.end == listed.size_bytes);
            let piece;
            (piece, checksum) = blocking(move || read_piece(&disk, &from, range, checksum).at(&from)).await?;
            if is_last && checksum != listed.checksum { Err(Error::corrupt(&path)) } else { Ok(piece) }
        };
        if listed.size_bytes <= PIECE_BYTES {
            let bytes = read(0..listed.size_bytes).await?;
            return self.store.put(object, bytes.into()).await.map(drop).map_err(unavailable);
        }
        let mut upload = Unfinished(Some(self.store.put_multipart(object).await.map_err(unavailable)?));
        for range in pieces(listed.size_bytes) {
            if range.start > 0 {
                rate.wait_to_send(range.end - range.start).await;
            }
            let piece = read(range).await?;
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

/// For a store that is a folder, which would itself sync a file only once all of it was in the page cache. A copy that
/// is broken off is in no part, and so is pruned like any other file that is not used.
fn copy_file(disk: &Disk, listed: &Listed, from: &Path, to: &Path) -> Result<()> {
    let failed = |error: io::Error| Error::Unavailable(format!("cannot write {}: {error}", to.display()));
    let folder = to.parent().expect("files have a folder of their own");
    let mut copy = fs::create_dir_all(folder).and_then(|()| BulkWriter::create(to)).map_err(failed)?;
    let copied = listed.forward(disk, from, |piece| copy.write_all(piece).map_err(failed));
    // The folder above is synced as the part is written.
    let sync = |()| copy.file.sync_all().and_then(|()| File::open(folder)?.sync_all()).map_err(failed);
    copied.and_then(sync).inspect_err(|_| drop(fs::remove_file(to)))
}

/// The rate of one upload.
struct Rate(parking_lot::Mutex<Pace>);

impl Rate {
    /// Anything this slow disturbs nobody, so a small upload is not drawn out.
    const BYTES_PER_SECOND_MIN: f64 = 2e6;
    /// A new primary must send gigabytes, and records and heartbeats would queue behind them on the network.
    const BYTES_PER_SECOND_MAX: f64 = 80e6;

    fn new(size_bytes: u64, time: Duration) -> Rate {
        let wanted = size_bytes as f64 / time.as_secs_f64();
        let rate = wanted.clamp(Rate::BYTES_PER_SECOND_MIN, Rate::BYTES_PER_SECOND_MAX);
        Rate(Pace::new(if time.is_zero() { f64::INFINITY } else { rate }, Duration::MAX).into())
    }

    async fn wait_to_send(&self, size_bytes: u64) {
        let start = self.0.lock().pay(size_bytes);
        sleep_until(start.into()).await;
    }
}

async fn read_whole(listed: Listed, path: PathBuf) -> Result<Bytes> {
    blocking(move || listed.read(&path).map(Bytes::from)).await
}

/// Aborts a multipart upload that fails or is cancelled, since S3 would keep its pieces, unlisted, for ever.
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
