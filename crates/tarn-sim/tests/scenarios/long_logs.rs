//! Logs that are too long to be held, sent or written at once.

use super::*;
use std::time::Duration;
use tarn_protocol::message::FromStandby;
use tarn_protocol::{TraceEvent, wire};

/// Between cuts and between checkpoints. None comes before a scenario has its failure.
const LONG: Duration = Duration::from_secs(60);

#[test]
fn a_rollback_holds_little_of_a_long_ledger_at_a_time() {
    let mut setup = chain(1);
    (setup.config.cut_interval, setup.config.checkpoint_interval) = (LONG, LONG);
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(20_000);
    go_idle(&mut sim);
    let (whole_bytes, lives) = (sim.log_bytes_at(MIDDLE), sim.count(TraceEvent::WentLive));
    sim.crash_every_copy(SOURCE);
    sim.run_until_task(MIDDLE, TraceEvent::ReplaysLedger);
    let mut most_bytes = 0;
    sim.run_until(|sim| {
        most_bytes = most_bytes.max(sim.log_bytes_at(MIDDLE));
        sim.count(TraceEvent::WentLive) == lives + 3
    });
    assert!(most_bytes < whole_bytes / 10, "the replay held {most_bytes} bytes of a log of {whole_bytes}");
    sim.finish();
}

/// Far less than the logs below, and several times what their job's limits allow in one piece.
const PIECE_BYTES_MAX: usize = 20_000;

/// A job whose logs have grown for twenty seconds, without a cut.
fn with_long_logs(tolerate: usize) -> Sim {
    let mut setup = chain(tolerate);
    (setup.config.cut_interval, setup.config.checkpoint_interval) = (LONG, LONG);
    (setup.config.limits.message_bytes, setup.config.limits.commit_bytes) = (40, 100);
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(20_000);
    sim
}

/// Checks that a takeover of the sink lets the job catch up, with no other change of primary.
fn assert_takes_over(mut sim: Sim) {
    sim.crash(sim.primary(SINK));
    sim.run_until_task(SINK, TraceEvent::WentLive);
    go_idle(&mut sim);
    sim.run_until(Sim::has_committed_all_input);
    assert_eq!((sim.count(TraceEvent::Promoted), sim.count(TraceEvent::ReplaysLedger)), (1, 0));
    sim.finish();
}

#[test]
fn a_takeover_writes_a_long_log_to_the_ledger_in_pieces() {
    let mut sim = with_long_logs(1);
    sim.lose(|packet| packet.ledger_bytes() > PIECE_BYTES_MAX);
    assert_takes_over(sim);
}

#[test]
fn a_fellow_standby_hands_over_a_long_log_in_pieces() {
    let mut sim = with_long_logs(2);
    sim.lose(|packet| packet.body().is_some_and(|body| wire::encode(body).len() > PIECE_BYTES_MAX));
    sim.lose(|packet| match packet.body() {
        Some(Body::FromStandby(FromStandby::Answer { steps, .. })) => wire::encode(steps).len() > 400,
        _ => false,
    });
    let starvation = starve_standby(&mut sim, SINK);
    sim.run_for_millis(200);
    sim.crash(sim.primary(SINK));
    sim.lift(starvation);
    sim.run_until_task(SINK, TraceEvent::Settled);
    assert!(sim.count(TraceEvent::ExtendedByFellow) > 1);
    sim.finish();
}

/// Each read of a page takes up to 40 ms, and the seeds draw pages of different sizes.
#[test]
fn a_rollback_to_the_very_start_does_not_wait_for_each_page_of_the_ledger_in_turn() {
    for seed in 0..12 {
        let mut setup = Setup { seed, store_latency: Duration::from_millis(10), ..chain(1) };
        setup.config.checkpoint_interval = Duration::from_secs(30);
        let mut sim = Sim::protected(setup);
        sim.run_for_millis(10_000);
        restart_every_worker(&mut sim);
        sim.run_until_next(Moment::TargetStored);
        sim.run_for_millis(5000);
        assert!(!sim.record().is_restoring(), "seed {seed} is still replaying");
        sim.finish();
    }
}
