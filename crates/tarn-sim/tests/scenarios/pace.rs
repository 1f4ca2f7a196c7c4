//! The time between ticks follows how the broker is coping.

use super::*;
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// A source and a sink, with so much input that every sink has something to commit at every tick.
fn busy(workers: usize, parallelism: u32) -> Setup {
    let mut setup = Setup::chain(&[parallelism; 2], 1);
    (setup.hosts, setup.config.workers, setup.roles_apart) = ((0..workers).collect(), workers, false);
    setup.input_interval = 5 * MS / parallelism;
    setup
}

/// The least and the most time between ticks over the next while.
fn intervals_over(sim: &mut Sim, millis: u64) -> (Duration, Duration) {
    let next = |_| {
        sim.run_for_millis(10);
        sim.tick_interval()
    };
    let mut intervals: Vec<Duration> = (0..millis / 10).map(next).collect();
    intervals.sort_unstable();
    (intervals[0], intervals[intervals.len() - 1])
}

fn median_commit_delay(sim: &mut Sim, millis: u64) -> Duration {
    sim.take_traffic();
    sim.run_for_millis(millis);
    let mut delays = sim.take_traffic().commit_delays;
    delays.sort_unstable();
    delays[delays.len() / 2]
}

#[test]
fn a_quick_broker_keeps_the_least_interval_through_a_stall_and_a_takeover() {
    let mut sim = Sim::protected(busy(4, 4));
    let stall = sim.hold(|packet| packet.appends_to_ledger());
    assert_eq!(intervals_over(&mut sim, 400).1, 10 * MS);
    sim.lift(stall);
    sim.vanish(sim.primary(SOURCE));
    assert_eq!(intervals_over(&mut sim, 2000).1, 10 * MS);
    assert_eq!(sim.record().assignment.takeovers, 1);
    sim.finish();
}

#[test]
fn ticks_settle_at_what_a_slow_broker_can_serve_and_quicken_again_when_it_does() {
    // A tick's 24 requests take 36 ms.
    let mut sim = Sim::protected(busy(8, 16));
    sim.set_request_cost(3 * MS / 2);
    sim.run_for_millis(5000);
    let (least, most) = intervals_over(&mut sim, 5000);
    assert!(least >= 30 * MS && most <= least * 5 / 4, "from {least:?} to {most:?}");
    sim.set_request_cost(Duration::ZERO);
    sim.run_for_millis(2000);
    assert_eq!(sim.tick_interval(), 10 * MS);
    sim.finish();
}

#[test]
fn sinks_in_a_tree_do_not_wait_for_the_next_tick_to_hear_of_the_frontier() {
    let mut setup = busy(9, 9);
    (setup.config.tree_from, setup.config.tick_interval) = (0, 60 * MS);
    let mut sim = Sim::protected(setup);
    // A step waits half a tick for its own to end.
    assert!(median_commit_delay(&mut sim, 2000) < 50 * MS);
    sim.finish();
}

#[test]
fn writing_the_ledger_ahead_of_a_tick_s_end_costs_at_most_one_more_write_however_wrong_the_forecast() {
    let [usual, ahead] = [Duration::ZERO, 7 * MS].map(|step_interval| {
        let mut sim = Sim::protected(Setup { step_interval, ..busy(4, 16) });
        sim.take_traffic();
        sim.run_for_millis(1000);
        let requests = sim.take_traffic().requests;
        sim.finish();
        requests
    });
    // There are four workers and a hundred ticks.
    assert!(usual < ahead && ahead <= usual + 400, "{usual} requests became {ahead}");
}
