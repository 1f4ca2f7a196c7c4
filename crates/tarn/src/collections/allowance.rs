//! How much a step may spend on removing what is no longer needed, so that a great collection goes in many short steps.

use crate::operators::timers::Timers;
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::rows::Rows;

/// A step may remove this many entries, and more for each that it has written, so that removing keeps up.
const STEP_ENTRIES: u64 = 1024;

/// The number of entries that may still be removed.
pub(crate) struct Allowance(u64);

impl Allowance {
    pub const BOUNDLESS: Allowance = Allowance(u64::MAX);
    pub const STEP: Allowance = Allowance(STEP_ENTRIES);

    pub fn after_writing(step: &Step<'_>, entries: usize) -> Allowance {
        // A step may have tens of thousands of rounds.
        let own = if step.is_in_later_round() { 0 } else { STEP_ENTRIES };
        // Each entry may have had a timer of its own, which is paid for as well.
        Allowance(own + 2 * entries as u64)
    }

    /// Spends that much, if it has it.
    pub fn take(&mut self, entries: u64) -> bool {
        self.0.checked_sub(entries).map(|left| self.0 = left).is_some()
    }

    /// The name of the next chain whose timer is due, unless nothing could be removed from it. That costs one entry.
    pub fn next_due(&mut self, timers: &mut Timers, rows: &mut Rows<'_>, now_us: u64) -> Result<Option<Vec<u8>>> {
        let mut due = None;
        timers.fire(rows.unwatched(), now_us, usize::from(self.0 > 1), |name| due = Some(name.to_vec()))?;
        Ok(due.filter(|_| self.take(1)))
    }
}
