//! Rule 9: a restore always ends, whatever one host does meanwhile.
//!
//! No task has a standby while the job [is restoring](Record::is_restoring). But none has taken a live step either, so a
//! task that is lost can be made again from the same checkpoint and ledger while the others keep what they have done. And
//! a host that keeps failing is given no task in the first place. `journal/ending-a-restore.md` argues why this is safe.

use super::takeover;
use crate::coordinator::health::Finding;
use crate::coordinator::{Change, Coordinator};
use crate::{Epoch, Member, Record, TaskId, Time};
use std::collections::BTreeMap;

/// A task that is lost more often than this in one restore may be what ends its workers. The whole job then rolls back,
/// which counts towards failing it.
const RESTORES_AGAIN_MAX: u32 = 2;

/// How often each task has been restored again since a rollback.
#[derive(Default)]
pub(crate) struct RestoreCounts {
    rollback: Epoch,
    counts: BTreeMap<TaskId, u32>,
}

impl RestoreCounts {
    /// Takes the record of each new epoch.
    pub fn follow(&mut self, record: &Record) {
        let assignment = &record.assignment;
        if std::mem::replace(&mut self.rollback, assignment.rollback) != assignment.rollback {
            self.counts.clear();
        } else if record.is_restoring() {
            let appointed = assignment.placements().filter(|(_, placement)| placement.incarnation == assignment.epoch);
            appointed.for_each(|(task, _)| *self.counts.entry(task).or_default() += 1);
        }
    }

    fn allows(&self, task: TaskId) -> bool {
        self.counts.get(&task).is_none_or(|count| *count < RESTORES_AGAIN_MAX)
    }
}

impl Coordinator {
    /// Gives the tasks of the workers that have failed during a restore to the other members, unless it is better to
    /// begin again. Before there is a target, nothing has been restored that would be worth keeping.
    pub(super) fn restore_again(&self, now: Time, findings: &[Finding]) -> Option<Change> {
        let Record { assignment, progress, .. } = &self.record;
        let failed = Vec::from_iter(findings.iter().flat_map(|finding| finding.workers.iter().copied()));
        let available = Vec::from_iter(self.available(now).filter(|it| !failed.contains(&it.id)).cloned());
        let survivors = Vec::from_iter(available.iter().filter(|it| assignment.member(it.id).is_some()).cloned());
        let mut lost = assignment.placements().filter(|(_, placement)| failed.contains(&placement.primary));
        let is_worth_it = self.record.is_restoring()
            && progress.target.is_some()
            && lost.all(|(task, _)| self.failover.restores.allows(task))
            // Only a rollback takes in new workers, and it is worth its cost if many are waiting.
            && (1..=survivors.len() + survivors.len() / 2).contains(&available.len())
            && self.have_room(&survivors);
        if !is_worth_it {
            return None;
        }
        let (mut next, runners) = (self.next_assignment(), self.choose_runners(&survivors));
        takeover::restore_again(&mut next, &failed);
        self.holders(&runners).place(&self.record, &mut next, &self.topology, &self.placer.loads, &runners);
        let cause = format!("{} during a restore, so others restore its tasks again", self.describe(findings));
        Some(Change { assignment: Some(next.into()), progress: progress.clone(), cause: Some(cause) })
    }

    /// Those of `workers` that should restore tasks. It leaves out the hosts that keep failing, if the rest have room.
    pub(super) fn choose_runners(&self, workers: &[Member]) -> Vec<Member> {
        let unreliable = self.health.unreliable_hosts(workers);
        let reliable = Vec::from_iter(workers.iter().filter(|it| !unreliable.contains(&it.host)).cloned());
        if self.have_room(&reliable) { reliable } else { workers.to_vec() }
    }

    /// Whether these workers' disks could hold all the job's primaries, as far as is known.
    fn have_room(&self, workers: &[Member]) -> bool {
        let loads = &self.placer.loads;
        let room_bytes = |worker: &Member| loads.disks.get(&worker.id).map_or(u64::MAX, |disk| disk.room_bytes());
        workers.iter().map(room_bytes).fold(0, u64::saturating_add) >= loads.footprints_bytes.iter().sum()
    }
}
