//! Scripted scenarios. [`Sim::finish`] ends each by checking that all input is committed exactly once.

mod background;
mod brokers;
mod calls;
mod checkpoints;
mod corners;
mod departures;
mod disks;
mod early_frames;
mod elections;
mod evictions;
mod false_alarms;
mod fencing;
mod found;
mod hand_backs;
mod interrupted_restores;
mod known_issues;
mod lag;
mod last_resort;
mod lenders;
mod links;
mod local;
mod local_finality;
mod long_logs;
mod lost_packets;
mod memory;
mod noise;
mod operations;
mod pace;
mod pairs;
mod partitions;
mod placement;
mod resets;
mod restoring;
mod resuming;
mod returning;
mod rules;
mod silences;
mod slow_hosts;
mod stalls;
mod stores;
mod thin;
mod trades;
mod troubles;
mod waits;
mod zones;

use std::time::Duration;
use tarn_protocol::message::{Body, Order, ToStandby};
use tarn_protocol::{TaskId, Topology, Vertex, VertexId};
use tarn_sim::{BarrierId, Moment, Node, Packet, Setup, Sim, Store};

const SOURCE: TaskId = TaskId(0);
const MIDDLE: TaskId = TaskId(1);
const SINK: TaskId = TaskId(2);

/// A source, a middle and a sink, each role on a host of its own.
fn chain(tolerate: usize) -> Setup {
    Setup::chain(&[1, 1, 1], tolerate)
}

/// A chain whose roles share `workers` hosts.
fn packed(parallelisms: &[u32], tolerate: usize, workers: usize) -> Setup {
    let mut setup = Setup { hosts: (0..workers).collect(), roles_apart: false, ..Setup::chain(parallelisms, tolerate) };
    (setup.config.workers, setup.input_interval) = (workers, Duration::from_millis(20));
    setup
}

/// A job that has run for long enough to have lost a new job's allowances.
fn settled(setup: Setup) -> Sim {
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(15_000);
    sim
}

/// A settled chain with one task and a disk for each of its workers, which are given in the order of their tasks.
fn with_sound_disks(count: u32) -> (Sim, Vec<Node>) {
    let mut sim = Sim::protected(packed(&vec![1; count as usize], 1, count as usize));
    let workers = Vec::from_iter((0..count).map(|task| sim.primary(TaskId(task))));
    workers.iter().for_each(|worker| sim.set_disk(*worker, 1 << 40, false));
    sim.run_for_millis(15_000);
    (sim, workers)
}

/// The longest that `progress` stands still in the next `millis`.
fn longest_stall_millis<T: Ord>(sim: &mut Sim, millis: u64, progress: impl Fn(&Sim) -> T) -> u64 {
    let (mut reached, mut stall, mut longest) = (progress(sim), 0, 0);
    for _ in 0..millis / 20 {
        sim.run_for_millis(20);
        stall += 20;
        longest = longest.max(stall);
        if progress(sim) > reached {
            (reached, stall) = (progress(sim), 0);
        }
    }
    longest
}

/// How often something happens in the next `millis`.
fn count_within(sim: &mut Sim, moment: Moment, millis: u64) -> usize {
    let before = sim.count(moment);
    sim.run_for_millis(millis);
    sim.count(moment) - before
}

/// A job with one task to a vertex, each given as its upstreams and whether it is a sink.
fn graph(vertices: &[(&[usize], bool)]) -> Setup {
    let vertex = |(upstreams, sink): &(&[usize], bool)| Vertex {
        parallelism: 1,
        upstreams: upstreams.iter().copied().map(VertexId).collect(),
        sink: *sink,
    };
    Setup::roomy(Topology::new(vertices.iter().map(vertex).collect()), 1)
}

fn workers(sim: &Sim) -> Vec<Node> {
    sim.living().into_iter().filter(|node| node.is_worker()).collect()
}

/// Kills a worker, starts it again at once, and gives the new process.
fn bounce(sim: &mut Sim, worker: Node) -> Node {
    sim.crash(worker);
    sim.restart(worker);
    *workers(sim).last().unwrap()
}

/// Forces a rollback, even during a restore.
fn restart_every_worker(sim: &mut Sim) {
    workers(sim).into_iter().for_each(|worker| _ = bounce(sim, worker));
}

fn cut_from_workers(sim: &mut Sim, victim: Node) {
    sim.lose(move |&Packet { from, to, .. }| from.is_worker() && to.is_worker() && [from, to].contains(&victim));
}

/// Loses the steps that a task's primary sends to its first standby.
fn starve_standby(sim: &mut Sim, task: TaskId) -> BarrierId {
    let link = (sim.primary(task), sim.standbys(task)[0]);
    sim.lose(move |packet| (packet.from, packet.to) == link && has_steps(packet))
}

/// Loses all that a task's primary sends to other workers. It still reaches the ledger, and they still notice its death.
fn mute(sim: &mut Sim, task: TaskId) -> BarrierId {
    let primary = sim.primary(task);
    sim.lose(move |packet| packet.from == primary && packet.to.is_worker() && !packet.is_reset())
}

/// Stops the flow of input, and lets all that came before be committed.
fn go_idle(sim: &mut Sim) {
    sim.set_input_flowing(false);
    sim.run_for_millis(300);
}

/// Has the source take one step for each of `count` inputs, and lets those steps go as far as they can.
fn feed_one_by_one(sim: &mut Sim, count: usize) {
    for _ in 0..count {
        sim.feed(SOURCE);
        sim.run_for_millis(2);
    }
    sim.run_for_millis(30);
}

fn is_for(packet: &Packet, store: Store) -> bool {
    packet.to == Node::Store(store)
}

fn has_steps(packet: &Packet) -> bool {
    matches!(packet.body(), Some(Body::ToStandby(ToStandby::Steps { .. })))
}

fn has_pieces(packet: &Packet) -> bool {
    matches!(packet.body(), Some(Body::ToStandby(ToStandby::Pieces { .. })))
}

fn has_frames_for(packet: &Packet, consumer: TaskId) -> bool {
    packet
        .task_message()
        .is_some_and(|task_message| task_message.to == consumer && matches!(task_message.body, Body::Frames(_)))
}

fn is_answer(packet: &Packet) -> bool {
    matches!(packet.body(), Some(Body::Answer { .. }))
}

fn is_assignment(packet: &Packet) -> bool {
    matches!(packet.order(), Some(Order::Assign(_)))
}
