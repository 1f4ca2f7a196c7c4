//! Decides between a changelog's entries for one key, when they come from different partitions.
//!
//! Within a partition the later entry wins, whatever its timestamp. Of two partitions, the one with the key's highest
//! timestamp wins. So the result does not depend on how the partitions raced, and all copies of broadcast state agree.
//!
//! For that each entry travels with a [`Stamp`], and each key keeps the winner's in a row. A deleted key keeps its stamp
//! too, since an older value may yet come in another partition. Only the oldest of very many such stamps are forgotten, and
//! only by the [read mark](tarn_protocol::Watermark::read_us), so never while an older value still waits in the input.

use super::ENGINE_SLOT;
use super::older_rows::MARK;
use super::timers::{Purpose, Timers};
use crate::plan::graph::Wiring;
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use crate::step::pipe::Tag;
use crate::step::{KeyId, Step};
use crate::task::editing::Editing;
use serde::{Deserialize, Serialize};
use tarn_state::{Row, State};
use xxhash_rust::xxh3::xxh3_64;

/// A deletion is remembered until all that was written within this time of its reading has been read too. None is forgotten while the changelog is being loaded.
const DELETION_KEPT_US: u64 = 3600 * 1_000_000;
/// How many deletions a task remembers however old they are. Each takes a timer in memory.
const DELETIONS_KEPT: u64 = 100_000;

/// Why a topic alone may not rebuild a table. Kafka compacts each partition by itself, by the bytes of the keys. So a
/// tombstone removes no value elsewhere, and once it has been dropped that value would come back.
pub(crate) const SPLIT_KEY: &str = "has had one key from two partitions, or under two spellings of the message's key";
/// In the count of a meta's purges, it says that the stage has had such a key.
const SPLIT_KEY_BIT: u64 = 1 << 63;

/// A hash of the bytes of a message's key, or 0 if those are unknown.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Spelling(u32);

impl Spelling {
    pub fn of(key: Option<&[u8]>) -> Spelling {
        Spelling(key.map_or(0, |key| xxh3_64(key) as u32))
    }

    pub fn differs(self, other: Spelling) -> bool {
        self.0 != other.0 && self.0 != 0 && other.0 != 0
    }
}

/// Where and when a changelog's entry was written.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// 0 if that is unknown.
    timestamp_ms: u64,
    /// A hash of the stream's name. Timestamps decide only within one stream, since another may be a copy that was made later.
    stream: u32,
    partition: u32,
    /// It decides between equal timestamps, as the partition does after it.
    offset: u64,
    /// It follows the stamp in a frame, and the [`Winner`] in a row, which up to stored format 28 ends before it.
    #[serde(skip)]
    spelling: Spelling,
}

impl Stamp {
    pub fn in_one_stream(timestamp_ms: u64, partition: u32, offset: u64) -> Stamp {
        Stamp { timestamp_ms, partition, offset, ..Stamp::default() }
    }

    fn is_elsewhere_than(self, other: Stamp) -> bool {
        (self.stream, self.partition) != (other.stream, other.partition) || self.spelling.differs(other.spelling)
    }

    /// The stamp that a key has after an entry with this one, unless that entry loses to the `former`.
    pub fn after(self, former: Stamp) -> Option<Stamp> {
        let [own, other] = [self, former].map(|it| (it.timestamp_ms, it.offset, it.partition));
        if own > other || self.stream != former.stream {
            Some(self)
        } else {
            (self.partition == former.partition || self.timestamp_ms == 0).then_some(former)
        }
    }
}

/// The stamps of a step's records, by the mentions of their keys.
#[derive(Default)]
pub(crate) struct Stamps(Vec<Option<Stamp>>);

impl Stamps {
    /// Takes the stamp off the front of an encoded record.
    pub fn take(&mut self, key: KeyId, record: &mut &[u8]) -> Option<()> {
        let ((stamp, spelling), rest) = postcard::take_from_bytes(record).ok()?;
        self.set(key, Stamp { spelling, ..stamp });
        *record = rest;
        Some(())
    }

    pub fn set(&mut self, key: KeyId, stamp: Stamp) {
        self.0.resize(self.0.len().max(key.index() + 1), None);
        self.0[key.index()] = Some(stamp);
    }

    /// As it would be read back once stored, so that a replay finds the same.
    #[inline]
    pub fn of(&self, key: KeyId) -> Option<Stamp> {
        self.with_spelling(key).map(|stamp| Stamp { spelling: Spelling::default(), ..stamp })
    }

    #[inline]
    fn with_spelling(&self, key: KeyId) -> Option<Stamp> {
        *self.0.get(key.index())?
    }
}

/// Finds the stamps of the records that leave a task.
pub(crate) struct Stamper {
    /// If the task is a source's.
    stream: Option<Lineage>,
}

impl Stamper {
    pub fn new(wiring: &Wiring<'_>) -> Stamper {
        let stream = wiring.graph.vertices[wiring.setting.vertex.0].source.as_ref();
        Stamper { stream: stream.map(|stream| Lineage::of_stream(stream, 0)) }
    }

    /// Replaces `bytes` with the stamp of the record that has `tag`.
    pub fn encode(&self, step: &Step<'_>, tag: Tag, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.clear();
        let stamp = self.stamp_of(step, tag);
        Ok(postcard::to_io(&(stamp, stamp.spelling), bytes).map(drop)?)
    }

    fn stamp_of(&self, step: &Step<'_>, tag: Tag) -> Stamp {
        let Some(stream) = self.stream else { return step.stamps.with_spelling(tag.key).unwrap_or_default() };
        tag.rank.input().and_then(|index| step.input.messages.get(index)).map_or_else(Stamp::default, |fetched| Stamp {
            timestamp_ms: fetched.message.timestamp_ms.unwrap_or(0),
            stream: stream.child(step.input.origin).0 as u32,
            partition: fetched.partition,
            offset: fetched.offset,
            spelling: Spelling::of(fetched.message.key),
        })
    }
}

/// The stamps of one stage's keys.
pub(super) struct Winners {
    slot: u8,
    row_key: RowKey,
    /// One for each deleted key that has a row.
    purges: Timers,
    /// How many there are, but for those that stored format 23 left.
    purge_count: u64,
    /// See [`SPLIT_KEY`].
    has_split_key: bool,
    /// The [`loaded`](tarn_protocol::Watermark::loaded) from which on the changelog has been read to its end.
    loaded_at: u8,
    /// How far the last step could forget. It only asks for steps, so no meta has it.
    reached_us: u64,
}

/// Names the row of a key, for the stage with a slot.
type RowKey = fn(u8, &[u8]) -> Vec<u8>;

/// A key's row.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Winner {
    stamp: Stamp,
    /// If the entry is a deletion, when it may be forgotten.
    expires_us: Option<u64>,
    has_timer: bool,
}

/// How many purges are counted, whether a key has been split, and the purges. Up to stored format 23 a meta has only those.
fn split_meta(meta: &[u8]) -> (u64, bool, &[u8]) {
    let (count, purges) = meta.strip_prefix(MARK).and_then(<[u8]>::split_first_chunk).unwrap_or((&[0; 8], meta));
    let count = u64::from_le_bytes(*count);
    (count & !SPLIT_KEY_BIT, count & SPLIT_KEY_BIT != 0, purges)
}

/// Whether the table with this meta has had a [split key](SPLIT_KEY).
pub(crate) fn has_split_key(meta: &[u8]) -> bool {
    split_meta(meta).1
}

impl Winners {
    pub fn new(wiring: &Wiring<'_>, row_key: RowKey) -> Winners {
        let loaded_at = wiring.graph.last_turn(wiring.setting.vertex);
        Winners {
            slot: 0,
            row_key,
            purges: Timers::default(),
            purge_count: 0,
            has_split_key: false,
            loaded_at,
            reached_us: 0,
        }
    }

    /// Whether an entry wins its key, and so must be applied. If so, its stamp is kept.
    pub fn admit(&mut self, step: &mut Step<'_>, key: &[u8], tag: Tag, is_deletion: bool) -> Result<bool> {
        let (new, now_us, state) =
            (step.stamps.with_spelling(tag.key).unwrap_or_default(), step.input.clock_us, step.rows.unwatched());
        let former = self.read(self.slot, state, key)?;
        if former.is_none() && new.timestamp_ms == 0 {
            return Ok(true);
        }
        self.has_split_key |= former.is_some_and(|former| new.is_elsewhere_than(former.stamp));
        let Winner { stamp, has_timer, .. } = former.unwrap_or_default();
        let Some(stamp) = new.after(stamp) else { return Ok(false) };
        let expires_us = is_deletion.then_some(now_us + DELETION_KEPT_US);
        if let Some(expires_us) = expires_us.filter(|_| !has_timer) {
            self.purges.set(expires_us, key);
            self.purge_count += 1;
        }
        self.write(state, key, Some(Winner { stamp, expires_us, has_timer: has_timer || is_deletion }))?;
        Ok(true)
    }

    /// Does this step's share of forgetting deletions.
    pub fn purge(&mut self, step: &mut Step<'_>, set_count: usize) -> Result<()> {
        let is_loaded = step.watermark.loaded >= self.loaded_at;
        self.reached_us = if is_loaded { step.watermark.read_us.min(step.input.clock_us) } else { 0 };
        let (most, reached_us) = (step.timers_max(set_count), self.reached_us);
        let (mut due, state) = (Vec::new(), step.rows.unwatched());
        let excess = self.purge_count.saturating_sub(DELETIONS_KEPT) as usize;
        self.purges.fire(state, reached_us, most.min(excess), |key| due.push(key.to_vec()))?;
        self.purge_count -= due.len() as u64;
        for key in &due {
            let Some(winner) = self.read(self.slot, state, key)? else { continue };
            match winner.expires_us {
                None => self.write(state, key, Some(Winner { has_timer: false, ..winner }))?,
                Some(expires_us) if expires_us > reached_us => {
                    self.purges.set(expires_us, key);
                    self.purge_count += 1;
                }
                Some(_) => self.write(state, key, None)?,
            }
        }
        step.count_timers(due.len());
        Ok(())
    }

    pub fn next_timer_us(&self) -> Option<u64> {
        self.purges.next_us().filter(|due_us| self.purge_count > DELETIONS_KEPT && *due_us <= self.reached_us)
    }

    pub fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let keys = it.keys;
        let removed = self.purges.remove(it, &|key| keys.contains(key))?;
        self.purge_count = self.purge_count.saturating_sub(removed.len() as u64);
        it.keys.iter().try_for_each(|key| it.take(&(self.row_key)(self.slot, key), ENGINE_SLOT).map(drop))
    }

    pub fn restore(&mut self, slot: u8, meta: &[u8]) -> Result<()> {
        let purges;
        (self.slot, (self.purge_count, self.has_split_key, purges)) = (slot, split_meta(meta));
        self.purges = Timers::restore(slot, Purpose::Purges, purges)?;
        Ok(())
    }

    /// Takes on the purges of a stage that had `slot` and `meta`, for the keys that it `adopts`.
    pub fn inherit(
        &mut self,
        slot: u8,
        meta: &[u8],
        state: &mut State,
        mut adopts: impl FnMut(&[u8]) -> bool,
    ) -> Result<()> {
        let (_, has_split_key, purges) = split_meta(meta);
        self.has_split_key |= has_split_key;
        self.purges.inherit(Timers::restore(slot, Purpose::Purges, purges)?, state, |_, key| {
            adopts(key).then(|| key.to_vec()).inspect(|_| self.purge_count += 1)
        })
    }

    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let purges = self.purges.cut(state)?;
        if purges.is_empty() && !self.has_split_key {
            return Ok(purges);
        }
        let count = self.purge_count | if self.has_split_key { SPLIT_KEY_BIT } else { 0 };
        Ok([MARK, &count.to_le_bytes(), &purges].concat())
    }

    pub fn timer_bytes(&self) -> usize {
        self.purges.size_bytes()
    }

    /// What the stage with `slot` keeps for `key`.
    pub fn read(&self, slot: u8, state: &mut State, key: &[u8]) -> Result<Option<Winner>> {
        let row = self.row(slot, state, key)?;
        let Some(stored) = state.get(row, ENGINE_SLOT) else { return Ok(None) };
        let (mut winner, rest): (Winner, _) = postcard::take_from_bytes(stored)?;
        if !rest.is_empty() {
            winner.stamp.spelling = postcard::from_bytes(rest)?;
        }
        Ok(Some(winner))
    }

    pub fn write(&self, state: &mut State, key: &[u8], winner: Option<Winner>) -> Result<()> {
        let row = self.row(self.slot, state, key)?;
        match winner {
            Some(winner) => state.set(row, ENGINE_SLOT, &postcard::to_stdvec(&(winner, winner.stamp.spelling))?),
            None => state.clear(row, ENGINE_SLOT),
        }
        Ok(())
    }

    fn row(&self, slot: u8, state: &mut State, key: &[u8]) -> Result<Row> {
        let mut rows = Vec::new();
        state.resolve(&[&(self.row_key)(slot, key)], &mut rows)?;
        Ok(rows[0])
    }
}
