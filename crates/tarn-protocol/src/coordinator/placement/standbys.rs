//! Rule 11: a standby joins, is listed once it has nearly caught up, and is promotable after a cut.

use super::load::Load;
use super::task_load::TaskLoads;
use crate::coordinator::reports::Contacts;
use crate::message::Report;
use crate::{Assignment, Epoch, Member, Move, Role, StandbySlot, TaskId, Topology};
use std::collections::BTreeSet;

/// Gives every task the standbys that it lacks, as far as there are hosts for them. Returns whether it added any.
pub(crate) fn fill(next: &mut Assignment, topology: &Topology, loads: &TaskLoads, tolerate: usize) -> bool {
    if next.tasks.iter().all(|placement| placement.standbys.len() >= placement.standbys_wanted(tolerate)) {
        return false;
    }
    let (mut load, mut added) = (Load::of(next, topology, loads), false);
    // Partners take two places at once, so they choose first, and the rest even out the counts.
    let pairs = topology.pairs().filter(|(source, _)| load.partner_beside(*source).is_some());
    let order: Vec<TaskId> = pairs.flat_map(<[TaskId; 2]>::from).chain(topology.tasks()).collect();
    for task in order {
        let placement = &mut next.tasks[task.index()];
        while placement.standbys.len() < placement.standbys_wanted(tolerate) {
            let has_whole = placement.moving.is_none() && placement.standbys.iter().any(|seat| !seat.is_thin);
            if has_whole && loads.awaiting_thinning.contains(&task) {
                break;
            }
            let chosen = match placement.moving {
                Some(Move::PrimaryTo(worker)) if placement.seat(worker).is_none() => Some(worker),
                _ => load.best_for_standby(task, placement, tolerate),
            };
            let Some(worker) = chosen else { break };
            load.add_standby(task, placement.primary, worker);
            placement.standbys.push(StandbySlot::joining(worker, next.epoch));
            added = true;
        }
    }
    added
}

/// Seats a missing standby, or one that is still copying, on a member that has the task's old files instead. Returns
/// whether it seated any. One that `is_doubtful` may soon be evicted, and the copy that it had ended would begin again.
pub(crate) fn reuse_copies(
    next: &mut Assignment,
    topology: &Topology,
    loads: &TaskLoads,
    contacts: &Contacts,
    tolerate: usize,
    reusing: &mut BTreeSet<Role>,
    is_doubtful: impl Fn(&Member) -> bool,
) -> bool {
    let mut load = None;
    let seats = |task: TaskId| next.tasks.get(task.index()).into_iter().flat_map(|placement| &placement.standbys);
    reusing.retain(|role| seats(role.task).any(|seat| seat.since == role.since));
    let report = |worker| contacts.get(worker).and_then(|contact| contact.report.as_ref());
    let spare_copies = |worker| report(worker).map_or(&[][..], |report| &report.spare_copies);
    let staying = next.members.iter().filter(|member| !next.leaving.contains(&member.id) && !is_doubtful(member));
    let offers = staying
        .flat_map(|member| spare_copies(member.id).iter().enumerate().map(|(turn, task)| (turn, member.id, *task)));
    let mut seated = false;
    // Workers take turns, since several may have files of the same tasks.
    let mut offers = Vec::from_iter(offers);
    offers.sort_unstable();
    for (_, worker, task) in offers {
        let Some(mut placement) = next.tasks.get(task.index()).filter(|it| it.moving.is_none()).cloned() else {
            continue;
        };
        // One that has files of its own, is using them, or would leave some, would only win the seat back.
        let is_copying = |seat: &StandbySlot| {
            let role = Role { task, since: seat.since };
            let has_caught_up = |report: &Report| report.caught_up.contains(&role);
            seat.listed.is_none()
                && !reusing.contains(&role)
                && !spare_copies(seat.worker).contains(&task)
                && !report(seat.worker).is_some_and(has_caught_up)
        };
        if placement.standbys.len() >= tolerate {
            let Some(index) = placement.standbys.iter().position(is_copying) else { continue };
            placement.standbys.remove(index);
        }
        let was_seated = next.tasks[task.index()].seat(worker).is_some();
        if was_seated || placement.workers().any(|other| next.share_host(other, worker)) {
            continue;
        }
        let load = load.get_or_insert_with(|| Load::of(next, topology, loads));
        if load.has_disk_for(task, load.index(worker)) && !load.passes_over_zone(&placement, load.index(worker)) {
            load.add_standby(task, placement.primary, worker);
            placement.standbys.push(StandbySlot::joining(worker, next.epoch));
            reusing.insert(Role { task, since: next.epoch });
            (next.tasks[task.index()], seated) = (placement, true);
        }
    }
    seated
}

/// Lists the joining standbys that have caught up, by their reports of the epoch `now`. Each epoch costs a cut, so
/// unless `impatient` it waits until they all have. Returns whether it listed any.
pub(crate) fn list(next: &mut Assignment, contacts: &Contacts, now: Epoch, impatient: bool) -> bool {
    let mut ready = Vec::new();
    for (task, placement) in next.placements() {
        for (index, seat) in placement.standbys.iter().enumerate().filter(|(_, seat)| seat.listed.is_none()) {
            let role = Role { task, since: seat.since };
            if contacts.report(seat.worker, now).is_some_and(|report| report.caught_up.contains(&role)) {
                ready.push((task, index));
            } else if !impatient {
                return false;
            }
        }
    }
    ready.iter().for_each(|(task, index)| next.tasks[task.index()].standbys[*index].listed = Some(next.epoch));
    !ready.is_empty()
}
