//! Rule 9: a rollback restores from workers' own disks what they have.

use super::*;
use tarn_protocol::TraceEvent;
use tarn_sim::Moment;

const TASKS: [TaskId; 3] = [SOURCE, MIDDLE, SINK];

/// One in which every copy of every task has the last checkpoint.
fn checkpointed() -> Sim {
    let mut sim = Sim::protected(Setup { leaves_files: true, ..chain(1) });
    (0..2).for_each(|_| sim.run_until_next(Moment::Checkpoint));
    sim
}

fn names_of_copies(sim: &Sim, task: TaskId) -> Vec<String> {
    let assignment = &sim.record().assignment;
    assignment.tasks[task.index()].workers().map(|worker| assignment.member(worker).unwrap().name.clone()).collect()
}

#[test]
fn after_every_worker_has_restarted_each_copy_is_where_it_was_and_keeps_its_files() {
    let mut sim = checkpointed();
    let before = TASKS.map(|task| names_of_copies(&sim, task));
    let mut workers: Vec<Node> = sim.living().into_iter().filter(|node| node.is_worker()).collect();
    // Those that have the sink boot last.
    workers.sort_by_key(|worker| (sim.standbys(SINK).contains(worker), sim.primary(SINK) == *worker));
    workers.iter().for_each(|worker| sim.crash(*worker));
    for worker in workers {
        sim.run_for_millis(400);
        sim.restart(worker);
    }
    sim.run_until(|sim| sim.count(Moment::Rollback) > 0);
    sim.run_until_protected();
    assert_eq!(TASKS.map(|task| names_of_copies(&sim, task)), before);
    assert_eq!((sim.count(Moment::RestoredLocally), sim.count(Moment::KeptFiles)), (3, 3));
    sim.crash(sim.primary(MIDDLE));
    sim.finish();
}

#[test]
fn a_start_waits_for_as_long_as_more_workers_keep_coming() {
    let mut sim = Sim::protected(Setup { leaves_files: true, ..packed(&[6, 6], 1, 6) });
    (0..2).for_each(|_| sim.run_until_next(Moment::Checkpoint));
    let all = workers(&sim);
    all.iter().for_each(|worker| sim.crash(*worker));
    for worker in all {
        sim.run_for_millis(300);
        sim.restart(worker);
    }
    sim.run_until(|sim| sim.count(Moment::Rollback) > 0);
    assert_eq!(sim.record().assignment.members.len(), 6);
    sim.finish();
}

#[test]
fn only_a_task_that_has_lost_every_disk_is_downloaded() {
    let mut sim = checkpointed();
    let heir = sim.standbys(SINK)[0];
    sim.crash(sim.primary(SINK));
    sim.crash_every_copy(MIDDLE);
    sim.run_until_next(Moment::Rollback);
    assert_eq!(sim.primary(SINK), heir);
    sim.run_until_task(MIDDLE, TraceEvent::WentLive);
    assert_eq!(sim.count(Moment::RestoredLocally), 2);
    sim.finish();
}

#[test]
fn a_second_rollback_leaves_a_task_where_it_is_being_downloaded() {
    let mut sim = checkpointed();
    let former = sim.primary(SOURCE);
    [SOURCE, MIDDLE].into_iter().for_each(|task| sim.crash_every_copy(task));
    let downloads = sim.hold(|packet| packet.from.is_worker() && is_for(packet, Store::Checkpoints));
    sim.run_until_next(Moment::TargetStored);
    let downloader = sim.primary(MIDDLE);
    // This one would otherwise be the first choice.
    sim.lose_disk(former);
    sim.restart(former);
    // Only a task's third loss in one restore rolls the whole job back.
    for moment in [Moment::RestoredAgain, Moment::RestoredAgain, Moment::RollbackOfRollback] {
        sim.crash(sim.primary(SINK));
        sim.run_until_next(moment);
    }
    assert_eq!(sim.primary(MIDDLE), downloader);
    sim.lift(downloads);
    sim.finish();
}

#[test]
fn a_standby_that_has_restarted_returns_from_its_checkpoint() {
    let mut sim = checkpointed();
    let standby = sim.standbys(MIDDLE)[0];
    sim.crash(standby);
    sim.restart(standby);
    sim.run_until_task(MIDDLE, Moment::KeptFiles);
    sim.run_until_protected();
    sim.crash(sim.primary(MIDDLE));
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_standby_that_never_gets_a_checkpoints_files_holds_nothing_up_and_can_take_over() {
    let mut sim = checkpointed();
    let following = sim.hold(Packet::follows_files);
    (0..3).for_each(|_| sim.run_until_next(Moment::Checkpoint));
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_next(Moment::Checkpoint);
    assert_eq!(sim.count(Moment::Rollback), 0);
    sim.lift(following);
    sim.crash_every_copy(MIDDLE);
    sim.finish();
}

#[test]
fn a_rollback_puts_a_task_beside_its_older_files_if_no_disk_has_the_checkpoint() {
    let mut sim = checkpointed();
    let (heir, following) = (sim.standbys(SINK)[0], sim.hold(Packet::follows_files));
    (0..2).for_each(|_| sim.run_until_next(Moment::Checkpoint));
    sim.crash(sim.primary(SINK));
    sim.crash_every_copy(MIDDLE);
    sim.run_until_next(Moment::Rollback);
    assert_eq!(sim.primary(SINK), heir);
    sim.lift(following);
    sim.finish();
}
