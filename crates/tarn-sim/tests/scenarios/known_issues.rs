//! Bugs that are still open, and that the README lists. Each test asks for the right behaviour, at the shipped timings,
//! and is expected to fail at its last assertion. A fix takes off `should_panic`, and moves the test to where it belongs.

use super::*;

/// protocol-6. A worker that a backlog has lately left short of time gets eight more silences if it then hangs. Nothing that
/// it reports tells that from a longer stall of the kind that it has just had, after which a takeover would only add to the
/// load. Nor could anything: a disk that is slow and one that has died look the same until the first answers.
#[test]
#[should_panic(expected = "output stood still")]
fn a_hang_of_a_worker_that_a_backlog_has_left_short_of_time_costs_under_two_seconds() {
    let (mut sim, victim) = waits::short_of_time();
    sim.set_hung(victim, true);
    let stall = longest_stall_millis(&mut sim, 7000, Sim::committed);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

/// audit-53. A worker that was paused offers a copy of the cut at which it was replaced. A task's second new primary knows
/// only the checkpoints before its own takeover, and the cuts since. The worker could offer its local copy instead.
#[test]
#[should_panic(expected = "too stale")]
fn a_paused_worker_whose_task_has_moved_again_is_sent_no_snapshot_of_it() {
    let mut sim = settled(Setup { leaves_files: true, ..packed(&[4, 4, 4], 1, 4) });
    let sleeper = sim.primary(MIDDLE);
    sim.pause(sleeper);
    sim.run_for_millis(5000);
    sim.crash(sim.primary(MIDDLE));
    sim.run_for_millis(5000);
    sim.resume(sleeper);
    sim.run_for_millis(20_000);
    let copies = sim.count(tarn_protocol::Mark::TooStale);
    assert!(copies == 0, "{copies} of its copies were too stale");
}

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
