//! For how long leaders have said that a broken link or a deaf worker holds the job up.
//!
//! Leaders are replaced, and a deaf worker can be told nothing. So every worker that hears the leader keeps the count.

use crate::Time;
use crate::message::{Tallies, Trouble};
use std::collections::BTreeMap;
use std::time::Duration;

/// In silences: for how long the counts outlast the leaders' last word. In a longer outage, anything may have ended and begun again.
const KEPT_SILENCES: u32 = 20;

#[derive(Default)]
pub(super) struct Troubles {
    totals: BTreeMap<Trouble, Duration>,
    told_at: Time,
}

impl Troubles {
    /// Takes all the troubles that stand. One such word vouches for a `silence` at most.
    pub fn on_told(&mut self, now: Time, silence: Duration, standing: &[Trouble]) {
        let (is_kept, time) = (self.is_kept(now, silence), now.saturating_sub(self.told_at).min(silence));
        let total = |trouble| self.totals.get(trouble).filter(|_| is_kept).map_or(Duration::ZERO, |it| *it + time);
        self.totals = standing.iter().map(|trouble| (*trouble, total(trouble))).collect();
        self.told_at = now;
    }

    pub fn tallies(&self, now: Time, silence: Duration) -> Option<Tallies> {
        let has_any = !self.totals.is_empty() && self.is_kept(now, silence);
        has_any.then(|| Tallies(self.totals.iter().map(|(trouble, total)| (*trouble, *total)).collect()))
    }

    fn is_kept(&self, now: Time, silence: Duration) -> bool {
        now < self.told_at + silence * KEPT_SILENCES
    }
}
