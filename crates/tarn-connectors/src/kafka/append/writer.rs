//! The [`Writer`] of an open sink. It hands frames to a [`Pump`], and waits for it only as long as that is prompt.

use super::bookmark::Bookmark;
use super::lease::{Expiries, Lease};
use super::pace::Pace;
use super::pump::Pump;
use super::search::await_marker;
use super::stand_in::Sequences;
use super::wires::{Wire, Wires};
use crate::kafka::Kafka;
use crate::kafka::client::{Client, Deadline, Partition, Producer, Topic};
use crate::{Error, Position, Result, Writer};
use async_trait::async_trait;
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_protocol::{Epoch, TaskId, Tick};
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::timeout;

/// Each slice of a commit waits this long at most. A partition that is not written by then is slow, and later slices do not
/// wait for it.
const SLOW_AFTER: Duration = Duration::from_millis(100);

/// Where a writer has its epoch from.
pub(super) enum Right {
    Own(Producer),
    /// It is a [stand-in](super::stand_in).
    Inherited(Sequences),
}

/// Where one sink writes, and by what right.
pub(super) struct Destination {
    pub kafka: Arc<Kafka>,
    pub client: Arc<Client>,
    pub task: TaskId,
    pub generation: Epoch,
    /// Its producer id and epoch.
    pub producer: (i64, i16),
    /// Whether this sink's writers may be [stand-ins](super::stand_in).
    pub may_stand_in: bool,
    pub lease: Lease,
    pub wires: Wires,
    /// The wire for its next batches.
    pub wire: Wire,
    /// Until when the receipts that its open has checked need no other check.
    pub receipts_trusted_until: Deadline,
    pub bookmarks: Partition,
    /// The output streams by number, each with how many partitions its pin has.
    pub outputs: Vec<(Topic, u32)>,
}

/// The last of `count` frames, which may be none.
pub(super) struct Order {
    pub frames: Vec<Bytes>,
    pub count: u64,
    pub frontier: Tick,
    pub settles: Tick,
    pub closes: bool,
    pub lease: Lease,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Report {
    /// How many orders have been taken, and whether the last has been carried out in all but slow partitions.
    pub orders: u64,
    pub is_done: bool,
    /// How many frames every partition has.
    pub confirmed: u64,
    pub settled: Tick,
    /// The most partitions of one stream that have been waited for at once, and that stream.
    pub spread: (u32, u16),
}

pub(super) struct AppendWriter {
    client: Arc<Client>,
    /// A stand-in has none.
    producer: Option<Producer>,
    bookmarks: Partition,
    lease: Lease,
    outputs: Vec<(Topic, u32)>,
    orders: mpsc::Sender<Order>,
    reports: watch::Receiver<Result<Report>>,
    last: Report,
    begun: u64,
    recorded: watch::Receiver<u64>,
    pace: Pace,
    pump: AbortHandle,
}

impl AppendWriter {
    /// It writes nothing before its first order, since whoever opened it may turn out not to be the owner.
    pub fn new(to: Destination, right: Right, found: Bookmark) -> AppendWriter {
        let (mut producer, inherited) = match right {
            Right::Own(producer) => (Some(producer), None),
            Right::Inherited(sequences) => (None, Some(sequences)),
        };
        producer.iter_mut().for_each(Producer::unbind);
        let (last, begun) = (Report { confirmed: found.count, ..Report::default() }, found.frames_begun());
        let (client, bookmarks, lease, outputs) =
            (to.client.clone(), to.bookmarks.clone(), to.lease, to.outputs.clone());
        let ((orders, ordered), (reporter, reports)) = (mpsc::channel(1), watch::channel(Ok(last)));
        let pump = Pump::new(to, found, inherited);
        let (recorded, pump) = (pump.recorded(), tokio::spawn(pump.run(ordered, reporter)).abort_handle());
        let pace = Pace::new(Instant::now());
        AppendWriter { client, producer, bookmarks, lease, outputs, orders, reports, last, begun, recorded, pace, pump }
    }

    async fn give(&mut self, order: Order) -> Result<()> {
        let (number, closes) = (self.last.orders + 1, order.closes);
        self.begun = self.begun.max(order.count);
        // If the pump has ended, its last report says why.
        let _ = self.orders.send(order).await;
        self.await_report(|report| report.orders == number).await?;
        let done = self.await_report(|report| report.is_done);
        if closes { done.await } else { timeout(SLOW_AFTER, done).await.unwrap_or(Ok(())) }?;
        self.await_report(|_| true).await
    }

    async fn await_report(&mut self, is_wanted: impl Fn(&Report) -> bool) -> Result<()> {
        let report = self.reports.wait_for(|report| report.as_ref().map_or(true, &is_wanted)).await;
        self.last = report.map_err(|_| Error::Unavailable("a sink's writer has ended".into()))?.clone()?;
        Ok(())
    }
}

#[async_trait]
impl Writer for AppendWriter {
    async fn commit(&mut self, frames: &[Bytes], position: Position) -> Result<()> {
        self.commit_and_settle(frames, position, Tick::ZERO).await.map(drop)
    }

    async fn commit_and_settle(&mut self, mut frames: &[Bytes], position: Position, settles: Tick) -> Result<Tick> {
        let Position { count, frontier } = position;
        loop {
            let (slice_bytes, given_at) = (self.pace.slice_bytes(self.last.spread.0 as usize), Instant::now());
            let (mut slice, mut size_bytes) = (Vec::new(), 0);
            while size_bytes < slice_bytes
                && let Some(frame) = frames.split_off_first()
            {
                size_bytes += slice.push_mut(frame.clone()).len();
            }
            let count = count - frames.len() as u64;
            self.give(Order { frames: slice, count, frontier, settles, closes: false, lease: self.lease }).await?;
            if size_bytes > 0 {
                self.pace.record(size_bytes, given_at, Instant::now());
            }
            if frames.is_empty() {
                return Ok(self.last.settled);
            }
        }
    }

    async fn flush(&mut self, count: u64, closes: bool) -> Result<()> {
        let (frames, frontier, settles) = Default::default();
        self.give(Order { frames, count, frontier, settles, closes, lease: self.lease }).await
    }

    fn partial(&self) -> Option<Range<u64>> {
        Some(self.last.confirmed..self.begun)
    }

    fn recorded(&self) -> Option<watch::Receiver<u64>> {
        Some(self.recorded.clone())
    }

    async fn await_failure(&mut self) {
        let _ = self.reports.wait_for(Result::is_err).await;
    }

    fn is_stand_in(&self) -> bool {
        self.producer.is_none()
    }

    fn has_expired(&self) -> bool {
        self.lease.has_expired()
    }

    /// The coordinator refuses a transaction of this epoch if it has given out a later one, or has forgotten the id. And
    /// if it takes one, it remembers the id for as long again.
    async fn renew(&mut self) -> Result<()> {
        let producer = self.producer.as_ref().ok_or_else(|| Error::Unavailable("a stand-in is not renewed".into()))?;
        let (client, bookmarks) = (&self.client, &self.bookmarks);
        let topics = Vec::from_iter(self.outputs.iter().map(|(topic, _)| topic).chain([&bookmarks.topic]).cloned());
        let length = Expiries::read(client).await?.lease_for(client, &topics).await?;
        let (end, lease) = (client.end_offset(bookmarks).await?, Lease::begin(length));
        producer.abort_in(std::slice::from_ref(bookmarks)).await?;
        let marker = await_marker(client, bookmarks, end, producer.identity()).await?;
        let marker = marker.ok_or_else(|| Error::Unavailable(format!("Kafka has not yet marked {bookmarks}")))?;
        self.lease = lease.with_broker_time(marker.timestamp_ms);
        Ok(())
    }

    fn spread(&self) -> Option<(u32, &str, u32)> {
        let (written, stream) = self.last.spread;
        self.outputs.get(usize::from(stream)).map(|(topic, partitions)| (written, topic.name.as_str(), *partitions))
    }
}

impl Drop for AppendWriter {
    fn drop(&mut self) {
        self.pump.abort();
    }
}
