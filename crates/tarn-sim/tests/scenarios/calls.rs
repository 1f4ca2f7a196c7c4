//! Rule 14: calls that write. The audit takes what each shows as it takes output.

use super::*;
use std::panic::{AssertUnwindSafe, catch_unwind};
use tarn_protocol::{Finality, Safeguard, TraceEvent};
use tarn_sim::{FailureKind, Fencing};

const FINALITIES: [Finality; 2] = [Finality::Global, Finality::Local];

/// Cuts are so rare that none keeps a step.
fn calling(finality: Finality, fencing: Fencing, without: Option<Safeguard>) -> Sim {
    let mut setup = Setup { makes_calls: true, fencing, ..chain(1) };
    let long = Duration::from_secs(15);
    (setup.config.cut_interval, setup.config.checkpoint_interval) = (long, long);
    (setup.config.finality, setup.config.without) = (finality, without);
    Sim::protected(setup)
}

#[test]
fn rule_14_a_write_waits_until_its_step_is_settled() {
    for finality in FINALITIES {
        let tell = |sim: &mut Sim| {
            let commits = sim.hold(|packet| packet.committer().is_some());
            sim.run_for_millis(100);
            restart_every_worker(sim);
            sim.run_until_task(SINK, TraceEvent::WentLive);
            sim.lift(commits);
            sim.finish();
        };
        tell(&mut calling(finality, Fencing::LastWins, None));
        let mut sim = calling(finality, Fencing::LastWins, Some(Safeguard::CallAfterCommit));
        assert!(catch_unwind(AssertUnwindSafe(|| tell(&mut sim))).is_err(), "a final step was enough");
        assert_eq!(sim.failure().map(|failure| failure.kind), Some(FailureKind::Wrong));
    }
}

#[test]
fn an_idle_sink_settles_calls_without_the_control_store_and_then_writes_no_more() {
    for finality in FINALITIES {
        for fencing in [Fencing::LastWins, Fencing::EachPartition] {
            let mut sim = calling(finality, fencing, None);
            go_idle(&mut sim);
            let (output, cut) = (sim.inputs_and_answers().1, sim.record().progress.cut);
            sim.lose(|packet| is_for(packet, Store::Control));
            sim.set_congested(sim.primary(SINK), true);
            sim.take_traffic();
            feed_one_by_one(&mut sim, 20);
            sim.run_for_millis(100);
            assert!(sim.take_traffic().calls > 0, "{finality:?} {fencing:?}");
            assert_eq!((sim.inputs_and_answers().1, sim.record().progress.cut), (output, cut));
            sim.run_for_millis(500);
            assert_eq!(sim.take_traffic().calls, 0, "every call had been made");
            sim.lose(|packet| packet.committer().is_some_and(|_| panic!("no call waits")));
            sim.run_for_millis(500);
        }
    }
}

/// The old sink tells the leader what it has settled, and all but the caller's worker hear of that.
#[test]
fn a_new_leader_learns_what_is_settled_from_any_worker() {
    for finality in FINALITIES {
        for fencing in [Fencing::LastWins, Fencing::EachPartition] {
            let mut sim = calling(finality, fencing, None);
            go_idle(&mut sim);
            let (caller, sink, leader) = (sim.primary(MIDDLE), sim.primary(SINK), sim.leader());
            // Any call that the new sink had of its own would have it settle again.
            sim.run_until_cut();
            [sink, sim.standbys(SINK)[0]].into_iter().for_each(|worker| sim.set_congested(worker, true));
            let commits = sim.hold(|packet| packet.committer().is_some());
            feed_one_by_one(&mut sim, 20);
            sim.run_for_millis(50);
            sim.lose(move |packet| (packet.from, packet.to) == (leader, caller));
            sim.lift(commits);
            sim.run_for_millis(100);
            sim.take_traffic();
            [sink, leader].into_iter().for_each(|node| sim.crash(node));
            sim.run_for_millis(5_000);
            assert!(sim.take_traffic().callers.contains(&caller), "{finality:?} {fencing:?}");
        }
    }
}

#[test]
fn another_sink_settles_while_the_first_cannot_commit_and_only_then() {
    for finality in FINALITIES {
        for fencing in [Fencing::LastWins, Fencing::EachPartition] {
            let mut setup = Setup { makes_calls: true, fencing, ..Setup::chain(&[1, 1, 4], 1) };
            setup.config.finality = finality;
            let mut sim = Sim::protected(setup);
            go_idle(&mut sim);
            // With no output of their own, sinks commit only in order to settle.
            (2..6).for_each(|task| sim.set_congested(sim.primary(TaskId(task)), true));
            for stuck in [SINK.0, SINK.0 + 1, SINK.0 + 2] {
                // An appending sink refreshes its bookmark in any case.
                let is_unneeded = move |task| stuck == SINK.0 && task != SINK && matches!(fencing, Fencing::LastWins);
                let unneeded = sim.lose(move |packet| {
                    assert!(!packet.committer().is_some_and(is_unneeded), "the first sink is sound");
                    false
                });
                let commits = sim.hold(move |packet| packet.committer().is_some_and(|task| task.0 < stuck));
                sim.take_traffic();
                feed_one_by_one(&mut sim, 20);
                sim.run_for_millis(1_500);
                assert!(sim.take_traffic().calls > 0, "{finality:?} {fencing:?}, before task {stuck}");
                [unneeded, commits].into_iter().for_each(|barrier| sim.lift(barrier));
                sim.run_for_millis(500);
                assert_eq!(sim.take_traffic().calls, 0, "every call had been made");
            }
        }
    }
}

/// A leader that is cut off with the worker goes on issuing ticks, so ticks alone must not renew the lease.
#[test]
fn a_worker_that_is_cut_off_with_a_queue_of_settled_calls_ceases_to_make_them() {
    for finality in FINALITIES {
        for takes_leader in [false, true] {
            let mut setup = Setup { makes_calls: true, is_service_slow: true, ..chain(1) };
            // No cut of the simulated job has its calls, so the successor must find them in its replay.
            let long = Duration::from_secs(60);
            (setup.config.cut_interval, setup.config.checkpoint_interval, setup.config.finality) =
                (long, long, finality);
            let lease_ms = setup.config.lease().as_millis() as u64;
            let mut sim = Sim::protected(setup);
            go_idle(&mut sim);
            feed_one_by_one(&mut sim, 1_500);
            let caller = sim.primary(MIDDLE);
            let island = [caller, if takes_leader { sim.leader() } else { caller }];
            assert!(sim.take_traffic().callers.contains(&caller));
            sim.lose(move |packet| island.contains(&packet.from) != island.contains(&packet.to));
            sim.run_for_millis(lease_ms + 20);
            sim.take_traffic();
            sim.run_for_millis(8_000);
            let callers = sim.take_traffic().callers;
            assert!(!callers.contains(&caller), "{finality:?}, with the leader: {takes_leader}");
            assert!(callers.contains(&sim.primary(MIDDLE)), "its successor goes on with the queue");
        }
    }
}
