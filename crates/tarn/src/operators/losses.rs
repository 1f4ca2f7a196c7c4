//! What a `reorder` has been [told](crate::gaps) of the records that will never come, and when it stops waiting for others.
//!
//! A number that a notice names is passed over when its turn comes. A notice without a number makes its key *suspect*,
//! and one without a key makes every key suspect. That is for good, since the record after the gap may come at any time.
//!
//! Each waiting record has a timer, which goes by the read mark. When it fires, every record that was numbered earlier has
//! come or been taken out, however long a queue, a lookup or a failure has held it up. A suspect key then waits no more.

use super::timers::{Purpose, Timers};
use super::{Bequest, ENGINE_SLOT};
use crate::collections::chain::{self, chain_name};
use crate::fault::Result;
use crate::step::Step;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tarn_state::{Row, State};

/// A waiting record also waits for what the sources read this long after it came. That allows for the differences
/// between the workers' clocks, and for input that has numbers of its own and is a little out of order.
const PATIENCE_US: u64 = 5_000_000;
/// While its key is not suspect, a record's timer is set again for twice as long, up to this many times.
const DOUBLINGS_MAX: u8 = 4;
/// No shelf's label is so short.
const LABEL: &[u8] = b"lost";

pub(super) struct Losses {
    /// What notices call the stage, if it may get any.
    id: Option<usize>,
    slot: u8,
    heard: Heard,
    timers: Timers,
    /// The last step's read mark. It only asks for steps, so no memo has it.
    read_us: u64,
}

/// Which kinds of notice have ever come.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Heard {
    with_key: bool,
    without_key: bool,
}

/// What one key has lost. It has a row of its own, named like a collection's so that it follows its key.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lost {
    /// Those whose turn has not come.
    numbers: BTreeSet<u64>,
    /// Whether the key is suspect.
    pub has_unknown: bool,
}

/// The timer of a record that had to wait.
#[derive(Serialize, Deserialize)]
pub(super) struct Overdue {
    pub key: Vec<u8>,
    pub number: u64,
    doublings: u8,
}

impl Lost {
    /// Notes a loss, when it is the turn of `next`.
    pub fn add(&mut self, number: Option<u64>, next: u64) {
        match number {
            Some(number) if number >= next => drop(self.numbers.insert(number)),
            // A number that has had its turn explains no gap. The record may have been due to get another.
            _ => self.has_unknown = true,
        }
    }

    /// Whether the number whose turn it is was lost. It forgets that one, and all before it.
    pub fn take(&mut self, turn: u64) -> bool {
        self.numbers = self.numbers.split_off(&turn);
        self.numbers.remove(&turn)
    }
}

impl Losses {
    pub fn new(id: Option<usize>) -> Losses {
        Losses { id, slot: 0, heard: Heard::default(), timers: Timers::default(), read_us: 0 }
    }

    /// Whether any key may have lost something of its own.
    #[inline]
    pub fn knows_keys(&self) -> bool {
        self.heard.with_key
    }

    pub fn suspects_all(&self) -> bool {
        self.heard.without_key
    }

    /// A record has begun to wait.
    #[inline]
    pub fn note_waiting(&mut self, now_us: u64, key: &[u8], number: u64) {
        if self.id.is_some() {
            self.set_timer(now_us, &Overdue { key: key.to_vec(), number, doublings: 0 });
        }
    }

    /// A record goes on waiting, since its key is not suspect. A notice may change that yet.
    pub fn look_again(&mut self, now_us: u64, overdue: Overdue) {
        self.set_timer(now_us, &Overdue { doublings: overdue.doublings.saturating_add(1), ..overdue });
    }

    fn set_timer(&mut self, now_us: u64, overdue: &Overdue) {
        let timer = postcard::to_stdvec(overdue).expect("it holds only bytes and numbers");
        self.timers.set(now_us + (PATIENCE_US << overdue.doublings.min(DOUBLINGS_MAX)), &timer);
    }

    /// Takes the step's notices, and gives those that name a key.
    pub fn take_notices(&mut self, step: &mut Step<'_>) -> Vec<(Vec<u8>, Option<u64>)> {
        let notices = step.notices.take(|reorder| Some(reorder) == self.id);
        self.heard.with_key |= notices.iter().any(|notice| notice.record.is_some());
        self.heard.without_key |= notices.iter().any(|notice| notice.record.is_none());
        notices.into_iter().filter_map(|notice| notice.record).collect()
    }

    /// Fires the timers that the read mark has reached. Most of their records have left long since.
    pub fn take_overdue(&mut self, step: &mut Step<'_>, set_count: usize) -> Result<Vec<Overdue>> {
        let (mut overdue, most) = (Vec::new(), step.timers_max(set_count));
        if self.id.is_some() {
            self.read_us = step.watermark.read_us;
            self.timers.fire(step.rows.unwatched(), self.read_us, most, |it| overdue.push(postcard::from_bytes(it)))?;
            step.count_timers(overdue.len());
        }
        Ok(overdue.into_iter().collect::<Result<_, _>>()?)
    }

    pub fn of_key(&self, state: &mut State, key: &[u8]) -> Result<Lost> {
        let row = self.row(state, key)?;
        Ok(row.and_then(|row| state.get(row, ENGINE_SLOT)).map_or(Ok(Lost::default()), postcard::from_bytes)?)
    }

    pub fn store(&self, state: &mut State, key: &[u8], lost: &Lost) -> Result<()> {
        let Some(row) = self.row(state, key)? else { return Ok(()) };
        let bytes = (lost.has_unknown || !lost.numbers.is_empty()).then(|| postcard::to_stdvec(lost)).transpose()?;
        match bytes {
            _ if state.get(row, ENGINE_SLOT) == bytes.as_deref() => {}
            Some(bytes) => state.set(row, ENGINE_SLOT, &bytes),
            None => state.clear(row, ENGINE_SLOT),
        }
        Ok(())
    }

    fn row(&self, state: &mut State, key: &[u8]) -> Result<Option<Row>> {
        let mut rows = Vec::new();
        if self.knows_keys() {
            state.resolve(&[&chain_name(self.slot, key, &[LABEL])], &mut rows)?;
        }
        Ok(rows.pop())
    }

    /// Whether one of the stage's rows holds a key's [`Lost`].
    pub fn has_row(row_key: &[u8]) -> bool {
        chain::owner_of(row_key).is_some_and(|(slot, key)| row_key == chain_name(slot, key, &[LABEL]))
    }

    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let memo = (self.heard, self.timers.cut(state)?);
        Ok(if memo == Default::default() { Vec::new() } else { postcard::to_stdvec(&memo)? })
    }

    pub fn restore(&mut self, slot: u8, memo: &[u8]) -> Result<()> {
        let (heard, timers) = if memo.is_empty() { Default::default() } else { postcard::from_bytes(memo)? };
        (self.slot, self.heard, self.timers) = (slot, heard, Timers::restore(slot, Purpose::Stage, timers)?);
        Ok(())
    }

    pub fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let (heard, timers): (Heard, _) = postcard::from_bytes(from.memo)?;
        self.heard.with_key |= heard.with_key;
        self.heard.without_key |= heard.without_key;
        self.timers.inherit(Timers::restore(from.former_slot, Purpose::Stage, timers)?, from.state, |_, timer| {
            let Overdue { key, .. } = postcard::from_bytes(timer).ok()?;
            from.portion.has_key(&key).then(|| timer.to_vec())
        })
    }

    pub fn timer_bytes(&self) -> usize {
        self.timers.size_bytes()
    }

    /// Asks for a step at once while timers are overdue.
    pub fn next_timer_us(&self) -> Option<u64> {
        self.timers.next_us().filter(|due_us| *due_us <= self.read_us).map(|_| 0)
    }
}
