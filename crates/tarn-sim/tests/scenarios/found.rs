//! The bugs that seeds have found, other than those in [`evictions`].

use super::*;
use tarn_protocol::TraceEvent;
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
    sim.run_until_task(SOURCE, TraceEvent::FirstCommit);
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
    sim.run_until_task(MIDDLE, TraceEvent::WentLive);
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
fn a_leader_that_cannot_reach_the_output_store_lets_a_spare_finish_its_rollback() {
    let mut sim = Sim::protected(chain(1));
    let leader = sim.leader();
    sim.lose(move |packet| packet.from == leader && is_for(packet, Store::Output));
    sim.crash_every_copy(MIDDLE);
    sim.run_until_next(Moment::Rollback);
    sim.run_until_task(SINK, TraceEvent::FirstCommit);
    assert_ne!(sim.leader(), leader);
    sim.finish();
}

#[test]
fn counts_and_measured_work_do_not_move_one_standby_back_and_forth() {
    for costs_permille in [[600, 300, 900, 100, 10], [900, 10, 300, 600, 100], [900, 600, 300, 100, 100]] {
        for workers in 4..7 {
            let mut setup = Setup { costs_permille: costs_permille.to_vec(), ..Setup::chain(&[2, 1, 2], 2) };
            (setup.hosts, setup.config.workers) = ((0..workers).collect(), workers);
            Sim::protected(setup).finish();
        }
    }
}

#[test]
fn a_leader_that_loses_all_its_workers_one_just_after_another_blames_none() {
    let mut sim = Sim::protected(chain(1));
    let (leader, first) = (sim.leader(), sim.primary(MIDDLE));
    sim.lose(move |packet| packet.from == first && packet.to == leader);
    sim.run_for_millis(100);
    sim.lose(move |&Packet { from, to, .. }| from == leader && to.is_worker() || from.is_worker() && to == leader);
    sim.run_until_next(Moment::NewLeader);
    sim.run_for_millis(2000);
    assert_eq!(sim.count(Moment::Takeover), 0);
    sim.finish();
}

/// The consumer replayed the watermark, and the source then sent records from before it.
#[test]
fn a_ledger_that_lost_a_step_which_only_raised_the_watermark_stops_the_job() {
    let mut sim = Sim::protected(two_timed_sources());
    go_idle(&mut sim);
    lose_a_rise_of_the_watermark(sim, 15);
}

/// A task that had once been idle was never checked again.
#[test]
fn so_it_does_if_the_source_has_been_idle() {
    for has_checkpoint in [false, true] {
        let mut sim = with_idle_sources();
        sim.set_input_flowing(true);
        sim.run_for_millis(100);
        sim.set_input_flowing(false);
        sim.run_for_millis(300);
        if has_checkpoint {
            let after = sim.want_checkpoint();
            sim.run_until(|sim| sim.record().progress.checkpoint > after);
            sim.run_for_millis(100);
        }
        lose_a_rise_of_the_watermark(sim, 70);
    }
}

/// A seal promises the watermark that its task has inherited, and no more.
#[test]
fn so_it_does_after_an_upgrade() {
    let mut setup = two_timed_sources();
    setup.config.checkpoint_interval = Duration::from_secs(60);
    let mut sim = Sim::protected(setup);
    go_idle(&mut sim);
    operations::stop(&mut sim);
    sim.deploy(1);
    sim.run_until_next(Moment::Operator(tarn_sim::Operation::Reshaping));
    sim.run_until_protected();
    sim.run_for_millis(500);
    lose_a_rise_of_the_watermark(sim, 70);
}

#[test]
fn a_watermark_that_passed_an_idle_source_is_no_sign_of_a_loss() {
    let mut sim = with_idle_sources();
    for _ in 0..10 {
        sim.feed(TaskId(1));
        sim.run_for_millis(20);
    }
    sim.crash_every_copy(TaskId(2));
    sim.run_until_next(Moment::Rollback);
    sim.run_until_protected();
}

fn two_timed_sources() -> Setup {
    Setup { event_time: true, ..graph(&[(&[], false), (&[], false), (&[0, 1], true)]) }
}

fn with_idle_sources() -> Sim {
    let mut sim = Sim::new(two_timed_sources());
    sim.set_input_flowing(false);
    sim.let_sources_begin_idle();
    sim.run_until_protected();
    sim
}

/// `tick_millis` is long enough for a tick to be issued.
fn lose_a_rise_of_the_watermark(mut sim: Sim, tick_millis: u64) {
    let (other_source, sink) = (TaskId(1), TaskId(2));
    // The ledger is written at each tick, so a tick that comes with the input parts its step from the rise after it.
    let source = sim.primary(SOURCE);
    let ticks = sim.hold(move |packet| packet.to == source && packet.order().is_some());
    sim.run_for_millis(tick_millis);
    let written = sim.ledger_entries().end;
    sim.lift(ticks);
    sim.feed(SOURCE);
    sim.run_until(|sim| sim.ledger_entries().end > written);
    let first_lost = sim.ledger_entries().end;
    // The other source gets ahead, and has the sink commit past the step that acted on that rise.
    for _ in 0..40 {
        sim.feed(other_source);
        sim.run_for_millis(10);
    }

    sim.crash_every_copy(sink);
    sim.lose_ledger_from(SOURCE, first_lost);
    assert!(sim.finish_halted().starts_with("the ledger has lost decisions"));
}

#[test]
fn a_spare_takes_the_lead_even_if_ticks_are_nearly_as_rare_as_the_settings_allow() {
    let mut setup = chain(1);
    setup.config.tick_interval = setup.config.silence / 3;
    let mut sim = Sim::protected(setup);
    sim.crash(sim.leader());
    sim.run_until_next(Moment::NewLeader);
    sim.finish();
}

#[test]
fn a_spare_does_not_wait_for_the_record_to_lapse_when_the_leader_goes_silent_with_half_of_the_workers() {
    let mut setup = Setup::chain(&[2, 2], 1);
    (setup.hosts, setup.config.workers) = (vec![0, 1], 2);
    let mut sim = Sim::protected(setup);
    let (leader, worker) = (sim.leader(), sim.primary(SOURCE));
    sim.pause(leader);
    sim.pause(worker);
    sim.run_for_millis(1000);
    assert_eq!(sim.record().assignment.takeovers, 1);
    sim.resume(leader);
    sim.resume(worker);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn no_worker_gets_twice_its_share_of_a_vertex_however_many_come_and_go() {
    let mut setup = Setup::chain(&[8, 8, 8], 1);
    (setup.hosts, setup.config.workers) = ((0..8).collect(), 8);
    let mut sim = Sim::protected(setup);
    for task in 0..8 {
        let victim = sim.primary(TaskId(task));
        sim.crash(victim);
        sim.run_for_millis(1500);
        sim.restart(victim);
        sim.run_for_millis(5000);
        for tasks in sim.record().assignment.tasks.chunks(8) {
            let copies = |worker| tasks.iter().filter(|task| task.workers().any(|other| other == worker)).count();
            assert!(sim.record().assignment.members.iter().all(|member| copies(member.id) <= 3));
        }
    }
    sim.finish();
}

#[test]
fn a_leader_that_still_hears_its_own_hosts_worker_does_not_evict_the_first_of_the_others_to_go_silent() {
    let mut setup = Setup::chain(&[3, 3], 1);
    (setup.hosts, setup.config.workers) = (vec![0, 1, 2], 3);
    let mut sim = Sim::protected(setup);
    let (leader, [near, first, _]) = (sim.leader(), [0, 1, 2].map(|task| sim.primary(TaskId(task))));
    sim.lose(move |packet| packet.from == first && packet.to == leader);
    sim.run_for_millis(100);
    let is_process = |node: Node| node.is_worker() || node.is_coordinator();
    sim.lose(move |packet| {
        let [from_inside, to_inside] = [packet.from, packet.to].map(|node| node == leader || node == near);
        is_process(packet.from) && is_process(packet.to) && from_inside != to_inside
    });
    sim.run_for_millis(4000);
    assert_eq!((sim.record().assignment.takeovers, sim.count(Moment::Rollback)), (1, 0));
    sim.finish();
}
