//! Rollbacks whose sinks are slow to be fenced, or whose leader cannot reach a store.

use super::*;
use tarn_sim::Moment;

fn is_fence(packet: &Packet) -> bool {
    packet.from.is_coordinator() && is_for(packet, Store::Output)
}

/// A job that needs a rollback, and the barrier that holds its leaders' calls to the output store.
fn rolling_back(sinks: u32) -> (Sim, BarrierId) {
    let mut setup = Setup { hosts: (0..3).collect(), roles_apart: false, ..Setup::chain(&[sinks], 1) };
    setup.config.workers = 3;
    let mut sim = Sim::protected(setup);
    go_idle(&mut sim);
    let slowness = sim.hold(is_fence);
    sim.crash_every_copy(SOURCE);
    (sim, slowness)
}

#[test]
fn a_leader_that_takes_over_a_minute_to_fence_the_sinks_keeps_the_lead_while_it_gets_on() {
    let (mut sim, mut slowness) = rolling_back(20);
    let (before, leader) = (sim.count(Moment::TargetStored), sim.leader());
    for _ in 0..100 {
        sim.run_for_millis(4000);
        assert_eq!(sim.leader(), leader);
        sim.lift(slowness);
        // What was held arrives at once, and the calls that follow it are held again.
        sim.run_for_millis(0);
        slowness = sim.hold(is_fence);
    }
    assert!(sim.count(Moment::Rollback) > 0);
    assert!(sim.count(Moment::TargetStored) > before, "the sinks are still not fenced");
    sim.finish();
}

#[test]
fn leaders_that_fence_no_sink_in_their_time_get_longer_at_each_try() {
    let (mut sim, _) = rolling_back(1);
    let leader_after_a_second = |_| {
        sim.run_for_millis(1000);
        sim.leader()
    };
    let leaders = Vec::from_iter((0..640).map(leader_after_a_second));
    let minutes = Vec::from_iter(leaders.chunk_by(|a, b| a == b).map(|term| term.len() / 60));
    assert_eq!(minutes[..5], [1, 1, 2, 2, 4]);
    sim.finish();
}

/// The stores that a leader calls before it has fenced the sinks.
const STORES: [Store; 2] = [Store::Checkpoints, Store::Output];

type Fault = fn(&mut Sim, Box<dyn Fn(&Packet) -> bool>) -> BarrierId;
const FAULTS: [Fault; 2] = [Sim::lose, Sim::hold];

fn with_two_spares(sinks: u32) -> Sim {
    settled(Setup { coordinators: 3, ..packed(&[sinks], 1, 4) })
}

fn begin_rollback(sim: &mut Sim) {
    sim.crash_every_copy(SOURCE);
    sim.run_until_next(Moment::Rollback);
}

fn calls(caller: Node, store: Store) -> Box<dyn Fn(&Packet) -> bool> {
    Box::new(move |packet| packet.from == caller && is_for(packet, store))
}

#[test]
fn a_leader_that_alone_cannot_reach_a_store_holds_a_rollback_up_for_about_15_s() {
    for (store, fault) in STORES.into_iter().flat_map(|store| FAULTS.map(|fault| (store, fault))) {
        let mut sim = with_two_spares(2);
        let leader = sim.leader();
        // One of the spares would do no better.
        let other = (0..3).map(Node::Coordinator).find(|it| *it != leader).unwrap();
        [leader, other].into_iter().for_each(|victim| _ = fault(&mut sim, calls(victim, store)));
        begin_rollback(&mut sim);
        assert_eq!(count_within(&mut sim, Moment::TargetStored, 14_000), 0, "{store:?}");
        assert_eq!(count_within(&mut sim, Moment::TargetStored, 2000), 1, "{store:?}");
        sim.run_for_millis(30_000);
        sim.finish();
        assert_eq!((sim.count(Moment::NewLeader), sim.count(Moment::Rollback)), (1, 1), "{store:?}");
    }
}

#[test]
fn so_does_one_that_wins_the_lead_back_in_the_rollback() {
    let mut sim = settled(packed(&[2], 1, 4));
    let victim = sim.leader();
    sim.lose(calls(victim, Store::Checkpoints));
    sim.run_until_next(Moment::NewLeader);
    sim.run_for_millis(5000);
    let successor = sim.leader();
    sim.hold(calls(successor, Store::Output));
    begin_rollback(&mut sim);
    sim.crash(successor);
    sim.run_until(|sim| sim.leader() == victim);
    sim.restart(successor);
    assert_eq!(count_within(&mut sim, Moment::TargetStored, 17_000), 1);
    sim.finish();
}

/// Until the limit on fencing, which comes after a minute.
#[test]
fn a_store_that_is_away_for_every_coordinator_changes_no_leader_of_a_rollback() {
    for (store, fault) in STORES.into_iter().flat_map(|store| FAULTS.map(|fault| (store, fault))) {
        let mut sim = with_two_spares(2);
        let outage = fault(&mut sim, Box::new(move |packet| packet.from.is_coordinator() && is_for(packet, store)));
        begin_rollback(&mut sim);
        sim.run_for_millis(50_000);
        // The leader is the last to find it again.
        let leader = sim.leader();
        fault(&mut sim, calls(leader, store));
        sim.lift(outage);
        assert_eq!(count_within(&mut sim, Moment::TargetStored, 5000), 0);
        sim.finish();
        assert_eq!(sim.count(Moment::NewLeader), 0, "{store:?}");
    }
}

#[test]
fn nor_does_a_slow_sink_while_the_stores_answer_the_leader_or_no_spare_can_ask_it() {
    for are_apart in [false, true] {
        let mut sim = with_two_spares(1);
        sim.hold(|packet| is_fence(packet) && !packet.compares_stores());
        sim.lose(move |packet| are_apart && packet.from.is_coordinator() && packet.to.is_coordinator());
        begin_rollback(&mut sim);
        assert_eq!(count_within(&mut sim, Moment::NewLeader, 55_000), 0);
        sim.finish();
    }
}

#[test]
fn a_leader_that_fences_sinks_keeps_the_lead_though_its_greetings_go_unanswered() {
    let (mut sim, is_slow) = (with_two_spares(20), |packet: &Packet| is_fence(packet) && !packet.compares_stores());
    let leader = sim.leader();
    sim.hold(move |packet| packet.from == leader && packet.compares_stores());
    let mut slowness = sim.hold(is_slow);
    begin_rollback(&mut sim);
    while sim.record().progress.target.is_none() {
        sim.run_for_millis(4000);
        assert_eq!(sim.leader(), leader);
        sim.lift(slowness);
        sim.run_for_millis(0);
        slowness = sim.hold(is_slow);
    }
    sim.finish();
}

#[test]
fn spares_wait_longer_at_each_try_if_whoever_leads_is_answered_last() {
    let mut sim = settled(packed(&[1], 1, 4));
    sim.hold(|packet| is_fence(packet) && !packet.compares_stores());
    begin_rollback(&mut sim);
    let terms_seconds = [(); 4].map(|()| {
        let leader = sim.leader();
        let slowness = sim.hold(move |packet| packet.from == leader && packet.compares_stores());
        let has_ended = |_: &u64| count_within(&mut sim, Moment::NewLeader, 1000) > 0;
        let seconds = (0..60).find(has_ended).unwrap();
        sim.lift(slowness);
        seconds.next_multiple_of(5)
    });
    assert_eq!(terms_seconds, [15, 15, 25, 25]);
    sim.finish();
}
