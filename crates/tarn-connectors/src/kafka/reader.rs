//! Following one input partition, and turning what is fetched into [`Batch`]es of committed messages.

use super::client::{Client, Fetched, Partition, Place};
use super::pins::Pins;
use super::records::{Kind, Malformed, RecordBatch};
use crate::{Batch, Error, Reader, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// After a small fetch the next waits this long, which the timer rounds up to about one of a worker's rounds.
/// Otherwise there would be a request for every batch that a producer sends.
const PACE: Duration = Duration::from_millis(1);
const SMALL_FETCH_BYTES: usize = 64 << 10;
/// A [`Batch`] takes no more compressed batches once they have come to this much.
const DECOMPRESSED_BYTES_FULL: usize = 1 << 20;

pub struct KafkaReader {
    client: Arc<Client>,
    pins: Arc<Pins>,
    stream: String,
    index: u32,
    /// Known once the topic's pin has been read.
    partition: Option<Partition>,
    place: Place,
    /// Kept here so that a call to `next` that is dropped costs neither the fetch nor its connection.
    fetching: Option<BoxFuture<'static, Result<Fetched>>>,
    fetch_at: Option<Instant>,
    backlog: Backlog,
}

impl KafkaReader {
    pub fn new(client: Arc<Client>, pins: Arc<Pins>, stream: String, index: u32, offset: u64) -> KafkaReader {
        KafkaReader {
            client,
            pins,
            stream,
            index,
            partition: None,
            place: Place { offset, leader_epoch: None },
            fetching: None,
            fetch_at: None,
            backlog: Backlog::default(),
        }
    }

    async fn fetch(&mut self, partition: &Partition) -> Result<()> {
        let fetching = self.fetching.get_or_insert_with(|| {
            let (client, partition, place, fetch_at) =
                (self.client.clone(), partition.clone(), self.place, self.fetch_at);
            async move {
                if let Some(fetch_at) = fetch_at {
                    sleep_until(fetch_at).await;
                }
                client.follow(&partition, place).await
            }
            .boxed()
        });
        let fetched = fetching.await;
        self.fetching = None;
        self.backlog = Backlog::new(fetched?);
        let is_small = (1..SMALL_FETCH_BYTES).contains(&self.backlog.buffer.len());
        self.fetch_at = is_small.then(|| Instant::now() + PACE);
        Ok(())
    }
}

#[async_trait]
impl Reader for KafkaReader {
    async fn next(&mut self) -> Result<Batch> {
        let partition = match self.partition.clone() {
            Some(partition) => partition,
            None => self.pins.get_or_pin(&self.stream).await?.topic().partition(self.index),
        };
        self.partition = Some(partition.clone());
        while self.backlog.batches.is_empty() {
            self.fetch(&partition).await?;
        }
        let offset = self.place.offset;
        self.backlog.take(&mut self.place).map_err(|why| Error::Fatal(partition.unreadable(offset, why)))
    }
}

/// What has been fetched and not yet handed out.
#[derive(Default)]
struct Backlog {
    buffer: Bytes,
    /// Each with whether its messages count: those of markers and aborted transactions do not.
    batches: VecDeque<(RecordBatch, bool)>,
}

impl Backlog {
    fn new(Fetched { buffer, batches, mut aborted }: Fetched) -> Backlog {
        aborted.sort_by_key(|transaction| transaction.first_offset);
        let mut aborted = aborted.into_iter().peekable();
        // The producers that are between the start of an aborted transaction and its marker.
        let mut aborting = HashSet::new();
        let judge = |batch: RecordBatch| {
            while let Some(begun) = aborted.next_if(|next| next.first_offset < batch.offsets.end as i64) {
                aborting.insert(begun.producer_id.0);
            }
            if batch.kind == Kind::Abort {
                aborting.remove(&batch.producer_id);
            }
            let is_committed = batch.kind == Kind::Transactional && !aborting.contains(&batch.producer_id);
            let counts = batch.kind == Kind::Plain || is_committed;
            (batch, counts)
        };
        Backlog { buffer, batches: batches.into_iter().map(judge).collect() }
    }

    /// Hands out messages from `place` on, and moves it past them. They stay where they arrived, unless some batch is
    /// compressed: then they are all unpacked into a new buffer, a bounded amount at a time.
    fn take(&mut self, place: &mut Place) -> std::result::Result<Batch, Malformed> {
        let unpack = self.batches.iter().any(|(batch, counts)| *counts && batch.is_compressed());
        let mut plain = Vec::new();
        let mut bodies = Vec::new();
        let mut taken = 0;
        for (batch, counts) in &self.batches {
            if plain.len() >= DECOMPRESSED_BYTES_FULL {
                break;
            }
            taken += 1;
            if *counts {
                bodies.push((
                    batch,
                    if unpack { batch.decompress(&self.buffer, &mut plain)? } else { batch.body.clone() },
                ));
            }
        }

        let buffer = if unpack { Bytes::from(plain) } else { self.buffer.clone() };
        let mut messages = Batch::new(buffer.clone());
        let narrow = |range: Range<usize>| range.start as u32..range.end as u32;
        for (batch, body) in bodies {
            for record in batch.records(&buffer, body) {
                let record = record?;
                // The first batch may begin before the offset that was asked for.
                if record.offset >= place.offset {
                    messages.push(record.offset, record.key.map(narrow), narrow(record.value));
                }
            }
        }
        if let Some((last, _)) = self.batches.drain(..taken).next_back() {
            *place = Place { offset: last.offsets.end.max(place.offset), leader_epoch: Some(last.leader_epoch) };
        }
        messages.skip_to(place.offset);
        Ok(messages)
    }
}
