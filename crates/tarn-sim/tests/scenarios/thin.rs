//! A large task's second standby is thin.

use super::*;

/// The middle task is large, and has a whole standby and a thin one, which are given in that order.
fn with_thin_standby(hosts: usize) -> (Sim, Node, Node) {
    let mut setup = packed(&[1, 1, 1], 2, hosts);
    (setup.sizes_bytes, setup.config.thin_from_bytes) = (vec![1 << 10, 1 << 30, 1 << 10], Some(1 << 29));
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(25_000);
    sim.run_until(|sim| thin_standbys(sim, MIDDLE).len() == 1);
    sim.run_until_next(Moment::FollowedThinly);
    assert!(thin_standbys(&sim, SOURCE).is_empty() && thin_standbys(&sim, SINK).is_empty());
    let thin = thin_standbys(&sim, MIDDLE)[0];
    let whole = sim.standbys(MIDDLE).into_iter().find(|standby| *standby != thin).unwrap();
    (sim, whole, thin)
}

fn thin_standbys(sim: &Sim, task: TaskId) -> Vec<Node> {
    let seats = sim.record().assignment.tasks[task.index()].standbys.iter().zip(sim.standbys(task));
    seats.filter(|(seat, _)| seat.is_thin).map(|(_, standby)| standby).collect()
}

#[test]
fn the_whole_standby_takes_over_and_the_thin_one_stays_thin() {
    let (mut sim, whole, thin) = with_thin_standby(6);
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_next(Moment::Takeover);
    sim.run_until_protected();
    assert_eq!(
        (sim.primary(MIDDLE), thin_standbys(&sim, MIDDLE), sim.count(Moment::FilledThin)),
        (whole, vec![thin], 0)
    );
    sim.finish();
}

#[test]
fn a_primary_and_its_whole_standby_die_together_and_nothing_rolls_back() {
    let (mut sim, whole, thin) = with_thin_standby(6);
    sim.crash(sim.primary(MIDDLE));
    sim.crash(whole);
    sim.run_until_next(Moment::FilledThin);
    assert_eq!(sim.primary(MIDDLE), thin);
    sim.run_until_protected();
    assert_eq!(thin_standbys(&sim, MIDDLE).len(), 1, "its next second standby is thin from the start");
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn nothing_is_pruned_that_a_thin_standby_has_yet_to_move_on_from() {
    let (mut sim, _, thin) = with_thin_standby(6);
    sim.run_until_next(Moment::CheckpointPruned);
    let barrier = sim.hold(move |packet| packet.from == Node::Store(Store::Checkpoints) && packet.to == thin);
    let pruned = sim.count(Moment::CheckpointPruned);
    sim.run_until_next(Moment::Checkpoint);
    sim.run_for_millis(500);
    assert_eq!(sim.count(Moment::CheckpointPruned), pruned);
    sim.lift(barrier);
    sim.run_until_next(Moment::CheckpointPruned);
    sim.finish();
}

#[test]
fn a_thin_standby_that_is_left_alone_is_made_whole() {
    let (mut sim, whole, thin) = with_thin_standby(3);
    sim.crash(whole);
    sim.run_until_next(Moment::FilledThin);
    assert_eq!((sim.standbys(MIDDLE), thin_standbys(&sim, MIDDLE)), (vec![thin], vec![]));
    sim.finish();
}

#[test]
fn a_job_that_goes_on_from_a_stop_seats_no_whole_second_standby_before_it_knows_its_sizes() {
    let (mut sim, ..) = with_thin_standby(6);
    crate::operations::stop(&mut sim);
    sim.deploy(1);
    sim.run_until_next(Moment::Operator(tarn_sim::Operation::Reshaping));
    sim.run_until_protected();
    assert_eq!(thin_standbys(&sim, MIDDLE).len(), 1);
    sim.finish();
}
