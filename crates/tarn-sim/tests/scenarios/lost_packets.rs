//! Hosts that answer, but lose some of their packets.

use super::*;
use tarn_protocol::Finality;

/// A settled job for each of some seeds, under both rules of finality. Each worker's host has a coordinator.
fn jobs() -> impl Iterator<Item = Sim> {
    (0..8).map(|seed| {
        let workers = 4 + seed as usize % 3;
        let mut setup = Setup { seed, coordinators: 3, coordinators_share_hosts: true, ..packed(&[6, 6], 1, workers) };
        setup.config.finality = if seed % 2 == 0 { Finality::Global } else { Finality::Local };
        setup.input_interval = Duration::from_millis(5);
        settled(setup)
    })
}

fn thin_between(sim: &mut Sim, percent: u32, near: &[Node], far: fn(Node) -> bool) -> BarrierId {
    let near = near.to_vec();
    let leaves = move |from, to| near.contains(&from) && !near.contains(&to) && far(to);
    sim.thin(percent, move |&Packet { from, to, .. }| leaves(from, to) || leaves(to, from))
}

/// The most by which the job is late in the next `millis`.
fn longest_lag(sim: &mut Sim, millis: u64) -> Duration {
    let look = |_| {
        sim.run_for_millis(20);
        sim.known_lag().unwrap_or_default()
    };
    (0..millis / 20).map(look).max().unwrap()
}

fn members(sim: &Sim) -> Vec<Node> {
    let index = |id: u64| id as u32 as usize;
    let mut members = Vec::from_iter(sim.record().assignment.members.iter().map(|it| Node::Worker(index(it.id.0))));
    members.sort();
    members
}

#[track_caller]
fn assert_is_soon_replaced_alone(sim: &mut Sim, victim: Node) {
    let others = Vec::from_iter(workers(sim).into_iter().filter(|worker| *worker != victim));
    let lag = longest_lag(sim, 1800);
    assert_eq!(members(sim), others, "{victim:?} loses packets");
    let lag = lag.max(longest_lag(sim, 8000));
    assert!(lag < Duration::from_secs(2), "the job was {lag:?} late");
    assert!(others.iter().all(|worker| members(sim).contains(worker)));
}

#[test]
fn a_host_that_loses_a_quarter_of_its_packets_is_replaced_within_two_seconds_and_no_other_is() {
    let reaches: [fn(Node) -> bool; 3] = [|_| true, Node::is_store, Node::is_worker];
    for far in reaches {
        for mut sim in jobs() {
            thin_between(&mut sim, 25, &[Node::Worker(3)], far);
            assert_is_soon_replaced_alone(&mut sim, Node::Worker(3));
            sim.finish();
            assert_eq!((sim.count(Moment::Rollback), sim.count(Moment::NewLeader)), (0, 0));
        }
    }
}

#[test]
fn it_is_kept_out_until_its_losses_end() {
    let mut sim = jobs().next().unwrap();
    let barrier = thin_between(&mut sim, 25, &[Node::Worker(3)], |_| true);
    assert_eq!(count_within(&mut sim, Moment::Alarm, 30_000), 1);
    sim.lift(barrier);
    sim.run_for_millis(5000);
    assert_eq!(members(&sim), workers(&sim));
    sim.finish();
}

#[test]
fn if_the_leader_is_on_that_host_a_spare_leads_and_replaces_it() {
    for mut sim in jobs() {
        let leader @ Node::Coordinator(host) = sim.leader() else { unreachable!("a coordinator leads") };
        thin_between(&mut sim, 25, &[Node::Worker(host), leader], |_| true);
        assert_is_soon_replaced_alone(&mut sim, Node::Worker(host));
        sim.finish();
        assert_eq!((sim.count(Moment::Rollback), sim.count(Moment::NewLeader)), (0, 1));
    }
}

#[test]
fn nobody_is_evicted_for_a_broker_that_loses_packets_or_is_slow_for_one_worker() {
    for mut sim in jobs() {
        let barrier = thin_between(&mut sim, 25, &[Node::Store(Store::Ledger)], |_| true);
        sim.run_for_millis(10_000);
        sim.lift(barrier);
        sim.run_for_millis(11_000);
        // As when a follower of one partition is slow.
        sim.hold(|packet| packet.from == Node::Worker(3) && packet.appends_to_ledger());
        sim.run_for_millis(5000);
        sim.finish();
        assert_eq!(sim.count(Moment::Alarm), 0);
    }
}

#[test]
fn nor_for_a_short_burst_or_a_few_losses_everywhere() {
    for mut sim in jobs() {
        let barrier = thin_between(&mut sim, 25, &[Node::Worker(3)], Node::is_store);
        sim.run_for_millis(300);
        sim.lift(barrier);
        sim.run_for_millis(3000);
        sim.thin(1, |_| true);
        sim.run_for_millis(10_000);
        sim.finish();
        assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::NewLeader)), (0, 0));
    }
}
