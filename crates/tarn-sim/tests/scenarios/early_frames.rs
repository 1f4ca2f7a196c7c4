//! Rule 2: a frame for a task with the same worker and the same standbys leaves at once.

use super::*;
use std::cell::Cell;
use std::rc::Rc;
use tarn_protocol::{Finality, Placement, TraceEvent};

/// The first source's partner.
const PARTNER: TaskId = TaskId(1);

/// A chain in which the first two tasks share their worker and their standbys, and the third runs elsewhere.
fn paired(tolerate: usize) -> Sim {
    let sim = Sim::protected(packed(&[1; 8], tolerate, 4));
    let mut standbys = [SOURCE, PARTNER].map(|task| sim.standbys(task));
    standbys.iter_mut().for_each(|standbys| standbys.sort());
    assert_eq!((sim.primary(SOURCE), &standbys[0]), (sim.primary(PARTNER), &standbys[1]));
    assert_ne!(sim.primary(PARTNER), sim.primary(TaskId(2)));
    sim
}

fn has_steps_of(packet: &Packet, task: TaskId) -> bool {
    has_steps(packet) && packet.task_message().is_some_and(|message| message.from == task)
}

#[test]
fn a_partner_steps_while_its_source_still_waits_for_the_standbys() {
    for tolerate in [1, 2] {
        let mut sim = paired(tolerate);
        go_idle(&mut sim);
        sim.run_until(|sim| sim.log_bytes_at(PARTNER) == 0);
        sim.hold(has_steps);
        feed_one_by_one(&mut sim, 1);
        assert!(sim.log_bytes_at(PARTNER) > 0, "at tolerate {tolerate}");
        sim.finish();
    }
}

/// Neither the standby nor the next task may be left with a step of the partner's whose input nobody can make again.
#[test]
fn a_partners_steps_do_not_outlive_those_of_its_source() {
    for tolerate in [1, 2] {
        let mut sim = paired(tolerate);
        sim.lose(|packet| has_steps_of(packet, SOURCE));
        sim.run_for_millis(100);
        assert_eq!(sim.count(TraceEvent::StepsOutOfOrder) > 0, tolerate == 1);
        sim.crash(sim.primary(SOURCE));
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0, "at tolerate {tolerate}");
    }
}

#[test]
fn steps_that_a_standby_has_refused_are_sent_again_without_a_probe() {
    let mut sim = paired(1);
    go_idle(&mut sim);
    let overtaken = sim.hold(|packet| has_steps_of(packet, SOURCE));
    feed_one_by_one(&mut sim, 3);
    assert_eq!(sim.count(TraceEvent::StepsOutOfOrder), 1);
    let committed = sim.committed();
    sim.lift(overtaken);
    sim.run_for_millis(150);
    assert!(sim.committed() > committed);
    sim.finish();
}

#[test]
fn a_fellow_that_dies_between_its_answers_for_the_two_causes_no_rollback() {
    for fellow in 0..2 {
        let mut sim = paired(2);
        let fellow = sim.standbys(SOURCE)[fellow];
        sim.lose(move |packet| packet.to != fellow && (has_steps_of(packet, SOURCE) || has_steps_of(packet, PARTNER)));
        sim.run_for_millis(100);
        sim.lose(move |packet| packet.from == fellow && packet.task_message().is_some_and(|it| it.from == SOURCE));
        sim.crash(sim.primary(SOURCE));
        sim.run_until_task(PARTNER, TraceEvent::Settled);
        sim.crash(fellow);
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

/// Plays `story` up to each of its next assignments and cuts in turn. There one task's steps stop reaching one of its standbys, or
/// any, and its worker dies soon after. Returns in how many of those runs frames left early meanwhile.
fn kill_with_debts_at_each_stage(setup: &Setup, story: fn(&mut Sim)) -> usize {
    let stage_of = |sim: &Sim| (sim.record().assignment.epoch, sim.record().progress.cut.epoch);
    let (mut rng, mut indebted) = (fastrand::Rng::with_seed(setup.seed), 0);
    for stages in 1.. {
        let mut sim = Sim::protected(setup.clone());
        let before = stage_of(&sim);
        story(&mut sim);
        for _ in 0..stages {
            let stage = stage_of(&sim);
            sim.run_until(|sim| stage_of(sim) != stage || stage != before && sim.is_settled());
        }
        if sim.is_settled() {
            break;
        }
        let task = TaskId(rng.u32(..setup.topology.task_count() as u32));
        let (victim, spared) = (sim.primary(task), rng.choice(sim.standbys(task)).filter(|_| rng.bool()));
        sim.lose(move |packet| has_steps_of(packet, task) && Some(packet.to) != spared);
        let early = count_within(&mut sim, TraceEvent::LeftEarly.into(), rng.u64(..80));
        let record = sim.record();
        let has_other_copy = |(task, placement): (TaskId, &Placement)| {
            let mut seats = placement.standbys.iter().zip(sim.standbys(task));
            sim.primary(task) != victim || seats.any(|(seat, _)| seat.is_promotable(record.progress.cut))
        };
        if record.assignment.placements().all(has_other_copy) {
            sim.crash(victim);
            sim.finish();
            assert_eq!(sim.count(Moment::Rollback), 0, "task {task} after {stages} stages of {setup:?}");
            indebted += usize::from(early > 0);
        }
    }
    indebted
}

#[test]
fn a_worker_that_dies_with_debts_while_roles_move_causes_no_rollback() {
    let stories: [fn(&mut Sim); 4] = [
        |sim| _ = bounce(sim, sim.standbys(SOURCE)[0]),
        |sim| _ = bounce(sim, sim.primary(SOURCE)),
        |sim| sim.terminate(sim.standbys(SOURCE)[0]),
        |sim| sim.terminate(sim.primary(SOURCE)),
    ];
    for (tolerate, workers) in [(1, 2), (1, 3), (2, 3), (2, 4)] {
        // A worker can leave only if there is one to spare.
        for (seed, story) in (0..).zip(stories).take(if workers > tolerate + 1 { 4 } else { 2 }) {
            let setup = Setup { seed, ..packed(&[1; 8], tolerate, workers) };
            assert!(kill_with_debts_at_each_stage(&setup, story) > 0, "no frame left early in {setup:?}");
        }
    }
}

#[test]
fn debts_pass_along_a_chain_of_three() {
    for (tolerate, starved) in [(1, SOURCE), (1, PARTNER), (2, SOURCE), (2, PARTNER)] {
        // The others join a job that runs on one worker, and are its standbys before any task moves.
        let mut sim = Sim::new(packed(&[1; 3], tolerate, tolerate + 1));
        let late = workers(&sim).split_off(1);
        late.iter().for_each(|worker| sim.crash(*worker));
        sim.run_until(|sim| sim.committed() > 0);
        late.iter().for_each(|worker| sim.restart(*worker));
        sim.run_until_protected();
        sim.lose(move |packet| has_steps_of(packet, starved));
        assert!(count_within(&mut sim, TraceEvent::LeftEarly.into(), 100) > 0);
        assert_eq!([PARTNER, SINK].map(|task| sim.primary(task)), [sim.primary(SOURCE); 2]);
        sim.crash(sim.primary(SOURCE));
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0, "at tolerate {tolerate}");
    }
}

#[test]
fn a_partners_steps_reach_several_standbys_while_the_ledger_still_lacks_those_of_its_source() {
    let mut setup = packed(&[1; 8], 2, 4);
    setup.config.finality = Finality::Local;
    let mut sim = Sim::protected(setup);
    go_idle(&mut sim);
    let outage = sim.hold(Packet::appends_to_ledger);
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    sim.hold(move |packet| {
        counted.set(counted.get() + usize::from(has_steps_of(packet, PARTNER)));
        false
    });
    feed_one_by_one(&mut sim, 1);
    assert!(sent.get() >= 2, "the partner's step has been sent to both");
    sim.crash(sim.primary(SOURCE));
    sim.lift(outage);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

/// With no standbys, only local finality makes debts. They wait for the ledger.
#[test]
fn a_worker_with_debts_and_no_standbys_hands_its_tasks_over() {
    let mut setup = packed(&[1; 8], 0, 4);
    setup.config.finality = Finality::Local;
    let mut sim = Sim::protected(setup);
    let leaver = sim.primary(SOURCE);
    let outage = sim.hold(Packet::appends_to_ledger);
    sim.terminate(leaver);
    assert!(count_within(&mut sim, TraceEvent::LeftEarly.into(), 100) > 0);
    sim.lift(outage);
    sim.run_until(|sim| sim.primary(SOURCE) != leaver && sim.primary(PARTNER) != leaver);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}
