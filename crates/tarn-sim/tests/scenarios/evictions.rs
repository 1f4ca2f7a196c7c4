//! Who is blamed when a link or a store fails. Seeds found each of these.

use super::*;
use std::time::Duration;
use tarn_protocol::{Carry, TraceEvent};
use tarn_sim::Moment;

#[test]
fn a_worker_is_not_evicted_for_accusing_a_host_that_has_died() {
    let mut setup = chain(1);
    // The middle and the source's standby share a host, so the source is on more broken links than either.
    setup.hosts[3] = setup.hosts[1];
    let mut sim = Sim::protected(setup);
    sim.vanish(sim.primary(MIDDLE));
    sim.vanish(sim.standbys(SOURCE)[0]);
    // A leader that has stalled gives the dead a whole silence more, and meanwhile the source complains.
    sim.run_for_millis(300);
    sim.pause(sim.leader());
    sim.run_for_millis(300);
    sim.resume(sim.leader());
    sim.run_until_protected();
    sim.finish();
    assert_eq!((sim.count(Moment::Eviction), sim.count(Moment::Rollback)), (0, 0));
}

#[test]
fn the_workers_of_a_silent_host_are_replaced_in_one_epoch_but_one_that_still_speaks_stays() {
    for both_vanish in [true, false] {
        let mut setup = chain(1);
        setup.hosts[3] = setup.hosts[1];
        let mut sim = Sim::protected(setup);
        let (first, second) = (sim.primary(MIDDLE), sim.standbys(SOURCE)[0]);
        sim.vanish(first);
        sim.run_for_millis(120);
        if both_vanish {
            sim.vanish(second);
        }
        sim.run_until(|sim| sim.primary(MIDDLE) != first);
        assert_eq!(sim.standbys(SOURCE).contains(&second), !both_vanish);
        sim.finish();
    }
}

#[test]
fn a_worker_that_returns_with_a_bad_link_does_not_get_a_primary_evicted() {
    let mut sim = Sim::protected(chain(1));
    let (flaky, sink) = (sim.primary(MIDDLE), sim.primary(SINK));
    sim.lose(move |packet| (packet.from, packet.to) == (flaky, sink));
    let cut_off = sim.lose(move |packet| [packet.from, packet.to].contains(&flaky));
    sim.run_for_millis(1000);
    sim.lift(cut_off);
    sim.run_until_next(Moment::Eviction);
    sim.run_for_millis(100);
    assert_eq!(sim.primary(SINK), sink);
    sim.finish();
}

#[test]
fn a_worker_that_alone_cannot_reach_the_ledger_is_replaced() {
    let mut sim = Sim::protected(Setup { roles_apart: false, hosts: vec![0, 1, 2, 3], ..Setup::chain(&[2, 2], 1) });
    let worker = sim.primary(SOURCE);
    sim.lose(move |packet| packet.from == worker && is_for(packet, Store::Ledger));
    sim.run_until_task(SOURCE, TraceEvent::WentLive);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_ledger_that_is_away_for_everyone_gets_nobody_evicted() {
    let mut sim = Sim::protected(Setup { roles_apart: false, hosts: vec![0, 1, 2, 3], ..Setup::chain(&[2, 2], 1) });
    sim.lose(|packet| is_for(packet, Store::Ledger));
    sim.run_for_millis(5000);
    sim.finish();
    assert_eq!(sim.count(Moment::Takeover), 0);
}

#[test]
fn the_last_worker_to_hear_from_a_ledger_that_is_back_is_not_evicted() {
    for lag_millis in [300, 3000] {
        let mut sim = Sim::protected(Setup { roles_apart: false, hosts: vec![0, 1, 2, 3], ..Setup::chain(&[2, 2], 1) });
        let worker = sim.primary(SOURCE);
        let for_one = sim.hold(move |packet| packet.from == worker && is_for(packet, Store::Ledger));
        let for_the_rest = sim.hold(move |packet| packet.from != worker && is_for(packet, Store::Ledger));
        sim.run_for_millis(2000);
        sim.lift(for_the_rest);
        sim.run_for_millis(lag_millis);
        sim.lift(for_one);
        sim.finish();
        assert_eq!(sim.count(Moment::Takeover), 0, "it was {lag_millis} ms behind the rest");
    }
}

#[test]
fn a_worker_that_is_heard_but_cannot_hear_its_leader_is_replaced() {
    let mut sim = Sim::protected(chain(1));
    let deaf = sim.primary(MIDDLE);
    sim.lose(move |packet| packet.to == deaf && packet.from.is_coordinator());
    sim.run_until_task(MIDDLE, Moment::Takeover);
    sim.run_until_protected();
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_relay_that_is_cut_off_is_evicted_and_not_the_workers_at_either_end() {
    let mut setup = chain(1);
    setup.config.relays_from = 0;
    let mut sim = Sim::protected(setup);
    let (sender, receiver) = (sim.primary(MIDDLE), sim.primary(SINK));
    let (_, relay) = sim.run_until_sent(move |packet| packet.from == sender && has_frames_for(packet, SINK));
    assert_ne!(relay, receiver);
    sim.lose(move |&Packet { from, to, .. }| from.is_worker() && to.is_worker() && [from, to].contains(&relay));
    sim.run_until_next(Moment::Eviction);
    sim.run_for_millis(500);
    assert_eq!((sim.primary(MIDDLE), sim.primary(SINK)), (sender, receiver));
    sim.finish();
}

/// Nothing that the receiver sends is ever overdue, and the sender's frames take another way.
#[test]
fn a_relay_that_only_answers_pass_through_is_evicted_when_it_is_cut_off() {
    // The grid is laid out by host, so this puts workers with no roles at the corners between the two primaries.
    let mut setup = Setup { hosts: vec![0, 3, 1, 2], ..Setup::chain(&[1, 1], 0) };
    (setup.config.workers, setup.config.relays_from) = (4, 0);
    let mut sim = Sim::protected(setup);
    let (sender, receiver) = (sim.primary(SOURCE), sim.primary(MIDDLE));
    let is_ack = |packet: &Packet| matches!(packet.body(), Some(Body::Ack(_)));
    let (_, relay) = sim.run_until_sent(move |packet| packet.from == receiver && is_ack(packet));
    assert_ne!(relay, sender);
    sim.lose(move |&Packet { from, to, .. }| from.is_worker() && to.is_worker() && [from, to].contains(&relay));
    sim.run_for_millis(5000);
    assert_eq!((sim.primary(SOURCE), sim.primary(MIDDLE)), (sender, receiver));
    assert!(sim.count(Moment::Eviction) > 0);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn nobody_is_evicted_for_the_answers_that_a_dead_relay_did_not_pass_on() {
    // The grid is laid out by host, so this puts workers with no roles at the corners between the two primaries.
    let mut setup = Setup { hosts: vec![0, 4, 6, 7, 1, 2, 3, 5], ..Setup::chain(&[1, 1], 1) };
    setup.config.relays_from = 0;
    let mut sim = Sim::protected(setup);
    let (sender, receiver) = (sim.primary(SOURCE), sim.primary(MIDDLE));
    let is_ack = |packet: &Packet| matches!(packet.body(), Some(Body::Ack(_)));
    let (_, relay) = sim.run_until_sent(move |packet| packet.from == receiver && is_ack(packet));
    assert_ne!(relay, sender);
    sim.vanish(relay);
    // The leader stalls twice, and each time gives the relay a whole silence more.
    for _ in 0..2 {
        sim.run_for_millis(150);
        sim.pause(sim.leader());
        sim.run_for_millis(260);
        sim.resume(sim.leader());
    }
    sim.run_until_protected();
    sim.finish();
    assert_eq!(sim.count(Moment::Eviction), 0);
}

#[test]
fn with_relays_the_job_gets_round_the_loss_of_any_one_link() {
    let links = (0..6).flat_map(|from| (0..6).map(move |to| (Node::Worker(from), Node::Worker(to))));
    for (tolerate, link) in links.flat_map(|link| [(0, link), (3, link), (5, link)]) {
        let mut setup = Setup::chain(&[1, 1, 1, 1], tolerate);
        (setup.hosts, setup.config.workers, setup.config.relays_from) = ((0..6).collect(), 6, 0);
        (setup.config.silence, setup.input_interval) = (Duration::from_millis(100), Duration::from_millis(20));
        (setup.config.carry, setup.config.hand_back_after) = (Carry::Pessimistic, setup.config.silence * 120);
        let mut sim = Sim::protected(setup);
        sim.lose(move |packet| (packet.from, packet.to) == link);
        sim.run_for_millis(100);
        let committed = sim.committed();
        sim.run_until(|sim| sim.committed() > committed + 10);
        sim.finish();
    }
}

#[test]
fn a_standby_that_talks_but_does_not_hear_its_primary_is_noticed() {
    let mut setup = Setup::chain(&[2], 1);
    (setup.hosts, setup.config.workers) = (vec![0, 1], 2);
    // Each of the two workers holds the other's standby, so each has something to say to the other.
    let mut sim = Sim::protected(setup);
    let link = (sim.primary(SOURCE), sim.standbys(SOURCE)[0]);
    sim.lose(move |packet| {
        (packet.from, packet.to) == link && packet.task_message().is_none_or(|task_message| task_message.to == SOURCE)
    });
    sim.run_until_next(Moment::Eviction);
    sim.finish();
}

#[test]
fn when_evicting_one_end_of_a_broken_link_does_not_help_the_other_goes() {
    let mut setup = Setup::chain(&[1, 1], 0);
    (setup.hosts, setup.config.workers) = (vec![0, 1, 2], 3);
    let mut sim = Sim::protected(setup);
    let culprit = sim.primary(SOURCE);
    sim.lose(move |&Packet { from, to, .. }| from.is_worker() && to.is_worker() && [from, to].contains(&culprit));
    // With no standbys each eviction is a rollback, which the coordinator puts off for a minute.
    sim.run_for_millis(130_000);
    let committed = sim.committed();
    sim.run_for_millis(100);
    assert!(sim.committed() > committed);
    sim.finish();
}

/// Cuts each worker in turn off from all the others, for good, in a job with no standbys.
fn check_that_the_job_gets_round_any_worker(parallelisms: &[u32], hosts: &[usize]) {
    for culprit in (0..hosts.len()).map(Node::Worker) {
        let mut setup = Setup { hosts: hosts.to_vec(), roles_apart: false, ..Setup::chain(parallelisms, 0) };
        (setup.config.silence, setup.input_interval) = (Duration::from_millis(100), Duration::from_millis(20));
        setup.config.workers = hosts.len();
        let mut sim = Sim::protected(setup);
        sim.run_for_millis(200);
        sim.lose(move |&Packet { from, to, .. }| from.is_worker() && to.is_worker() && [from, to].contains(&culprit));
        sim.run_for_millis(200);
        sim.set_input_flowing(false);
        // There is time for one wrong guess and one right one.
        sim.run_for_millis(16_000);
        assert!(sim.has_committed_all_input(), "{culprit:?} of {hosts:?}");
        sim.finish();
    }
}

/// To evict both would leave nobody to roll back to.
#[test]
fn of_two_workers_of_one_host_that_complain_of_each_other_one_stays() {
    check_that_the_job_gets_round_any_worker(&[2, 2], &[0, 0]);
}

#[test]
fn a_worker_that_is_cut_off_does_not_get_the_workers_of_one_host_evicted_in_turn() {
    check_that_the_job_gets_round_any_worker(&[1, 1], &[0, 1, 1]);
    check_that_the_job_gets_round_any_worker(&[1, 1], &[0, 0, 0]);
}

/// Holds up every snapshot, and the cuts for a `returning` worker.
fn hold_new_standbys(sim: &mut Sim, returning: Node) -> BarrierId {
    sim.hold(move |packet| packet.fetches_snapshot() || packet.to == returning && has_pieces(packet))
}

/// Every tick waits for its slow rounds, and its own slow copies keep the job from being protected.
#[test]
fn a_slow_worker_that_is_let_in_again_before_the_job_is_protected_is_soon_evicted_again() {
    let mut sim = settled(packed(&[2, 2], 1, 4));
    let slow = sim.primary(SOURCE);
    let members = |sim: &Sim| sim.record().assignment.members.len();
    sim.set_starved(slow, true);
    sim.run_until(|sim| members(sim) == 3);
    let rebuilding = hold_new_standbys(&mut sim, slow);
    sim.run_until(|sim| members(sim) == 4);
    assert!(!sim.is_protected());
    let evictions = count_within(&mut sim, Moment::EvictionOfLaggard, 1500);
    assert_eq!((evictions, members(&sim)), (1, 3), "it still holds the job up");
    sim.lift(rebuilding);
    sim.set_starved(slow, false);
    sim.run_until_protected();
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

/// It is never kept out for more than 30 s, so a copy that takes longer would never end.
#[test]
fn a_worker_that_stays_slow_does_not_keep_taking_the_seats_of_standbys_that_are_copying() {
    let mut sim = settled(packed(&[2, 2], 1, 4));
    let slow = sim.primary(SOURCE);
    let rebuilding = hold_new_standbys(&mut sim, slow);
    sim.set_starved(slow, true);
    sim.run_until(|sim| sim.count(Moment::EvictionOfLaggard) == 2);
    sim.run_until(|sim| sim.standbys(SOURCE).iter().any(|it| *it != slow));
    let copying_since = |sim: &Sim| Vec::from_iter(sim.record().assignment.tasks[0].standbys.iter().map(|it| it.since));
    let before = copying_since(&sim);
    sim.run_until(|sim| sim.count(Moment::EvictionOfLaggard) == 5);
    assert_eq!(copying_since(&sim), before, "the copy began again");
    sim.lift(rebuilding);
    sim.run_until_protected();
    sim.set_starved(slow, false);
    sim.finish();
}

/// Their accounts come at different times, so they are seldom evicted together.
#[test]
fn the_second_worker_of_a_slow_host_is_evicted_without_waiting_for_protection() {
    let mut sim = settled(Setup { hosts: vec![0, 0, 1, 1, 2, 2, 3, 3], ..packed(&[4, 4], 1, 8) });
    let slow = [0, 1].map(Node::Worker);
    let rebuilding = sim.hold(|packet| packet.fetches_snapshot());
    for worker in slow {
        sim.set_starved(worker, true);
        sim.run_for_millis(400);
    }
    sim.run_for_millis(1200);
    assert_eq!((sim.record().assignment.members.len(), sim.is_protected()), (6, false));
    sim.lift(rebuilding);
    slow.into_iter().for_each(|worker| sim.set_starved(worker, false));
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_slow_worker_is_evicted_from_a_job_that_is_not_protected_only_if_its_own_tasks_are() {
    for (tolerate, task, evictions) in [(1, SOURCE, 1), (1, SINK, 0), (2, SOURCE, 1), (2, SINK, 0)] {
        let mut sim = settled(chain(tolerate));
        let rebuilding = sim.hold(|packet| packet.fetches_snapshot());
        sim.crash(sim.standbys(SINK)[0]);
        sim.run_for_millis(1000);
        let slow = sim.primary(task);
        sim.set_starved(slow, true);
        assert_eq!(count_within(&mut sim, Moment::Alarm, 2000), evictions);
        sim.run_for_millis(6000);
        assert_eq!((sim.record().assignment.takeovers, sim.is_protected()), (evictions as u64, false));
        sim.set_starved(slow, false);
        sim.lift(rebuilding);
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

#[test]
fn a_worker_that_is_far_too_slow_during_a_backlog_is_evicted_within_two_seconds() {
    let is_evicted = |is_overloaded| {
        let mut sim = settled(packed(&[2, 2], 1, 4));
        if is_overloaded {
            sim.overload();
        }
        sim.run_for_millis(5000);
        sim.set_starved(sim.primary(SOURCE), true);
        count_within(&mut sim, Moment::EvictionOfLaggard, 2000) > 0
    };
    assert!(is_evicted(false), "slowness is never noticed");
    assert!(is_evicted(true), "it is still a member");
}
