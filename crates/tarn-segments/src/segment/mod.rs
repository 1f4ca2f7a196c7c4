//! One immutable file, wherever its bytes are.
//!
//! A segment is [blocks](block) of whole rows and deletions, in order of hash and then of key, and then a [tail].
//!
//! No byte is used before it has been checked. A block has its own checksum, and the list has that of the tail.

mod block;
mod filter;
#[cfg(test)]
mod fuzz;
#[cfg(test)]
mod golden;
mod resident;
mod tail;
mod writer;

pub(crate) use block::Records;
pub(crate) use resident::Resident;
pub(crate) use tail::{ROW_BLOCK_BYTES, Tail, find};
pub(crate) use writer::Writer;

use crate::disk::{Buffer, Kept, LocalFile, Output, PIECE_BYTES};
use crate::error::{At, Error, Result};
use crate::folder::Folder;
use crate::hashes::Hashes;
use crate::list::FileInfo;
use crate::remote::{Contents, RemoteRange};
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use resident::Residents;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use tarn_threads::{CeilingMutex, Mutex};

/// One file of a store. While anyone holds it, its [`Folder`] does not remove the file.
pub struct Segment {
    info: FileInfo,
    /// Views that are loaded hold its tail, and share that through this.
    residents: Mutex<Residents>,
    /// `None` while the file is not here.
    local: CeilingMutex<Option<Local>>,
    /// The same, for those who ask it of every file.
    is_here: AtomicBool,
    /// Held while the file is put at its path, judged there or removed from there.
    placing: Mutex<()>,
    path: PathBuf,
    folder: Folder,
}

#[derive(Default)]
struct Local {
    /// Those who use the file at the same time share its descriptors.
    open: Weak<LocalFile>,
    kept: Option<Kept>,
}

impl Segment {
    pub(crate) fn new(folder: &Folder, info: FileInfo) -> Segment {
        let path = folder.path_of(info.name);
        Segment {
            info,
            residents: Mutex::default(),
            local: CeilingMutex::default(),
            is_here: false.into(),
            placing: Mutex::default(),
            path,
            folder: folder.clone(),
        }
    }

    /// What lists say of it.
    pub fn info(&self) -> &FileInfo {
        &self.info
    }

    /// Where it is on the local disk, or will be.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether it is on the local disk. Until then, reads go to the folder's [`Remote`](crate::Remote).
    pub fn is_here(&self) -> bool {
        self.is_here.load(SeqCst)
    }

    /// The caller holds `placing`.
    fn set_here(&self, is_here: bool) {
        self.local.with(|local| {
            *local = is_here.then(Local::default);
            self.is_here.store(is_here, SeqCst);
        });
    }

    /// The local file, if it is here.
    fn open(&self, keeps: bool) -> Result<Option<Arc<LocalFile>>> {
        self.local.with(|local| {
            let Some(local) = local else { return Ok(None) };
            let file = local.open.upgrade().map_or_else(|| self.open_anew().map(Arc::new), Ok);
            let file = file.map_err(|error| self.blame(error))?;
            local.open = Arc::downgrade(&file);
            if keeps && local.kept.is_none() {
                local.kept = Kept::new(&file);
            }
            Ok(Some(file))
        })
    }

    /// The same, and the file stays open for the next read.
    pub(crate) fn open_for_rows(&self) -> Result<Option<Arc<LocalFile>>> {
        self.open(true)
    }

    fn open_anew(&self) -> io::Result<LocalFile> {
        LocalFile::open(&self.path, File::options().read(true), self.info.is_direct)
    }

    /// Says that a copy of it is not what was written.
    pub fn damaged(&self, reason: &str) -> Error {
        self.folder.note_damage();
        Error::Damaged { path: self.path.clone(), reason: reason.to_owned() }
    }

    /// Says that it is not here, and that this `object`, which stands in for it, is damaged or gone.
    pub fn lost(&self, object: String, reason: String) -> Error {
        self.folder.note_damage();
        Error::Lost { object, reason }
    }

    pub(crate) fn malformed(&self) -> Error {
        self.damaged("it matches its checksums, but cannot be decoded")
    }

    pub(crate) fn blame(&self, error: io::Error) -> Error {
        match error.kind() {
            ErrorKind::UnexpectedEof => self.damaged("it is cut short"),
            ErrorKind::NotFound => self.damaged("it is missing"),
            _ => Error::Disk { path: self.path.clone(), reason: error.to_string() },
        }
    }

    /// Takes up the file if the folder has it already, as from an earlier process. One that was never synced may have been
    /// torn by a loss of power, so it is checked in full, and removed if it fails.
    pub(crate) fn look_for_file(&self) -> Result<()> {
        let _placing = self.placing.lock();
        if self.is_here() {
            return Ok(());
        }
        let local = match self.open_anew() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            opened => opened.at(&self.path)?,
        };
        let FileInfo { size_bytes, checksum, .. } = self.info;
        let found = local.metadata().at(&self.path)?;
        if found.len() == size_bytes && (found.permissions().readonly() || self.checksum_of(&local)? == checksum) {
            self.set_here(true);
            return Ok(());
        }
        crate::folder::remove(&self.path)
    }

    fn checksum_of(&self, local: &LocalFile) -> Result<u32> {
        let (mut buffer, mut digest) = (Buffer::default(), Digest::new(CrcAlgorithm::Crc32Iscsi));
        for start in (0..self.info.size_bytes).step_by(PIECE_BYTES) {
            let range = start..self.info.size_bytes.min(start + PIECE_BYTES as u64);
            let place = local.read(&range, &mut buffer).map_err(|error| self.blame(error))?;
            digest.update(&buffer.bytes()[place]);
        }
        Ok(digest.finalize() as u32)
    }

    /// Reads every byte of the local file, and compares their checksum with the list's. Blocks.
    pub fn check(&self) -> Result<()> {
        let local = self.open(false)?.ok_or_else(|| self.damaged("it is missing"))?;
        let is_whole = self.checksum_of(&local)? == self.info.checksum;
        if is_whole { Ok(()) } else { Err(self.damaged("it does not match its checksum")) }
    }

    /// Some of its bytes, unchecked: whoever copies a file compares [`FileInfo::checksum`] at its end. Blocks.
    pub fn read(self: &Arc<Segment>, range: Range<u64>) -> Result<Bytes> {
        if range.start > range.end || range.end > self.info.size_bytes {
            return Err(Error::Invalid(format!("segment {} has no bytes {range:?}", self.info.name)));
        }
        self.read_as(range, Contents::Unchecked)
    }

    /// As [`read`](Segment::read), but only from the local disk. Gives `None` if the file is not there.
    pub fn read_here(&self, range: &Range<u64>) -> Result<Option<Bytes>> {
        let (Some(local), mut buffer) = (self.open(false)?, Buffer::default()) else { return Ok(None) };
        let place = local.read(range, &mut buffer).map_err(|error| self.blame(error))?;
        Ok(Some(buffer.into_bytes().slice(place)))
    }

    fn read_as(self: &Arc<Segment>, range: Range<u64>, contents: Contents) -> Result<Bytes> {
        match self.read_here(&range)? {
            Some(bytes) => Ok(bytes),
            None => Ok(self
                .folder
                .read_remote(vec![RemoteRange { segment: self.clone(), range, contents }], true)?
                .remove(0)),
        }
    }

    /// Reads whole blocks of these `lengths`, and returns where in `buffer` they are.
    pub(crate) fn read_blocks(
        self: &Arc<Segment>,
        range: Range<u64>,
        lengths: impl Iterator<Item = usize>,
        buffer: &mut Buffer,
    ) -> Result<Range<usize>> {
        if let Some(local) = self.open(false)? {
            return local.read(&range, buffer).map_err(|error| self.blame(error));
        }
        let bytes = self.read_as(range, Contents::Blocks(lengths.collect()))?;
        buffer.room(bytes.len()).copy_from_slice(&bytes);
        Ok(0..bytes.len())
    }

    /// Checks the block that was read at `offset`, and says whether its records are in place or in `expanded`.
    #[inline]
    pub(crate) fn decode(&self, offset: u64, block: &[u8], expanded: &mut Vec<u8>) -> Result<Records> {
        match self.checked(offset, block) {
            Some(contents) => block::decode(contents, expanded).ok_or_else(|| self.malformed()),
            None => Err(self.damaged(&format!("the block at byte {offset} does not match its checksum"))),
        }
    }

    /// The block at `offset` without its checksum, if it matches that.
    #[inline]
    pub(crate) fn checked<'a>(&self, offset: u64, block: &'a [u8]) -> Option<&'a [u8]> {
        let (contents, checksum) = block.split_last_chunk()?;
        (block::checksum(self.info.name, offset, contents) == *checksum).then_some(contents)
    }

    pub(crate) fn is_tail(&self, bytes: &[u8]) -> bool {
        crc_fast::crc32_iscsi(bytes) == self.info.tail_checksum
    }

    /// Its tail for a range of hashes, to be kept. A filter that is larger than `filter_bytes_max` is left out.
    pub(crate) fn shared_tail(self: &Arc<Segment>, hashes: Hashes, filter_bytes_max: usize) -> Result<Resident> {
        let mut residents = self.residents.lock();
        residents.find(hashes).map_or_else(|| self.read_tail(hashes, filter_bytes_max, &mut residents), Ok)
    }

    /// The same for one scan, with no filters.
    pub(crate) fn unshared_tail(self: &Arc<Segment>, hashes: Hashes) -> Result<Resident> {
        self.read_tail(hashes, 0, &mut Residents::default())
    }

    /// The same for one look. It is read only if no view has it in memory.
    pub(crate) fn passing_tail(self: &Arc<Segment>, hashes: Hashes) -> Result<Resident> {
        let found = self.residents.lock().find(hashes);
        found.map_or_else(|| self.read_tail(hashes, usize::MAX, &mut Residents::default()), Ok)
    }

    fn read_tail(
        self: &Arc<Segment>,
        hashes: Hashes,
        filter_bytes_max: usize,
        residents: &mut Residents,
    ) -> Result<Resident> {
        let bytes = self.read_as(self.info.tail(), Contents::Tail)?;
        if !self.is_tail(&bytes) {
            return Err(self.damaged("its index does not match its checksum"));
        }
        let (tail, patches) = Tail::decode(&bytes, &self.info, filter_bytes_max).ok_or_else(|| self.malformed())?;
        Ok(residents.add(hashes, tail, patches))
    }

    /// Makes the local file durable, if there is one. Nothing else syncs a segment. A later process takes up a synced
    /// file at once, but has to read all of any other. A second call costs next to nothing. Blocks.
    pub fn sync(&self) -> Result<()> {
        self.open(false)?.map_or(Ok(()), |local| local.sync().at(&self.path))
    }

    /// Removes the local file, as when it is damaged, so that the segment is missing until it is fetched again. Blocks.
    pub fn discard(&self) -> Result<()> {
        let _placing = self.placing.lock();
        self.set_here(false);
        crate::folder::remove(&self.path)
    }

    /// Starts a local copy of a segment that is not here. Of several at once, the first to finish counts. Blocks.
    pub fn receive(self: &Arc<Segment>) -> Result<Incoming> {
        Ok(Incoming { output: self.folder.create(self.info.is_direct, self.info.size_bytes)?, segment: self.clone() })
    }

    /// Makes a local copy by a hard link to the same segment in another folder of the same file system. Blocks.
    pub fn link_from(&self, path: &Path) -> Result<()> {
        fs::create_dir_all(self.folder.path()).at(self.folder.path())?;
        match fs::hard_link(path, &self.path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error).at(path),
            _ => self.look_for_file(),
        }
    }

    fn attach(&self, output: Output) -> Result<()> {
        let _placing = self.placing.lock();
        if !self.is_here() {
            output.rename(&self.path)?;
            self.set_here(true);
        }
        Ok(())
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.folder.release(self.info.name);
    }
}

impl std::fmt::Debug for Segment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Segment").field(&self.info.name).finish()
    }
}

/// A segment on its way to the local disk. Dropping it removes what has come.
pub struct Incoming {
    segment: Arc<Segment>,
    output: Output,
}

impl Incoming {
    /// Adds the next bytes, of any length. Blocks.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        if self.output.size_bytes() + bytes.len() as u64 > self.segment.info.size_bytes {
            return Err(self.segment.damaged("the copy that was fetched is too long"));
        }
        self.output.write(bytes)
    }

    /// Checks what has come. From then on, every view that has the segment reads it from the local disk. Blocks.
    pub fn finish(mut self) -> Result<()> {
        let FileInfo { size_bytes, checksum, .. } = self.segment.info;
        if self.output.size_bytes() != size_bytes || self.output.end()? != checksum {
            return Err(self.segment.damaged("the copy that was fetched does not match its checksum"));
        }
        self.segment.attach(self.output)
    }
}
