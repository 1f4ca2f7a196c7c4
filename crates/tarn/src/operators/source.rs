//! Decodes a source task's messages, and makes its watermark.

use super::pacing::Pacing;
use super::roles::{Reading, Shared};
use super::time_unit::{EarlyTimes, is_early, is_in_another_unit, refusal};
use super::{Bequest, Operator, Restore};
use crate::backfill::boundary::Boundary;
use crate::backlog::reading::BacklogReader;
use crate::dead_letter;
use crate::dead_letter::SHOWN_BYTES_MAX;
use crate::encoding::Data;
use crate::format::{Decode, Message, Rejected};
use crate::step::Step;
use crate::step::fault::{Fault, Result};
use crate::step::fusion::Held;
use crate::step::lineage::Lineage;
use crate::step::pipe::{Pipe, Rank, Tag};
use crate::upgrade::gaps::Extent;
use serde::{Serialize, Serializer};
use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use tarn_connectors::MESSAGE_BYTES_MAX;
use tarn_connectors::local::packed;
use tarn_plan::program::{Fetched, Pace, Share, Unread};
use tarn_protocol::{Backlog, Watermark, Watermarks};
use tarn_state::State;

/// How much of a bad message an error shows.
const EXCERPT_BYTES: usize = 80;

/// The least [`Watermark::loaded`] of a partition that a stopped job was reading.
const HAS_BEEN_READ: u8 = 1;

pub(crate) struct Source<T, F> {
    pub stream: String,
    pub format: Arc<F>,
    pub records: Rc<Pipe<T>>,
    pub rejects: Rc<Pipe<Rejected>>,
    pub keeps_rejects: bool,
    /// For a timed source: a record's event time.
    pub time_of: Option<TimeOf<T>>,
    /// How far behind that the watermark is that the record gives its partition.
    pub lag_us: u64,
    /// How far that watermark may be ahead of the record's [arrival](came_us), and still count.
    pub ahead_max_us: u64,
    pub has_made_up_times: bool,
    /// Each partition's watermark, once it is known which partitions the task has.
    pub partitions: Option<BTreeMap<u32, Watermark>>,
    /// Whether it keeps those though no stage waits for them, for one that an upgrade [may add](crate::upgrade::gaps).
    pub notes_extent: bool,
    /// The partitions that have had no message since they were idle. Unlike idleness, no new primary takes this back.
    pub dormant: BTreeSet<u32>,
    pub pacing: Pacing,
    pub backlog: Option<Shared<BacklogReader>>,
    /// If the job has started from a backfill.
    pub boundary: Option<Boundary>,
}

/// Its partitions, whether its turn has come, and which partitions are dormant. Its [`EarlyTimes`] follow, and then
/// its [`Boundary`], if it has one.
type Meta = (Option<BTreeMap<u32, Watermark>>, bool, BTreeSet<u32>);

/// A partition's watermark in a meta. It has no read mark.
type StoredWatermark = (u64, bool, u8);
type StoredMeta = (Option<BTreeMap<u32, StoredWatermark>>, bool, BTreeSet<u32>, EarlyTimes);

fn stored(partitions: &BTreeMap<u32, Watermark>) -> BTreeMap<u32, StoredWatermark> {
    partitions.iter().map(|(partition, it)| (*partition, (it.time_us, it.is_idle, it.loaded))).collect()
}

fn restored(partitions: BTreeMap<u32, StoredWatermark>) -> BTreeMap<u32, Watermark> {
    let watermark = |(time_us, is_idle, loaded)| Watermark { time_us, is_idle, loaded, ..Watermark::default() };
    partitions.into_iter().map(|(partition, it)| (partition, watermark(it))).collect()
}

/// A meta of stored format 19 ends before the early times.
fn read_meta(bytes: &[u8]) -> Result<(Meta, EarlyTimes, Option<Boundary>)> {
    let ((partitions, has_started, dormant), rest): ((Option<_>, _, _), _) = postcard::take_from_bytes(bytes)?;
    let meta: Meta = (partitions.map(restored), has_started, dormant);
    let is_in_1970 = meta.0.iter().flatten().any(|(_, watermark)| is_early(watermark.time_us));
    let assumed = if is_in_1970 { EarlyTimes::MadeUp } else { EarlyTimes::None };
    let (early_times, rest) = if rest.is_empty() { (assumed, rest) } else { postcard::take_from_bytes(rest)? };
    Ok((meta, early_times, Boundary::restore(rest)?))
}

/// How far the task with this meta has read, if it has noted the times.
pub(crate) fn extent_in(meta: &[u8]) -> Result<Option<Extent>> {
    let ((partitions, ..), _, boundary) = read_meta(meta)?;
    let watermarks = || partitions.iter().flat_map(BTreeMap::values);
    let highest_us = watermarks().map(|it| it.time_us).chain(boundary.map(|it| it.end_us())).max();
    let lowest_us = watermarks().filter(|it| !it.is_idle).map(|it| it.time_us).min();
    Ok(highest_us.map(|highest_us| Extent { highest_us, lowest_us }))
}

pub(crate) type TimeOf<T> = Arc<dyn Fn(&T) -> u64 + Send + Sync>;

impl<T: Data, F: Decode<T>> Operator for Source<T, F> {
    crate::operators::keeps_no_rows!();

    fn order(&self) -> crate::operators::Order {
        crate::operators::Order::Keeps
    }

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let shares = step.input.shares.filter(|_| self.time_of.is_some() || self.pacing.turn.is_awaited);
        shares.into_iter().for_each(|shares| self.follow(shares));
        if !self.pacing.has_started {
            self.await_turn(step.input.watermark);
        }
        let mut rejects = self.rejects.write();
        let (key, messages) = (step.keys.add(&[]), step.input.messages);
        if self.notes_extent && !messages.is_empty() {
            self.partitions.get_or_insert_default();
        }
        if !self.dormant.is_empty() {
            let runs = messages.chunk_by(|one, next| one.partition == next.partition);
            runs.for_each(|run| _ = self.dormant.remove(&run[0].partition));
        }
        let origin = Lineage::of_stream(&self.stream, step.input.origin);
        let keeps_lineage = step.made_up_lineage.is_none();
        let arrivals = (0..).zip(messages).map(|(index, fetched)| {
            let lineage = origin.message(fetched.partition, fetched.offset);
            let lineage = if keeps_lineage { lineage.holding(fetched.message) } else { lineage };
            (Tag { rank: Rank::of_input(index), key, lineage }, Arrival { stream: &self.stream, fetched })
        });
        let show = dead_letter::shown;
        step.attempt_showing(arrivals, &mut (), show, undecoded, |step, (), tag, Arrival { stream, fetched }| {
            let &Fetched { partition, offset, gap_end, .. } = fetched;
            let message = Message { gap_end, ..Message::at(partition, offset, fetched.message) };
            if step.wants_spot_check() && !fetched.is_truncated {
                let (format, mut copy) = (self.format.clone(), Vec::new());
                packed::append(&mut copy, fetched.message);
                step.spot_check(tag.key, move |sandbox| {
                    let stored = packed::take(&mut &copy[..]).expect("it was just packed");
                    sandbox.emit(format.decode(Message::at(partition, offset, stored)));
                    Ok(())
                })?;
            }
            match if fetched.is_truncated { Err(too_large(fetched)) } else { self.format.decode(message) } {
                Ok(mut record) => {
                    let event_us = self.time_of.as_ref().map(|time_of| time_of(&record));
                    if let Some(event_us) = event_us.filter(|it| is_in_another_unit(*it) && !self.has_made_up_times) {
                        let place = format!("offset {offset} of partition {partition} of stream \"{stream}\"");
                        return Err(Fault::of_record(refusal(&place, event_us)));
                    }
                    let is_ahead = |event_us: u64| {
                        event_us.saturating_sub(self.lag_us) > came_us(step, fetched).saturating_add(self.ahead_max_us)
                    };
                    let is_from_future = event_us.is_some_and(is_ahead);
                    if let Some((backlog, index)) = self.backlog.as_ref().zip(tag.rank.input()) {
                        let before = self.partitions.as_ref().and_then(|partitions| partitions.get(&partition));
                        let moment_us = if is_from_future { Some(came_us(step, fetched)) } else { event_us };
                        backlog.borrow_mut().note(step, index, &record, moment_us, before.map_or(0, |it| it.time_us));
                    }
                    if let (Some(event_us), Some(partitions)) = (event_us, &mut self.partitions) {
                        let watermark = partitions.entry(fetched.partition).or_default();
                        if self.pacing.has_own_readers && is_loaded(watermark) {
                            watermark.loaded = Watermark::GOES_ON;
                        }
                        if !(self.pacing.hands_over && watermark.loaded == Watermark::ALL_LOADED) {
                            let time_us = event_us.saturating_sub(self.lag_us);
                            if !is_from_future {
                                watermark.time_us = watermark.time_us.max(time_us);
                                self.pacing.count(partition, time_us);
                            } else {
                                step.output.far_future = Some((partition, offset));
                            }
                        }
                    }
                    if let Some(boundary) = &mut self.boundary
                        && boundary.skips(&*self.format, &record, event_us, fetched)?
                    {
                        let Some(counted) = self.format.as_counted(record) else { return Ok(()) };
                        record = counted;
                    }
                    self.records.emit_decoded(
                        step,
                        &tag,
                        &mut Held::new(record),
                        Some(&|| decode_again(&*self.format, fetched)),
                    )?;
                }
                Err(error) if self.keeps_rejects => {
                    let (reason, is_truncated) = (error.to_string(), fetched.is_truncated);
                    rejects.push(tag, Rejected { message: message.into(), reason, partition, offset, is_truncated });
                }
                Err(error) => return Err(undecodable(stream, message, &error)),
            }
            Ok(())
        })?;
        drop(rejects);
        shares.into_iter().for_each(|shares| self.note_loaded(shares));
        step.watermark = Watermark { read_us: step.input.watermark.read_us, ..self.watermark() };
        Ok(())
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let ((partitions, has_started, dormant), _, boundary) =
            if from.meta.is_empty() { Default::default() } else { read_meta(from.meta)? };
        (self.partitions, self.dormant, self.boundary) = (partitions, dormant, boundary);
        self.pacing.has_started |= has_started;
        Ok(())
    }

    fn load_slice(&mut self, state: &mut State) -> Result<bool> {
        self.boundary.as_mut().map_or(Ok(true), |boundary| boundary.load_slice(state))
    }

    /// It waits for its turn again, since the new job may have more to load.
    fn inherit(&mut self, Bequest { meta, portion, state, .. }: Bequest<'_>) -> Result<()> {
        let ((former, had_started, dormant), early_times, boundary) = read_meta(meta)?;
        if let Some(boundary) = boundary {
            self.boundary = Some(boundary.inherit(state, self.boundary.take())?);
        }
        if self.time_of.is_some() && !self.has_made_up_times {
            let watermarks_us = Vec::from_iter(former.iter().flat_map(BTreeMap::values).map(|it| it.time_us));
            early_times.check_heir(&self.stream, &watermarks_us, self.lag_us)?;
        }
        for (partition, watermark) in former.into_iter().flatten() {
            if (self.time_of.is_some() || self.pacing.turn.is_awaited)
                && partition % portion.parallelism == portion.index
            {
                let loaded = watermark.loaded.max(if had_started { HAS_BEEN_READ } else { 0 });
                self.partitions.get_or_insert_default().insert(partition, Watermark { loaded, ..watermark });
                self.dormant.extend(dormant.get(&partition));
            }
        }
        Ok(())
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let has_meta = self.partitions.is_some() || self.pacing.turn.number > 0;
        let meta: StoredMeta =
            (self.partitions.as_ref().map(stored), self.pacing.has_started, self.dormant.clone(), EarlyTimes::Checked);
        Ok(match &mut self.boundary {
            Some(boundary) => [postcard::to_stdvec(&meta)?, boundary.cut(state)?].concat(),
            None if has_meta => postcard::to_stdvec(&meta)?,
            None => Vec::new(),
        })
    }
}

impl<T, F> Reading for Source<T, F> {
    fn partition_watermarks(&self) -> BTreeMap<u32, Watermark> {
        self.time_of.as_ref().and(self.partitions.clone()).unwrap_or_default()
    }

    fn set_boundary(&mut self, boundary: Boundary) {
        self.boundary = Some(boundary);
    }

    fn dormant_partitions(&self) -> BTreeSet<u32> {
        self.dormant.clone()
    }

    fn pace(&mut self, all: &Watermarks) -> Pace {
        let none = BTreeMap::new();
        let partitions = self.partitions.as_ref().unwrap_or(&none);
        let (mut pace, ahead) =
            (self.pacing.pace(all, partitions), self.backlog.as_ref().map(|it| it.borrow_mut().pace(all)));
        if let Pace::Reading { paused } = &mut pace {
            // Or else a sort and the merge could each pause the partition that the other waits for.
            let can_wait = |partition: &u32| partitions.get(partition).is_none_or(|it| !self.pacing.waits_for(it));
            paused.extend(ahead.into_iter().flatten().filter(can_wait));
        }
        pace
    }

    fn backlog(&mut self, unread: &[Unread], clock_us: u64) -> Backlog {
        self.backlog.as_ref().map(|it| it.borrow_mut().backlog(unread, clock_us)).unwrap_or_default()
    }
}

impl<T, F> Source<T, F> {
    fn follow(&mut self, shares: &[Share]) {
        self.dormant.extend(shares.iter().filter(|share| share.is_idle).map(|share| share.partition));
        let old = self.partitions.take().unwrap_or_default();
        let watermark = |&Share { partition, is_idle, .. }| {
            (partition, Watermark { is_idle, ..old.get(&partition).copied().unwrap_or_default() })
        };
        self.partitions = Some(shares.iter().map(watermark).collect());
    }

    /// While it waits, its watermark follows that of the sources before it. So it holds up none of their records, and
    /// is waited for from the moment that they end.
    fn await_turn(&mut self, before: Watermark) {
        for watermark in self.partitions.iter_mut().flat_map(BTreeMap::values_mut) {
            if watermark.loaded < HAS_BEEN_READ || !self.pacing.predecessors_go_on {
                watermark.time_us = watermark.time_us.max(before.time_us);
            }
        }
        self.pacing.has_started = before.loaded >= self.pacing.turn.number;
    }

    /// A partition stays loaded, though a later primary is told of a later end.
    fn note_loaded(&mut self, shares: &[Share]) {
        let partitions = self.partitions.get_or_insert_default();
        for share in shares {
            let watermark = partitions.entry(share.partition).or_default();
            let goes_on = watermark.loaded == Watermark::GOES_ON;
            if (share.is_at_end || goes_on) && !(goes_on && self.pacing.has_own_readers) {
                watermark.loaded = Watermark::ALL_LOADED;
            }
            watermark.is_idle |= self.pacing.hands_over && is_loaded(watermark);
        }
    }

    fn watermark(&self) -> Watermark {
        let reported = |(partition, watermark): (&u32, &Watermark)| match self.pacing.has_own_readers {
            true if is_loaded(watermark) && self.dormant.contains(partition) => {
                Watermark { loaded: Watermark::ALL_LOADED, ..*watermark }
            }
            true => Watermark { loaded: watermark.loaded.min(Watermark::HANDED_OVER), ..*watermark },
            false => *watermark,
        };
        let of_partitions = self.partitions.as_ref().map_or(Watermark::at(0), |partitions| {
            partitions.iter().map(reported).fold(Watermark::ABSENT, Watermark::beside_part)
        });
        let is_loaded = self.pacing.turn.is_awaited && is_loaded(&of_partitions);
        let loaded = if is_loaded { of_partitions.loaded } else { self.pacing.turn.number };
        Watermark { loaded, ..if self.time_of.is_some() { of_partitions } else { Watermark::ABSENT } }
    }
}

/// What the job's clock showed when a message came. To read it later must not make its event time more credible.
#[inline]
fn came_us(step: &Step<'_>, fetched: &Fetched<'_>) -> u64 {
    let Some(after_us) = step.input.came_after_us else { return step.input.clock_us };
    let written_us = fetched.message.timestamp_ms.map(|it| it.saturating_mul(1000)).filter(|it| !is_early(*it));
    written_us.unwrap_or(u64::MAX).max(after_us).min(step.input.clock_us)
}

fn is_loaded(watermark: &Watermark) -> bool {
    watermark.loaded >= Watermark::GOES_ON
}

/// The record of a message that has been decoded before, for a dead letter of the next stage.
#[cold]
fn decode_again<T>(format: &impl Decode<T>, fetched: &Fetched<'_>) -> Option<T> {
    format.decode(Message::at(fetched.partition, fetched.offset, fetched.message)).ok()
}

/// No function of the job's takes a message, so none can say which record it would have been.
fn undecoded<'a>(_: &'a Arrival<'_>) -> &'a dyn Any {
    struct Undecoded;
    &Undecoded
}

/// A message as its dead letter would show it.
#[derive(Clone, Copy)]
struct Arrival<'a> {
    stream: &'a str,
    fetched: &'a Fetched<'a>,
}

impl Serialize for Arrival<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Fetched { partition, offset, message, is_truncated, .. } = *self.fetched;
        let (stream, key, value) = (self.stream, message.key.map(shown), message.nullable_value().map(shown));
        let mut record =
            serde_json::json!({"stream": stream, "partition": partition, "offset": offset, "key": key, "value": value});
        if is_truncated || message.value.len().max(message.key.map_or(0, <[u8]>::len)) > SHOWN_BYTES_MAX {
            record["truncated"] = true.into();
        }
        record.serialize(serializer)
    }
}

fn shown(bytes: &[u8]) -> serde_json::Value {
    match str::from_utf8(bytes) {
        Ok(text) => text[..text.floor_char_boundary(SHOWN_BYTES_MAX)].into(),
        Err(_) => bytes[..bytes.len().min(SHOWN_BYTES_MAX)].into(),
    }
}

#[cold]
fn too_large(Fetched { partition, offset, .. }: &Fetched<'_>) -> crate::Error {
    let (place, most) = (format!("offset {offset} of partition {partition}"), MESSAGE_BYTES_MAX >> 20);
    format!("{place} unpacks to more than {most} MiB, or ends a batch that cannot be unpacked").into()
}

fn undecodable(stream: &str, message: Message<'_>, error: &crate::Error) -> Fault {
    let excerpt = message.value[..message.value.len().min(EXCERPT_BYTES)].escape_ascii();
    let start = if message.value.is_empty() { String::new() } else { format!(", which starts `{excerpt}`") };
    Fault::of_record(format!("stream \"{stream}\" has a message that cannot be decoded ({error}){start}"))
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_source_meta: EarlyTimes, StoredMeta);
