//! Workers and leaders that lose the control store or the checkpoints.

use super::*;
use tarn_protocol::Tick;
use tarn_protocol::coordinator::Ending;
use tarn_sim::Operation;

const STORES: [Store; 2] = [Store::Control, Store::Checkpoints];

fn members(sim: &Sim) -> usize {
    sim.record().assignment.members.len()
}

#[test]
fn a_sink_does_not_stay_with_a_worker_that_alone_cannot_reach_the_control_store() {
    let mut sim = settled(chain(1));
    let (primary, heir) = (sim.primary(SINK), sim.standbys(SINK)[0]);
    sim.lose(move |packet| packet.from == heir && is_for(packet, Store::Control));
    sim.crash(primary);
    let stall = longest_stall_millis(&mut sim, 30_000, Sim::committed);
    assert!(stall < 20_000, "output stood still for {stall} ms");
}

#[test]
fn a_worker_that_alone_cannot_reach_the_checkpoint_store_is_replaced() {
    let mut sim = settled(chain(1));
    let victim = sim.primary(MIDDLE);
    sim.lose(move |packet| packet.from == victim && is_for(packet, Store::Checkpoints));
    sim.run_for_millis(3000);
    assert!(count_within(&mut sim, Moment::Checkpoint, 60_000) > 0, "no checkpoint completed in a minute");
}

#[test]
fn a_worker_that_has_lost_a_store_stays_out_under_a_new_leader_too_until_it_finds_it_again() {
    for store in STORES {
        let mut sim = settled(packed(&[3, 3], 1, 4));
        let cut = sim.lose(move |packet| packet.from == Node::Worker(0) && is_for(packet, store));
        sim.run_for_millis(15_000);
        sim.crash(sim.leader());
        for _ in 0..400 {
            assert_eq!(members(&sim), 3, "{store:?}");
            sim.run_for_millis(50);
        }
        sim.lift(cut);
        sim.run_for_millis(5000);
        assert_eq!(members(&sim), 4, "{store:?}");
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

#[test]
fn a_store_that_is_away_for_every_worker_gets_nobody_evicted_however_long_that_lasts() {
    for (store, spares_leader) in STORES.into_iter().flat_map(|store| [(store, false), (store, true)]) {
        // With one task, the others have no calls of their own to wait for.
        let mut sim = settled(Setup { coordinators: 1, ..packed(&[1], 1, 4) });
        for millis in [300, 600, 900, 1200, 1500, 2000, 4000, 6000, 8000, 10_000, 30_000] {
            let outage = sim.hold(move |packet| is_for(packet, store) && (packet.from.is_worker() || !spares_leader));
            sim.run_for_millis(millis);
            sim.lift(outage);
            sim.run_for_millis(12_000);
        }
        sim.finish();
        assert_eq!(sim.count(Moment::Alarm), 0, "{store:?}");
    }
}

#[test]
fn the_last_worker_to_find_a_store_again_is_not_evicted() {
    for store in STORES {
        let mut sim = settled(Setup { coordinators: 1, ..packed(&[3, 3], 1, 4) });
        let [for_the_last, for_the_rest] = [true, false].map(|is_last| {
            sim.hold(move |packet| is_for(packet, store) && (packet.from == Node::Worker(0)) == is_last)
        });
        sim.run_for_millis(20_000);
        sim.lift(for_the_rest);
        sim.run_for_millis(5000);
        sim.lift(for_the_last);
        sim.run_for_millis(15_000);
        sim.finish();
        assert_eq!(sim.count(Moment::Alarm), 0, "{store:?}");
    }
}

fn cut_from_checkpoints(sim: &mut Sim, victim: Node) -> BarrierId {
    sim.lose(move |packet| packet.from == victim && is_for(packet, Store::Checkpoints))
}

#[test]
fn a_leader_that_alone_cannot_reach_the_checkpoint_store_is_replaced_once_and_no_task_moves() {
    for (coordinators, tree_from) in [(2, usize::MAX), (3, 0)] {
        let mut setup = Setup { coordinators, ..packed(&[3, 3], 1, 4) };
        setup.config.tree_from = tree_from;
        let mut sim = settled(setup);
        let (leader, tasks) = (sim.leader(), sim.record().assignment.tasks.clone());
        cut_from_checkpoints(&mut sim, leader);
        let stall = longest_stall_millis(&mut sim, 20_000, Sim::committed);
        assert!(count_within(&mut sim, Moment::Checkpoint, 60_000) > 20, "checkpoints did not go on");
        assert!(stall <= 100, "output stood still for {stall} ms");
        assert_eq!((sim.count(Moment::NewLeader), &sim.record().assignment.tasks), (1, &tasks));
        sim.finish();
    }
}

#[test]
fn a_job_stops_and_is_upgraded_though_its_leader_cannot_reach_the_checkpoint_store() {
    for ending in [Ending::Stop, Ending::VerifiedStop] {
        let mut sim = settled(packed(&[3, 3], 1, 4));
        let leader = sim.leader();
        cut_from_checkpoints(&mut sim, leader);
        sim.end(ending);
        sim.run_until_next(Moment::Operator(Operation::Stopped));
        sim.deploy(1);
        sim.run_until_next(Moment::Operator(Operation::Reshaping));
        // A new version takes no step until it has a checkpoint of its own.
        let (leader, committed) = (sim.leader(), sim.committed());
        cut_from_checkpoints(&mut sim, leader);
        sim.run_until(|sim| sim.committed() > committed);
        sim.finish();
    }
}

#[test]
fn a_checkpoint_store_that_is_away_for_every_coordinator_changes_no_leader_and_delays_no_output() {
    for fault in [Sim::lose, Sim::hold] {
        let mut sim = settled(Setup { coordinators: 3, ..packed(&[3, 3], 1, 4) });
        let (leader, outage) = (sim.leader(), fault(&mut sim, Packet::inspects_checkpoint));
        let stall = longest_stall_millis(&mut sim, 120_000, Sim::committed);
        assert!(stall <= 100, "output stood still for {stall} ms");
        // The leader is the last to find it again.
        cut_from_checkpoints(&mut sim, leader);
        sim.lift(outage);
        assert_eq!(count_within(&mut sim, Moment::Checkpoint, 5000), 0);
        sim.finish();
        assert_eq!(sim.count(Moment::NewLeader), 0);
    }
}

#[test]
fn no_checkpoint_counts_on_the_look_that_its_leader_took_as_a_spare() {
    let mut sim = settled(packed(&[3, 3], 1, 4));
    let leader = sim.leader();
    cut_from_checkpoints(&mut sim, leader);
    sim.run_until_sent(move |packet| packet.from != leader && packet.inspects_checkpoint());
    sim.run_for_millis(100);
    let outage = sim.lose(Packet::inspects_checkpoint);
    assert_eq!(count_within(&mut sim, Moment::Checkpoint, 120_000), 0);
    sim.lift(outage);
    sim.run_until_next(Moment::Checkpoint);
    assert_eq!(sim.count(Moment::NewLeader), 1);
    sim.finish();
}

#[test]
fn a_leader_that_waits_for_a_workers_word_or_for_the_control_store_keeps_the_lead() {
    let mut sim = settled(packed(&[3, 3], 1, 4));
    // The store has every part, and answers greetings, but no worker hears that its upload has ended.
    let answers = sim.hold(Packet::confirms_upload);
    sim.run_for_millis(60_000);
    assert_ne!(sim.record().progress.uploading, Tick::ZERO);
    let leader = sim.leader();
    let outage = sim.lose(|packet| is_for(packet, Store::Control));
    sim.lift(answers);
    sim.run_for_millis(60_000);
    sim.lose(move |packet| packet.from == leader && is_for(packet, Store::Control));
    sim.lift(outage);
    sim.run_for_millis(1000);
    sim.finish();
    assert_eq!(sim.count(Moment::NewLeader), 0);
}

#[test]
fn a_spare_that_misses_a_member_does_not_take_the_lead_for_a_checkpoint() {
    let mut sim = settled(chain(1));
    let (leader, standby) = (sim.leader(), sim.standbys(MIDDLE)[0]);
    sim.lose(move |packet| packet.from == standby && packet.to.is_coordinator() && packet.to != leader);
    cut_from_checkpoints(&mut sim, leader);
    assert_eq!(count_within(&mut sim, Moment::NewLeader, 60_000), 0);
    sim.finish();
}
