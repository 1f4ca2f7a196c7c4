//! Reading a partition: as a consumer that follows it, or all at once.

use super::failure::{Attempt, Attempts, DOUBT, Failure, check, only};
use super::gather::Gatherings;
use super::metadata::{Broker, Route};
use super::offsets::End;
use super::turns::Turn;
use super::{Client, Partition};
use crate::kafka::records::{Kind, Malformed, RecordBatch};
use crate::kafka::usage::Traffic;
use crate::{Continuity, Error, Message, Result};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::{AbortedTransaction, PartitionData};
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::{Cause, Halt};
use tokio::time::Instant;
use uuid::Uuid;

/// How long a broker holds a fetch that has nothing to give. It is less than [`super::SILENCE`].
pub(super) const LONG_POLL_MS: i32 = 500;
/// The same for a fetch that has a turn, for which others may be waiting.
const SHORT_POLL_MS: i32 = 1;
pub const FOLLOW_BYTES_MAX: i32 = 1 << 20;
const SCAN_BYTES_MAX: i32 = 8 << 20;
/// Only a request's first batch comes whole whatever the limit, so each partition that shares one asks for this much.
const GATHERED_BYTES_MIN: i32 = 16 << 10;
/// A leader that is cut off from its cluster looks just like a quiet partition, so silence is checked this often.
pub(super) const QUIET_METADATA_AGE: Duration = Duration::from_secs(2);

const PROBE: Message<'_> = Message::new(None, &[]);

/// Fetches of uncommitted messages, each with the id of its topic.
pub(super) type GatheredFetches = Gatherings<(Uuid, FetchPartition), PartitionData>;

/// How far a partition has been read.
#[derive(Clone, Copy)]
pub struct Place {
    pub offset: u64,
    /// That of the batch just before, if it was read. With it the leader can tell that its log has since diverged.
    pub leader_epoch: Option<i32>,
}

/// Whole batches, with right checksums.
#[derive(Default)]
pub struct Fetched {
    pub buffer: Bytes,
    pub batches: Vec<RecordBatch>,
    /// The aborted transactions that overlap them.
    pub aborted: Vec<AbortedTransaction>,
    /// Whether the partition had nothing more that is committed.
    pub is_caught_up: bool,
    /// Whether it had more than that, which may not be read until an open transaction ends.
    pub has_open_transaction: bool,
    /// Whether the reader is to ask again without its leader epoch, of which compaction has left no trace.
    pub is_epoch_gone: bool,
    /// The partition's high watermark.
    pub partition_end: u64,
}

/// Where a scan stops.
#[derive(Clone, Copy)]
pub enum ScanEnd {
    /// Where the leader says that the partition ends. A leader that has been deposed unawares says too little.
    Visible,
    /// After everything that was acknowledged before the scan began. To be sure of that it appends an empty probe,
    /// which only the true leader can get acknowledged, and reads until it gets there.
    Acknowledged,
    /// At this offset, which the caller has seen acknowledged.
    Before(u64),
}

/// A message or a marker that a scan met.
pub struct Scanned<'a> {
    pub offset: u64,
    pub kind: Kind,
    pub producer_id: i64,
    pub producer_epoch: i16,
    pub key: &'a [u8],
    pub value: &'a [u8],
}

/// How a search came out.
pub enum Search<T> {
    Found(T),
    /// Retention or compaction has removed something on the way.
    Deleted,
    Ended,
}

#[derive(Clone, Copy)]
pub(super) enum Isolation {
    Uncommitted = 0,
    Committed = 1,
}

impl Client {
    /// The next batches that are in no open transaction. If the partition stays quiet for a while, there are none.
    ///
    /// A reader that has caught up shares a paced request with others. Any other has one to itself in its turn, which is
    /// answered at once. The turn should be kept for as long as the batches are counted nowhere else.
    pub async fn follow(
        self: &Arc<Client>,
        partition: &Partition,
        place: Place,
        bytes_max: i32,
        is_caught_up: bool,
    ) -> Result<(Fetched, Option<Turn>)> {
        let (mut attempts, mut may_share) = (Attempts::new(), is_caught_up);
        loop {
            // A second attempt is made alone, so that a partition which keeps failing cuts short no other's long poll.
            match self.follow_once(partition, place, bytes_max, std::mem::take(&mut may_share)).await {
                Ok(fetched) => return Ok(fetched),
                Err(failure) => attempts.after(failure, self).await?,
            }
        }
    }

    async fn follow_once(
        self: &Arc<Client>,
        partition: &Partition,
        place: Place,
        bytes_max: i32,
        may_share: bool,
    ) -> Attempt<(Fetched, Option<Turn>)> {
        let route = self.route(partition).await?;
        let wanted = wanted(partition, &route, place, bytes_max);
        let (turn, wait_ms) = match may_share {
            true => (None, LONG_POLL_MS),
            false => (Some(self.await_turn_at(partition, &route).await?), SHORT_POLL_MS),
        };
        let data = match may_share.then(|| self.join_fetch(&route, &wanted)).flatten() {
            Some(answer) => answer.await?,
            None => self.fetch_alone(partition, &route, wanted, Isolation::Committed, wait_ms).await?,
        };
        if self.is_epoch_gone(&data, partition, place).await? {
            return Ok((Fetched { is_epoch_gone: true, ..Fetched::default() }, turn));
        }
        let Some(fetched) = unpack(data, partition, place.offset)? else {
            return Err(self.out_of_range(partition, place).await?);
        };
        if fetched.batches.is_empty() && !may_share {
            self.refresh_if_older(QUIET_METADATA_AGE).await?;
        }
        Ok((fetched, turn))
    }

    /// Whether an answer denies the epoch of `place` only for want of its batches. A new replica learns epochs from the batches
    /// that it copies. A log that has really diverged ends earlier, or has another epoch's batch just before the place.
    async fn is_epoch_gone(&self, data: &PartitionData, partition: &Partition, place: Place) -> Attempt<bool> {
        if data.error_code != 0 || data.diverging_epoch.end_offset < place.offset.max(1) as i64 {
            return Ok(false);
        }
        let before = Place { offset: place.offset - 1, leader_epoch: None };
        let fetched = Box::pin(self.fetch(partition, before, Isolation::Uncommitted, 1)).await?;
        Ok(fetched.is_some_and(|it| it.batches.first().is_none_or(|batch| batch.offsets.start > before.offset)))
    }

    /// What the leader makes of the epoch in which a partition was read up to `place`.
    pub async fn continuity(&self, partition: &Partition, place: Place) -> Result<Continuity> {
        self.retry(|| async {
            let route = self.route(partition).await?;
            let wanted = wanted(partition, &route, place, 1);
            let data = self.fetch_alone(partition, &route, wanted, Isolation::Uncommitted, LONG_POLL_MS).await?;
            if data.error_code == ResponseError::OffsetOutOfRange.code() {
                let first = self.list_offset(partition, End::Earliest).await?;
                return Ok(match self.list_offset(partition, End::Latest).await? {
                    end if end < place.offset => Continuity::CutBackTo(end),
                    _ if first <= place.offset => Continuity::Overwritten,
                    _ => Continuity::Unbroken,
                });
            }
            check(data.error_code, format_args!("read {partition}"))?;
            Ok(match u64::try_from(data.diverging_epoch.end_offset) {
                Ok(end) if end < place.offset => Continuity::CutBackTo(end),
                Ok(_) if !self.is_epoch_gone(&data, partition, place).await? => Continuity::Overwritten,
                _ => Continuity::Unbroken,
            })
        })
        .await
    }

    /// The batch that holds an offset which was passed before, or what follows it. There is none if it has been deleted, is
    /// only in a remote tier, or cannot be read, as when the job has given it up.
    pub async fn look_back(&self, partition: &Partition, offset: u64) -> Result<Fetched> {
        let place = Place { offset, leader_epoch: None };
        self.retry(|| async {
            // A takeover waits for this, so both questions go at once.
            let local = async { self.is_local(partition, offset).await.map_err(Some)?.then_some(()).ok_or(None) };
            // A broker gives the first batch whole, whatever the limit.
            let fetch = async { self.fetch_raw(partition, place, Isolation::Committed, 1).await.map_err(Some) };
            let data = match tokio::try_join!(local, fetch) {
                Ok(((), data)) => data,
                Err(None) => return Ok(Fetched::default()),
                Err(Some(failure)) => return Err(failure),
            };
            match end_of_unreadable(&data) {
                Some(_) => Ok(Fetched::default()),
                None => Ok(unpack(data, partition, offset)?.unwrap_or_default()),
            }
        })
        .await
    }

    /// The first offset from this one on that is in no batch which cannot be read.
    pub async fn next_readable(&self, partition: &Partition, mut offset: u64) -> Result<u64> {
        loop {
            let place = Place { offset, leader_epoch: None };
            let look = || async {
                let data = self.fetch_raw(partition, place, Isolation::Uncommitted, FOLLOW_BYTES_MAX).await?;
                let end = end_of_unreadable(&data);
                if end.is_none() {
                    unpack(data, partition, offset)?;
                }
                Ok(end)
            };
            match self.retry(look).await? {
                Some(end) if end > offset => offset = end,
                _ => return Ok(offset),
            }
        }
    }

    /// The batch that holds an offset which Kafka has acknowledged, unless retention or compaction has removed it, or it is
    /// only in a remote tier. If the log now ends before that, it fails for good with the text that `lost` gives.
    pub async fn batch_at(
        &self,
        partition: &Partition,
        offset: u64,
        lost: impl Fn() -> String,
    ) -> Result<Option<RecordBatch>> {
        let place = Place { offset, leader_epoch: None };
        self.retry(|| async {
            if !self.is_local(partition, offset).await? {
                return Ok(None);
            }
            let fetched = self.fetch(partition, place, Isolation::Uncommitted, 1).await?;
            if let Some(batch) = fetched.and_then(|fetched| fetched.batches.into_iter().next()) {
                Ok(Some(batch).filter(|batch| batch.offsets.start <= offset))
            } else if self.list_offset(partition, End::Earliest).await? > offset {
                Ok(None)
            } else if self.list_offset(partition, End::Latest).await? <= offset {
                Err(Failure::suspect(lost()))
            } else {
                Err(Failure::Stale(format!("{partition} moved")))
            }
        })
        .await
    }

    /// The batch that holds an offset, if that is only in a remote tier and the tier gives it at the first attempt.
    pub async fn remote_batch_at(&self, partition: &Partition, offset: u64) -> Option<RecordBatch> {
        if self.is_local(partition, offset).await.ok()? {
            return None;
        }
        let route = self.route(partition).await.ok()?;
        let wanted = wanted(partition, &route, Place { offset, leader_epoch: None }, 1);
        // It goes alone, since a broker holds the whole request until the tier answers.
        let data = self.fetch_alone(partition, &route, wanted, Isolation::Uncommitted, LONG_POLL_MS).await.ok()?;
        unpack(data, partition, offset).ok()??.batches.into_iter().next().filter(|it| it.offsets.start <= offset)
    }

    /// The next batches, committed or not, or `None` if the offset is out of range. It waits a little for the first.
    pub async fn read_uncommitted(&self, partition: &Partition, offset: u64) -> Result<Option<Fetched>> {
        let place = Place { offset, leader_epoch: None };
        self.retry(|| self.fetch(partition, place, Isolation::Uncommitted, FOLLOW_BYTES_MAX)).await
    }

    /// Fails unless this client may read the partition. A fetch from beyond its end is answered at once.
    pub async fn check_readable(&self, partition: &Partition) -> Result<()> {
        self.look_back(partition, i64::MAX as u64).await.map(drop)
    }

    /// Folds a whole partition, open and aborted transactions included, and tells which offsets that covered.
    /// Messages without a key are left out.
    pub async fn scan<T: Default>(
        &self,
        partition: &Partition,
        end: ScanEnd,
        fold: impl Fn(&mut T, Scanned<'_>) -> Result<()>,
    ) -> Result<(T, Range<u64>)> {
        'restart: loop {
            let start = self.first_offset(partition).await?;
            let end = match end {
                ScanEnd::Visible => self.end_offset(partition).await?,
                // Reading the probe back also shows that it went to the right topic: only a fetch names the topic's id.
                ScanEnd::Acknowledged => self.append_one(partition, PROBE).await?.offset + 1,
                ScanEnd::Before(end) => end,
            };
            let mut folded = T::default();
            let mut offset = start;
            while offset < end {
                let Some(fetched) = self.retry(|| self.fetch_for_scan(partition, offset)).await? else {
                    continue 'restart;
                };
                for batch in fetched.batches.iter().take_while(|batch| batch.offsets.start < end) {
                    scan_batch(partition, &fetched.buffer, batch, |scanned| fold(&mut folded, scanned))?;
                    offset = batch.offsets.end;
                }
            }
            return Ok((folded, start..end));
        }
    }

    /// Shows `judge` each batch that begins at or after `floor`, committed or not, until it finds something.
    pub async fn search<T>(
        &self,
        partition: &Partition,
        floor: u64,
        mut judge: impl FnMut(&RecordBatch) -> Option<T>,
    ) -> Result<Search<T>> {
        self.search_contents(partition, floor, |batch, _| judge(batch)).await
    }

    /// The same, and `judge` is also given the buffer that the batch is in.
    pub async fn search_contents<T>(
        &self,
        partition: &Partition,
        floor: u64,
        mut judge: impl FnMut(&RecordBatch, &[u8]) -> Option<T>,
    ) -> Result<Search<T>> {
        let end = self.end_offset(partition).await?;
        let mut offset = floor;
        while offset < end {
            let place = Place { offset, leader_epoch: None };
            let fetch = || self.fetch(partition, place, Isolation::Uncommitted, FOLLOW_BYTES_MAX);
            let Some(fetched) = self.retry(fetch).await? else {
                let is_deleted = self.first_offset(partition).await? > offset;
                return Ok(if is_deleted { Search::Deleted } else { Search::Ended });
            };
            if fetched.batches.is_empty() {
                return Ok(Search::Ended);
            }
            for batch in &fetched.batches {
                if batch.offsets.start > offset {
                    return Ok(Search::Deleted);
                }
                if let Some(found) = (batch.offsets.start >= floor).then(|| judge(batch, &fetched.buffer)).flatten() {
                    return Ok(Search::Found(found));
                }
                offset = batch.offsets.end;
            }
        }
        Ok(Search::Ended)
    }

    /// Like [`Client::search`], for something that has been acknowledged. A leader that has been deposed unawares shows too
    /// little, so the search is made again, with a new judge, until it has ended in vain for a while.
    pub async fn search_surely<T, J: FnMut(&RecordBatch) -> Option<T>>(
        &self,
        partition: &Partition,
        floor: u64,
        new_judge: impl Fn() -> J,
    ) -> Result<Search<T>> {
        for _ in 0..DOUBT.as_secs() {
            match self.search(partition, floor, new_judge()).await? {
                Search::Ended => tokio::time::sleep(Duration::from_secs(1)).await,
                outcome => return Ok(outcome),
            }
            self.reach().await?;
        }
        self.search(partition, floor, new_judge()).await
    }

    /// At least one batch, or `None` if `offset` has been deleted since the scan began.
    async fn fetch_for_scan(&self, partition: &Partition, offset: u64) -> Attempt<Option<Fetched>> {
        let place = Place { offset, leader_epoch: None };
        match self.fetch(partition, place, Isolation::Uncommitted, SCAN_BYTES_MAX).await? {
            Some(fetched) if fetched.batches.first().is_some_and(|batch| batch.offsets.start <= offset) => {
                Ok(Some(fetched))
            }
            Some(fetched) if !fetched.batches.is_empty() => Err(Failure::Final(Error::fatal(format!(
                "offset {offset} is missing from {partition}; its cleanup.policy must be delete"
            )))),
            None if self.list_offset(partition, End::Earliest).await? > offset => Ok(None),
            _ => Err(Failure::Stale(format!("the leader of {partition} has not yet reached offset {offset}"))),
        }
    }

    /// Gives `None` if the offset is out of range.
    async fn fetch(
        &self,
        partition: &Partition,
        place: Place,
        isolation: Isolation,
        bytes_max: i32,
    ) -> Attempt<Option<Fetched>> {
        unpack(self.fetch_raw(partition, place, isolation, bytes_max).await?, partition, place.offset)
    }

    /// Its answer has no batch only if it has an error, or the partition has nothing more to give.
    async fn fetch_raw(
        &self,
        partition: &Partition,
        place: Place,
        isolation: Isolation,
        bytes_max: i32,
    ) -> Attempt<PartitionData> {
        let route = self.route(partition).await?;
        let wanted = wanted(partition, &route, place, bytes_max);
        let gathered = match isolation {
            Isolation::Uncommitted => self.fetch_gathered(partition, &route, &wanted).await?,
            Isolation::Committed => None,
        };
        let data = match gathered {
            Some(data) => data,
            None => self.fetch_alone(partition, &route, wanted, isolation, LONG_POLL_MS).await?,
        };
        // That is how a broker answers when its remote tier takes longer than `remote.fetch.max.wait.ms`.
        if is_withheld(&data, place.offset, isolation) && data.records.as_ref().is_none_or(Bytes::is_empty) {
            return Err(Failure::Stale(format!(
                "Kafka has offset {} of {partition}, but gave nothing in time; if that is in a remote tier, raise the \
                 brokers' remote.fetch.max.wait.ms",
                place.offset
            )));
        }
        Ok(data)
    }

    /// Gives `None` if the partition's next batch did not fit the request that it shared.
    async fn fetch_gathered(
        &self,
        partition: &Partition,
        route: &Route,
        wanted: &FetchPartition,
    ) -> Attempt<Option<PartitionData>> {
        let began = Instant::now();
        let send = |mut asked: Vec<(Partition, (Uuid, FetchPartition))>| async move {
            if asked.len() > 1 {
                for (_, (_, wanted)) in &mut asked {
                    wanted.partition_max_bytes = wanted.partition_max_bytes.max(GATHERED_BYTES_MIN);
                }
            }
            self.fetch_all(&route.broker, &asked, Isolation::Uncommitted, LONG_POLL_MS).await
        };
        loop {
            let data =
                self.gathered_fetches.ask(&route.broker, partition, (route.topic_id, wanted.clone()), send).await?;
            if is_withheld(&data, wanted.fetch_offset as u64, Isolation::Uncommitted) {
                return Ok(None);
            }
            // Another partition's batches end the wait of one that has none yet.
            let has_waited = began.elapsed() >= Duration::from_millis(LONG_POLL_MS as u64);
            if has_waited || data.error_code != 0 || has_batch(&data) {
                return Ok(Some(data));
            }
        }
    }

    async fn fetch_alone(
        &self,
        partition: &Partition,
        route: &Route,
        wanted: FetchPartition,
        isolation: Isolation,
        wait_ms: i32,
    ) -> Attempt<PartitionData> {
        let asked = [(partition.clone(), (route.topic_id, wanted))];
        only(self.fetch_all(&route.broker, &asked, isolation, wait_ms).await?)?
    }

    /// Those of one topic must be next to each other.
    async fn fetch_all(
        &self,
        broker: &Broker,
        asked: &[(Partition, (Uuid, FetchPartition))],
        isolation: Isolation,
        wait_ms: i32,
    ) -> Attempt<Vec<Attempt<PartitionData>>> {
        let topic = |same: &[(Partition, (Uuid, FetchPartition))]| {
            let (_, (topic_id, _)) = same[0];
            let partitions = same.iter().map(|(_, (_, wanted))| wanted.clone());
            FetchTopic::default().with_topic_id(topic_id).with_partitions(partitions.collect())
        };
        let request = FetchRequest::default()
            .with_max_wait_ms(wait_ms)
            .with_min_bytes(1)
            .with_max_bytes(SCAN_BYTES_MAX)
            .with_isolation_level(isolation as i8)
            .with_topics(asked.chunk_by(|(_, (a, _)), (_, (b, _))| a == b).map(topic).collect());
        let response = self.send(broker, &request).await?;
        check(response.error_code, format_args!("read {}", asked[0].0))?;
        if response.responses.is_empty() && response.throttle_time_ms > 0 {
            return Err(Failure::Stale(Traffic::Fetch.describe_throttle()));
        }
        let mut answers = HashMap::new();
        for topic in response.responses {
            answers.extend(topic.partitions.into_iter().map(|data| ((topic.topic_id, data.partition_index), data)));
        }
        Ok(asked.iter().map(|(partition, (id, _))| only(answers.remove(&(*id, partition.index)))).collect())
    }

    async fn out_of_range(&self, partition: &Partition, place: Place) -> Attempt<Failure> {
        let offset = place.offset;
        let first = self.list_offset(partition, End::Earliest).await?;
        if offset < first {
            return Ok(Failure::Final(Error::fatal(format!(
                "the job needs offset {offset} of {partition}, but retention has deleted everything before {first}; \
                 raise the topic's retention"
            ))));
        }
        let end = self.list_offset(partition, End::Latest).await?;
        Ok(if end < offset {
            Failure::suspect(partition.truncated(offset, end))
        } else if place.leader_epoch.is_some() {
            // Its leader has never heard of that epoch, as when the brokers have been restored from a backup.
            Failure::suspect(partition.truncated(offset, offset.saturating_sub(1)))
        } else {
            Failure::Stale(format!("{partition} moved"))
        })
    }
}

fn wanted(partition: &Partition, route: &Route, place: Place, bytes_max: i32) -> FetchPartition {
    FetchPartition::default()
        .with_partition(partition.index)
        .with_current_leader_epoch(route.leader_epoch)
        .with_fetch_offset(place.offset as i64)
        .with_last_fetched_epoch(place.leader_epoch.unwrap_or(-1))
        .with_partition_max_bytes(bytes_max)
}

/// Whether the partition has something at this offset, and the answer has no whole batch of it.
fn is_withheld(data: &PartitionData, offset: u64, isolation: Isolation) -> bool {
    let end = match isolation {
        Isolation::Uncommitted => data.high_watermark,
        Isolation::Committed => data.last_stable_offset,
    };
    data.error_code == 0 && data.diverging_epoch.end_offset < 0 && (offset as i64) < end && !has_batch(data)
}

fn has_batch(data: &PartitionData) -> bool {
    data.records.as_deref().is_some_and(RecordBatch::begins_whole)
}

fn unpack(data: PartitionData, partition: &Partition, offset: u64) -> Attempt<Option<Fetched>> {
    if data.error_code == ResponseError::OffsetOutOfRange.code() {
        return Ok(None);
    }
    check(data.error_code, format_args!("read {partition}"))?;
    if let Ok(end) = u64::try_from(data.diverging_epoch.end_offset) {
        return Err(Failure::suspect(partition.truncated(offset, end)));
    }
    let buffer = data.records.unwrap_or_default();
    let batches = RecordBatch::split(&buffer).map_err(|why| Failure::suspect(partition.unreadable(offset, why)))?;
    let is_caught_up = batches.last().map_or(offset, |batch| batch.offsets.end) as i64 >= data.last_stable_offset;
    let has_open_transaction = data.high_watermark > data.last_stable_offset;
    let aborted = data.aborted_transactions.unwrap_or_default();
    let partition_end = data.high_watermark.try_into().unwrap_or(0);
    Ok(Some(Fetched {
        buffer,
        batches,
        aborted,
        is_caught_up,
        has_open_transaction,
        is_epoch_gone: false,
        partition_end,
    }))
}

fn end_of_unreadable(data: &PartitionData) -> Option<u64> {
    Some(RecordBatch::end_of_unreadable(data.records.as_deref()?)?.min(data.high_watermark.try_into().ok()?))
}

fn scan_batch(
    partition: &Partition,
    buffer: &[u8],
    batch: &RecordBatch,
    mut visit: impl FnMut(Scanned<'_>) -> Result<()>,
) -> Result<()> {
    let unreadable = |why| Error::fatal(partition.unreadable(batch.offsets.start, why));
    let mut plain = Vec::new();
    let (body, buffer) = match batch.is_compressed() {
        true => (batch.decompress(buffer, &mut plain).map_err(unreadable)?, plain.as_slice()),
        false => (batch.body.clone(), buffer),
    };
    for record in batch.records(buffer, body) {
        let record = record.map_err(unreadable)?;
        let Some(key) = record.key else { continue };
        let (key, value) = (&buffer[key], &buffer[record.value]);
        let RecordBatch { kind, producer_id, producer_epoch, .. } = *batch;
        visit(Scanned { offset: record.offset, kind, producer_id, producer_epoch, key, value })?;
    }
    Ok(())
}

impl Partition {
    /// The text of the error for a log that has been cut back to `end`, below what was read.
    pub fn truncated(&self, offset: u64, end: u64) -> String {
        format!(
            "the job has read {self} up to offset {offset}, but Kafka has lost its messages from {end} on; \
             see docs/kafka.md for how to prevent that"
        )
    }

    /// The text of the error for a log that no longer has what a sink wrote at `offset`.
    pub fn lost_output(&self, offset: u64) -> String {
        format!(
            "{self} has lost messages that Kafka had confirmed, among them those at offset {offset}, and the job no longer \
             has them; see docs/kafka.md for how to prevent that"
        )
    }

    /// The text of the error for records that make no sense.
    pub fn unreadable(&self, offset: u64, why: Malformed) -> Halt {
        Halt::new(Cause::UnreadableInput, format!("{self} cannot be read from offset {offset} on: {why}"))
    }
}
