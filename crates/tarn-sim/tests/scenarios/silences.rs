//! How soon a silent worker is replaced depends on its own tasks, and not on the rest of the job.

use super::*;

/// A job whose sink has lost its standby, and cannot get another.
fn partly_protected() -> Sim {
    let mut sim = settled(chain(1));
    sim.hold(|packet| packet.fetches_snapshot());
    sim.crash(sim.standbys(SINK)[0]);
    sim.run_for_millis(1000);
    assert!(!sim.is_protected());
    sim
}

#[test]
fn a_silent_worker_goes_in_a_quarter_of_a_second_though_the_job_is_unprotected_overloaded_and_has_a_noisy_host() {
    let mut sim = partly_protected();
    sim.overload();
    sim.run_for_millis(5000);
    let (noisy, victim) = (sim.primary(MIDDLE), sim.primary(SOURCE));
    sim.pause(noisy);
    sim.run_for_millis(150);
    sim.resume(noisy);
    sim.run_for_millis(1000);
    sim.vanish(victim);
    sim.run_for_millis(280);
    assert!(sim.primary(SOURCE) != victim && sim.primary(MIDDLE) == noisy);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_silent_worker_with_a_last_copy_is_waited_for() {
    let mut sim = partly_protected();
    let sleeper = sim.primary(SINK);
    sim.pause(sleeper);
    sim.run_for_millis(1800);
    sim.resume(sleeper);
    sim.finish();
    assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (1, 0));
}

#[test]
fn a_worker_that_is_only_late_keeps_its_place_if_its_standby_dies_meanwhile() {
    let mut sim = settled(chain(1));
    let (sleeper, standby) = (sim.primary(SINK), sim.standbys(SINK)[0]);
    sim.pause(sleeper);
    sim.run_for_millis(100);
    sim.vanish(standby);
    sim.run_for_millis(300);
    sim.resume(sleeper);
    sim.finish();
    assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (1, 0));
}

#[test]
fn a_silent_leader_is_replaced_nearly_as_soon_as_a_worker() {
    for (millis, changes) in [(200, 0), (420, 1)] {
        let mut sim = settled(packed(&[3, 3], 1, 3));
        let leader = sim.leader();
        sim.pause(leader);
        assert_eq!(count_within(&mut sim, Moment::NewLeader, millis), changes);
        sim.resume(leader);
        sim.finish();
        assert_eq!((sim.count(Moment::NewLeader), sim.count(Moment::Alarm)), (changes, 0));
    }
}
