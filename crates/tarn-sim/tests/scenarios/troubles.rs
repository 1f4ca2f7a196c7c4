//! The wait for a last copy that has lost its peers or the ticks outlasts the leaders, but no outage, and no end of the fault.

use super::last_resort::{replace_leader, rolls_back};
use super::*;

type Strike = fn(&mut Sim, Node) -> BarrierId;
type Upset = fn(&mut Sim);

const CUT: Strike = |sim, victim| {
    sim.lose(move |&Packet { from, to, .. }| from.is_worker() && to.is_worker() && [from, to].contains(&victim))
};
const DEAFEN: Strike = |sim, victim| sim.lose(move |it| it.to == victim && it.from.is_coordinator());
const STRIKES: [(&str, Strike); 2] = [("cut off", CUT), ("deaf", DEAFEN)];
/// At a tally of 74 s a leader no longer waits. So many leaders of three seconds, and one of less, stay just below that.
const BRIEF_LEADERS_MAX: usize = 24;

fn coordinators(sim: &Sim) -> Vec<Node> {
    sim.living().into_iter().filter(|node| node.is_coordinator()).collect()
}

fn restart_coordinators_after(sim: &mut Sim, millis: u64) {
    let all = coordinators(sim);
    all.iter().for_each(|node| sim.crash(*node));
    sim.run_for_millis(millis);
    all.iter().for_each(|node| sim.restart(*node));
}

fn run_under_leaders(sim: &mut Sim, count: usize, millis_each: u64) {
    for _ in 0..count {
        sim.run_for_millis(millis_each);
        replace_leader(sim);
    }
}

#[test]
fn a_last_copy_that_has_lost_its_peers_or_the_ticks_is_given_up_though_no_coordinator_lives_for_long() {
    let upsets: [Upset; 2] = [replace_leader, |sim| restart_coordinators_after(sim, 0)];
    for (fault, strike) in STRIKES {
        for (index, upset) in upsets.into_iter().enumerate() {
            for interval_millis in [20_000, 10_000, 6000] {
                let mut sim = Sim::protected(chain(0));
                let victim = sim.primary(SINK);
                strike(&mut sim, victim);
                let is_given_up = rolls_back(&mut sim, interval_millis, upset);
                assert!(is_given_up, "{fault}, with upset {index} after every {interval_millis} ms");
                sim.finish();
            }
        }
    }
}

#[test]
fn so_is_one_that_hangs_while_its_peers_wait_for_it() {
    let mut sim = settled(chain(0));
    let victim = sim.primary(MIDDLE);
    sim.set_hung(victim, true);
    assert!(rolls_back(&mut sim, 10_000, replace_leader));
    sim.set_hung(victim, false);
    sim.finish();
}

/// Each lasts a minute, and a new leader follows it.
const OUTAGES: [(&str, Upset); 6] = [
    ("dead coordinators", |sim| restart_coordinators_after(sim, 60_000)),
    ("paused coordinators", |sim| {
        let all = coordinators(sim);
        all.iter().for_each(|node| sim.pause(*node));
        sim.run_for_millis(60_000);
        all.iter().for_each(|node| sim.resume(*node));
        sim.run_for_millis(300);
        replace_leader(sim);
    }),
    ("no control store", |sim| {
        let outage = sim.lose(|packet| is_for(packet, Store::Control));
        restart_coordinators_after(sim, 0);
        sim.run_for_millis(60_000);
        sim.lift(outage);
    }),
    ("lost packets", |sim| lift_after_a_minute(sim, |sim| sim.lose(|_| true))),
    ("late packets", |sim| lift_after_a_minute(sim, |sim| sim.hold(|_| true))),
    ("late orders", |sim| lift_after_a_minute(sim, |sim| sim.hold(|packet| packet.from.is_coordinator()))),
];

fn lift_after_a_minute(sim: &mut Sim, raise: fn(&mut Sim) -> BarrierId) {
    let outage = raise(sim);
    sim.run_for_millis(60_000);
    sim.lift(outage);
    sim.run_for_millis(300);
    replace_leader(sim);
}

#[test]
fn the_last_to_recover_from_an_outage_has_its_half_minute_whatever_the_tallies_were() {
    for (fault, strike) in STRIKES {
        for (outage, pass_outage) in OUTAGES {
            for earlier_leaders in [0, 4] {
                let mut sim = settled(chain(0));
                let victim = sim.primary(SINK);
                let barrier = strike(&mut sim, victim);
                run_under_leaders(&mut sim, earlier_leaders, 10_000);
                sim.run_for_millis(3000 * earlier_leaders.min(1) as u64);
                pass_outage(&mut sim);
                sim.run_for_millis(27_000);
                sim.lift(barrier);
                sim.finish();
                assert_eq!(sim.count(Moment::Rollback), 0, "{fault} under {earlier_leaders} leaders, then {outage}");
            }
        }
    }
}

#[test]
fn a_fault_that_ends_takes_its_tally_with_it() {
    for (fault, strike) in STRIKES {
        // It ends for a moment under one leader, or as the next takes over.
        for is_leader_new in [false, true] {
            let mut sim = settled(chain(0));
            let victim = sim.primary(SINK);
            for _ in 0..4 {
                let barrier = strike(&mut sim, victim);
                run_under_leaders(&mut sim, 3, 7000);
                sim.run_for_millis(if is_leader_new { 0 } else { 7000 });
                sim.lift(barrier);
                sim.run_for_millis(if is_leader_new { 1000 } else { 400 });
            }
            sim.finish();
            assert_eq!(sim.count(Moment::Rollback), 0, "{fault}, {is_leader_new}");
        }
    }
}

#[test]
fn a_worker_that_is_slow_to_hear_each_new_leader_keeps_its_last_copy() {
    let mut sim = settled(chain(0));
    let victim = sim.primary(SINK);
    for _ in 0..30 {
        let barrier = DEAFEN(&mut sim, victim);
        replace_leader(&mut sim);
        sim.run_for_millis(6000);
        sim.lift(barrier);
        sim.run_for_millis(200);
    }
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn no_tally_is_kept_while_most_workers_are_deaf() {
    let mut sim = settled(Setup { coordinators: 1, ..chain(0) });
    let victim = sim.primary(SINK);
    let (barrier, spared) = (DEAFEN(&mut sim, victim), sim.primary(SOURCE));
    let outage = sim.lose(move |it| it.from.is_coordinator() && it.to.is_worker() && it.to != spared);
    run_under_leaders(&mut sim, 6, 20_000);
    sim.lift(outage);
    sim.run_for_millis(27_000);
    sim.lift(barrier);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn whatever_the_tallies_a_new_leader_waits_as_long_as_for_a_silent_worker() {
    for (fault, strike) in STRIKES {
        for (leaders, rollbacks) in [(20, 0), (BRIEF_LEADERS_MAX, 0), (40, 1)] {
            let mut sim = settled(chain(0));
            let victim = sim.primary(SINK);
            let barrier = strike(&mut sim, victim);
            run_under_leaders(&mut sim, leaders, 3000);
            sim.run_for_millis(2500);
            sim.lift(barrier);
            sim.finish();
            assert_eq!(sim.count(Moment::Rollback), rollbacks, "{fault} under {leaders} leaders");
        }
    }
}

/// The story above and those of `relapsed` would pass idly if twenty such leaders left a tally short of its limit.
#[test]
fn twenty_brief_leaders_leave_a_tally_that_the_next_acts_on() {
    for (fault, strike) in STRIKES {
        let mut sim = settled(chain(0));
        let victim = sim.primary(SINK);
        strike(&mut sim, victim);
        run_under_leaders(&mut sim, 20, 3000);
        assert_eq!(sim.count(Moment::Rollback), 0, "{fault}");
        assert_eq!(count_within(&mut sim, Moment::Rollback, 6000), 1, "{fault}");
        sim.finish();
    }
}

/// A fault outlasts leaders that are too brief to act on its tallies. It ends, unknown to some workers, and begins again.
fn relapsed(strike: Strike, is_left_out: fn(Node, Node) -> bool) -> (Sim, BarrierId) {
    let mut sim = settled(chain(0));
    let (victim, witness) = (sim.primary(SINK), sim.primary(SOURCE));
    let barrier = strike(&mut sim, victim);
    run_under_leaders(&mut sim, BRIEF_LEADERS_MAX, 3000);
    sim.run_for_millis(2000);
    let gap = sim.lose(move |it| matches!(it.order(), Some(Order::Troubles(..))) && is_left_out(it.to, witness));
    sim.lift(barrier);
    sim.run_for_millis(3000);
    let barrier = strike(&mut sim, victim);
    sim.run_for_millis(3000);
    sim.lift(gap);
    assert_eq!(sim.count(Moment::Rollback), 0);
    (sim, barrier)
}

#[test]
fn a_leader_that_saw_a_fault_begin_heeds_no_older_tally() {
    for (fault, strike) in STRIKES {
        let (mut sim, barrier) = relapsed(strike, |_, _| true);
        sim.run_for_millis(20_000);
        sim.lift(barrier);
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0, "{fault}");
    }
}

#[test]
fn nor_does_the_next_leader_heed_one_worker_that_missed_the_end_of_an_earlier_fault() {
    for (fault, strike) in STRIKES {
        let (mut sim, barrier) = relapsed(strike, |worker, witness| worker == witness);
        replace_leader(&mut sim);
        sim.run_for_millis(20_000);
        sim.lift(barrier);
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0, "{fault}");
    }
}

/// Without the control store, the leader cannot replace the silent worker. Its last complaint says nothing of that time.
#[test]
fn the_time_for_which_a_worker_is_not_heard_does_not_count_against_it() {
    for (fault, strike) in STRIKES {
        let mut sim = settled(Setup { coordinators: 1, ..chain(0) });
        let victim = sim.primary(SINK);
        let barrier = strike(&mut sim, victim);
        run_under_leaders(&mut sim, 1, 3000);
        sim.run_for_millis(5000);
        let outage = sim.hold(|packet| is_for(packet, Store::Control));
        sim.run_for_millis(1000);
        let muted = sim.lose(move |it| it.from == victim && it.to.is_coordinator());
        sim.run_for_millis(60_000);
        sim.lift(muted);
        sim.run_for_millis(1000);
        sim.lift(outage);
        sim.run_for_millis(20_000);
        sim.lift(barrier);
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0, "{fault}");
    }
}

#[test]
fn a_job_of_two_workers_gives_up_a_last_copy_only_for_a_fault_that_lasts() {
    for (fault, strike) in STRIKES {
        let mut sim = settled(packed(&[1, 1, 1], 0, 2));
        let victim = sim.primary(SINK);
        for _ in 0..3 {
            let barrier = strike(&mut sim, victim);
            run_under_leaders(&mut sim, 4, 7000);
            sim.lift(barrier);
            sim.run_for_millis(2000);
        }
        assert_eq!(sim.count(Moment::Rollback), 0, "{fault}");
        strike(&mut sim, victim);
        assert!(rolls_back(&mut sim, 10_000, replace_leader), "{fault}");
        sim.finish();
    }
}

#[test]
fn workers_keep_only_a_few_tallies_however_many_last_copies_are_deaf() {
    let mut sim = settled(packed(&[12, 12], 0, 24));
    let victims = Vec::from_iter((0..11).map(|task| sim.primary(TaskId(task))));
    victims.iter().for_each(|victim| _ = DEAFEN(&mut sim, *victim));
    sim.lose(|packet| {
        let Some(Order::Troubles(_, standing)) = packet.order() else { return false };
        assert!(standing.len() <= 4, "every worker is told of {} troubles", standing.len());
        false
    });
    assert!(rolls_back(&mut sim, 10_000, replace_leader));
    run_under_leaders(&mut sim, 2, 10_000);
    assert!((0..24).all(|task| !victims.contains(&sim.primary(TaskId(task)))));
    sim.finish();
}

#[test]
fn last_copies_that_lose_their_peers_and_then_the_ticks_are_given_up_however_many_links_are_counted() {
    for count in [4, 5] {
        let mut sim = settled(packed(&[12, 12], 0, 24));
        let victims = Vec::from_iter((12..12 + count).map(|task| sim.primary(TaskId(task))));
        victims.iter().for_each(|victim| _ = CUT(&mut sim, *victim));
        sim.run_for_millis(9000);
        victims.iter().for_each(|victim| _ = DEAFEN(&mut sim, *victim));
        assert!(rolls_back(&mut sim, 10_000, replace_leader), "{count} of them");
        sim.finish();
    }
}

#[test]
fn a_last_copy_that_is_cut_off_is_given_up_though_the_leader_changes_every_two_seconds() {
    for (fault, strike) in STRIKES {
        for interval_millis in [2000, 3000] {
            let mut sim = Sim::protected(chain(0));
            let victim = sim.primary(SINK);
            strike(&mut sim, victim);
            assert!(rolls_back(&mut sim, interval_millis, replace_leader), "{fault}, every {interval_millis} ms");
            sim.finish();
        }
    }
}

/// protocol-14.
#[test]
fn a_last_copy_that_is_cut_off_before_it_has_a_standby_stalls_no_job_for_good() {
    for (seed, (tolerate, count)) in (0..24).zip([(2, 3), (1, 3), (2, 4), (1, 4)].into_iter().cycle()) {
        let mut sim = Sim::new(Setup { seed, ..packed(&[1, 2], tolerate, count) });
        sim.run_until_next(Moment::TargetStored);
        sim.run_for_millis(50);
        let victim = sim.primary(SOURCE);
        CUT(&mut sim, victim);
        sim.run_for_millis(1000);
        let committed = sim.committed();
        sim.run_for_millis(80_000);
        assert!(sim.committed() > committed, "the job stands still with seed {seed}");
        sim.finish();
    }
}

/// They showed protocol-14. Their runs change with the protocol, so the story above holds the case itself.
#[test]
fn nor_does_it_in_the_seeds_that_first_showed_that() {
    for seed in [2_405_166, 3_015_732, 40_176_298, 40_209_671] {
        assert_eq!(tarn_sim::Trial { local: true, ..Default::default() }.run(seed).failure, None, "seed {seed}");
    }
}
