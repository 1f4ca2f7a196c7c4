//! When tasks go back to a worker that has returned, which is a takeover that no failure calls for.

use super::*;

/// A job, and a worker that has just been evicted for a pause of 0.6 s.
fn after_a_short_pause(costs_permille: Vec<u16>) -> (Sim, Node) {
    let mut sim = settled(Setup { costs_permille, ..packed(&[4, 4], 1, 4) });
    let sleeper = sim.primary(SOURCE);
    sim.pause(sleeper);
    let stall = longest_stall_millis(&mut sim, 600, Sim::committed);
    assert!(stall < 400 && sim.primary(SOURCE) != sleeper, "output stood still for {stall} ms");
    sim.resume(sleeper);
    (sim, sleeper)
}

#[test]
fn a_short_pause_costs_one_takeover_and_no_handover_for_a_minute() {
    let (mut sim, sleeper) = after_a_short_pause(vec![100; 8]);
    sim.run_for_millis(5000);
    assert!(sim.is_protected() && sim.is_settled() && sim.standbys(SOURCE) == [sleeper]);
    sim.run_for_millis(54_000);
    assert!(!sim.is_settled());
    assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Handover)), (1, 0));
    sim.run_for_millis(5000);
    assert_eq!(sim.primary(SOURCE), sleeper);
    sim.finish();
}

#[test]
fn only_the_tasks_of_an_evicted_worker_cease_to_be_protected() {
    let mut sim = settled(packed(&[4, 4], 1, 4));
    let victim = sim.primary(SOURCE);
    let is_spared = |task: &TaskId| sim.primary(*task) != victim && sim.standbys(*task) != [victim];
    let spared = (0..8).map(TaskId).filter(is_spared).count();
    assert!(sim.protected_share() == 1.0 && (1..8).contains(&spared));
    sim.crash(victim);
    sim.run_for_millis(100);
    assert_eq!(sim.protected_share(), spared as f64 / 8.0);
    sim.run_for_millis(3000);
    assert_eq!(sim.protected_share(), 1.0);
}

#[test]
fn an_heir_that_has_too_much_to_do_hands_back_at_once() {
    let (mut sim, sleeper) = after_a_short_pause(vec![280; 8]);
    sim.run_for_millis(5000);
    assert_eq!(sim.primary(SOURCE), sleeper);
    sim.finish();
}

/// A job whose worker has been killed, and has just been started again. It gives the new process.
fn after_a_restart() -> (Sim, Node) {
    let mut sim = settled(packed(&[4, 4], 1, 4));
    let victim = sim.primary(SOURCE);
    sim.crash(victim);
    sim.run_for_millis(3000);
    sim.restart(victim);
    let successor = *workers(&sim).last().unwrap();
    (sim, successor)
}

#[test]
fn no_task_is_handed_back_while_a_broker_is_away_or_output_is_late() {
    let troubles: [fn(&Packet) -> bool; 2] = [|it| is_for(it, Store::Output), |it| it.partition().is_some()];
    for trouble in troubles {
        let mut sim = settled(Setup { fencing: tarn_sim::Fencing::EachPartition, ..packed(&[4, 4], 1, 4) });
        let victim = sim.primary(SOURCE);
        sim.crash(victim);
        sim.run_for_millis(3000);
        let outage = sim.hold(trouble);
        sim.run_for_millis(500);
        sim.restart(victim);
        assert_eq!(count_within(&mut sim, Moment::Handover, 10_000), 0);
        assert!(sim.is_protected() && !sim.is_settled());
        sim.lift(outage);
        assert_eq!(count_within(&mut sim, Moment::Handover, 4000), 2, "each worker has two tasks");
        sim.finish();
    }
}

#[test]
fn a_broker_that_stays_away_puts_that_off_only_for_a_minute() {
    let (mut sim, successor) = after_a_restart();
    sim.hold(|packet| is_for(packet, Store::Output));
    sim.run_for_millis(65_000);
    assert_eq!(sim.primary(SOURCE), successor);
    sim.finish();
}
