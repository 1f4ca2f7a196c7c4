//! Tables for where standbys go.

use super::load::Load;
use super::returning::Displaced;
use super::task_load::TaskLoads;
use super::{balance, hot_tasks, ledger_groups, pairs, standbys};
use crate::coordinator::failover::takeover;
use crate::coordinator::reports::Contacts;
use crate::message::{LoadReport, Report};
use crate::{Assignment, Member, Move, Placement, Progress, StandbySlot, TaskId, Topology, Vertex, VertexId, WorkerId};
use std::collections::BTreeSet;

fn members(hosts: u64, workers_each: u64) -> Vec<Member> {
    let member = |number| Member {
        id: WorkerId(number),
        name: format!("worker-{number}"),
        host: format!("host-{}", number / workers_each),
        ..Member::default()
    };
    (0..hosts * workers_each).map(member).collect()
}

fn chain(vertices: usize, parallelism: u32) -> Topology {
    let vertex =
        |id: usize| Vertex { parallelism, upstreams: Vec::from_iter(id.checked_sub(1).map(VertexId)), sink: true };
    Topology::new((0..vertices).map(vertex).collect())
}

/// Four hosts of two workers. Each task is given as its primary, its standby if it has one, and its percent of a core.
fn measured(tasks: &[(u64, Option<u64>, u16)]) -> (Assignment, Topology, TaskLoads) {
    let (mut assignment, mut loads) =
        (Assignment { members: members(4, 2), ..Default::default() }, TaskLoads::default());
    for (task, &(primary, standby, percent)) in (0..).map(TaskId).zip(tasks) {
        let standbys = Vec::from_iter(standby.map(|it| StandbySlot::joining(WorkerId(it), assignment.epoch)));
        assignment.tasks.push(Placement { primary: WorkerId(primary), standbys, ..Placement::default() });
        let effort = LoadReport { tasks: vec![(task, percent * 10)], ..LoadReport::default() };
        (0..500).for_each(|_| loads.on_effort(&assignment, WorkerId(primary), effort.clone()));
    }
    (assignment, chain(1, tasks.len() as u32), loads)
}

/// Workers 0 and 1 share a host, and have these standbys. Each other worker is this busy, and has its standby on that host.
fn host_with(standbys: [Option<u64>; 2], percents: [u16; 6]) -> (Assignment, Topology, TaskLoads) {
    let others = (2..).zip(percents).map(|(worker, percent)| (worker, Some(worker % 2), percent));
    measured(&Vec::from_iter([(0, standbys[0], 30), (1, standbys[1], 30)].into_iter().chain(others)))
}

fn calm(is_steady: bool) -> balance::Occasion {
    balance::Occasion { is_in_unrest: false, is_steady }
}

#[test]
fn a_new_standby_goes_where_all_that_its_host_would_leave_still_fits() {
    // By counts, task 1's would go to worker 2, the next in line.
    let table = [([60, 60, 60, 50, 60, 60], None, 5), ([40, 60, 60, 60, 60, 50], Some(2), 7)];
    for (percents, neighbour, expected) in table {
        let (mut assignment, topology, loads) = host_with([neighbour.or(Some(3)), None], percents);
        standbys::fill(&mut assignment, &topology, &loads, 1);
        assert_eq!(assignment.tasks[1].standbys[0].worker, WorkerId(expected));
    }
}

#[test]
fn of_two_standbys_that_fit_only_singly_one_is_moved_or_else_the_overload_is_named() {
    let table = [(40, 40, 1, Some(100)), (20, 40, 0, None), (40, 53, 0, Some(100))];
    for (own_percent, others_percent, moves, percent) in table {
        let mut tasks = vec![(0, Some(2), 30), (1, Some(2), 30), (2, None, own_percent)];
        tasks.extend((3..8).map(|worker| (worker, None, others_percent)));
        let (mut assignment, topology, loads) = measured(&tasks);
        let mut load = Load::of(&assignment, &topology, &loads);
        let worst = hot_tasks::worst_overload(&assignment, &load).map(|it| (it.host, it.worker, it.percent));
        assert_eq!(worst, percent.map(|percent| ("host-0".into(), "worker-2".into(), percent)));
        hot_tasks::plan(&mut assignment, &mut load);
        let moving = assignment.tasks.iter().filter(|it| it.moving == Some(Move::StandbyFrom(WorkerId(2))));
        assert_eq!(moving.count(), moves, "{own_percent}% among {others_percent}%");
    }
}

/// The source overloads whoever has its standby, so its partner's is moved away.
#[test]
fn a_heavy_standby_does_not_chase_its_partners_from_worker_to_worker() {
    let ((mut assignment, _, loads), topology) = (measured(&[(0, Some(2), 90), (0, Some(2), 1)]), chain(2, 1));
    let mut load = Load::of(&assignment, &topology, &loads);
    assert!(hot_tasks::plan(&mut assignment, &mut load));
    assert_eq!(assignment.tasks[1].moving.take(), Some(Move::StandbyFrom(WorkerId(2))));
    assignment.tasks[1].standbys.remove(0);
    let mut load = Load::of(&assignment, &topology, &loads);
    assert!(!pairs::plan_standbys(&mut assignment, &topology, &mut load));
}

/// It would be spread again, and follow again.
#[test]
fn a_large_standby_does_not_follow_its_partners_to_a_worker_that_has_a_sibling() {
    for (size_bytes, follows) in [(1 << 10, true), (1 << 30, false)] {
        let (mut assignment, _, mut loads) =
            measured(&[(0, Some(2), 1), (4, Some(6), 1), (0, Some(4), 1), (4, Some(6), 1)]);
        loads.sizes_bytes = vec![size_bytes; 4];
        loads.footprints_bytes = loads.sizes_bytes.clone();
        let topology = chain(2, 2);
        let mut load = Load::of(&assignment, &topology, &loads);
        assert_eq!(pairs::plan_standbys(&mut assignment, &topology, &mut load), follows);
    }
}

#[test]
fn in_a_busy_job_a_standby_may_move_to_where_it_overloads_less() {
    // Worker 2 would need 110% of a core, which is 25 too many.
    for (percent, is_allowed) in [(45, true), (69, true), (79, false)] {
        let (assignment, topology, loads) = measured(&[(0, Some(2), 30), (2, None, 80), (4, None, percent)]);
        let load = Load::of(&assignment, &topology, &loads);
        assert_eq!(load.is_no_worse(TaskId(0), &assignment.tasks[0], 2, 4), is_allowed, "beside {percent}%");
    }
}

#[test]
fn a_large_task_keeps_its_standby_away_from_a_worker_that_holds_much() {
    for (size_bytes, expected) in [(1 << 10, 2), (1 << 30, 3)] {
        let (mut assignment, topology, mut loads) = measured(&[(0, None, 1), (2, Some(7), 1)]);
        loads.sizes_bytes = vec![size_bytes; 2];
        loads.footprints_bytes = loads.sizes_bytes.clone();
        // As many of the vertex's copies elsewhere, so that only their sizes differ.
        for worker in 3..7 {
            assignment.tasks.push(Placement { primary: WorkerId(worker), ..Placement::default() });
        }
        let topology = chain(1, topology.task_count() as u32 + 4);
        let chosen = Load::of(&assignment, &topology, &loads).best_for_standby(TaskId(0), &assignment.tasks[0], 1);
        assert_eq!(chosen, Some(WorkerId(expected)));
    }
}

#[test]
fn large_standbys_are_spread_though_the_counts_are_near_enough() {
    for (size_bytes, most) in [(1 << 10, 2), (1 << 30, 1)] {
        let tasks = Vec::from_iter((0..).zip([2, 3, 0, 1, 0, 1, 2, 3]).map(|(primary, seat)| (primary, Some(seat), 1)));
        let (mut assignment, topology, mut loads) = measured(&tasks);
        loads.sizes_bytes = vec![size_bytes; 8];
        loads.footprints_bytes = loads.sizes_bytes.clone();
        while balance::plan(&mut assignment, &topology, &loads, &Displaced::default(), calm(true)) {
            for task in &mut assignment.tasks {
                if let Some(Move::StandbyFrom(worker)) = task.moving.take() {
                    task.standbys.retain(|seat| seat.worker != worker);
                }
            }
        }
        assert_eq!(Load::of(&assignment, &topology, &loads).standbys.iter().max(), Some(&most));
    }
}

fn protected(hosts: u64, workers_each: u64, topology: &Topology) -> Assignment {
    let (mut assignment, mut all) = (Assignment::default(), members(hosts, workers_each));
    // Real ids are random, so neighbours by id are on different hosts.
    all.iter_mut().for_each(|member| member.id = WorkerId(xxhash_rust::xxh3::xxh3_64(member.name.as_bytes())));
    all.sort_by_key(|member| member.id);
    takeover::roll_back(&mut assignment, &mut Progress::default(), topology, all);
    standbys::fill(&mut assignment, topology, &TaskLoads::default(), 1);
    assignment
}

#[test]
fn a_worker_starts_with_one_group_in_the_ledger_unless_a_rollback_would_read_too_much() {
    for (workers, groups) in [(600, 600), (1000, 1000), (8, 192)] {
        let mut assignment = Assignment::default();
        takeover::roll_back(&mut assignment, &mut Progress::default(), &chain(6, 512), members(workers, 1));
        ledger_groups::form(&mut assignment);
        let written = BTreeSet::from_iter(assignment.tasks.iter().map(|it| (it.ledger_group, it.primary)));
        assert!(written.iter().map(|(group, _)| *group).eq(0..groups), "{workers} workers");
    }
}

/// With how many others the average host shares a task.
fn peers(assignment: &Assignment) -> f32 {
    let host = |worker| &assignment.member(worker).unwrap().host;
    let pairs = assignment.tasks.iter().map(|task| BTreeSet::from_iter(task.workers().map(host)));
    let hosts = BTreeSet::from_iter(assignment.members.iter().map(|member| &member.host));
    2.0 * BTreeSet::from_iter(pairs).len() as f32 / hosts.len() as f32
}

#[test]
fn copies_stay_within_groups_and_are_spread_evenly() {
    for (hosts, workers_each, vertices, parallelism) in [(120, 5, 5, 512), (60, 3, 4, 128), (24, 4, 4, 96)] {
        let topology = chain(vertices, parallelism);
        let (assignment, loads) = (protected(hosts, workers_each, &topology), TaskLoads::default());
        let counts = Load::of(&assignment, &topology, &loads).standbys;
        let spread = counts.iter().max().unwrap() - counts.iter().min().unwrap();
        let peers = peers(&assignment);
        println!("{hosts} hosts: {peers} peers, and counts differ by {spread}");
        assert!(peers < 10.0 && spread <= 3);
    }
}

#[test]
fn so_they_do_as_hosts_come_and_go() {
    let (topology, loads) = (chain(4, 128), TaskLoads::default());
    let mut assignment = protected(60, 3, &topology);
    let whole = assignment.members.clone();
    for away in 0..30 {
        // All that the host had a copy of is seated anew, while it is away or once it is back.
        let host = format!("host-{away}");
        let is_away = |worker: WorkerId| whole.iter().any(|it| it.id == worker && it.host == host);
        let homes = Vec::from_iter(assignment.tasks.iter().map(|task| task.primary));
        for task in assignment.tasks.iter_mut().filter(|task| task.workers().any(is_away)) {
            let survivor = task.workers().find(|worker| !is_away(*worker));
            task.primary = survivor.unwrap();
            task.standbys.clear();
        }
        assignment.members.retain(|member| member.host != host);
        standbys::fill(&mut assignment, &topology, &loads, 1);
        assignment.members = whole.clone();
        for (task, home) in assignment.tasks.iter_mut().zip(homes).filter(|(task, home)| task.primary != *home) {
            (task.primary, task.standbys) = (home, Vec::new());
        }
        standbys::fill(&mut assignment, &topology, &loads, 1);
        while super::balance::plan(&mut assignment, &topology, &loads, &Displaced::default(), calm(false)) {
            for task in &mut assignment.tasks {
                if let Some(Move::StandbyFrom(worker)) = task.moving.take() {
                    task.standbys.retain(|seat| seat.worker != worker);
                }
            }
        }
    }
    println!("{} peers", peers(&assignment));
    assert!(peers(&assignment) < 10.5);
}

#[test]
fn a_standby_that_was_seated_for_its_old_files_keeps_its_seat_from_another_that_has_some() {
    let (mut assignment, topology, loads) = measured(&[(0, None, 10)]);
    let (mut contacts, mut reusing) = (Contacts::default(), BTreeSet::new());
    let mut offer = |assignment: &mut Assignment, worker: usize, spare_copies: Vec<TaskId>| {
        let report = Report { spare_copies, ..Report::default() };
        contacts.on_report(&assignment.members[worker], report, assignment);
        assignment.epoch = assignment.epoch.next();
        standbys::reuse_copies(assignment, &topology, &loads, &contacts, 1, &mut reusing, |_| false)
    };
    assert!(offer(&mut assignment, 2, vec![TaskId(0)]));
    // Files that are in use are no longer offered.
    assert!(!offer(&mut assignment, 2, Vec::new()));
    assert!(!offer(&mut assignment, 4, vec![TaskId(0)]));
    assert_eq!(Vec::from_iter(assignment.tasks[0].standbys.iter().map(|it| it.worker)), [WorkerId(2)]);
}
