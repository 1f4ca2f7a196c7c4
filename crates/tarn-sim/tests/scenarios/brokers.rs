//! Workers that lose a broker, for which the output store stands.

use super::*;
use tarn_protocol::TraceEvent;
use tarn_sim::Moment;

fn cut_from_broker(sim: &mut Sim, is_victim: impl Fn(Node) -> bool + 'static) -> BarrierId {
    sim.lose(move |packet| is_victim(packet.from) && is_for(packet, Store::Output))
}

fn assert_commits(sim: &mut Sim) {
    let committed = sim.committed();
    sim.run_for_millis(100);
    assert!(sim.committed() > committed);
}

#[test]
fn a_sink_that_alone_cannot_reach_a_broker_is_replaced_and_its_worker_kept_out() {
    let mut sim = Sim::protected(chain(1));
    let victim = sim.primary(SINK);
    cut_from_broker(&mut sim, move |node| node == victim);
    sim.run_for_millis(1500);
    assert_commits(&mut sim);
    let members = sim.record().assignment.members.len();
    sim.run_for_millis(20_000);
    assert_eq!(sim.record().assignment.members.len(), members);
    sim.finish();
    assert_eq!((sim.count(Moment::Takeover), sim.count(Moment::Rollback)), (1, 0));
}

#[test]
fn with_no_standby_the_job_rolls_back_to_get_round_a_worker_that_has_lost_a_broker() {
    let mut sim = Sim::protected(chain(0));
    let victim = sim.primary(SINK);
    cut_from_broker(&mut sim, move |node| node == victim);
    sim.run_until_next(Moment::Rollback);
    sim.run_until_task(SINK, TraceEvent::FirstCommit);
    assert_commits(&mut sim);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 1);
}

#[test]
fn a_broker_that_is_away_for_everyone_gets_nobody_evicted_not_even_the_last_to_find_it_again() {
    let mut sim = Sim::protected(chain(1));
    let last = sim.primary(SINK);
    let for_the_last = cut_from_broker(&mut sim, move |node| node == last);
    sim.run_for_millis(200);
    let for_the_rest = cut_from_broker(&mut sim, move |node| node != last);
    sim.run_for_millis(30_000);
    sim.lift(for_the_rest);
    sim.run_for_millis(3000);
    sim.lift(for_the_last);
    sim.finish();
    assert_eq!(sim.count(Moment::Alarm), 0);
}

#[test]
fn a_worker_that_has_found_a_broker_again_and_then_alone_loses_it_is_replaced_as_soon_as_ever() {
    let mut sim = Sim::protected(chain(1));
    let for_all = cut_from_broker(&mut sim, |_| true);
    sim.run_for_millis(3000);
    sim.lift(for_all);
    sim.run_for_millis(2000);
    let victim = sim.primary(SINK);
    cut_from_broker(&mut sim, move |node| node == victim);
    sim.run_for_millis(1500);
    assert_commits(&mut sim);
    sim.finish();
    assert_eq!((sim.count(Moment::Takeover), sim.count(Moment::Rollback)), (1, 0));
}

#[test]
fn more_hosts_than_are_tolerated_losing_a_broker_is_put_down_to_the_broker() {
    let mut sim = Sim::protected(chain(1));
    let victims = [sim.primary(SINK), sim.standbys(SINK)[0]];
    cut_from_broker(&mut sim, move |node| victims.contains(&node));
    sim.run_for_millis(30_000);
    sim.finish();
    assert_eq!(sim.count(Moment::Alarm), 0);
}
