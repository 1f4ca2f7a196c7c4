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
    needs_in(chain_and_bystander, safeguard, otherwise, story);
}

#[track_caller]
fn needs_in(job: fn(Option<Safeguard>) -> Sim, safeguard: Safeguard, otherwise: FailureKind, story: impl Fn(&mut Sim)) {
    let tell = |sim: &mut Sim| {
        story(sim);
        sim.finish();
    };
    tell(&mut job(None));
    let mut sim = job(Some(safeguard));
    assert!(catch_unwind(AssertUnwindSafe(|| tell(&mut sim))).is_err(), "the story does not need {safeguard:?}");
    assert_eq!(sim.failure().map(|failure| failure.kind), Some(otherwise));
}

fn hold_appends_of(sim: &mut Sim, worker: Node) -> BarrierId {
    sim.hold(move |packet| packet.from == worker && packet.appends_to_ledger())
}

fn cut_from_coordinators(sim: &mut Sim, zombies: Vec<Node>) -> BarrierId {
    sim.lose(move |&Packet { from, to, .. }| {
        from.is_coordinator() && zombies.contains(&to) || to.is_coordinator() && zombies.contains(&from)
    })
}

/// Cuts every copy of the source and the middle off from the coordinators. The rollback then reads the source's ledger,
/// and after `between` the middle's.
fn roll_back_around_zombies(sim: &mut Sim, between: impl FnOnce(&mut Sim)) {
    let zombies = [SOURCE, MIDDLE].map(|task| [sim.standbys(task), vec![sim.primary(task)]].concat()).concat();
    cut_from_coordinators(sim, zombies);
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
fn output_goes_on_when_the_last_leader_has_told_only_some_workers_of_a_takeover() {
    let mut sim = chain_and_bystander(None);
    let sink = sim.primary(SINK);
    sim.lose(move |packet| packet.to == sink && is_assignment(packet));
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(MIDDLE, TraceEvent::Promoted);
    sim.living().into_iter().filter(|node| node.is_coordinator()).for_each(|coordinator| sim.crash(coordinator));
    sim.run_for_millis(200);
    go_idle(&mut sim);
    assert!(sim.has_committed_all_input());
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

/// A full write takes as much from each log. Each of two sinks has fewer steps than their source, so after an outage its
/// steps reach the ledger before those that made its frames.
#[test]
fn rule_4_a_sink_waits_for_its_debts() {
    let on_one_worker = |without| {
        let mut setup = packed(&[1, 2], 0, 1);
        (setup.config.finality, setup.config.without, setup.config.limits.message_bytes) =
            (Finality::Local, without, 1);
        Sim::protected(setup)
    };
    needs_in(on_one_worker, Safeguard::DebtsFirst, FailureKind::Halted, |sim| {
        let worker = sim.primary(SOURCE);
        let outage = hold_appends_of(sim, worker);
        feed_one_by_one(sim, 200);
        let committed = sim.committed();
        sim.lift(outage);
        sim.run_until(|sim| sim.committed() > committed + 20);
        sim.lose(move |packet| packet.from == worker && packet.appends_to_ledger());
        sim.run_for_millis(30);
        bounce(sim, worker);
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

/// Tells a story of this file's faults in a random order.
fn improvise(sim: &mut Sim, seed: u64) {
    let (mut rng, mut barriers) = (fastrand::Rng::with_seed(seed), Vec::new());
    let tasks = sim.record().assignment.tasks.len() as u32;
    for _ in 0..rng.u8(1..=3) {
        // Consumers go first, so that their standbys need less than their producers' have.
        let victims = Vec::from_iter((0..tasks).rev().map(TaskId).filter(|_| rng.u8(..3) > 0));
        for &task in &victims {
            match rng.u8(..4) {
                0 => barriers.push(mute(sim, task)),
                1 | 2 if !sim.standbys(task).is_empty() => barriers.push(starve_standby(sim, task)),
                _ => {}
            }
            sim.run_for_millis(rng.u64(..60));
        }
        for &task in &victims {
            match (rng.u8(..3), rng.choice(sim.standbys(task))) {
                (0, Some(successor)) => barriers.push(hold_appends_of(sim, successor)),
                (1, _) => barriers.push(sim.hold(move |packet| has_frames_for(packet, task))),
                _ => {}
            }
        }
        let bounce_living = |sim: &mut Sim, victims: Vec<Node>| {
            workers(sim).into_iter().filter(|it| victims.contains(it)).for_each(|it| _ = bounce(sim, it));
        };
        bounce_living(sim, victims.iter().map(|task| sim.primary(*task)).collect());
        sim.run_for_millis(rng.u64(..250));
        let lost = (0..tasks).map(TaskId).filter(|_| rng.bool());
        let lost = Vec::from_iter(lost.flat_map(|task| [sim.standbys(task), vec![sim.primary(task)]].concat()));
        let (late_reader, targets) = (TaskId(rng.u32(..tasks)), sim.count(Moment::TargetStored));
        barriers.push(sim.hold(move |packet| packet.ledger_reader() == Some(late_reader)));
        match rng.bool() {
            true => bounce_living(sim, lost),
            false => barriers.push(cut_from_coordinators(sim, lost)),
        }
        for _ in 0..400 {
            if sim.count(Moment::TargetStored) == targets {
                sim.run_for_millis(10);
            }
        }
        rng.shuffle(&mut barriers);
        for barrier in barriers.split_off(rng.usize(..2)) {
            sim.run_for_millis(rng.u64(..80));
            sim.lift(barrier);
        }
        sim.run_for_millis(rng.u64(..1500));
    }
}

/// These reach rule 10's corners far more often than the nemesis does, so run many more after any change to seals.
#[test]
fn output_is_right_however_failed_takeovers_late_seals_and_zombies_combine() {
    for seed in 0..20 {
        println!("seed {seed}");
        let mut sim = chain_and_bystander(None);
        improvise(&mut sim, seed);
        sim.finish();
    }
}

#[test]
fn a_slow_ledger_gets_about_as_many_writes_under_local_finality_as_under_global() {
    let writes = |finality| {
        let mut setup = Setup { store_latency: Duration::from_millis(10), ..packed(&[4, 4, 4], 1, 4) };
        (setup.config.finality, setup.input_interval) = (finality, Duration::from_micros(500));
        let (mut sim, count) = (Sim::protected(setup), std::rc::Rc::new(std::cell::Cell::new(0)));
        let counter = count.clone();
        sim.lose(move |packet| {
            counter.set(counter.get() + u32::from(packet.appends_to_ledger()));
            false
        });
        sim.run_for_millis(2000);
        count.get()
    };
    let [global, local] = [Finality::Global, Finality::Local].map(writes);
    assert!(local * 2 <= global * 3, "there were {local} writes, against {global}");
}
