//! The faults that a seed draws from, and how each one ends.

use crate::setup::pick;
use crate::world::Effect;
use crate::{BarrierId, Node, Packet, Sim, Store};
use strum::VariantArray;
use tarn_protocol::TaskId;

/// Something that goes wrong with, or around, one worker.
#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub(crate) enum Fault {
    Crash,
    /// It dies with no reset.
    Vanish,
    Pause,
    /// It can neither hear nor be heard.
    Isolate,
    /// A pause, during which and for a while after which its calls to stores stay in flight.
    PauseWithCallsInFlight,
    /// It is short of processor time, and says so.
    Starve,
    /// Its connections are reset, though it is well.
    Reset,
    /// It can hear and not be heard, or the reverse.
    OneWay,
    /// Its link to one other worker breaks, one way or both.
    BrokenLink,
    CutOffFromWorkers,
    CutOffFromCoordinators,
    CutOffFromStore,
    /// It dies together with every standby of one of its tasks.
    CrashWithStandbys,
    /// The processes fall into two sides.
    Split,
    StoreAway,
    /// Some partitions of the output have no leader, if the store is one that shows that.
    PartitionsAway,
    LeaderCrash,
    LeaderPause,
    LeaderCutOffFromWorkers,
    LeaderCutOffFromStore,
    /// Every process dies.
    Blackout,
}

/// The faults that take away their victim's host and touch nothing else.
pub(crate) const HOST_LOSSES: [Fault; 4] = [Fault::Crash, Fault::Vanish, Fault::Pause, Fault::Isolate];

/// The faults that a job with two workers and two coordinators can get round, however long they last.
pub(crate) const AVOIDABLE: [Fault; 13] = [
    Fault::Crash,
    Fault::Vanish,
    Fault::Pause,
    Fault::Isolate,
    Fault::Starve,
    Fault::OneWay,
    Fault::BrokenLink,
    Fault::CutOffFromWorkers,
    Fault::CutOffFromCoordinators,
    Fault::LeaderCrash,
    Fault::LeaderPause,
    Fault::LeaderCutOffFromWorkers,
    Fault::LeaderCutOffFromStore,
];

/// The end of a fault.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Remedy {
    Restart(Node),
    Resume(Node),
    Relieve(Node),
    Lift(BarrierId),
}

impl Sim {
    /// Gives the remedies that end the fault, in the order in which they should be applied.
    pub(crate) fn inflict(&mut self, fault: Fault, victim: Node) -> Vec<Remedy> {
        self.world.trace(1, format_args!("FAULT {fault:?} at {victim:?}"));
        let (other, leader, heads) = (self.any_worker(), self.leader(), self.world.rng.bool());
        let store = Node::Store(pick(&mut self.world.rng, Store::VARIANTS));
        match fault {
            Fault::Crash => self.kill([victim], true),
            Fault::Vanish => self.kill([victim], false),
            Fault::Pause => self.freeze(victim, false),
            Fault::Isolate => self.sever(victim, |_| true),
            Fault::PauseWithCallsInFlight => self.freeze(victim, true),
            Fault::Starve => {
                self.process_mut(victim).is_starved = true;
                vec![Remedy::Relieve(victim)]
            }
            Fault::Reset => {
                self.reset_connections(victim);
                Vec::new()
            }
            Fault::OneWay => self.obstruct(move |packet| victim == if heads { packet.from } else { packet.to }),
            Fault::BrokenLink if heads => self.sever(victim, move |node| node == other),
            Fault::BrokenLink => self.obstruct(move |packet| (packet.from, packet.to) == (victim, other)),
            Fault::CutOffFromWorkers => self.sever(victim, Node::is_worker),
            Fault::CutOffFromCoordinators => self.sever(victim, Node::is_coordinator),
            Fault::CutOffFromStore => self.sever(victim, move |node| node == store),
            Fault::CrashWithStandbys => {
                let tasks = self.record().assignment.placements().map(|(task, _)| task);
                let task = tasks.filter(|task| self.primary(*task) == victim).last();
                let standbys = task.map(|task| self.standbys(task)).unwrap_or_default();
                self.kill(standbys.into_iter().chain([victim]), heads)
            }
            Fault::Split => {
                let side: Vec<Node> = self.living().into_iter().filter(|_| self.world.rng.bool()).collect();
                self.obstruct(move |Packet { from, to, .. }| {
                    !from.is_store() && !to.is_store() && side.contains(from) != side.contains(to)
                })
            }
            Fault::StoreAway => self.obstruct(move |packet| packet.to == store),
            Fault::PartitionsAway => {
                let away = self.world.rng.u8(..);
                self.obstruct(move |packet| {
                    packet.partition().is_some_and(|partition| away >> (partition % 8) & 1 == 1)
                })
            }
            Fault::LeaderCrash => self.kill([leader], heads),
            Fault::LeaderPause => self.freeze(leader, heads),
            Fault::LeaderCutOffFromWorkers => self.sever(leader, Node::is_worker),
            Fault::LeaderCutOffFromStore => self.sever(leader, move |node| heads && node.is_store() || node == store),
            Fault::Blackout => self.kill(self.living(), heads),
        }
    }

    pub(crate) fn apply(&mut self, remedy: Remedy) {
        match remedy {
            Remedy::Restart(node) => {
                if self.world.setup.leaves_files && self.world.rng.bool() {
                    self.lose_disk(node);
                }
                self.restart(node);
            }
            Remedy::Resume(node) => self.resume(node),
            Remedy::Relieve(node) => self.process_mut(node).is_starved = false,
            Remedy::Lift(barrier) => {
                self.world.trace(1, format_args!("{barrier:?} is lifted"));
                self.lift(barrier);
            }
        }
    }

    /// Stalls what a worker sends to some of the others and the stores, so that a fault finds them unevenly informed.
    pub(crate) fn stall_some_links(&mut self, victim: Node) -> Vec<Remedy> {
        let workers = self.living().into_iter().filter(|node| node.is_worker() && *node != victim);
        let peers = workers.chain(Store::VARIANTS.iter().copied().map(Node::Store));
        let stalled: Vec<Node> = peers.filter(|_| self.world.rng.bool()).collect();
        self.world.trace(1, format_args!("{victim:?} stalls towards {stalled:?}"));
        self.obstruct(move |packet| packet.from == victim && stalled.contains(&packet.to))
    }

    /// Has a worker, the leader or a broker lose some of its packets, on its ways to one kind of peer or to all.
    pub(crate) fn thin_some_links(&mut self, worker: Node) -> Vec<Remedy> {
        let victims = [worker, worker, self.leader(), Node::Store(Store::Ledger)];
        let rng = &mut self.world.rng;
        let (victim, percent) = (pick(rng, &victims), pick(rng, &[5, 25, 25, 60]));
        let far = pick::<fn(Node) -> bool>(rng, &[|_| true, |_| true, Node::is_worker, Node::is_store]);
        let barrier =
            self.thin(percent, move |&Packet { from, to, .. }| from == victim && far(to) || to == victim && far(from));
        self.world.trace(1, format_args!("{barrier:?} is raised, and {victim:?} loses {percent}% of some packets"));
        vec![Remedy::Lift(barrier)]
    }

    /// Any worker that has ever started, but a living one if there is one.
    pub(crate) fn any_worker(&mut self) -> Node {
        let workers: Vec<Node> = self.living().into_iter().filter(|node| node.is_worker()).collect();
        self.world.rng.choice(workers).unwrap_or(Node::Worker(0))
    }

    /// A worker that has something to do with a task: it holds a copy, or runs a neighbour.
    pub(crate) fn worker_near(&mut self, task: TaskId) -> Node {
        let topology = &self.world.setup.topology;
        let neighbours = topology.producers(task).into_iter().chain(topology.consumers(task));
        let candidates = match self.world.rng.u8(..3) {
            0 => Vec::new(),
            1 => self.standbys(task),
            _ => neighbours.map(|neighbour| self.primary(neighbour)).collect(),
        };
        self.world.rng.choice(candidates).unwrap_or(self.primary(task))
    }

    fn kill(&mut self, victims: impl IntoIterator<Item = Node>, with_reset: bool) -> Vec<Remedy> {
        let kill = |victim| {
            if with_reset {
                self.crash(victim)
            } else {
                self.vanish(victim)
            }
            Remedy::Restart(victim)
        };
        victims.into_iter().map(kill).collect()
    }

    fn freeze(&mut self, victim: Node, with_calls_in_flight: bool) -> Vec<Remedy> {
        self.pause(victim);
        let calls =
            with_calls_in_flight.then(|| self.hold(move |packet| packet.from == victim && packet.to.is_store()));
        [Remedy::Resume(victim)].into_iter().chain(calls.map(Remedy::Lift)).collect()
    }

    /// Cuts a process off from the nodes that `far` picks, both ways.
    fn sever(&mut self, victim: Node, far: impl Fn(Node) -> bool + 'static) -> Vec<Remedy> {
        self.obstruct(move |&Packet { from, to, .. }| from == victim && far(to) || to == victim && far(from))
    }

    fn obstruct(&mut self, stops: impl Fn(&Packet) -> bool + 'static) -> Vec<Remedy> {
        let effect = pick(&mut self.world.rng, &[Effect::Lose, Effect::Hold]);
        let barrier = self.world.raise(effect, stops);
        self.world.trace(1, format_args!("{barrier:?} is raised, to {effect:?}"));
        vec![Remedy::Lift(barrier)]
    }
}
