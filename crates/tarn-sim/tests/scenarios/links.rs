//! How soon a worker is evicted for not answering its peers.

use super::*;
use tarn_sim::Moment;

fn evictions_after_holding(mut sim: Sim, ends: [Node; 2]) -> usize {
    let barrier = sim.hold(move |packet| ends.contains(&packet.from) && ends.contains(&packet.to));
    sim.run_for_millis(840);
    sim.lift(barrier);
    sim.finish();
    sim.count(Moment::Eviction)
}

#[test]
fn two_workers_that_complain_of_each_other_are_believed_well_within_a_second() {
    // Each of the two holds the other's standby, and so waits for its answers.
    let mut setup = Setup::chain(&[2], 1);
    (setup.hosts, setup.config.workers) = (vec![0, 1], 2);
    let sim = Sim::protected(setup);
    let ends = [sim.primary(SOURCE), sim.standbys(SOURCE)[0]];
    assert_eq!(evictions_after_holding(sim, ends), 1);
}

#[test]
fn a_worker_that_is_complained_of_but_makes_no_complaint_is_given_longer() {
    let sim = Sim::protected(chain(1));
    let ends = [sim.primary(SINK), sim.standbys(SINK)[0]];
    assert_eq!(evictions_after_holding(sim, ends), 0);
}
