//! What a `reorder` has been [told](crate::dead_letter::gaps) of the records that will never come, and when it stops waiting for others.
//!
//! A notice makes one key *suspect*, or every key. That is for good, since the record after the gap may come at any time.
//!
//! Each waiting record has a timer, which goes by the read mark. When it fires, every record that was numbered earlier has
//! come or been taken out, however long a queue, a lookup or a failure has held it up. A suspect key then waits no more.
//! Where the key of a lost record was guessed, any other key waits until its timer has fired three times.

use super::timers::{Purpose, Timers};
use super::{Bequest, ENGINE_SLOT};
use crate::collections::chain::{self, chain_name};
use crate::dead_letter::gaps::Suspects;
use crate::plan::graph::Graph;
use crate::step::Step;
use crate::step::fault::Result;
use crate::task::editing::Editing;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use tarn_state::{Row, State};

/// A waiting record also waits for what the sources read this long after it came. That allows for the differences
/// between the workers' clocks, and for input that has numbers of its own and is a little out of order.
const PATIENCE_US: u64 = 5_000_000;
/// While its key is not suspect, a record's timer is set again for twice as long, up to this many times.
const DOUBLINGS_MAX: u8 = 4;
/// After so many doublings, and so 35 seconds, a key that is unlikely to have lost a record waits no more either.
const DOUBLINGS_IF_UNLIKELY: u8 = 2;
/// No more lost records are counted. A gap of so many numbers could not be searched.
const COUNT_MAX: u64 = 1 << 28;
/// No shelf's label is so short.
const LABEL: &[u8] = b"lost";

pub(super) struct Losses {
    /// What notices call the stage, if it may get any.
    id: Option<usize>,
    slot: u8,
    heard: Heard,
    /// How many records it has been told of, since stored format 24.
    pub count: u64,
    timers: Timers,
    /// The last step's read mark. It only asks for steps, so no meta has it.
    read_us: u64,
    /// If a later `reorder` goes by the read mark, or any later stage by the watermark.
    hold: Option<Hold>,
}

/// Which kinds of notice have ever come.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Heard {
    with_key: bool,
    without_key: bool,
    with_guess: bool,
}

/// Keeps the read mark from overtaking the records that wait here, for as long as any key would wait for a lost record.
/// A longer wait is for input that may never come, and must not stop the later stage for good.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Hold {
    /// The read mark that the last step was given. The next step's records were read later.
    read_us: u64,
    /// How many records may be waiting, by that mark when they came.
    counts: BTreeMap<u64, u64>,
}

type Meta<'a> = (Heard, &'a [u8], Option<Hold>);

/// Also gives the count of lost records, and the rest. Up to stored format 23 there is neither.
fn read_meta(bytes: &[u8]) -> Result<(Meta<'_>, u64, &[u8])> {
    let (meta, rest) = if bytes.is_empty() { Default::default() } else { postcard::take_from_bytes(bytes)? };
    let (count, rest) = if rest.is_empty() { (0, rest) } else { postcard::take_from_bytes(rest)? };
    Ok((meta, count, rest))
}

/// The timer of a record that had to wait.
#[derive(Serialize, Deserialize)]
pub(super) struct Overdue<K = Vec<u8>> {
    pub key: K,
    pub number: u64,
    doublings: u8,
    /// Where a [`Hold`] counts it, if one does.
    held_us: Option<u64>,
}

impl Hold {
    fn add(&mut self, read_us: u64) -> u64 {
        *self.counts.entry(read_us).or_default() += 1;
        read_us
    }

    fn remove(&mut self, read_us: u64) {
        match self.counts.get_mut(&read_us) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.counts.remove(&read_us)),
        }
    }
}

impl Losses {
    pub fn new(graph: &Graph, id: usize) -> Losses {
        let id = Some(id).filter(|id| graph.times_waits(*id));
        let hold =
            id.filter(|id| graph.feeds_mark_reader(*id) || graph.feeds_watermark_reader(*id)).map(|_| Hold::default());
        Losses { id, slot: 0, heard: Heard::default(), count: 0, timers: Timers::default(), read_us: 0, hold }
    }

    /// A record has begun to wait. Gives the read mark that it holds back, if it does.
    #[inline]
    pub fn note_waiting(&mut self, now_us: u64, key: &[u8], number: u64) -> Option<u64> {
        self.id?;
        let held_us = self.hold.as_mut().map(|hold| hold.add(hold.read_us));
        self.set_timer(now_us, &Overdue { key, number, doublings: 0, held_us });
        held_us
    }

    /// Whether a record that came at this read mark may still hold later stages back.
    pub fn may_hold(&self, read_us: u64) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.counts.contains_key(&read_us))
    }

    /// Whether the records that an overdue one waits for must be taken for lost.
    pub fn gives_up(&self, state: &mut State, overdue: &Overdue) -> Result<bool> {
        let Heard { with_key, without_key, with_guess } = self.heard;
        if without_key || with_guess && overdue.doublings >= DOUBLINGS_IF_UNLIKELY {
            return Ok(true);
        }
        Ok(with_key && self.row(state, &overdue.key).map(|row| state.get(row, ENGINE_SLOT).is_some())?)
    }

    /// An overdue record has been looked at. If it still waits it is looked at again, since a notice may come yet.
    pub fn note_looked(&mut self, now_us: u64, mut overdue: Overdue, is_waiting: bool) {
        let released_us = overdue.held_us.take_if(|_| !is_waiting || overdue.doublings >= DOUBLINGS_IF_UNLIKELY);
        if let (Some(hold), Some(read_us)) = (&mut self.hold, released_us) {
            hold.remove(read_us);
        }
        if is_waiting {
            self.set_timer(now_us, &Overdue { doublings: overdue.doublings.saturating_add(1), ..overdue });
        }
    }

    fn set_timer(&mut self, now_us: u64, overdue: &Overdue<impl Serialize>) {
        let timer = postcard::to_extend(overdue, SmallVec::<[u8; 64]>::new()).expect("it holds only bytes and numbers");
        self.timers.set(now_us + (PATIENCE_US << overdue.doublings.min(DOUBLINGS_MAX)), &timer);
    }

    pub fn take_notices(&mut self, step: &mut Step<'_>) -> Result<()> {
        for notice in step.notices.take(|reorder| Some(reorder) == self.id) {
            self.count = self.count.saturating_add(notice.count).min(COUNT_MAX);
            match notice.suspects {
                Suspects::All => self.heard.without_key = true,
                Suspects::AllButUnlikely => self.heard.with_guess = true,
                Suspects::Key(key) => {
                    let state = step.rows.unwatched();
                    let row = self.row(state, &key)?;
                    state.set(row, ENGINE_SLOT, &[1]);
                    self.heard.with_key = true;
                }
            }
        }
        Ok(())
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

    /// Ends a step.
    pub fn hold_read_mark(&mut self, step: &mut Step<'_>) {
        if let Some(Hold { read_us, counts }) = &mut self.hold {
            *read_us = step.watermark.read_us;
            step.watermark.read_us = counts.keys().next().map_or(*read_us, |held_us| *held_us.min(read_us));
        }
    }

    /// The row that a key has if it is suspect. It is named like a collection's, so that it follows its key.
    fn row(&self, state: &mut State, key: &[u8]) -> Result<Row> {
        let mut rows = Vec::new();
        state.resolve(&[&chain_name(self.slot, key, &[LABEL])], &mut rows)?;
        Ok(rows[0])
    }

    /// Whether one of the stage's rows marks a suspect key.
    pub fn has_row(row_key: &[u8]) -> bool {
        chain::owner_of(row_key).is_some_and(|(slot, key)| row_key == chain_name(slot, key, &[LABEL]))
    }

    /// The stage's part of the meta, which ends with `rest`.
    pub fn cut(&mut self, state: &mut State, rest: Vec<u8>) -> Result<Vec<u8>> {
        let meta = (self.heard, self.timers.cut(state)?, self.hold.as_ref());
        Ok(if meta == Default::default() && rest.is_empty() {
            rest
        } else {
            [postcard::to_stdvec(&(meta, self.count))?, rest].concat()
        })
    }

    pub fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let keys = it.keys;
        // An overdue record's timer starts with its key.
        let is_own = |timer: &[u8]| postcard::from_bytes::<&[u8]>(timer).is_ok_and(|key| keys.contains(key));
        for timer in self.timers.remove(it, &is_own)? {
            if let (Some(hold), Some(read_us)) = (&mut self.hold, postcard::from_bytes::<Overdue>(&timer)?.held_us) {
                hold.remove(read_us);
            }
        }
        keys.iter().try_for_each(|key| it.take(&chain_name(self.slot, key, &[LABEL]), ENGINE_SLOT).map(drop))
    }

    /// Gives the rest of the meta.
    pub fn restore<'a>(&mut self, slot: u8, meta: &'a [u8]) -> Result<&'a [u8]> {
        let ((heard, timers, hold), count, rest) = read_meta(meta)?;
        self.count = count;
        (self.slot, self.heard, self.timers) = (slot, heard, Timers::restore(slot, Purpose::Stage, timers)?);
        self.hold = self.hold.take().map(|fresh| hold.unwrap_or(fresh));
        Ok(rest)
    }

    /// Gives the rest of the meta.
    pub fn inherit<'a>(&mut self, from: &mut Bequest<'a>) -> Result<&'a [u8]> {
        let ((heard, timers, _), count, rest) = read_meta(from.meta)?;
        self.count = self.count.max(count);
        self.heard.with_key |= heard.with_key;
        self.heard.without_key |= heard.without_key;
        self.heard.with_guess |= heard.with_guess;
        self.timers.inherit(Timers::restore(from.former_slot, Purpose::Stage, timers)?, from.state, |_, timer| {
            let overdue = postcard::from_bytes(timer).ok().filter(|it: &Overdue| from.portion.has_key(&it.key))?;
            let held_us = self.hold.as_mut().zip(overdue.held_us).map(|(hold, read_us)| hold.add(read_us));
            postcard::to_stdvec(&Overdue { held_us, ..overdue }).ok()
        })?;
        Ok(rest)
    }

    pub fn timer_bytes(&self) -> usize {
        self.timers.size_bytes()
    }

    /// Asks for a step at once while timers are overdue.
    pub fn next_timer_us(&self) -> Option<u64> {
        self.timers.next_us().filter(|due_us| *due_us <= self.read_us).map(|_| 0)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_losses: Heard, Hold, Overdue);
