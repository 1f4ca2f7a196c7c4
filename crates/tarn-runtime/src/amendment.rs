//! A new assignment as its difference from the last.
//!
//! At 600 workers an assignment is about 100 KB, and a takeover changes a dozen of its thousands of tasks. Sending each
//! worker the whole of it would put 60 MB between a failure and its repair.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tarn_protocol::{Assignment, Epoch, Member, Placement, Record, WorkerId};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Amendment {
    base: Epoch,
    /// The new record, with no members and no tasks.
    rest: Record,
    left: Vec<WorkerId>,
    joined: Vec<Member>,
    /// It changes only when the job starts or is reshaped.
    task_count: usize,
    /// In order.
    changed: Vec<(usize, Placement)>,
}

impl Amendment {
    pub fn between(old: &Assignment, record: &Record) -> Amendment {
        let mut new = Assignment::clone(&record.assignment);
        let left = old.members.iter().map(|member| member.id).filter(|id| new.member(*id).is_none()).collect();
        let joined = new.members.drain(..).filter(|member| old.member(member.id).is_none()).collect();
        let task_count = new.tasks.len();
        let changed = new.tasks.drain(..).enumerate().filter(|(task, now)| old.tasks.get(*task) != Some(now)).collect();
        Amendment {
            base: old.epoch,
            rest: Record { assignment: new.into(), ..record.clone() },
            left,
            joined,
            task_count,
            changed,
        }
    }

    pub fn apply(self, old: &Assignment) -> Result<Record> {
        ensure!(old.epoch == self.base, "an amendment to epoch {} came after epoch {}", self.base, old.epoch);
        let mut members = self.joined;
        members.extend(old.members.iter().filter(|member| !self.left.contains(&member.id)).cloned());
        members.sort_by_key(|member| member.id);
        let mut tasks = old.tasks.clone();
        tasks.truncate(self.task_count);
        for (task, placement) in self.changed {
            match tasks.get_mut(task) {
                Some(old) => *old = placement,
                None => tasks.push(placement),
            }
        }
        let assignment = Assignment { members, tasks, ..Assignment::clone(&self.rest.assignment) };
        Ok(Record { assignment: assignment.into(), ..self.rest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(epoch: u32, members: &[u64], primaries: &[u64]) -> Record {
        let members = members.iter().map(|id| Member { id: WorkerId(*id), ..Member::default() }).collect();
        let tasks = primaries.iter().map(|id| Placement { primary: WorkerId(*id), ..Placement::default() }).collect();
        let assignment = Assignment { epoch: Epoch(epoch), members, tasks, ..Assignment::default() };
        Record { version: epoch.into(), assignment: assignment.into(), ..Record::default() }
    }

    #[test]
    fn each_amendment_leads_from_one_record_to_the_next() {
        let records = [record(1, &[], &[]), record(2, &[1, 2, 5], &[1, 2, 5, 1]), record(3, &[1, 3, 5], &[1, 3, 5, 1])];
        for [old, new] in records.array_windows() {
            assert_eq!(&Amendment::between(&old.assignment, new).apply(&old.assignment).unwrap(), new);
        }
        assert!(Amendment::between(&records[1].assignment, &records[2]).apply(&records[0].assignment).is_err());
    }
}
