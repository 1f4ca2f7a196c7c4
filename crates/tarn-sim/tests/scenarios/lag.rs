//! The leader knows the age of the oldest input that is not committed, wherever that waits.

use super::*;

/// Input that has been stuck for three seconds must show as that old, and as gone once it is committed.
fn check(setup: Setup, hold_up: impl Fn(&mut Sim) -> Box<dyn FnOnce(&mut Sim)>) {
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(500);
    assert!(sim.lag() < Duration::from_millis(100), "a calm job is {:?} late", sim.lag());
    let release = hold_up(&mut sim);
    sim.run_for_millis(500);
    // With no more input, sources have nothing unread unless they are what is stuck.
    sim.set_input_flowing(false);
    sim.run_for_millis(2500);
    assert!((2700..=3100).contains(&sim.lag().as_millis()), "it is said to be {:?} late", sim.lag());
    sim.take_traffic();
    release(&mut sim);
    sim.run_for_millis(1000);
    assert_eq!(sim.lag(), Duration::ZERO);
    let longest = sim.take_traffic().whole_waits.into_iter().max().unwrap();
    assert!((2700..=3400).contains(&longest.as_millis()), "the longest wait is said to be {longest:?}");
    sim.finish();
}

fn congest(sim: &mut Sim, task: TaskId) -> Box<dyn FnOnce(&mut Sim)> {
    let worker = sim.primary(task);
    sim.set_congested(worker, true);
    Box::new(move |sim| sim.set_congested(worker, false))
}

#[test]
fn input_counts_while_it_is_unread_or_in_a_frame() {
    for task in [SOURCE, MIDDLE, SINK] {
        check(chain(1), |sim| congest(sim, task));
    }
}

#[test]
fn input_counts_until_its_output_is_committed() {
    check(chain(1), |sim| {
        let barrier = sim.hold(|packet| is_for(packet, Store::Output));
        Box::new(move |sim| sim.lift(barrier))
    });
}

#[test]
fn lag_is_folded_through_the_tree() {
    let mut setup = Setup { input_interval: Duration::from_millis(3), ..packed(&[9, 9], 1, 9) };
    (setup.config.relays_from, setup.config.tree_from) = (0, 0);
    for task in 0..3 {
        check(setup.clone(), |sim| congest(sim, TaskId(task)));
    }
}

#[test]
fn a_backlog_keeps_its_age_through_a_takeover_and_under_a_new_leader() {
    check(chain(1), |sim| {
        sim.set_congested(sim.primary(SOURCE), true);
        sim.crash(sim.leader());
        Box::new(|sim| sim.crash(sim.primary(SOURCE)))
    });
}

#[test]
fn a_backlog_keeps_its_age_when_every_process_restarts_and_is_not_shown_until_that_is_known() {
    let mut sim = Sim::protected(chain(1));
    let barrier = sim.hold(|packet| is_for(packet, Store::Output));
    sim.run_for_millis(500);
    sim.set_input_flowing(false);
    let all = sim.living();
    all.iter().for_each(|node| sim.crash(*node));
    sim.lift(barrier);
    sim.run_for_millis(60_000);
    sim.take_traffic();
    all.iter().for_each(|node| sim.restart(*node));
    sim.run_until_next(Moment::TargetStored);
    assert_eq!(sim.known_lag(), None);
    sim.run_until_protected();
    sim.run_for_millis(1000);
    assert_eq!(sim.lag(), Duration::ZERO);
    let longest = sim.take_traffic().whole_waits.into_iter().max().unwrap();
    assert!((60..70).contains(&longest.as_secs()), "the longest wait is said to be {longest:?}");
    sim.finish();
}
