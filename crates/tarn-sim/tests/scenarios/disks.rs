//! Copies go where there is disk for them, and leave a disk that they have outgrown.

use super::*;

const GB: u64 = 1_000_000_000;

/// Four workers, each with a task of 1 GB, and disks to spare.
fn four_workers() -> Sim {
    let mut setup = Setup::chain(&[4], 1);
    (setup.hosts, setup.config.workers, setup.roles_apart) = ((0..4).collect(), 4, false);
    setup.sizes_bytes = vec![GB; 4];
    let mut sim = Sim::protected(setup);
    (0..4).for_each(|task| sim.set_disk(sim.primary(TaskId(task)), 100 * GB, false));
    sim.run_for_millis(2000);
    sim
}

fn copies_on(sim: &Sim, worker: Node) -> usize {
    (0..4).map(TaskId).filter(|task| sim.primary(*task) == worker || sim.standbys(*task).contains(&worker)).count()
}

#[test]
fn a_worker_that_outgrows_its_disk_is_relieved_once_and_the_job_stays_protected() {
    for (capacity_bytes, copies) in [(4 * GB, 2), (2 * GB, 1), (GB, 0)] {
        let mut sim = four_workers();
        let worker = sim.primary(SOURCE);
        sim.set_disk(worker, capacity_bytes, false);
        sim.run_for_millis(20_000);
        let epoch = sim.record().assignment.epoch;
        sim.run_for_millis(40_000);
        let assignment = &sim.record().assignment;
        assert_eq!((copies_on(&sim, worker), assignment.epoch, assignment.takeovers), (copies, epoch, 0));
        // With room again it gets its share back, which `finish` checks.
        sim.set_disk(worker, 100 * GB, false);
        sim.finish();
    }
}

#[test]
fn a_standby_that_fits_nowhere_waits_until_there_is_room() {
    let mut sim = four_workers();
    let workers = [0, 1, 2, 3].map(|task| sim.primary(TaskId(task)));
    workers.iter().for_each(|worker| sim.set_disk(*worker, 4 * GB, false));
    sim.run_for_millis(1000);
    sim.crash(workers[0]);
    sim.run_for_millis(10_000);
    assert!(!sim.is_protected() && workers[1..].iter().all(|worker| copies_on(&sim, *worker) == 2));
    workers[1..].iter().for_each(|worker| sim.set_disk(*worker, 100 * GB, false));
    sim.run_until_protected();
    sim.finish();
}

#[test]
fn a_worker_whose_disk_is_full_is_replaced_only_if_the_others_have_room() {
    for (others_bytes, takeovers) in [(100 * GB, 1), (4 * GB, 0)] {
        let mut sim = four_workers();
        let workers = [0, 1, 2, 3].map(|task| sim.primary(TaskId(task)));
        workers.iter().for_each(|worker| sim.set_disk(*worker, others_bytes, false));
        sim.run_for_millis(1000);
        sim.set_disk(workers[0], 4 * GB, true);
        sim.run_for_millis(1500);
        assert_eq!(sim.record().assignment.takeovers, takeovers);
        sim.run_for_millis(20_000);
        assert_eq!(
            (sim.record().assignment.takeovers, copies_on(&sim, workers[0]) as u64),
            (takeovers, 2 - 2 * takeovers)
        );
        workers.iter().for_each(|worker| sim.set_disk(*worker, 100 * GB, false));
        sim.finish();
    }
}
