//! A cut that answers with resets looks, from its smaller side, like the death of everyone else.

use super::*;

/// How many hosts a job has, in how many zones, and how many failures it tolerates.
type Shape = (usize, usize, usize);

/// Each host has a worker and a coordinator. They are given with the leader's first.
fn job(seed: u64, (count, zones, tolerate): Shape) -> (Sim, Vec<[Node; 2]>) {
    let setup = packed(&[count as u32; 2], tolerate, count);
    let sim = settled(Setup { seed, zones, coordinators: count, coordinators_share_hosts: true, ..setup });
    let Node::Coordinator(first) = sim.leader() else { unreachable!("a coordinator leads") };
    let hosts = (first..first + count).map(|host| [Node::Worker(host % count), Node::Coordinator(host % count)]);
    (sim, hosts.collect())
}

/// Cuts off as much as is tolerated, from the `first` host on. The other hosts take up the rule one after another.
fn assert_cut_costs_only_its_side(shapes: &[Shape], first: usize) {
    for &shape @ (count, zones, tolerate) in shapes {
        for (seed, apart_millis) in (0..6).zip([0, 5, 40].into_iter().cycle()) {
            let (mut sim, hosts) = job(seed, shape);
            let size = count.checked_div(zones).unwrap_or(tolerate);
            let side = Vec::from_iter(hosts[first..].iter().step_by(zones.max(1)).take(size).flatten().copied());
            let others = Vec::from_iter(hosts.iter().filter(|host| !side.contains(&host[0])));
            for host in &others {
                _ = if seed < 4 { sim.reject(&side, *host) } else { sim.reject(*host, &side) };
                sim.run_for_millis(apart_millis);
            }
            let stall = longest_stall_millis(&mut sim, 5000, |sim| {
                let are_members = others.iter().all(|[worker, _]| sim.members().contains(worker));
                assert!(are_members || size * 2 == count, "a sound worker was evicted: {shape:?}, seed {seed}");
                sim.committed()
            });
            assert!(stall < 1500, "output stood still for {stall} ms: {shape:?}, seed {seed}");
            sim.finish();
            assert_eq!(sim.count(Moment::Rollback), 0, "{shape:?}, seed {seed}");
        }
    }
}

const UNEVEN: [Shape; 5] = [(3, 0, 1), (4, 0, 1), (5, 0, 2), (6, 3, 1), (9, 3, 2)];

/// storm-1.
#[test]
fn a_leader_on_the_smaller_side_evicts_nobody() {
    assert_cut_costs_only_its_side(&UNEVEN, 0);
}

/// storm-2.
#[test]
fn nor_does_a_spare() {
    assert_cut_costs_only_its_side(&UNEVEN, 1);
}

#[test]
fn of_two_equal_sides_one_goes_on_with_no_rollback() {
    assert_cut_costs_only_its_side(&[(2, 0, 1), (4, 2, 1), (4, 0, 2)], 0);
    assert_cut_costs_only_its_side(&[(2, 0, 1), (4, 2, 1), (4, 0, 2)], 1);
}

#[test]
fn half_of_the_hosts_or_more_that_really_die_are_replaced_within_two_seconds() {
    for shape @ (_, _, tolerate) in [(2, 0, 1), (3, 0, 2), (4, 0, 2), (5, 0, 3)] {
        for (seed, (first, millis_max)) in (0..8).zip([(0, 1300), (1, 800)].into_iter().cycle()) {
            let (mut sim, hosts) = job(seed, shape);
            hosts[first..][..tolerate].iter().flatten().for_each(|node| sim.crash(*node));
            let stall = longest_stall_millis(&mut sim, 5000, Sim::committed);
            assert!(stall < millis_max, "output stood still for {stall} ms: {shape:?}, seed {seed}");
            assert_eq!(sim.count(Moment::Rollback), 0);
        }
    }
}

#[test]
fn one_connection_that_is_reset_and_made_again_costs_nothing() {
    let mut sim = settled(chain(1));
    sim.reset_connection(sim.primary(MIDDLE), sim.leader());
    sim.finish();
    assert_eq!(sim.count(Moment::Alarm), 0);
}

/// fixes-501.
#[test]
fn a_zone_that_has_most_workers_needs_no_other_to_witness_a_crash() {
    let mut sim = settled(Setup { zones: 2, ..packed(&[3, 3], 1, 3) });
    sim.crash(Node::Worker(1));
    assert_eq!(count_within(&mut sim, Moment::Alarm, 30), 1);
}

/// Cuts off the first zone, which has most of these hosts, with resets or without. Gives how often the job rolls back.
fn rollbacks_if_largest_zone_is_cut_off(seed: u64, zones: usize, hosts: &[usize], is_reset: bool) -> usize {
    let setup = Setup { seed, zones, hosts: hosts.to_vec(), ..packed(&[hosts.len() as u32; 2], 1, hosts.len()) };
    let mut sim = settled(Setup { coordinators: 3, coordinators_share_hosts: true, ..setup });
    let is_inside =
        |node: &Node| matches!(node, Node::Worker(it) | Node::Coordinator(it) if hosts[*it].is_multiple_of(zones));
    let (side, others): (Vec<Node>, Vec<Node>) = sim.living().into_iter().partition(is_inside);
    if is_reset {
        sim.reject(&side, &others);
    } else {
        sim.lose(move |it| {
            side.contains(&it.from) && others.contains(&it.to) || others.contains(&it.from) && side.contains(&it.to)
        });
    }
    sim.run_for_millis(8000);
    sim.finish();
    sim.count(Moment::Rollback)
}

#[test]
fn the_larger_of_two_zones_goes_on_through_a_cut_with_no_rollback() {
    for (seed, is_reset) in (0..8).zip([true, false].into_iter().cycle()) {
        assert_eq!(rollbacks_if_largest_zone_is_cut_off(seed, 2, &[0, 1, 2, 3, 4], is_reset), 0, "seed {seed}");
    }
}

mod known_issues {
    use super::*;

    /// The largest zone. The side that has most workers goes on, though it is one zone and the other side is two.
    #[test]
    #[should_panic(expected = "cuts rolled the job back")]
    fn so_do_two_zones_that_are_cut_from_a_third_with_most_workers() {
        let cut = |seed: u64| {
            rollbacks_if_largest_zone_is_cut_off(seed, 3, &[0, 1, 2, 3, 4, 5, 6, 9, 12], seed.is_multiple_of(2))
        };
        assert_eq!((0..4).map(cut).sum::<usize>(), 0, "cuts rolled the job back");
    }
}
