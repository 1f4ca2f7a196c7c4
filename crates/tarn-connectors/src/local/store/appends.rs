//! Input from outside: admitted only while there is room, appended atomically, and safe to retry.

use super::database::Database;
use super::stream::Sorted;
use super::table::Table;
use super::{Store, Stream};
use crate::local::packed;
use crate::{Error, Result};
use rocksdb::WriteBatch;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tokio::sync::OwnedSemaphorePermit;

/// A client is remembered at least until this many others have appended since it last did.
const CLIENTS_KEPT: usize = 100_000;
const CLIENTS_MAX: usize = CLIENTS_KEPT + CLIENTS_KEPT / 4;

/// Identifies a request, so that a retry of it is not appended again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// Who sent it. A client has one request at a time on its way to each stream.
    pub client: String,
    /// Higher than that of the client's previous request to the stream.
    pub sequence: u64,
}

/// Messages that are durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appended {
    /// How many the request had.
    pub messages: u64,
    /// Whether an earlier try had appended them already.
    pub duplicate: bool,
}

/// Why input was not appended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The disk is slower than the input.
    #[error("too much input is waiting for the disk; try again shortly")]
    QueueFull,
    /// The job is slower than the input.
    #[error("the job has {0} messages of this stream yet to read; try again later, or raise --backlog-limit")]
    Backlog(u64),
    /// What is left of the disk is kept for the job's own writes.
    #[error("the disk has only {} MiB free, which is under --disk-reserve; make room, or lower --retention, and try again", .0 >> 20)]
    DiskFull(u64),
    /// The packed messages end in the middle of one.
    #[error("message {index}, at byte {at}, is cut short; each is key_len:u32le, value_len:u32le, key, value")]
    Malformed {
        /// How many whole messages precede it.
        index: u64,
        /// Where it starts.
        at: usize,
    },
    /// The request is neither new nor a retry of the last, so to confirm it might lose messages.
    #[error("this client has already used sequence {0} for other messages; use a higher one, or a new client id")]
    OutOfSequence(u64),
    /// The store failed, and the messages may or may not be appended.
    #[error(transparent)]
    Store(#[from] Error),
}

/// Room in the write queue, held until the bytes that it stands for are on the disk.
#[derive(Default)]
pub struct Admission(Option<OwnedSemaphorePermit>);

impl Store {
    /// Makes room for `bytes` more of a request, as they arrive.
    pub fn admit(&self, admission: &mut Admission, bytes: usize) -> Result<(), Refusal> {
        let bytes = u32::try_from(bytes).map_err(|_| Refusal::QueueFull)?;
        let room = self.0.queue_room.clone().try_acquire_many_owned(bytes).map_err(|_| Refusal::QueueFull)?;
        match &mut admission.0 {
            Some(held) => held.merge(room),
            None => admission.0 = Some(room),
        }
        Ok(())
    }

    /// Appends all of the [`packed`] messages or none, and returns once they are durable.
    pub async fn append(
        &self,
        stream: Arc<Stream>,
        messages: &[u8],
        receipt: Option<Receipt>,
        admission: Admission,
    ) -> Result<Appended, Refusal> {
        self.check_room(&stream)?;
        let name = stream.name().to_owned();
        // One client's keyless messages share a partition, and so keep their order.
        let keyless = match &receipt {
            Some(receipt) => crc32c::crc32c(receipt.client.as_bytes()).into(),
            None => self.0.next_keyless.fetch_add(1, Ordering::Relaxed),
        };
        let mut sorted = Sorted::new(stream, keyless, messages.len());
        let (mut rest, mut count) = (messages, 0);
        while !rest.is_empty() {
            let malformed = Refusal::Malformed { index: count, at: messages.len() - rest.len() };
            sorted.push(packed::take(&mut rest).ok_or(malformed)?);
            count += 1;
        }
        let receipt = receipt.map(|receipt| (receipt, crc32c::crc32c(messages)));
        let write = self.0.committer.write(move |tables, group| {
            group.once_durable(move || drop(admission));
            let duplicate = match receipt {
                Some((receipt, checksum)) => tables.clients.is_retry(&mut group.batch, name, receipt, checksum)?,
                None => false,
            };
            if !duplicate {
                sorted.write(tables, group);
            }
            Ok(Appended { messages: count, duplicate })
        });
        write.await?
    }

    fn check_room(&self, stream: &Stream) -> Result<(), Refusal> {
        let limits = &self.0.limits;
        if let Some(free) = self.0.database.free_bytes().filter(|free| *free < limits.disk_reserve_bytes) {
            return Err(Refusal::DiskFull(free));
        }
        match stream.backlog() {
            backlog if backlog >= limits.backlog_messages => Err(Refusal::Backlog(backlog)),
            _ => Ok(()),
        }
    }
}

/// The last request of each client to each stream.
pub(super) struct Clients {
    last: Table<(String, String), LastRequest>,
    requests: u64,
}

#[derive(Serialize, Deserialize)]
struct LastRequest {
    sequence: u64,
    checksum: u32,
    /// Its place among the requests of all clients.
    order: u64,
}

impl Clients {
    pub fn load(database: &Database) -> Result<Clients> {
        let last: Table<_, LastRequest> = Table::load(database, "clients")?;
        let requests = last.rows().map(|(_, request)| request.order).max().unwrap_or(0);
        Ok(Clients { last, requests })
    }

    /// Whether this request was appended before. If not, it is remembered in the batch that will append it.
    fn is_retry(
        &mut self,
        batch: &mut WriteBatch,
        stream: String,
        Receipt { client, sequence }: Receipt,
        checksum: u32,
    ) -> Result<bool, Refusal> {
        let key = (stream, client);
        match self.last.get(&key) {
            Some(last) if (last.sequence, last.checksum) == (sequence, checksum) => return Ok(true),
            Some(last) if last.sequence >= sequence => return Err(Refusal::OutOfSequence(last.sequence)),
            _ => {}
        }
        self.requests += 1;
        self.last.put(batch, key, LastRequest { sequence, checksum, order: self.requests });
        if self.last.len() > CLIENTS_MAX {
            let mut orders: Vec<u64> = self.last.rows().map(|(_, request)| request.order).collect();
            let oldest_kept = *orders.select_nth_unstable(CLIENTS_MAX - CLIENTS_KEPT).1;
            self.last.remove_where(batch, |request| request.order < oldest_kept);
        }
        Ok(false)
    }
}
