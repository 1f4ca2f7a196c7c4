//! Stopping a job so that other code, or the same at another parallelism, can go on from there.
//!
//! Decisions and frames mean something only to the tasks that made them. So a *stopping point* is a checkpoint that has
//! neither: no frame is in flight, all output is committed, and no task has taken a step since.
//!
//! ```text
//! Running ─► Stopping ─► AtRest ─► Stopped ─► Reshaping ─► Running
//!               ▲──rollback──┘        └──── the same job ────▲
//! ```
//!
//! A job that has failed cannot reach a stopping point. It goes on by way of [`JobPhase::Resuming`] instead.

use crate::cut::Cut;
use crate::{Tick, wire};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Where a job is on its way to a stopping point, or from one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobPhase {
    /// Neither.
    #[default]
    Running,
    /// Tasks start nothing new: they take steps only for frames and for the answers to lookups.
    Stopping,
    /// Nothing was in flight at this complete cut, so nothing has happened since.
    AtRest(Tick),
    /// The last checkpoint is a stopping point.
    Stopped,
    /// Another job is taking its state from that checkpoint. It takes no step until it has a checkpoint of its own, so
    /// until then the stopping point stands, and any job may still go on from it.
    Reshaping,
    /// Going on from a checkpoint that is no stopping point, with other code that has the same tasks, or by a
    /// [`Waiver`](crate::Waiver). It takes no live step until it has a checkpoint of its own, so until then the ledger
    /// holds one version's decisions only, and the code that made them may still come back.
    Resuming {
        /// Whether the ledger is replayed, as in any rollback.
        replays: bool,
    },
}

impl JobPhase {
    /// Whether the job's tasks are running on from state that this same job made.
    pub fn has_own_state(self) -> bool {
        matches!(self, JobPhase::Running | JobPhase::Stopping | JobPhase::AtRest(_))
    }

    /// Whether a job with another description may go on from here.
    pub fn is_at_stopping_point(self) -> bool {
        matches!(self, JobPhase::Stopped | JobPhase::Reshaping)
    }

    /// Whether tasks may take live steps at all.
    pub(crate) fn allows_steps(self) -> bool {
        matches!(self, JobPhase::Running | JobPhase::Stopping)
    }

    /// Whether a checkpoint is all that it waits for.
    pub fn awaits_checkpoint(self) -> bool {
        matches!(self, JobPhase::AtRest(_) | JobPhase::Reshaping | JobPhase::Resuming { .. })
    }
}

/// The driver's meta, out of the `part` that a task uploaded for a stopping point.
pub fn meta_at_rest(part: &Bytes) -> Result<Bytes, String> {
    let cut: Cut = wire::decode(part).map_err(|error| format!("the stopping point is damaged: {error}"))?;
    match cut.tails.iter().all(|tail| tail.first == tail.end) {
        true => Ok(cut.meta),
        false => Err(format!("checkpoint {} has records in flight, so it is no stopping point", cut.tick)),
    }
}
