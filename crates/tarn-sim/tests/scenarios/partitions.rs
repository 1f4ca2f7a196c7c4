//! A sink that writes without transactions, to partitions that advance alone.

use super::*;
use tarn_protocol::coordinator::Ending;
use tarn_protocol::{JobPhase, TraceEvent};
use tarn_sim::{Fencing, Moment};

/// The sink has two keys, and so writes two partitions.
fn start() -> Sim {
    let mut sim = Sim::protected(Setup { fencing: Fencing::EachPartition, ..chain(1) });
    sim.run_for_millis(200);
    sim
}

/// Has partition 0 take no batches from the sink's present worker, until the other is well ahead.
fn leave_a_partition_behind(sim: &mut Sim) -> BarrierId {
    let sink = sim.primary(SINK);
    let stall =
        sim.hold(move |packet| packet.from == sink && packet.committer().is_some() && packet.partition() == Some(0));
    sim.run_until_next(Moment::CommitPartial);
    let before = sim.committed();
    sim.run_until(|sim| sim.committed() > before + 1);
    stall
}

#[test]
fn a_partition_that_stalls_holds_up_no_other() {
    let mut sim = start();
    leave_a_partition_behind(&mut sim);
    let before = sim.committed();
    sim.run_until(|sim| sim.committed() > before + 5);
    sim.finish();
}

#[test]
fn a_successor_writes_only_what_each_partition_lacks_and_a_late_batch_is_refused() {
    let mut sim = start();
    let stall = leave_a_partition_behind(&mut sim);
    sim.crash(sim.primary(SINK));
    sim.run_until_task(SINK, Moment::MessageSkipped);
    sim.lift(stall);
    sim.run_until_task(SINK, Moment::BatchTripped);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_late_batch_is_refused_by_a_partition_that_has_forgotten_its_fence() {
    let mut sim = start();
    let stall = leave_a_partition_behind(&mut sim);
    sim.crash(sim.primary(SINK));
    sim.run_until_task(SINK, Moment::MessageSkipped);
    sim.run_for_millis(200);
    while !sim.forget_fence(SINK, 0) {
        sim.run_for_millis(1);
    }
    sim.lift(stall);
    sim.finish();
    assert_eq!((sim.count(Moment::BatchTripped), sim.count(Moment::Rollback)), (1, 0));
}

#[test]
fn a_rollback_replays_through_a_commit_that_only_one_partition_has() {
    let mut sim = start();
    leave_a_partition_behind(&mut sim);
    sim.crash_every_copy(SINK);
    sim.run_until_next(Moment::Rollback);
    sim.run_until_task(SINK, TraceEvent::FirstCommit);
    sim.finish();
}

#[test]
fn a_job_does_not_stop_while_a_partition_lacks_its_messages() {
    let mut sim = start();
    let stall = leave_a_partition_behind(&mut sim);
    sim.end(Ending::Stop);
    sim.run_for_millis(400);
    assert_eq!(sim.record().progress.phase, JobPhase::Stopping);
    sim.lift(stall);
    sim.run_until(|sim| sim.record().progress.phase == JobPhase::Stopped);
    sim.deploy(1);
    sim.finish();
}

#[test]
fn a_successor_writes_again_what_the_store_has_lost_since_the_last_bookmark() {
    let mut sim = start();
    let sink = sim.primary(SINK);
    let bookmarks =
        sim.hold(move |packet| packet.from == sink && packet.committer().is_some() && packet.partition().is_none());
    sim.run_for_millis(400);
    sim.crash(sink);
    assert!(sim.lose_batches_since_bookmark(SINK) > 0);
    sim.lift(bookmarks);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}
