//! Rule 11: a worker that returns keeps the files that it has, and fetches only the rest.

use super::*;
use std::cell::Cell;
use std::rc::Rc;
use tarn_protocol::{Member, TraceEvent};
use tarn_sim::Moment;

/// Pauses a worker until it has been replaced. No other worker gets a snapshot from then on.
fn evict_by_pause(sim: &mut Sim, worker: Node) -> BarrierId {
    let copies = sim.hold(move |packet| packet.fetches_snapshot() && packet.from != worker);
    sim.pause(worker);
    sim.run_until_next(Moment::Alarm);
    sim.run_for_millis(1500);
    copies
}

#[test]
fn a_former_primary_or_standby_returns_with_its_files_and_can_take_over() {
    for was_primary in [true, false] {
        let mut sim = Sim::protected(chain(1));
        let sleeper = if was_primary { sim.primary(MIDDLE) } else { sim.standbys(MIDDLE)[0] };
        evict_by_pause(&mut sim, sleeper);
        sim.resume(sleeper);
        sim.run_until_protected();
        assert_eq!((sim.standbys(MIDDLE), sim.count(Moment::KeptFiles)), (vec![sleeper], 1));
        sim.crash(sim.primary(MIDDLE));
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

#[test]
fn a_copy_returns_to_a_job_that_has_gone_idle() {
    let mut sim = Sim::protected(chain(1));
    let sleeper = sim.primary(MIDDLE);
    evict_by_pause(&mut sim, sleeper);
    go_idle(&mut sim);
    sim.resume(sleeper);
    sim.run_until_protected();
    sim.finish();
}

#[test]
fn a_worker_whose_files_have_all_been_merged_away_meanwhile_copies_the_task_whole_only_after_minutes() {
    for (checkpoints, expected) in [(130, (0, 1)), (700, (1, 0))] {
        let mut setup = chain(1);
        setup.config.checkpoint_interval = Duration::from_millis(200);
        let mut sim = Sim::protected(setup);
        let sleeper = sim.primary(MIDDLE);
        evict_by_pause(&mut sim, sleeper);
        (0..checkpoints).for_each(|_| sim.run_until_next(Moment::Checkpoint));
        let before = whole_copies(&sim, sleeper);
        sim.resume(sleeper);
        sim.run_until_protected();
        assert_eq!((whole_copies(&sim, sleeper) - before, sim.count(Moment::KeptFiles)), expected);
        sim.crash(sim.primary(MIDDLE));
        sim.finish();
    }
}

#[test]
fn a_standby_is_rebuilt_while_the_object_store_is_away() {
    let mut sim = Sim::protected(chain(1));
    sim.run_until_next(Moment::Checkpoint);
    let outage = sim.hold(|packet| is_for(packet, Store::Checkpoints));
    for _ in 0..2 {
        sim.crash(sim.primary(MIDDLE));
        sim.run_until_next(Moment::Takeover);
        sim.run_until_protected();
    }
    sim.lift(outage);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_ledger_write_that_was_stuck_when_a_worker_was_evicted_holds_up_none_of_its_later_ones() {
    let mut sim = Sim::protected(chain(1));
    let (sleeper, is_cut) = (sim.primary(MIDDLE), Rc::new(Cell::new(true)));
    let cut = is_cut.clone();
    sim.hold(move |packet| packet.from == sleeper && packet.appends_to_ledger() && cut.get());
    sim.run_for_millis(50);
    evict_by_pause(&mut sim, sleeper);
    is_cut.set(false);
    sim.resume(sleeper);
    sim.run_until_protected();
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(MIDDLE, TraceEvent::WentLive);
    sim.run_until_cut();
    sim.finish();
}

/// It needs a cut to start from.
#[test]
fn a_copy_that_returns_or_is_new_does_not_wait_out_the_cut_interval() {
    let mut waits = Vec::new();
    for (returns, is_idle) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut setup, long) = (packed(&[1], 1, 2), Duration::from_secs(30));
        (setup.config.cut_interval, setup.config.checkpoint_interval) = (long, long * 4);
        let mut sim = settled(setup);
        let sleeper = sim.standbys(SOURCE)[0];
        let copies = evict_by_pause(&mut sim, sleeper);
        sim.set_input_flowing(!is_idle);
        if returns {
            sim.resume(sleeper);
        } else {
            sim.lift(copies);
            sim.crash(sleeper);
            sim.lose_disk(sleeper);
            sim.restart(sleeper);
        }
        let mut wait_millis = 0;
        while !sim.is_protected() && wait_millis < 100_000 {
            sim.run_for_millis(100);
            wait_millis += 100;
        }
        waits.push(wait_millis);
        sim.run_for_millis(1000);
        let cut = sim.record().progress.cut;
        sim.run_for_millis(5000);
        assert_eq!(sim.record().progress.cut, cut, "cuts go on, though nobody needs them");
        sim.finish();
        assert_eq!(sim.count(Moment::KeptFiles), usize::from(returns));
    }
    assert!(waits.iter().all(|wait| *wait <= 3000), "protection returned after {waits:?} ms");
}

/// How many tasks a worker has had to copy whole.
fn whole_copies(sim: &Sim, worker: Node) -> usize {
    sim.traffic().whole_copies.get(&worker).copied().unwrap_or(0)
}

fn primaries(sim: &Sim) -> Vec<Node> {
    sim.record().assignment.placements().map(|(task, _)| sim.primary(task)).collect()
}

/// Pauses a worker for so long after it has been replaced, and checks that it then gets its tasks back with no whole copy.
#[track_caller]
fn pause_and_return(sim: &mut Sim, sleeper: Node, millis: u64, meanwhile: fn(&mut Sim)) {
    let (before, copies) = (primaries(sim), whole_copies(sim, sleeper));
    sim.pause(sleeper);
    sim.run_until_next(Moment::Alarm);
    sim.run_for_millis(millis);
    meanwhile(sim);
    sim.resume(sleeper);
    // It first rests for a minute.
    sim.run_for_millis(65_000);
    let assignment = &sim.record().assignment;
    let case = (assignment.tasks.len(), assignment.members.len(), sleeper, millis);
    assert_eq!(whole_copies(sim, sleeper), copies, "it copied whole tasks: {case:?}");
    assert_eq!(primaries(sim), before, "{case:?}");
}

#[test]
fn a_worker_that_returns_after_its_standbys_were_rebuilt_elsewhere_copies_no_task_whole() {
    let shapes: [(&[u32], _, _); 5] =
        [(&[2, 2, 2], 1, 3), (&[4, 4, 4], 1, 4), (&[3, 5], 1, 4), (&[8, 8], 1, 5), (&[4, 4], 2, 5)];
    for (parallelisms, tolerate, workers) in shapes {
        for (index, millis) in [1500, 10_000, 60_000].into_iter().enumerate() {
            let mut sim = settled(packed(parallelisms, tolerate, workers));
            let sleeper = sim.primary(TaskId((index as u32 + 1) % 3));
            pause_and_return(&mut sim, sleeper, millis, |sim| assert!(sim.is_protected()));
            sim.finish();
        }
    }
}

#[test]
fn so_it_is_under_another_leader_and_on_probation() {
    let mut sim = settled(packed(&[4, 4, 4], 1, 4));
    let sleeper = sim.primary(MIDDLE);
    pause_and_return(&mut sim, sleeper, 5000, |sim| sim.crash(sim.leader()));
    (0..3).for_each(|_| pause_and_return(&mut sim, sleeper, 5000, |_| ()));
    sim.finish();
}

/// Kills a worker soon after a checkpoint, and restarts it with its disk. Gives the job once it has settled, the tasks that
/// the worker had standbys of, and how many tasks it has copied whole.
fn restart_after(millis: u64) -> (Sim, Vec<TaskId>, usize) {
    let mut setup = Setup { leaves_files: true, ..packed(&[4, 4, 4], 1, 4) };
    setup.config.checkpoint_interval = Duration::from_secs(30);
    let mut sim = settled(setup);
    sim.run_until_next(Moment::Checkpoint);
    sim.run_for_millis(2000);
    let victim = sim.primary(MIDDLE);
    let covered = Vec::from_iter((0..12).map(TaskId).filter(|task| sim.standbys(*task) == [victim]));
    sim.crash(victim);
    sim.run_for_millis(millis);
    sim.restart(victim);
    sim.run_for_millis(20_000);
    assert!(primaries(&sim).contains(&Node::Worker(4)), "it was given no work");
    let copies = whole_copies(&sim, Node::Worker(4));
    (sim, covered, copies)
}

#[test]
fn a_restarted_worker_begins_its_former_standbys_from_its_disk_though_they_were_rebuilt_elsewhere() {
    let (mut sim, covered, _) = restart_after(5000);
    assert!(!covered.is_empty());
    assert_eq!(sim.count(Moment::KeptFiles), covered.len() + 3, "it had three primaries too");
    sim.finish();
}

/// After half a minute another checkpoint has completed, and after a minute two have.
#[test]
fn a_worker_that_restarts_within_minutes_copies_no_task_whole() {
    for millis in [0, 1000, 20_000, 29_000, 35_000, 60_000, 200_000] {
        let (mut sim, _, copies) = restart_after(millis);
        assert!(copies == 0, "after {millis} ms it copied {copies} tasks whole");
        sim.finish();
    }
}

#[test]
fn a_paused_worker_whose_task_has_moved_again_keeps_its_files_of_it() {
    let mut sim = settled(Setup { leaves_files: true, ..packed(&[4, 4, 4], 1, 4) });
    let sleeper = sim.primary(MIDDLE);
    let tasks_of_sleeper = |sim: &Sim| {
        let is_held = |task: &TaskId| sim.primary(*task) == sleeper || sim.standbys(*task).contains(&sleeper);
        Vec::from_iter((0..12).map(TaskId).filter(is_held))
    };
    let (before, copies) = (tasks_of_sleeper(&sim), whole_copies(&sim, sleeper));
    sim.pause(sleeper);
    sim.run_for_millis(5000);
    sim.crash(sim.primary(MIDDLE));
    sim.run_for_millis(5000);
    sim.resume(sleeper);
    sim.run_for_millis(20_000);
    let after = tasks_of_sleeper(&sim);
    let new_to_it = after.iter().filter(|task| !before.contains(task)).count();
    assert!(after.contains(&MIDDLE));
    assert_eq!(whole_copies(&sim, sleeper) - copies, new_to_it, "it had {before:?}, and has {after:?}");
    sim.finish();
}

/// The most by which two members' counts of primaries differ.
fn spread(sim: &Sim) -> usize {
    let assignment = &sim.record().assignment;
    let count = |member: &Member| assignment.tasks.iter().filter(|task| task.primary == member.id).count();
    let counts = || assignment.members.iter().map(count);
    counts().max().unwrap() - counts().min().unwrap()
}

#[test]
fn the_others_are_evened_out_once_a_worker_is_no_longer_expected_back() {
    let mut sim = settled(packed(&[8, 8], 1, 4));
    sim.crash(sim.primary(MIDDLE));
    sim.run_for_millis(60_000);
    assert!(spread(&sim) > 1, "this takeover left nothing to even out");
    sim.run_for_millis(20_000);
    assert!(spread(&sim) <= 1);
    sim.finish();
}

#[test]
fn a_worker_that_comes_in_anothers_stead_is_given_its_share_at_once() {
    let mut sim = settled(packed(&[8, 8], 1, 4));
    sim.crash(Node::Worker(3));
    sim.run_for_millis(80_000);
    sim.crash(Node::Worker(0));
    sim.run_for_millis(5000);
    sim.restart(Node::Worker(3));
    sim.run_for_millis(10_000);
    assert!(sim.record().assignment.members.len() == 3 && spread(&sim) <= 1);
    sim.finish();
}

#[test]
fn whichever_workers_go_and_return_the_job_ends_up_protected_even_and_at_rest() {
    for seed in 0..6 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (tolerate, workers) = (rng.usize(1..=2), rng.usize(5..=6));
        let mut sim = settled(Setup { leaves_files: rng.bool(), ..packed(&[5, 7], tolerate, workers) });
        for _ in 0..4 {
            let (victim, is_paused) = (sim.primary(TaskId(rng.u32(..12))), rng.bool());
            if is_paused {
                sim.pause(victim)
            } else {
                sim.crash(victim)
            }
            sim.run_for_millis(rng.u64(200..6000));
            if is_paused {
                sim.resume(victim)
            } else if rng.bool() || sim.record().assignment.members.len() < 4 {
                sim.restart(victim)
            }
            sim.run_for_millis(rng.u64(..3000));
        }
        sim.run_for_millis(90_000);
        let epoch = sim.record().assignment.epoch;
        assert!(sim.is_protected() && spread(&sim) <= 1, "seed {seed}");
        assert!(sim.record().assignment.tasks.iter().all(|it| it.standbys.len() == tolerate), "seed {seed}");
        sim.run_for_millis(30_000);
        assert_eq!(sim.record().assignment.epoch, epoch, "seed {seed}");
        sim.finish();
    }
}

#[test]
fn a_standby_that_lacks_files_protects_its_task_but_is_not_traded_with() {
    let mut sim = settled(packed(&[2, 2], 1, 2));
    let victim = sim.primary(SOURCE);
    let successor = bounce(&mut sim, victim);
    sim.set_lacking_files(Some(successor));
    sim.run_for_millis(20_000);
    assert!(sim.is_protected() && !primaries(&sim).contains(&successor));
    sim.set_lacking_files(None);
    sim.run_until(|sim| primaries(sim).contains(&successor));
    sim.finish();
}

#[test]
fn a_takeover_promotes_the_standby_that_has_all_its_files() {
    for lacking in 0..2 {
        let mut sim = Sim::protected(chain(2));
        let standbys = sim.standbys(MIDDLE);
        sim.set_lacking_files(Some(standbys[lacking]));
        sim.run_for_millis(500);
        let victim = sim.primary(MIDDLE);
        sim.crash(victim);
        sim.run_until(|sim| sim.primary(MIDDLE) != victim);
        assert_eq!(sim.primary(MIDDLE), standbys[1 - lacking]);
        sim.set_lacking_files(None);
        sim.finish();
    }
}
