//! Queues keep to their limits in a recovery and in an outage, and the job still gets through.

use super::*;
use std::time::Duration;
use tarn_protocol::TraceEvent;

const UNCONSUMED_BYTES: usize = 3000;

/// A job that has made many times its limit on output since its last checkpoint.
fn far_from_checkpoint(mut setup: Setup) -> Sim {
    setup.config.checkpoint_interval = Duration::from_secs(20);
    (setup.config.limits.unconsumed_bytes, setup.config.limits.kept_bytes) = (UNCONSUMED_BYTES, 0);
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(4000);
    sim
}

/// Lets a replay go as far as it will, and checks that it has filled its queue and no more.
fn assert_replay_waits(sim: &mut Sim, task: TaskId) {
    let held_bytes = |sim: &Sim| sim.backlogs(sim.primary(task)).map(|backlog| backlog.output_bytes).sum::<usize>();
    sim.run_until_task(task, TraceEvent::ReplaysLedger);
    // A producer that has drawn very small pages of the ledger is slow to begin its own replay.
    sim.run_until(|sim| held_bytes(sim) >= UNCONSUMED_BYTES);
    sim.run_for_millis(200);
    let output_bytes = held_bytes(sim);
    assert!((UNCONSUMED_BYTES..2 * UNCONSUMED_BYTES).contains(&output_bytes), "it holds {output_bytes} bytes");
}

#[test]
fn a_replay_waits_for_a_slow_consumer_though_a_quick_one_asks_for_more() {
    let mut sim = far_from_checkpoint(Setup::chain(&[1, 2], 1));
    sim.crash_every_copy(SOURCE);
    sim.hold(|packet| has_frames_for(packet, TaskId(2)));
    assert_replay_waits(&mut sim, SOURCE);
    sim.finish();
}

#[test]
fn a_replay_waits_for_its_sink_to_learn_what_is_committed() {
    let mut sim = far_from_checkpoint(chain(1));
    sim.crash_every_copy(SINK);
    sim.hold(Packet::opens_sink);
    assert_replay_waits(&mut sim, SINK);
    sim.finish();
}

/// The last task takes the source's frames long after those that came by way of the middle, or not before the crash.
#[test]
fn a_replay_ends_under_a_lower_limit_than_its_steps_were_taken_under() {
    for has_caught_up in [false, true] {
        let mut setup = graph(&[(&[], false), (&[0], false), (&[0, 1], true)]);
        setup.config.checkpoint_interval = Duration::from_secs(20);
        let mut sim = Sim::protected(setup);
        let source = sim.primary(SOURCE);
        let barrier = sim.hold(move |packet| packet.from == source && has_frames_for(packet, SINK));
        sim.run_for_millis(300);
        if has_caught_up {
            sim.lift(barrier);
            sim.run_for_millis(300);
        }
        sim.lower_unconsumed_limit(500);
        sim.living().into_iter().for_each(|node| sim.crash(node));
        sim.finish();
    }
}

#[test]
fn a_workers_logs_keep_to_their_limit_while_the_control_store_is_away() {
    const LOGS_BYTES: usize = 60_000;
    for tolerate in [0, 1, 2] {
        let mut setup = Setup::chain(&[3, 3], tolerate);
        (setup.hosts, setup.config.workers, setup.roles_apart) = ((0..3).collect(), 3, false);
        setup.config.limits.logs_bytes = LOGS_BYTES;
        let mut sim = Sim::protected(setup);
        sim.hold(|packet| is_for(packet, Store::Control));
        sim.run_for_millis(10_000);
        for worker in sim.living().into_iter().filter(|node| node.is_worker()) {
            let log_bytes: usize = sim.backlogs(worker).map(|backlog| backlog.log_bytes).sum();
            assert!(log_bytes.abs_diff(LOGS_BYTES) < LOGS_BYTES / 4, "{worker:?} holds {log_bytes} bytes");
        }
        sim.finish();
    }
}

#[test]
fn a_worker_whose_logs_are_full_does_not_wait_out_the_cut_interval() {
    let (mut setup, long) = (chain(1), Duration::from_secs(60));
    (setup.config.cut_interval, setup.config.checkpoint_interval) = (long, long);
    setup.config.limits.logs_bytes = 60_000;
    let mut sim = Sim::protected(setup);
    let stall_millis = longest_stall_millis(&mut sim, 20_000, Sim::committed);
    assert!(stall_millis < 500, "output stood still for {stall_millis} ms");
    sim.finish();
}

/// The source has read some of its ledger's pages, and so has written no seal. A page alone fills a worker's logs.
#[test]
fn a_replay_that_waits_between_two_pages_of_its_ledger_may_be_replaced() {
    for strike in [Sim::crash, Sim::pause] {
        for victim in [SOURCE, MIDDLE, SINK] {
            let mut setup = chain(1);
            setup.config.limits.logs_bytes = 4000;
            let mut sim = far_from_checkpoint(setup);
            sim.crash_every_copy(SOURCE);
            let barrier = sim.hold(|packet| has_frames_for(packet, MIDDLE));
            assert_replay_waits(&mut sim, SOURCE);
            let replays = sim.count(TraceEvent::ReplaysLedger);
            let worker = sim.primary(victim);
            strike(&mut sim, worker);
            sim.lift(barrier);
            sim.run_until(|sim| sim.count(TraceEvent::ReplaysLedger) > replays);
            sim.finish();
        }
    }
}

/// The consumer's successor has missed the last ticks, and the new leader knows no frontier to tell it.
#[test]
fn a_replay_keeps_to_its_limit_though_the_frontier_was_lost_with_the_leader() {
    const LIMIT_BYTES: usize = 1500;
    let mut setup = chain(1);
    (setup.config.cut_interval, setup.config.checkpoint_interval) = (Duration::from_secs(20), Duration::from_secs(20));
    (setup.config.limits.unconsumed_bytes, setup.config.limits.kept_bytes) = (LIMIT_BYTES, 0);
    let mut sim = Sim::protected(setup);
    let successor = sim.standbys(MIDDLE)[0];
    let leader = sim.leader();
    sim.lose(move |packet| (packet.from, packet.to) == (leader, successor));
    sim.run_for_millis(300);
    [leader, sim.primary(SOURCE), sim.primary(MIDDLE)].into_iter().for_each(|node| sim.crash(node));
    sim.run_until_task(SOURCE, Moment::Takeover);
    sim.run_until(|sim| {
        let output_bytes: usize = sim.backlogs(sim.primary(SOURCE)).map(|backlog| backlog.output_bytes).sum();
        assert!(output_bytes < LIMIT_BYTES + 200, "the replay holds {output_bytes} bytes");
        sim.is_protected()
    });
}

/// The consumer tells the successor how far it is before that one has replayed the frames that wait there.
#[test]
fn a_task_that_is_held_up_keeps_to_its_input_limit_when_its_producer_is_replaced() {
    let mut setup = chain(1);
    (setup.config.limits.input_bytes, setup.config.limits.unconsumed_bytes) = (1000, UNCONSUMED_BYTES);
    (setup.config.cut_interval, setup.config.checkpoint_interval) = (Duration::from_secs(20), Duration::from_secs(20));
    let mut sim = Sim::protected(setup);
    let input_bytes = |sim: &Sim| sim.backlogs(sim.primary(SINK)).map(|backlog| backlog.input_bytes).sum::<usize>();
    sim.hold(|packet| is_for(packet, Store::Output));
    sim.run_for_millis(1000);
    let full_bytes = input_bytes(&sim);
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(MIDDLE, TraceEvent::WentLive);
    sim.run_for_millis(500);
    assert!(full_bytes > 0);
    assert_eq!(input_bytes(&sim), full_bytes);
    sim.finish();
}

#[test]
fn a_task_queues_little_for_a_slow_consumer_and_more_for_one_that_has_stalled() {
    const UNSENT_BYTES: usize = 1600;
    let mut setup = Setup::chain(&[1, 1], 1);
    // The consumer has credit for one frame at a time.
    (setup.config.limits.input_bytes, setup.config.limits.unsent_bytes) = (1, UNSENT_BYTES);
    let (mut sim, consumer) = (Sim::protected(setup), TaskId(1));
    let unsent_bytes = |sim: &Sim| sim.backlogs(sim.primary(SOURCE)).map(|it| it.unsent_bytes).sum::<usize>();
    let mut most_bytes = 0;
    for _ in 0..40 {
        let barrier = sim.hold(move |packet| has_frames_for(packet, consumer));
        sim.run_for_millis(30);
        most_bytes = most_bytes.max(unsent_bytes(&sim));
        sim.lift(barrier);
        sim.run_for_millis(1);
    }
    assert!((UNSENT_BYTES / 8..UNSENT_BYTES / 2).contains(&most_bytes), "{most_bytes} bytes waited");
    let barrier = sim.hold(move |packet| has_frames_for(packet, consumer));
    sim.run_until(|sim| unsent_bytes(sim) >= UNSENT_BYTES);
    assert_eq!(sim.record().assignment.takeovers, 0);
    sim.lift(barrier);
    sim.finish();
}
