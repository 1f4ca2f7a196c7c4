//! Copies go where there is disk for them, and leave a disk that they have outgrown.

use super::*;
use tarn_protocol::message::FromStandby;

const GB: u64 = 1_000_000_000;

/// Four workers, each with a task of 1 GB, and disks to spare.
fn four_workers() -> Sim {
    let mut setup = Setup::chain(&[4], 1);
    (setup.hosts, setup.config.workers, setup.roles_apart) = ((0..4).collect(), 4, false);
    setup.sizes_bytes = vec![GB; 4];
    let mut sim = Sim::protected(setup);
    (0..4).for_each(|task| sim.set_disk(sim.primary(TaskId(task)), 100 * GB, false));
    sim.run_for_millis(2000);
    sim
}

fn copies_on(sim: &Sim, worker: Node) -> usize {
    (0..4).map(TaskId).filter(|task| sim.primary(*task) == worker || sim.standbys(*task).contains(&worker)).count()
}

#[test]
fn a_worker_that_outgrows_its_disk_is_relieved_once_and_the_job_stays_protected() {
    for (capacity_bytes, copies) in [(4 * GB, 2), (2 * GB, 1), (GB, 0)] {
        let mut sim = four_workers();
        let worker = sim.primary(SOURCE);
        sim.set_disk(worker, capacity_bytes, false);
        sim.run_for_millis(20_000);
        let epoch = sim.record().assignment.epoch;
        sim.run_for_millis(40_000);
        let assignment = &sim.record().assignment;
        assert_eq!((copies_on(&sim, worker), assignment.epoch, assignment.takeovers), (copies, epoch, 0));
        // With room again it gets its share back, which `finish` checks.
        sim.set_disk(worker, 100 * GB, false);
        sim.finish();
    }
}

#[test]
fn a_standby_that_fits_nowhere_waits_until_there_is_room() {
    let mut sim = four_workers();
    let workers = [0, 1, 2, 3].map(|task| sim.primary(TaskId(task)));
    workers.iter().for_each(|worker| sim.set_disk(*worker, 4 * GB, false));
    sim.run_for_millis(1000);
    sim.crash(workers[0]);
    sim.run_for_millis(10_000);
    assert!(!sim.is_protected() && workers[1..].iter().all(|worker| copies_on(&sim, *worker) == 2));
    workers[1..].iter().for_each(|worker| sim.set_disk(*worker, 100 * GB, false));
    sim.run_until_protected();
    sim.finish();
}

#[test]
fn a_rollback_puts_a_lost_task_on_a_disk_that_can_hold_it() {
    for roomy in 0..2 {
        let mut sim = four_workers();
        sim.run_until(|sim| sim.record().progress.checkpoints > 1);
        let victims = [sim.primary(SOURCE), sim.standbys(SOURCE)[0]];
        let mut survivors = Vec::from_iter((0..4).map(|task| sim.primary(TaskId(task))));
        survivors.retain(|worker| !victims.contains(worker));
        // The other survivor has room for one copy, and keeps what it has since no other disk has room for more.
        victims.into_iter().chain([survivors[roomy]]).for_each(|worker| sim.set_disk(worker, 4 * GB, false));
        sim.run_for_millis(1000);
        sim.set_disk(survivors[1 - roomy], 3 * GB, false);
        sim.run_for_millis(1000);
        victims.into_iter().for_each(|victim| sim.crash(victim));
        sim.set_disk(survivors[roomy], 100 * GB, false);
        sim.run_until(|sim| sim.record().assignment.rollbacks == 1);
        assert_eq!(sim.primary(SOURCE), survivors[roomy]);
        sim.set_disk(survivors[1 - roomy], 100 * GB, false);
        sim.finish();
    }
}

#[test]
fn a_worker_whose_disk_is_full_is_replaced_only_if_the_others_have_room() {
    for (others_bytes, takeovers) in [(100 * GB, 1), (4 * GB, 0)] {
        let mut sim = four_workers();
        let workers = [0, 1, 2, 3].map(|task| sim.primary(TaskId(task)));
        workers.iter().for_each(|worker| sim.set_disk(*worker, others_bytes, false));
        sim.run_for_millis(1000);
        sim.set_disk(workers[0], 4 * GB, true);
        sim.run_for_millis(1500);
        assert_eq!(sim.record().assignment.takeovers, takeovers);
        sim.run_for_millis(20_000);
        assert_eq!(
            (sim.record().assignment.takeovers, copies_on(&sim, workers[0]) as u64),
            (takeovers, 2 - 2 * takeovers)
        );
        workers.iter().for_each(|worker| sim.set_disk(*worker, 100 * GB, false));
        sim.finish();
    }
}

/// Leaves no worker room for another's copies, and one none for its own. Gives that one.
fn fill_a_disk(sim: &mut Sim) -> Node {
    (0..4).for_each(|task| sim.set_disk(sim.primary(TaskId(task)), 4 * GB, false));
    sim.run_for_millis(1000);
    let full = sim.standbys(SOURCE)[0];
    sim.set_disk(full, 4 * GB, true);
    sim.run_for_millis(1000);
    full
}

fn is_receipt_for_pieces(packet: &Packet) -> bool {
    matches!(packet.body(), Some(Body::FromStandby(FromStandby::Pieces { .. })))
}

#[test]
fn a_standbys_full_disk_stops_steps_but_not_checkpoints_until_it_has_room() {
    let mut sim = four_workers();
    let full = fill_a_disk(&mut sim);
    let (primary, checkpoints) = (sim.primary(SOURCE), sim.record().progress.checkpoints);
    sim.set_input_flowing(false);
    sim.run_for_millis(1000);
    let committed = sim.committed();
    sim.feed(SOURCE);
    sim.run_until(|sim| sim.record().progress.checkpoints >= checkpoints + 3);
    sim.run_for_millis(1000);
    assert_eq!(sim.committed(), committed);

    let word = sim.lose(move |packet| (packet.from, packet.to) == (full, primary) && is_receipt_for_pieces(packet));
    sim.set_disk(full, 4 * GB, false);
    sim.run_for_millis(20);
    sim.lift(word);
    sim.run_for_millis(1000);
    assert!(sim.has_committed_all_input());
    sim.finish();
}

#[test]
fn a_worker_is_let_in_although_a_full_disk_keeps_the_cut_open() {
    let mut sim = four_workers();
    let absent = sim.primary(SINK);
    sim.pause(absent);
    sim.run_for_millis(2000);
    sim.run_until_protected();
    let workers = [0, 1, 2, 3].map(|task| sim.primary(TaskId(task)));
    let full = fill_a_disk(&mut sim);
    let overdrawn = sim.lose(move |packet| packet.from == full && is_receipt_for_pieces(packet));
    sim.run_for_millis(5000);
    let takeovers = sim.record().assignment.takeovers;

    sim.resume(absent);
    sim.run_for_millis(10_000);
    assert_eq!((sim.record().assignment.takeovers, copies_on(&sim, full)), (takeovers + 1, 0));
    sim.lift(overdrawn);
    workers.iter().for_each(|worker| sim.set_disk(*worker, 100 * GB, false));
    sim.finish();
}

#[test]
fn a_worker_whose_disk_is_stuck_is_replaced_and_given_nothing_unless_all_disks_are() {
    for (stuck, takeovers) in [(1, 1), (4, 0)] {
        let mut sim = four_workers();
        let workers = [0, 1, 2, 3].map(|task| sim.primary(TaskId(task)));
        workers[..stuck].iter().for_each(|worker| sim.jam_disk(*worker));
        sim.run_for_millis(40_000);
        assert_eq!(
            (sim.record().assignment.takeovers, copies_on(&sim, workers[0]) as u64),
            (takeovers, 2 - 2 * takeovers)
        );
        assert!(sim.is_protected());
        workers.iter().for_each(|worker| sim.set_disk(*worker, 100 * GB, false));
        sim.finish();
    }
}

#[test]
fn nobody_is_replaced_for_being_the_first_or_the_last_to_find_a_shared_disk_stuck() {
    let mut sim = four_workers();
    let workers = [0, 1, 2, 3].map(|task| sim.primary(TaskId(task)));
    for worker in workers {
        sim.jam_disk(worker);
        sim.run_for_millis(1500);
    }
    sim.run_for_millis(40_000);
    for worker in workers {
        sim.set_disk(worker, 100 * GB, false);
        sim.run_for_millis(1500);
    }
    assert_eq!(sim.record().assignment.takeovers, 0);
    sim.finish();
}

#[test]
fn a_worker_whose_stopped_disk_holds_a_task_up_is_replaced_within_a_second_and_kept_out() {
    let (mut sim, workers) = with_sound_disks(4);
    sim.set_disk_stopped(workers[0], true);
    sim.set_congested(workers[0], true);
    let stall = longest_stall_millis(&mut sim, 40_000, Sim::committed);
    assert!((300..=1000).contains(&stall), "output stood still for {stall} ms");
    assert_eq!((sim.record().assignment.takeovers, copies_on(&sim, workers[0]), sim.is_protected()), (1, 0, true));
    sim.set_disk_stopped(workers[0], false);
    sim.set_congested(workers[0], false);
    sim.finish();
}

/// The others begin their next write up to a quarter of a second later, and the held worker's is the last to end.
#[test]
fn nobody_is_replaced_for_being_the_only_one_that_a_shared_disk_holds_up() {
    for (count, millis) in [3, 4].into_iter().flat_map(|count| [2000, 5000, 15_000, 40_000].map(|it| (count, it))) {
        let (mut sim, workers) = with_sound_disks(count);
        sim.set_disk_stopped(workers[0], true);
        sim.set_congested(workers[0], true);
        sim.run_for_millis(250);
        workers[1..].iter().for_each(|worker| sim.set_disk_stopped(*worker, true));
        sim.run_for_millis(millis);
        workers[1..].iter().for_each(|worker| sim.set_disk_stopped(*worker, false));
        sim.run_for_millis(5000);
        sim.set_disk_stopped(workers[0], false);
        sim.set_congested(workers[0], false);
        sim.finish();
        assert_eq!(sim.record().assignment.takeovers, 0, "{count} workers, for {millis} ms");
    }
}

/// It loses time for one account more, as when it reads the rows that it has been waiting for.
#[test]
fn nor_for_being_slow_for_a_moment_once_that_disk_is_back() {
    let (mut sim, workers) = with_sound_disks(4);
    workers.iter().for_each(|worker| sim.set_disk_stopped(*worker, true));
    sim.set_congested(workers[0], true);
    sim.run_for_millis(5000);
    workers.iter().for_each(|worker| sim.set_disk_stopped(*worker, false));
    sim.set_congested(workers[0], false);
    sim.set_starved(workers[0], true);
    sim.run_for_millis(300);
    sim.set_starved(workers[0], false);
    sim.finish();
    assert_eq!(sim.record().assignment.takeovers, 0);
}

#[test]
fn a_stopped_disk_that_holds_a_task_up_costs_no_last_copy() {
    let (mut sim, workers) = with_sound_disks(4);
    let rebuilding = sim.hold(|packet| packet.fetches_snapshot());
    sim.crash(sim.standbys(SOURCE)[0]);
    sim.set_disk_stopped(workers[0], true);
    sim.set_congested(workers[0], true);
    sim.run_for_millis(40_000);
    assert_eq!((sim.primary(SOURCE), sim.count(Moment::Rollback)), (workers[0], 0));
    sim.set_disk_stopped(workers[0], false);
    sim.set_congested(workers[0], false);
    sim.lift(rebuilding);
    sim.finish();
}

#[test]
fn a_rollback_puts_nothing_on_a_disk_that_is_stuck() {
    let mut sim = four_workers();
    let stuck = sim.primary(SOURCE);
    sim.jam_disk(stuck);
    sim.run_for_millis(10_000);
    sim.crash_every_copy(SOURCE);
    sim.run_until(|sim| sim.record().assignment.rollbacks == 1);
    assert_eq!(copies_on(&sim, stuck), 0);
    sim.set_disk(stuck, 100 * GB, false);
    sim.finish();
}

/// The cut may free the room that the standby lacks. If it does not, another would not either.
#[test]
fn a_primary_whose_standby_lacks_room_asks_for_one_cut() {
    let (mut setup, long) = (Setup::chain(&[1], 1), std::time::Duration::from_secs(60));
    (setup.config.cut_interval, setup.config.checkpoint_interval) = (long, long);
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(2000);
    let (full, cut) = (sim.standbys(SOURCE)[0], sim.record().progress.cut);
    // No other disk has room either, so nothing is moved.
    sim.set_disk(sim.primary(SOURCE), 0, false);
    sim.set_disk(full, 0, true);
    sim.run_for_millis(500);
    let next = sim.record().progress.cut;
    assert!(next > cut && next.epoch == cut.epoch, "the last cut was {cut:?}, and is now {next:?}");
    sim.run_for_millis(2000);
    assert_eq!(sim.record().progress.cut, next);
    [sim.primary(SOURCE), full].into_iter().for_each(|worker| sim.set_disk(worker, 100 * GB, false));
    sim.finish();
}

#[test]
fn a_disk_that_stops_under_a_state_that_must_spill_costs_under_two_seconds() {
    let (mut sim, workers) = with_sound_disks(4);
    sim.set_disk_stopped(workers[0], true);
    sim.set_congested(workers[0], true);
    let stall = longest_stall_millis(&mut sim, 7000, Sim::committed);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

#[test]
fn a_worker_whose_slow_disk_holds_a_task_up_most_of_the_time_is_replaced() {
    let (mut sim, workers) = with_sound_disks(4);
    for (is_stopped, millis) in [(true, 400), (false, 100)].repeat(60) {
        sim.set_disk_stopped(workers[0], is_stopped);
        sim.set_congested(workers[0], is_stopped);
        sim.run_for_millis(millis);
    }
    let takeovers = sim.record().assignment.takeovers;
    sim.finish();
    assert!(takeovers > 0, "it still has its tasks after 30 s");
}
