//! A primary and its standby trade places, so that a restarted worker gets its share back with no more copying.

use crate::*;
use tarn_protocol::{Move, TaskId};
use tarn_sim::Moment;

/// Two hosts, so nothing but a trade could move a task. Returns as the first is planned, with the task that it is for.
fn about_to_trade() -> (Sim, TaskId) {
    let mut setup = Setup::chain(&[2, 2], 1);
    (setup.hosts, setup.config.workers) = (vec![0, 1], 2);
    let mut sim = Sim::protected(setup);
    let worker = sim.primary(SOURCE);
    sim.crash(worker);
    sim.restart(worker);
    let trading = |sim: &Sim| {
        let mut placements = sim.record().assignment.placements();
        placements.find(|(_, placement)| matches!(placement.moving, Some(Move::TradeWith(_)))).map(|(task, _)| task)
    };
    sim.run_until(|sim| trading(sim).is_some());
    let task = trading(&sim).expect("it has just been seen");
    (sim, task)
}

#[test]
fn two_hosts_are_enough_to_spread_the_load_again_and_the_job_stays_protected() {
    let (mut sim, task) = about_to_trade();
    let (primary, standby) = (sim.primary(task), sim.standbys(task)[0]);
    sim.run_until(|sim| {
        assert!(sim.is_protected());
        sim.primary(task) == standby
    });
    assert_eq!(sim.standbys(task), [primary]);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_primary_that_never_heard_of_its_trade_takes_over_again_when_its_successor_dies() {
    let (mut sim, task) = about_to_trade();
    let (primary, standby) = (sim.primary(task), sim.standbys(task)[0]);
    sim.run_until(|sim| sim.primary(task) == standby);
    let deafness = sim.lose(move |packet| packet.to == primary && !packet.from.is_worker());
    sim.crash(standby);
    sim.run_until(|sim| sim.primary(task) == primary);
    sim.lift(deafness);
    sim.restart(standby);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_primary_that_stood_still_for_a_trade_goes_on_when_its_standby_dies() {
    let (mut sim, task) = about_to_trade();
    let standby = sim.standbys(task)[0];
    let outage = sim.hold(|packet| is_for(packet, Store::Control));
    sim.run_for_millis(100);
    sim.crash(standby);
    sim.lift(outage);
    sim.restart(standby);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_leader_that_loses_the_control_store_during_a_trade_holds_it_up_for_under_two_seconds() {
    let (mut sim, task) = about_to_trade();
    let (leader, standby) = (sim.leader(), sim.standbys(task)[0]);
    sim.hold(move |packet| packet.from == leader && is_for(packet, Store::Control));
    sim.run_for_millis(1500);
    assert!(sim.primary(task) == standby, "the primary still stands still");
    sim.finish();
    assert_eq!((sim.count(Moment::Eviction), sim.count(Moment::Rollback)), (0, 0));
}

#[test]
fn a_trade_whose_cut_is_slow_does_not_cost_the_leader_its_place() {
    let (mut sim, task) = about_to_trade();
    let (leader, primary) = (sim.leader(), sim.primary(task));
    sim.hold(|packet| is_for(packet, Store::Ledger));
    sim.run_for_millis(5000);
    assert_eq!((sim.leader(), sim.primary(task)), (leader, primary));
    sim.finish();
}

#[test]
fn nor_does_a_control_store_that_is_slow_for_all_during_a_trade() {
    for millis in [300, 450, 700, 1100, 2500] {
        let (mut sim, _) = about_to_trade();
        let leader = sim.leader();
        sim.hold(|packet| is_for(packet, Store::Ledger));
        for _ in 0..6 {
            let slowness = sim.hold(|packet| is_for(packet, Store::Control));
            sim.run_for_millis(millis);
            sim.lift(slowness);
            sim.run_for_millis(10);
            assert_eq!(sim.leader(), leader, "its answers took {millis} ms");
        }
        sim.finish();
    }
}

#[test]
fn a_leader_says_that_the_job_is_settled_only_once_it_has_nothing_more_to_move() {
    for (tolerate, workers) in [(1, 2), (1, 3), (1, 5), (2, 5)] {
        let mut sim = Sim::protected(packed(&[4, 4], tolerate, workers));
        // The later failures put the host on probation.
        for _ in 0..3 {
            sim.run_until(Sim::is_settled);
            let (worker, epoch) = (sim.primary(SOURCE), sim.record().assignment.epoch);
            sim.run_for_millis(10_000);
            assert_eq!((sim.record().assignment.epoch, sim.is_settled()), (epoch, true));
            sim.crash(worker);
            sim.restart(worker);
            sim.run_until(|sim| sim.record().assignment.epoch > epoch && !sim.is_settled());
            sim.run_until(|sim| sim.record().assignment.members.len() == workers);
        }
        sim.finish();
    }
}

#[test]
fn a_job_that_is_always_behind_ends_its_trades_and_still_checkpoints_and_stops() {
    let costs_permille = Vec::from_iter([600, 10, 100, 300, 100].into_iter().cycle().take(18));
    let [input_interval, upload_time] = [200, 500].map(Duration::from_millis);
    let setup = Setup { costs_permille, input_interval, upload_time, ..packed(&[6, 12], 1, 5) };
    let mut sim = settled(setup);
    sim.overload();
    let victim = sim.primary(SOURCE);
    sim.crash(victim);
    sim.run_for_millis(1500);
    sim.restart(victim);
    let handovers = [(); 4].map(|()| {
        assert!(count_within(&mut sim, Moment::Checkpoint, 25_000) > 0);
        sim.record().assignment.handovers
    });
    assert!(handovers[0] > 0 && handovers[2] == handovers[3] && sim.is_protected(), "{handovers:?}");
    operations::stop(&mut sim);
    sim.finish();
}
