//! A worker that has been asked to leave, and when it may exit.
//!
//! The leader moves its roles away one by one (`coordinator/drain.rs`). To exit any sooner is a failure like any other:
//! safe, but it leaves tasks unprotected. So a worker does that only when waiting would not help.

use super::Worker;
use crate::coordinator::survives;
use crate::{Tick, Time};

/// In silences: how long the job may stand still, with no leader or with one, before the worker stops waiting for it.
const ORPHANED_SILENCES: u32 = 4;
const STALLED_SILENCES: u32 = 20;
/// In silences: how long it waits for another host to turn up. Workers that leave together wait one after another.
const CRAMPED_SILENCES: u32 = 2;

pub(super) struct Departure {
    frontier: Tick,
    frontier_moved_at: Time,
    /// When there was last a place for its roles to go.
    had_room_at: Time,
}

impl Worker {
    /// Asks for this worker's roles to be moved to others. It takes none from then on.
    pub fn leave(&mut self, now: Time) {
        self.departure.get_or_insert(Departure {
            frontier: self.shared.frontier,
            frontier_moved_at: now,
            had_room_at: now,
        });
    }

    /// For a worker that is to exit, in every round after [`leave`](Worker::leave): whether the time has come.
    pub fn may_exit(&mut self, now: Time) -> bool {
        let Some(departure) = &mut self.departure else { return false };
        let (me, config, record) = (self.shared.me, &self.shared.config, &self.shared.record);
        let assignment = &record.assignment;
        if assignment.member(me).is_none() || record.progress.has_ended() {
            return true;
        }
        if std::mem::replace(&mut departure.frontier, self.shared.frontier) != self.shared.frontier {
            departure.frontier_moved_at = now;
        }
        let is_led = self.led_at.is_some_and(|at| now < at + config.silence);
        let patience = config.silence * if is_led { STALLED_SILENCES } else { ORPHANED_SILENCES };
        if now >= departure.frontier_moved_at + patience {
            return true;
        }
        let place = assignment.leaving.iter().position(|worker| *worker == me);
        let Some(place) = place.filter(|_| !assignment.has_room_without(me, config.tolerate)) else {
            departure.had_room_at = now;
            return false;
        };
        let has_waited = now >= departure.had_room_at + config.silence * CRAMPED_SILENCES * (place as u32 + 1);
        // A standby that is still copying is worth the wait, since the alternative is a rollback.
        has_waited && (survives(record, &[me]) || assignment.hosts_besides(me) == 0)
    }
}
