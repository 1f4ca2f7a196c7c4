//! A coordinator process.

use super::{Life, Process, WorkerNode, node_of};
use crate::Moment;
use crate::world::{Call, Cargo, Due, Node, Reply, World};
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::coordinator::Action;
use tarn_protocol::{Coordinator, CoordinatorId, Stamp, Tick, Time};

pub(crate) struct CoordinatorNode {
    pub process: Process,
    pub machine: Coordinator,
    node: Node,
    /// The workers that have spoken since their connections were last reset.
    connected: BTreeSet<usize>,
    /// The spares that wait to hear that the stores answer it, and when each asked.
    questions: BTreeMap<Node, Time>,
    /// When the earliest turn that is on the agenda is due.
    turn_at: Option<Time>,
}

impl CoordinatorNode {
    pub fn start(world: &mut World, index: usize, slot: usize) -> CoordinatorNode {
        let (config, topology) = (world.setup.config.clone(), world.setup.topology.clone());
        let mut machine = Coordinator::new(CoordinatorId(index as u64), world.version.to_string(), config, topology);
        if world.setup.coordinators_share_hosts {
            let zone = world.setup.hosts.iter().position(|host| *host == slot).and_then(|it| world.setup.zone_of(it));
            machine = machine.on_host(format!("host-{slot}")).in_zone(zone.map(|zone| format!("zone-{zone}")));
        }
        let mut coordinator = CoordinatorNode {
            process: Process::start(world, slot),
            machine,
            node: Node::Coordinator(index),
            connected: BTreeSet::new(),
            questions: BTreeMap::new(),
            turn_at: None,
        };
        coordinator.poll(world);
        coordinator
    }

    pub fn receive(&mut self, world: &mut World, workers: &[WorkerNode], from: Node, cargo: Cargo) {
        match self.process.life {
            Life::Running => {}
            Life::Paused => return self.process.inbox.push((from, cargo)),
            Life::Dead => return,
        }
        let now = self.process.clock(world);
        match (from, cargo) {
            (Node::Worker(index), Cargo::Report(report)) => {
                self.connected.insert(index);
                self.machine.on_report(now, &workers[index].member, *report);
                return self.act(world);
            }
            (Node::Worker(index), Cargo::LoadReport(effort)) => {
                return self.machine.on_effort(now, workers[index].member.id, effort);
            }
            (Node::Worker(index), Cargo::Tallies(tallies)) => {
                return self.machine.on_tallies(now, workers[index].member.id, tallies);
            }
            (Node::Worker(index), Cargo::Losses(losses)) => {
                return self.machine.on_losses(now, workers[index].member.id, losses);
            }
            (Node::Worker(index), Cargo::StoreReach(hearing)) => {
                self.machine.on_hearing(now, workers[index].member.id, hearing);
                return self.act(world);
            }
            (Node::Worker(index), Cargo::Reset) => {
                self.connected.remove(&index);
                self.machine.on_reset(workers[index].member.id);
            }
            (_, Cargo::Reply(Reply::Stored(record))) => self.machine.on_store(now, record),
            (_, Cargo::Reply(Reply::SinkFenced)) => {
                self.machine.on_sink_fenced(now);
                for (spare, asked_at) in std::mem::take(&mut self.questions) {
                    world.send(self.node, spare, Cargo::Answer(asked_at));
                }
            }
            (spare, Cargo::Question(asked_at)) => {
                self.questions.insert(spare, asked_at);
                world.call(self.node, Call::GreetCheckpoints(spare, asked_at));
            }
            (_, Cargo::Reply(Reply::Greeted(spare, asked_at))) if spare == self.node => {
                self.machine.on_stores_answered(now, asked_at)
            }
            (_, Cargo::Reply(Reply::Greeted(spare, asked_at))) => world.send(self.node, spare, Cargo::Answer(asked_at)),
            (_, Cargo::Answer(asked_at)) => self.machine.on_leader_answered(asked_at),
            (_, Cargo::Reply(Reply::Fenced(rollback, highest))) => self.machine.on_sinks_fenced(rollback, highest),
            (_, Cargo::Reply(Reply::Marked(end))) => self.machine.on_ledger_marked(vec![end]),
            // This store loses nothing, and a real look would hide a checkpoint that completes too soon.
            (_, Cargo::Reply(Reply::Inspected(checkpoint))) => {
                self.machine.on_checkpoint_inspected(now, checkpoint, true)
            }
            (_, cargo) => unreachable!("a coordinator was sent {cargo:?}"),
        }
        self.poll(world);
    }

    pub fn take_turn(&mut self, world: &mut World) {
        if self.turn_at.take_if(|at| *at <= world.now).is_some() && self.process.life == Life::Running {
            self.poll(world);
        }
    }

    /// After a pause, its timer may fire before or after it reads what has piled up.
    pub fn wake(&mut self, world: &mut World, workers: &[WorkerNode]) {
        if world.rng.bool() {
            self.poll(world);
        }
        for (from, cargo) in std::mem::take(&mut self.process.inbox) {
            self.receive(world, workers, from, cargo);
        }
        self.poll(world);
    }

    fn poll(&mut self, world: &mut World) {
        let now = self.process.clock(world);
        self.machine.set_clock(now, Stamp(world.now.as_millis() as u64));
        self.machine.poll(now);
        self.act(world);
        let wait = self.machine.next_poll_at().saturating_sub(now);
        if self.turn_at.is_none_or(|at| world.now + wait < at) {
            self.turn_at = Some(world.now + wait);
            world.schedule(wait, Due::Turn(self.node));
        }
    }

    fn act(&mut self, world: &mut World) {
        let me = self.node;
        while let Some(action) = self.machine.poll_action() {
            match action {
                Action::Broadcast(order) => {
                    self.connected.iter().for_each(|to| world.send(me, Node::Worker(*to), Cargo::Order(order.clone())));
                }
                Action::Send(worker, order) => world.send(me, node_of(worker), Cargo::Order(order)),
                Action::ExplainEviction(evidence) => world.trace(1, format_args!("{me:?} evicts: {evidence}")),
                Action::Read => world.call(me, Call::Read),
                Action::Swap { record, cause, .. } => {
                    if let Some(cause) = cause {
                        world.trace(1, format_args!("{me:?} acts because {cause}"));
                        if cause.contains("stopped answering") {
                            world.note(Moment::Eviction, None);
                        } else if cause.contains("too slow") {
                            world.note(Moment::EvictionOfLaggard, None);
                        }
                    }
                    world.call(me, Call::Swap(record));
                }
                Action::FenceSinks { rollback, sinks, is_new } => {
                    let is_current = world.stores.record.progress.target.is_none();
                    assert!(!is_new || !is_current || world.output.transactions.is_empty(), "a new job has no output");
                    let fence = Call::Fence { rollback, sinks, highest: Tick::ZERO };
                    world.call(me, if is_new { fence } else { Call::BackUp(Box::new(fence)) });
                }
                Action::CompareStores { asked_at } => {
                    let leader = Node::Coordinator(self.machine.record().assignment.leader.0 as usize);
                    if world.can_greet(me, leader) {
                        world.send(me, leader, Cargo::Question(asked_at));
                        world.call(me, Call::GreetCheckpoints(me, asked_at));
                    } else {
                        self.machine.on_leader_answered(asked_at);
                    }
                }
                Action::MarkLedger => world.call(me, Call::MarkLedger),
                Action::InspectCheckpoint(checkpoint) => world.call(me, Call::Inspect(checkpoint)),
                Action::Tidy { checkpoint, mark } => {
                    world.call(me, Call::Prune(checkpoint));
                    mark.into_iter().for_each(|mark| world.call(me, Call::TrimLedger(mark[0])));
                }
            }
        }
    }
}
