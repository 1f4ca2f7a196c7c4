//! Rule 11: copying a primary's state to a new standby, in the background, on a connection of its own, and no faster
//! than the rebuild rate. A standby that has a [leftover](super::leftovers) is sent only what differs from it.

use super::leftovers::Leftover;
use crate::net::{self, Purpose};
use crate::retry::Backoff;
use crate::status::Work;
use crate::threads::die;
use crate::worker::Process;
use crate::worker::inbox::Note;
use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tarn_connectors::transport::{HandedOver, Socket};
use tarn_protocol::{Role, TaskId, Tick, WorkerId};
use tarn_state::{Error, PendingSnapshot, Snapshot, State};

const BUFFER_BYTES: usize = 256 << 10;
/// Rows that are only compared cost no writes and no network, so they are read at this many times the rebuild rate.
const READS_PER_COPY: usize = 2;
/// A copy that stands still for this long starts again.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) type Kept = Shared<BoxFuture<'static, tarn_state::Result<Snapshot>>>;

/// The snapshots that this worker's primaries keep, and the pace that all copies of them share.
pub(crate) struct Snapshots {
    kept: Mutex<HashMap<(TaskId, Tick), Kept>>,
    bytes_per_second: f64,
    /// When the bytes so far will have been paid for.
    paid_at: Mutex<Instant>,
    pub copied_bytes: AtomicU64,
}

impl Snapshots {
    pub fn new(bytes_per_second: u64) -> Snapshots {
        Snapshots {
            kept: Mutex::default(),
            bytes_per_second: bytes_per_second as f64,
            paid_at: Instant::now().into(),
            copied_bytes: 0.into(),
        }
    }

    pub fn keep(&self, task: TaskId, cut: Tick, snapshot: PendingSnapshot) {
        self.kept.lock().insert((task, cut), snapshot.ready().boxed().shared());
    }

    pub fn get(&self, task: TaskId, cut: Tick) -> Option<Kept> {
        self.kept.lock().get(&(task, cut)).cloned()
    }

    /// Releases one of a task's snapshots, or all.
    pub fn release(&self, task: TaskId, cut: Option<Tick>) {
        self.kept.lock().retain(|kept, _| *kept != (task, cut.unwrap_or(kept.1)));
    }

    fn pay_for_copy(&self, bytes: usize) {
        self.copied_bytes.fetch_add(bytes as u64, Relaxed);
        self.pay(bytes);
    }

    fn pay(&self, bytes: usize) {
        let mut paid_at = self.paid_at.lock();
        let start = Instant::now().max(*paid_at);
        *paid_at = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        drop(paid_at);
        std::thread::sleep(start.saturating_duration_since(Instant::now()));
        tarn_state::pace();
    }
}

struct Paced<'a>(&'a Snapshots, HandedOver);

impl Read for Paced<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.read(buffer).inspect(|count| self.0.pay_for_copy(*count))
    }
}

impl Write for Paced<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.1.write(&bytes[..bytes.len().min(BUFFER_BYTES)])?;
        self.0.pay_for_copy(count);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}

/// The primary's side.
pub(crate) async fn serve(
    process: Arc<Process>,
    stream: Socket,
    task: TaskId,
    cut: Tick,
    has_leftover: bool,
) -> Result<()> {
    let kept = process.snapshots.get(task, cut).with_context(|| format!("task {task} keeps no snapshot of {cut}"))?;
    let (snapshot, stream) = (unless_disk(kept.await)?, blocking(stream)?);
    let pool = process.pool.clone();
    let send = move || {
        let mut stream = Paced(&process.snapshots, stream);
        unless_disk(match has_leftover {
            true => snapshot
                .send_difference(&process.pool, &mut stream, |read| process.snapshots.pay(read / READS_PER_COPY)),
            false => snapshot.send(&mut BufWriter::with_capacity(BUFFER_BYTES, stream)),
        })
    };
    Ok(pool.run_copy(send).await?)
}

/// The standby's side. It tries until it succeeds or is dropped.
pub(crate) async fn copy(process: Arc<Process>, standby: Role, from: WorkerId, address: String, cut: Tick) {
    let mut backoff = Backoff::new("copy a task's state from its primary");
    loop {
        let leftover = process.leftovers.take(standby.task);
        let purpose = Purpose::Snapshot { to: from, task: standby.task, cut, has_leftover: leftover.is_some() };
        match copy_once(&process, standby, purpose, &address, leftover).await {
            Ok(state) => return process.inbox.post(Note::Loaded(standby, Box::new(state))),
            Err(error) => backoff.wait(error).await,
        }
    }
}

async fn copy_once(
    process: &Process,
    standby: Role,
    purpose: Purpose,
    address: &str,
    leftover: Option<Leftover>,
) -> Result<State> {
    let mut stream = blocking(net::dial(&process.job, address, purpose).await?)?;
    // Blocking work cannot be aborted, but it ends soon once its socket is shut.
    let _shut_on_drop = ShutOnDrop(stream.tcp().try_clone()?);
    let (pool, dir) = (process.pool.clone(), crate::worker::replica::state_dir(process, standby));
    let transfer = process.pending_metrics.lock().begin(standby.task, Work::Copy);
    if let Some(leftover) = leftover {
        // Damage to it says little about the disk as it is now, and the next try does without it.
        let mend = move || State::mend(&pool, leftover.await_path(), &mut stream, &transfer);
        return Ok(process.pool.run_copy(mend).await?);
    }
    let receive =
        move || unless_disk(State::receive(&pool, dir, &mut BufReader::with_capacity(BUFFER_BYTES, stream), &transfer));
    Ok(process.pool.run_copy(receive).await?)
}

struct ShutOnDrop(TcpStream);

impl Drop for ShutOnDrop {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

fn blocking(stream: Socket) -> io::Result<HandedOver> {
    let stream = stream.hand_over()?;
    stream.tcp().set_nonblocking(false)?;
    stream.tcp().set_read_timeout(Some(STALL_TIMEOUT))?;
    stream.tcp().set_write_timeout(Some(STALL_TIMEOUT))?;
    Ok(stream)
}

/// A worker whose own disk fails gets out of the way, so that standbys take over.
pub(crate) fn unless_disk<T>(outcome: tarn_state::Result<T>) -> tarn_state::Result<T> {
    outcome.inspect_err(|error| {
        if matches!(error, Error::Disk { .. }) {
            die(error)
        }
    })
}
