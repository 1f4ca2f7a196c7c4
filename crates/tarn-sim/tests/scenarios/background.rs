//! Background work gets the time that records leave, and is done in the end even if they leave none.

use super::*;

#[test]
fn a_checkpoint_is_put_off_while_standbys_are_copied_and_input_piles_up() {
    let mut setup = packed(&[2, 2], 1, 4);
    setup.config.checkpoint_interval = Duration::from_secs(30);
    let mut sim = Sim::protected(setup);
    sim.run_until_next(Moment::Checkpoint);
    assert_eq!(count_within(&mut sim, Moment::Checkpoint, 27_000), 0, "it is not due yet");
    sim.hold(|packet| packet.fetches_snapshot());
    sim.crash(sim.primary(SOURCE));
    sim.overload();
    let checkpoints = count_within(&mut sim, Moment::Checkpoint, 5000);
    assert!(!sim.is_protected());
    sim.finish();
    assert!(checkpoints == 0, "a checkpoint began all the same");
}
