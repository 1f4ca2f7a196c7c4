//! The corners that the rules' small clauses are for. In a model of the rules, random search took over a thousand seeds
//! to reach each of these, or never did.

use super::*;
use std::time::Duration;
use tarn_protocol::message::FromStandby;
use tarn_protocol::{Carry, TraceEvent};
use tarn_sim::Moment;

#[test]
fn a_recovering_consumer_answers_only_once_it_knows_its_own_log() {
    let mut sim = Sim::protected(chain(1));
    starve_standby(&mut sim, SOURCE);
    starve_standby(&mut sim, MIDDLE);
    sim.run_for_millis(100);
    let sink = sim.primary(SINK);
    let slow_sink = sim.hold(move |packet| packet.from == sink && is_answer(packet));
    sim.crash(sim.primary(SOURCE));
    sim.crash(sim.primary(MIDDLE));
    sim.run_for_millis(100);
    sim.lift(slow_sink);
    sim.finish();
    assert_eq!(sim.count(TraceEvent::CheckFailed), 1);
}

#[test]
fn a_consumer_that_is_replaced_before_it_answers_is_asked_again() {
    let mut sim = Sim::protected(chain(1));
    starve_standby(&mut sim, SOURCE);
    sim.run_for_millis(100);
    let middle = sim.primary(MIDDLE);
    sim.lose(move |packet| packet.from == middle && is_answer(packet));
    sim.crash(sim.primary(SOURCE));
    sim.run_until_task(SOURCE, TraceEvent::Promoted);
    sim.crash(middle);
    sim.finish();
    assert_eq!((sim.count(TraceEvent::AskedAgain), sim.count(TraceEvent::CheckFailed)), (1, 1));
}

#[test]
fn a_standby_listed_since_the_last_cut_is_not_promoted() {
    let mut sim = Sim::protected(Setup { store_latency: Duration::from_millis(40), ..chain(1) });
    let sink = sim.primary(SINK);
    sim.crash(sim.standbys(SINK)[0]);
    sim.lose(move |packet| packet.from == sink && has_steps(packet));
    sim.run_until_task(SINK, Moment::StandbyListed);
    sim.run_for_millis(200);
    sim.crash(sink);
    sim.finish();
    assert_eq!((sim.count(Moment::Takeover), sim.count(Moment::Rollback)), (0, 1));
}

#[test]
fn a_rollback_forgets_a_frontier_that_no_reader_saw() {
    let (ahead, behind) = (TaskId(1), TaskId(2));
    let mut sim = Sim::protected(graph(&[(&[], false), (&[0], true), (&[0], true)]));
    let behind_is_stuck = sim.lose(move |packet| packet.committer() == Some(behind));
    sim.run_for_millis(100);
    sim.lose(move |packet| packet.committer() == Some(ahead));
    sim.run_for_millis(100);
    // The target is no lower than the last complete cut, so the frontier must get beyond that too.
    sim.run_until_cut();
    sim.run_for_millis(50);
    let unseen = sim.frontier_at(behind);
    sim.crash_every_copy(SOURCE);
    sim.run_until_next(Moment::TargetStored);
    // Only the source's seal reaches the ledger, so no task reports a tick, and the replay is not yet to be trusted.
    let sinks = [sim.primary(ahead), sim.primary(behind)];
    sim.lift(behind_is_stuck);
    sim.run_until_task(behind, TraceEvent::Settled);
    sim.hold(move |packet| sinks.contains(&packet.from) && packet.appends_to_ledger());
    let commits = sim.count(TraceEvent::FirstCommit);
    sim.run_until_task(behind, TraceEvent::WentLive);
    sim.run_for_millis(50);
    assert_eq!(sim.count(TraceEvent::FirstCommit), commits);
    let target = sim.record().progress.target;
    // With no commit, a frontier that was kept could not move the next target, so look at the frontier itself.
    assert!(target < Some(unseen));
    assert_eq!(Some(sim.frontier_at(behind)), target);
    restart_every_worker(&mut sim);
    sim.run_until_next(Moment::TargetStored);
    assert_eq!(sim.record().progress.target, target);
    sim.finish();
}

#[test]
fn a_checkpoint_hides_a_zombies_steps_once_the_seal_is_trimmed() {
    let mut sim = Sim::protected(chain(1));
    go_idle(&mut sim);
    let zombie = sim.primary(SOURCE);
    mute(&mut sim, SOURCE);
    let late_writes = sim.hold(move |packet| packet.from == zombie && packet.appends_to_ledger());
    // Its successor reads these in fewer steps, so some of the zombie's lie beyond the checkpoint.
    feed_one_by_one(&mut sim, 15);
    sim.crash(zombie);
    sim.run_until_next(Moment::LedgerTrimmed);
    sim.lift(late_writes);
    sim.run_for_millis(10);
    sim.crash_every_copy(SINK);
    sim.run_until_next(Moment::TargetStored);
    sim.run_for_millis(50);
    sim.finish();
    assert_eq!(sim.count(TraceEvent::StoppedAtZombieStep), 1);
}

#[test]
fn an_idle_new_primary_still_hides_its_zombies_steps() {
    let mut sim = Sim::protected(graph(&[(&[], true), (&[0], true)]));
    go_idle(&mut sim);
    starve_standby(&mut sim, SOURCE);
    mute(&mut sim, MIDDLE);
    feed_one_by_one(&mut sim, 5);
    sim.crash(sim.primary(SOURCE));
    sim.crash(sim.primary(MIDDLE));
    // The source chooses afresh and commits, while nothing reaches the new middle.
    let epoch = sim.record().assignment.epoch;
    sim.lose(move |packet| matches!(packet.body(), Some(Body::Frames(frames)) if frames.tick.epoch > epoch));
    sim.run_for_millis(200);
    assert_eq!((sim.count(Moment::Takeover), sim.count(Moment::Rollback)), (2, 0));
    sim.crash_every_copy(SOURCE);
    sim.run_until_next(Moment::Rollback);
    sim.finish();
}

/// Runs a job until a checkpoint has just completed, and then keeps the middle from hearing of the next one.
fn keep_next_checkpoint_from_middle(carry: Carry) -> (Sim, BarrierId) {
    let mut setup = chain(1);
    (setup.config.carry, setup.config.checkpoint_interval) = (carry, Duration::from_millis(200));
    let mut sim = Sim::protected(setup);
    sim.run_until_next(Moment::Checkpoint);
    let (middle, done) = (sim.primary(MIDDLE), sim.record().progress.checkpoint);
    sim.lose(|packet| packet.committer().is_some());
    let is_later = move |order: &Order| matches!(order, Order::Beat(beat) if beat.tick.cut() > Some(done));
    let deaf = sim.lose(move |packet| packet.to == middle && packet.order().is_some_and(is_later));
    (sim, deaf)
}

/// Rolls back to that checkpoint with nothing to replay, so that the source chooses afresh all that followed it.
fn roll_back_to_next_checkpoint(sim: &mut Sim) {
    sim.run_until_next(Moment::Checkpoint);
    sim.crash_every_copy(SINK);
    sim.run_until_next(Moment::TargetStored);
    assert!(sim.record().progress.target < Some(sim.record().progress.checkpoint));
}

#[test]
fn a_frame_tells_of_a_cut_before_the_coordinator_does() {
    let (mut sim, deaf) = keep_next_checkpoint_from_middle(Carry::Classic);
    sim.run_for_millis(300);
    sim.lift(deaf);
    roll_back_to_next_checkpoint(&mut sim);
    sim.finish();
}

#[test]
fn frames_that_straddle_a_cut_are_taken_after_it() {
    let (mut sim, deaf) = keep_next_checkpoint_from_middle(Carry::Pessimistic);
    let source = sim.primary(SOURCE);
    let is_receipt = |packet: &Packet| matches!(packet.body(), Some(Body::FromStandby(FromStandby::Steps(_))));
    let frames_pile_up = sim.hold(move |packet| packet.to == source && is_receipt(packet));
    sim.run_for_millis(300);
    sim.set_input_flowing(false);
    sim.lift(frames_pile_up);
    sim.run_for_millis(20);
    sim.lift(deaf);
    roll_back_to_next_checkpoint(&mut sim);
    sim.finish();
}

#[test]
fn a_worker_that_missed_a_rollback_takes_no_tick_from_its_frames() {
    let mut sim = Sim::protected(chain(1));
    let middle = sim.primary(MIDDLE);
    let slow_news = sim.hold(move |packet| packet.to == middle && is_assignment(packet));
    sim.crash_every_copy(SINK);
    sim.run_until_next(Moment::TargetStored);
    let (cut, committed) = (sim.record().progress.cut, sim.committed());
    sim.run_until_task(MIDDLE, TraceEvent::HeldForEpoch);
    sim.run_for_millis(300);
    assert_eq!((sim.record().progress.cut, sim.committed()), (cut, committed));
    sim.lift(slow_news);
    sim.finish();
}

#[test]
fn a_cut_that_is_open_at_a_takeover_never_completes() {
    let mut sim = Sim::protected(chain(1));
    sim.run_until_cut();
    let middle = sim.primary(MIDDLE);
    sim.lose(move |packet| packet.from == middle && has_pieces(packet));
    sim.run_for_millis(300);
    sim.crash(middle);
    sim.run_until_cut();
    assert!(sim.record().progress.cut.epoch >= sim.record().assignment.tasks[MIDDLE.index()].incarnation);
    sim.finish();
}

#[test]
fn a_deposed_leader_keeps_reading_and_leads_again_when_its_successor_dies() {
    let mut sim = Sim::protected(chain(1));
    let first = sim.leader();
    sim.pause(first);
    sim.run_until_next(Moment::NewLeader);
    sim.resume(first);
    // Every worker that the deposed leader has read of is replaced, so only the control store can bring it up to date.
    sim.run_for_millis(100);
    for worker in sim.living().into_iter().filter(|node| node.is_worker()) {
        sim.vanish(worker);
        sim.restart(worker);
    }
    sim.run_until_protected();
    let refused = sim.count(Moment::SwapRefused);
    sim.run_for_millis(300);
    sim.vanish(sim.leader());
    sim.run_until_next(Moment::NewLeader);
    assert_eq!((sim.leader(), sim.count(Moment::SwapRefused)), (first, refused));
    sim.finish();
}

#[test]
fn a_falsely_accused_worker_with_old_files_takes_the_seat_of_a_standby_that_is_still_copying() {
    for was_primary in [false, true] {
        let mut sim = Sim::protected(Setup { leaves_files: true, ..chain(1) });
        let accused = if was_primary { sim.primary(MIDDLE) } else { sim.standbys(MIDDLE)[0] };
        let slow_copies = sim.hold(move |packet| packet.fetches_snapshot() && packet.from != accused);
        sim.pause(accused);
        sim.run_until(|sim| sim.primary(MIDDLE) != accused && sim.standbys(MIDDLE).iter().any(|it| *it != accused));
        sim.resume(accused);
        sim.run_until_protected();
        assert_eq!(sim.standbys(MIDDLE), [accused]);
        sim.lift(slow_copies);
        sim.crash(sim.primary(MIDDLE));
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

#[test]
fn in_overload_a_worker_that_is_late_to_answer_its_peers_is_given_longer_but_not_for_ever() {
    let mut sim = Sim::protected(chain(1));
    sim.overload();
    sim.run_for_millis(6000);
    let late = sim.primary(MIDDLE);
    // A first stall shows that it is short of time.
    for is_hung in [true, false] {
        sim.set_hung(late, is_hung);
        sim.run_for_millis(300);
    }
    sim.set_hung(late, true);
    assert_eq!([900, 600].map(|millis| count_within(&mut sim, Moment::Alarm, millis)), [0, 1]);
    sim.run_for_millis(1500);
    sim.set_hung(late, false);
    sim.finish();
    assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::Rollback)), (1, 0));
}

/// A key's state may have been shown as of that cut, though no sink has committed anything that depends on it.
#[test]
fn rollbacks_replay_through_the_last_complete_cut() {
    let mut setup = chain(1);
    setup.config.checkpoint_interval = Duration::from_secs(60);
    let mut sim = Sim::protected(setup);
    let outage = sim.lose(|packet| packet.committer().is_some());
    sim.run_until_cut();
    sim.run_until_cut();
    let shown = sim.record().progress.cut;
    let copies = [sim.standbys(SINK), vec![sim.primary(SINK)]].concat();
    sim.crash_every_copy(SINK);
    copies.into_iter().for_each(|worker| sim.restart(worker));
    sim.run_until_next(Moment::TargetStored);
    assert!(sim.record().progress.target >= Some(shown));
    restart_every_worker(&mut sim);
    sim.run_until_next(Moment::TargetStored);
    assert!(sim.record().progress.target >= Some(shown));
    sim.lift(outage);
    sim.finish();
}
