//! Rule 9: a rollback or an upgrade ends, whatever one host does meanwhile.

use super::*;
use tarn_protocol::coordinator::Ending;
use tarn_protocol::{Epoch, JobPhase, TraceEvent};

const HOSTS: usize = 6;

/// Two vertices of six tasks on six hosts, with a ledger to replay, whose restores take up to three seconds.
fn six_hosts() -> Sim {
    let mut setup = Setup { leaves_files: true, restore_time: Duration::from_secs(3), ..packed(&[6, 6], 1, HOSTS) };
    setup.config.checkpoint_interval = Duration::from_secs(20);
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(2000);
    sim
}

fn tasks_of(sim: &Sim, worker: Node) -> Vec<TaskId> {
    sim.record().assignment.placements().map(|(task, _)| task).filter(|task| sim.primary(*task) == worker).collect()
}

fn incarnations(sim: &Sim) -> Vec<Epoch> {
    sim.record().assignment.tasks.iter().map(|placement| placement.incarnation).collect()
}

/// Bounces a worker every second until the job has committed more, and gives the seconds that this took.
fn flap_until_output(sim: &mut Sim, mut worker: Node) -> u64 {
    sim.run_for_millis(300);
    let committed = sim.committed();
    let has_output = |_: &u64| {
        worker = bounce(sim, worker);
        sim.run_for_millis(1000);
        sim.committed() > committed
    };
    (1..60).find(has_output).expect("the restore should end")
}

/// A chain that has replayed all but its sink's log, and so has sent and consumed frames. The barrier holds the sink up.
fn chain_in_mid_restore(change: impl FnOnce(&mut Setup)) -> (Sim, BarrierId) {
    let mut setup = chain(1);
    setup.config.checkpoint_interval = Duration::from_secs(20);
    change(&mut setup);
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(500);
    sim.crash_every_copy(SOURCE);
    sim.run_until_next(Moment::TargetStored);
    let opening = sim.hold(Packet::opens_sink);
    sim.run_until_task(MIDDLE, TraceEvent::WentLive);
    sim.run_for_millis(500);
    assert!(sim.record().is_restoring());
    (sim, opening)
}

#[test]
fn only_the_tasks_of_a_worker_that_dies_in_a_restore_are_restored_again() {
    for lost in [SOURCE, MIDDLE, SINK] {
        // With no memory for consumed frames, they come back from the archive.
        let (mut sim, opening) = chain_in_mid_restore(|setup| setup.config.limits.kept_bytes = 0);
        let before = incarnations(&sim);
        sim.crash(sim.primary(lost));
        sim.run_until_task(lost, Moment::RestoredAgain);
        sim.lift(opening);
        sim.run_until_protected();
        let is_new = incarnations(&sim).into_iter().zip(before).map(|(now, before)| now != before);
        assert!(is_new.eq([SOURCE, MIDDLE, SINK].map(|task| task == lost)));
        assert_eq!(sim.count(TraceEvent::ReadArchive) > 0, lost != SOURCE);
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 1);
    }
}

#[test]
fn no_task_takes_a_live_step_until_every_task_has_replayed() {
    let (mut sim, _) = chain_in_mid_restore(|_| {});
    let entries = sim.ledger_entries();
    sim.run_for_millis(1000);
    assert_eq!(sim.ledger_entries(), entries);
    sim.finish();
}

#[test]
fn a_later_rollback_expects_no_seal_of_the_incarnation_that_was_lost() {
    let (mut sim, opening) = chain_in_mid_restore(|_| {});
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_next(Moment::RestoredAgain);
    sim.lift(opening);
    sim.run_until_next(TraceEvent::FirstCommit);
    sim.crash_every_copy(MIDDLE);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 2);
}

#[test]
fn a_restore_begins_again_if_a_full_archive_has_dropped_the_frames_that_a_lost_task_needs() {
    let (mut sim, opening) = chain_in_mid_restore(|setup| {
        (setup.config.limits.kept_bytes, setup.archive_frames) = (0, 8);
    });
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(SOURCE, TraceEvent::RestoreAbandoned);
    sim.lift(opening);
    sim.finish();
    assert_eq!(sim.count(Moment::RollbackOfRollback), 1);
}

/// A consumer lends credit for the frames that it is waiting for, so its credit alone does not show that it has them.
#[test]
fn so_it_does_if_the_archive_fills_while_that_task_waits_for_the_last_of_them() {
    let (mut sim, opening) = chain_in_mid_restore(|setup| {
        (setup.config.limits.kept_bytes, setup.input_interval) = (0, Duration::from_secs(3600));
    });
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_next(Moment::RestoredAgain);
    let loss = sim.lose(|packet| matches!(packet.body(), Some(Body::Frames(frames)) if !frames.payloads.is_empty()));
    sim.run_until_task(MIDDLE, TraceEvent::Settled);
    sim.run_for_millis(100);
    sim.fill_archives();
    sim.run_until_task(SOURCE, TraceEvent::RestoreAbandoned);
    [loss, opening].into_iter().for_each(|barrier| sim.lift(barrier));
    sim.finish();
}

#[test]
fn a_ledger_that_forgets_between_two_restores_of_one_task_stops_the_job() {
    for lost in [SOURCE, MIDDLE, SINK] {
        let (mut sim, opening) = chain_in_mid_restore(|_| {});
        let entries = sim.ledger_entries();
        sim.lose_ledger_from(lost, entries.start.midpoint(entries.end));
        sim.crash(sim.primary(lost));
        sim.run_until_next(Moment::RestoredAgain);
        let committed = sim.committed();
        sim.lift(opening);
        assert!(sim.finish_halted().starts_with("the ledger has lost decisions that it confirmed"));
        assert_eq!(sim.record().progress.halt.as_ref().unwrap().cause, tarn_protocol::Cause::LedgerLoss);
        assert_eq!(sim.committed(), committed);
    }
}

/// The lost steps committed nothing, so only the producer can tell. Its next cut would leave their frames out for good.
#[test]
fn a_restore_does_not_end_until_a_task_that_was_lost_has_consumed_as_much_as_before() {
    let mut sim = Sim::protected(chain(1));
    let outage = sim.lose(|packet| packet.committer().is_some());
    sim.run_until_next(Moment::Checkpoint);
    let first_lost = sim.ledger_entries().end;
    sim.run_for_millis(500);
    sim.crash_every_copy(SOURCE);
    sim.run_until_next(Moment::TargetStored);
    let source = sim.primary(SOURCE);
    let sealing = sim.hold(move |packet| packet.from == source && packet.appends_to_ledger());
    sim.run_for_millis(500);
    sim.lose_ledger_from(SINK, first_lost);
    sim.crash(sim.primary(SINK));
    sim.run_until_next(Moment::RestoredAgain);
    let acks = sim.lose(|packet| matches!(packet.body(), Some(Body::Ack(ack)) if ack.replaying_at.is_none()));
    [sealing, outage].into_iter().for_each(|barrier| sim.lift(barrier));
    sim.run_until_task(SINK, TraceEvent::WentLive);
    sim.run_for_millis(200);
    assert!(sim.record().is_restoring());
    sim.lift(acks);
    sim.run_until_task(MIDDLE, TraceEvent::RestoreAbandoned);
    sim.finish();
}

#[test]
fn a_task_that_keeps_ending_its_workers_rolls_the_whole_job_back_so_that_the_deaths_are_counted() {
    let (mut sim, _) = chain_in_mid_restore(|_| {});
    for moment in [Moment::RestoredAgain, Moment::RestoredAgain, Moment::RollbackOfRollback] {
        sim.crash(sim.primary(MIDDLE));
        sim.run_until_next(moment);
    }
    assert_eq!(sim.count(Moment::Rollback), 2);
    sim.finish();
}

#[test]
fn a_rollback_gives_no_task_to_a_host_that_keeps_crashing_and_its_probation_outlasts_the_restore() {
    let mut sim = six_hosts();
    let mut flapping = workers(&sim)[0];
    for _ in 0..3 {
        flapping = bounce(&mut sim, flapping);
        sim.run_until_next(Moment::Takeover);
        sim.run_until_protected();
        sim.run_until(|sim| !tasks_of(sim, flapping).is_empty());
    }
    let others = Vec::from_iter(workers(&sim).into_iter().filter(|worker| *worker != flapping));
    others.into_iter().for_each(|worker| _ = bounce(&mut sim, worker));
    flapping = bounce(&mut sim, flapping);
    sim.run_until_next(Moment::TargetStored);
    assert_eq!(tasks_of(&sim, flapping), []);

    // This restore is longer than any probation, and than the memory of a failure.
    let opening = sim.hold(Packet::opens_sink);
    sim.run_for_millis(320_000);
    sim.lift(opening);
    sim.run_until_protected();
    sim.run_for_millis(10_000);
    assert_eq!(tasks_of(&sim, flapping), []);
    sim.run_until(|sim| tasks_of(sim, flapping).len() == 2);
    sim.finish();
}

#[test]
fn hosts_that_have_all_failed_as_often_share_a_rollback_evenly() {
    let mut sim = six_hosts();
    for _ in 0..3 {
        restart_every_worker(&mut sim);
        sim.run_until_next(Moment::Rollback);
        assert!(workers(&sim).into_iter().all(|worker| tasks_of(&sim, worker).len() == 2));
        sim.run_until_protected();
    }
    sim.finish();
}

#[test]
fn a_rollback_ends_while_a_host_keeps_crashing() {
    let mut sim = six_hosts();
    restart_every_worker(&mut sim);
    let flapping = workers(&sim)[0];
    assert!(flap_until_output(&mut sim, flapping) <= 5);
    assert_eq!(sim.count(Moment::Rollback), 1);
    sim.finish();
}

#[test]
fn an_upgrade_ends_while_a_host_keeps_crashing() {
    let mut sim = six_hosts();
    sim.end(Ending::Stop);
    sim.run_until(|sim| sim.record().progress.has_ended());
    sim.deploy(1);
    sim.run_until(|sim| {
        sim.record().progress.phase == JobPhase::Reshaping && !sim.record().assignment.tasks.is_empty()
    });
    let flapping = workers(&sim)[0];
    assert!(flap_until_output(&mut sim, flapping) <= 5);
    assert_eq!(sim.count(Moment::Rollback), 0);
    sim.finish();
}

/// A job of twelve tasks whose other three hosts have failed again and again, and the worker that now has all primaries.
fn with_one_worker_doing_everything() -> (Sim, Node) {
    let mut sim = settled(Setup { leaves_files: true, costs_permille: vec![20; 12], ..packed(&[6, 6], 1, 4) });
    let (sound, mut others) = (workers(&sim)[0], workers(&sim)[1..].to_vec());
    let is_whole = |sim: &Sim| sim.is_protected() && sim.record().assignment.members.len() == 4;
    for turn in 0..12 {
        others[turn % 3] = bounce(&mut sim, others[turn % 3]);
        sim.run_until_next(Moment::Alarm);
        sim.run_until(is_whole);
    }
    for other in &others {
        sim.run_until_protected();
        sim.crash(*other);
        sim.run_until_next(Moment::Alarm);
    }
    sim.heal();
    sim.run_until(is_whole);
    assert_eq!(tasks_of(&sim, sound).len(), 12);
    (sim, sound)
}

#[test]
fn a_worker_that_has_a_copy_of_nearly_everything_gets_no_more_than_twice_its_share_of_a_rollback() {
    let (mut sim, sound) = with_one_worker_doing_everything();
    (0..2).for_each(|_| sim.run_until_next(Moment::Checkpoint));
    for other in workers(&sim).into_iter().filter(|worker| *worker != sound) {
        sim.crash(other);
        sim.lose_disk(other);
        sim.restart(other);
    }
    sim.crash(sound);
    sim.restart(sound);
    sim.run_until_next(Moment::Rollback);
    // A fair share is three tasks, and the worker with the copies was restarted last.
    let shares = Vec::from_iter(workers(&sim).into_iter().map(|worker| tasks_of(&sim, worker).len()));
    assert!(matches!(shares[..], [1..=3, 1..=3, 1..=3, 6]), "{shares:?}");
    sim.finish();
}

#[test]
fn a_worker_that_is_merely_busy_hands_tasks_over_and_is_not_evicted() {
    let (mut sim, busy) = with_one_worker_doing_everything();
    let alarms = sim.count(Moment::Alarm);
    sim.set_starved(busy, true);
    sim.run_until(|sim| !sim.is_protected() || tasks_of(sim, busy).len() <= 4);
    sim.set_starved(busy, false);
    sim.run_for_millis(3000);
    assert_eq!(sim.count(Moment::Alarm), alarms);
    sim.finish();
}

#[test]
fn it_is_evicted_if_it_is_as_slow_with_its_share() {
    let (mut sim, slow) = with_one_worker_doing_everything();
    sim.set_starved(slow, true);
    assert_eq!(count_within(&mut sim, Moment::Alarm, 3500), 1);
    sim.finish();
}

#[test]
fn a_busy_worker_hands_over_the_tasks_that_are_protected_while_others_are_not() {
    let (mut sim, busy) = with_one_worker_doing_everything();
    sim.hold(|packet| packet.fetches_snapshot());
    sim.crash(sim.standbys(SOURCE)[0]);
    sim.set_starved(busy, true);
    sim.run_for_millis(4000);
    assert!(tasks_of(&sim, busy).len() < 12 && !sim.is_protected());
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}
