//! A worker that holds the job up with a task's last copy is given up in the end, whatever befalls the leaders meanwhile.

use super::*;

fn cut_from(sim: &mut Sim, victim: Node, store: Store) -> BarrierId {
    sim.lose(move |packet| packet.from == victim && is_for(packet, store))
}

fn stall_leader(sim: &mut Sim, millis: u64) {
    let leader = sim.leader();
    sim.pause(leader);
    sim.run_for_millis(millis);
    sim.resume(leader);
}

pub fn replace_leader(sim: &mut Sim) {
    let leader = sim.leader();
    sim.crash(leader);
    sim.restart(leader);
}

/// Whether the job rolls back within 100 s of running, if something happens to it at this interval.
pub fn rolls_back(sim: &mut Sim, interval_millis: u64, upset: impl Fn(&mut Sim)) -> bool {
    (0..100_000 / interval_millis).any(|_| {
        sim.run_for_millis(interval_millis);
        upset(sim);
        sim.count(Moment::Rollback) > 0
    })
}

#[test]
fn a_last_copy_that_has_lost_a_store_is_given_up_though_the_leader_stalls_now_and_then() {
    for store in [Store::Checkpoints, Store::Ledger] {
        for (interval_millis, stall_millis) in [(20_000, 0), (20_000, 600), (20_000, 3000), (3000, 600)] {
            let mut sim = Sim::protected(chain(0));
            let victim = sim.primary(SINK);
            cut_from(&mut sim, victim, store);
            let is_given_up = rolls_back(&mut sim, interval_millis, |sim| stall_leader(sim, stall_millis));
            assert!(is_given_up, "{store:?}, with a stall of {stall_millis} ms after every {interval_millis}");
            assert_ne!(sim.primary(SINK), victim);
            sim.finish();
        }
    }
}

#[test]
fn so_it_is_though_no_coordinator_lives_for_long() {
    let mut sim = Sim::protected(chain(0));
    let victim = sim.primary(SINK);
    cut_from(&mut sim, victim, Store::Checkpoints);
    assert!(rolls_back(&mut sim, 5000, replace_leader));
    sim.finish();
}

#[test]
fn so_is_one_that_has_lost_its_peers_or_the_leaders_ticks() {
    let deafen = |sim: &mut Sim, victim| _ = sim.lose(move |it| it.to == victim && it.from.is_coordinator());
    for strike in [cut_from_workers, deafen] {
        let mut sim = Sim::protected(Setup { coordinators: 1, ..chain(0) });
        let victim = sim.primary(SINK);
        strike(&mut sim, victim);
        assert!(rolls_back(&mut sim, 20_000, |sim| stall_leader(sim, 600)));
        sim.finish();
    }
}

#[test]
fn the_time_for_which_all_have_missed_a_store_does_not_count_against_the_last_to_find_it() {
    let mut sim = settled(chain(0));
    let victim = sim.primary(SINK);
    cut_from(&mut sim, victim, Store::Checkpoints);
    let outage = sim.lose(|packet| is_for(packet, Store::Checkpoints));
    sim.run_for_millis(100_000);
    sim.lift(outage);
    replace_leader(&mut sim);
    sim.run_for_millis(30_000);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn nor_does_the_time_before_a_store_last_answered() {
    let mut sim = settled(chain(0));
    let victim = sim.primary(SINK);
    for _ in 0..4 {
        let cut = cut_from(&mut sim, victim, Store::Checkpoints);
        sim.run_for_millis(30_000);
        sim.lift(cut);
        sim.run_for_millis(3000);
    }
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn nor_does_an_outage_of_the_leader_count_against_the_last_link_to_heal() {
    let mut sim = settled(Setup { coordinators: 1, ..chain(0) });
    let victim = sim.primary(SINK);
    cut_from_workers(&mut sim, victim);
    sim.run_for_millis(5000);
    stall_leader(&mut sim, 60_000);
    sim.run_for_millis(10_000);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

/// Runs until the victim's tally is a few seconds short of the last resort. The stalls keep the leader's own count back.
fn nearly_given_up(store: Store) -> (Sim, BarrierId) {
    let mut sim = settled(chain(0));
    let victim = sim.primary(SINK);
    let cut = cut_from(&mut sim, victim, store);
    for _ in 0..2 {
        sim.run_for_millis(20_000);
        stall_leader(&mut sim, 600);
    }
    (sim, cut)
}

#[test]
fn the_last_to_find_a_store_again_has_its_ten_seconds_whatever_its_tally() {
    for store in [Store::Ledger, Store::Checkpoints] {
        let (mut sim, cut) = nearly_given_up(store);
        let outage = sim.lose(move |packet| is_for(packet, store));
        sim.run_for_millis(30_000);
        assert_eq!(sim.count(Moment::Rollback), 0, "{store:?}");
        sim.lift(outage);
        sim.run_for_millis(9000);
        sim.lift(cut);
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0, "{store:?}");
    }
}

#[test]
fn a_store_that_comes_and_goes_costs_no_last_copy_that_is_slow_to_find_it() {
    for store in [Store::Ledger, Store::Checkpoints] {
        let mut sim = settled(chain(0));
        let victim = sim.primary(SINK);
        cut_from(&mut sim, victim, store);
        for _ in 0..20 {
            let outage = sim.lose(move |packet| is_for(packet, store));
            sim.run_for_millis(8000);
            sim.lift(outage);
            sim.run_for_millis(4000);
        }
        assert_eq!(sim.count(Moment::Rollback), 0, "{store:?}");
        // Once the store stays, the worker has no excuse.
        assert_eq!(count_within(&mut sim, Moment::Rollback, 45_000), 1, "{store:?}");
        sim.finish();
    }
}

#[test]
fn a_worker_that_has_standbys_is_replaced_too_however_often_the_leader_stalls() {
    for store in [Store::Ledger, Store::Checkpoints] {
        let mut sim = settled(chain(1));
        let victim = sim.primary(SINK);
        cut_from(&mut sim, victim, store);
        for _ in 0..30 {
            stall_leader(&mut sim, 600);
            sim.run_for_millis(2500);
        }
        assert_ne!(sim.primary(SINK), victim, "{store:?}");
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0, "{store:?}");
    }
}

/// Each coordinator takes the lead once, and the last keeps it and counts.
#[test]
fn last_copies_are_given_up_though_most_workers_hear_no_coordinator() {
    let is_given_up = |coordinators| {
        let mut sim = Sim::protected(Setup { coordinators, ..packed(&[1, 1, 1], 0, 3) });
        let victims = [MIDDLE, SINK].map(|task| sim.primary(task));
        sim.lose(move |it| victims.contains(&it.to) && it.from.is_coordinator());
        rolls_back(&mut sim, 10_000, |_| ())
    };
    assert!(is_given_up(1), "not even a lone coordinator gives them up");
    assert!(is_given_up(2), "the job was held up for 100 s");
}
