//! Rule 14: a task's calls that may write are held until their steps are [settled](crate::Settling).

use super::Primary;
use crate::replica::Cx;
use crate::{JobPhase, Safeguard, Tick};

impl Primary {
    /// Holds the calls of a live step, or those that a replay has left unanswered. The clock is past all that led to either.
    pub(super) fn hold_calls(&mut self, cx: &mut Cx) {
        if cx.driver.hold_calls(self.role, self.clock) {
            (self.last_call, self.released) = (self.clock, Tick::ZERO);
        }
    }

    /// A job that is reshaping may have made the requests that it inherits anew, and only its first checkpoint stores those.
    pub(super) fn release_calls(&mut self, cx: &mut Cx) {
        if cx.progress().phase == JobPhase::Reshaping {
            return;
        }
        let awaits_commit = cx.config().keeps(Safeguard::CallAfterCommit);
        let settled = if awaits_commit { cx.shared.settling.settled } else { cx.shared.frontier };
        if self.released < self.last_call.min(settled) {
            self.released = settled;
            cx.driver.release_calls(self.role, settled);
        }
    }
}
