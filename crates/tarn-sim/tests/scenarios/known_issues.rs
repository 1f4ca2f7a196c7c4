//! The open bugs of `docs/known-issues.md`. Each test asks for the right behaviour, at the shipped timings,
//! and is expected to fail at its last assertion. A fix takes off `should_panic`, and moves the test to where it belongs.

use super::*;

/// audit-58. A takeover must be stored before it begins, and etcd stores nothing while it elects a leader. With its defaults
/// that takes up to two seconds, and longer if the vote is split. Only a takeover that needs no etcd would not wait.
#[test]
#[should_panic(expected = "output stood still")]
fn a_host_that_fails_together_with_etcds_leader_costs_under_two_seconds() {
    let mut sim = settled(chain(1));
    let election = sim.hold(|packet| is_for(packet, Store::Control));
    sim.crash(sim.primary(MIDDLE));
    sim.run_for_millis(200);
    let committed = sim.committed();
    sim.run_for_millis(2000);
    let has_resumed = sim.committed() > committed;
    sim.lift(election);
    sim.finish();
    assert!(has_resumed, "output stood still for the whole election");
}

/// wide-46. Holding copies back shortens the longest wait after a crash, but not always by half.
#[test]
#[should_panic(expected = "with no shares")]
fn records_hardly_wait_for_new_standbys() {
    for [with, without] in (0..10).map(background::waits_for_new_standbys) {
        assert!(with * 2 < without, "records waited {with:?}, and {without:?} with no shares");
    }
}

/// wide-501. A standby that joins after a checkpoint's cut has no reserve of it.
#[test]
#[should_panic(expected = "the checkpoint was given up")]
fn a_checkpoint_outlives_the_deaths_of_a_standby_and_then_its_primary() {
    let (checkpoint, complete) = checkpoints::lose_every_copy_of_a_cut(Sim::crash);
    assert!(complete == checkpoint, "the checkpoint was given up");
}

/// state-49. Members are admitted only as cuts complete, and a restore has none. So the lost tasks go to the survivors, though an
/// empty machine is back long before their downloads end.
#[test]
#[should_panic(expected = "the restarted worker was left out")]
fn a_long_restore_takes_in_a_worker_that_restarts_meanwhile() {
    let mut sim = Sim::protected(packed(&[2, 2], 1, 4));
    sim.run_until_next(Moment::Checkpoint);
    let lost = sim.primary(SOURCE);
    sim.crash_every_copy(SOURCE);
    let downloads = sim.hold(|packet| packet.from.is_worker() && is_for(packet, Store::Checkpoints));
    sim.run_until_next(Moment::TargetStored);
    let members = sim.record().assignment.members.len();
    sim.restart(lost);
    sim.run_for_millis(10_000);
    let is_taken_in = sim.record().assignment.members.len() > members;
    sim.lift(downloads);
    sim.finish();
    assert!(is_taken_in, "the restarted worker was left out");
}

/// fixes-404. The connections of members that are cut off end after ten seconds, as those of a lost machine do.
#[test]
#[should_panic(expected = "it has started by itself")]
fn one_restarted_worker_does_not_start_a_stopped_job_whose_other_members_are_cut_off() {
    let mut sim = Sim::protected(packed(&[3, 3], 1, 3));
    operations::stop(&mut sim);
    let all = workers(&sim);
    let coordinators = Vec::from_iter(sim.living().into_iter().filter(|node| node.is_coordinator()));
    sim.reject(&coordinators, &all[1..]);
    bounce(&mut sim, all[0]);
    sim.run_for_millis(30_000);
    assert!(sim.record().progress.has_ended(), "it has started by itself");
}

/// No task takes a live step until every task has restored its state, so one slow download holds up all output.
#[test]
#[should_panic(expected = "all output waited for the downloads")]
fn a_rollback_does_not_wait_for_its_downloads() {
    let mut sim = Sim::protected(packed(&[2, 2], 1, 4));
    sim.run_until_next(Moment::Checkpoint);
    sim.crash_every_copy(SOURCE);
    let downloads = sim.hold(|packet| packet.from.is_worker() && is_for(packet, Store::Checkpoints));
    sim.run_until_next(Moment::TargetStored);
    let committed = sim.committed();
    sim.run_for_millis(10_000);
    let has_resumed = sim.committed() > committed;
    sim.lift(downloads);
    sim.finish();
    assert!(has_resumed, "all output waited for the downloads");
}

/// With three unconfirmed steps at a time, this job is still working off the backlog of its faults at the deadline.
#[test]
#[should_panic(expected = "the output lacks")]
fn a_job_with_tiny_limits_works_off_its_backlog_by_the_deadline() {
    let failure = tarn_sim::Trial { local: true, ..Default::default() }.run(2_100_150_788).failure;
    assert!(failure.is_none(), "{failure:?}");
}

/// core-509. A rollback replays only through a tick that a sink has stored, and only the frontier vouches for every step
/// below such a tick. So a write waits for the frontier, and that for every worker.
#[test]
#[should_panic(expected = "writes waited")]
fn under_local_finality_a_write_waits_only_for_the_workers_that_its_record_passes_through() {
    let mut setup = Setup { makes_calls: true, ..graph(&[(&[], false), (&[0], true), (&[], false), (&[2], true)]) };
    (setup.config.finality, setup.config.silence) = (tarn_protocol::Finality::Local, Duration::from_secs(5));
    setup.config.adapts_silence = false;
    let mut sim = Sim::protected(setup);
    sim.pause(sim.primary(TaskId(2)));
    sim.run_for_millis(300);
    let committed = sim.committed();
    sim.take_traffic();
    sim.run_for_millis(700);
    assert!(sim.committed() > committed, "the other branch goes on");
    assert!(sim.take_traffic().calls > 0, "writes waited for a worker of another branch");
}
