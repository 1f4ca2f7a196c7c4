//! A new assignment as its difference from the last.
//!
//! At 600 workers an assignment is about 100 KB, and a takeover changes a dozen of its thousands of tasks. Sending each
//! worker the whole of it would put 60 MB between a failure and its repair.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tarn_protocol::{Assignment, Epoch, Member, Placement, Record, WorkerId};

#[derive(Debug, Serialize, Deserialize)]
pub struct Amendment {
    base: Epoch,
    /// The new record, with no members, no tasks and an empty grid.
    rest: Record,
    left: Vec<WorkerId>,
    joined: Vec<Member>,
    tasks: Changes<Placement>,
    cells: Changes<Option<WorkerId>>,
}

/// A list as its difference from an earlier one: its length, and the items that have changed, in order.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
struct Changes<T>((usize, Vec<(usize, T)>));

impl<T: Clone + PartialEq> Changes<T> {
    fn between(old: &[T], new: Vec<T>) -> Changes<T> {
        let is_changed = |(index, item): &(usize, T)| old.get(*index) != Some(item);
        Changes((new.len(), new.into_iter().enumerate().filter(is_changed).collect()))
    }

    fn apply(self, old: &[T]) -> Vec<T> {
        let (length, changed) = self.0;
        let mut new = Vec::from_iter(old.iter().take(length).cloned());
        for (index, item) in changed {
            match new.get_mut(index) {
                Some(old) => *old = item,
                None => new.push(item),
            }
        }
        new
    }
}

impl Amendment {
    pub fn between(old: &Assignment, record: &Record) -> Amendment {
        let mut new = Assignment::clone(&record.assignment);
        let left = old.members.iter().map(|member| member.id).filter(|id| new.member(*id).is_none()).collect();
        let joined = new.members.drain(..).filter(|member| old.member(member.id).is_none()).collect();
        let tasks = Changes::between(&old.tasks, std::mem::take(&mut new.tasks));
        let cells = Changes::between(&old.grid.cells, std::mem::take(&mut new.grid.cells));
        Amendment {
            base: old.epoch,
            rest: Record { assignment: new.into(), ..record.clone() },
            left,
            joined,
            tasks,
            cells,
        }
    }

    pub fn apply(self, old: &Assignment) -> Result<Record> {
        ensure!(old.epoch == self.base, "an amendment to epoch {} came after epoch {}", self.base, old.epoch);
        let mut members = self.joined;
        members.extend(old.members.iter().filter(|member| !self.left.contains(&member.id)).cloned());
        members.sort_by_key(|member| member.id);
        let tasks = self.tasks.apply(&old.tasks);
        let mut assignment = Assignment { members, tasks, ..Assignment::clone(&self.rest.assignment) };
        assignment.grid.cells = self.cells.apply(&old.grid.cells);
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

    #[test]
    fn the_loss_of_one_worker_among_a_thousand_takes_few_bytes() {
        let [old, new] = [None, Some(500)].map(|lost| {
            let ids = (0..1000).map(|number| Some(u64::MAX - 1000 + number).filter(|_| Some(number) != lost));
            let mut record = record(1, &Vec::from_iter(ids.clone().flatten()), &[u64::MAX - 1; 3000]);
            std::sync::Arc::make_mut(&mut record.assignment).grid.cells = ids.map(|id| id.map(WorkerId)).collect();
            record
        });
        let amendment = Amendment::between(&old.assignment, &new);
        assert!(tarn_protocol::wire::encode(&amendment).len() < 200);
        assert_eq!(amendment.apply(&old.assignment).unwrap(), new);
    }
}
