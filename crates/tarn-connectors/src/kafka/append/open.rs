//! Opening a sink: fencing its earlier writers, and then finding how far they came.

use super::POSITION_HEADER;
use super::bookmark::{Bookmark, Listing};
use super::delivery;
use super::header::Header;
use super::lease::{Expiries, Lease};
use super::search::{Marker, await_marker, find_last};
use super::wires::{Wire, Wires};
use super::writer::{AppendWriter, Destination};
use crate::kafka::Kafka;
use crate::kafka::client::{Client, Partition, Producer, Topic};
use crate::kafka::intent::Progress;
use crate::kafka::pins::Pin;
use crate::kafka::receipts::Receipt;
use crate::kafka::records::{Kind, RecordBatch};
use crate::kafka::surplus::LastRecord;
use crate::{Error, Position, Result, Writer};
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::{Duration, Instant};
use tarn_protocol::{Epoch, TaskId};
use tokio::sync::Notify;

/// After epoch 32,766 a transactional id gets another producer id, whose markers fence nobody. So no sink writes in the
/// epochs just before, and whoever gets one of those fences with it and then uses them up.
const WRITING_EPOCH_MAX: i16 = 32_000;
const PARTITIONS_AT_ONCE_MAX: usize = 64;
const FENCE_TRIES: u32 = 5;
/// The brokers' and topics' settings are read again when they are this old.
const SETTINGS_AGE_MAX: Duration = Duration::from_secs(600);

impl Kafka {
    pub(in crate::kafka) async fn open_appending(
        &self,
        task: TaskId,
        numbered: &Notify,
    ) -> Result<(Box<dyn Writer>, Position)> {
        let (outputs, bookmarks) =
            (self.output_pins().await?, self.pins.get(&self.bookmarks_name(self.job.instance)).await?);
        let (lease, receipts_trusted_until) = (Lease::begin(self.lease_length().await?), delivery::trust_from_now());
        let wires = self.wires(self.job.instance);
        let opening = Opening {
            client: &self.client,
            task,
            wires: &wires,
            bookmarks: bookmarks.partition_for(task),
            markers: HashMap::new(),
            numbered,
        };
        let transactional_id = self.own_name(self.job.instance, task);
        let (producer, found, wire, now_ms) = Box::pin(opening.run(&transactional_id, self)).await?;
        let position = Position { count: found.count, frontier: found.frontier };
        let destination = Destination {
            kafka: self.clone().into(),
            client: self.client.clone(),
            task,
            generation: self.pins.generation,
            producer: producer.identity(),
            lease: lease.with_broker_time(now_ms),
            wires,
            wire,
            receipts_trusted_until,
            bookmarks: bookmarks.partition_for(task),
            outputs: outputs.iter().map(|Pin { name, partitions, .. }| (Topic::named(name), *partitions)).collect(),
        };
        Ok((Box::new(AppendWriter::new(destination, producer, found)), position))
    }

    /// Fences a sink of either kind, of the instance that has these `bookmarks`. Gives the wires that its batches may bear.
    pub(in crate::kafka) async fn fence_sink(&self, bookmarks: &Pin, task: TaskId) -> Result<Vec<Wire>> {
        let (wires, transactional_id) = (self.wires(bookmarks.instance), self.own_name(bookmarks.instance, task));
        let (bookmarks, markers) = (bookmarks.partition_for(task), HashMap::new());
        let numbered = &Notify::new();
        let mut opening = Opening { client: &self.client, task, wires: &wires, bookmarks, markers, numbered };
        Ok(opening.shut_out(&transactional_id, self).await?.1.wires)
    }

    /// How long a sink stays open. It refuses brokers and topics on which the fence would not last.
    pub(in crate::kafka) async fn lease_length(&self) -> Result<Duration> {
        let mut known = self.lease_length.lock().await;
        if let Some((length, _)) = known.filter(|(_, read_at)| read_at.elapsed() < SETTINGS_AGE_MAX) {
            return Ok(length);
        }
        let names = self.job.outputs.iter().cloned().chain([self.bookmarks_name(self.job.instance)]);
        let topics = Vec::from_iter(names.map(|name| Topic::named(&name)));
        let length = Expiries::read(&self.client).await?.lease_for(&self.client, &topics).await?;
        *known = Some((length, Instant::now()));
        Ok(length)
    }
}

struct Opening<'a> {
    client: &'a Client,
    task: TaskId,
    wires: &'a Wires,
    bookmarks: Partition,
    /// The partitions that have been fenced.
    markers: HashMap<Partition, Marker>,
    /// Told once the producer has its epoch.
    numbered: &'a Notify,
}

impl Opening<'_> {
    /// Fences the earlier writers. Gives the producer that did it, their last bookmark, and the marker after that.
    async fn shut_out(&mut self, transactional_id: &str, kafka: &Kafka) -> Result<(Producer, Bookmark, Marker)> {
        let init = Producer::init(kafka.client.clone(), transactional_id.to_owned())
            .inspect_ok(|_| self.numbered.notify_one());
        // The last writer may name more partitions or wires until it is fenced, but seldom does, so one fence usually serves.
        let peek = async {
            let offsets =
                self.client.first_offset(&self.bookmarks).await?..self.client.end_offset(&self.bookmarks).await?;
            let bookmark = last_bookmark(self.client, &self.bookmarks, self.task, offsets.clone()).await?;
            let mut ends = self.ends_of_unfenced(bookmark.as_ref()).await?;
            ends.push((self.bookmarks.clone(), offsets.end));
            Ok((bookmark, offsets.end, ends))
        };
        let (producer, (peeked, peeked_until, ends)) = tokio::try_join!(init, peek)?;
        let tripped = peeked.as_ref().map(|it| it.wires.clone()).unwrap_or_default();
        self.fence(&producer, ends, &tripped).await?;
        let marker = self.markers[&self.bookmarks];
        let bookmark = last_bookmark(self.client, &self.bookmarks, self.task, peeked_until..marker.offset)
            .await?
            .or(peeked)
            .unwrap_or_default();
        let mut ends = Vec::new();
        if !bookmark.wires.iter().all(|wire| tripped.contains(wire)) {
            // Those markers were read before this trip, and so say nothing of the time until then.
            self.markers.clear();
            ends.push((self.bookmarks.clone(), marker.offset + 1));
        }
        ends.extend(self.ends_of_unfenced(Some(&bookmark)).await?);
        self.fence(&producer, ends, &bookmark.wires).await?;
        Ok((producer, bookmark, marker))
    }

    /// Gives the producer to write as, the bookmark brought up to date, the wire to begin with, and the brokers' time.
    async fn run(mut self, transactional_id: &str, kafka: &Kafka) -> Result<(Producer, Bookmark, Wire, i64)> {
        let (producer, mut bookmark, marker) = self.shut_out(transactional_id, kafka).await?;
        let lowest = bookmark.wires.iter().map(|wire| wire.next()).fold(Wire::first_at(marker.timestamp_ms), Wire::max);

        let (producer_id, epoch) = producer.identity();
        if epoch > WRITING_EPOCH_MAX {
            let init = || Producer::init(kafka.client.clone(), transactional_id.to_owned());
            while init().await?.identity().0 == producer_id {}
            return Err(Error::Unavailable(format!("task {}'s sink has been given a new producer id", self.task)));
        }
        bookmark.receipts = kafka.standing_receipts(&bookmark.receipts, bookmark.generation);
        if let Some(Progress { position, receipts, .. }) =
            kafka.inherit_from_position(self.task, bookmark.generation, &producer).await?
        {
            bookmark = Bookmark {
                count: position.count,
                frontier: position.frontier,
                receipts,
                producer_id: producer.identity().0,
                ..Bookmark::default()
            };
        }
        if bookmark.generation != kafka.pins.generation {
            (bookmark.listed, bookmark.set_aside) = Default::default();
        }
        let last = bookmark.clone();
        let (wire, (), (), ()) = tokio::try_join!(
            self.wires.lowest_from(lowest),
            last.receipts.check(self.client, None),
            self.refuse_unlisted_output(kafka, &last, producer.identity()),
            self.catch_up(&mut bookmark)
        )?;
        Ok((producer, bookmark, wire, marker.timestamp_ms))
    }

    /// Fails if a partition that the `last` bookmark does not list has messages of frames that it does not count.
    async fn refuse_unlisted_output(&self, kafka: &Kafka, last: &Bookmark, opened_as: (i64, i16)) -> Result<()> {
        let generation = kafka.pins.generation;
        let count = if last.generation == generation { last.count } else { 0 };
        let listed = HashSet::<Partition>::from_iter(last.listed.iter().map(Listing::partition));
        let is_uncounted = |batch: &RecordBatch, buffer: &[u8]| {
            let value = (batch.kind == Kind::Plain).then(|| batch.last_header(buffer, POSITION_HEADER).ok()?).flatten();
            let header = value.and_then(|value| Header::decode(&value));
            header.is_some_and(|it| it.frontier.epoch >= generation && it.end.frames_begun() > count)
        };
        let written_by = if last.count > 0 { last.producer_id } else { opened_as.0 };
        let last =
            LastRecord { task: self.task, partition: &self.bookmarks, offset: last.offset, written_by, opened_as };
        kafka.refuse_surplus(last, |partition, _| !listed.contains(partition), is_uncounted).await
    }

    /// Where each listed partition that has not been fenced ends now. One whose topic has been deleted needs no fence.
    async fn ends_of_unfenced(&self, bookmark: Option<&Bookmark>) -> Result<Vec<(Partition, u64)>> {
        let mut partitions = Vec::new();
        for same in bookmark.map_or(&[][..], |it| &it.listed).chunk_by(|a, b| a.topic == b.topic) {
            let unfenced = same.iter().map(Listing::partition).filter(|it| !self.markers.contains_key(it));
            let unfenced = Vec::from_iter(unfenced);
            if !unfenced.is_empty() && self.client.has_topic(&unfenced[0].topic, same[0].topic_id).await? {
                partitions.extend(unfenced);
            }
        }
        let ends = self.client.end_offsets(&Vec::from_iter(&partitions)).await?;
        let mut ends = Vec::from_iter(ends.into_iter().map(|(partition, end)| (partition.clone(), end)));
        ends.sort_by(|(a, _), (b, _)| a.topic.name.cmp(&b.topic.name));
        Ok(ends)
    }

    /// Aborts an empty transaction in these partitions, until each has its marker after the offset beside it.
    /// The markers are read back only once the wires are tripped.
    async fn fence(&mut self, producer: &Producer, mut unfenced: Vec<(Partition, u64)>, wires: &[Wire]) -> Result<()> {
        for _ in 0..FENCE_TRIES {
            if unfenced.is_empty() {
                break;
            }
            let partitions = Vec::from_iter(unfenced.iter().map(|(partition, _)| partition.clone()));
            let trips = try_join_all(wires.iter().map(|wire| self.wires.trip(*wire, &partitions)));
            tokio::try_join!(producer.abort_in(&partitions), trips)?;
            let waits =
                unfenced.iter().map(|(partition, end)| await_marker(self.client, partition, *end, producer.identity()));
            let waits = stream::iter(Vec::from_iter(waits)).buffered(PARTITIONS_AT_ONCE_MAX);
            let markers: Vec<_> = waits.try_collect().await?;
            self.markers
                .extend(unfenced.iter().zip(markers).filter_map(|((it, _), marker)| Some((it.clone(), marker?))));
            unfenced.retain(|(partition, _)| !self.markers.contains_key(partition));
        }
        match unfenced.first() {
            None => Ok(()),
            Some((partition, _)) => Err(Error::Unavailable(format!("Kafka has not yet fenced {partition}"))),
        }
    }

    /// Adds to the bookmark what was written after it.
    async fn catch_up(&self, bookmark: &mut Bookmark) -> Result<()> {
        let searches = Vec::from_iter(bookmark.listed.iter().map(|it| self.last_header(it, bookmark.producer_id)));
        let found: Vec<_> = stream::iter(searches).buffered(PARTITIONS_AT_ONCE_MAX).try_collect().await?;
        bookmark.set_aside.settle(found.iter().any(|(last, _)| last.is_some()));
        for (listing, (last, marker)) in bookmark.listed.iter_mut().zip(found) {
            let (header, receipt) = last.unzip();
            let Header { end, frontier } = header.unwrap_or_default();
            receipt.into_iter().for_each(|it| bookmark.receipts.insert(&listing.partition(), listing.topic_id, it));
            (listing.end, listing.floor) = (listing.end.max(end), marker.offset + 1);
            bookmark.frontier = bookmark.frontier.max(frontier);
        }
        Ok(())
    }

    async fn last_header(&self, listing: &Listing, producer_id: i64) -> Result<(Option<(Header, Receipt)>, Marker)> {
        let partition = listing.partition();
        let unknown = |why: &str| {
            Error::Fatal(format!("{partition} {why}, so nothing tells what task {} has committed there", self.task))
        };
        let marker =
            *self.markers.get(&partition).ok_or_else(|| unknown("has been deleted while the job was using it"))?;
        if marker.offset < listing.floor {
            return Err(unknown("has lost messages that Kafka had confirmed"));
        }
        // The inner `None` is a batch of this sink's whose last message, and so its header, has been compacted away.
        let pick = |batch: &RecordBatch, buffer: &[u8]| {
            if batch.producer_id != producer_id || batch.kind != Kind::Plain {
                return Ok(None);
            }
            let unreadable = |why| Error::Fatal(partition.unreadable(batch.offsets.start, why));
            let value = batch.last_header(buffer, POSITION_HEADER).map_err(unreadable)?;
            Ok(Some(value.and_then(|value| Some((Header::decode(&value)?, Receipt::of(batch))))))
        };
        let last = find_last(self.client, &partition, listing.floor..marker.offset, pick).await?;
        if last.has_gap || matches!(last.found, Some(None)) {
            return Err(unknown(&format!(
                "has had messages after offset {} removed; its retention.ms and min.compaction.lag.ms must outlast an outage",
                listing.floor
            )));
        }
        Ok((last.found.flatten(), marker))
    }
}

/// The generation and the progress of a sink that has been stopped, and so needs no fence.
pub(in crate::kafka) async fn read_bookmark(
    client: &Client,
    bookmarks: &Partition,
    task: TaskId,
) -> Result<Option<(Epoch, Progress)>> {
    let offsets = client.first_offset(bookmarks).await?..client.end_offset(bookmarks).await?;
    let Some(Bookmark { generation, count, frontier, receipts, .. }) =
        last_bookmark(client, bookmarks, task, offsets).await?
    else {
        return Ok(None);
    };
    Ok(Some((generation, Progress { position: Position { count, frontier }, receipts, ..Progress::default() })))
}

async fn last_bookmark(
    client: &Client,
    bookmarks: &Partition,
    task: TaskId,
    offsets: Range<u64>,
) -> Result<Option<Bookmark>> {
    let pick = |batch: &RecordBatch, buffer: &[u8]| {
        let damaged = || Error::Fatal(format!("offset {} of {} is not Tarn's", batch.offsets.start, bookmarks));
        // A broker may compress what it is given.
        let mut plain = Vec::new();
        let (body, buffer) = (batch.decompress(buffer, &mut plain).map_err(|_| damaged())?, &plain);
        let mut records = batch.records(buffer, body).filter(|_| batch.kind == Kind::Plain);
        let Some(record) = records.next().transpose().map_err(|_| damaged())? else { return Ok(None) };
        let is_own = record.key.is_some_and(|key| buffer[key] == task.0.to_be_bytes());
        let placed = |bookmark| Bookmark { offset: batch.offsets.start, ..bookmark };
        is_own.then(|| Bookmark::decode(&buffer[record.value]).map(placed).ok_or_else(damaged)).transpose()
    };
    // Compaction removes only a bookmark that has a successor.
    Ok(find_last(client, bookmarks, offsets, pick).await?.found)
}

impl Listing {
    fn partition(&self) -> Partition {
        Topic::named(&self.topic).partition(self.partition)
    }
}
