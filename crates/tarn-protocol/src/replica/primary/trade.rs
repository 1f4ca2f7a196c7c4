//! Trading places with a standby, which moves a primary without copying its state.
//!
//! A primary that is to trade takes no step after the first cut of the epoch. When that cut is complete, its state is
//! just what its standbys have, so it can become one of them. If another epoch comes first, it simply goes on.

use super::Primary;
use crate::cut::Cut;
use crate::replica::Cx;
use crate::{Epoch, StandbySlot, Tick};

/// The cuts that have been recorded for a trade, with no step since. Any of them may be the one that it is made at.
#[derive(Default)]
pub(super) struct Standstill(Vec<Cut>);

impl Standstill {
    pub fn add(&mut self, cut: Cut) {
        self.0.push(cut);
    }

    /// Whether the primary must stay as it is.
    pub fn holds_in(&self, epoch: Epoch) -> bool {
        self.0.last().is_some_and(|cut| cut.tick.epoch == epoch)
    }

    pub fn drop_before(&mut self, complete: Tick) {
        self.0.retain(|cut| cut.tick >= complete);
    }

    /// A step is about to leave them all behind.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl Primary {
    /// The last complete cut, if it has stood still at that since, and has now been replaced by a trade.
    pub fn take_traded_cut(&mut self, cx: &Cx) -> Option<Cut> {
        let (complete, placement) = (cx.progress().cut, cx.placement(self.role.task));
        // It may have slept through its time as a standby, and be the primary again.
        let is_promoted = placement.primary == cx.shared.me && placement.incarnation > self.role.since;
        let is_seated = placement.seat(cx.shared.me) == Some(&StandbySlot::by_trade(cx.shared.me, complete.epoch));
        let stands = (is_seated || is_promoted) && cx.assignment().rollback <= self.role.since;
        let index = self.standstill.0.iter().position(|cut| stands && cut.tick == complete)?;
        Some(self.standstill.0.remove(index))
    }
}
