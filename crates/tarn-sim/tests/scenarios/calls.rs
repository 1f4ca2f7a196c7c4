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
