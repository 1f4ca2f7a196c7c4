//! The way to each other worker, and which of them have stopped answering.
//!
//! The coordinator hears every worker, yet two of them may not hear each other, and a worker whose heartbeats flow may
//! be too stuck to work. Only its peers can tell. A way is tested only when something on it is overdue.

use super::Driver;
use crate::message::{Message, Path};
use crate::{Assignment, Time, WorkerId};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Links {
    relays: BTreeMap<WorkerId, WorkerId>,
    former_relays: BTreeMap<WorkerId, WorkerId>,
    /// Since when each doubted worker has been silent, and whether the way in doubt is through a relay.
    doubted: BTreeMap<(WorkerId, bool), Time>,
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
        self.doubted.entry((hop, false)).or_insert(now);
        self.doubted.entry((worker, hop != worker)).or_insert(now);
    }

    pub fn heard_from(&mut self, worker: WorkerId, relayed: bool) {
        self.doubted.remove(&(worker, relayed));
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
        let overdue = self.doubted.iter().filter(|(_, since)| now >= **since + silence);
        // Nothing is known of a worker beyond a relay that is itself silent.
        let overdue =
            overdue.filter(|((to, relayed), _)| !relayed || !self.doubted.contains_key(&(self.hop(*to), false)));
        let mut workers: Vec<WorkerId> = overdue.map(|((worker, _), _)| *worker).collect();
        workers.dedup();
        workers
    }
}
