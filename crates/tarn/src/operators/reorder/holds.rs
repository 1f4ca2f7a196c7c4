//! Keeps the watermark from overtaking the records that wait in a `reorder`.
//!
//! A record that is not late is no earlier than the watermark before its step. So each waiting record has a *hold*: a
//! timer that is due at that watermark. Nothing finds a timer by its key, so a hold is looked at only when it is the first.

use crate::operators::Portion;
use crate::operators::timers::{Purpose, Timers};
use crate::step::Step;
use crate::step::fault::Result;
use crate::task::editing::Editing;
use serde::{Deserialize, Serialize};
use tarn_state::State;

#[derive(Default)]
pub(super) struct Holds {
    /// The watermark that the last step was given.
    watermark_us: u64,
    timers: Timers,
    /// Whether the first hold has been looked at. It only asks for steps, so no meta has it.
    is_settled: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Hold<'a> {
    pub key: &'a [u8],
    pub number: u64,
    /// The read mark when the record came.
    pub read_us: u64,
}

/// The last watermark, and the timers' part.
type Meta<'a> = (u64, &'a [u8]);

fn read_meta(meta: &[u8]) -> Result<Meta<'_>> {
    Ok(if meta.is_empty() { Meta::default() } else { postcard::from_bytes(meta)? })
}

impl Holds {
    pub fn add(&mut self, hold: &Hold<'_>) {
        self.timers.set(self.watermark_us, &postcard::to_stdvec(hold).expect("it holds only bytes and numbers"));
    }

    /// Ends a step: drops the holds before the first that `lasts`, and keeps the step's watermark at that one.
    pub fn hold_back(
        &mut self,
        step: &mut Step<'_>,
        mut lasts: impl FnMut(&mut Step<'_>, Hold<'_>) -> Result<bool>,
    ) -> Result<()> {
        let (most, mut count, mut first) = (step.timers_max(step.output.records as usize), 0, Vec::new());
        (self.watermark_us, self.is_settled) = (step.watermark.time_us, false);
        while let Some(held_us) = self.timers.next_us().filter(|_| !self.is_settled && count < most) {
            self.timers.fire(step.rows.unwatched(), held_us, 1, |timer| timer.clone_into(&mut first))?;
            self.is_settled = lasts(step, postcard::from_bytes(&first)?)?;
            match self.is_settled {
                true => self.timers.set(held_us, &first),
                false => count += 1,
            }
        }
        step.count_timers(count);
        // At the end of the input, what is missing will never come.
        if let Some(held_us) = self.timers.next_us().filter(|_| self.watermark_us < crate::backfill::END_US) {
            (step.watermark.time_us, step.watermark.is_idle) = (held_us.min(self.watermark_us), false);
        }
        Ok(())
    }

    /// It is empty if nothing needs to be kept.
    pub fn cut(&mut self, state: &mut State, is_wanted: bool) -> Result<Vec<u8>> {
        let meta: Meta = (if is_wanted { self.watermark_us } else { 0 }, &self.timers.cut(state)?);
        Ok(if meta == Meta::default() { Vec::new() } else { postcard::to_stdvec(&meta)? })
    }

    pub fn restore(slot: u8, meta: &[u8]) -> Result<Holds> {
        let (watermark_us, timers) = read_meta(meta)?;
        Ok(Holds { watermark_us, timers: Timers::restore(slot, Purpose::EventTime, timers)?, is_settled: false })
    }

    pub fn inherit(&mut self, former: Holds, state: &mut State, portion: Portion) -> Result<()> {
        self.timers.inherit(former.timers, state, |_, timer| {
            postcard::from_bytes(timer).is_ok_and(|hold: Hold| portion.has_key(hold.key)).then(|| timer.to_vec())
        })
    }

    pub fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let keys = it.keys;
        self.timers
            .remove(it, &|timer| postcard::from_bytes(timer).is_ok_and(|it: Hold| keys.contains(it.key)))
            .map(drop)
    }

    pub fn timer_bytes(&self) -> usize {
        self.timers.size_bytes()
    }

    /// Asks for a step at once while holds may be left that have ended.
    pub fn next_timer_us(&self) -> Option<u64> {
        self.timers.next_us().filter(|_| !self.is_settled).map(|_| 0)
    }
}
