//! Rule 2: a frame for a task with the same worker and the same standbys leaves at once.

use super::*;
use tarn_protocol::TraceEvent;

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
