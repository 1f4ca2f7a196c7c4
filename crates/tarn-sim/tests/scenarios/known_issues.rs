//! Bugs that are still open, and that the README lists. Each test asks for the right behaviour, at the shipped timings,
//! and is expected to fail at its last assertion. A fix takes off `should_panic`, and moves the test to where it belongs.

use super::*;

/// protocol-6. A worker that a backlog has lately left short of time gets eight more silences if it then hangs. Nothing that
/// it reports tells that from a longer stall of the kind that it has just had, after which a takeover would only add to the
/// load. Its heartbeats could say what its event loop is waiting for.
#[test]
#[should_panic(expected = "output stood still")]
fn a_hang_of_a_worker_that_a_backlog_has_left_short_of_time_costs_under_two_seconds() {
    let (mut sim, victim) = waits::short_of_time();
    sim.set_hung(victim, true);
    let stall = longest_stall_millis(&mut sim, 7000, Sim::committed);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

/// audit-53. A worker that has restarted has only its local copies of the last checkpoint. The primaries that replaced its
/// own know the changed keys only from the takeover on, so they send snapshots. Each state does keep the keys that have
/// changed since that checkpoint, for its chains (`key_log.rs`), and a primary could fall back on those.
#[test]
#[should_panic(expected = "snapshots")]
fn a_worker_that_restarts_at_once_is_sent_no_snapshot() {
    let (_, _, fetches) = returning::restart_after(1000);
    assert!(fetches == 0, "it fetched {fetches} snapshots");
}

/// waits-43. Only a leader counts the 60 silences for which a last copy must be deaf to it, and only a coordinator that has
/// lived through them counts a broken link's. The worker could keep a tally of both, as it does for a store.
#[test]
#[should_panic(expected = "held up")]
fn a_last_copy_that_has_lost_its_peers_or_the_ticks_is_given_up_though_no_coordinator_lives_for_long() {
    let deafen = |sim: &mut Sim, victim| _ = sim.lose(move |it| it.to == victim && it.from.is_coordinator());
    let outcomes = [cut_from_workers, deafen].map(|strike| {
        let mut sim = Sim::protected(chain(0));
        let victim = sim.primary(SINK);
        strike(&mut sim, victim);
        last_resort::rolls_back(&mut sim, 10_000, last_resort::replace_leader)
    });
    assert!(outcomes == [true; 2], "the job was held up for 100 s: {outcomes:?}");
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
