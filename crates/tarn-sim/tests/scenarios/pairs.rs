//! A source task runs beside the task of the same index that it feeds, as far as an even spread allows.

use super::*;
use tarn_sim::Moment;

/// Four vertices, so that other tasks can even out the counts.
fn start(workers: usize, parallelism: u32, tolerate: usize) -> Sim {
    let mut setup = Setup::chain(&[parallelism; 4], tolerate);
    (setup.hosts, setup.config.workers, setup.roles_apart) = ((0..workers).collect(), workers, false);
    Sim::protected(setup)
}

/// How many sources share a worker with their partners, and how many of those share all their standbys' too.
fn together(sim: &Sim, parallelism: u32) -> (usize, usize) {
    let pairs = (0..parallelism).map(|index| [TaskId(index), TaskId(parallelism + index)]);
    let joined: Vec<_> = pairs.filter(|[a, b]| sim.primary(*a) == sim.primary(*b)).collect();
    let shares_standbys = |[a, b]: &&[TaskId; 2]| sim.standbys(*a).iter().all(|it| sim.standbys(*b).contains(it));
    (joined.len(), joined.iter().filter(shares_standbys).count())
}

#[test]
fn partners_stay_together_through_a_takeover_a_return_and_a_rollback() {
    for (workers, parallelism, tolerate) in [(4, 4, 1), (5, 8, 1), (8, 12, 1), (7, 17, 2), (6, 9, 2), (12, 8, 1)] {
        let (mut sim, all) = (start(workers, parallelism, tolerate), parallelism as usize);
        let check = |sim: &Sim, when| assert_eq!(together(sim, parallelism), (all, all), "{workers} workers, {when}");
        check(&sim, "at the start");
        sim.crash(sim.primary(SOURCE));
        sim.run_until_next(Moment::Takeover);
        assert_eq!(together(&sim, parallelism).0, all, "{workers} workers, after a takeover");
        // This brings the worker back, and checks that the spread is even.
        sim.finish();
        check(&sim, "after a return");
        sim.crash_every_copy(SOURCE);
        sim.heal();
        sim.run_until_next(Moment::Rollback);
        sim.finish();
        check(&sim, "after a rollback");
    }
}

#[test]
fn no_worker_is_left_idle_for_the_sake_of_a_pair() {
    let mut sim = start(14, 4, 1);
    sim.finish();
    assert_eq!(together(&sim, 4).0, 2);
}
