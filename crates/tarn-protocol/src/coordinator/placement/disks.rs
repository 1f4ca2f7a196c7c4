//! Keeps the copies on each worker within its disk.

use super::balance::{move_standby, send_primary};
use super::load::Load;
use crate::coordinator::Coordinator;
use crate::message::Disk;
use crate::{Assignment, TaskId};
use std::cmp::Reverse;

/// Of a copy's footprint. A merge writes a thirty-second of a state before it frees anything.
const NEEDED_PERCENT: u64 = 103;
/// A new one is given more, so that it is not soon moved again.
const WANTED_PERCENT: u64 = 110;

impl Disk {
    /// Whether it could be given copies up to this size in all.
    pub(crate) fn has_room_for(self, size_bytes: u64) -> bool {
        self.is_usable() && size_bytes < self.room_bytes()
    }

    pub(crate) fn is_usable(self) -> bool {
        !self.is_full && !self.is_stuck
    }

    pub(crate) fn room_bytes(self) -> u64 {
        self.capacity_bytes / WANTED_PERCENT * 100
    }

    fn is_outgrown_by(self, size_bytes: u64) -> bool {
        size_bytes > self.capacity_bytes / NEEDED_PERCENT * 100
    }
}

/// Plans to take off each worker that has outgrown its disk the largest copy that fits elsewhere. Returns whether it
/// planned any move.
pub(crate) fn plan(next: &mut Assignment, load: &mut Load) -> bool {
    let mut planned = false;
    for from in 0..load.len() {
        if !load.disk(from).is_some_and(|disk| disk.is_outgrown_by(load.held_bytes[from])) {
            continue;
        }
        let worker = load.worker(from);
        let own = next.placements().filter(|(_, it)| it.moving.is_none() && it.workers().any(|it| it == worker));
        let mut own = Vec::from_iter(own.filter(|(task, _)| load.footprint_bytes(*task) > 0));
        own.sort_by_key(|(task, _)| Reverse(load.footprint_bytes(*task)));
        let mut options = own.into_iter().filter_map(|(task, placement)| {
            Some((task, load.best_for_copy(task, placement, Some(worker), placement.standbys.len())?))
        });
        let Some((task, to)) = options.next() else { continue };
        if next.tasks[task.index()].primary == worker {
            send_primary(&mut next.tasks[task.index()], to);
            load.move_primary(task, from, load.index(to));
        } else {
            move_standby(next, load, task, worker, to);
        }
        planned = true;
    }
    planned
}

impl Coordinator {
    /// The size of each task's rows, as far as it has been told.
    pub fn sizes_bytes(&self) -> &[u64] {
        &self.placer.loads.sizes_bytes
    }

    /// A task that lacks a standby only because no disk has room for one.
    pub fn task_without_room(&self) -> Option<TaskId> {
        let assignment = &self.record.assignment;
        let mut short = assignment.placements().filter(|(_, it)| it.standbys.len() < self.config.tolerate).peekable();
        let load = short.peek().map(|_| Load::of(assignment, &self.topology, &self.placer.loads))?;
        let lacks_room = short.find(|(task, placement)| {
            let mut apart = (0..load.len()).filter(|index| load.is_apart_from(placement, *index)).peekable();
            apart.peek().is_some() && apart.all(|index| !load.has_disk_for(*task, index))
        });
        lacks_room.map(|(task, _)| task)
    }
}
