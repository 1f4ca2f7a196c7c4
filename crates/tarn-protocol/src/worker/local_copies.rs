//! Rules 9 and 11: which snapshots a worker keeps on its disk, and which it offers for new standbys.
//!
//! Files never change and their names are never used again, so a replica that starts here may keep any that its list names.
//! Safety depends on nothing in this file: a worker fetches whatever it lacks.

use super::Worker;
use super::roles::RoleState;
use crate::{Placement, Record, TaskId, Tick};
use std::collections::BTreeSet;

impl Worker {
    /// Whether the files of a task's snapshot at `cut` are worth their room: a rollback may restore that very snapshot, or a
    /// replica that is starting here, or soon may, would have less to fetch.
    pub fn needs_local_copy(&self, instance: u64, cut: Tick, task: TaskId) -> bool {
        let Record { version, assignment, progress } = self.record();
        if *version == 0 || instance != assignment.instance {
            return *version == 0;
        }
        let may_complete = cut > progress.cut && cut.epoch >= assignment.epoch;
        let may_be_restored = may_complete || [progress.checkpoint, progress.uploading].contains(&cut);
        let is_latest = || self.local_copies().all(|(other, at)| other != task || at <= cut);
        let lacks_standby = |it: &Placement| it.promotable(progress.cut).count() < self.shared.config.tolerate;
        may_be_restored
            || match self.roles.0.get(&task) {
                // It is what the worker would return with.
                Some(role_state) if has_state(role_state) => is_latest(),
                Some(_) => true,
                // It is seated for its copies as it joins.
                None if assignment.member(self.shared.me).is_none() => true,
                None => {
                    assignment.tasks.get(task.index()).is_some_and(lacks_standby)
                        || (cut > progress.checkpoint || progress.has_ended()) && is_latest()
                }
            }
    }

    /// Whether it has a primary or a standby of the task.
    pub fn has_role_in(&self, task: TaskId) -> bool {
        self.roles.0.contains_key(&task)
    }

    /// The tasks of which it has files, and no replica that is past needing them.
    pub(super) fn spare_copies(&self) -> Vec<TaskId> {
        let is_spare = |task: &TaskId| !self.roles.0.get(task).is_some_and(has_state);
        Vec::from_iter(BTreeSet::from_iter(self.local_copies().map(|(task, _)| task).filter(is_spare)))
    }

    fn local_copies(&self) -> impl Iterator<Item = (TaskId, Tick)> {
        let of_this_job =
            self.shared.local.iter().filter(|copies| copies.instance == self.record().assignment.instance);
        of_this_job.flat_map(|copies| copies.tasks.iter().map(|(task, _)| (*task, copies.cut)))
    }
}

fn has_state(role_state: &RoleState) -> bool {
    match role_state {
        RoleState::Primary(_) => true,
        RoleState::Standby(standby) => standby.has_caught_up(),
        _ => false,
    }
}
