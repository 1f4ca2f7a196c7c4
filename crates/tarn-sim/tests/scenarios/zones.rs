//! The loss of a zone is one failure, however many hosts the zone has.

use super::*;

fn in_zones(zones: usize, workers: usize, tolerate: usize) -> Sim {
    settled(Setup { zones, ..packed(&[workers as u32; 3], tolerate, workers) })
}

/// Of the workers that a job started with.
fn zone_mates(worker: Node, zones: usize, workers: usize) -> Vec<Node> {
    let Node::Worker(index) = worker else { panic!("{worker:?} is no worker") };
    (index % zones..workers).step_by(zones).map(Node::Worker).collect()
}

#[test]
fn a_zone_and_the_leader_vanish_together_with_no_rollback() {
    for (zones, tolerate) in [(2, 1), (3, 1), (2, 2), (3, 2)] {
        let mut sim = in_zones(zones, 12, tolerate);
        zone_mates(Node::Worker(0), zones, 12).into_iter().chain([sim.leader()]).for_each(|node| sim.vanish(node));
        assert!(longest_stall_millis(&mut sim, 5000, Sim::committed) < 1000);
        assert!(sim.is_protected(), "standbys are made within the zones that are left");
        assert_eq!(sim.record().indispensable_zones().len(), usize::from(zones == 2));
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0);
    }
}

#[test]
fn a_zone_that_returns_with_empty_disks_gets_standbys_and_its_share_of_primaries() {
    for zones in [2, 3] {
        let mut sim = in_zones(zones, 12, 1);
        zone_mates(Node::Worker(0), zones, 12).into_iter().for_each(|node| sim.crash(node));
        sim.run_for_millis(5000);
        sim.heal();
        sim.run_for_millis(90_000);
        sim.finish();
        let assignment = &sim.record().assignment;
        let count = |id| assignment.tasks.iter().filter(|task| task.primary == id).count();
        let counts = Vec::from_iter(assignment.members.iter().map(|member| count(member.id)));
        assert!(counts.iter().all(|count| (2..=4).contains(count)), "{counts:?} in {zones} zones");
        assert!(sim.is_settled());
    }
}

#[test]
fn decisions_are_not_carried_to_a_consumer_in_their_producers_zone() {
    let mut sim = in_zones(2, 4, 1);
    let victims = zone_mates(sim.primary(SOURCE), 2, 4);
    go_idle(&mut sim);
    starve_standby(&mut sim, SOURCE);
    // Its neighbour alone could be carried those decisions, and would pass their effects on to the other zone.
    let (primary, neighbours) = (sim.primary(SOURCE), victims.clone());
    sim.lose(move |packet| packet.from == primary && packet.to.is_worker() && !neighbours.contains(&packet.to));
    feed_one_by_one(&mut sim, 20);
    victims.into_iter().for_each(|node| sim.crash(node));
    sim.run_for_millis(3000);
    sim.finish();
    assert_eq!(sim.count(Moment::Rollback), 0);
}

/// In a long chain each worker has few peers, so the hosts with most broken links are on both sides.
#[test]
fn a_cut_between_zones_that_the_leader_still_hears_costs_one_of_them_and_no_rollback() {
    for seed in [13, 17, 37, 41] {
        let setup = Setup { seed, zones: 2, input_interval: Duration::from_millis(50), ..packed(&[1; 8], 1, 8) };
        let (mut sim, zone) = (settled(setup), zone_mates(Node::Worker(0), 2, 8));
        sim.lose(move |Packet { from, to, .. }| {
            from.is_worker() && to.is_worker() && zone.contains(from) != zone.contains(to)
        });
        let stall = longest_stall_millis(&mut sim, 30_000, Sim::committed);
        sim.finish();
        assert!(
            stall <= 5000 && sim.count(Moment::Rollback) == 0,
            "output stood still for {stall} ms with seed {seed}"
        );
    }
}

#[test]
fn two_hosts_that_are_cut_from_another_zone_do_not_take_a_zone_with_them() {
    let (mut sim, victims, others) = (in_zones(2, 10, 1), [0, 2].map(Node::Worker), zone_mates(Node::Worker(1), 2, 10));
    sim.lose(move |packet| victims.contains(&packet.from) && others.contains(&packet.to));
    sim.run_until_next(Moment::Takeover);
    assert_eq!(sim.record().assignment.members.len(), 9);
    sim.finish();
}

/// How long output stands still if so many of one zone's two workers hear the leader, but cannot reach some other nodes.
fn stall_millis_if_cut_off(count: usize, is_out_of_reach: fn(Node) -> bool) -> u64 {
    let mut sim = settled(Setup { zones: 3, ..packed(&[3, 6], 1, 6) });
    let is_inside = move |node| [Node::Worker(0), Node::Worker(3)][..count].contains(&node);
    sim.lose(move |packet| is_inside(packet.from) && !is_inside(packet.to) && is_out_of_reach(packet.to));
    let stall = longest_stall_millis(&mut sim, 5000, Sim::committed);
    sim.finish();
    stall
}

/// zones-1.
#[test]
fn a_zone_that_is_cut_from_the_other_workers_costs_under_two_seconds() {
    assert!(stall_millis_if_cut_off(1, Node::is_worker) <= 2000, "even one host costs too much");
    let stall = stall_millis_if_cut_off(2, Node::is_worker);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

/// zones-1.
#[test]
fn so_does_one_that_is_cut_from_the_stores() {
    assert!(stall_millis_if_cut_off(1, Node::is_store) <= 2000, "even one host costs too much");
    let stall = stall_millis_if_cut_off(2, Node::is_store);
    assert!(stall <= 2000, "output stood still for {stall} ms");
}

#[test]
fn so_does_half_of_the_job_and_a_brief_cut_costs_no_zone() {
    for (seed, is_out_of_reach) in (0..4).zip([Node::is_worker, Node::is_store].into_iter().cycle()) {
        let (mut sim, zone) =
            (settled(Setup { seed, zones: 2, ..packed(&[8, 8], 1, 8) }), zone_mates(Node::Worker(0), 2, 8));
        let is_cut = move |it: &Packet| zone.contains(&it.from) && !zone.contains(&it.to) && is_out_of_reach(it.to);
        let brief = sim.hold(is_cut.clone());
        sim.run_for_millis(900);
        sim.lift(brief);
        sim.run_for_millis(5000);
        assert_eq!(sim.count(Moment::Alarm), 0, "seed {seed}");
        sim.lose(is_cut);
        let stall = longest_stall_millis(&mut sim, 5000, Sim::committed);
        sim.finish();
        assert!(
            stall <= 2000 && sim.count(Moment::Rollback) == 0,
            "output stood still for {stall} ms with seed {seed}"
        );
    }
}
