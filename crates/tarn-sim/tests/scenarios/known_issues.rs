//! The open bugs of `docs/known-issues.md`. Each test asks for the right behaviour, at the shipped timings,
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

/// waits-43. Coordinators take the lead from each other for as long as most members hear none of them, and each counts
/// afresh. No tally is kept meanwhile, since the fault may be the network's. The control store could keep the count.
#[test]
#[should_panic(expected = "held up")]
fn last_copies_are_given_up_though_most_workers_hear_no_coordinator() {
    let is_given_up = |coordinators| {
        let mut sim = Sim::protected(Setup { coordinators, ..packed(&[1, 1, 1], 0, 3) });
        let victims = [MIDDLE, SINK].map(|task| sim.primary(task));
        sim.lose(move |it| victims.contains(&it.to) && it.from.is_coordinator());
        last_resort::rolls_back(&mut sim, 10_000, |_| ())
    };
    assert!(is_given_up(1), "not even a lone coordinator gives them up");
    assert!(is_given_up(2), "the job was held up for 100 s");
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

/// audit-65. A deaf leader's ticks go on until its connections run out of room, and a spare bids at once only if every other
/// worker has missed them. So the one connection that lasts longest sets the time of the election.
#[test]
#[should_panic(expected = "output stood still")]
fn a_leaders_host_that_goes_deaf_costs_under_two_seconds_though_its_ticks_still_reach_a_worker() {
    let stall_millis = |reaches_for_millis| {
        let (mut sim, host @ [_, leader], others) = elections::sharing_hosts(1, 3);
        let listener = others[0];
        sim.lose(move |Packet { from, to, .. }| {
            host.contains(from) != host.contains(to) && (*from, *to) != (leader, listener)
        });
        sim.run_for_millis(100);
        let (stopped_at, mut stall) = (sim.committed(), 100);
        while sim.committed() == stopped_at && stall < 10_000 {
            if stall == reaches_for_millis {
                sim.lose(move |packet| (packet.from, packet.to) == (leader, listener));
            }
            sim.run_for_millis(20);
            stall += 20;
        }
        stall
    };
    assert!(stall_millis(100) <= 2000, "even a host that falls silent at once costs too much");
    // Real ones have lasted 1.5 s, but a real takeover then takes half a second more than this one.
    let stall = stall_millis(2000);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

/// wide-34. A stopped disk is believed only once other workers have had time to find theirs stopped too, and they try a
/// write only once a second. The leader could ask them to try at once, as it does for a store.
#[test]
#[should_panic(expected = "output stood still")]
fn a_disk_that_stops_under_a_state_that_must_spill_costs_under_two_seconds() {
    let (mut sim, workers) = with_sound_disks(4);
    sim.set_disk_stopped(workers[0], true);
    sim.set_congested(workers[0], true);
    let stall = longest_stall_millis(&mut sim, 7000, Sim::committed);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

/// wide-39. A worker owns up to its disk only once no write has ended for seconds, and a task's wait for the disk is not
/// lost time. So a disk that finishes a few writes now and then is never blamed, however far behind it keeps a task.
#[test]
#[should_panic(expected = "still has its tasks")]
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

/// wide-33. While input is piling up, a starved worker gets eight more silences, in case the backlog is what starves it.
/// Every tick waits for its rounds meanwhile. The excuse could be kept for workers whose tasks use much of a core.
#[test]
#[should_panic(expected = "still a member")]
fn a_worker_that_is_far_too_slow_during_a_backlog_is_evicted_within_two_seconds() {
    let is_evicted = |is_overloaded| {
        let mut sim = settled(packed(&[2, 2], 1, 4));
        if is_overloaded {
            sim.overload();
        }
        sim.run_for_millis(5000);
        sim.set_starved(sim.primary(SOURCE), true);
        count_within(&mut sim, Moment::EvictionOfLaggard, 2000) > 0
    };
    assert!(is_evicted(false), "slowness is never noticed");
    assert!(is_evicted(true), "it is still a member");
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
