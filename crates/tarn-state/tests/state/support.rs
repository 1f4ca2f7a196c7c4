//! Ways to drive a state as a worker would.

use futures::FutureExt;
use std::fs;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tarn_protocol::TaskId;
use tarn_state::{CheckpointId, LocalCheckpoint, PendingSnapshot, Pool, Result, Snapshot, State};
use tempfile::TempDir;

/// More than any test fills.
pub const ROOMY: usize = 1 << 30;
/// A tenth of what most tests write.
pub const CRAMPED: usize = 100 << 10;

/// A worker's pool and disk.
pub struct Worker {
    pub pool: Pool,
    pub disk: TempDir,
}

impl Worker {
    pub fn new(memory_bytes: usize) -> Worker {
        #[cfg(target_env = "gnu")]
        exit_without_destructors();
        Worker { pool: Pool::new(memory_bytes).unwrap(), disk: TempDir::new().unwrap() }
    }

    /// Every state gets this same name, which they must not mind.
    pub fn dir(&self) -> PathBuf {
        self.disk.path().join("task")
    }

    pub fn create(&self) -> State {
        State::create(&self.pool, self.dir())
    }

    pub fn open(&self) -> Result<State> {
        State::open(&self.pool, self.dir())
    }

    pub fn receive(&self, snapshot: &Snapshot) -> Result<()> {
        let mut stream = Vec::new();
        snapshot.send(&mut stream)?;
        Snapshot::receive(&mut &stream[..], &self.dir())
    }

    pub fn seed(&self, snapshot: &Snapshot) -> State {
        self.receive(snapshot).and_then(|()| self.open()).unwrap()
    }

    /// As [`seed`](Worker::seed), in the way that a new standby does it.
    pub fn copy(&self, snapshot: &Snapshot) -> State {
        let mut stream = Vec::new();
        snapshot.send(&mut stream).unwrap();
        State::receive(&self.pool, self.dir(), &mut &stream[..], &Default::default()).unwrap()
    }

    /// By way of a local copy, which leaves a spilled state's rows on disk.
    pub fn open_cold(&self, snapshot: &Snapshot) -> State {
        let id = CheckpointId { instance: 1, tick: Default::default(), task: TaskId(0), leader: Default::default() };
        let copy = LocalCheckpoint::of_snapshot(self.disk.path(), id, true, snapshot).unwrap();
        copy.open(&self.pool, self.dir()).unwrap()
    }

    /// Retires a state, and says whether it has left files in [`dir`](Worker::dir).
    pub fn leave(&self, state: State) -> bool {
        state.leave(self.dir()) && eventually(|| State::is_leftover(&self.dir()).then_some(true))
    }

    /// Mends what was left, and counts the bytes that passed either way.
    pub fn mend(&self, snapshot: &Snapshot) -> Result<(State, usize)> {
        let (near, mut far) = UnixStream::pair().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(move || snapshot.send_difference(&Pool::new(ROOMY).unwrap(), &mut far, drop));
            let mut near = Counted(near, 0);
            Ok((State::mend(&self.pool, self.dir(), &mut near, &Default::default())?, near.1))
        })
    }
}

/// Has the process end as a worker's does. The last test's state is closed in the background, and RocksDB aborts if its static
/// destructors have run meanwhile.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code)]
fn exit_without_destructors() {
    use std::ffi::{c_int, c_void};
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn end(status: c_int, _: *mut c_void) {
        // SAFETY: the results have been printed, and nothing else needs to run.
        unsafe { libc::_exit(status) }
    }
    static REGISTERED: std::sync::Once = std::sync::Once::new();
    // SAFETY: this is glibc's signature, and the handler ignores its argument.
    REGISTERED.call_once(|| _ = unsafe { on_exit(end, std::ptr::null_mut()) });
}

struct Counted(UnixStream, usize);

impl Read for Counted {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|count| self.1 += count)
    }
}

impl Write for Counted {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|count| self.1 += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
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
