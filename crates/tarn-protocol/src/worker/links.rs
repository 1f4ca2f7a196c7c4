//! The way to each other worker, and which of them have stopped answering.
//!
//! The coordinator hears every worker, yet two of them may not hear each other, and a worker whose heartbeats flow may
//! be too stuck to work. Only its peers can tell. A way is tested only when something on it is overdue.

use super::Driver;
use crate::message::{Message, Path};
use crate::{Assignment, Time, WorkerId};
use std::collections::BTreeMap;
use std::time::Duration;

/// In silences: how long a worker may talk without answering. Its answers may be queued behind its other traffic, or it
/// may not be hearing this worker at all.
const UNANSWERED_SILENCES: u32 = 8;

#[derive(Default)]
pub(crate) struct Links {
    relays: BTreeMap<WorkerId, WorkerId>,
    former_relays: BTreeMap<WorkerId, WorkerId>,
    /// Each doubted worker, and whether the way in doubt is through a relay.
    doubted: BTreeMap<(WorkerId, bool), Doubt>,
}

struct Doubt {
    unanswered_since: Time,
    silent_since: Time,
}

impl Links {
    pub fn follow_assignment(&mut self, assignment: &Assignment, me: WorkerId) {
        self.former_relays = std::mem::replace(&mut self.relays, assignment.grid.relays_from(me));
        // Silence by way of a relay may have been the fault of one that has now gone.
        self.doubted.retain(|(worker, relayed), _| !relayed && assignment.member(*worker).is_some());
    }

    /// Whom to hand a letter for a primary on `worker`.
    pub fn hop(&self, worker: WorkerId) -> WorkerId {
        self.relays.get(&worker).copied().unwrap_or(worker)
    }

    /// Whether the last assignment changed the way to `worker`, so that what was on it may be lost.
    pub fn is_rerouted(&self, worker: WorkerId) -> bool {
        self.relays.get(&worker) != self.former_relays.get(&worker)
    }

    /// `hop` is the worker that was handed what is overdue. If that is a relay, it is doubted too.
    pub fn doubt(&mut self, now: Time, worker: WorkerId, hop: WorkerId) {
        for way in [(hop, false), (worker, hop != worker)] {
            self.doubted.entry(way).or_insert(Doubt { unanswered_since: now, silent_since: now });
        }
    }

    /// Only an answer shows that the way works in both directions.
    pub fn heard_from(&mut self, now: Time, worker: WorkerId, relayed: bool, is_answer: bool) {
        if is_answer {
            self.doubted.remove(&(worker, relayed));
        } else if let Some(doubt) = self.doubted.get_mut(&(worker, relayed)) {
            doubt.silent_since = now;
        }
    }

    /// A worker that was itself stalled accuses nobody.
    pub fn forgive_all(&mut self) {
        self.doubted.clear();
    }

    pub fn ping(&self, driver: &mut dyn Driver, me: WorkerId) {
        for &(to, relayed) in self.doubted.keys() {
            driver.send(if relayed { self.hop(to) } else { to }, Message::Ping(Path { from: me, to, relayed }));
        }
    }

    /// Answers by the way that acknowledgements would take.
    pub fn pong(&self, driver: &mut dyn Driver, Path { from, to: me, relayed }: Path) {
        driver.send(if relayed { self.hop(from) } else { from }, Message::Pong(Path { from: me, to: from, relayed }));
    }

    pub fn unreachable(&self, now: Time, silence: Duration) -> Vec<WorkerId> {
        let is_overdue = |doubt: &Doubt| {
            now >= doubt.silent_since + silence || now >= doubt.unanswered_since + silence * UNANSWERED_SILENCES
        };
        // Nothing is known of a worker beyond a relay that is itself not answering.
        let is_hidden = |worker| {
            self.doubted
                .get(&(self.hop(worker), false))
                .is_some_and(|relay| now >= relay.unanswered_since + silence / 2)
        };
        let overdue =
            self.doubted.iter().filter(|((to, relayed), doubt)| is_overdue(doubt) && !(*relayed && is_hidden(*to)));
        let mut workers: Vec<WorkerId> = overdue.map(|((worker, _), _)| *worker).collect();
        workers.dedup();
        workers
    }
}
