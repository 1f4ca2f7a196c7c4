//! Ways to drive a state as a worker would.

use futures::FutureExt;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tarn_state::{Folder, PendingSnapshot, Pool, Result, Snapshot, State};
use tempfile::TempDir;

/// More than any test fills.
pub const ROOMY: usize = 1 << 30;
/// A tenth of what most tests write.
pub const CRAMPED: usize = 100 << 10;

/// A worker's pool and disk.
pub struct Worker {
    pub pool: Pool,
    pub folder: Folder,
    pub disk: TempDir,
}

impl Worker {
    pub fn new(memory_bytes: usize) -> Worker {
        let disk = TempDir::new().unwrap();
        Worker { pool: Pool::new(memory_bytes).unwrap(), folder: Folder::new(disk.path().join("state")), disk }
    }

    pub fn create(&self) -> State {
        State::new(&self.pool, &self.folder)
    }

    /// Copies those files of another worker's snapshot that this worker lacks.
    pub fn receive(&self, snapshot: &Snapshot) -> Result<Snapshot> {
        let own = Snapshot::open(&self.folder, &snapshot.list())?;
        for (from, to) in snapshot.view().segments().iter().zip(own.view().segments()).filter(|(_, to)| !to.is_here()) {
            let mut incoming = to.receive()?;
            incoming.write(&from.read(0..from.info().size_bytes)?)?;
            incoming.finish()?;
        }
        Ok(own)
    }

    pub fn seed(&self, snapshot: &Snapshot) -> State {
        State::open(&self.pool, &self.receive(snapshot).unwrap()).unwrap()
    }

    pub fn open_cold(&self, snapshot: &Snapshot) -> State {
        State::open_cold(&self.pool, &self.receive(snapshot).unwrap()).unwrap()
    }
}

/// Polls until `attempt` gives something. The limit only turns a hang into a failure.
pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(started.elapsed() < Duration::from_secs(120), "no progress");
        std::thread::sleep(Duration::from_micros(200));
    }
}

/// Maintains a state until it may take another step.
pub fn relieve(state: &mut State) -> Result<()> {
    eventually(|| match state.maintain() {
        Ok(_) if state.is_congested() => None,
        outcome => Some(outcome.map(drop)),
    })
}

pub fn finish(state: &mut State, pending: PendingSnapshot) -> Result<Snapshot> {
    let mut ready = Box::pin(pending.ready());
    eventually(|| state.maintain().err().map(Err).or_else(|| ready.as_mut().now_or_never()))
}

pub fn snapshot(state: &mut State) -> Snapshot {
    let pending = state.snapshot();
    finish(state, pending).unwrap()
}

/// The value that [`write`] gives a key.
pub fn value(key: u32, version: u8) -> Vec<u8> {
    [&key.to_le_bytes()[..], &[version; 496]].concat()
}

/// Sets slot 0 of some rows, in steps of 20.
pub fn write(state: &mut State, keys: Range<u32>, version: u8) -> Result<()> {
    in_steps(state, keys, |state, key, row| state.set(row, 0, &value(key, version)))
}

/// Changes one byte in each of some rows.
pub fn poke(state: &mut State, keys: Range<u32>) {
    let change = |state: &mut State, _, row| {
        let mut value = state.get(row, 0).unwrap().to_vec();
        value[200] = value[200].wrapping_add(1);
        state.set(row, 0, &value);
    };
    in_steps(state, keys, change).unwrap();
}

/// Panics on a wrong value, but passes errors on.
pub fn verify(state: &mut State, keys: Range<u32>, version: u8) -> Result<()> {
    in_steps(state, keys, |state, key, row| assert!(state.get(row, 0) == Some(&value(key, version)), "row {key}"))
}

pub fn in_steps(
    state: &mut State,
    keys: Range<u32>,
    mut visit: impl FnMut(&mut State, u32, tarn_state::Row),
) -> Result<()> {
    for keys in keys.map(u32::to_le_bytes).collect::<Vec<_>>().chunks(20) {
        let mut rows = Vec::new();
        state.resolve(&keys.iter().map(|key| &key[..]).collect::<Vec<_>>(), &mut rows)?;
        keys.iter().zip(rows).for_each(|(key, row)| visit(state, u32::from_le_bytes(*key), row));
        state.end_step();
        relieve(state)?;
    }
    Ok(())
}

pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

pub fn flip_middle(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 0x10;
    fs::write(path, bytes).unwrap();
}

/// Inverts every byte, in place. Doing that again mends the file.
pub fn flip_all(path: &Path) {
    let flipped = Vec::from_iter(fs::read(path).unwrap().iter().map(|byte| !byte));
    fs::File::options().write(true).open(path).unwrap().write_all_at(&flipped, 0).unwrap();
}

/// As a disk's decay would, with no trace in what the file system says of the file.
pub fn rot_middle(path: &Path) {
    let modified_at = fs::metadata(path).unwrap().modified().unwrap();
    flip_middle(path);
    fs::File::open(path).unwrap().set_modified(modified_at).unwrap();
}

pub fn truncate(path: &Path) {
    let bytes = fs::read(path).unwrap();
    fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
}

pub fn remove(path: &Path) {
    fs::remove_file(path).unwrap();
}

/// The ways in which a disk damages a file.
pub const DAMAGES: [fn(&Path); 3] = [flip_middle, truncate, remove];
