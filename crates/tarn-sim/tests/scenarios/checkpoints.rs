//! Rule 6: a checkpoint outlives takeovers and leaders.

use super::*;
use tarn_protocol::{Tick, TraceEvent};
use tarn_sim::Moment;

/// Runs until a checkpoint waits for nothing but the middle task's part.
pub fn start() -> (Sim, Tick, BarrierId) {
    let mut sim = Sim::protected(chain(1));
    let middle = sim.primary(MIDDLE);
    let upload = sim.hold(move |packet| packet.from == middle && is_for(packet, Store::Checkpoints));
    sim.run_until(|sim| sim.record().progress.uploading != Tick::ZERO);
    sim.run_for_millis(50);
    let checkpoint = sim.record().progress.uploading;
    (sim, checkpoint, upload)
}

#[test]
fn a_primary_that_was_paused_and_replaced_finishes_its_part_under_another_leader() {
    let (mut sim, checkpoint, upload) = start();
    let sleeper = sim.primary(MIDDLE);
    sim.pause(sleeper);
    sim.run_until_next(Moment::Takeover);
    sim.crash(sim.leader());
    sim.run_until_next(Moment::NewLeader);
    sim.run_for_millis(300);
    assert_eq!(sim.count(Moment::Checkpoint), 0);
    sim.resume(sleeper);
    sim.lift(upload);
    sim.run_until_next(Moment::Checkpoint);
    assert_eq!((sim.record().progress.checkpoint, sim.count(TraceEvent::UploadedByFormer)), (checkpoint, 1));
    sim.run_until_protected();
    sim.crash_every_copy(MIDDLE);
    sim.finish();
}

#[test]
fn the_death_of_a_primary_whose_part_is_stored_costs_no_checkpoint() {
    let (mut sim, checkpoint, upload) = start();
    sim.crash(sim.primary(SINK));
    sim.run_until_next(Moment::Takeover);
    sim.lift(upload);
    sim.run_until_next(Moment::Checkpoint);
    assert_eq!(sim.record().progress.checkpoint, checkpoint);
    sim.finish();
}

#[test]
fn a_checkpoint_whose_part_died_with_its_worker_is_given_up_for_another() {
    for fault in [Sim::crash, Sim::vanish] {
        let (mut sim, checkpoint, _) = start();
        let middle = sim.primary(MIDDLE);
        fault(&mut sim, middle);
        sim.run_until_next(Moment::Checkpoint);
        assert!(sim.record().progress.checkpoint > checkpoint);
        sim.finish();
    }
}
