//! Following one input partition, and turning what is fetched into [`Batch`]es of committed messages.

use super::client::{Client, FOLLOW_BYTES_MAX, Fetched, Partition, Place};
use super::pins::Pins;
use super::records::{Kind, LargeBatch, RecordBatch};
use crate::landmark::Witness;
use crate::{Batch, Error, InputPosition, Landmark, Reader, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// No broker restarts in less, and no healthy fetch takes as long.
const RESTART_MIN: Duration = Duration::from_secs(1);
/// Healthy replicas copy a message in far less.
const REPLICATION_TIME_MAX: Duration = Duration::from_secs(1);

pub struct KafkaReader {
    client: Arc<Client>,
    pins: Arc<Pins>,
    stream: String,
    index: u32,
    /// Known once the topic's pin has been read.
    partition: Option<Partition>,
    place: Place,
    /// Kept here so that a call to `next` that is dropped costs neither the fetch nor its connection.
    fetching: Option<BoxFuture<'static, Result<Answer>>>,
    /// Finds whether the partition only seems quiet. Other brokers may be slow to say, so fetches go on beside it.
    doubting: Option<BoxFuture<'static, Result<Verdict>>>,
    fetched_at: Option<Instant>,
    /// Whether the last fetch brought all that there was.
    is_caught_up: bool,
    /// Whether it showed more, which an open transaction keeps from being read.
    has_open_transaction: bool,
    /// See [`Reader::confirm_quiet`].
    confirm_every: Option<Duration>,
    /// When the partition last had messages, or was found to be able to.
    confirmed_at: Option<Instant>,
    /// Since when it has been waiting for its replicas.
    stalled_at: Option<Instant>,
    landmark: Landmark,
    /// Whether the witness was last looked for by a fetch that brought something. An open transaction can hide what has
    /// taken its place, but then hides what follows too.
    is_proven: bool,
    batch_bytes: usize,
    backlog: Backlog,
}

struct Answer {
    fetched: Fetched,
    is_proven: bool,
    /// That of the leader that was asked, if quiet must be confirmed.
    epoch: i32,
}

/// Why a partition's leader has nothing new.
enum Verdict {
    /// Nothing has been written. With this is whether the replicas have been counted too.
    Quiet { is_confirmed: bool },
    /// It has been replaced, or waits for its replicas.
    Stalled,
}

impl KafkaReader {
    pub fn new(client: Arc<Client>, pins: Arc<Pins>, stream: String, index: u32, from: InputPosition) -> KafkaReader {
        KafkaReader {
            client,
            pins,
            stream,
            index,
            partition: None,
            place: Place { offset: from.offset, leader_epoch: from.landmark.leader_epoch },
            fetching: None,
            doubting: None,
            fetched_at: None,
            is_caught_up: false,
            has_open_transaction: false,
            confirm_every: None,
            confirmed_at: None,
            stalled_at: None,
            landmark: from.landmark,
            is_proven: false,
            batch_bytes: FOLLOW_BYTES_MAX as usize,
            backlog: Backlog::default(),
        }
    }

    /// Has it read whichever topic has the stream's name, and leave the job's pins alone.
    pub fn unpinned(self) -> KafkaReader {
        KafkaReader { partition: Some(super::client::Topic::named(&self.stream).partition(self.index)), ..self }
    }

    async fn partition(&mut self) -> Result<Partition> {
        if let Some(partition) = &self.partition {
            return Ok(partition.clone());
        }
        let pin = self.pins.get_or_pin(&self.stream).await?;
        Ok(self.partition.insert(pin.for_reading().topic().partition(self.index)).clone())
    }

    fn start_fetch(&self, partition: Partition) -> BoxFuture<'static, Result<Answer>> {
        let (client, place, landmark, fetched_at) = (self.client.clone(), self.place, self.landmark, self.fetched_at);
        let confirm_every = self.confirm_every;
        let (bytes_max, is_caught_up, is_proven) = (self.batch_bytes as i32, self.is_caught_up, self.is_proven);
        Box::pin(async move {
            let epoch = match confirm_every {
                Some(_) => Box::pin(client.leader_epoch(&partition)).await?,
                None => 0,
            };
            let (fetched, turn) = client.follow(&partition, place, bytes_max, is_caught_up).await?;
            let (has_news, was_away) =
                (!fetched.batches.is_empty(), fetched_at.is_none_or(|at| at.elapsed() > RESTART_MIN));
            if (was_away || has_news && !is_proven)
                && Box::pin(is_overwritten(&client, &partition, place.offset, landmark)).await?
            {
                let lost_from = landmark.witness.map_or(place.offset, |witness| witness.offset);
                return Err(Error::fatal(partition.truncated(place.offset, lost_from)));
            }
            drop(turn);
            Ok(Answer { fetched, is_proven: has_news || is_proven && !was_away, epoch })
        })
    }

    fn start_doubt(&self, partition: Partition, epoch: i32, every: Duration) -> BoxFuture<'static, Result<Verdict>> {
        let (client, offset) = (self.client.clone(), self.place.offset);
        let is_due = self.confirmed_at.is_none_or(|at| at.elapsed() >= every);
        Box::pin(async move {
            let is_stalled = client.has_leader_after(&partition, epoch).await?
                || client.awaits_replicas(&partition, offset).await?
                || is_due && client.lacks_replicas(&partition, every).await?;
            Ok(if is_stalled { Verdict::Stalled } else { Verdict::Quiet { is_confirmed: is_due } })
        })
    }

    /// Takes in a fetch's outcome, and says whether that alone shows that there is nothing more.
    fn take_answer(&mut self, partition: &Partition, answer: Result<Answer>) -> Result<bool> {
        // Only a reader that had caught up gave the broker time to come up with something.
        let (has_waited, doubting) = (self.is_caught_up, self.doubting.take());
        self.is_caught_up = answer.as_ref().is_ok_and(|answer| answer.fetched.is_caught_up);
        let Answer { fetched, is_proven, epoch } = answer?;
        self.place.leader_epoch.take_if(|_| fetched.is_epoch_gone);
        self.has_open_transaction = fetched.has_open_transaction;
        (self.backlog, self.fetched_at, self.is_proven) = (Backlog::new(fetched), Some(Instant::now()), is_proven);
        if !self.backlog.batches.is_empty() {
            (self.confirmed_at, self.stalled_at) = (self.fetched_at, None);
        }
        let has_nothing = has_waited && self.is_caught_up && self.backlog.batches.is_empty();
        if let Some(every) = self.confirm_every.filter(|_| has_nothing && !self.has_open_transaction) {
            self.doubting = doubting.or_else(|| Some(self.start_doubt(partition.clone(), epoch, every)));
        }
        Ok(has_nothing && self.doubting.is_none())
    }

    /// Says whether the partition is quiet. A stall that lasts is an error.
    fn take_verdict(&mut self, partition: &Partition, verdict: Verdict) -> Result<bool> {
        match verdict {
            Verdict::Quiet { is_confirmed: true } => {
                (self.confirmed_at, self.stalled_at) = (Some(Instant::now()), None)
            }
            Verdict::Quiet { is_confirmed: false } => {}
            Verdict::Stalled if self.stalled_at.get_or_insert_with(Instant::now).elapsed() < REPLICATION_TIME_MAX => {
                return Ok(false);
            }
            Verdict::Stalled => return Err(Error::Unavailable(format!("{partition} is waiting for its replicas"))),
        }
        // A verdict that was long in coming says nothing of a leader that has fallen silent meanwhile.
        Ok(self.fetched_at.is_some_and(|at| at.elapsed() < RESTART_MIN))
    }
}

#[async_trait]
impl Reader for KafkaReader {
    async fn poll(&mut self) -> Result<Option<Batch>> {
        let partition = self.partition().await?;
        while self.backlog.batches.is_empty() {
            let fetching = self.fetching.take().unwrap_or_else(|| self.start_fetch(partition.clone()));
            let is_quiet = tokio::select! {
                biased;
                answer = self.fetching.insert(fetching) => {
                    self.fetching = None;
                    self.take_answer(&partition, answer)?
                }
                Some(verdict) = OptionFuture::from(self.doubting.as_mut()) => {
                    self.doubting = None;
                    self.take_verdict(&partition, verdict?)?
                }
            };
            if is_quiet {
                return Ok(None);
            }
        }
        let batch = self.backlog.take(&mut self.place, self.batch_bytes);
        self.landmark.pass(&batch, batch.len());
        if self.backlog.batches.is_empty() {
            // Its buffer would stay until the next fetch, counted by nobody.
            self.backlog = Backlog::default();
        }
        Ok(Some(batch))
    }

    fn limit_batches(&mut self, size_bytes: usize) {
        self.batch_bytes = size_bytes.clamp(1, FOLLOW_BYTES_MAX as usize);
    }

    fn confirm_quiet(&mut self, every: Duration) {
        self.confirm_every = Some(every);
    }

    fn is_behind(&self) -> bool {
        !self.is_caught_up || !self.backlog.batches.is_empty()
    }

    fn is_held_by_transaction(&self) -> bool {
        self.has_open_transaction && !self.is_behind()
    }
}

/// The landmark of a reader that had just passed the offset before `next`, if that is still there.
pub async fn landmark_before(client: &Client, partition: &Partition, next: u64) -> Result<Landmark> {
    let Some(offset) = next.checked_sub(1) else { return Ok(Landmark::default()) };
    let _turn = client.await_turn(partition).await?;
    let (mut backlog, mut landmark) = (Backlog::new(client.look_back(partition, offset).await?), Landmark::default());
    if backlog.batches.front().is_some_and(|(batch, _)| batch.offsets.contains(&offset)) {
        let batch = backlog.take(&mut Place { offset, leader_epoch: None }, 1);
        landmark.pass(&batch, (!batch.is_empty() && batch.offset(0) == offset).into());
    }
    Ok(landmark)
}

/// Whether the offsets from the witness's up to `next` hold anything other than they did. What retention or compaction
/// has since removed passes.
pub async fn is_overwritten(client: &Client, partition: &Partition, next: u64, landmark: Landmark) -> Result<bool> {
    let Some(witness) = landmark.witness else { return Ok(false) };
    let differs_at = async |offset: u64, expected: Option<Witness>| {
        let mut backlog = Backlog::new(client.look_back(partition, offset).await?);
        let is_void = backlog.batches.front().is_some_and(|(batch, counts)| batch.offsets.contains(&offset) && !counts);
        let again = backlog.take(&mut Place { offset, leader_epoch: None }, 1);
        let found = (!again.is_empty()).then(|| Witness::of(&again, 0)).filter(|found| found.offset == offset);
        Ok::<_, Error>((found.is_some() || is_void) && found != expected)
    };
    // After the witness there were only markers and aborted messages, unless another replica has what this one had compacted.
    Ok(differs_at(witness.offset, Some(witness)).await?
        || witness.offset + 1 < next && !landmark.follows_gap && differs_at(next - 1, None).await?)
}

/// What has been fetched and not yet handed out.
#[derive(Default)]
struct Backlog {
    buffer: Bytes,
    /// Each with whether its messages count: those of markers and aborted transactions do not.
    batches: VecDeque<(RecordBatch, bool)>,
    /// The first of them, while it is handed out in parts.
    large: Option<LargeBatch>,
    partition_end: u64,
}

impl Backlog {
    fn new(Fetched { buffer, batches, mut aborted, partition_end, .. }: Fetched) -> Backlog {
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
        Backlog { buffer, batches: batches.into_iter().map(judge).collect(), large: None, partition_end }
    }

    /// Hands out messages from `place` on, and moves it past them. They stay where they arrived, unless some batch is
    /// compressed: then they are all unpacked into a new buffer, until that has `full_bytes`. They are of one leader epoch.
    fn take(&mut self, place: &mut Place, full_bytes: usize) -> Batch {
        let leader_epoch = self.batches.front().map(|(batch, _)| batch.leader_epoch);
        let mut limit = self.batches.iter().take_while(|(batch, _)| Some(batch.leader_epoch) == leader_epoch).count();
        let (mut messages, taken) = loop {
            if let Some(large) = &mut self.large {
                let messages = large.next_part(place.offset);
                break (messages, self.large.take_if(|large| large.is_finished()).is_some().into());
            }
            match self.decode(place.offset, limit, full_bytes) {
                Ok(decoded) => break decoded,
                Err(0) => self.large = Some(LargeBatch::open(&self.batches[0].0, &self.buffer)),
                Err(sound) => limit = sound,
            }
        };
        let void = self.batches.range(..taken).filter(|(_, counts)| !counts);
        let void: u64 = void.map(|(it, _)| it.offsets.end.saturating_sub(it.offsets.start.max(place.offset))).sum();
        messages.skip_to(self.batches.drain(..taken).next_back().map_or(0, |(last, _)| last.offsets.end));
        messages.skip_to(place.offset);
        messages.has_gap = messages.len() as u64 + void < messages.end() - place.offset;
        (messages.leader_epoch, messages.partition_end) = (leader_epoch, self.partition_end);
        *place = Place { offset: messages.end(), leader_epoch: leader_epoch.or(place.leader_epoch) };
        messages
    }

    /// The messages of up to `limit` batches, and how many those are. Or else the index of one that is too large to be
    /// unpacked whole, or has a flaw.
    fn decode(&self, from: u64, limit: usize, full_bytes: usize) -> std::result::Result<(Batch, usize), usize> {
        let unpack = self.batches.range(..limit).any(|(batch, counts)| *counts && batch.is_compressed());
        let (mut plain, mut bodies, mut taken) = (Vec::new(), Vec::new(), 0);
        for (batch, counts) in self.batches.range(..limit) {
            if plain.len() >= full_bytes {
                break;
            }
            if *counts {
                let body = if unpack { batch.decompress(&self.buffer, &mut plain) } else { Ok(batch.body.clone()) };
                bodies.push((taken, batch, body.map_err(|_| taken)?));
            }
            taken += 1;
        }

        let buffer = if unpack { Bytes::from(plain) } else { self.buffer.clone() };
        let mut messages = Batch::new(buffer.clone());
        for (index, batch, body) in bodies {
            for record in batch.records(&buffer, body) {
                let record = record.map_err(|_| index)?;
                // The first batch may begin before the offset that was asked for.
                if record.offset >= from {
                    messages.push(record.entry(false));
                }
            }
        }
        Ok((messages, taken))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Message;
    use crate::kafka::records::BatchBuilder;
    use std::io::Write;

    /// What is read of three batches of two messages, whose middle one is compressed and then spoilt.
    fn read(spoil: impl Fn(&mut Vec<u8>), from: u64) -> Vec<(u64, bool)> {
        let mut builder = BatchBuilder::new();
        [b"one", b"two"].into_iter().for_each(|value| builder.push(Message::new(None, value)));
        let plain = builder.finish(None, 0);
        let sound = RecordBatch::split(&plain).unwrap().remove(0);
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        gzip.write_all(&plain[sound.body.clone()]).unwrap();
        let mut packed = gzip.finish().unwrap();
        spoil(&mut packed);
        let mut batches = vec![sound; 3];
        (0..).zip(&mut batches).for_each(|(index, batch)| batch.offsets = 2 * index..2 * index + 2);
        (batches[1].compression, batches[1].body) = (1, plain.len()..plain.len() + packed.len());
        let buffer = [&plain[..], &packed].concat().into();

        let mut backlog = Backlog::new(Fetched { buffer, batches, ..Fetched::default() });
        let (mut place, mut seen) = (Place { offset: from, leader_epoch: None }, Vec::new());
        while !backlog.batches.is_empty() {
            let batch = backlog.take(&mut place, usize::MAX);
            seen.extend((0..batch.len()).map(|at| (batch.offset(at), batch.is_truncated(at))));
        }
        seen
    }

    #[test]
    fn what_follows_a_batchs_last_record_is_ignored() {
        assert_eq!(read(|packed| packed.push(0), 0), Vec::from_iter((0..6).map(|offset| (offset, false))));
    }

    #[test]
    fn a_batch_that_cannot_be_unpacked_is_one_undecodable_message_wherever_reading_begins() {
        let all = [(0, false), (1, false), (3, true), (4, false), (5, false)];
        for from in 0..6 {
            let expected = Vec::from_iter(all.into_iter().filter(|(offset, _)| *offset >= from));
            assert_eq!(read(|packed| packed[3] = 0xe0, from), expected);
        }
    }
}
