//! A few thousand seeds, and the evidence that they would notice a bug.

use strum::VariantArray;
use tarn_protocol::{Safeguard, TaskId, TraceEvent};
use tarn_sim::{Moment, Operation, Setup, Sim, Trial, is_drilled, is_for_calls, is_local};

const ONLY_IF_LOCAL: [TraceEvent; 3] =
    [TraceEvent::SealEstablished, TraceEvent::DroppedOrphans, TraceEvent::VoidedIncarnation];
const ONLY_IF_THIN: [Moment; 2] = [Moment::FollowedThinly, Moment::FilledThin];
const ONLY_IF_STANDING_IN: [Moment; 2] = [Moment::StoodIn, Moment::SequenceTaken];

#[test]
fn seeds_keep_every_promise_and_reach_every_rare_path() {
    let summary = Trial::default().run_all(0..5000);
    assert_eq!(summary.failures.first_key_value(), None, "replay it with `tarn-sim trace SEED`");
    let unreached: Vec<Moment> = Moment::all().filter(|moment| !summary.counts.contains_key(moment)).collect();
    assert_eq!(unreached, [&ONLY_IF_LOCAL.map(Moment::from)[..], &ONLY_IF_STANDING_IN, &ONLY_IF_THIN].concat());
}

#[test]
fn so_they_do_under_local_finality() {
    let local = Trial { local: true, ..Trial::default() };
    for trial in [local, Trial { event_time: true, ..local }] {
        let summary = trial.run_all(0..800);
        assert_eq!(summary.failures.first_key_value(), None, "replay it with `tarn-sim trace SEED` as {trial:?}");
        assert!(ONLY_IF_LOCAL.iter().all(|event| summary.counts.contains_key(&Moment::from(*event))));
    }
    let summary = Trial { operated: true, ..local }.run_all(0..500);
    assert_eq!(summary.failures.first_key_value(), None, "replay it with `tarn-sim trace SEED --local --operated`");
}

#[test]
fn every_call_is_made_and_none_shows_what_a_rollback_takes_back() {
    for (local, operated) in [(false, false), (true, false), (false, true), (true, true)] {
        let trial = Trial { calling: true, local, operated, ..Trial::default() };
        assert_eq!(trial.run_all(0..300).failures.first_key_value(), None, "replay it as {trial:?}");
    }
}

#[test]
fn so_they_do_in_zones() {
    for local in [false, true] {
        let trial = Trial { zoned: true, local, ..Trial::default() };
        assert_eq!(trial.run_all(0..300).failures.first_key_value(), None, "replay it as {trial:?}");
    }
}

#[test]
fn so_they_do_with_thin_standbys() {
    for (local, operated) in [(false, false), (true, false), (false, true)] {
        let trial = Trial { thin: true, local, operated, ..Trial::default() };
        let summary = trial.run_all(0..200);
        assert_eq!(summary.failures.first_key_value(), None, "replay it as {trial:?}");
        assert!(ONLY_IF_THIN.iter().all(|moment| summary.counts.contains_key(moment)));
    }
}

#[test]
fn so_they_do_while_sinks_stand_in_for_their_predecessors() {
    for (local, operated, calling) in [(false, false, true), (true, false, false), (true, true, true)] {
        let trial = Trial { stand_ins: true, local, operated, calling, ..Trial::default() };
        let summary = trial.run_all(0..200);
        assert_eq!(summary.failures.first_key_value(), None, "replay it as {trial:?}");
        assert!(ONLY_IF_STANDING_IN.iter().all(|moment| summary.counts.contains_key(moment)));
    }
}

#[test]
fn so_they_do_while_packets_are_lost() {
    for seed in (1_000_000_000..).step_by(3).take(200) {
        assert_eq!(Trial::default().run(seed).failure, None, "replay it with `tarn-sim trace {seed}`");
    }
}

#[test]
fn watermarks_arrive_and_never_overtake_a_record() {
    let summary = Trial { event_time: true, ..Trial::default() }.run_all(0..2000);
    assert_eq!(summary.failures.first_key_value(), None, "replay it with `tarn-sim trace SEED --event-time`");
}

#[test]
fn an_operator_can_drain_stop_cancel_and_upgrade_whatever_fails_meanwhile() {
    let summary = Trial { operated: true, ..Trial::default() }.run_all(0..1500);
    assert_eq!(summary.failures.first_key_value(), None, "replay it with `tarn-sim trace SEED --operated`");
    let unreached: Vec<Moment> = Operation::all().filter(|moment| !summary.counts.contains_key(moment)).collect();
    assert_eq!(unreached, []);
}

#[test]
fn watermarks_hold_through_whatever_an_operator_does() {
    let summary = Trial { operated: true, event_time: true, ..Trial::default() }.run_all(0..1500);
    assert_eq!(
        summary.failures.first_key_value(),
        None,
        "replay it with `tarn-sim trace SEED --operated --event-time`"
    );
}

#[test]
fn the_leader_evicts_nobody_who_is_only_late_and_soon_replaces_whoever_has_failed() {
    let summary = Trial { drilled: true, ..Trial::default() }.run_all(0..500);
    assert_eq!(summary.failures.first_key_value(), None, "replay it with `tarn-sim trace SEED --drilled`");
}

/// The one seed in a million that once gave wrong output: a sink committed from a replay that nobody had checked yet.
/// A seed's run changes with the protocol and the nemesis, so a scenario in `found.rs` holds the case itself.
#[test]
fn a_ledger_that_forgets_between_two_rollbacks_gives_no_wrong_output() {
    assert_eq!(Trial::default().run(370_032).failure, None);
}

/// These once passed a limit on input, or the deadline. Their runs change with the protocol, so scenarios in `memory.rs` and
/// `long_logs.rs` hold the cases themselves.
#[test]
fn restores_keep_to_their_limits_and_their_deadline() {
    for seed in [40_077_001, 40_175_343, 40_039_357] {
        assert_eq!(Trial { local: true, ..Trial::default() }.run(seed).failure, None, "seed {seed}");
    }
}

/// The simulator once took an evicted thin standby for its task's primary, which had got its role in the same epoch.
#[test]
fn a_checkpoint_may_be_pruned_that_only_an_evicted_standby_counts_on() {
    assert_eq!(Trial { local: true, thin: true, ..Trial::default() }.run(2_100_032_105).failure, None);
}

#[test]
fn a_seed_repeats_its_run_exactly() {
    for seed in 0..50 {
        assert_eq!(Trial::default().run(seed), Trial::default().run(seed));
    }
    assert_ne!(Trial::default().run(0).fingerprint, Trial::default().run(1).fingerprint);
}

#[test]
fn taking_away_any_safeguard_makes_some_seed_fail() {
    // Fewer than one seed in a thousand needs these, so each has a story in `scenarios/local_finality.rs` instead.
    let rare =
        [Safeguard::ConsumersCheckFirst, Safeguard::OwnerAfterSeal, Safeguard::ConsumersSealFirst, Safeguard::SinkSeal];
    for &safeguard in Safeguard::VARIANTS.iter().filter(|safeguard| !rare.contains(safeguard)) {
        let trial = Trial { without: Some(safeguard), ..Trial::default() };
        let (seed, _) = trial.first_failure(0..20_000).unwrap_or_else(|| panic!("no seed needs {safeguard:?}"));
        let event_time = safeguard == Safeguard::WatermarkWait;
        let operated = safeguard == Safeguard::RestBeforeStop;
        let kept = Trial {
            event_time,
            operated,
            calling: is_for_calls(safeguard),
            drilled: is_drilled(safeguard),
            local: is_local(safeguard),
            thin: safeguard == Safeguard::SpareThin,
            stand_ins: safeguard == Safeguard::StandInKeepsFloors,
            ..Trial::default()
        };
        assert_eq!(kept.run(seed).failure, None, "seed {seed} fails even with {safeguard:?}");
    }
}

#[test]
fn a_thousand_workers_survive_a_crash_a_pause_and_the_loss_of_their_leader() {
    let mut setup = Setup::chain(&[100, 800, 100], 1);
    (setup.hosts, setup.config.workers, setup.roles_apart) = ((0..1000).collect(), 1000, false);
    let mut sim = Sim::new(setup);
    let await_protection = |sim: &mut Sim| {
        while !sim.is_protected() {
            sim.run_for_millis(50);
        }
    };
    await_protection(&mut sim);
    sim.crash(sim.primary(TaskId(500)));
    sim.run_until_next(Moment::Takeover);
    await_protection(&mut sim);
    let sleeper = sim.primary(TaskId(950));
    sim.pause(sleeper);
    sim.run_until_next(Moment::Takeover);
    sim.resume(sleeper);
    await_protection(&mut sim);
    sim.crash(sim.leader());
    sim.finish();
    assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (2, 0));
}

/// In these, two workers with a task's old files once won its seat from each other in every epoch.
/// Their runs change with the protocol, so the protocol's `placement/tests.rs` holds the case itself.
#[test]
fn a_standby_that_reuses_old_files_keeps_its_seat() {
    for seed in [409_740, 448_860, 524_741] {
        assert_eq!(Trial::default().run(seed).failure, None, "seed {seed}");
    }
}

/// The ledger forgets a seal between two restores of one task, and the steps that it had overruled come back.
#[test]
fn a_task_that_is_restored_again_replays_no_other_history_than_its_consumers_have() {
    let seed = 2_100_036_176;
    let summary = Trial { local: true, zoned: true, ..Trial::default() }.run_all(seed..seed + 1);
    assert_eq!(summary.failures.first_key_value(), None);
    assert!(summary.counts.contains_key(&TraceEvent::RestoreAbandoned.into()));
}
