//! The way to each other worker, and which of them have stopped answering.
//!
//! The coordinator hears every worker, yet two of them may not hear each other, and a worker whose heartbeats flow may
//! be too stuck to work. Only its peers can tell. A way is tested only when something on it is overdue.
//!
//! By way of relays a ping and its answer cross up to four links, and the two ends cannot tell which has failed. So each
//! worker that sends one on tests its own next link, and only a neighbour is ever accused.

use crate::driver::Driver;
use crate::message::{Message, Path};
use crate::{Assignment, Config, Move, Placement, Safeguard, TaskId, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// In silences: how long a worker may talk without answering. Its answers may be queued behind its other traffic, or it
/// may not be hearing this worker at all. One that has never talked gets as long, since its link may not be dialled yet.
const UNANSWERED_SILENCES: u32 = 8;

#[derive(Default)]
pub(crate) struct Links {
    relays: BTreeMap<WorkerId, WorkerId>,
    former_relays: BTreeMap<WorkerId, WorkerId>,
    /// The way to each task's primary. Every message needs one, and in a large job this stays in the processor's cache,
    /// where the assignment does not.
    ways: Vec<Way>,
    /// Since when each has owed an answer.
    doubted_neighbours: BTreeMap<WorkerId, Time>,
    /// When each neighbour last said anything.
    heard_at: BTreeMap<WorkerId, Time>,
    doubted_beyond_relays: BTreeSet<WorkerId>,
    /// The workers that [it must reach](to_greet) before anything waits for that, and whether each has answered yet.
    greeted: BTreeMap<WorkerId, bool>,
}

#[derive(Clone, Copy)]
pub(crate) struct Way {
    pub end: WorkerId,
    /// Whom to hand a message: a relay, or else the end itself.
    pub hop: WorkerId,
}

impl Links {
    pub fn follow_assignment(&mut self, assignment: &Assignment, me: WorkerId) {
        self.former_relays = std::mem::replace(&mut self.relays, assignment.grid.relays_from(me));
        self.ways =
            assignment.tasks.iter().map(|task| Way { end: task.primary, hop: self.hop(task.primary) }).collect();
        // Silence by way of a relay may have been the fault of one that has now gone.
        self.doubted_beyond_relays.clear();
        let others = to_greet(assignment, me).filter(|worker| *worker != me);
        self.greeted = others.map(|worker| (worker, self.greeted.get(&worker) == Some(&true))).collect();
        // An evicted worker dials all its links anew.
        if assignment.member(me).is_none() {
            self.heard_at.clear();
            self.forgive_all();
        }
        // A worker that was evicted may be back soon, and is then no stranger.
        if self.heard_at.len() > 2 * assignment.members.len() + 1 {
            self.heard_at.retain(|worker, _| assignment.member(*worker).is_some());
        }
    }

    /// Whether some worker that this one greets has yet to answer.
    pub fn has_strangers(&self) -> bool {
        self.greeted.values().any(|has_answered| !has_answered)
    }

    /// Whether another standby of this task has yet to answer.
    pub fn lacks_fellow(&self, assignment: &Assignment, placement: &Placement) -> bool {
        fellows(assignment, placement).any(|worker| self.greeted.get(&worker) == Some(&false))
    }

    pub fn way_to(&self, task: TaskId) -> Way {
        self.ways[task.index()]
    }

    /// Whom to hand a message for a primary on `worker`.
    fn hop(&self, worker: WorkerId) -> WorkerId {
        self.relays.get(&worker).copied().unwrap_or(worker)
    }

    /// Whether the last assignment changed the way to `worker`, so that what was on it may be lost.
    pub fn is_rerouted(&self, worker: WorkerId) -> bool {
        self.relays.get(&worker) != self.former_relays.get(&worker)
    }

    /// Tests the whole way to a worker, with whatever relays are on it.
    pub fn doubt_way(&mut self, now: Time, worker: WorkerId) {
        self.doubt_neighbour(now, self.hop(worker));
        if self.hop(worker) != worker {
            self.doubted_beyond_relays.insert(worker);
        }
    }

    /// Tests the direct link to a worker.
    pub fn doubt_neighbour(&mut self, now: Time, worker: WorkerId) {
        self.doubted_neighbours.entry(worker).or_insert(now);
    }

    /// Only an answer shows that the way works in both directions.
    pub fn heard_from(&mut self, now: Time, worker: WorkerId, relayed: bool, is_answer: bool) {
        if !relayed {
            self.heard_at.insert(worker, now);
        }
        match (relayed, is_answer) {
            (true, true) => _ = self.doubted_beyond_relays.remove(&worker),
            (false, true) => {
                self.doubted_neighbours.remove(&worker);
                self.greeted.entry(worker).and_modify(|has_answered| *has_answered = true);
            }
            (_, false) => {}
        }
    }

    /// A worker that was itself stalled accuses nobody.
    pub fn forgive_all(&mut self) {
        self.doubted_neighbours.clear();
        self.doubted_beyond_relays.clear();
    }

    pub fn ping(&mut self, now: Time, driver: &mut dyn Driver, assignment: &Assignment, me: WorkerId) {
        for (stranger, _) in self.greeted.iter().filter(|(_, has_answered)| !**has_answered) {
            self.doubted_neighbours.entry(*stranger).or_insert(now);
        }
        // A relayed ping can name a worker that has been evicted.
        self.doubted_neighbours.retain(|worker, _| assignment.member(*worker).is_some());
        for &to in self.doubted_neighbours.keys() {
            driver.send(to, Message::Ping(Path { from: me, to, relayed: false }));
        }
        for &to in &self.doubted_beyond_relays {
            driver.send(self.hop(to), Message::Ping(Path { from: me, to, relayed: true }));
        }
    }

    /// Answers by the way that acknowledgements would take.
    pub fn pong(&mut self, now: Time, driver: &mut dyn Driver, Path { from, to: me, relayed }: Path) {
        let pong = Message::Pong(Path { from: me, to: from, relayed });
        if relayed { self.pass_on(now, driver, self.hop(from), pong) } else { driver.send(from, pong) }
    }

    /// Sends a relayed ping or pong over its next link, which may be the one that is broken.
    pub fn pass_on(&mut self, now: Time, driver: &mut dyn Driver, neighbour: WorkerId, message: Message) {
        self.doubt_neighbour(now, neighbour);
        driver.send(neighbour, message);
    }

    /// The neighbours that have let a ping go unanswered. A relay doubts its next link as soon as it is handed a ping, so
    /// the neighbour must also have said nothing for as long as an answer may take.
    pub fn unreachable(&self, now: Time, config: &Config) -> Vec<WorkerId> {
        let is_overdue = |(worker, since): &(&WorkerId, &Time)| {
            let is_silent = match self.heard_at.get(worker) {
                Some(heard_at) => now >= *heard_at + config.least_silence(),
                None => !config.keeps(Safeguard::FirstContact),
            };
            now >= **since + if is_silent { config.sweep_interval() } else { config.silence * UNANSWERED_SILENCES }
        };
        self.doubted_neighbours.iter().filter(is_overdue).map(|(worker, _)| *worker).collect()
    }
}

/// A newcomer greets its neighbours, and a standby that is joining greets its fellows.
fn to_greet(assignment: &Assignment, me: WorkerId) -> impl Iterator<Item = WorkerId> {
    let neighbours = assignment.grid.newcomers.contains(&me).then(|| assignment.neighbours(me));
    let joined = assignment.tasks.iter().filter(move |task| task.seat(me).is_some_and(|seat| seat.listed.is_none()));
    neighbours.into_iter().flatten().chain(joined.flat_map(|task| fellows(assignment, task)))
}

/// A task's standbys that are to stay. One may become the others' primary, and where there are relays they may have no link.
fn fellows(assignment: &Assignment, placement: &Placement) -> impl Iterator<Item = WorkerId> {
    let stays = |worker: &WorkerId| placement.moving != Some(Move::StandbyFrom(*worker));
    placement.standbys.iter().filter(|_| assignment.grid.relays).map(|seat| seat.worker).filter(stays)
}
