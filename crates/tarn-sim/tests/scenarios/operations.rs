//! Stopping a job, and going on with other code.

use crate::*;
use tarn_protocol::JobPhase;
use tarn_protocol::coordinator::Ending;
use tarn_sim::{Moment, Operation};

pub fn stop(sim: &mut Sim) {
    sim.end(Ending::Stop);
    sim.run_until_next(Moment::Operator(Operation::Stopped));
}

#[test]
fn a_job_does_not_stop_while_any_output_is_uncommitted() {
    let mut sim = Sim::protected(chain(1));
    let outage = sim.hold(|packet| is_for(packet, Store::Output));
    sim.run_for_millis(50);
    sim.end(Ending::Stop);
    sim.run_for_millis(3000);
    assert_eq!(sim.record().progress.phase, JobPhase::Stopping);
    sim.lift(outage);
    sim.run_until_next(Moment::Operator(Operation::Stopped));
    sim.deploy(1);
    sim.finish();
}

/// One source takes no step under the new code, so only its seal has told the sink how far it has come.
#[test]
fn a_rollback_stands_by_a_watermark_that_a_quiet_task_inherited() {
    let mut setup = Setup { event_time: true, ..graph(&[(&[], false), (&[], false), (&[0, 1], true)]) };
    setup.config.checkpoint_interval = Duration::from_secs(60);
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(200);
    go_idle(&mut sim);
    stop(&mut sim);
    sim.deploy(1);
    sim.run_until_next(Moment::Operator(Operation::Reshaping));
    sim.run_until_protected();
    sim.run_for_millis(500);
    for _ in 0..10 {
        sim.feed(TaskId(1));
        sim.run_for_millis(20);
    }
    sim.crash_every_copy(TaskId(2));
    sim.run_until_next(Moment::Rollback);
    sim.finish();
}

#[test]
fn new_code_cannot_take_over_a_job_that_was_only_cancelled() {
    let mut sim = Sim::protected(chain(1));
    sim.end(Ending::Cancel);
    sim.run_until_next(Moment::Operator(Operation::Cancelled));
    sim.run_for_millis(50);
    let before = sim.record().clone();
    sim.deploy(1);
    sim.run_for_millis(10_000);
    assert_eq!(*sim.record(), before);
    sim.finish();
}

#[test]
fn a_cancelled_job_stays_so_while_its_members_are_paused_beside_an_evicted_worker() {
    let mut sim = Sim::protected(chain(1));
    let evicted = sim.primary(MIDDLE);
    sim.pause(evicted);
    sim.run_until_next(Moment::Takeover);
    sim.end(Ending::Cancel);
    sim.run_until_next(Moment::Operator(Operation::Cancelled));
    sim.resume(evicted);
    sim.run_for_millis(1000);
    let silence = sim.hold(move |packet| packet.from != evicted && packet.from.is_worker());
    sim.run_for_millis(20_000);
    assert!(sim.record().progress.has_ended(), "it has started by itself");
    sim.lift(silence);
    sim.finish();
}

/// fixes-404.
#[test]
fn nor_does_it_start_for_restarted_workers_while_a_member_is_only_paused() {
    for (ending, restarted) in [(Ending::Cancel, 1), (Ending::Stop, 1), (Ending::Stop, 2)] {
        let mut sim = Sim::protected(packed(&[3, 3], 1, 3));
        sim.end(ending);
        sim.run_until(|sim| sim.record().progress.has_ended());
        let all = workers(&sim);
        all[restarted..].iter().for_each(|worker| sim.pause(*worker));
        all[..restarted].iter().for_each(|worker| _ = bounce(&mut sim, *worker));
        sim.run_for_millis(30_000);
        assert!(sim.record().progress.has_ended(), "it has started by itself");
        all[restarted..].iter().for_each(|worker| sim.crash(*worker));
        sim.run_until(|sim| !sim.record().progress.has_ended());
        sim.finish();
    }
}

#[test]
fn a_worker_that_slept_through_an_upgrade_and_its_undoing_gives_up_its_old_roles() {
    let mut sim = Sim::protected(chain(1));
    let sleeper = sim.standbys(MIDDLE)[0];
    sim.pause(sleeper);
    let deafness = sim.lose(move |packet| packet.to == sleeper);
    stop(&mut sim);
    for version in [1, 0] {
        sim.deploy(version);
        sim.run_until_next(Moment::Operator(Operation::Reshaping));
    }
    // With no other worker in reach, the first assignment that it reads has no tasks.
    let others = sim.lose(move |packet| packet.from != sleeper && packet.from.is_worker());
    sim.lift(deafness);
    sim.resume(sleeper);
    sim.run_for_millis(1000);
    sim.lift(others);
    sim.finish();
}

#[test]
fn a_new_version_restores_from_workers_own_disks_and_its_standbys_begin_there_too() {
    let mut sim = Sim::protected(Setup { leaves_files: true, ..chain(1) });
    stop(&mut sim);
    sim.run_for_millis(50);
    sim.deploy(1);
    sim.run_until_next(Moment::Operator(Operation::Reshaping));
    sim.run_until_protected();
    assert_eq!(sim.count(Moment::RestoredLocally), 3);
    assert!(sim.count(Moment::KeptFiles) > 0);
    sim.crash(sim.primary(MIDDLE));
    sim.finish();
}
