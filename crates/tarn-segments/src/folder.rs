//! The segments on one local disk, and where to find those that are not there yet.

use crate::disk::{Output, TEMPORARY_EXTENSION};
use crate::error::{At, Error, Result};
use crate::list::{FileInfo, List, ListedRun, Marker, Name, Share};
use crate::remote::{Backlogged, Remote, RemoteRange, Reply};
use crate::segment::Segment;
use crate::view::{Run, Slice, View};
use bytes::Bytes;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};
use std::{fs, io};
use tarn_threads::CeilingMutex;

const EXTENSION: &str = "seg";

/// Given a key and its body, takes out of the body whatever is not in a [`Share`]. An empty body deletes the row.
pub type Sieve = Arc<dyn Fn(&[u8], &mut Vec<u8>) + Send + Sync>;

type Sieves = Arc<dyn Fn(&[u8]) -> Option<Sieve> + Send + Sync>;

/// A folder of segments, which any number of stores may share. A process must have only one for each path.
///
/// Nothing is removed from the disk when a view or a store is dropped, so dropping never waits for the disk.
#[derive(Clone)]
pub struct Folder(Arc<Shared>);

struct Shared {
    path: PathBuf,
    /// Starts the names of temporary files, to tell them from those that an earlier process left.
    own_prefix: String,
    held: CeilingMutex<HashMap<Name, Weak<Segment>>>,
    released: CeilingMutex<Vec<Name>>,
    remote: CeilingMutex<Option<Arc<dyn Remote>>>,
    sieves: CeilingMutex<Option<Sieves>>,
    may_use_ring: AtomicBool,
    has_met_damage: AtomicBool,
}

impl Folder {
    /// The folder need not exist until a file is written.
    pub fn new(path: PathBuf) -> Folder {
        Folder(Arc::new(Shared {
            path,
            own_prefix: Name::random().to_string(),
            held: CeilingMutex::default(),
            released: CeilingMutex::default(),
            remote: CeilingMutex::default(),
            sieves: CeilingMutex::default(),
            may_use_ring: true.into(),
            has_met_damage: false.into(),
        }))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0.path
    }

    /// Says where to read the segments that are not here.
    pub fn set_remote(&self, remote: Arc<dyn Remote>) {
        self.0.remote.replace(Some(remote));
    }

    /// Says how to make a sieve of a [`Share::description`]. `None` means that the description is malformed.
    pub fn set_sieves(&self, sieves: impl Fn(&[u8]) -> Option<Sieve> + Send + Sync + 'static) {
        self.0.sieves.replace(Some(Arc::new(sieves)));
    }

    /// Reads rows as on a system that forbids io_uring. That only costs more, so it is for tests and benchmarks. See
    /// `journal/segments.md`.
    pub fn read_by_threads(&self) {
        self.0.may_use_ring.store(false, Relaxed);
    }

    pub(crate) fn may_use_ring(&self) -> bool {
        self.0.may_use_ring.load(Relaxed)
    }

    /// Whether any copy of one of its segments, here or elsewhere, has proved to be damaged or lost.
    pub fn has_met_damage(&self) -> bool {
        self.0.has_met_damage.load(Relaxed)
    }

    pub(crate) fn note_damage(&self) {
        self.0.has_met_damage.store(true, Relaxed);
    }

    /// A view with no rows.
    pub fn empty_view(&self) -> View {
        View::new(self, Vec::new(), 0)
    }

    /// Opens a list, and takes up those of its files that are here. The rest are [missing](View::missing). Blocks.
    pub fn view(&self, list: &List) -> Result<View> {
        list.check()?;
        let open = |ListedRun { slices, marker }: &ListedRun| {
            let slices = slices.iter().map(|it| Ok(Slice::new(self.segment(&it.file)?, it.hashes, it.sizes)));
            let with_sieve = |marker: Marker| self.sieve(&marker.share).map(|sieve| (marker, sieve));
            let marker = marker.clone().map(with_sieve).transpose()?;
            Ok(Arc::new(Run { slices: slices.collect::<Result<_>>()?, marker }))
        };
        let view = View::new(self, list.runs.iter().map(open).collect::<Result<_>>()?, list.fold_from);
        view.segments().iter().try_for_each(|segment| segment.look_for_file())?;
        Ok(view)
    }

    /// Removes the files that views of this process held, and that none holds any more. Blocks.
    pub fn remove_released(&self) -> Result<()> {
        let released = self.0.released.replace(Vec::new());
        released.into_iter().try_for_each(|name| self.remove_unless_held(name))
    }

    /// Removes every segment that no view holds, and what earlier processes left half written. Blocks.
    pub fn remove_unused(&self) -> Result<()> {
        self.remove_released()?;
        let entries = match fs::read_dir(self.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            entries => entries.at(self.path())?,
        };
        for entry in entries {
            let path = entry.at(self.path())?.path();
            match path.file_name().and_then(|name| name.to_str()?.split_once('.')) {
                Some((stem, EXTENSION)) => stem.parse().map_or(Ok(()), |name| self.remove_unless_held(name))?,
                Some((stem, TEMPORARY_EXTENSION)) if !stem.starts_with(&self.0.own_prefix) => remove(&path)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn remove_unless_held(&self, name: Name) -> Result<()> {
        // The slow work of freeing its blocks comes when the file is closed, which is then outside the lock.
        let _open = fs::File::open(self.path_of(name));
        self.0.held.with(|held| {
            if held.get(&name).is_some_and(|segment| segment.strong_count() > 0) {
                return Ok(());
            }
            held.remove(&name);
            remove(&self.path_of(name))
        })
    }

    /// Where a segment is kept, if it is here.
    pub fn path_of(&self, name: Name) -> PathBuf {
        self.path().join(format!("{name}.{EXTENSION}"))
    }

    /// The one `Segment` that all views share for this file.
    pub(crate) fn segment(&self, info: &FileInfo) -> Result<Arc<Segment>> {
        let segment = self.0.held.with(|held| {
            let known = held.entry(info.name).or_default();
            let segment = known.upgrade().unwrap_or_else(|| Arc::new(Segment::new(self, info.clone())));
            *known = Arc::downgrade(&segment);
            segment
        });
        if segment.info() != info {
            return Err(Error::Invalid(format!("two different segments have the name {}", info.name)));
        }
        Ok(segment)
    }

    pub(crate) fn release(&self, name: Name) {
        self.0.released.with(|released| released.push(name));
    }

    pub(crate) fn create(&self, is_direct: bool, expected_bytes: u64) -> Result<Output> {
        Output::create(self.temporary_path()?, is_direct, expected_bytes)
    }

    /// A new one, whose file a later process would remove.
    pub(crate) fn temporary_path(&self) -> Result<PathBuf> {
        fs::create_dir_all(self.path()).at(self.path())?;
        Ok(self.path().join(format!("{}-{}.{TEMPORARY_EXTENSION}", self.0.own_prefix, Name::random())))
    }

    /// The segment of this name, if any view holds it.
    pub(crate) fn held(&self, name: Name) -> Option<Arc<Segment>> {
        self.0.held.with(|held| held.get(&name)?.upgrade())
    }

    pub(crate) fn sieve(&self, share: &Share) -> Result<Sieve> {
        let sieves = self.0.sieves.get();
        let sieve = sieves.and_then(|sieves| sieves(&share.description));
        sieve.ok_or_else(|| Error::Invalid("a list of segments keeps a share of the keys that is not known".to_owned()))
    }

    /// See [`Remote::note_backlog`].
    pub fn note_backlog(&self) -> Option<Backlogged> {
        self.0.remote.get().map(|remote| remote.note_backlog())
    }

    /// Has its [`Remote`] fetch some ranges. `reply` is given answers of the right lengths, or an error.
    pub fn fetch(&self, ranges: Vec<RemoteRange>, is_awaited: bool, reply: Reply) {
        let Some(first) = ranges.first() else { return reply(Ok(Vec::new())) };
        let Some(remote) = self.0.remote.get() else {
            return reply(Err(first.segment.damaged("it is missing")));
        };
        let asked = Vec::from_iter(ranges.iter().map(|it| (it.segment.clone(), it.range.end - it.range.start)));
        let check = move |answers: Vec<Bytes>| {
            assert_eq!(answers.len(), asked.len(), "a remote answers for every range");
            match asked.iter().zip(&answers).find(|((_, length), bytes)| bytes.len() as u64 != *length) {
                Some(((segment, _), _)) => Err(segment.damaged("the copy that was fetched is cut short")),
                None => Ok(answers),
            }
        };
        remote.fetch(ranges, is_awaited, Box::new(move |answers| reply(answers.and_then(check))));
    }

    /// The same, and waits for the answers.
    pub(crate) fn read_remote(&self, ranges: Vec<RemoteRange>, is_awaited: bool) -> Result<Vec<Bytes>> {
        let (reply, answers) = mpsc::sync_channel(1);
        self.fetch(ranges, is_awaited, Box::new(move |answers| drop(reply.send(answers))));
        answers.recv().unwrap_or_else(|_| Err(Error::Unavailable("the worker is stopping".to_owned())))
    }
}

impl std::fmt::Debug for Folder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Folder").field(&self.0.path).finish()
    }
}

/// Removes a file, if it is there.
pub(crate) fn remove(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.at(path),
    }
}
