//! Rule 14: a call that may write is made only once no rollback can take its step afresh.
//!
//! A final step is not enough, since a rollback replays only through the highest tick that a sink has stored (rule 9). So
//! workers report the ticks that their calls wait for, and the first sink of each vertex commits the frontier, with or without
//! frames. That frontier is then *settled*: the ledger had every step up to it before the commit, and the commit came before
//! any rollback's fence. The leader passes both ticks on, and none of this needs the control store.
//!
//! It does not matter for safety which sink commits the frontier. So the others do it too, once the first has been slow to.
//!
//! A settled call may wait long in a queue, and nothing fences a service. So each attempt needs a *lease*, which a worker renews
//! whenever the frontier moves. A tick alone would not do, since a leader that is cut off with a worker goes on ticking. The
//! frontier needs every primary and standby of this epoch.
//!
//! Under local finality a sink may store a tick of its own that is beyond the frontier. That settles nothing, even once the
//! frontier has passed it: other tasks' steps may have reached the ledger only after a rollback had read it.

use crate::Tick;
use serde::{Deserialize, Serialize};

/// How far calls wait for steps to be settled, and how far those are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settling {
    /// The latest step that has a call waiting.
    pub awaited: Tick,
    /// Every rollback replays the steps at or below this.
    pub settled: Tick,
}

impl Settling {
    pub(crate) fn merge(self, other: Settling) -> Settling {
        Settling { awaited: self.awaited.max(other.awaited), settled: self.settled.max(other.settled) }
    }

    /// Takes a later account, whose author may not know of all that has been settled.
    pub(crate) fn follow(&mut self, later: Settling) {
        *self = Settling { awaited: later.awaited, ..self.merge(later) };
    }
}
