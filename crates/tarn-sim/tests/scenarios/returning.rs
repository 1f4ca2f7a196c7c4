//! Rule 11: a copy that loses its role returns by what has changed.

use super::*;
use tarn_protocol::Mark;
use tarn_sim::Moment;

/// Pauses a worker until it has been replaced. No snapshot gets through from then on.
fn evict_by_pause(sim: &mut Sim, worker: Node) -> BarrierId {
    let copies = sim.hold(Packet::fetches_snapshot);
    sim.pause(worker);
    sim.run_until_next(Moment::Alarm);
    sim.run_for_millis(1500);
    copies
}

#[test]
fn a_former_primary_or_standby_returns_with_no_snapshot_and_can_take_over() {
    for was_primary in [true, false] {
        let mut sim = Sim::protected(chain(1));
        let sleeper = if was_primary { sim.primary(MIDDLE) } else { sim.standbys(MIDDLE)[0] };
        evict_by_pause(&mut sim, sleeper);
        sim.resume(sleeper);
        sim.run_until_protected();
        assert_eq!((sim.standbys(MIDDLE), sim.count(Mark::Returned)), (vec![sleeper], 1));
        sim.crash(sim.primary(MIDDLE));
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

#[test]
fn a_copy_returns_to_a_job_that_has_gone_idle() {
    let mut sim = Sim::protected(chain(1));
    let sleeper = sim.primary(MIDDLE);
    evict_by_pause(&mut sim, sleeper);
    go_idle(&mut sim);
    sim.resume(sleeper);
    sim.run_until_protected();
    sim.finish();
}

#[test]
fn a_copy_that_was_away_for_longer_than_its_primary_remembers_gets_a_snapshot() {
    let mut setup = chain(1);
    setup.config.limits.changed_keys_bytes = 8;
    let mut sim = Sim::protected(setup);
    let sleeper = sim.primary(MIDDLE);
    let copies = evict_by_pause(&mut sim, sleeper);
    sim.resume(sleeper);
    sim.run_until_task(MIDDLE, Mark::TooStale);
    sim.lift(copies);
    sim.finish();
    assert_eq!(sim.count(Mark::Returned), 0);
}

#[test]
fn a_ledger_write_that_was_stuck_when_a_worker_was_evicted_holds_up_none_of_its_later_ones() {
    let mut sim = Sim::protected(chain(1));
    let (sleeper, is_cut) = (sim.primary(MIDDLE), std::rc::Rc::new(std::cell::Cell::new(true)));
    let cut = is_cut.clone();
    sim.hold(move |packet| packet.from == sleeper && packet.appends_to_ledger() && cut.get());
    sim.run_for_millis(50);
    evict_by_pause(&mut sim, sleeper);
    is_cut.set(false);
    sim.resume(sleeper);
    sim.run_until_protected();
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(MIDDLE, Mark::WentLive);
    sim.run_until_cut();
    sim.finish();
}
