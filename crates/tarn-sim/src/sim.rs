//! A running cluster: the event loop, and what can be done to a process.

use crate::nodes::{CoordinatorNode, Life, Process, WorkerNode};
use crate::setup::pick;
use crate::world::{Cargo, Due, Node, Packet, World};
use crate::{FailureKind, Setup};
use std::time::Duration;
use tarn_protocol::{Record, TaskId, Time, WorkerId};

/// A cluster that runs a job on a virtual clock.
pub struct Sim {
    pub(crate) world: World,
    /// Every process that has ever started.
    pub(crate) workers: Vec<WorkerNode>,
    pub(crate) coordinators: Vec<CoordinatorNode>,
    worker_ids: Vec<WorkerId>,
    pub(crate) sources: Vec<TaskId>,
    /// Whether input keeps coming.
    pub(crate) is_fed: bool,
    /// Whether the job's code or a store has misbehaved, so that stopping is right.
    pub(crate) may_halt: bool,
}

impl Sim {
    /// Starts every process. Input comes until the run is finished.
    pub fn new(setup: Setup) -> Sim {
        let (workers, coordinators) = (setup.hosts.len(), setup.coordinators);
        let mut sim = Sim {
            workers: Vec::new(),
            coordinators: Vec::new(),
            worker_ids: Vec::new(),
            sources: setup.sources(),
            is_fed: true,
            may_halt: setup.nondeterministic.is_some(),
            world: World::new(setup),
        };
        (0..workers).for_each(|slot| _ = sim.start_worker(slot));
        (0..coordinators).for_each(|slot| _ = sim.start_coordinator(slot));
        sim.world.schedule(Duration::ZERO, Due::Input);
        sim
    }

    /// What the control store holds.
    pub fn record(&self) -> &Record {
        &self.world.stores.record
    }

    /// Takes away the local copies of checkpoints that a dead worker has left for its successor.
    pub fn lose_disk(&mut self, node: Node) {
        if let Node::Worker(index) = node {
            self.workers[index].local.clear();
        }
    }

    /// Kills a process. Its peers see their connections reset.
    pub fn crash(&mut self, node: Node) {
        if self.process(node).life != Life::Dead {
            self.vanish(node);
            self.reset_connections(node);
            for peer in self.living().into_iter().filter(|peer| peer.is_worker() && node.is_worker()) {
                self.world.send_reset(node, peer);
            }
        }
    }

    /// Kills a process with its machine, so that nobody is told.
    pub fn vanish(&mut self, node: Node) {
        self.world.trace(1, format_args!("{node:?} dies"));
        self.process_mut(node).life = Life::Dead;
    }

    /// Freezes a process. What is sent to it piles up.
    pub fn pause(&mut self, node: Node) {
        if self.process(node).life == Life::Running {
            self.world.trace(1, format_args!("{node:?} pauses"));
            self.process_mut(node).life = Life::Paused;
        }
    }

    /// Lets a frozen process run on, with no idea of what it has missed.
    pub fn resume(&mut self, node: Node) {
        if self.process(node).life != Life::Paused {
            return;
        }
        self.world.trace(1, format_args!("{node:?} resumes"));
        self.process_mut(node).life = Life::Running;
        match node {
            Node::Worker(index) => self.workers[index].wake(&mut self.world),
            Node::Coordinator(index) => self.coordinators[index].wake(&mut self.world, &self.workers),
            Node::Store(_) => {}
        }
    }

    /// Starts a new process under a dead one's name, unless one has been started already.
    pub fn restart(&mut self, node: Node) {
        let slot = self.process(node).slot;
        let is_namesake = |other: &Node| other.is_worker() == node.is_worker() && self.process(*other).slot == slot;
        if self.living().iter().any(is_namesake) {
            return;
        }
        let new = if node.is_worker() { self.start_worker(slot) } else { self.start_coordinator(slot) };
        self.world.trace(1, format_args!("{node:?} restarts as {new:?}"));
    }

    /// Resets the connections between a worker and the coordinators, or a coordinator and the workers.
    pub(crate) fn reset_connections(&mut self, node: Node) {
        self.world.trace(1, format_args!("{node:?} has its connections reset"));
        for peer in self.living().into_iter().filter(|peer| peer.is_worker() != node.is_worker()) {
            self.world.send(node, peer, Cargo::Reset);
        }
    }

    /// Every process that has ever started.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.workers.len()).map(Node::Worker).chain((0..self.coordinators.len()).map(Node::Coordinator))
    }

    /// The processes that are running or paused.
    pub fn living(&self) -> Vec<Node> {
        self.nodes().filter(|node| self.process(*node).life != Life::Dead).collect()
    }

    pub(crate) fn process(&self, node: Node) -> &Process {
        match node {
            Node::Worker(index) => &self.workers[index].process,
            Node::Coordinator(index) => &self.coordinators[index].process,
            Node::Store(store) => panic!("{store:?} is a store, not a process"),
        }
    }

    pub(crate) fn process_mut(&mut self, node: Node) -> &mut Process {
        match node {
            Node::Worker(index) => &mut self.workers[index].process,
            Node::Coordinator(index) => &mut self.coordinators[index].process,
            Node::Store(store) => panic!("{store:?} is a store, not a process"),
        }
    }

    fn start_worker(&mut self, slot: usize) -> Node {
        let index = self.workers.len();
        self.workers.push(WorkerNode::start(&mut self.world, index, slot));
        let former = self.workers[..index].iter().rposition(|worker| worker.process.slot == slot);
        if let Some(former) = former.filter(|_| self.world.setup.leaves_files) {
            self.workers[index].local = std::mem::take(&mut self.workers[former].local);
        }
        self.worker_ids.push(self.workers[index].member.id);
        Node::Worker(index)
    }

    fn start_coordinator(&mut self, slot: usize) -> Node {
        let index = self.coordinators.len();
        self.coordinators.push(CoordinatorNode::start(&mut self.world, index, slot));
        Node::Coordinator(index)
    }

    /// Runs until `deadline`, or until a promise is broken.
    pub(crate) fn run_to(&mut self, deadline: Time) {
        while self.step(deadline) {}
    }

    /// Does the next thing that is due by `deadline`. Returns whether there was one, and the run can go on.
    pub(crate) fn step(&mut self, deadline: Time) -> bool {
        let world = &mut self.world;
        let Some(due) = world.failure.is_none().then(|| world.advance(deadline)).flatten() else { return false };
        match due {
            Due::Arrival(packet) => world.pass_barriers(packet).into_iter().for_each(|packet| self.deliver(packet)),
            Due::Turn(Node::Worker(index)) => {
                let living = self.coordinators.iter().enumerate().filter(|(_, node)| node.process.life != Life::Dead);
                self.workers[index].take_turn(world, &self.worker_ids, living.map(|(i, _)| Node::Coordinator(i)));
                if self.workers[index].exits(world) {
                    self.replace(Node::Worker(index));
                }
            }
            Due::Turn(Node::Coordinator(index)) => self.coordinators[index].take_turn(world),
            Due::Turn(Node::Store(_)) => unreachable!("a store takes no turns"),
            Due::Heartbeat(index) => self.workers[index].beat_heart(world, self.may_halt),
            Due::Input => {
                if self.is_fed {
                    let source = pick(&mut world.rng, &self.sources);
                    world.feed(source);
                }
                let delay = world.up_to(world.setup.input_interval * 2);
                world.schedule(delay, Due::Input);
            }
        }
        if let Some(reason) = self.record().progress.halt.as_ref().filter(|_| !self.may_halt) {
            self.world.fail(FailureKind::Halted.because(&reason.message));
        }
        true
    }

    fn deliver(&mut self, packet: Packet) {
        self.world.trace(3, format_args!("{packet:?}"));
        let Packet { from, to, cargo } = packet;
        if !from.is_store() && !to.is_store() && self.process(from).version != self.process(to).version {
            return;
        }
        match (to, cargo) {
            (Node::Worker(index), cargo) => self.workers[index].receive(&mut self.world, from, cargo),
            (Node::Coordinator(index), cargo) => {
                self.coordinators[index].receive(&mut self.world, &self.workers, from, cargo);
            }
            (Node::Store(_), Cargo::Call(call)) => self.world.serve(from, call),
            (Node::Store(_), _) => {}
        }
    }
}
