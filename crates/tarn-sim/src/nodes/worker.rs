//! A worker process: its rounds and its heartbeats.

use super::driver::{Holdings, LocalCheckpoints, ROOM_BYTES, SimDriver, Upload};
use super::greetings::Greetings;
use super::processor::Processor;
use super::{Life, Process};
use crate::FailureKind;
use crate::world::{Cargo, Due, Node, Reply, Store, World};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn_protocol::message::{
    Broker, Disk, DiskWait, LoadReport, LocalCopies, Losses, Order, Peer, Reach, Report, StoreReach,
};
use tarn_protocol::worker::{Event, Tally};
use tarn_protocol::{CoordinatorId, Member, TaskId, Time, Worker, WorkerId};

/// The least time between rounds, so that the clock moves however busy a worker is.
const ROUND_TIME: Duration = Duration::from_micros(100);
/// How long a sound disk takes over a write.
const WRITE_TIME: Duration = Duration::from_millis(1);
/// Each of these stores is on a broker of its own.
const BROKERS: [Store; 2] = [Store::Ledger, Store::Output];
/// For how many heartbeats a broker that does not answer is still heard, and not yet lost. A silence is ten.
const GOOD_BEATS: u32 = 5;
const UNKNOWN_BEATS: u32 = 11;
/// How long a worker says that input has queued, in a job that is said to be overloaded.
const OVERLOADED_QUEUED_MS: u32 = 1000;

pub(crate) struct WorkerNode {
    pub process: Process,
    pub member: Member,
    pub machine: Worker,
    pub replicas: Holdings,
    pub local: LocalCheckpoints,
    uploads: BTreeMap<TaskId, Upload>,
    /// Since when its event loop has stood still, while its heartbeats go on.
    pub hung_at: Option<Time>,
    /// When its event loop last ran.
    pub round_at: Time,
    /// Whether it has hung since it last accounted for its time.
    has_lost_time: bool,
    index: usize,
    has_turn_coming: bool,
    heartbeat_is_due: bool,
    last_report: Report,
    accounted_at: Time,
    /// For how many heartbeats each broker has been out of reach.
    unanswered_beats: [u32; BROKERS.len()],
    greetings: Greetings,
    tally: Tally,
    losses: Losses,
    processor: Processor,
}

impl WorkerNode {
    pub fn start(world: &mut World, index: usize, slot: usize) -> WorkerNode {
        // Tasks are dealt out by name, and standbys go to the next ids, so this gives each primary its own neighbours.
        let apart = ((slot % world.setup.topology.task_count()) << 16 | slot) as u32;
        let rank = if world.setup.roles_apart { apart } else { world.rng.u32(..) };
        let id = WorkerId(u64::from(rank) << 32 | index as u64);
        let (name, host) = (format!("worker-{slot}"), format!("host-{}", world.setup.hosts[slot]));
        let zone = world.setup.zone_of(slot).map(|zone| format!("zone-{zone}"));
        let phase = world.up_to(world.setup.config.tick_interval);
        world.schedule(phase, Due::Heartbeat(index));
        WorkerNode {
            process: Process::start(world, slot),
            member: Member { id, name, host, zone, ..Member::default() },
            machine: Worker::new(id, world.setup.config_of(world.version), world.setup.topology.clone()),
            replicas: Holdings::default(),
            local: LocalCheckpoints::new(),
            uploads: BTreeMap::new(),
            hung_at: None,
            round_at: Time::ZERO,
            has_lost_time: false,
            index,
            has_turn_coming: false,
            heartbeat_is_due: false,
            last_report: Report::default(),
            accounted_at: Time::ZERO,
            // A broker that has never answered is not heard.
            unanswered_beats: [GOOD_BEATS + 1; BROKERS.len()],
            greetings: Greetings::new(),
            tally: Tally::default(),
            losses: Losses::default(),
            processor: Processor::default(),
        }
    }

    pub fn receive(&mut self, world: &mut World, from: Node, cargo: Cargo) {
        if self.process.life != Life::Dead {
            self.process.inbox.push((from, cargo));
            self.wake(world);
        }
    }

    pub fn beat_heart(&mut self, world: &mut World, may_halt: bool) {
        if self.process.life != Life::Dead {
            self.heartbeat_is_due = true;
            self.check_limits(world, may_halt);
            self.wake(world);
            world.schedule(world.setup.config.heartbeat_interval(), Due::Heartbeat(self.index));
        }
    }

    /// Limits are looked at before a step, so each may be passed by what one step makes, and credit by one frame.
    /// A task may start with more output than its limit, but no step, live or replayed, may add to that. Only in a job that
    /// `may_halt` can a replay need more, since it must keep whatever a store has lost.
    fn check_limits(&mut self, world: &mut World, may_halt: bool) {
        let (limits, step_bytes) = (world.setup.config.limits, world.largest_step_bytes);
        for (role, backlog) in self.machine.backlogs() {
            let inputs = world.setup.topology.input_count(role.task);
            let input_limit = limits.input_bytes + inputs * step_bytes + ROOM_BYTES;
            let output_limit =
                limits.unconsumed_bytes.max(world.former_unconsumed_bytes) + limits.kept_bytes + step_bytes;
            let Some(replica) = self.replicas.get_mut(&role) else { continue };
            let is_bounded = replica.is_live || !may_halt;
            let before = std::mem::replace(&mut replica.output_bytes, is_bounded.then_some(backlog.output_bytes));
            let has_grown = before.is_some_and(|before| backlog.output_bytes > before);
            if backlog.input_bytes > input_limit || has_grown && backlog.output_bytes > output_limit {
                world.fail(FailureKind::Untidy.because(format!("{role:?} holds {backlog:?}")));
            }
        }
    }

    /// Sees to it that a round is coming.
    pub fn wake(&mut self, world: &mut World) {
        if self.process.life == Life::Running && !std::mem::replace(&mut self.has_turn_coming, true) {
            let longest =
                if self.process.is_starved { world.setup.config.silence / 3 } else { world.setup.flush_interval };
            let delay = ROUND_TIME + world.up_to(longest);
            let delay = delay.max(self.processor.busy_until.saturating_sub(self.process.clock(world)));
            world.schedule(delay, Due::Turn(Node::Worker(self.index)));
        }
    }

    /// One round, in the order that [`Worker`] asks for. `coordinators` are those that are not dead.
    pub fn take_turn(&mut self, world: &mut World, ids: &[WorkerId], coordinators: impl Iterator<Item = Node>) {
        self.has_turn_coming = false;
        if self.process.life != Life::Running {
            return;
        }
        let coordinators = Vec::from_iter(coordinators);
        if self.heartbeat_is_due && world.setup.sees_losses {
            self.tell_of_losses(world, ids, &coordinators);
        }
        let coordinators = coordinators.into_iter();
        if let Some(hung_at) = self.hung_at {
            self.has_lost_time = true;
            return self.repeat_report(world, hung_at, coordinators);
        }
        self.round_at = world.now;
        let (me, now, machine) = (Node::Worker(self.index), self.process.clock(world), &mut self.machine);
        let arrived = self.processor.admit(world.setup.processor, std::mem::take(&mut self.process.inbox));
        let mut driver = SimDriver {
            me,
            version: self.process.version,
            world,
            replicas: &mut self.replicas,
            local: &mut self.local,
            uploads: &mut self.uploads,
            has_stepped: false,
            records: 0,
            is_congested: self.process.is_congested,
            is_disk_full: self.process.disk.is_some_and(|disk| disk.is_full),
        };
        for (from, cargo) in arrived {
            match (from, cargo) {
                (Node::Worker(sender), Cargo::Message(message)) => {
                    machine.on_message(now, &mut driver, ids[sender], message);
                }
                // A real worker exits when it reads the record of other code.
                (_, Cargo::Reply(Reply::Event(Event::OwnerRead(_, record) | Event::ReadAfterSeal(_, record))))
                    if record.assignment.job != driver.version.to_string() => {}
                (_, Cargo::Order(Order::Witness(store))) => self.greetings.on_asked(store),
                (_, Cargo::Order(Order::Alone(broker))) => {
                    self.tally.on_alone(now, driver.world.setup.config.silence, broker)
                }
                (_, Cargo::Order(order)) => machine.on_order(now, &mut driver, order),
                (Node::Worker(peer), Cargo::Reset) => machine.on_link_reset(now, ids[peer]),
                (Node::Coordinator(index), Cargo::Reset) => machine.on_coordinator_reset(CoordinatorId(index as u64)),
                (from, cargo) => match driver.carry_on(from, cargo) {
                    Ok(event) => event.into_iter().for_each(|event| machine.on_event(now, &mut driver, event)),
                    Err((primary, reason)) => machine.halt(primary, reason.into()),
                },
            }
        }
        let instance = driver.world.stores.record.assignment.instance;
        driver.local.retain(|(checkpoint, task), _| machine.needs_local_copy(instance, *checkpoint, *task));
        let local = Event::LocalCopies(describe(driver.local, instance));
        machine.on_event(now, &mut driver, local);
        let Process { is_congested, disk_stopped_at, disk_idle_since, .. } = self.process;
        let [idle, under_way] = [disk_idle_since, disk_stopped_at].map(|at| Some(driver.world.now - at?));
        let last = (idle.or(under_way).unwrap_or_default(), WRITE_TIME);
        machine.on_disk_wait(DiskWait::new(is_congested, Some(last), under_way, driver.world.setup.config.silence));
        let busy = machine.poll(now, &mut driver);
        if now < machine.lease_end() {
            let most = if driver.world.setup.is_service_slow { usize::from(self.heartbeat_is_due) } else { usize::MAX };
            let calls = driver.replicas.values_mut().filter_map(|replica| replica.calls());
            calls.flat_map(|calls| calls.take_released(most)).for_each(|trail| driver.world.make_call(me, &trail));
        }
        driver.check_thin_replicas(self.member.id);
        if let Some(costs) = driver.world.setup.processor {
            self.processor.end_round(now, costs, machine, driver.records);
        }
        let (mut report, leader) =
            (machine.report(now), Node::Coordinator(machine.record().assignment.leader.0 as usize));
        if world.is_overloaded {
            report.standing.lag.queued_ms = OVERLOADED_QUEUED_MS;
        }
        let to_all = std::mem::take(&mut self.heartbeat_is_due);
        for to in coordinators.filter(|to| to_all || *to == leader && machine.is_news(&self.last_report, &report)) {
            world.send(me, to, Cargo::Report(Box::new(report.clone())));
        }
        self.last_report = report;
        if to_all && self.machine.record().version > 0 {
            let hearing = self.listen(world);
            world.send(me, leader, Cargo::StoreReach(hearing));
        }
        if now >= self.accounted_at + world.setup.config.silence / 2 && self.machine.record().version > 0 {
            self.accounted_at = now;
            world.send(me, leader, Cargo::LoadReport(self.effort(world)));
            self.machine.tallies(now).into_iter().for_each(|tallies| world.send(me, leader, Cargo::Tallies(tallies)));
            self.has_lost_time = false;
        }
        if busy || self.processor.has_work() {
            self.wake(world);
        }
    }

    fn tell_of_losses(&mut self, world: &mut World, ids: &[WorkerId], coordinators: &[Node]) {
        let me = Node::Worker(self.index);
        self.losses.advance(world.waits_of(me).filter_map(|node| match node {
            Node::Worker(index) => Some(Peer::Worker(ids[index])),
            Node::Coordinator(index) => Some(Peer::Coordinator(CoordinatorId(index as u64))),
            Node::Store(store) => BROKERS.contains(&store).then_some(Peer::Broker(store as u64)),
        }));
        for to in coordinators.iter().filter(|_| !self.losses.0.is_empty()) {
            world.send_plainly(me, *to, Cargo::Losses(self.losses.clone()));
        }
    }

    /// What the other threads of a hung worker do.
    fn repeat_report(&mut self, world: &mut World, hung_at: Time, coordinators: impl Iterator<Item = Node>) {
        if !std::mem::take(&mut self.heartbeat_is_due) {
            return;
        }
        let report = self.last_report.clone().after_standstill(world.now - hung_at, world.setup.config.silence);
        coordinators.for_each(|to| world.send(Node::Worker(self.index), to, Cargo::Report(Box::new(report.clone()))));
    }

    /// Whether it has been asked to leave, and now would.
    pub fn exits(&mut self, world: &World) -> bool {
        self.process.life == Life::Running && self.machine.may_exit(self.process.clock(world))
    }

    fn listen(&mut self, world: &World) -> StoreReach {
        let mut hearing = StoreReach::default();
        for (store, beats) in BROKERS.into_iter().zip(&mut self.unanswered_beats) {
            *beats = if world.can_greet(Node::Worker(self.index), Node::Store(store)) { 0 } else { *beats + 1 };
            let reach = match *beats {
                ..=GOOD_BEATS => Reach::Good,
                beats if beats <= UNKNOWN_BEATS => Reach::Unknown,
                _ => Reach::Lost,
            };
            hearing.0.push((Broker::Numbered(store as i32), reach));
        }
        let is_uploading = self.last_report.standing.uploaded < self.machine.record().progress.uploading;
        hearing.0.extend(self.greetings.listen(world, Node::Worker(self.index), is_uploading));
        self.tally.complete(hearing)
    }

    fn effort(&self, world: &World) -> LoadReport {
        let primaries = self.replicas.iter().filter(|(_, replica)| replica.is_live).map(|(role, _)| role.task);
        let cost = |task: TaskId| Some((task, *world.setup.costs_permille.get(task.index())?));
        let size = |task: TaskId| Some((task, *world.setup.sizes_bytes.get(task.index())?));
        let stopped_for = |silences| {
            self.process.disk_stopped_at.is_some_and(|at| world.now > at + world.setup.config.silence * silences)
        };
        let is_member = self.machine.record().assignment.member(self.member.id).is_some();
        let is_stuck = stopped_for(40) || self.process.is_congested && stopped_for(1) && !is_member;
        let disk = self.process.disk.map(|disk| Disk { is_stuck: disk.is_stuck || is_stuck, ..disk });
        let lost_percent = if self.process.is_starved || self.has_lost_time { 90 } else { 0 };
        LoadReport {
            sizes: primaries.clone().filter_map(size).collect(),
            // As for a job that overwrites its rows whole.
            footprints: primaries.clone().filter_map(size).map(|(task, bytes)| (task, bytes / 100 * 157)).collect(),
            disk: disk.filter(|disk| !stopped_for(1) || disk.is_full || disk.is_stuck),
            lost_percent,
            is_behind: world.is_overloaded,
            tasks: primaries.filter_map(cost).collect(),
        }
    }
}

fn describe(local: &LocalCheckpoints, instance: u64) -> Vec<LocalCopies> {
    let mut by_checkpoint = BTreeMap::<_, Vec<_>>::new();
    for ((checkpoint, task), (_, is_primarys)) in local {
        by_checkpoint.entry(*checkpoint).or_default().push((*task, *is_primarys));
    }
    by_checkpoint.into_iter().map(|(cut, tasks)| LocalCopies { instance, cut, tasks }).collect()
}
