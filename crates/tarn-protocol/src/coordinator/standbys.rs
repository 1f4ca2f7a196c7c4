//! Rule 11: a standby joins, is listed once it has nearly caught up, and is promotable after a cut.

use super::contacts::Contacts;
use super::effort::Efforts;
use super::load::Load;
use crate::{Assignment, Epoch, Move, Role, Seat, TaskId};

/// Gives every task the standbys that it lacks, as far as there are hosts for them. Returns whether it added any.
pub(super) fn fill(next: &mut Assignment, efforts: &Efforts, tolerate: usize) -> bool {
    let wanted = |moving: Option<Move>| tolerate + usize::from(moving.is_some());
    if next.tasks.iter().all(|placement| placement.standbys.len() >= wanted(placement.moving)) {
        return false;
    }
    let (mut load, mut added) = (Load::of(next, efforts), false);
    for (task, placement) in (0..).map(TaskId).zip(&mut next.tasks) {
        while placement.standbys.len() < wanted(placement.moving) {
            let chosen = match placement.moving {
                Some(Move::PrimaryTo(worker)) if placement.seat(worker).is_none() => Some(worker),
                _ => load.best_for_standby(task, placement),
            };
            let Some(worker) = chosen else { break };
            load.add_standby(placement.primary, worker);
            placement.standbys.push(Seat::joining(worker, next.epoch));
            added = true;
        }
    }
    added
}

/// Lists the joining standbys that have caught up, by their reports of the epoch `now`. Each epoch costs a cut, so
/// unless `impatient` it waits until they all have. Returns whether it listed any.
pub(super) fn list(next: &mut Assignment, contacts: &Contacts, now: Epoch, impatient: bool) -> bool {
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
