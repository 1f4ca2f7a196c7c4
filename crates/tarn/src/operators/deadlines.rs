//! What every stage that goes by event time has: its own watermark, and timers that fire when it reaches them.
//!
//! A step's records are judged by the watermark that the stage had before the step, and only then does it move.
//!
//! Tasks stop at different watermarks. A stage that goes on from several takes the lowest, since a stage before it may
//! still hold records for the slowest one's keys. But a window that a quicker one had closed must not open again, so each
//! one's watermark remains as a *floor* for the keys that it had.

use super::timers::{Purpose, Timers};
use super::{Bequest, Portion, Restore};
use crate::step::fault::Result;
use crate::step::packed::Packed;
use crate::step::{KeyId, Step};
use crate::task::queryable::Inspection;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use tarn_protocol::Watermark;
use tarn_state::State;

#[derive(Default)]
pub(crate) struct Deadlines {
    /// It never goes back, though the task's may when an idle input wakes.
    pub watermark_us: u64,
    /// Until the watermark reaches them.
    floors: Vec<(Portion, u64)>,
    /// Whether its overdue timers wait for the step's watermark to come back. It only saves steps, so no meta has it.
    is_waiting: bool,
    pub timers: Timers,
}

/// What the stage's meta holds in front of its timers' part.
#[derive(Default, Serialize, Deserialize)]
struct Times {
    watermark_us: u64,
    /// All its timers are due within this. It tells a query where to look for windows.
    due: Option<RangeInclusive<u64>>,
    floors: Vec<(Portion, u64)>,
}

impl Times {
    fn take(meta: &[u8]) -> Result<(Times, &[u8])> {
        Ok(if meta.is_empty() { (Times::default(), meta) } else { postcard::take_from_bytes(meta)? })
    }
}

impl Deadlines {
    /// The watermark by which a key's records are judged.
    #[inline]
    pub fn watermark_of(&self, step: &Step<'_>, key: KeyId) -> u64 {
        self.watermark_of_key(step.keys.bytes(key))
    }

    #[inline]
    pub fn watermark_of_key(&self, key: &[u8]) -> u64 {
        let floors = self.floors.iter().filter(|(portion, _)| portion.has_key(key));
        floors.fold(self.watermark_us, |highest_us, (_, floor_us)| highest_us.max(*floor_us))
    }

    /// Moves its watermark up to the step's, and gives it.
    pub fn follow(&mut self, step: &Step<'_>) -> u64 {
        self.watermark_us = self.watermark_us.max(step.watermark.time_us);
        self.floors.retain(|(_, floor_us)| *floor_us > self.watermark_us);
        self.watermark_us
    }

    /// Follows the step's watermark, and gives the keys of the timers that it has reached. `set_count` is how many
    /// the step may have set.
    ///
    /// If some must wait for another step, so must the watermark that the stages after this one see. And while the step's
    /// is behind its own, as after a restart, the rest wait for it: those stages could not fire timers between the records.
    pub fn advance(&mut self, step: &mut Step<'_>, set_count: usize) -> Result<Packed> {
        let mut due = Packed::default();
        self.follow(step);
        let (until_us, most) = (self.round_end_us(step).unwrap_or(step.watermark.time_us), step.timers_max(set_count));
        self.timers.fire(step.rows.unwatched(), until_us, most, |key| due.push([key]))?;
        step.count_timers(due.len());
        self.wait_or_hold_back(step, true);
        Ok(due)
    }

    /// Has it go by the watermark of its inputs alone, as a new stage does.
    pub fn forget_watermark(&mut self) {
        (self.watermark_us, self.floors) = Default::default();
    }

    /// If later stages fire timers between its records, the time through which it may fire in this round. That is one
    /// instant at most, and none while one of theirs is due earlier.
    pub fn round_end_us(&self, step: &Step<'_>) -> Option<u64> {
        Some(step.horizon_us?.min(step.watermark.time_us).min(self.timers.next_us().unwrap_or(0)))
    }

    /// Ends a step. If the stage `can_wait`, timers that only its own watermark has reached wait for the step's.
    pub fn wait_or_hold_back(&mut self, step: &mut Step<'_>, can_wait: bool) {
        self.is_waiting = can_wait && self.overdue_us().is_some_and(|due_us| step.watermark.time_us < due_us);
        if !self.is_waiting {
            self.hold_back(step);
        }
    }

    /// Keeps the step's watermark behind the timers that are overdue.
    fn hold_back(&self, step: &mut Step<'_>) {
        if self.overdue_us().is_some() {
            // Timers that may not fire could be waiting for the very sources that are being loaded.
            let loaded = if step.input.timers_max == Some(0) { step.watermark.loaded } else { 0 };
            step.watermark = Watermark { loaded, ..Watermark::at(step.watermark.time_us.min(self.passed_us())) };
        }
    }

    /// The time through which all its timers have fired.
    pub fn passed_us(&self) -> u64 {
        self.overdue_us().map_or(self.watermark_us, |overdue_us| overdue_us.saturating_sub(1))
    }

    /// Asks for a step at once while timers are overdue.
    pub fn next_timer_us(&self) -> Option<u64> {
        self.overdue_us().filter(|_| !self.is_waiting).map(|_| 0)
    }

    pub fn overdue_us(&self) -> Option<u64> {
        self.timers.next_us().filter(|due_us| *due_us <= self.watermark_us)
    }

    /// Also gives the stage's slot.
    pub fn restore(from: Restore<'_>) -> Result<(Deadlines, u8)> {
        let slot = from.slots.claim(from.stage)?;
        Ok((Deadlines::load(slot, from.meta)?, slot))
    }

    pub fn load(slot: u8, meta: &[u8]) -> Result<Deadlines> {
        let (Times { watermark_us, due, floors }, meta) = Times::take(meta)?;
        let mut timers = Timers::restore(slot, Purpose::EventTime, meta)?;
        timers.latest_us = due.map_or(0, |due| *due.end());
        Ok(Deadlines { watermark_us, floors, is_waiting: false, timers })
    }

    /// Shows the stage's watermark, and gives the times between which its timers are due, if it has any.
    pub fn show(it: &mut Inspection<'_>) -> Result<Option<RangeInclusive<u64>>> {
        let (Times { watermark_us, due, .. }, _) = Times::take(it.meta)?;
        it.add("watermark_us", &Some(watermark_us).filter(|time_us| *time_us > 0));
        Ok(due)
    }

    pub fn inherit(&mut self, from: Bequest<'_>, adopt: impl Fn(&[u8]) -> Option<Vec<u8>>) -> Result<()> {
        self.absorb(Deadlines::load(from.former_slot, from.meta)?, from.former_portion, from.state, |_, key| adopt(key))
    }

    /// Goes on from one more forebear, which had the keys in `portion`.
    pub fn absorb(
        &mut self,
        former: Deadlines,
        portion: Portion,
        state: &mut State,
        adopt: impl FnMut(u64, &[u8]) -> Option<Vec<u8>>,
    ) -> Result<()> {
        let lowest_us = if self.floors.is_empty() { u64::MAX } else { self.watermark_us };
        self.watermark_us = lowest_us.min(former.watermark_us);
        for floor in former.floors.into_iter().chain([(portion, former.watermark_us)]) {
            if !self.floors.contains(&floor) {
                self.floors.push(floor);
            }
        }
        self.timers.inherit(former.timers, state, adopt)
    }

    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let due = self.timers.next_us().map(|next_us| next_us..=self.timers.latest_us);
        let times = Times { watermark_us: self.watermark_us, due, floors: self.floors.clone() };
        Ok([postcard::to_stdvec(&times)?, self.timers.cut(state)?].concat())
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_deadlines: Times);
