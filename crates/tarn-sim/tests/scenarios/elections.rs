//! Who leads while a partition divides the coordinators.

use super::*;

/// Cuts a worker and a coordinator off from all other processes, but not from the stores.
fn cut_off_host(sim: &mut Sim, host: [Node; 2]) {
    sim.lose(move |Packet { from, to, .. }| {
        !from.is_store() && !to.is_store() && host.contains(from) != host.contains(to)
    });
}

#[test]
fn workers_that_restart_beyond_a_cut_do_not_set_the_coordinators_against_each_other() {
    let mut sim = settled(packed(&[3, 3], 1, 3));
    let leader = sim.leader();
    cut_off_host(&mut sim, [Node::Worker(0), leader]);
    for worker in [1, 2].map(Node::Worker) {
        sim.run_for_millis(5000);
        assert!(sim.is_protected());
        sim.crash(worker);
        sim.restart(worker);
    }
    sim.run_for_millis(5000);
    let changes = count_within(&mut sim, Moment::NewLeader, 20_000);
    assert!(changes <= 4, "the lead changed hands {changes} times in 20 s");
}

#[test]
fn idle_workers_beyond_a_cut_do_not_outvote_the_members() {
    let mut sim = settled(packed(&[3, 3], 2, 3));
    let (leader, far) = (sim.leader(), [1, 2].map(Node::Worker));
    far.into_iter().for_each(|worker| sim.crash(worker));
    sim.run_for_millis(3000);
    cut_off_host(&mut sim, [Node::Worker(0), leader]);
    far.into_iter().for_each(|worker| sim.restart(worker));
    sim.run_for_millis(3000);
    let changes = count_within(&mut sim, Moment::NewLeader, 20_000);
    assert!(changes <= 4, "the lead changed hands {changes} times in 20 s");
}

#[test]
fn coordinators_that_each_take_the_other_sides_members_for_dead_leave_one_in_the_lead_to_roll_back() {
    let mut sim = settled(Setup { coordinators: 3, ..packed(&[4, 4], 0, 4) });
    let near = [Node::Worker(0), Node::Worker(1), sim.leader()];
    let is_across = move |from: &Node, to: &Node| near.contains(from) != near.contains(to);
    sim.lose(move |packet @ Packet { from, to, .. }| {
        !from.is_store() && !to.is_store() && is_across(from, to) && !packet.is_reset()
    });
    let pairs = (0..4).flat_map(|worker| (0..3).map(move |index| (Node::Worker(worker), Node::Coordinator(index))));
    pairs.filter(|(from, to)| is_across(from, to)).for_each(|(from, to)| sim.reset_connection(from, to));
    sim.run_for_millis(5000);
    assert_eq!(sim.count(Moment::Rollback), 1);
    let committed = sim.committed();
    assert_eq!(count_within(&mut sim, Moment::NewLeader, 20_000), 0);
    assert!(sim.committed() > committed);
}

/// A job with a coordinator and a worker on each host, the leader's host, and the other workers.
fn sharing_hosts(tolerate: usize, hosts: usize) -> (Sim, [Node; 2], Vec<Node>) {
    let sim =
        settled(Setup { coordinators: hosts, coordinators_share_hosts: true, ..packed(&[3, 3], tolerate, hosts) });
    let leader @ Node::Coordinator(own) = sim.leader() else { unreachable!("a coordinator leads") };
    (sim, [Node::Worker(own), leader], (0..hosts).filter(|host| *host != own).map(Node::Worker).collect())
}

#[test]
fn a_leader_whose_connections_are_reset_does_not_evict_every_other_host() {
    for (tolerate, hosts) in [(2, 3), (1, 3), (1, 2), (2, 5)] {
        for apart_millis in [0, 5, 40] {
            let (mut sim, host @ [_, leader], others) = sharing_hosts(tolerate, hosts);
            // What the host sends is rejected, and each connection is reset when it is next used.
            sim.lose(move |Packet { from, to, .. }| host.contains(from) && !host.contains(to) && !to.is_store());
            for worker in others {
                sim.lose(move |packet| packet.from == worker && host.contains(&packet.to) && !packet.is_reset());
                sim.reset_connection(worker, leader);
                sim.run_for_millis(apart_millis);
            }
            sim.run_for_millis(100);
            sim.lose(move |packet| host.contains(&packet.from) && packet.to.is_store());
            let (case, stall) =
                ((tolerate, hosts, apart_millis), longest_stall_millis(&mut sim, 20_000, Sim::committed));
            assert_eq!(sim.count(Moment::Rollback), 0, "one host's failure cost a rollback: {case:?}");
            assert!(stall < 1800, "output stood still for {stall} ms: {case:?}");
        }
    }
}

#[test]
fn a_worker_that_dies_is_replaced_once_another_host_has_answered_or_else_after_two_silences() {
    for (hosts, millis) in [(3, 30), (2, 1030)] {
        let (mut sim, _, others) = sharing_hosts(1, hosts);
        sim.crash(others[0]);
        sim.run_for_millis(millis);
        assert_eq!(sim.record().assignment.members.len(), hosts - 1);
    }
}

#[test]
fn a_host_that_dies_just_as_its_coordinator_takes_the_lead_is_replaced_within_two_seconds() {
    for (hosts, millis) in [(3, 0), (3, 10), (4, 0), (4, 10)] {
        let (mut sim, first @ [_, leader], _) = sharing_hosts(2, hosts);
        first.into_iter().for_each(|node| sim.crash(node));
        sim.run_until(|sim| sim.leader() != leader);
        sim.run_for_millis(millis);
        let heir @ Node::Coordinator(own) = sim.leader() else { unreachable!("a coordinator leads") };
        [Node::Worker(own), heir].into_iter().for_each(|node| sim.crash(node));
        let stall = longest_stall_millis(&mut sim, 5000, Sim::committed);
        assert!(stall < 1900, "output stood still for {stall} ms: {:?}", (hosts, millis));
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

#[test]
fn a_leader_that_is_cut_off_stops_answering_as_one_but_not_while_the_control_store_is_away_for_all() {
    for hosts in [2, 3] {
        let (mut sim, host @ [_, leader], _) = sharing_hosts(1, hosts);
        let outage = sim.lose(|packet| is_for(packet, Store::Control));
        sim.run_for_millis(10_000);
        assert_eq!(sim.self_styled_leaders(), [leader]);
        sim.lift(outage);
        sim.run_for_millis(2000);
        sim.lose(move |Packet { from, to, .. }| host.contains(from) != host.contains(to));
        sim.run_for_millis(3100);
        assert_ne!(sim.leader(), leader);
        assert_eq!(sim.self_styled_leaders(), [sim.leader()]);
    }
}

/// A deaf leader's connections take ticks until they run out of room, so it must stop them itself.
#[test]
fn a_leaders_host_that_goes_deaf_costs_under_two_seconds_though_its_ticks_still_reach_a_worker() {
    let stall_millis = |reaches_for_millis| {
        let (mut sim, host @ [_, leader], others) = sharing_hosts(1, 3);
        let listener = others[0];
        sim.lose(move |Packet { from, to, .. }| {
            host.contains(from) != host.contains(to) && (*from, *to) != (leader, listener)
        });
        sim.run_for_millis(100);
        let (stopped_at, mut stall) = (sim.committed(), 100);
        while sim.committed() == stopped_at && stall < 10_000 {
            if stall == reaches_for_millis {
                sim.lose(move |packet| (packet.from, packet.to) == (leader, listener));
            }
            sim.run_for_millis(20);
            stall += 20;
        }
        stall
    };
    assert!(stall_millis(100) <= 2000, "even a host that falls silent at once costs too much");
    // Real ones have lasted 1.5 s, but a real takeover then takes half a second more than this one.
    let stall = stall_millis(2000);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

/// The cut reaches one worker after another, and the control store last. The spare hears every worker throughout.
#[test]
fn a_leader_that_is_cut_off_gradually_evicts_no_sound_worker() {
    let mut sim = settled(packed(&[12, 12], 1, 12));
    let leader = sim.leader();
    for worker in workers(&sim) {
        sim.lose(move |&Packet { from, to, .. }| [from, to] == [leader, worker] || [from, to] == [worker, leader]);
        sim.run_for_millis(80);
    }
    sim.lose(move |&Packet { from, to, .. }| from == leader || to == leader);
    sim.run_for_millis(3000);
    assert_eq!(sim.count(Moment::Takeover), 0, "a sound worker was evicted");
}

/// At 600 workers such a cut took two seconds to reach them all.
#[test]
fn its_spare_leads_long_before_most_workers_have_lost_it() {
    for step_millis in [20, 50, 80] {
        let mut sim = settled(packed(&[12, 12], 1, 24));
        let (leader, mut led_millis) = (sim.leader(), 0);
        for worker in workers(&sim) {
            sim.lose(move |&Packet { from, to, .. }| [from, to] == [leader, worker] || [from, to] == [worker, leader]);
            sim.run_for_millis(step_millis);
            led_millis += if sim.leader() == leader { step_millis } else { 0 };
        }
        sim.run_for_millis(3000);
        assert!(led_millis <= 450, "it led for {led_millis} ms");
        assert_eq!((sim.count(Moment::NewLeader), sim.count(Moment::Alarm)), (1, 0));
        sim.finish();
    }
}

#[test]
fn hosts_that_really_fail_one_after_another_are_waited_for_no_longer_than_a_second() {
    let mut sim = settled(Setup::chain(&[16], 1));
    let victims = Vec::from_iter((0..14).map(|task| sim.primary(TaskId(task))));
    for victim in &victims {
        sim.vanish(*victim);
        sim.run_for_millis(75);
    }
    assert_ne!(sim.primary(SOURCE), victims[0]);
    sim.finish();
}

/// known-134.
#[test]
fn a_leaders_host_that_loses_kafka_costs_under_two_seconds() {
    let (mut sim, host, _) = sharing_hosts(1, 3);
    sim.lose(move |it| host.contains(&it.from) && (is_for(it, Store::Ledger) || is_for(it, Store::Output)));
    let stall = longest_stall_millis(&mut sim, 5000, Sim::committed);
    assert!(stall < 1500 && sim.count(Moment::Rollback) == 0, "output stood still for {stall} ms");
}

/// Starts the only coordinator again after eight seconds. The `late` worker does not find it until the barrier is lifted.
fn return_unseen_by(sim: &mut Sim, late: Node) -> BarrierId {
    let leader = sim.leader();
    sim.crash(leader);
    sim.run_for_millis(8000);
    let unseen = sim.lose(move |packet| packet.from == late && packet.to.is_coordinator());
    sim.restart(leader);
    unseen
}

#[test]
fn a_coordinator_that_returns_evicts_no_worker_that_has_yet_to_find_it() {
    for (workers, is_idle) in [(2, false), (3, true), (5, false)] {
        let mut sim = settled(Setup { coordinators: 1, ..packed(&[3, 3], 1, workers) });
        sim.set_input_flowing(!is_idle);
        let unseen = return_unseen_by(&mut sim, Node::Worker(1));
        sim.run_for_millis(2100);
        sim.lift(unseen);
        sim.run_for_millis(5000);
        assert_eq!((sim.count(Moment::Alarm), sim.count(Moment::NewLeader)), (0, 1), "of {workers} workers");
        sim.finish();
    }
}

#[test]
fn it_waits_only_so_long_and_not_at_all_for_one_that_the_others_have_lost() {
    for (is_lost, millis) in [(false, 2700), (true, 1000)] {
        let mut sim = settled(Setup { coordinators: 1, ..packed(&[3, 3], 1, 5) });
        let late = sim.primary(SOURCE);
        return_unseen_by(&mut sim, late);
        if is_lost {
            sim.vanish(late);
        }
        sim.run_for_millis(millis);
        assert_ne!(sim.primary(SOURCE), late);
        sim.finish();
    }
}
