//! The bugs that seeds have found.

use super::*;
use tarn_protocol::Mark;
use tarn_protocol::message::FromStandby;
use tarn_sim::Moment;

#[test]
fn a_lost_request_to_resend_is_made_again_under_steady_traffic() {
    let mut sim = Sim::protected(chain(1));
    let gap = starve_standby(&mut sim, SOURCE);
    let asks = |packet: &Packet| matches!(packet.body(), Some(Body::FromStandby(FromStandby::Steps(receipt))) if receipt.resend);
    let unheard = sim.lose(asks);
    sim.run_for_millis(30);
    sim.lift(gap);
    sim.run_for_millis(30);
    sim.lift(unheard);
    let committed = sim.committed();
    sim.run_for_millis(500);
    assert!(sim.committed() > committed);
    sim.finish();
}

#[test]
fn a_worker_is_not_evicted_for_accusing_a_host_that_has_died() {
    let mut setup = chain(1);
    // The middle and the source's standby share a host, so the source is on more broken links than either.
    setup.hosts[3] = setup.hosts[1];
    let mut sim = Sim::protected(setup);
    sim.vanish(sim.primary(MIDDLE));
    sim.vanish(sim.standbys(SOURCE)[0]);
    // A leader that has stalled gives the dead a whole silence more, and meanwhile the source complains.
    sim.run_for_millis(300);
    sim.pause(sim.leader());
    sim.run_for_millis(300);
    sim.resume(sim.leader());
    sim.run_until_protected();
    sim.finish();
    assert_eq!((sim.count(Moment::Eviction), sim.count(Moment::Rollback)), (0, 0));
}

#[test]
fn a_worker_that_returns_with_a_bad_link_does_not_get_a_primary_evicted() {
    let mut sim = Sim::protected(chain(1));
    let (flaky, sink) = (sim.primary(MIDDLE), sim.primary(SINK));
    sim.lose(move |packet| (packet.from, packet.to) == (flaky, sink));
    let cut_off = sim.lose(move |packet| [packet.from, packet.to].contains(&flaky));
    sim.run_for_millis(1000);
    sim.lift(cut_off);
    sim.run_until_next(Moment::Eviction);
    sim.run_for_millis(100);
    assert_eq!(sim.primary(SINK), sink);
    sim.finish();
}

#[test]
fn no_sink_commits_until_all_have_checked_the_ledger_against_their_counts() {
    let (ahead, behind) = (TaskId(1), TaskId(2));
    let mut sim = Sim::protected(graph(&[(&[], false), (&[0], true), (&[0], true)]));
    go_idle(&mut sim);
    let first_lost = sim.ledger_entries().end;
    let stuck = sim.lose(move |packet| packet.committer() == Some(behind));
    feed_one_by_one(&mut sim, 10);
    sim.crash_every_copy(SOURCE);
    sim.run_until_next(Moment::Rollback);
    [SOURCE, ahead, behind].into_iter().for_each(|task| sim.lose_ledger_from(task, first_lost));
    let slow = sim.primary(ahead);
    sim.hold(move |packet| packet.from == slow && packet.opens_sink());
    sim.lift(stuck);
    sim.run_for_millis(300);
    assert!(sim.finish_halted().starts_with("the ledger has lost decisions"));
}

#[test]
fn a_ledger_that_lost_a_seal_does_not_bring_back_a_zombies_history() {
    let mut sim = Sim::protected(graph(&[(&[], true)]));
    go_idle(&mut sim);
    mute(&mut sim, SOURCE);
    feed_one_by_one(&mut sim, 20);
    sim.run_for_millis(20);
    let first_lost = sim.ledger_entries().end;
    sim.crash(sim.primary(SOURCE));
    sim.run_until_task(SOURCE, Mark::FirstCommit);
    sim.crash_every_copy(SOURCE);
    sim.run_until_next(Moment::Rollback);
    sim.lose_ledger_from(SOURCE, first_lost);
    assert!(sim.finish_halted().starts_with("the ledger has lost decisions"));
}

#[test]
fn a_replay_that_waits_for_frames_that_the_ledger_lost_stops_the_job() {
    let mut sim = Sim::protected(graph(&[(&[], false), (&[0], true)]));
    go_idle(&mut sim);
    let first_lost = sim.ledger_entries().end;
    // One step takes twelve frames, and the source, choosing afresh, puts the same input in fewer.
    let pile_up = sim.hold(|packet| has_frames_for(packet, MIDDLE));
    feed_one_by_one(&mut sim, 12);
    sim.lift(pile_up);
    sim.run_for_millis(100);
    sim.crash_every_copy(SOURCE);
    sim.lose_ledger_from(SOURCE, first_lost);
    assert!(sim.finish_halted().starts_with("the ledger has lost decisions"));
}

#[test]
fn a_leader_that_ticks_but_cannot_reach_the_control_store_is_deposed() {
    let mut sim = Sim::protected(chain(1));
    let leader = sim.leader();
    sim.lose(move |packet| packet.from == leader && is_for(packet, Store::Control));
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(MIDDLE, Mark::WentLive);
    sim.finish();
}

#[test]
fn a_control_store_that_is_away_for_everyone_stops_no_output_and_deposes_nobody() {
    let mut sim = Sim::protected(chain(1));
    sim.lose(|packet| is_for(packet, Store::Control));
    sim.run_for_millis(5000);
    let committed = sim.committed();
    sim.run_for_millis(100);
    assert!(sim.committed() > committed);
    sim.finish();
    assert_eq!(sim.count(Moment::NewLeader), 0);
}

#[test]
fn a_worker_that_is_heard_but_cannot_hear_its_leader_is_replaced() {
    let mut sim = Sim::protected(chain(1));
    let deaf = sim.primary(MIDDLE);
    sim.lose(move |packet| packet.to == deaf && packet.from.is_coordinator());
    sim.run_until_task(MIDDLE, Moment::Takeover);
    sim.run_until_protected();
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn a_relay_that_is_cut_off_is_evicted_and_not_the_workers_at_either_end() {
    let mut setup = chain(1);
    setup.config.relays_from = 0;
    let mut sim = Sim::protected(setup);
    let (sender, receiver) = (sim.primary(MIDDLE), sim.primary(SINK));
    let (_, relay) = sim.run_until_sent(move |packet| packet.from == sender && has_frames_for(packet, SINK));
    assert_ne!(relay, receiver);
    sim.lose(move |&Packet { from, to, .. }| from.is_worker() && to.is_worker() && [from, to].contains(&relay));
    sim.run_until_next(Moment::Eviction);
    sim.run_for_millis(500);
    assert_eq!((sim.primary(MIDDLE), sim.primary(SINK)), (sender, receiver));
    sim.finish();
}
