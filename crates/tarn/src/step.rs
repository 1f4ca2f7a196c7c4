//! What the operators of a task share during one step.

use crate::context::Context;
use crate::fault::Result;
use crate::gaps::Notices;
use crate::lineage::Lineage;
use crate::message_keys::MessageKeys;
use crate::operators::stamps::Stamps;
use crate::operators::timers::STEP_TIMERS_MAX;
use crate::rows::Rows;
use crate::spot_check::SpotChecks;
use crate::station::Station;
use foldhash::HashMap;
use rand_xoshiro::Xoshiro256PlusPlus;
use smallvec::SmallVec;
use std::ops::Range;
use tarn_connectors::StreamId;
use tarn_protocol::Watermark;
use tarn_runtime::program::{LongRound, StepInput, StepOutput};
use tarn_state::Row;

/// How far ahead of a stage its rows are loaded into the processor's cache.
const PREFETCH_MENTIONS: usize = 8;

/// How many keys a round keeps room for. Emptying a larger table would cost more than the round.
const ROUND_KEYS: usize = 16;

/// An encoded key that outlives a step. Short ones need no allocation.
pub(crate) type KeyBytes = SmallVec<[u8; 24]>;

pub(crate) struct Step<'a> {
    /// Each lookup takes its own answers off the front of `input.answers`.
    pub input: StepInput<'a>,
    pub output: &'a mut StepOutput,
    pub rows: Rows<'a>,
    pub keys: &'a mut Keys,
    pub message_keys: &'a mut MessageKeys,
    /// One for each station, so that a stage's words do not depend on which stages are fused, or on what those draw.
    pub randoms: &'a mut [Xoshiro256PlusPlus],
    /// That of the running operator's input. One that holds records back lowers it for the operators that it feeds.
    pub watermark: Watermark,
    /// If later stages fire timers between the running operator's records: when the first of those timers is due.
    pub horizon_us: Option<u64>,
    /// What a record's rank must be raised by as it leaves the round, so that it comes after those of earlier rounds.
    pub rank_offset: u64,
    /// That of the operator that is running, and those of all.
    pub station: &'a Station,
    pub stations: &'a [Station],
    pub dead_letters: Option<StreamId>,
    pub checks: &'a mut SpotChecks,
    /// If its records have no lineages, the last that it has made up.
    pub made_up_lineage: Option<Lineage>,
    pub notices: Notices,
    pub stamps: Stamps,
}

impl Step<'_> {
    /// Finds the rows of all the keys that have been mentioned so far.
    pub fn resolve_keys(&mut self) -> Result<()> {
        // Only what has been written can be undone, so with dead letters no value stays decoded.
        self.keys.resolve(&mut self.rows, self.dead_letters.is_none())
    }

    /// The lineage to store with a record that has `own`. A later version may add a lookup while the record still waits,
    /// so it needs one that no other record has, even if nothing reads that now.
    #[inline]
    pub fn lineage_to_store(&mut self, own: Lineage) -> Lineage {
        self.made_up_lineage = self.made_up_lineage.map(|last| last.child(0));
        self.made_up_lineage.unwrap_or(own)
    }

    /// How many timers the running stage may fire. `set_count` is how many the step may set.
    pub fn timers_max(&self, set_count: usize) -> usize {
        self.input.timers_max.map_or(STEP_TIMERS_MAX + set_count, |most| most as usize)
    }

    /// Whether the running operator has run before in this step.
    pub fn is_in_later_round(&self) -> bool {
        self.rank_offset > 0
    }

    /// Notes how many timers the running stage has fired.
    pub fn count_timers(&mut self, count: usize) {
        self.output.timers = self.output.timers.max(count);
    }

    /// Called between two records. If the step is taking long, it shows the worker's peers that the worker is alive.
    #[inline(always)]
    pub fn keep_alive(&mut self) {
        if LongRound::is_flagged() {
            self.answer_pings();
        }
    }

    #[cold]
    fn answer_pings(&mut self) {
        if let Some(keep_alive) = self.input.keep_alive {
            keep_alive(self.rows.unwatched().reads().1);
        }
    }

    /// Counts a record that came too late for the running stage, for the status and the metrics.
    pub fn count_late(&mut self) {
        self.output.late_records += 1;
    }

    #[inline]
    pub fn context<K>(&mut self, key: KeyId) -> Context<'_, K> {
        Context::new(self.input.clock_us, &mut self.randoms[self.station.index], self.keys.bytes(key))
    }
}

/// One mention of a key in a step. It travels beside a record, so that no stage encodes or hashes the key again.
#[derive(Clone, Copy)]
pub(crate) struct KeyId(u32);

impl KeyId {
    /// Its place among the step's mentions.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A key's place in state, and its number among the keys that the step mentions more than once, if it is one of them.
#[derive(Clone, Copy)]
pub(crate) struct Resolved {
    pub row: Row,
    pub repeated: Option<u32>,
    /// A row to prefetch. Stages mostly take keys in the order of their mention, so it will soon be wanted.
    pub upcoming: Option<Row>,
}

#[derive(Clone, Copy)]
struct Mention {
    row: Row,
    repeated: Option<u32>,
}

/// The keys of one step.
#[derive(Default)]
pub(crate) struct Keys {
    bytes: Vec<u8>,
    spans: Vec<Range<usize>>,
    /// As far as `resolve` has come.
    mentions: Vec<Mention>,
    first_mentions: HashMap<Row, u32>,
    repeated_count: u32,
    /// How many of the `mentions` belong to earlier rounds.
    round_start: usize,
    /// By mention, as far as any has one: an event time that its records are no earlier than.
    times_us: Vec<u64>,
}

impl Keys {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
        self.times_us.clear();
        self.end_rounds();
    }

    /// Has stages pass over the keys that have been resolved so far, or else each round would cost more than the last.
    pub fn begin_round(&mut self) {
        self.first_mentions.clear();
        self.first_mentions.shrink_to(ROUND_KEYS);
        (self.repeated_count, self.round_start) = (0, self.mentions.len());
    }

    /// Has all keys resolved afresh, for the stages that take the records of all rounds together.
    pub fn end_rounds(&mut self) {
        self.mentions.clear();
        self.first_mentions.clear();
        (self.repeated_count, self.round_start) = (0, 0);
    }

    /// How many mentions there are.
    #[inline]
    pub fn count(&self) -> usize {
        self.spans.len()
    }

    #[inline]
    pub fn add(&mut self, key: &[u8]) -> KeyId {
        let start = self.bytes.len();
        crate::encoding::append(key, &mut self.bytes);
        self.spans.push(start..self.bytes.len());
        KeyId(self.spans.len() as u32 - 1)
    }

    /// For records that are released in the order of their event times, so that timers can fire between them.
    pub fn add_timed(&mut self, key: &[u8], time_us: u64) -> KeyId {
        self.times_us.resize(self.spans.len(), 0);
        self.times_us.push(time_us);
        self.add(key)
    }

    /// For each of a batch's records, given by their keys, an event time that neither it nor any after it is earlier than.
    /// It is empty if nothing is known.
    pub fn earliest_times(&self, keys: impl DoubleEndedIterator<Item = KeyId>) -> Vec<u64> {
        if self.times_us.is_empty() {
            return Vec::new();
        }
        let lower = |earliest_us: &mut u64, key: KeyId| {
            *earliest_us = self.times_us.get(key.0 as usize).map_or(0, |time_us| *time_us.min(earliest_us));
            Some(*earliest_us)
        };
        let mut times_us = Vec::from_iter(keys.rev().scan(u64::MAX, lower));
        times_us.reverse();
        times_us
    }

    #[inline]
    pub fn bytes(&self, key: KeyId) -> &[u8] {
        &self.bytes[self.spans[key.0 as usize].clone()]
    }

    /// Finds the rows of all keys added since the last call, together, so that their cache misses overlap.
    fn resolve(&mut self, rows: &mut Rows<'_>, finds_repeats: bool) -> Result<()> {
        let new_spans = &self.spans[self.mentions.len()..];
        if new_spans.is_empty() {
            return Ok(());
        }
        let keys: Vec<&[u8]> = new_spans.iter().map(|span| &self.bytes[span.clone()]).collect();
        for &row in rows.resolve_all(&keys)? {
            let mention = self.mentions.len() as u32;
            let first = if finds_repeats { *self.first_mentions.entry(row).or_insert(mention) } else { mention };
            let repeated = self.mentions.get_mut(first as usize).map(|first| {
                *first.repeated.get_or_insert_with(|| {
                    self.repeated_count += 1;
                    self.repeated_count - 1
                })
            });
            self.mentions.push(Mention { row, repeated });
        }
        Ok(())
    }

    #[inline]
    pub fn resolved(&self, key: KeyId) -> Resolved {
        let upcoming = self.mentions.get(key.0 as usize + PREFETCH_MENTIONS).map(|later| later.row);
        let Mention { row, repeated } = self.mentions[key.0 as usize];
        Resolved { row, repeated, upcoming }
    }

    /// The row of each mention that has been resolved in this round, but for the first `skipped`.
    pub fn rows_from(&self, skipped: usize) -> impl ExactSizeIterator<Item = Row> + Clone {
        self.mentions[self.round_start + skipped..].iter().map(|mention| mention.row)
    }

    pub fn repeated_count(&self) -> usize {
        self.repeated_count as usize
    }
}
