//! How soon a worker is evicted for not answering its peers.

use super::*;
use tarn_sim::Moment;

fn evictions_after_holding(mut sim: Sim, ends: [Node; 2], millis: u64) -> usize {
    let barrier = sim.hold(move |packet| ends.contains(&packet.from) && ends.contains(&packet.to));
    sim.run_for_millis(millis);
    sim.lift(barrier);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
    sim.count(Moment::Eviction)
}

#[test]
fn two_workers_that_complain_of_each_other_are_believed_well_within_a_second() {
    // Each of the two holds the other's standby, and so waits for its answers.
    let mut setup = Setup::chain(&[2], 1);
    (setup.hosts, setup.config.workers) = (vec![0, 1], 2);
    let sim = Sim::protected(setup);
    let ends = [sim.primary(SOURCE), sim.standbys(SOURCE)[0]];
    assert_eq!(evictions_after_holding(sim, ends, 840), 1);
}

#[test]
fn a_link_that_only_one_end_complains_of_costs_one_eviction_once_it_has_cost_as_much_as_a_takeover() {
    for (is_warm, millis, evictions) in [(false, 600, 0), (false, 840, 1), (true, 350, 0), (true, 600, 1)] {
        let sim = if is_warm { settled(chain(1)) } else { Sim::protected(chain(1)) };
        let ends = [sim.primary(SINK), sim.standbys(SINK)[0]];
        assert_eq!(evictions_after_holding(sim, ends, millis), evictions, "after {millis} ms");
    }
}
