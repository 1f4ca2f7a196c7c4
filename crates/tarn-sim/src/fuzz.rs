//! Forged messages and reports, handed to the workers and the leader of a running job.

use crate::world::{Cargo, Node};
use crate::{Setup, Sim};
use bytes::Bytes;
use std::time::Duration;
use tarn_fuzz::Fuzz;
use tarn_protocol::message::{
    Body, Broker, LoadReport, Message, Piece, Reach, Report, StoreReach, TaskMessage, ToStandby,
};

const INPUTS_PER_SIM: u32 = 200;
const NO_RECORDS: Bytes = Bytes::from_static(&[0]);

fn start() -> Sim {
    Sim::protected(Setup { hosts: vec![0, 1, 2], ..Setup::chain(&[1, 2], 1) })
}

/// Gives `forge` each input, and lets the job run on a little after each.
fn attack(fuzz: Fuzz, forge: impl Fn(&mut Sim, &[u8]) -> Option<()>) {
    let (mut sim, mut count) = (start(), 0);
    fuzz.slower_by(10).run(|input| {
        count += 1;
        if count % INPUTS_PER_SIM == 0 {
            sim = start();
        }
        let is_accepted = forge(&mut sim, input).is_some();
        // A liar can break any promise, so only a panic counts here.
        sim.world.failure = None;
        sim.run_to(sim.world.now + Duration::from_micros(300));
        is_accepted
    });
}

/// Leaves every number, but no bytes that only their author could have got right: those have targets of their own.
fn without_contents(sim: &Sim, mut message: Message) -> Message {
    match &mut message {
        Message::Task(TaskMessage { body: Body::Frames(frames), .. }) => frames.payloads.fill(NO_RECORDS),
        Message::Task(TaskMessage { body: Body::ToStandby(ToStandby::Pieces { pieces, .. }), .. }) => {
            pieces.retain(|piece| !matches!(piece, Piece::Changes(_)));
        }
        // The simulated network, unlike the real one, has no way to lose a message for a worker that never was.
        Message::Ping(path) | Message::Pong(path) => {
            [path.from, path.to] = [path.from, path.to].map(|id| sim.workers[id.0 as usize % 3].member.id);
        }
        _ => {}
    }
    message
}

#[test]
fn messages() {
    let (mut sim, mut fuzz) = (start(), Fuzz::new("messages, as a worker handles them"));
    for _ in 0..2000 {
        sim.step(Duration::MAX);
        for (to, worker) in sim.workers.iter().enumerate() {
            if let Some((Node::Worker(from), Cargo::Message(message))) = worker.process.inbox.last() {
                fuzz = fuzz.value(&(from, to, message));
            }
        }
    }
    attack(fuzz, |sim, input| {
        let (from, to, message): (usize, usize, Message) = postcard::from_bytes(input).ok()?;
        let message = without_contents(sim, message);
        sim.workers[to % 3].receive(&mut sim.world, Node::Worker(from % 3), Cargo::Message(message));
        Some(())
    });
}

#[test]
fn reports() {
    let sim = start();
    let example = (
        0,
        sim.workers[0].machine.report(sim.world.now),
        LoadReport::default(),
        StoreReach(vec![(Broker::Any, Reach::Lost)]),
    );
    attack(Fuzz::new("reports, as the leader handles them").value(&example), |sim, input| {
        let (from, report, effort, hearing): (usize, Report, LoadReport, StoreReach) =
            postcard::from_bytes(input).ok()?;
        let Node::Coordinator(leader) = sim.leader() else { return None };
        for cargo in [Cargo::Report(Box::new(report)), Cargo::LoadReport(effort), Cargo::StoreReach(hearing)] {
            sim.coordinators[leader].receive(&mut sim.world, &sim.workers, Node::Worker(from % 3), cargo);
        }
        Some(())
    });
}
