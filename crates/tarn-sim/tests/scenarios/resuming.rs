//! Getting a job out of a failure: with other code that replays, or from its checkpoint without replay.

use crate::*;
use std::time::Duration;
use tarn_protocol::coordinator::Ending;
use tarn_protocol::{JobPhase, TraceEvent};

fn run_until_checkpoint(sim: &mut Sim) {
    let after = sim.want_checkpoint();
    sim.run_until(|sim| sim.record().progress.checkpoint > after);
}

fn run_until_failed(sim: &mut Sim) {
    sim.run_until(|sim| sim.record().progress.halt.is_some());
    sim.run_for_millis(500);
}

fn run_until_resumed(sim: &mut Sim) {
    sim.run_until(|sim| sim.record().progress.phase == JobPhase::Running && !sim.record().progress.has_ended());
    sim.run_until_protected();
}

fn with_rare_checkpoints(mut setup: Setup) -> Sim {
    setup.config.checkpoint_interval = Duration::from_secs(3);
    Sim::protected(setup)
}

/// Its checkpoint holds output that was not yet committed, and much more has been committed since.
fn failed_by_a_replay_that_differs() -> Sim {
    let mut sim = with_rare_checkpoints(Setup { nondeterministic: Some(MIDDLE), ..chain(1) });
    let outage = sim.hold(|packet| is_for(packet, Store::Output));
    sim.run_for_millis(50);
    run_until_checkpoint(&mut sim);
    sim.lift(outage);
    sim.run_for_millis(200);
    sim.crash_every_copy(MIDDLE);
    run_until_failed(&mut sim);
    sim.heal();
    sim.run_for_millis(500);
    sim
}

fn recover(sim: &mut Sim) {
    sim.recover();
    sim.run_until(|sim| sim.record().pending_waiver().is_some());
}

fn deploy_fix(sim: &mut Sim) {
    let former = sim.record().assignment.job.clone();
    sim.deploy_fix();
    sim.run_until(|sim| sim.record().assignment.job != former);
}

fn survives_a_takeover_and_a_rollback(sim: &mut Sim) {
    for fault in [|sim: &mut Sim| sim.crash(sim.primary(SINK)), |sim: &mut Sim| sim.crash_every_copy(SINK)] {
        run_until_resumed(sim);
        sim.run_for_millis(50);
        fault(sim);
        sim.heal();
    }
    sim.finish();
}

#[test]
fn after_a_waiver_the_job_is_exactly_once_again_whatever_the_ledger_and_the_sinks_remember() {
    let mut sim = failed_by_a_replay_that_differs();
    recover(&mut sim);
    survives_a_takeover_and_a_rollback(&mut sim);
    assert_eq!(sim.record().assignment.waivers.len(), 1);
}

#[test]
fn a_waiver_outlasts_a_takeover_or_a_rollback_before_its_first_checkpoint() {
    for loses_every_copy in [false, true] {
        let mut sim = failed_by_a_replay_that_differs();
        recover(&mut sim);
        let restored = sim.count(TraceEvent::Settled) + 3;
        sim.run_until(|sim| sim.count(TraceEvent::Settled) == restored);
        sim.lose(|packet| is_for(packet, Store::Checkpoints));
        sim.run_until_protected();
        assert!(sim.record().pending_waiver().is_some());
        if loses_every_copy {
            sim.crash_every_copy(SINK)
        } else {
            sim.crash(sim.primary(SINK))
        }
        sim.run_for_millis(1000);
        sim.heal();
        survives_a_takeover_and_a_rollback(&mut sim);
    }
}

#[test]
fn a_waiver_still_commits_the_output_that_its_checkpoint_held_back() {
    let mut sim = with_rare_checkpoints(Setup { nondeterministic: Some(MIDDLE), ..chain(1) });
    sim.lose(|packet| is_for(packet, Store::Output));
    sim.run_for_millis(100);
    run_until_checkpoint(&mut sim);
    while sim.record().progress.halt.is_none() {
        sim.run_until_cut();
        sim.run_for_millis(40);
        sim.crash(sim.primary(MIDDLE));
        sim.run_for_millis(1000);
    }
    sim.recover();
    sim.heal();
    survives_a_takeover_and_a_rollback(&mut sim);
}

#[test]
fn a_waiver_gets_a_job_past_a_ledger_that_lost_what_it_confirmed() {
    let mut sim = with_rare_checkpoints(chain(1));
    run_until_checkpoint(&mut sim);
    let first_lost = sim.ledger_entries().end;
    sim.run_for_millis(200);
    sim.crash_every_copy(SINK);
    sim.lose_ledger_from(SINK, first_lost);
    run_until_failed(&mut sim);
    sim.heal();
    recover(&mut sim);
    survives_a_takeover_and_a_rollback(&mut sim);
}

#[test]
fn a_job_that_has_not_failed_takes_no_waiver() {
    let mut sim = Sim::protected(chain(1));
    sim.set_input_flowing(false);
    sim.run_for_millis(500);
    run_until_checkpoint(&mut sim);
    sim.recover();
    sim.finish();
    assert!(sim.record().assignment.waivers.is_empty());
}

#[test]
fn fixed_code_replays_a_job_that_crashed_or_was_cancelled() {
    let mut sim = with_rare_checkpoints(chain(1));
    sim.run_for_millis(200);
    deploy_fix(&mut sim);
    run_until_resumed(&mut sim);
    sim.end(Ending::Cancel);
    sim.run_until(|sim| sim.record().progress.cancelled);
    deploy_fix(&mut sim);
    survives_a_takeover_and_a_rollback(&mut sim);
}
