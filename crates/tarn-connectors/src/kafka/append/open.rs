//! Opening a sink: fencing its earlier writers, and then finding how far they came.

use super::POSITION_HEADER;
use super::bookmark::{Bookmark, Listing};
use super::catch_up::{CatchUp, PARTITIONS_AT_ONCE_MAX};
use super::delivery;
use super::header::Header;
use super::lease::{Expiries, Lease};
use super::search::{Marker, await_marker, find_last};
use super::wires::{Wire, Wires};
use super::writer::{AppendWriter, Destination, Right};
use crate::kafka::Kafka;
use crate::kafka::client::{Client, Partition, Producer, Topic};
use crate::kafka::intent::Progress;
use crate::kafka::pins::Pin;
use crate::kafka::records::{Kind, RecordBatch};
use crate::kafka::surplus::LastRecord;
use crate::{Error, Opener, Position, Result, Writer};
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use std::collections::{HashMap, HashSet};
use std::future::pending;
use std::ops::Range;
use std::time::{Duration, Instant};
use tarn_protocol::{Epoch, TaskId};
use tokio::sync::Notify;
use tokio::time::sleep;

/// After epoch 32,766 a transactional id gets another producer id, whose markers fence nobody. So no sink writes in the
/// epochs just before, and whoever gets one of those fences with it and then uses them up.
const WRITING_EPOCH_MAX: i16 = 32_000;
/// A stand-in costs its sink a second open later on, so a sound coordinator should not cause one.
const COORDINATOR_PATIENCE: Duration = Duration::from_millis(150);
const FENCE_TRIES: u32 = 5;
/// The brokers' and topics' settings are read again when they are this old.
const SETTINGS_AGE_MAX: Duration = Duration::from_secs(600);

/// What an open has gained.
pub(super) struct Opened {
    pub right: Right,
    /// The producer id and epoch to write as.
    pub identity: (i64, i16),
    /// The last bookmark, brought up to date.
    pub found: Bookmark,
    /// The wire to begin with.
    pub wire: Wire,
    pub lease: Lease,
}

impl Kafka {
    pub(in crate::kafka) async fn open_appending(
        &self,
        task: TaskId,
        Opener { numbered, may_stand_in }: Opener<'_>,
    ) -> Result<(Box<dyn Writer>, Position)> {
        let (outputs, bookmarks) =
            (self.output_pins().await?, self.pins.get(&self.bookmarks_name(self.job.instance)).await?);
        let (lease, receipts_trusted_until) = (Lease::begin(self.lease_length().await?), delivery::trust_from_now());
        let (wires, bookmarks, has_epoch) =
            (self.wires(self.job.instance), bookmarks.partition_for(task), Notify::new());
        let opening = Opening {
            client: &self.client,
            task,
            wires: &wires,
            bookmarks: bookmarks.clone(),
            markers: HashMap::new(),
            numbered: &has_epoch,
        };
        let transactional_id = self.own_name(self.job.instance, task);
        let stand_in = async {
            sleep(COORDINATOR_PATIENCE).await;
            let opened = Box::pin(self.stand_in(task, &bookmarks, &wires, lease.length)).await;
            opened.inspect_err(|why| tracing::debug!("task {task}'s sink waits for its coordinator: {why}"))
        };
        let meanwhile = async {
            // Once the coordinator has answered, its markers would soon shut a stand-in out.
            tokio::select! {
                biased;
                () = has_epoch.notified() => numbered.notify_one(),
                Ok(opened) = stand_in, if may_stand_in => return opened,
            }
            pending().await
        };
        let Opened { right, identity, found, wire, lease } = tokio::select! {
            biased;
            opened = Box::pin(opening.run(&transactional_id, self, lease)) => opened?,
            opened = meanwhile => opened,
        };
        let position = Position { count: found.count, frontier: found.frontier };
        let destination = Destination {
            kafka: self.clone().into(),
            client: self.client.clone(),
            task,
            generation: self.pins.generation,
            producer: identity,
            may_stand_in,
            lease,
            wires,
            wire,
            receipts_trusted_until,
            bookmarks,
            outputs: outputs.iter().map(|Pin { name, partitions, .. }| (Topic::named(name), *partitions)).collect(),
        };
        Ok((Box::new(AppendWriter::new(destination, right, found)), position))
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

    async fn run(mut self, transactional_id: &str, kafka: &Kafka, lease: Lease) -> Result<Opened> {
        let (producer, mut bookmark, marker) = self.shut_out(transactional_id, kafka).await?;
        let lowest = bookmark.wire_after(marker.timestamp_ms);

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
        let fences = self.markers.iter().map(|(partition, it)| (partition.clone(), it.offset..it.offset + 1)).collect();
        let (wire, (), (), ()) = tokio::try_join!(
            self.wires.lowest_from(lowest),
            last.receipts.check(self.client, None),
            self.refuse_unlisted_output(kafka, &last, producer.identity()),
            CatchUp { client: self.client, task: self.task, fences }.run(&mut bookmark)
        )?;
        let (identity, lease) = (producer.identity(), lease.with_broker_time(marker.timestamp_ms));
        Ok(Opened { right: Right::Own(producer), identity, found: bookmark, wire, lease })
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

pub(super) async fn last_bookmark(
    client: &Client,
    bookmarks: &Partition,
    task: TaskId,
    offsets: Range<u64>,
) -> Result<Option<Bookmark>> {
    let pick = |batch: &RecordBatch, buffer: &[u8]| {
        let damaged = || Error::fatal(format!("offset {} of {} is not Tarn's", batch.offsets.start, bookmarks));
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
    pub(super) fn partition(&self) -> Partition {
        Topic::named(&self.topic).partition(self.partition)
    }
}
