//! Relieves the workers that have asked to leave, by the moves of `balance.rs`, so that no task is ever a standby short.

use super::load::Load;
use super::task_load::TaskLoads;
use crate::coordinator::reports::Contacts;
use crate::{Assignment, Epoch, Move, Placement, TaskId, Tick, Topology, WorkerId};

/// Notes who has asked to leave, by their reports of the epoch `now`. Returns whether anyone new has.
pub(crate) fn note(next: &mut Assignment, contacts: &Contacts, now: Epoch) -> bool {
    let asks = |id: &WorkerId| contacts.report(*id, now).is_some_and(|report| report.leaving);
    let members = next.members.iter().map(|member| member.id);
    let new: Vec<WorkerId> = members.filter(asks).filter(|id| !next.leaving.contains(id)).collect();
    next.leaving.extend(&new);
    !new.is_empty()
}

/// Lets go of the leaving workers that have no roles left, and plans the next move of each task that still has a copy
/// on one. Returns whether it changed anything.
pub(crate) fn advance(
    next: &mut Assignment,
    topology: &Topology,
    loads: &TaskLoads,
    tolerate: usize,
    cut: Tick,
) -> bool {
    if next.leaving.is_empty() {
        return false;
    }
    let is_used =
        |id: WorkerId, task: &Placement| task.workers().any(|w| w == id) || task.moving == Some(Move::PrimaryTo(id));
    let count = next.members.len();
    next.members.retain(|it| !next.leaving.contains(&it.id) || next.tasks.iter().any(|task| is_used(it.id, task)));
    let (mut load, mut changed) = (Load::of(next, topology, loads), next.members.len() < count);
    for (task, placement) in (0..).map(TaskId).zip(&mut next.tasks) {
        let is_ready = placement.standbys.len() == tolerate && placement.promotable(cut).count() == tolerate;
        if is_ready && placement.moving.is_none() {
            placement.moving = choose_move(task, placement, &next.leaving, &mut load);
            changed |= placement.moving.is_some();
        }
    }
    changed
}

fn choose_move(task: TaskId, placement: &Placement, leaving: &[WorkerId], load: &mut Load) -> Option<Move> {
    let departing = placement.workers().filter(|worker| leaving.contains(worker)).last()?;
    let staying = || (0..load.len()).filter(|index| !leaving.contains(&load.worker(*index)));
    // Either move needs a place for one more standby.
    staying().find(|index| load.is_free_for(task, placement, *index))?;
    if departing != placement.primary {
        return Some(Move::StandbyFrom(departing));
    }
    let fits = |index: &usize| load.can_take(task, placement, *index);
    let to = staying().filter(fits).min_by_key(|index| load.cost_of_primary(task, *index))?;
    load.move_primary(task, load.index(departing), to);
    Some(Move::PrimaryTo(load.worker(to)))
}
