//! One tolerated failure costs under two seconds, at the shipped timings, and a worker that is only late keeps its place.

use super::*;
use tarn_sim::Moment;

#[test]
fn a_hung_worker_that_no_peer_waits_for_is_replaced_within_two_seconds() {
    for has_new_epoch in [false, true] {
        let mut sim = settled(chain(1));
        let victim = sim.primary(SOURCE);
        sim.set_hung(victim, true);
        if has_new_epoch {
            sim.crash(sim.leader());
        }
        let stall = longest_stall_millis(&mut sim, 5000, Sim::committed);
        assert!(stall <= 2000, "output stood still for {stall} ms");
        sim.set_hung(victim, false);
        sim.finish();
        assert_eq!((sim.count(Moment::Eviction), sim.count(Moment::Rollback)), (1, 0));
    }
}

#[test]
fn a_worker_that_hangs_for_a_silence_or_with_a_last_copy_keeps_its_place() {
    for (tolerate, millis) in [(1, 500), (0, 40_000)] {
        let mut sim = settled(chain(tolerate));
        let victim = sim.primary(SOURCE);
        sim.set_hung(victim, true);
        sim.run_for_millis(millis);
        sim.set_hung(victim, false);
        sim.finish();
        assert_eq!(sim.count(Moment::Alarm) + sim.count(Moment::Rollback), 0);
    }
}

/// Three workers whose input has been piling up for long enough to count as overload, in a warm job or a cold one.
fn behind(is_warm: bool) -> Sim {
    let setup = packed(&[3, 3, 3], 1, 3);
    let mut sim = if is_warm { settled(setup) } else { Sim::protected(setup) };
    sim.overload();
    sim.run_for_millis(4500);
    sim
}

/// Such a job, and a worker of it that has just lost time.
fn short_of_time() -> (Sim, Node) {
    let mut sim = behind(true);
    let worker = sim.primary(SOURCE);
    for is_hung in [true, false] {
        sim.set_hung(worker, is_hung);
        sim.run_for_millis(300);
    }
    (sim, worker)
}

/// The ways in which a worker can fail while its heartbeats go on. Only the last stops its event loop.
const QUIET_FAULTS: [fn(&mut Sim, Node); 6] = [
    cut_from_workers,
    |sim, victim| _ = sim.lose(move |packet| packet.from == victim && packet.to.is_worker()),
    |sim, victim| _ = sim.lose(move |packet| packet.to == victim && packet.from.is_worker()),
    |sim, victim| _ = sim.lose(move |packet| packet.to == victim && packet.from.is_coordinator()),
    |sim, victim| _ = sim.lose(move |packet| packet.from == victim && is_for(packet, Store::Ledger)),
    |sim, victim| sim.set_hung(victim, true),
];

#[test]
fn one_failure_during_a_backlog_costs_under_two_seconds() {
    for (index, strike) in QUIET_FAULTS.into_iter().enumerate() {
        for is_warm in [true, false] {
            let mut sim = behind(is_warm);
            let victim = sim.primary(SOURCE);
            strike(&mut sim, victim);
            let stall = longest_stall_millis(&mut sim, 3000, Sim::committed);
            assert!(stall <= 2000, "after fault {index}, output stood still for {stall} ms");
            assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (1, 0));
        }
    }
}

#[test]
fn so_does_one_in_a_worker_that_is_short_of_time_but_whose_event_loop_runs() {
    for (index, strike) in QUIET_FAULTS[..5].iter().enumerate() {
        let (mut sim, victim) = short_of_time();
        strike(&mut sim, victim);
        let stall = longest_stall_millis(&mut sim, 7000, Sim::committed);
        assert!(stall <= 2000, "after fault {index}, output stood still for {stall} ms");
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

/// Hangs a worker for so long, and checks that output stands still for under one and a half seconds.
fn hang_at_little_cost(sim: &mut Sim, victim: Node, millis: u64) {
    sim.set_hung(victim, true);
    let stall = longest_stall_millis(sim, millis, Sim::committed);
    assert!(stall <= 1500, "output stood still for {stall} ms");
    sim.set_hung(victim, false);
}

/// Its heartbeats go on repeating what it last said, though the fault has been mended.
#[test]
fn a_worker_that_a_backlog_holds_up_just_as_it_misses_the_ticks_is_evicted_once() {
    let (mut sim, victim) = short_of_time();
    let ticks = sim.hold(move |packet| packet.to == victim && packet.from.is_coordinator());
    sim.run_for_millis(600);
    sim.set_hung(victim, true);
    sim.lift(ticks);
    hang_at_little_cost(&mut sim, victim, 3000);
    sim.finish();
    assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (1, 0));
}

/// A broker that is overloaded answers one worker and then another, each after a pause that the others hardly share.
#[test]
fn workers_that_are_short_of_time_keep_their_places_while_the_brokers_are_slow() {
    for (slow_millis, stagger_millis) in [(700, 0), (700, 300), (1500, 100), (3000, 0), (3000, 200)] {
        let (mut sim, _) = short_of_time();
        for _ in 0..3 {
            let hold = |worker| {
                let barrier = sim.hold(move |it| it.to == Node::Worker(worker) && it.from.is_store());
                sim.run_for_millis(stagger_millis);
                barrier
            };
            let barriers = [0, 1, 2].map(hold);
            sim.run_for_millis(slow_millis - 2 * stagger_millis);
            for barrier in barriers {
                sim.lift(barrier);
                sim.run_for_millis(stagger_millis);
            }
            sim.run_for_millis(300);
        }
        sim.finish();
        assert_eq!(sim.count(Moment::Alarm), 0, "answers took {slow_millis} ms, {stagger_millis} ms apart");
    }
}

/// A worker that hangs while the one before is still out has last copies, and is waited for.
#[test]
fn workers_that_a_backlog_holds_up_for_ever_longer_cost_no_rollback_and_only_long_stalls_cost_evictions() {
    let mut sim = behind(true);
    for (millis, evictions_max) in [(400, 0), (1200, 1), (2500, 1), (3800, 1)] {
        for victim in (0..3).map(Node::Worker) {
            sim.set_hung(victim, true);
            let evictions = count_within(&mut sim, Moment::Alarm, millis);
            assert!(evictions <= evictions_max, "a stall of {millis} ms cost {evictions} evictions");
            sim.set_hung(victim, false);
            assert_eq!(count_within(&mut sim, Moment::Alarm, 300), 0, "a stall that had ended cost an eviction");
        }
    }
    sim.finish();
    assert!(sim.count(Moment::Alarm) <= 7 && sim.count(Moment::Rollback) == 0);
}

/// The queue of a disk can grow at a stroke, so short stalls say little of the next.
#[test]
fn one_whose_first_long_stall_comes_with_little_warning_is_evicted_once() {
    for (millis, evictions) in [(700, 0), (2000, 1), (2500, 1), (3800, 1)] {
        let (mut sim, victim) = short_of_time();
        hang_at_little_cost(&mut sim, victim, millis);
        sim.finish();
        let counts = (sim.count(Moment::Alarm), sim.count(Moment::Rollback));
        assert_eq!(counts, (evictions, 0), "after a stall of {millis} ms");
    }
}

/// A cold job whose backlog is so old, and a worker that it has starved, and that now hangs.
fn hung_in_a_cold_backlog(phase_millis: u64, backlog_millis: u64) -> (Sim, Node) {
    let mut sim = Sim::protected(chain(1));
    sim.run_for_millis(phase_millis);
    sim.overload();
    let victim = sim.primary(MIDDLE);
    sim.set_starved(victim, true);
    sim.run_for_millis(backlog_millis - 200);
    // Its rounds are short again, so the stall begins with the hang and no sooner.
    sim.set_starved(victim, false);
    sim.run_for_millis(200);
    sim.set_hung(victim, true);
    (sim, victim)
}

/// The leader hears of a backlog with the next accounts, so it may begin at any point between two.
#[test]
fn a_stall_in_a_cold_backlog_costs_one_eviction_however_old_the_backlog_is() {
    for phase_millis in (0..250).step_by(10) {
        for backlog_millis in [1000, 450] {
            let (mut sim, victim) = hung_in_a_cold_backlog(phase_millis, backlog_millis);
            hang_at_little_cost(&mut sim, victim, 3800);
            sim.finish();
            assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (1, 0), "at phase {phase_millis}");
        }
    }
}

/// A worker that has died is replaced by one that cannot reach `is_closed` peers. Gives the longest stall of event time.
fn stall_by_newcomer_millis(relays_from: usize, is_closed: impl Fn(Node) -> bool + 'static) -> u64 {
    let mut setup = Setup { event_time: true, ..packed(&[8, 8], 1, 9) };
    setup.config.relays_from = relays_from;
    let (mut sim, newcomer) = (Sim::protected(setup), Node::Worker(9));
    sim.crash(Node::Worker(0));
    sim.run_for_millis(15_000);
    sim.lose(move |&Packet { from, to, .. }| from == newcomer && is_closed(to) || to == newcomer && is_closed(from));
    sim.restart(Node::Worker(0));
    longest_stall_millis(&mut sim, 10_000, least_watermark_us)
}

fn least_watermark_us(sim: &Sim) -> Option<u64> {
    (8..16).map(|sink| sim.watermark_us(TaskId(sink))).min()
}

#[test]
fn a_new_worker_that_its_peers_cannot_reach_costs_under_two_seconds() {
    for relays_from in [usize::MAX, 0] {
        let stall = stall_by_newcomer_millis(relays_from, |peer| peer.is_worker());
        assert!(stall <= 2000, "event time stood still for {stall} ms");
    }
}

#[test]
fn so_does_one_that_only_one_neighbour_cannot_reach() {
    // In the grid it takes the first cell of nine, so these are its row and its column.
    for (relays_from, neighbours) in [(0, &[1, 2, 3, 6][..]), (usize::MAX, &[1, 4, 8])] {
        for closed in neighbours.iter().copied().map(Node::Worker) {
            let stall = stall_by_newcomer_millis(relays_from, move |peer| peer == closed);
            assert!(stall <= 2000, "without {closed:?}, event time stood still for {stall} ms");
        }
    }
}

#[test]
fn and_one_that_cannot_reach_the_standby_of_a_task_that_it_is_to_run() {
    for closed in [4, 5, 7, 8].map(Node::Worker) {
        let stall = stall_by_newcomer_millis(0, move |peer| peer == closed);
        assert!(stall <= 2000, "without {closed:?}, event time stood still for {stall} ms");
    }
}

/// It is back so soon that it becomes a standby, and gets its primaries by trades.
#[test]
fn or_the_other_standby_of_a_task_that_it_is_to_trade() {
    // It takes the middle cell, so these are outside its row and its column.
    for closed in [0, 2, 6, 8].map(Node::Worker) {
        let mut setup = Setup { event_time: true, ..packed(&[8, 8], 2, 9) };
        setup.config.relays_from = 0;
        let (mut sim, ends) = (settled(setup), [closed, Node::Worker(9)]);
        sim.lose(move |packet| packet.from != packet.to && ends.contains(&packet.from) && ends.contains(&packet.to));
        sim.crash(Node::Worker(4));
        sim.restart(Node::Worker(4));
        let stall = longest_stall_millis(&mut sim, 10_000, least_watermark_us);
        assert!(stall <= 2000, "without {closed:?}, event time stood still for {stall} ms");
    }
}

/// A job, and its worker that has hung with the last copy for eight seconds, since a new one joined.
fn stuck_beside_a_newcomer() -> (Sim, Node) {
    let mut sim = settled(packed(&[1], 1, 2));
    let (primary, standby) = (sim.primary(SOURCE), sim.standbys(SOURCE)[0]);
    sim.crash(standby);
    sim.restart(standby);
    sim.run_until(|sim| !sim.record().assignment.grid.newcomers.is_empty());
    sim.set_hung(primary, true);
    sim.run_for_millis(8000);
    (sim, primary)
}

#[test]
fn a_new_worker_is_not_evicted_for_greeting_one_that_is_stuck_with_a_last_copy() {
    let (mut sim, primary) = stuck_beside_a_newcomer();
    sim.set_hung(primary, false);
    sim.finish();
    assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (1, 0));
}

#[test]
fn nor_when_the_leader_hears_before_it_does_that_the_stuck_one_has_woken() {
    let (mut sim, primary) = stuck_beside_a_newcomer();
    sim.hold(move |packet| packet.from == primary && packet.to.is_worker());
    sim.set_hung(primary, false);
    sim.run_for_millis(100);
    sim.finish();
    assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (1, 0));
}

#[test]
fn a_new_worker_that_all_can_reach_soon_relays_and_runs_primaries() {
    let mut setup = packed(&[9, 9], 1, 9);
    setup.config.relays_from = 0;
    let mut sim = Sim::protected(setup);
    sim.crash(Node::Worker(0));
    sim.run_until_protected();
    sim.restart(Node::Worker(0));
    sim.run_for_millis(4000);
    assert!((0..18).any(|task| sim.primary(TaskId(task)) == Node::Worker(9)));
    assert!(sim.record().assignment.grid.newcomers.is_empty());
    sim.finish();
}

/// A watermark waits for the word that the frames before it are consumed, and the channel then goes quiet.
#[test]
fn an_acknowledgement_that_is_lost_with_a_relay_costs_under_two_seconds() {
    let delay_millis = |relays_from, victim| {
        let mut setup = Setup { event_time: true, ..packed(&[1, 9], 1, 9) };
        setup.config.relays_from = relays_from;
        let mut sim = settled(setup);
        go_idle(&mut sim);
        // With finality so slow, a frame's arrival and its consumption are acknowledged apart.
        let slowness = sim.hold(Packet::appends_to_ledger);
        feed_one_by_one(&mut sim, 20);
        sim.run_for_millis(330);
        let reached_us = sim.watermark_us(SOURCE);
        // The victim stops before it has passed the second word on.
        sim.hold(move |packet| packet.to == victim && matches!(packet.body(), Some(Body::Ack(_))));
        sim.lift(slowness);
        sim.run_for_millis(200);
        sim.pause(victim);
        let mut delay = 600;
        while (1..10).any(|sink| sim.watermark_us(TaskId(sink)) < reached_us) && delay < 10_000 {
            sim.run_for_millis(20);
            delay += 20;
        }
        delay
    };
    let worst = |relays_from| (0..9).map(Node::Worker).map(|victim| delay_millis(relays_from, victim)).max().unwrap();
    assert!(worst(usize::MAX) <= 2000);
    let delay = worst(0);
    assert!(delay <= 2000, "the watermark was late by {delay} ms");
}

/// A connection that is reset loses what was on it, and brings no new epoch.
#[test]
fn so_does_one_that_is_lost_with_a_connection() {
    // In the second job a worker may send so few probes at once that most have to wait their turn.
    for (parallelism, probes, limit) in [(1, 32, 1200), (9, 1, 2000)] {
        let mut setup = Setup { event_time: true, ..packed(&[1, parallelism], 1, 3) };
        setup.config.limits.probes = probes;
        let mut sim = settled(setup);
        go_idle(&mut sim);
        let slowness = sim.hold(Packet::appends_to_ledger);
        feed_one_by_one(&mut sim, 20);
        sim.run_for_millis(330);
        let reached_us = sim.watermark_us(SOURCE);
        let reset = sim.lose(|packet| matches!(packet.body(), Some(Body::Ack(_))));
        sim.lift(slowness);
        sim.run_for_millis(200);
        sim.lift(reset);
        let is_late = |sim: &Sim| (1..=parallelism).any(|sink| sim.watermark_us(TaskId(sink)) < reached_us);
        assert!(is_late(&sim), "no acknowledgement that matters was lost");
        let mut delay = 200;
        while is_late(&sim) && delay < 10_000 {
            sim.run_for_millis(20);
            delay += 20;
        }
        assert!(delay <= limit, "the watermark was late by {delay} ms");
    }
}

/// Two of the four hosts have a coordinator, and one has two workers. Event time stands still if any one channel does.
#[test]
fn the_return_of_a_paused_host_costs_under_a_second() {
    for (host, pause_millis) in (0..4).flat_map(|host| [3000, 3170, 12_000, 12_340].map(|millis| (host, millis))) {
        let mut setup = Setup { event_time: true, hosts: vec![0, 1, 2, 3, 0], ..packed(&[2, 5, 2], 1, 5) };
        (setup.config.relays_from, setup.config.carry) = (0, tarn_protocol::Carry::Classic);
        let workers = (0..5).filter(|slot| setup.hosts[*slot] == host).map(Node::Worker);
        let nodes = Vec::from_iter(workers.chain((host < 2).then_some(Node::Coordinator(host))));
        let mut sim = settled(setup);
        // The second time, it is on probation.
        for _ in 0..2 {
            nodes.iter().for_each(|node| sim.pause(*node));
            sim.run_for_millis(pause_millis);
            nodes.iter().for_each(|node| sim.resume(*node));
            let stall = longest_stall_millis(&mut sim, 8000, |sim| (7..9).map(|it| sim.watermark_us(TaskId(it))).min());
            assert!(stall <= 1000, "host {host} was away for {pause_millis} ms, and its return cost {stall} ms");
        }
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

#[test]
fn a_hang_of_a_worker_that_a_backlog_has_left_short_of_time_costs_under_two_seconds() {
    let (mut sim, victim) = short_of_time();
    sim.set_hung(victim, true);
    let stall = longest_stall_millis(&mut sim, 7000, Sim::committed);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

/// known-133. None of these cost an eviction at 72ae7e51. The tests above demand one, or a short stall, for the same hangs,
/// so a fix must either do without the hung worker while it keeps its place, or change those.
mod known_issues {
    use super::*;

    fn hang(sim: &mut Sim, victim: Node, millis: u64) {
        sim.set_hung(victim, true);
        sim.run_for_millis(millis);
        sim.set_hung(victim, false);
    }

    fn assert_no_eviction(mut sim: Sim) {
        sim.finish();
        assert_eq!(sim.count(Moment::Alarm), 0, "a sound worker was evicted");
    }

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn a_worker_that_a_backlog_holds_up_just_as_it_misses_the_ticks_keeps_its_place() {
        let (mut sim, victim) = short_of_time();
        let ticks = sim.hold(move |packet| packet.to == victim && packet.from.is_coordinator());
        sim.run_for_millis(600);
        sim.set_hung(victim, true);
        sim.lift(ticks);
        hang(&mut sim, victim, 3000);
        assert_no_eviction(sim);
    }

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn workers_that_a_backlog_holds_up_for_ever_longer_keep_their_places() {
        let mut sim = behind(true);
        for millis in [400, 1200, 2500, 3800] {
            for victim in (0..3).map(Node::Worker) {
                hang(&mut sim, victim, millis);
                sim.run_for_millis(300);
            }
        }
        assert_no_eviction(sim);
    }

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn so_does_one_whose_first_long_stall_comes_with_little_warning() {
        for millis in [2000, 2500, 3800] {
            let (mut sim, victim) = short_of_time();
            hang(&mut sim, victim, millis);
            assert_no_eviction(sim);
        }
    }

    /// The second backlog is the oldest that the drill `cold_backlog` drew.
    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn a_cold_backlog_excuses_a_stall_once_it_is_a_second_old() {
        for phase_millis in (0..250).step_by(10) {
            for backlog_millis in [1000, 3000] {
                let (mut sim, victim) = hung_in_a_cold_backlog(phase_millis, backlog_millis);
                hang(&mut sim, victim, 3800);
                assert_no_eviction(sim);
            }
        }
    }

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn in_overload_a_worker_that_is_late_to_answer_its_peers_is_given_three_seconds() {
        let mut sim = Sim::protected(chain(1));
        sim.overload();
        sim.run_for_millis(6000);
        let late = sim.primary(MIDDLE);
        hang(&mut sim, late, 300);
        sim.run_for_millis(300);
        sim.set_hung(late, true);
        assert_eq!(count_within(&mut sim, Moment::Takeover, 3000), 0, "a sound worker was evicted");
        sim.run_until_next(Moment::Takeover);
        sim.set_hung(late, false);
        sim.finish();
    }
}
