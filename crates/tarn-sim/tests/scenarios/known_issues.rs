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

/// protocol-11. A consumer's successor that has missed the last ticks acknowledges less than its predecessor had, and a new leader knows
/// no frontier to tell it. The producer's replay cannot wait for one, since the frontier waits for that replay.
#[test]
#[should_panic(expected = "the replay holds")]
fn a_replay_keeps_to_its_limit_though_the_frontier_was_lost_with_the_leader() {
    const LIMIT_BYTES: usize = 1500;
    let mut setup = chain(1);
    (setup.config.cut_interval, setup.config.checkpoint_interval) = (Duration::from_secs(20), Duration::from_secs(20));
    (setup.config.limits.unconsumed_bytes, setup.config.limits.kept_bytes) = (LIMIT_BYTES, 0);
    let mut sim = Sim::protected(setup);
    let successor = sim.standbys(MIDDLE)[0];
    let leader = sim.leader();
    sim.lose(move |packet| (packet.from, packet.to) == (leader, successor));
    sim.run_for_millis(300);
    [leader, sim.primary(SOURCE), sim.primary(MIDDLE)].into_iter().for_each(|node| sim.crash(node));
    sim.run_until_task(SOURCE, Moment::Takeover);
    sim.run_until(|sim| {
        let output_bytes: usize = sim.backlogs(sim.primary(SOURCE)).map(|backlog| backlog.output_bytes).sum();
        assert!(output_bytes < LIMIT_BYTES + 200, "the replay holds {output_bytes} bytes");
        sim.is_protected()
    });
}

/// wide-46. Holding copies back shortens the longest wait after a crash, but by less than half.
#[test]
#[should_panic(expected = "with no shares")]
fn records_hardly_wait_for_new_standbys() {
    let [with, without] = background::waits_for_new_standbys(0);
    assert!(with * 2 < without, "records waited {with:?}, and {without:?} with no shares");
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

/// A seed's run changes with the protocol and the nemesis, so one that stops failing does not show that its bug is gone.
fn assert_local_seed_passes(seed: u64) {
    assert_eq!(tarn_sim::Trial { local: true, ..Default::default() }.run(seed).failure, None, "seed {seed}");
}

/// protocol-15.
#[test]
#[should_panic(expected = "holds Backlog")]
fn a_task_keeps_to_its_input_limit() {
    assert_local_seed_passes(40_077_001);
}

/// protocol-16. With a longer deadline, both end with all their output right.
#[test]
#[should_panic(expected = "the output lacks")]
fn a_rollback_to_the_very_start_is_replayed_within_the_deadline() {
    [40_175_343, 40_039_357].into_iter().for_each(assert_local_seed_passes);
}
