//! Frees the room of elements whose time to live is over, whether or not their key comes again.

use super::allowance::Allowance;
use super::chain::Chain;
use crate::operators::timers::Timers;
use crate::step::Step;
use crate::step::fault::Result;

/// What one stage has yet to remove.
#[derive(Default)]
pub(crate) struct Purges {
    /// For each chain that has entries to expire, a timer with its name.
    pub timers: Timers,
    /// How many such entries this step has written.
    written: usize,
}

impl Purges {
    /// `chain` has been given an entry that will expire at `expires_us`.
    pub fn note_write(&mut self, chain: &mut Chain<'_>, expires_us: u64) -> Result<()> {
        self.written += 1;
        chain.forget_purge_after(expires_us);
        chain.plan_purge()?.into_iter().for_each(|purge_us| self.timers.set(purge_us, chain.name()));
        Ok(())
    }

    /// Does this step's share.
    pub fn end_step(&mut self, step: &mut Step<'_>) -> Result<()> {
        let mut allowance = Allowance::after_writing(step, std::mem::take(&mut self.written));
        let (rows, now_us) = (&mut step.rows, step.input.clock_us);
        while let Some(name) = allowance.next_due(&mut self.timers, rows, now_us)? {
            let mut chain = Chain::open(rows.reborrow(), name)?;
            chain.purge(now_us, &mut allowance)?.into_iter().for_each(|next_us| self.timers.set(next_us, chain.name()));
        }
        Ok(())
    }
}
