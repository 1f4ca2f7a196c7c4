//! Output commits once its own causal past is durable. Each story of a rule is told twice: with the rule, and without.

use super::*;
use std::panic::{AssertUnwindSafe, catch_unwind};
use tarn_protocol::{Carry, Finality, Safeguard, TraceEvent};
use tarn_sim::FailureKind;

/// A task that is its own source and sink. It commits whatever befalls the chain, and so raises a rollback's target.
const BYSTANDER: TaskId = TaskId(3);

fn chain_and_bystander(without: Option<Safeguard>) -> Sim {
    let mut setup = graph(&[(&[], false), (&[0], false), (&[1], true), (&[], true)]);
    (setup.config.finality, setup.config.without) = (Finality::Local, without);
    setup.config.checkpoint_interval = Duration::from_secs(15);
    Sim::protected(setup)
}

#[track_caller]
fn needs(safeguard: Safeguard, otherwise: FailureKind, story: impl Fn(&mut Sim)) {
    let tell = |sim: &mut Sim| {
        story(sim);
        sim.finish();
    };
    tell(&mut chain_and_bystander(None));
    let mut sim = chain_and_bystander(Some(safeguard));
    assert!(catch_unwind(AssertUnwindSafe(|| tell(&mut sim))).is_err(), "the story does not need {safeguard:?}");
    assert_eq!(sim.failure().map(|failure| failure.kind), Some(otherwise));
}

fn hold_appends_of(sim: &mut Sim, worker: Node) -> BarrierId {
    sim.hold(move |packet| packet.from == worker && packet.appends_to_ledger())
}

/// Cuts every copy of the source and the middle off from the coordinators. The rollback then reads the source's ledger,
/// and after `between` the middle's.
fn roll_back_around_zombies(sim: &mut Sim, between: impl FnOnce(&mut Sim)) {
    let zombies = [SOURCE, MIDDLE].map(|task| [sim.standbys(task), vec![sim.primary(task)]].concat()).concat();
    sim.lose(move |&Packet { from, to, .. }| {
        from.is_coordinator() && zombies.contains(&to) || to.is_coordinator() && zombies.contains(&from)
    });
    let late_read = sim.hold(|packet| packet.ledger_reader() == Some(MIDDLE));
    sim.run_until_task(SOURCE, TraceEvent::ReplaysLedger);
    between(sim);
    sim.run_for_millis(100);
    sim.lift(late_read);
    sim.run_until_task(MIDDLE, TraceEvent::WentLive);
}

/// Replaces a source whose last steps have reached only the ledger, and holds its successor's seal back.
fn take_over_with_late_seal(sim: &mut Sim) -> BarrierId {
    mute(sim, SOURCE);
    sim.run_for_millis(100);
    let late_seal = hold_appends_of(sim, sim.standbys(SOURCE)[0]);
    sim.crash(sim.primary(SOURCE));
    sim.run_for_millis(100);
    late_seal
}

/// The share of the records, in per cent, that wait for one silent worker of 32 on their way through four shuffles' tasks.
fn waiting_percent(finality: Finality, carry: Carry) -> usize {
    let mut setup = packed(&[32; 4], 1, 32);
    (setup.config.finality, setup.config.carry, setup.config.adapts_silence) = (finality, carry, false);
    let mut sim = Sim::protected(setup);
    go_idle(&mut sim);
    let (before, _) = sim.inputs_and_answers();
    sim.pause(sim.primary(TaskId(40)));
    for input in 0..1000 {
        sim.feed(TaskId(input % 32));
        sim.run_for_millis(u64::from(input % 4 == 0));
    }
    sim.run_for_millis(150);
    assert_eq!(sim.count(Moment::Alarm), 0);
    let (inputs, answers) = sim.inputs_and_answers();
    sim.finish();
    100 * (inputs - answers) / (inputs - before)
}

#[test]
fn a_silent_worker_delays_only_the_records_that_pass_through_its_tasks() {
    let shares = |finality| [Carry::Pessimistic, Carry::Classic].map(|carry| waiting_percent(finality, carry));
    let (global, local) = (shares(Finality::Global), shares(Finality::Local));
    println!("per cent that wait, without carried decisions and with them: {global:?} if global, {local:?} if local");
    assert_eq!(global, [100, 100]);
    assert!(local[0] < 30 && local[1] < local[0], "{local:?}");
}

#[test]
fn output_goes_on_without_any_coordinator() {
    let mut sim = chain_and_bystander(None);
    sim.living().into_iter().filter(|node| node.is_coordinator()).for_each(|coordinator| sim.crash(coordinator));
    sim.run_for_millis(2000);
    go_idle(&mut sim);
    assert!(sim.has_committed_all_input());
    restart_every_worker(&mut sim);
    sim.finish();
}

#[test]
fn rule_2_a_frame_waits_for_the_ledger() {
    needs(Safeguard::FrameAfterLedger, FailureKind::Halted, |sim| {
        hold_appends_of(sim, sim.primary(MIDDLE));
        sim.run_for_millis(100);
        sim.crash_every_copy(MIDDLE);
        sim.run_until_task(SINK, TraceEvent::FirstCommit);
    });
}

#[test]
fn rule_9_a_rollback_drops_the_steps_whose_frames_a_zombie_made_after_the_read() {
    needs(Safeguard::DropOrphans, FailureKind::Halted, |sim| {
        roll_back_around_zombies(sim, |_| {});
        assert!(sim.count(TraceEvent::DroppedOrphans) > 0);
    });
}

#[test]
fn rule_10_a_takeover_that_fails_its_check_hides_no_step_in_the_ledger() {
    needs(Safeguard::CheckBeforeSeal, FailureKind::Halted, |sim| {
        starve_standby(sim, SOURCE);
        sim.run_for_millis(100);
        [SOURCE, MIDDLE].into_iter().for_each(|task| sim.crash(sim.primary(task)));
    });
}

/// The middle's successor has lost the steps that needed the source's, so the source's successor passes its own check.
#[test]
fn rule_10_nor_does_one_whose_consumer_fails_its_check() {
    needs(Safeguard::ConsumersCheckFirst, FailureKind::Halted, |sim| {
        for task in [MIDDLE, SOURCE] {
            starve_standby(sim, task);
            sim.run_for_millis(100);
        }
        // The middle hears no frame, so it cannot finish its replay and ask for the rollback.
        let slow_replay = sim.hold(|packet| has_frames_for(packet, MIDDLE));
        [SOURCE, MIDDLE, SINK].into_iter().for_each(|task| sim.crash(sim.primary(task)));
        sim.run_for_millis(100);
        sim.lift(slow_replay);
    });
}

#[test]
fn rule_10_no_new_frame_takes_the_number_of_one_that_a_consumers_ledger_has_read() {
    needs(Safeguard::ConsumersSealFirst, FailureKind::Halted, |sim| {
        mute(sim, MIDDLE);
        starve_standby(sim, SOURCE);
        sim.run_for_millis(100);
        hold_appends_of(sim, sim.standbys(MIDDLE)[0]);
        [SOURCE, MIDDLE].into_iter().for_each(|task| sim.crash(sim.primary(task)));
        sim.run_for_millis(200);
        sim.crash_every_copy(MIDDLE);
        sim.run_until_task(SINK, TraceEvent::WentLive);
    });
}

#[test]
fn rule_10_no_step_follows_a_seal_that_a_rollback_may_have_missed() {
    needs(Safeguard::OwnerAfterSeal, FailureKind::Halted, |sim| {
        let late_seal = take_over_with_late_seal(sim);
        roll_back_around_zombies(sim, |sim| sim.lift(late_seal));
    });
}

#[test]
fn rule_10_a_seal_that_lands_after_a_rollback_hides_nothing_from_the_next() {
    needs(Safeguard::SealChain, FailureKind::Halted, |sim| {
        let late_seal = take_over_with_late_seal(sim);
        sim.crash_every_copy(SOURCE);
        sim.run_until_task(SINK, TraceEvent::FirstCommit);
        sim.lift(late_seal);
        sim.run_for_millis(100);
        sim.crash_every_copy(SOURCE);
    });
}

#[test]
fn rule_12_a_ledger_that_has_lost_a_sinks_seal_stops_the_job() {
    needs_a_halt(None);
    assert!(catch_unwind(|| needs_a_halt(Some(Safeguard::SinkSeal))).is_err());

    fn needs_a_halt(without: Option<Safeguard>) {
        let mut sim = chain_and_bystander(without);
        // No cut completes from now on, so none vouches for the seal.
        starve_standby(&mut sim, SOURCE);
        mute(&mut sim, BYSTANDER);
        sim.run_for_millis(300);
        sim.crash(sim.primary(BYSTANDER));
        sim.run_until_task(BYSTANDER, TraceEvent::Promoted);
        let first_lost = sim.ledger_entries().end;
        sim.run_for_millis(50);
        sim.crash_every_copy(BYSTANDER);
        sim.run_for_millis(10);
        sim.lose_ledger_from(BYSTANDER, first_lost);
        assert!(sim.finish_halted().contains("task 3's log has nothing of incarnation"));
    }
}
