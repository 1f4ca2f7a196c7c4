//! Broadcast state: a map that every task has a whole copy of.
//!
//! The copy is kept decoded. Its entries also fill a numbered run of rows without gaps, so that a restore can find them,
//! and a cut writes only those that have changed. A standby decodes those as they come, so that a takeover finds the copy
//! ready. A primary that has no such copy decodes all its rows in slices, between its worker's rounds.

use super::stamps::{Winner, Winners};
use super::versions::Version;
use super::{Bequest, ENGINE_SLOT, Operator, Restore};
use crate::encoding::{Data, decode, decode_key, encode, encode_key, fingerprint};
use crate::plan::graph::Wiring;
use crate::step::Step;
use crate::step::fault::{Fault, Result};
use crate::step::pipe::{Pipe, Reader};
use crate::task::editing::{Editing, Setting};
use either::Either;
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use tarn_state::{Row, State};

/// How many entries are decoded in one go. That takes about a millisecond, if they are small.
const SLICE_ENTRIES: usize = 1024;
/// A row's key is this, a slot and a number.
const ROW_PREFIX: &[u8] = b"\xffbroadcast";

/// A record, and the map as it was when the record came. It never leaves its task, and a dead letter shows only the record.
#[derive(Clone, Serialize)]
#[serde(transparent, bound = "T: Data")]
pub(crate) struct WithBroadcast<T, B, V> {
    pub record: T,
    #[serde(skip)]
    pub map: Version<B, V>,
}

/// A copy would lack the map.
impl<'de, T, B, V> Deserialize<'de> for WithBroadcast<T, B, V> {
    fn deserialize<D: serde::Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Err(serde::de::Error::custom("a record with broadcast state is never read"))
    }
}

/// A record, or a change to the map.
type Arrival<T, B, V> = Either<T, (B, Option<V>)>;

pub(crate) struct BroadcastState<T, B, V> {
    input: Reader<Arrival<T, B, V>>,
    output: Rc<Pipe<WithBroadcast<T, B, V>>>,
    copy: Replica<B, V>,
    /// The rows that it has yet to decode after a restore.
    unloaded: Range<usize>,
    has_inherited: bool,
    winners: Winners,
    /// The winners that it has inherited, with their keys, until the next cut writes them.
    inherited: Vec<(Vec<u8>, Option<Winner>)>,
}

struct Replica<B, V> {
    slot: u8,
    map: Version<B, V>,
    /// The key in each row, and the row of each key.
    keys: Vec<B>,
    numbers: BTreeMap<B, usize>,
    /// The rows that may differ from it. A primary's next cut must write or clear them, and a standby must read them.
    changed: BTreeSet<usize>,
    /// On a standby, the rows whose entries have left the map until they are read again. Their `keys` mean nothing.
    holes: BTreeSet<usize>,
}

/// A [`Replica`] of any type, as a standby holds it.
pub(crate) trait AnyReplica: Any {
    fn note_changed(&mut self, row_key: &[u8]);

    /// Catches up with `state`, which is at the cut that gave `meta`, by so many `entries` at most. Returns whether none was needed.
    ///
    /// It decodes all but the first only while it `has_time`, since one entry may take far longer than those before it.
    fn follow_slice(
        &mut self,
        slot: u8,
        meta: &[u8],
        state: &State,
        entries: usize,
        has_time: &dyn Fn() -> bool,
    ) -> Result<bool>;

    fn rows(&self) -> usize;

    fn into_garbage(self: Box<Self>) -> Box<dyn Iterator<Item = ()>>;
}

pub(crate) fn empty_replica<B: Data + Ord, V: Data>() -> Box<dyn AnyReplica> {
    Box::new(Replica::<B, V>::default())
}

impl<B, V> Default for Replica<B, V> {
    fn default() -> Self {
        let (slot, map, keys, numbers, changed, holes) = Default::default();
        Replica { slot, map, keys, numbers, changed, holes }
    }
}

impl<T, B, V> BroadcastState<T, B, V> {
    pub fn new(input: Reader<Arrival<T, B, V>>, output: Rc<Pipe<WithBroadcast<T, B, V>>>, wiring: &Wiring<'_>) -> Self {
        let (copy, inherited) = Default::default();
        let winners = Winners::new(wiring, |slot, key| [b"\xffstamp", &[slot][..], key].concat());
        BroadcastState { input, output, copy, unloaded: 0..0, has_inherited: false, winners, inherited }
    }
}

impl<B: Data + Ord, V: Data> Replica<B, V> {
    fn insert(&mut self, key: B, value: V) {
        let number = self.place(key, value);
        self.changed.insert(number);
    }

    /// Sets a key's value, and gives the number of its row.
    fn place(&mut self, key: B, value: V) -> usize {
        let number = *self.numbers.entry(key.clone()).or_insert_with(|| {
            self.keys.push(key.clone());
            self.keys.len() - 1
        });
        self.map.set(key, Some(value));
        number
    }

    /// The last row's entry moves into the gap.
    fn remove(&mut self, key: &B) {
        let Some(number) = self.numbers.remove(key) else { return };
        self.keys.swap_remove(number);
        self.numbers.extend(self.keys.get(number).map(|moved| (moved.clone(), number)));
        self.changed.extend([number, self.keys.len()]);
        self.map.set(key.clone(), None);
    }

    fn store(&mut self, state: &mut State) -> Result<()> {
        let mut bytes = Vec::new();
        for number in std::mem::take(&mut self.changed) {
            let row = rows(self.slot, number..number + 1, state)?[0];
            match self.keys.get(number) {
                Some(key) => {
                    bytes.clear();
                    self.map.read(|map| encode(&(key, &map[key]), &mut bytes))?;
                    state.set(row, ENGINE_SLOT, &bytes);
                }
                None => state.clear(row, ENGINE_SLOT),
            }
        }
        Ok(())
    }

    fn make_hole(&mut self, number: usize) {
        if let Some(key) = self.keys.get(number)
            && self.holes.insert(number)
        {
            self.numbers.remove(key);
            self.map.set(key.clone(), None);
        }
    }

    /// Puts an entry into a hole, or after the last row.
    fn fill(&mut self, number: usize, (key, value): (B, V)) -> Result<()> {
        if self.numbers.insert(key.clone(), number).is_some() {
            return Err(Fault::new("two of its stored entries have the same key"));
        }
        match self.holes.remove(&number) {
            true => self.keys[number] = key.clone(),
            false => self.keys.push(key.clone()),
        }
        self.map.set(key, Some(value));
        Ok(())
    }
}

impl<B: Data + Ord, V: Data> AnyReplica for Replica<B, V> {
    fn note_changed(&mut self, row_key: &[u8]) {
        let number = row_key.strip_prefix(ROW_PREFIX).and_then(|rest| rest.strip_prefix(&[self.slot]));
        let number = number.and_then(|bytes| Some(u64::from_be_bytes(bytes.try_into().ok()?) as usize));
        self.changed.extend(number.filter(|number| *number < self.keys.len()));
    }

    fn follow_slice(
        &mut self,
        slot: u8,
        meta: &[u8],
        state: &State,
        entries: usize,
        has_time: &dyn Fn() -> bool,
    ) -> Result<bool> {
        if std::mem::replace(&mut self.slot, slot) != slot && !self.keys.is_empty() {
            return Err(Fault::new("its entries have moved to another slot"));
        }
        // A former primary may have left the map with an older version. Until it is read, every change would be kept.
        self.map.read(|_| ());
        let (count, held) = (open_meta(meta)?.0.end, self.keys.len());
        // An entry can move to another row, so every changed one is taken out before any is read.
        if !self.changed.is_empty() {
            let numbers = Vec::from_iter(std::iter::from_fn(|| self.changed.pop_first()).take(entries));
            numbers.into_iter().for_each(|number| self.make_hole(number));
        } else if held > count {
            for number in (count..held).rev().take(entries) {
                self.make_hole(number);
                self.holes.remove(&number);
                self.keys.pop();
            }
        } else if held < count || !self.holes.is_empty() {
            let numbers = self.holes.iter().copied().chain(held..count).take(entries);
            for (number, row) in Vec::from_iter(numbers.map(|number| (number, state.peek(&row_key(slot, number))))) {
                self.fill(number, decode(row.value(ENGINE_SLOT)?.ok_or_else(missing)?)?)?;
                if !has_time() {
                    break;
                }
            }
        } else {
            return Ok(true);
        }
        Ok(false)
    }

    fn rows(&self) -> usize {
        self.keys.len()
    }

    fn into_garbage(self: Box<Self>) -> Box<dyn Iterator<Item = ()>> {
        let (keys, entries) = (self.keys.into_iter().chain(self.numbers.into_keys()), self.map.into_map());
        Box::new(keys.map(drop).chain(entries.into_iter().flatten().map(drop)))
    }
}

/// The slot of the stage that keeps an entry in the engine's row with this key, if one does.
pub(crate) fn slot_of_entry(row_key: &[u8]) -> Option<u8> {
    let (slot, number) = row_key.strip_prefix(ROW_PREFIX)?.split_first()?;
    (number.len() == size_of::<u64>()).then_some(*slot)
}

fn row_key(slot: u8, number: usize) -> Vec<u8> {
    [ROW_PREFIX, &[slot], &(number as u64).to_be_bytes()].concat()
}

fn missing() -> Fault {
    Fault::new("some of its stored entries are missing")
}

fn rows(slot: u8, numbers: Range<usize>, state: &mut State) -> Result<Vec<Row>> {
    let (keys, mut rows) = (Vec::from_iter(numbers.map(|number| row_key(slot, number))), Vec::new());
    state.resolve(&Vec::from_iter(keys.iter().map(Vec::as_slice)), &mut rows)?;
    Ok(rows)
}

/// The numbers of the rows that a stage had filled at the cut that gave `meta`, and its purges' part of that.
pub(crate) fn open_meta(meta: &[u8]) -> Result<(Range<usize>, &[u8])> {
    let (count, purges) = if meta.is_empty() { (0, meta) } else { postcard::take_from_bytes(meta)? };
    Ok((0..count, purges))
}

/// Takes a slice off the front of `numbers`, and decodes the entries that a stage with `slot` stored there.
fn read_slice<B: Data, V: Data>(slot: u8, numbers: &mut Range<usize>, state: &mut State) -> Result<Vec<(B, V)>> {
    let slice = numbers.start..numbers.end.min(numbers.start + SLICE_ENTRIES);
    numbers.start = slice.end;
    let rows = rows(slot, slice, state)?;
    rows.into_iter().map(|row| decode(state.get(row, ENGINE_SLOT).ok_or_else(missing)?)).collect()
}

impl<T: Data, B: Data + Ord, V: Data> Operator for BroadcastState<T, B, V> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (arrivals, mut output, mut key) = (self.input.read(), self.output.write(), Vec::new());
        let count = arrivals.len();
        for (tag, arrival) in arrivals {
            if let Either::Right(change) = &arrival {
                encode_key(&change.0, &mut key)?;
                if !self.winners.admit(step, &key, tag, change.1.is_none())? {
                    continue;
                }
                step.rows.note_kept(&[], fingerprint::of_value(change));
            }
            match arrival {
                Either::Left(record) => output.push(tag, WithBroadcast { record, map: self.copy.map.clone() }),
                Either::Right((key, Some(value))) => self.copy.insert(key, value),
                Either::Right((key, None)) => self.copy.remove(&key),
            }
        }
        self.winners.purge(step, count)
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        for key in it.keys {
            it.found.extend(self.copy.numbers.contains_key(&decode_key(key)?).then(|| key.clone()));
        }
        Ok(())
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        for key in it.keys {
            let count = self.copy.keys.len();
            self.copy.remove(&decode_key(key)?);
            it.found.extend((self.copy.keys.len() < count).then(|| key.clone()));
        }
        self.winners.erase(it)
    }

    fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        match setting.value() {
            Some(value) => self.copy.insert(decode_key(key)?, decode(value)?),
            None => self.copy.remove(&decode_key(key)?),
        }
        it.has_changed = true;
        Ok(())
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let (numbers, purges) = open_meta(from.meta)?;
        (self.copy.slot, self.unloaded) = (from.slots.claim(from.stage)?, numbers);
        self.winners.restore(self.copy.slot, purges)
    }

    fn load_slice(&mut self, state: &mut State) -> Result<bool> {
        if !self.unloaded.is_empty() {
            for (key, value) in read_slice(self.copy.slot, &mut self.unloaded, state)? {
                self.copy.place(key, value);
            }
        }
        Ok(self.unloaded.is_empty())
    }

    fn use_replica(&mut self, replica: Box<dyn AnyReplica>) {
        let replica = (replica as Box<dyn Any>).downcast::<Replica<B, V>>().expect("a stage has one type");
        let is_whole = replica.changed.is_empty() && replica.holes.is_empty() && replica.rows() == self.unloaded.end;
        if is_whole && replica.slot == self.copy.slot {
            (self.copy, self.unloaded) = (*replica, 0..0);
        }
    }

    fn take_replica(&mut self) -> Option<Box<dyn AnyReplica>> {
        Some(Box::new(std::mem::take(&mut self.copy)))
    }

    /// At a stopping point every task has had every change. But one that a waiver has emptied holds only a part of the
    /// others' entries, so the largest copy counts.
    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let ((mut numbers, purges), mut keys) = (open_meta(from.meta)?, Vec::new());
        if std::mem::replace(&mut self.has_inherited, true) && numbers.len() <= self.copy.keys.len() {
            return Ok(());
        }
        self.winners.inherit(from.former_slot, purges, from.state, |key| {
            keys.push(key.to_vec());
            true
        })?;
        while !numbers.is_empty() {
            for (key, value) in read_slice(from.former_slot, &mut numbers, from.state)? {
                let mut bytes = Vec::new();
                encode_key(&key, &mut bytes)?;
                keys.push(bytes);
                self.copy.insert(key, value);
            }
        }
        for key in keys {
            let winner = self.winners.read(from.former_slot, from.state, &key)?;
            self.inherited.push((key, winner));
        }
        Ok(())
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.copy.store(state)?;
        std::mem::take(&mut self.inherited)
            .into_iter()
            .try_for_each(|(key, it)| self.winners.write(state, &key, it))?;
        let (count, purges) = (self.copy.keys.len(), self.winners.cut(state)?);
        Ok(if count == 0 && purges.is_empty() { Vec::new() } else { [postcard::to_stdvec(&count)?, purges].concat() })
    }

    fn check_entry(&self, _: &[u8], value: &[u8]) -> Result<()> {
        decode::<(B, V)>(value).map(drop)
    }

    fn suffix_bytes(&self) -> usize {
        0
    }

    /// It has only entries.
    fn check_value(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn order(&self) -> super::Order {
        super::Order::Keeps
    }

    fn deadlines(&self) -> Option<&crate::operators::deadlines::Deadlines> {
        None
    }

    fn timer_bytes(&self) -> usize {
        self.winners.timer_bytes()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.winners.next_timer_us()
    }
}
