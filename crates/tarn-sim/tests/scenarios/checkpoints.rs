//! Rule 6: a checkpoint outlives takeovers and leaders.

use super::*;
use tarn_protocol::{Finality, Tick, TraceEvent};
use tarn_sim::{Moment, Setup};

/// Runs until a checkpoint waits for nothing but the middle task's part.
fn start_with(setup: Setup) -> (Sim, Tick, BarrierId) {
    let mut sim = Sim::protected(setup);
    let middle = sim.primary(MIDDLE);
    let upload = sim.hold(move |packet| packet.from == middle && is_for(packet, Store::Checkpoints));
    sim.run_until(|sim| sim.record().progress.uploading != Tick::ZERO);
    sim.run_for_millis(50);
    let checkpoint = sim.record().progress.uploading;
    (sim, checkpoint, upload)
}

fn start() -> (Sim, Tick, BarrierId) {
    start_with(chain(1))
}

/// Holds up all that the middle task's standbys will ask of the checkpoint store.
fn hold_heirs(sim: &mut Sim) -> BarrierId {
    let heirs = sim.standbys(MIDDLE);
    sim.hold(move |packet| heirs.contains(&packet.from) && is_for(packet, Store::Checkpoints))
}

/// The checkpoint is the next to complete, and a rollback to it gives the right output.
fn complete_and_restore(mut sim: Sim, checkpoint: Tick) {
    sim.run_until_next(Moment::Checkpoint);
    assert_eq!(sim.record().progress.checkpoint, checkpoint, "the checkpoint was given up");
    assert_eq!(sim.count(TraceEvent::UploadedByHeir), 1);
    sim.crash_every_copy(MIDDLE);
    sim.run_until_next(Moment::Rollback);
    assert_eq!(sim.record().progress.checkpoint, checkpoint);
    sim.finish();
}

#[test]
fn a_checkpoint_outlives_the_death_of_a_primary_that_owes_a_part() {
    for finality in [Finality::Global, Finality::Local] {
        for fault in [Sim::crash, Sim::vanish, Sim::pause] {
            let mut setup = chain(1);
            setup.config.finality = finality;
            let (mut sim, checkpoint, _) = start_with(setup);
            let middle = sim.primary(MIDDLE);
            fault(&mut sim, middle);
            complete_and_restore(sim, checkpoint);
        }
    }
}

#[test]
fn and_that_of_its_heir_too_if_two_faults_are_tolerated() {
    let (mut sim, checkpoint, _) = start_with(chain(2));
    let heirs = hold_heirs(&mut sim);
    for _ in 0..2 {
        sim.crash(sim.primary(MIDDLE));
        sim.run_until_next(Moment::Takeover);
        sim.run_for_millis(200);
    }
    sim.lift(heirs);
    sim.run_until_next(Moment::Checkpoint);
    assert_eq!(sim.record().progress.checkpoint, checkpoint, "the checkpoint was given up");
    sim.finish();
}

#[test]
fn a_primary_that_was_paused_and_replaced_finishes_its_part_under_another_leader() {
    let (mut sim, checkpoint, upload) = start();
    let (sleeper, heir) = (sim.primary(MIDDLE), hold_heirs(&mut sim));
    sim.pause(sleeper);
    sim.run_until_next(Moment::Takeover);
    sim.crash(sim.leader());
    sim.run_until_next(Moment::NewLeader);
    sim.run_for_millis(300);
    assert_eq!(sim.count(Moment::Checkpoint), 0);
    sim.resume(sleeper);
    sim.lift(upload);
    sim.run_until_next(TraceEvent::UploadedByFormer);
    sim.lift(heir);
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

/// Gives the checkpoint, and the next one that completes.
pub fn lose_every_copy_of_a_cut(fault: fn(&mut Sim, Node)) -> (Tick, Tick) {
    let (mut sim, checkpoint, _) = start();
    sim.crash(sim.standbys(MIDDLE)[0]);
    sim.run_until(|sim| !sim.is_protected());
    sim.run_until_protected();
    let middle = sim.primary(MIDDLE);
    fault(&mut sim, middle);
    sim.run_until_next(Moment::Checkpoint);
    let complete = sim.record().progress.checkpoint;
    assert_eq!(sim.count(Moment::Rollback), 0);
    sim.finish();
    (checkpoint, complete)
}

#[test]
fn a_checkpoint_whose_part_died_with_every_copy_of_its_cut_is_given_up_for_another() {
    for fault in [Sim::crash, Sim::vanish] {
        let (checkpoint, complete) = lose_every_copy_of_a_cut(fault);
        assert!(complete > checkpoint);
    }
}
