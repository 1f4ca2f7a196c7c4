//! A job with many hosts keeps a slow one out, for as long as it can afford to.

use super::*;

const HOSTS: usize = 20;

fn wide(workers_per_host: usize) -> Sim {
    let count = HOSTS * workers_per_host;
    let hosts = (0..count).map(|worker| worker / workers_per_host).collect();
    settled(Setup { hosts, input_interval: Duration::from_millis(200), ..packed(&[4, count as u32], 1, count) })
}

fn members(sim: &Sim) -> usize {
    sim.record().assignment.members.len()
}

fn evict_as_hung(sim: &mut Sim, victims: &[Node]) {
    victims.iter().for_each(|victim| sim.set_hung(*victim, true));
    sim.run_until_next(Moment::Alarm);
    victims.iter().for_each(|victim| sim.set_hung(*victim, false));
}

#[test]
fn a_host_that_stalls_whenever_it_has_work_waits_twice_as_long_each_time() {
    let mut sim = wide(1);
    let victim = sim.primary(SOURCE);
    for out_millis in [20_000, 40_000] {
        evict_as_hung(&mut sim, &[victim]);
        sim.run_for_millis(out_millis - 1000);
        assert_eq!(members(&sim), HOSTS - 1);
        assert!(sim.is_protected());
        sim.run_for_millis(4000);
        assert_eq!(members(&sim), HOSTS);
    }
    sim.finish();
}

#[test]
fn the_next_leader_keeps_it_out_too_and_lets_in_one_that_had_only_paused() {
    let mut sim = wide(1);
    let [slow, paused] = [0, 1].map(|index| workers(&sim)[index]);
    evict_as_hung(&mut sim, &[slow]);
    sim.run_for_millis(3000);
    sim.pause(paused);
    sim.run_for_millis(1000);
    sim.crash(sim.leader());
    sim.resume(paused);
    sim.run_for_millis(10_000);
    assert_eq!(members(&sim), HOSTS - 1);
    sim.run_for_millis(10_000);
    assert_eq!(members(&sim), HOSTS);
    sim.finish();
}

#[test]
fn one_pause_or_a_restart_keeps_nobody_out_and_a_second_pause_does() {
    let mut sim = wide(1);
    let victim = sim.primary(SOURCE);
    for members_after in [HOSTS, HOSTS - 1] {
        sim.pause(victim);
        sim.run_for_millis(1000);
        sim.resume(victim);
        sim.run_for_millis(5000);
        assert_eq!(members(&sim), members_after);
    }
    bounce(&mut sim, victim);
    sim.run_for_millis(3000);
    assert_eq!(members(&sim), HOSTS);
    sim.finish();
}

#[test]
fn no_more_than_a_tenth_are_kept_out_and_none_once_the_rest_have_died() {
    let mut sim = wide(1);
    let all = workers(&sim);
    for victim in &all[..3] {
        evict_as_hung(&mut sim, &[*victim]);
        sim.run_for_millis(3000);
    }
    assert_eq!(members(&sim), HOSTS - 2);
    all[3..].iter().for_each(|worker| sim.crash(*worker));
    sim.run_for_millis(7000);
    assert_eq!(members(&sim), 3);
    sim.finish();
}

#[test]
fn a_host_goes_whole_once_two_of_its_workers_have_stalled() {
    let mut sim = wide(3);
    let all = workers(&sim);
    evict_as_hung(&mut sim, &all[..1]);
    sim.run_for_millis(2000);
    assert_eq!(members(&sim), all.len() - 1);
    evict_as_hung(&mut sim, &all[1..2]);
    sim.run_for_millis(5000);
    assert_eq!((members(&sim), sim.count(Moment::Rollback)), (all.len() - 3, 0));
    sim.finish();
}
