//! A control store that is put back by so little that the output's claim does not refuse it.

use super::*;
use std::time::Duration;
use tarn_protocol::TraceEvent;

/// The lost history has committed in later epochs. In one of those the restored one has appointed a primary, which never ran.
fn restored_and_taken_over() -> Sim {
    let mut setup = chain(1);
    setup.config.checkpoint_interval = Duration::from_secs(10);
    let mut sim = Sim::protected(setup);
    let (backup, victim, leader) = (sim.record().clone(), sim.primary(MIDDLE), sim.leader());
    sim.crash(victim);
    sim.run_until_task(MIDDLE, TraceEvent::WentLive);
    sim.restart(victim);
    sim.run_until_protected();
    sim.run_for_millis(100);
    // A real worker acts on no record of another history.
    let deafness = sim.lose(|packet| packet.to.is_worker() && !packet.from.is_worker() && packet.order().is_some());
    let takeovers = backup.assignment.takeovers;
    sim.restore_control_store(backup);
    sim.restart(leader);
    sim.run_until(|sim| sim.record().assignment.takeovers > takeovers);
    sim.living().into_iter().filter(|node| node.is_worker()).for_each(|worker| sim.crash(worker));
    sim.lift(deafness);
    sim
}

#[test]
fn a_rollback_expects_no_seal_of_a_primary_that_only_the_restored_history_appointed() {
    restored_and_taken_over().finish();
}

#[test]
fn nor_does_it_under_the_next_leader() {
    let mut sim = restored_and_taken_over();
    sim.crash(sim.leader());
    sim.finish();
}
