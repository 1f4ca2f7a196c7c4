//! Rule 9: a rollback puts each primary where its checkpoint is already on a disk.
//!
//! Safety does not depend on it: a worker that turns out to have no sound copy downloads one.

use crate::coordinator::Coordinator;
use crate::message::LocalCopies;
use crate::{Assignment, JobPhase, Member, Record, TaskId, Topology, WorkerId};
use std::collections::BTreeMap;

/// For each task, the workers that have its state as of the last checkpoint, and whether each had it as the primary.
pub(crate) struct Holders(Vec<Vec<(WorkerId, bool)>>);

impl Coordinator {
    /// What these workers last said of their disks.
    pub(crate) fn holders<'a>(&self, workers: impl IntoIterator<Item = &'a Member>) -> Holders {
        let mut holders: BTreeMap<TaskId, Vec<_>> = BTreeMap::new();
        for Member { id, .. } in workers {
            let report = self.contacts.get(*id).and_then(|contact| contact.report.as_ref());
            for (task, was_primary) in report.map_or(&[][..], |it| LocalCopies::restorable(&it.local, &self.record)) {
                holders.entry(*task).or_default().push((*id, *was_primary));
            }
        }
        // In the checkpoint of a job of another shape, the same numbers are other tasks.
        let is_reshaping = self.record.progress.phase == JobPhase::Reshaping;
        let number =
            |task: TaskId| if is_reshaping { *self.lifecycle.forebears.get(task.index())? } else { Some(task) };
        let holders_of = |task| number(task).and_then(|number| holders.get(&number).cloned()).unwrap_or_default();
        Holders(self.topology.tasks().map(holders_of).collect())
    }
}

impl Holders {
    pub fn of(&self, task: TaskId) -> &[(WorkerId, bool)] {
        &self.0[task.index()]
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }

    /// Whether some tasks have a copy and others none.
    pub fn are_partial(&self) -> bool {
        !self.is_empty() && self.0.iter().any(Vec::is_empty)
    }

    /// Chooses the primaries of `next`, the rollback that follows `old`.
    ///
    /// Primaries' own copies come first, since together they are a placement that was even. A task that has no copy stays
    /// where an unfinished rollback may have been downloading it, or else goes where there is most room.
    pub fn place(&self, old: &Record, next: &mut Assignment, topology: &Topology) {
        let members = &next.members;
        let (mut homes, mut totals) = (vec![None; topology.task_count()], vec![0; members.len()]);
        let mut siblings = vec![totals.clone(); topology.vertices().len()];
        let mut tasks: Vec<TaskId> = topology.tasks().collect();
        tasks.sort_by_key(|task| self.of(*task).iter().map(|(_, was_primary)| !was_primary).min().map_or(2, u8::from));
        for task in tasks {
            let former = old.assignment.tasks.get(task.index()).and_then(|it| old.assignment.member(it.primary));
            let downloader = former.filter(|_| !old.has_cut()).map(|member| &member.name);
            let siblings = &mut siblings[topology.locate(task).0.0];
            let partners_home = topology.partner(task).and_then(|partner| homes[partner.index()]);
            let cost = |index: &usize| {
                let Member { id, name, .. } = &members[*index];
                let copy = self.of(task).iter().find(|(holder, _)| holder == id).map(|(_, was_primary)| *was_primary);
                let is_nearest = (copy.is_none(), copy != Some(true), copy.is_some() || downloader != Some(name));
                (is_nearest, siblings[*index], partners_home != Some(*index), totals[*index])
            };
            let home = (0..members.len()).min_by_key(cost).expect("a rollback has a worker");
            (homes[task.index()], next.tasks[task.index()].primary) = (Some(home), members[home].id);
            (siblings[home], totals[home]) = (siblings[home] + 1, totals[home] + 1);
        }
    }
}
