//! The lender's side of a loan. The event loop has no part in it, so two workers that borrow from each other cannot deadlock.

use super::messages::{self, Reply, Request};
use crate::Process;
use anyhow::{Context, Result, ensure};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tarn_connectors::transport::Socket;
use tarn_protocol::Tick;
use tarn_protocol::lending::{OVERLAP_BYTES, PIECE_BYTES};
use tarn_runtime::net::{self, CONTROL_BYTES_MAX};
use tarn_runtime::threads::{BackgroundTask, hand_off};
use tarn_state::{Name, Shelf, SnapshotId, SpreadCheckpoints};
use tarn_threads::Mutex;
use tokio::io::AsyncRead;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A borrower pings twice a second. One that is silent for this long has been replaced.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// Over all its loans. To fetch more would take so long that the borrowers would hardly gain.
const LENT_BYTES_MAX: u64 = 4 << 30;
/// The pieces on their way take this fraction of the worker's memory, but there may always be one, and never more than these.
const MEMORY_DIVISOR: u64 = 32;
const FETCHES_MAX: u64 = 8;
/// A borrower asks for far fewer at once.
const WAITING_FETCHES_MAX: usize = 64;

/// What all of a worker's loans share.
pub(crate) struct Lender {
    loans: Mutex<Vec<Weak<Loan>>>,
    /// A permit for each piece in memory, or in the page cache and not yet on the disk.
    fetches: Semaphore,
    /// It lends nothing of an earlier checkpoint, which may have rows that have been erased.
    oldest: watch::Sender<Tick>,
}

struct Loan {
    id: SnapshotId,
    shelf: Shelf,
    /// Of its pieces, with those on their way.
    size_bytes: AtomicU64,
}

impl Lender {
    pub fn new(memory_bytes: u64) -> Lender {
        let fetches = Semaphore::new((memory_bytes / MEMORY_DIVISOR / PIECE_BYTES).clamp(1, FETCHES_MAX) as usize);
        Lender { loans: Mutex::default(), fetches, oldest: watch::Sender::new(Tick::ZERO) }
    }

    fn loans(&self) -> Vec<Arc<Loan>> {
        let mut loans = self.loans.lock();
        loans.retain(|loan| loan.strong_count() > 0);
        loans.iter().filter_map(Weak::upgrade).collect()
    }

    /// What its loans take of the disk.
    pub fn size_bytes(&self) -> u64 {
        self.loans().iter().map(|loan| loan.size_bytes.load(Relaxed)).sum()
    }

    /// Ends the loans of checkpoints before this one, and refuses any more. Returns whether they are all gone.
    pub fn keep_only_from(&self, checkpoint: Tick) -> bool {
        self.oldest.send_modify(|oldest| *oldest = checkpoint.max(*oldest));
        self.loans().iter().all(|loan| loan.id.tick >= checkpoint)
    }
}

/// Lends the files of checkpoint `id` until the borrower hangs up.
pub(crate) async fn serve(process: Arc<Process>, stream: Socket, id: SnapshotId) -> Result<()> {
    let (lender, shelf) = (&process.lending.lender, Shelf::new(&process.local.folder));
    let (loan, mut oldest) = (Arc::new(Loan { id, shelf, size_bytes: 0.into() }), lender.oldest.subscribe());
    lender.loans.lock().push(Arc::downgrade(&loan));
    tokio::select! {
        biased;
        _ = oldest.wait_for(|oldest| id.tick < *oldest) => {}
        Err(error) = converse(&process, stream, &loan) => tracing::debug!("a loan to task {} ends: {error:#}", id.task),
    }
    // To close the shelf's file is to free its blocks, which takes a while.
    hand_off(&process.transfers, move || drop(loan));
    Ok(())
}

async fn converse(process: &Arc<Process>, mut stream: Socket, loan: &Arc<Loan>) -> Result<()> {
    net::retransmit_promptly(&stream);
    let files: Vec<Name> = receive(&mut stream).await?;
    let whole = Vec::from_iter((0..files.len()).filter(|place| loan.shelf.has_whole(files[*place])));
    timeout(SILENCE_MAX, net::write(&mut stream, &whole)).await??;
    let ((input, mut output), (replies, mut outbox)) = (tokio::io::split(stream), mpsc::channel(1));
    let send_replies = async {
        while let Some(reply) = outbox.recv().await {
            timeout(SILENCE_MAX, net::write(&mut output, &reply)).await??;
        }
        Ok(())
    };
    tokio::try_join!(take_requests(process, input, loan, replies), send_replies).map(drop)
}

async fn receive<T: serde::de::DeserializeOwned>(input: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    timeout(SILENCE_MAX, net::read(input, CONTROL_BYTES_MAX)).await.context("the borrower is silent")?
}

async fn take_requests(
    process: &Arc<Process>,
    mut input: impl AsyncRead + Unpin,
    loan: &Arc<Loan>,
    replies: mpsc::Sender<Reply>,
) -> Result<()> {
    let stores = process.lending.stores_of(loan.id.instance).context("it is for another run of the job")?;
    let mut fetches = Vec::<BackgroundTask>::new();
    loop {
        let request = receive(&mut input).await?;
        ensure!(!process.disk_space.is_short() || loan.size_bytes.load(Relaxed) == 0, "the disk needs its room back");
        match request {
            Request::Read(ranges) => {
                ensure!(messages::is_within_limit(&ranges), "a read asks for too much");
                let (loan, count) = (loan.clone(), ranges.len());
                replies.send(Reply::Read(spawn_blocking(move || loan.shelf.read(&ranges)).await??)).await?;
                process.counters.lent_reads.add(count);
            }
            Request::Fetch { piece, file, object, range } => {
                fetches.retain(|fetch| !fetch.is_finished());
                ensure!(fetches.len() < WAITING_FETCHES_MAX, "too many pieces are asked for at once");
                ensure!(messages::size_bytes(&range) <= PIECE_BYTES + OVERLAP_BYTES, "a piece is too large");
                let (process, loan, replies) = (process.clone(), loan.clone(), replies.clone());
                let fetch = Fetch { stores: stores.clone(), piece, file, object, range };
                fetches.push(BackgroundTask::start(&process.transfers.clone(), fetch.run(process, loan, replies)));
            }
        }
    }
}

struct Fetch {
    stores: SpreadCheckpoints,
    piece: usize,
    file: Name,
    object: String,
    range: Range<u64>,
}

impl Fetch {
    async fn run(self, process: Arc<Process>, loan: Arc<Loan>, replies: mpsc::Sender<Reply>) {
        let (piece, size_bytes) = (self.piece, messages::size_bytes(&self.range));
        let turn = process.lending.lender.fetches.acquire().await;
        let mut place = None;
        if has_room_for(&process, size_bytes) {
            loan.size_bytes.fetch_add(size_bytes, Relaxed);
            match self.keep(&process, loan.clone()).await {
                Ok(kept) => place = Some(kept),
                Err(error) => {
                    tracing::info!("cannot lend a piece of task {}'s files: {error:#}", loan.id.task);
                    loan.size_bytes.fetch_sub(size_bytes, Relaxed);
                }
            }
        }
        let reply = if place.is_some() { Reply::Fetched(piece) } else { Reply::Declined(piece) };
        // A borrower that has stopped reading must not keep the turn from other loans.
        let settle = async move {
            // A failure shows when the piece is read.
            let _ = spawn_blocking(move || place.map(|place| loan.shelf.settle(place))).await;
            drop(turn);
        };
        let _ = tokio::join!(replies.send(reply), settle);
    }

    async fn keep(self, process: &Process, loan: Arc<Loan>) -> Result<Range<u64>> {
        let Fetch { stores, file, object, range, .. } = self;
        process.list_disk();
        let bytes = stores.of(loan.id.task).read_object(&object, range.clone()).await?;
        process.counters.fetched_to_lend_bytes.add(bytes.len());
        ensure!(bytes.len() as u64 == messages::size_bytes(&range), "its object is cut short");
        Ok(spawn_blocking(move || loan.shelf.put(file, range.start, &bytes)).await??)
    }
}

/// Loans take at most half of the disk that would otherwise be spare. A worker that lacks files itself has no link to spare, and
/// when all do, lending would only have each file fetched twice.
fn has_room_for(process: &Process, size_bytes: u64) -> bool {
    let room_bytes = process.disk_space.spare_bytes().unwrap_or(0).min(LENT_BYTES_MAX);
    !process.lending.is_borrowing() && process.lending.lender.size_bytes() + size_bytes <= room_bytes
}
