//! The design's twelve rules, in order.

use super::*;
use std::time::Duration;
use tarn_protocol::{Carry, TraceEvent};
use tarn_sim::{Fencing, Moment};

#[test]
fn rule_1_a_message_waits_until_its_epoch_has_been_read() {
    let mut sim = Sim::protected(chain(1));
    let sink = sim.primary(SINK);
    let slow_news = sim.hold(move |packet| packet.to == sink && is_assignment(packet));
    let settled = sim.count(TraceEvent::Settled);
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(SINK, TraceEvent::HeldForEpoch);
    sim.run_for_millis(100);
    assert_eq!(sim.count(TraceEvent::Settled), settled, "the sink answered without having fenced");
    sim.lift(slow_news);
    sim.run_until_task(MIDDLE, TraceEvent::WentLive);
    sim.finish();
}

#[test]
fn rule_1_a_primary_that_wakes_after_a_takeover_is_fenced() {
    let mut sim = Sim::protected(chain(1));
    let zombie = sim.primary(SOURCE);
    sim.pause(zombie);
    sim.lose(move |packet| packet.to == zombie && packet.from.is_coordinator());
    sim.run_until_task(SOURCE, TraceEvent::WentLive);
    sim.resume(zombie);
    sim.run_until_task(MIDDLE, TraceEvent::Fenced);
    sim.run_for_millis(200);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn rule_2_a_consumer_hands_back_the_decisions_that_it_was_carried() {
    let mut sim = Sim::protected(chain(1));
    starve_standby(&mut sim, MIDDLE);
    sim.run_for_millis(100);
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(MIDDLE, TraceEvent::ExtendedByCarried);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn rule_2_with_no_budget_frames_wait_for_the_standby() {
    let mut setup = chain(1);
    setup.config.carry = Carry::Pessimistic;
    let mut sim = Sim::protected(setup);
    starve_standby(&mut sim, MIDDLE);
    sim.run_for_millis(100);
    sim.crash(sim.primary(MIDDLE));
    sim.crash(sim.primary(SINK));
    sim.finish();
    assert_eq!((sim.count(TraceEvent::Carried), sim.count(Moment::Rollback)), (0, 0));
}

#[test]
fn rule_2_with_tolerate_2_two_neighbours_at_once_never_roll_back() {
    for carry in [Carry::Pessimistic, Carry::Classic, Carry::Bounded { percent: 1000 }] {
        for starved_standbys in 0..=2 {
            let mut setup = chain(2);
            setup.config.carry = carry;
            let mut sim = Sim::protected(setup);
            let (source, starved) = (sim.primary(SOURCE), sim.standbys(SOURCE)[..starved_standbys].to_vec());
            sim.lose(move |packet| packet.from == source && starved.contains(&packet.to));
            sim.run_for_millis(100);
            sim.crash(source);
            sim.crash(sim.primary(MIDDLE));
            sim.finish();
            assert_eq!(sim.count(Moment::Rollback), 0, "{carry:?} with {starved_standbys} standbys behind");
        }
    }
}

#[test]
fn rule_3_nothing_is_committed_until_both_ledger_and_standby_have_its_decisions() {
    let obstacles: [fn(&Packet) -> bool; 2] = [|packet| is_for(packet, Store::Ledger), has_steps];
    for obstacle in obstacles {
        let mut sim = Sim::protected(chain(1));
        sim.hold(obstacle);
        sim.run_for_millis(50);
        let committed = sim.committed();
        sim.run_for_millis(300);
        assert_eq!(sim.committed(), committed);
        sim.finish();
    }
}

#[test]
fn rule_4_a_transaction_whose_answer_was_lost_is_not_repeated() {
    for fencing in [Fencing::RefusesOlder, Fencing::LastWins] {
        let mut sim = Sim::protected(Setup { fencing, ..chain(1) });
        let sink = sim.primary(SINK);
        sim.hold(move |packet| (packet.from, packet.to) == (Node::Store(Store::Output), sink));
        sim.run_for_millis(50);
        sim.crash(sink);
        sim.run_until_task(SINK, TraceEvent::FirstCommit);
        sim.finish();
    }
}

#[test]
fn rule_4_a_zombie_sink_that_fences_last_writes_nothing() {
    let mut sim = Sim::protected(chain(1));
    let zombie = sim.primary(SINK);
    let late_fence = sim.hold(move |packet| packet.from == zombie && packet.opens_sink());
    let failing = sim.lose(|packet| packet.committer().is_some());
    sim.run_for_millis(100);
    sim.lift(failing);
    sim.lose(move |packet| [packet.from, packet.to].contains(&zombie) && packet.to.is_coordinator());
    sim.lose(move |packet| packet.to == zombie && !packet.from.is_store());
    sim.crash(sim.standbys(SINK)[0]);
    sim.run_until_task(SINK, TraceEvent::FirstCommit);
    sim.lift(late_fence);
    sim.run_until_next(Moment::ZombieFenced);
    sim.run_until_task(SINK, TraceEvent::SinkReopened);
    sim.finish();
}

#[test]
fn rule_5_a_cut_keeps_the_frames_that_were_in_flight() {
    let mut sim = Sim::protected(chain(1));
    let in_flight = sim.lose(|packet| has_frames_for(packet, MIDDLE));
    sim.run_for_millis(50);
    sim.run_until_cut();
    sim.run_until_cut();
    sim.crash(sim.primary(SOURCE));
    sim.lift(in_flight);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn rule_5_a_tail_that_was_shortened_for_an_abandoned_cut_is_whole_in_the_next() {
    let mut setup = chain(1);
    setup.config.limits.message_bytes = 40;
    let mut sim = Sim::protected(setup);
    sim.run_until_cut();
    let shortened = sim.count(TraceEvent::TailShortened);
    let standby = sim.standbys(MIDDLE)[0];
    let slow_standby = sim.hold(move |packet| packet.to == standby && has_pieces(packet));
    sim.run_for_millis(300);
    assert!(sim.count(TraceEvent::TailShortened) > shortened);
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(SOURCE, TraceEvent::CutAbandoned);
    sim.lift(slow_standby);
    sim.run_until_protected();
    sim.crash(sim.primary(SOURCE));
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn rule_5_an_idle_job_still_completes_cuts() {
    let mut sim = Sim::protected(chain(1));
    go_idle(&mut sim);
    sim.run_until_cut();
    sim.run_until_next(Moment::Checkpoint);
    sim.finish();
}

#[test]
fn rule_6_a_cut_waits_for_every_standby_and_if_abandoned_goes_into_the_next() {
    let mut sim = Sim::protected(chain(1));
    sim.run_until_cut();
    let (standby, cut) = (sim.standbys(MIDDLE)[0], sim.record().progress.cut);
    let slow_standby = sim.hold(move |packet| packet.to == standby && has_pieces(packet));
    sim.run_for_millis(50);
    go_idle(&mut sim);
    assert_eq!(sim.record().progress.cut, cut);
    sim.crash(sim.standbys(SOURCE)[0]);
    sim.run_until_task(MIDDLE, TraceEvent::CutAbandoned);
    sim.lift(slow_standby);
    sim.run_until_protected();
    sim.crash(sim.primary(MIDDLE));
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn rule_6_the_ledger_is_trimmed_only_once_every_part_is_uploaded() {
    let mut sim = Sim::protected(chain(1));
    let middle = sim.primary(MIDDLE);
    let upload = sim.hold(move |packet| packet.from == middle && is_for(packet, Store::Checkpoints));
    sim.run_for_millis(5000);
    assert_eq!((sim.count(Moment::Checkpoint), sim.ledger_entries().start), (0, 0));
    sim.lift(upload);
    sim.run_until_next(Moment::LedgerTrimmed);
    sim.crash_every_copy(MIDDLE);
    sim.finish();
}

#[test]
fn rule_7_a_takeover_disturbs_no_other_task() {
    for task in [SOURCE, MIDDLE, SINK] {
        let mut sim = Sim::protected(chain(1));
        let (standby, started) = (sim.standbys(task)[0], sim.count(TraceEvent::WentLive));
        sim.crash(sim.primary(task));
        sim.finish();
        assert_eq!((sim.primary(task), sim.count(TraceEvent::WentLive)), (standby, started + 1));
    }
}

#[test]
fn rule_7_a_new_primary_takes_the_longer_log_of_a_fellow() {
    let mut sim = Sim::protected(chain(2));
    starve_standby(&mut sim, SINK);
    sim.run_for_millis(100);
    sim.crash(sim.primary(SINK));
    sim.run_until_task(SINK, TraceEvent::ExtendedByFellow);
    sim.finish();
}

#[test]
fn rule_7_with_the_classic_settings_a_replay_reads_the_archive() {
    let mut setup = chain(1);
    (setup.config.carry, setup.config.cut_interval) = (Carry::Classic, setup.config.checkpoint_interval);
    setup.config.limits.kept_bytes = 1000;
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(1000);
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(SOURCE, TraceEvent::ReadArchive);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

#[test]
fn rule_8_a_takeover_stands_however_many_hosts_failed() {
    let mut sim = Sim::protected(chain(1));
    go_idle(&mut sim);
    [SOURCE, MIDDLE, SINK].into_iter().for_each(|task| sim.crash(sim.primary(task)));
    sim.finish();
    assert_eq!((sim.count(Moment::Takeover), sim.count(Moment::Rollback)), (3, 0));
}

#[test]
fn rule_8_a_takeover_that_would_orphan_a_consumer_becomes_a_rollback() {
    let mut sim = Sim::protected(chain(1));
    starve_standby(&mut sim, SOURCE);
    sim.run_for_millis(100);
    sim.crash(sim.primary(SOURCE));
    sim.crash(sim.primary(MIDDLE));
    sim.run_until_task(SOURCE, TraceEvent::CheckFailed);
    sim.run_until_next(Moment::Rollback);
    sim.finish();
}

#[test]
fn rule_9_output_that_readers_saw_stands_when_every_process_dies() {
    let mut sim = Sim::protected(chain(1));
    sim.run_until_next(Moment::Checkpoint);
    sim.run_for_millis(500);
    sim.living().into_iter().for_each(|process| sim.vanish(process));
    sim.finish();
    assert_eq!((sim.count(Moment::Rollback), sim.count(TraceEvent::ReplaysLedger)), (1, 3));
}

#[test]
fn rule_9_a_complete_cut_stands_though_no_sink_has_committed_up_to_it() {
    let mut sim = Sim::protected(chain(1));
    sim.run_until_next(Moment::Checkpoint);
    let uncommitted = sim.lose(|packet| packet.committer().is_some());
    (0..2).for_each(|_| sim.run_until_cut());
    let shown = sim.record().progress.cut;
    assert!(shown > sim.record().progress.checkpoint);
    sim.crash_every_copy(SINK);
    sim.run_until_next(Moment::TargetStored);
    assert!(sim.record().progress.target >= Some(shown));
    sim.lift(uncommitted);
    sim.finish();
}

#[test]
fn rule_9_a_spare_finishes_the_rollback_that_its_leader_began() {
    let mut sim = Sim::protected(chain(1));
    sim.crash_every_copy(MIDDLE);
    sim.run_until_next(Moment::Rollback);
    sim.crash(sim.leader());
    sim.run_until_next(Moment::NewLeaderMidRollback);
    sim.run_until_task(SINK, TraceEvent::FirstCommit);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 1);
}

#[test]
fn rule_10_a_rollback_stops_where_a_zombie_wrote_beyond_its_successor() {
    let mut sim = Sim::protected(chain(1));
    go_idle(&mut sim);
    mute(&mut sim, SOURCE);
    feed_one_by_one(&mut sim, 20);
    sim.crash(sim.primary(SOURCE));
    sim.run_until_task(SOURCE, TraceEvent::WentLive);
    sim.run_for_millis(200);
    sim.crash_every_copy(SINK);
    sim.run_until_task(SOURCE, TraceEvent::StoppedAtZombieStep);
    sim.finish();
}

#[test]
fn rule_11_a_standby_that_is_still_copying_holds_up_nothing_and_cannot_take_over() {
    let mut sim = Sim::protected(chain(1));
    let (middle, standby) = (sim.primary(MIDDLE), sim.standbys(MIDDLE)[0]);
    sim.hold(move |packet| packet.from == middle && has_pieces(packet));
    sim.crash(standby);
    sim.run_until_task(MIDDLE, Moment::StandbyJoining);
    sim.run_until_cut();
    assert!(!sim.is_protected());
    sim.crash(middle);
    sim.finish();
    assert_eq!((sim.count(Moment::Takeover), sim.count(Moment::Rollback)), (0, 1));
}

#[test]
fn rule_11_a_restarted_worker_gets_its_share_back_while_the_job_stays_protected() {
    let mut setup = Setup::chain(&[3, 3], 1);
    (setup.hosts, setup.config.workers) = (vec![0, 1, 2], 3);
    let mut sim = Sim::protected(setup);
    let worker = sim.primary(SOURCE);
    sim.crash(worker);
    sim.restart(worker);
    sim.run_until_protected();
    sim.run_until(|sim| {
        assert!(sim.is_protected());
        sim.record().assignment.handovers > 0
    });
    sim.finish();
}

#[test]
fn rule_12_a_stage_that_reads_the_clock_itself_is_named_at_replay() {
    let mut setup = Setup { nondeterministic: Some(MIDDLE), ..chain(1) };
    setup.config.cut_interval = Duration::from_secs(1);
    let mut sim = Sim::protected(setup);
    sim.run_for_millis(100);
    sim.crash(sim.primary(MIDDLE));
    assert_eq!(sim.finish_halted(), "task 1 replayed differently");
}

#[test]
fn rule_12_a_ledger_that_lost_what_it_confirmed_stops_the_job() {
    let mut sim = Sim::protected(chain(1));
    let first_lost = sim.ledger_entries().end;
    sim.run_for_millis(200);
    sim.crash_every_copy(SINK);
    sim.lose_ledger_from(SINK, first_lost);
    assert!(sim.finish_halted().starts_with("the ledger has lost decisions"));
}

#[test]
fn rule_12_an_output_store_that_lost_what_it_confirmed_stops_the_job() {
    let mut sim = Sim::protected(chain(1));
    sim.lose_transactions(5);
    assert!(sim.finish_halted().starts_with("the output store has lost transactions"));
}
