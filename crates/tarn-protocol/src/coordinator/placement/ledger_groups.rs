//! Which tasks' entries the ledger keeps together, so that a worker's write is one request to one partition.
//!
//! The tasks that start on one worker form a group. A rollback must find all that any of a task's incarnations wrote, so a
//! task keeps its group wherever it moves. Only a job that is reshaped, and so needs nothing in the ledger, forms new ones.

use crate::{Assignment, WorkerId};
use std::collections::BTreeMap;

/// A rollback reads the whole group's entries on each worker that has any of its tasks.
const GROUP_TASKS_MAX: usize = 16;

/// Groups tasks that have just been placed for the first time. Groups are numbered without gaps.
pub(crate) fn form(next: &mut Assignment) {
    // Each worker's latest group, and how many tasks the worker has.
    let (mut workers, mut groups) = (BTreeMap::<WorkerId, (u32, usize)>::new(), 0);
    for placement in &mut next.tasks {
        let (group, tasks) = workers.entry(placement.primary).or_default();
        if tasks.is_multiple_of(GROUP_TASKS_MAX) {
            (*group, groups) = (groups, groups + 1);
        }
        (placement.ledger_group, *tasks) = (*group, *tasks + 1);
    }
}
