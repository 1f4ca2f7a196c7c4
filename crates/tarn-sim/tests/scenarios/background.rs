//! Background work gets the time that records leave, and is done in the end even if they leave none.

use super::*;
use tarn_sim::Costs;

const MS: Duration = Duration::from_millis(1);

/// Four workers with two tasks of each of two vertices, whose records take about this share of their cores.
fn loaded(percent: u32, ignores_shares: bool) -> Setup {
    // An input comes every 5 ms. With the timers that it sets, it makes about two and a half records.
    let costs = Costs { record: MS * 8 * percent / 100, copy: MS * 300, upload: MS * 300, ignores_shares };
    let mut setup = Setup { processor: Some(costs), input_interval: MS * 5, ..packed(&[8, 8], 1, 4) };
    setup.config.checkpoint_interval = Duration::from_secs(20);
    setup.costs_permille = vec![percent as u16 * 10 / 4; 16];
    setup
}

fn longest_wait(sim: &mut Sim, during: impl FnOnce(&mut Sim)) -> Duration {
    sim.take_traffic();
    during(sim);
    sim.run_for_millis(3000);
    sim.take_traffic().whole_waits.into_iter().max().unwrap()
}

fn calm(setup: Setup) -> Sim {
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(5000);
    sim
}

/// The longest waits with the shares, and without them.
fn waits_with_and_without_shares(seed: u64, percent: u32, script: fn(&mut Sim)) -> [Duration; 2] {
    [false, true].map(|ignores_shares| {
        let mut sim = calm(Setup { seed, ..loaded(percent, ignores_shares) });
        let wait = longest_wait(&mut sim, script);
        sim.finish();
        wait
    })
}

#[test]
fn records_hardly_wait_for_a_checkpoint() {
    let [with, without] = waits_with_and_without_shares(0, 70, |sim| sim.run_until_next(Moment::Checkpoint));
    assert!(with * 2 < without, "records waited {with:?}, and {without:?} with no shares");
}

pub(super) fn waits_for_new_standbys(seed: u64) -> [Duration; 2] {
    waits_with_and_without_shares(seed, 55, |sim| {
        bounce_source(sim);
        sim.run_until_next(Moment::Takeover);
        sim.run_until_protected();
    })
}

/// This guards the gain that there is. The wait should be halved, which is the known issue wide-46.
#[test]
fn shares_shorten_the_wait_for_new_standbys() {
    let waits = Vec::from_iter((0..10).map(waits_for_new_standbys));
    let [with, without] = [0, 1].map(|side| waits.iter().map(|pair| pair[side]).sum::<Duration>());
    assert!(waits.iter().all(|[with, without]| with < without) && with * 7 < without * 4, "{waits:?}");
}

#[test]
fn a_new_epoch_does_not_tell_workers_that_nothing_is_queueing() {
    let mut sim = Sim::protected(packed(&[2, 2], 1, 4));
    sim.overload();
    sim.run_for_millis(200);
    sim.lose(|packet| {
        assert!(!matches!(packet.order(), Some(Order::Beat(beat)) if beat.lag.queued_ms == 0), "{packet:?}");
        false
    });
    bounce_source(&mut sim);
    sim.run_until_next(Moment::Takeover);
    sim.run_until_protected();
}

#[test]
fn a_job_that_never_catches_up_is_still_protected_and_checkpointed() {
    let mut sim = calm(loaded(110, false));
    bounce_source(&mut sim);
    sim.run_until_next(Moment::Takeover);
    sim.run_until_protected();
    sim.run_until_next(Moment::Checkpoint);
    assert!(sim.lag() > MS * 1000, "it is not overloaded");
    sim.finish();
}

fn bounce_source(sim: &mut Sim) {
    bounce(sim, sim.primary(SOURCE));
}

#[test]
fn checkpoints_complete_with_a_kill_every_twelve_seconds() {
    let (mut sim, mut checkpoints) = (calm(loaded(55, false)), 0);
    for task in 0..6 {
        let victim = sim.primary(TaskId(task));
        bounce(&mut sim, victim);
        checkpoints += count_within(&mut sim, Moment::Checkpoint, 12_000);
    }
    assert!(checkpoints >= 3, "only {checkpoints} completed in three and a half intervals");
    sim.finish();
}

#[test]
fn an_heir_that_cannot_keep_up_trades_tasks_away_before_the_job_is_protected() {
    // Each of six workers has one of the sources, which are said to be heavy, and four light tasks.
    let costs_permille = [vec![300; 6], vec![100; 24]].concat();
    let mut sim = settled(Setup { costs_permille, ..packed(&[6, 24], 1, 6) });
    let (victim, heir) = (sim.primary(SOURCE), sim.standbys(SOURCE)[0]);
    let count = |sim: &Sim| (0..30).filter(|task| sim.primary(TaskId(*task)) == heir).count();
    sim.hold(|packet| packet.fetches_snapshot());
    sim.crash(victim);
    sim.run_until_next(Moment::Takeover);
    let inherited = count(&sim);
    sim.run_for_millis(1000);
    assert_eq!(count(&sim), inherited, "an heir that keeps up has traded");
    sim.overload();
    sim.run_for_millis(1000);
    assert!(count(&sim) < inherited && !sim.is_protected(), "it still has {inherited} primaries");
    let epoch = sim.record().assignment.epoch;
    sim.run_for_millis(3000);
    assert_eq!(sim.record().assignment.epoch, epoch, "the trading goes on");
    sim.finish();
}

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
