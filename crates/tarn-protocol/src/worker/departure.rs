//! A worker that has been asked to leave, and when it may exit.
//!
//! The leader moves its roles away one by one (`coordinator/placement/drain.rs`). To exit any sooner is a failure like any other:
//! safe, but it leaves tasks unprotected. So a worker does that only if there is no host to spare, and never with a
//! task's last copy while another host stays. Its supervisor's SIGKILL is the only deadline.
//!
//! When a whole job is shut down, there may be no leader left to record who is leaving. So a worker whose wish goes
//! unrecorded tells the other members itself.

use super::{Driver, Worker};
use crate::coordinator::survives;
use crate::message::Message;
use crate::{Tick, Time, WorkerId};

/// In silences: how long the job may stand still, with no leader or with one, before the worker stops waiting for
/// another host to turn up.
const ORPHANED_SILENCES: u32 = 4;
const STALLED_SILENCES: u32 = 20;
/// In silences: how long it waits for that while the job runs. Workers that leave together wait one after another.
const CRAMPED_SILENCES: u32 = 2;

pub(super) struct Departure {
    frontier: Tick,
    frontier_moved_at: Time,
    /// When there was last a place for its roles to go.
    had_room_at: Time,
    /// When it last told the other members, or else was asked to leave.
    told_at: Time,
}

impl Worker {
    /// Asks for this worker's roles to be moved to others. It takes none from then on.
    pub fn leave(&mut self, now: Time) {
        self.departure.get_or_insert(Departure {
            frontier: self.shared.frontier,
            frontier_moved_at: now,
            had_room_at: now,
            told_at: now,
        });
    }

    pub(super) fn tell_of_departure(&mut self, now: Time, driver: &mut dyn Driver) {
        let (me, assignment) = (self.shared.me, &self.shared.record.assignment);
        let Some(departure) = &mut self.departure else { return };
        if now >= departure.told_at + self.shared.config.silence && !assignment.leaving.contains(&me) {
            departure.told_at = now;
            assignment.members.iter().filter(|it| it.id != me).for_each(|it| driver.send(it.id, Message::Leaving));
        }
    }

    pub(super) fn on_leaving(&mut self, worker: WorkerId) {
        self.leavers.insert(worker);
        self.leavers.retain(|leaver| self.shared.record.assignment.member(*leaver).is_some());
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
        let leavers = Vec::from_iter(assignment.leaving.iter().chain(&self.leavers).copied().chain([me]));
        let hosts_staying = assignment.hosts_besides(me, &leavers);
        let place = assignment.leaving.iter().position(|worker| *worker == me);
        if hosts_staying > config.tolerate || place.is_none() {
            departure.had_room_at = now;
        }
        let is_led = self.led_at.is_some_and(|at| now < at + config.silence);
        let patience = config.silence * if is_led { STALLED_SILENCES } else { ORPHANED_SILENCES };
        let is_stalled = now >= departure.frontier_moved_at + patience;
        let turn = config.silence * CRAMPED_SILENCES * (place.unwrap_or(0) as u32 + 1);
        if hosts_staying > config.tolerate || !is_stalled && now < departure.had_room_at + turn {
            return false;
        }
        // Those before it in line may have gone already. If it has no place in line, any of them may have.
        let gone = place.map_or(&leavers[..], |place| &assignment.leaving[..=place]);
        // A standby that is still copying is worth the wait, since the alternative is a rollback.
        hosts_staying == 0 || survives(record, gone)
    }
}
