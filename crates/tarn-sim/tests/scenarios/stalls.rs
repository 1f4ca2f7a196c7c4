//! Whoever holds the job up beyond the median worker is replaced, whatever the cause, and nobody else is.

use super::*;
use tarn_protocol::Finality;

type Strike = fn(&mut Sim, Node);

const HANG: Strike = |sim, victim| sim.set_hung(victim, true);
const STARVE: Strike = |sim, victim| sim.set_starved(victim, true);
const STOP_DISK: Strike = |sim, victim| {
    sim.set_disk_stopped(victim, true);
    sim.set_congested(victim, true);
};

/// Each with the most that it may last in a job with time to spare, and in one that is overloaded.
const FAULTS: [(&str, Strike, [u64; 2]); 7] = [
    ("a pause", |sim, victim| sim.pause(victim), [300, 300]),
    ("a hang", HANG, [900, 1200]),
    ("deafness", |sim, victim| _ = sim.lose(move |it| it.to == victim && it.from.is_coordinator()), [600, 900]),
    ("a cut from all peers", cut_from_workers, [600, 900]),
    ("a cut one way", |sim, victim| _ = sim.lose(move |it| it.to == victim && it.from.is_worker()), [600, 900]),
    ("starvation", STARVE, [800, 1100]),
    ("a stopped disk", STOP_DISK, [500, 800]),
];

/// Nine workers under each rule of finality, with and without relays.
fn jobs() -> impl Iterator<Item = (Sim, String)> {
    let variants = [Finality::Global, Finality::Local].into_iter().flat_map(|it| [(it, usize::MAX), (it, 0)]);
    variants.map(|(finality, relays_from)| {
        let mut setup = Setup { input_interval: Duration::from_millis(40), ..packed(&[3, 9], 1, 9) };
        (setup.config.finality, setup.config.relays_from) = (finality, relays_from);
        (settled(setup), format!("{finality:?} finality, relays from {relays_from}"))
    })
}

fn finish(mut sim: Sim) {
    for worker in workers(&sim) {
        [Sim::set_hung, Sim::set_disk_stopped, Sim::set_congested].iter().for_each(|set| set(&mut sim, worker, false));
    }
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

fn check_each_fault(is_overloaded: bool) {
    for (fault, strike, limits_millis) in FAULTS {
        for (mut sim, job) in jobs() {
            if is_overloaded {
                sim.overload();
                sim.run_for_millis(4500);
            }
            let victim = sim.primary(SOURCE);
            strike(&mut sim, victim);
            // A link is tested only once something waits on it.
            sim.feed(SOURCE);
            let mut times = (10..=limits_millis[usize::from(is_overloaded)]).step_by(10);
            let millis = times.find(|_| count_within(&mut sim, Moment::Alarm, 10) > 0);
            println!("{fault} lasted {millis:?} ms ({job}, overloaded: {is_overloaded})");
            assert!(sim.primary(SOURCE) != victim, "{fault} goes on: {job}");
            assert_eq!(count_within(&mut sim, Moment::Alarm, 1500), 0, "{fault} cost two evictions: {job}");
            finish(sim);
        }
    }
}

#[test]
fn each_kind_of_stall_costs_one_eviction_within_a_second() {
    check_each_fault(false);
}

#[test]
fn and_a_little_later_in_overload() {
    check_each_fault(true);
}

#[test]
fn a_stall_that_all_share_costs_none() {
    for strike in [HANG, STARVE, STOP_DISK] {
        for (mut sim, job) in jobs() {
            workers(&sim).into_iter().for_each(|worker| strike(&mut sim, worker));
            assert_eq!(count_within(&mut sim, Moment::Alarm, 8000), 0, "{job}");
            finish(sim);
        }
    }
}
