//! The part of the sent logs that is on disk: frames that have been consumed, kept in case their consumer must replay.
//!
//! All of a worker's channels share a few large files, written in order by one thread, in checksummed blocks that
//! each belong to one channel. A file goes when its last block does. Nothing is synced, since the archive is of no use
//! once its worker has died.

use crate::inbox::Inbox;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use tarn_protocol::worker::Event;
use tarn_protocol::{Role, wire};
use tarn_runtime::threads::{self, die};

const BLOCK_BYTES: usize = 256 << 10;
const SEGMENT_BYTES_MAX: u64 = 64 << 20;
/// Beyond this the disk is not keeping up, and the worker pushes back.
const QUEUED_BYTES_MAX: u64 = 64 << 20;

pub(crate) enum Request {
    Write { primary: Role, channel: usize, first: u64, frames: Vec<Bytes> },
    Read { primary: Role, channel: usize, first: u64, limit_bytes: usize },
    Trim { primary: Role, firsts: Vec<u64> },
    Retire(Role),
}

/// The handle that the rounds use.
pub(crate) struct Archive {
    /// Bounded by `is_behind` for writes, and by one for each channel for reads.
    requests: mpsc::Sender<Request>,
    pub sizes: Arc<Sizes>,
    quota_bytes: u64,
    queued_bytes_max: u64,
}

#[derive(Default)]
pub(crate) struct Sizes {
    queued_bytes: AtomicU64,
    pub disk_bytes: AtomicU64,
    pub disk_frames: AtomicU64,
}

impl Archive {
    pub fn start(process: Arc<crate::Process>) -> Result<Archive> {
        let ((requests, receiver), sizes) = (mpsc::channel(), Arc::<Sizes>::default());
        let (shared, quota_bytes) = (sizes.clone(), process.job.settings.sent_log_quota_bytes);
        let queued_bytes_max = (process.job.usable_memory_bytes() / 32).clamp(BLOCK_BYTES as u64, QUEUED_BYTES_MAX);
        let serve = move || {
            let mut files = Files::new(process.dir.clone(), quota_bytes, shared);
            let served = receiver.into_iter().try_for_each(|request| files.serve(request, &process.inbox));
            served.context("the sent log's disk failed; free or replace it").unwrap_or_else(|error| die(error));
        };
        threads::spawn("archive", serve).context("cannot start a thread")?;
        Ok(Archive { requests, sizes, quota_bytes, queued_bytes_max })
    }

    pub fn request(&self, request: Request) {
        if let Request::Write { frames, .. } = &request {
            self.sizes.queued_bytes.fetch_add(size_bytes(frames), Relaxed);
        }
        self.requests.send(request).unwrap_or_else(|_| die("the sent log's thread has ended"));
    }

    /// Whether live steps must wait, for the disk or for the next cut to make room.
    pub fn is_full(&self) -> bool {
        self.is_behind() || self.size_bytes() >= self.quota_bytes
    }

    /// Whether they wait for a cut, since it has used up its quota or takes some of a disk that is full.
    pub fn needs_cut(&self, is_disk_full: bool) -> bool {
        let size_bytes = self.size_bytes();
        size_bytes > 0 && (is_disk_full || size_bytes >= self.quota_bytes)
    }

    fn size_bytes(&self) -> u64 {
        self.sizes.queued_bytes.load(Relaxed) + self.sizes.disk_bytes.load(Relaxed)
    }

    /// Whether replays must wait too. Unlike the quota's, this room comes back without a cut.
    pub fn is_behind(&self) -> bool {
        self.sizes.queued_bytes.load(Relaxed) >= self.queued_bytes_max
    }
}

fn size_bytes(frames: &[Bytes]) -> u64 {
    frames.iter().map(|frame| frame.len() as u64).sum()
}

struct Files {
    dir: PathBuf,
    segment_bytes: u64,
    sizes: Arc<Sizes>,
    /// By primary, channel and the number just after the block's last frame.
    blocks: BTreeMap<(Role, usize, u64), Block>,
    /// The segment that is being written, for as long as any block is in it.
    open: std::rc::Weak<Segment>,
    segments_made: u64,
}

struct Block {
    segment: Rc<Segment>,
    offset: u64,
    length: usize,
    frames: u64,
}

struct Segment {
    path: PathBuf,
    file: File,
    length: std::cell::Cell<u64>,
    sizes: Arc<Sizes>,
}

impl Files {
    fn new(dir: PathBuf, quota_bytes: u64, sizes: Arc<Sizes>) -> Files {
        let segment_bytes = SEGMENT_BYTES_MAX.min(quota_bytes / 8);
        Files { dir, segment_bytes, sizes, blocks: BTreeMap::new(), open: std::rc::Weak::new(), segments_made: 0 }
    }

    fn serve(&mut self, request: Request, inbox: &Inbox) -> Result<()> {
        match request {
            Request::Write { primary, channel, first, frames } => {
                self.write(primary, channel, first, &frames)?;
                self.sizes.queued_bytes.fetch_sub(size_bytes(&frames), Relaxed);
            }
            Request::Read { primary, channel, first, limit_bytes } => {
                let frames = self.read(primary, channel, first, limit_bytes)?;
                inbox.done(Event::Unarchived { primary, channel, first, frames });
            }
            Request::Trim { primary, firsts } => {
                self.blocks.retain(|(r, channel, end), _| *r != primary || *end > firsts[*channel])
            }
            Request::Retire(primary) => self.blocks.retain(|(role, ..), _| *role != primary),
        }
        Ok(())
    }

    fn write(&mut self, primary: Role, channel: usize, mut end: u64, mut frames: &[Bytes]) -> Result<()> {
        while !frames.is_empty() {
            let mut totals = frames.iter().scan(0, |total, frame| {
                *total += frame.len();
                Some(*total)
            });
            let count = totals.position(|total| total >= BLOCK_BYTES).map_or(frames.len(), |last| last + 1);
            let bytes = wire::encode(&frames.split_off(..count).expect("they were just counted"));
            let segment = self.segment()?;
            let offset = segment.length.replace(segment.length.get() + bytes.len() as u64);
            self.sizes.disk_bytes.fetch_add(bytes.len() as u64, Relaxed);
            self.sizes.disk_frames.fetch_add(count as u64, Relaxed);
            segment.file.write_all_at(&bytes, offset).with_context(|| segment.path.display().to_string())?;
            end += count as u64;
            self.blocks
                .insert((primary, channel, end), Block { segment, offset, length: bytes.len(), frames: count as u64 });
        }
        Ok(())
    }

    /// The frames from `first` on that are in its block and fit in `limit_bytes`. The first is given whatever its size.
    fn read(&self, primary: Role, channel: usize, first: u64, limit_bytes: usize) -> Result<Vec<Bytes>> {
        let found = self.blocks.range((primary, channel, first + 1)..=(primary, channel, u64::MAX)).next();
        let Some(((.., end), block)) = found.filter(|((.., end), block)| end - block.frames <= first) else {
            return Ok(Vec::new());
        };
        let (mut bytes, place) = (vec![0; block.length], || block.segment.path.display().to_string());
        block.segment.file.read_exact_at(&mut bytes, block.offset).with_context(place)?;
        let mut frames: Vec<Bytes> = wire::decode(&bytes).with_context(place)?;
        ensure!(frames.len() as u64 == block.frames, "{} holds another block than was written there", place());
        let (mut frames, mut total_bytes) = (frames.split_off((first - (end - block.frames)) as usize), 0);
        let fits = |frame: &&Bytes| {
            total_bytes += frame.len();
            total_bytes <= limit_bytes
        };
        frames.truncate(frames.iter().take_while(fits).count().max(1));
        Ok(frames)
    }

    fn segment(&mut self) -> Result<Rc<Segment>> {
        if let Some(open) = self.open.upgrade().filter(|open| open.length.get() < self.segment_bytes) {
            return Ok(open);
        }
        self.segments_made += 1;
        let path = self.dir.join(format!("sent-{:08}.log", self.segments_made));
        let file = File::create_new(&path).with_context(|| path.display().to_string())?;
        let segment = Rc::new(Segment { path, file, length: 0.into(), sizes: self.sizes.clone() });
        self.open = Rc::downgrade(&segment);
        Ok(segment)
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.segment.sizes.disk_frames.fetch_sub(self.frames, Relaxed);
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.sizes.disk_bytes.fetch_sub(self.length.get(), Relaxed);
        // Whatever is left goes when the worker next starts.
        let _ = std::fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frames(numbers: std::ops::Range<u64>) -> Vec<Bytes> {
        numbers.map(|number| number.to_le_bytes().repeat(10_000).into()).collect()
    }

    fn files() -> (tempfile::TempDir, Files) {
        let dir = tempfile::tempdir().unwrap();
        let mut files = Files::new(dir.path().to_owned(), 8 << 20, Arc::default());
        files.write(Role::default(), 0, 5, &frames(5..40)).unwrap();
        files.write(Role::default(), 1, 0, &frames(100..110)).unwrap();
        (dir, files)
    }

    #[test]
    fn frames_come_back_from_any_number_on() {
        let (_dir, files) = files();
        for first in 5..40 {
            let read = files.read(Role::default(), 0, first, usize::MAX).unwrap();
            assert!(!read.is_empty());
            assert_eq!(read, frames(first..first + read.len() as u64));
        }
        assert!(files.read(Role::default(), 0, 4, usize::MAX).unwrap().is_empty());
        assert!(files.read(Role::default(), 0, 40, usize::MAX).unwrap().is_empty());
    }

    #[test]
    fn a_read_keeps_to_its_limit_but_gives_one_frame_at_least() {
        let (_dir, files) = files();
        for (limit_bytes, end) in [(1, 6), (159_999, 6), (160_000, 7)] {
            assert!(files.read(Role::default(), 0, 5, limit_bytes).unwrap() == frames(5..end), "{limit_bytes}");
        }
    }

    #[test]
    fn a_replay_waits_for_the_queue_but_not_for_the_quota() {
        let (requests, _unserved) = mpsc::channel();
        let archive = Archive { requests, sizes: Arc::default(), quota_bytes: 10, queued_bytes_max: 100 };
        let write = || {
            let frames = vec![vec![0; 50].into()];
            archive.request(Request::Write { primary: Role::default(), channel: 0, first: 0, frames });
            (archive.is_full(), archive.is_behind())
        };
        assert_eq!([write(), write()], [(true, false), (true, true)]);
    }

    #[test]
    fn it_needs_a_cut_only_if_that_would_make_room() {
        let archive =
            Archive { requests: mpsc::channel().0, sizes: Arc::default(), quota_bytes: 10, queued_bytes_max: 100 };
        for (disk_bytes, expected) in [(0, [false, false]), (9, [false, true]), (10, [true, true])] {
            archive.sizes.disk_bytes.store(disk_bytes, Relaxed);
            assert_eq!([false, true].map(|is_disk_full| archive.needs_cut(is_disk_full)), expected);
        }
    }

    #[test]
    fn files_go_with_their_last_block() {
        let (dir, mut files) = files();
        files.blocks.clear();
        assert_eq!((std::fs::read_dir(dir.path()).unwrap().count(), files.sizes.disk_bytes.load(Relaxed)), (0, 0));
    }

    #[test]
    fn a_damaged_block_is_an_error() {
        let (_dir, files) = files();
        files.blocks.values().next().unwrap().segment.file.write_all_at(b"x", 1000).unwrap();
        assert!(files.read(Role::default(), 0, 5, usize::MAX).is_err());
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn blocks() {
        let (dir, frames) = (tempfile::tempdir().unwrap(), [Bytes::from("one"), "two".into(), "three".into()]);
        let mut files = Files::new(dir.path().to_owned(), 8 << 20, Arc::default());
        files.write(Role::default(), 0, 0, &frames).unwrap();
        Fuzz::new("archive blocks").value(&&frames[..]).run_as::<Vec<Bytes>>(|contents| {
            let (bytes, block) = (tarn_protocol::wire::packet_of(contents), files.blocks.values_mut().next().unwrap());
            block.segment.file.write_all_at(&bytes, 0).unwrap();
            block.length = bytes.len();
            files.read(Role::default(), 0, 2, usize::MAX).is_ok()
        });
    }
}
