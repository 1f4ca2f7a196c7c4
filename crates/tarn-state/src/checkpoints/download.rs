//! Fetching the files of a task's part that a worker lacks: several at once, and several ranges of each.

use super::layout::{Contents, LIST_FILE, Listed, Part, home_of};
use super::{Checkpoints, LOOKS_MAX, TRANSFERS_MAX, blocking, pieces};
use crate::error::{At, Error, Result};
use crate::missing::Yielding;
use crate::{Folder, List, Segment, Snapshot, StoredFiles, Transfer};
use bytes::Bytes;
use futures::future::{OptionFuture, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tarn_protocol::{TaskId, Tick};
use tarn_segments::Name;
use tokio::sync::{Mutex, mpsc};

/// A task's part of a checkpoint, which has been read. Its files are still in the store.
pub struct StoredPart {
    store: Checkpoints,
    part: Part,
    /// Each file's place in the part.
    places: HashMap<String, usize>,
}

impl Checkpoints {
    /// Only the meta of the task's part of checkpoint `tick`.
    pub async fn meta(&self, task: TaskId, tick: Tick) -> Result<Bytes> {
        self.read_meta(&self.read_part(task, tick).await?).await
    }

    /// Reads the task's part of checkpoint `tick`.
    pub async fn part(&self, task: TaskId, tick: Tick) -> Result<StoredPart> {
        let part = self.read_part(task, tick).await?;
        self.note_read(task, tick);
        let places = part.files.iter().zip(0..).map(|((listed, _), place)| (listed.name.clone(), place)).collect();
        Ok(StoredPart { store: self.patiently(), part, places })
    }

    /// It is held while a file is being fetched.
    fn lock_of(&self, file: Name) -> Arc<Mutex<()>> {
        let mut locks = self.fetching.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        locks.entry(file).or_default().clone()
    }

    /// Gives the task's snapshot and meta as of checkpoint `tick`, and fetches the files that `folder` lacks.
    pub async fn download(&self, task: TaskId, tick: Tick, folder: &Folder) -> Result<(Snapshot, Bytes)> {
        let (part, transfer) = (self.part(task, tick).await?, Transfer::default());
        let snapshot = part.snapshot(folder, &transfer).await?;
        part.fetch(snapshot.view().missing(), &transfer).await?;
        Ok((snapshot, part.meta().await?))
    }
}

impl StoredPart {
    /// What was uploaded beside the snapshot.
    pub async fn meta(&self) -> Result<Bytes> {
        self.store.read_meta(&self.part).await
    }

    /// Whose part it is, and of which checkpoint.
    pub fn origin(&self) -> (TaskId, Tick) {
        (self.part.task, self.part.tick)
    }

    /// Whether it is of stored format 20 or earlier, and has its rows in RocksDB's tables.
    pub fn needs_rocksdb(&self) -> bool {
        self.file(crate::migrate::ROCKSDB_FILE).is_some()
    }

    /// Its snapshot, with whichever files `folder` has already.
    pub async fn snapshot(&self, folder: &Folder, transfer: &Transfer) -> Result<Snapshot> {
        let Some((_, Contents::Inline(list))) = self.file(LIST_FILE) else {
            return self.migrate(folder, transfer).await;
        };
        let list = postcard::from_bytes(list).ok().filter(|list: &List| list.check().is_ok());
        let (list, folder) = (list.ok_or_else(|| self.malformed("has a malformed list of files"))?, folder.clone());
        blocking(move || Snapshot::open(&folder, &list)).await
    }

    /// A part that has no list is of stored format 20 or earlier, and its rows are written anew.
    async fn migrate(&self, folder: &Folder, transfer: &Transfer) -> Result<Snapshot> {
        let parent = folder.path();
        let dir = fs::create_dir_all(parent).and_then(|()| tempfile::tempdir_in(parent)).at(parent)?;
        transfer.begin(self.part.files.iter().map(|(listed, _)| listed.size_bytes).fold(0, u64::saturating_add));
        let downloads = Vec::from_iter(self.part.files.iter().map(|file| {
            let path = dir.path().join(&file.0.name);
            async move {
                let output = (File::create(&path).at(&path)?, path);
                self.pour(file, output, |(file, path), piece| file.write_all(piece).at(path), transfer, None)
                    .await
                    .map(drop)
            }
        }));
        stream::iter(downloads).buffer_unordered(TRANSFERS_MAX).try_collect::<()>().await?;
        let folder = folder.clone();
        blocking(move || crate::migrate(&folder, dir.path())).await.map_err(|error| match error.unsoundness() {
            Some(reason) => self.malformed(&format!("matches its checksums, but cannot be opened: {reason}")),
            None => error,
        })
    }

    /// Writes all its objects again, from a disk that has its `snapshot` whole.
    pub async fn mend(&self, snapshot: &Snapshot) -> Result<()> {
        for file in snapshot.view().segments() {
            if let Some((_, Contents::Object(object))) = self.file(&file.info().name.to_string()) {
                self.store.holder_of(object).send(file, object, &super::Scrub::default()).await?;
            }
        }
        Ok(())
    }

    /// Whether it has an object for this file.
    pub fn stores(&self, file: &Segment) -> bool {
        self.has_object_of(file.info().name)
    }

    /// The number of the job's store that has a file's object. With one store, or no such object, it is 0.
    pub fn store_of(&self, file: Name) -> usize {
        let count = self.store.all_stores.len();
        self.object_of(file).and_then(|object| home_of(object, count)).filter(|store| *store < count).unwrap_or(0)
    }

    pub(crate) fn has_several_stores(&self) -> bool {
        self.store.all_stores.len() > 1
    }

    pub(crate) fn has_object_of(&self, file: Name) -> bool {
        self.object_of(file).is_some()
    }

    /// Fails unless the store has the objects of these files, at their full lengths.
    pub async fn find(&self, files: Vec<Arc<Segment>>) -> Result<()> {
        let objects = files.iter().filter_map(|file| Some((self.object_of(file.info().name)?, file.info().size_bytes)));
        let find = |(object, size_bytes)| self.store.find_object(object, size_bytes);
        stream::iter(Vec::from_iter(objects.map(find))).buffer_unordered(LOOKS_MAX).map_ok(drop).try_collect().await
    }

    /// Copies some of its files to the local disk, and keeps `transfer` up to date.
    pub async fn fetch(&self, files: Vec<Arc<Segment>>, transfer: &Transfer) -> Result<()> {
        self.fetch_files(files, transfer, None).await
    }

    /// The same for a replica that has started, whose `reads` of the files come first.
    pub async fn fetch_behind(&self, reads: &StoredFiles, files: Vec<Arc<Segment>>, transfer: &Transfer) -> Result<()> {
        self.fetch_files(files, transfer, Some(&Yielding::to(reads))).await
    }

    async fn fetch_files(
        &self,
        files: Vec<Arc<Segment>>,
        transfer: &Transfer,
        reads: Option<&Yielding<'_>>,
    ) -> Result<()> {
        transfer.begin(files.iter().map(|file| file.info().size_bytes).sum());
        let downloads = Vec::from_iter(files.into_iter().map(|file| self.fetch_file(file, transfer, reads)));
        stream::iter(downloads).buffer_unordered(TRANSFERS_MAX).try_collect().await
    }

    async fn fetch_file(&self, segment: Arc<Segment>, transfer: &Transfer, reads: Option<&Yielding<'_>>) -> Result<()> {
        if let Some(reads) = reads {
            reads.await_restores().await;
        }
        // Two heirs of one task share its files.
        let _fetching = self.store.lock_of(segment.info().name).lock_owned().await;
        if segment.is_here() {
            transfer.advance(segment.info().size_bytes as usize);
            return Ok(());
        }
        let wanted = Listed::of(&segment);
        let file = self.file(&wanted.name).filter(|(listed, _)| *listed == wanted);
        let file = file.ok_or_else(|| self.malformed(&format!("does not say where its file {} is", wanted.name)))?;
        let incoming = blocking(move || Ok(segment.receive()?)).await?;
        let incoming = self.pour(file, incoming, |incoming, piece| Ok(incoming.write(piece)?), transfer, reads).await?;
        blocking(move || Ok(incoming.finish()?)).await
    }

    /// Writes a file to `output` in order, and fails unless it was as listed.
    async fn pour<Output: Send + 'static>(
        &self,
        (listed, contents): &(Listed, Contents),
        mut output: Output,
        write: fn(&mut Output, &[u8]) -> Result<()>,
        transfer: &Transfer,
        reads: Option<&Yielding<'_>>,
    ) -> Result<Output> {
        let add = |mut output: Output, piece: Bytes, checksum| {
            transfer.advance(piece.len());
            transfer.downloaded_bytes.fetch_add(piece.len() as u64, Relaxed);
            blocking(move || write(&mut output, &piece).map(|()| (output, crc32c::crc32c_append(checksum, &piece))))
        };
        let name = match contents {
            Contents::Inline(bytes) => return Ok(add(output, bytes.clone(), 0).await?.0),
            Contents::Object(name) => name,
        };
        let store = &self.store.holder_of(name);
        let object = &store.file_path(name);
        // Asking past the end of a truncated object would look like a passing failure of the store.
        store.find(object, listed.size_bytes).await?;
        // Turns are given in the order in which they were asked for, so no piece waits for one that a later piece holds.
        let get = |range| async move {
            let turn = (OptionFuture::from(reads.map(Yielding::turn)).await, store.downloads.acquire().await);
            store.read_range(object, range).await.map(|piece| (piece, turn))
        };
        // A request advances only while it is polled, so the next pieces must not wait behind this one's writing. The turns
        // bound the queue.
        let (queue, mut arrived) = mpsc::unbounded_channel();
        let mut gets = stream::iter(pieces(listed.size_bytes)).map(get).buffered(TRANSFERS_MAX);
        let receiving = async move {
            while let Some(piece) = gets.try_next().await? {
                drop(queue.send(piece));
            }
            Ok::<(), Error>(())
        };
        let writing = async {
            let mut checksum = 0;
            while let Some((piece, _turn)) = arrived.recv().await {
                (output, checksum) = add(output, piece, checksum).await?;
            }
            Ok((output, checksum))
        };
        let ((), (output, checksum)) = try_join(receiving, writing).await?;
        if checksum == listed.checksum { Ok(output) } else { Err(store.damaged(object, "does not match its checksum")) }
    }

    /// Reads some bytes of a file, unchecked, if it has an object for that file.
    pub(crate) fn read(&self, name: Name, range: Range<u64>) -> Option<impl Future<Output = Result<Bytes>> + use<>> {
        let (object, store) = (self.object_name(name)?, self.store.clone());
        Some(async move { store.read_object(&object, range).await })
    }

    pub(super) fn object_of(&self, name: Name) -> Option<&str> {
        if let (_, Contents::Object(object)) = self.file(&name.to_string())? { Some(object) } else { None }
    }

    fn file(&self, name: &str) -> Option<&(Listed, Contents)> {
        self.places.get(name).map(|place| &self.part.files[*place])
    }

    fn malformed(&self, reason: &str) -> Error {
        self.store.damaged(&self.store.part_path(self.part.task, self.part.tick), reason)
    }
}
