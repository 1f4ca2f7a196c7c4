//! Rule 2: a frame may reach a task of the same worker *early*, before the step that made it is safe.
//!
//! The two primaries fail together, so the frame orphans nobody as long as none of the consumer's later steps outlives the
//! producer's. Until the producer's step is safe the consumer has a *debt*, and its later steps are neither carried nor sent
//! to a standby. The exception is a sole standby, which is sent them at once, and takes them only after the producer's.
//! With two standbys that would not do: a successor could gather the consumer's steps from a fellow that dies before it has
//! handed over the producer's.

use crate::replica::Cx;
use crate::{Role, Tick};
use std::collections::{BTreeMap, VecDeque};

/// One task's debts, oldest first.
#[derive(Default)]
pub(super) struct Debts(VecDeque<Debt>);

pub(super) struct Debt {
    pub producer: Role,
    /// The length of the producer's log with the step that made the frame, and that step's tick.
    pub log_end: u64,
    pub tick: Tick,
    /// The offset of the first of the consumer's steps that may have read the frame.
    pub first_step: u64,
}

impl Debts {
    pub fn add(&mut self, debt: Debt) {
        self.0.push_back(debt);
    }

    /// Forgets the debts whose steps have become safe. A producer that has been handed over says no more, but its steps are final.
    pub fn settle(&mut self, cx: &Cx) {
        let is_paid = |debt: &mut Debt| {
            let covers = |(role, end): &(Role, u64)| *role == debt.producer && *end >= debt.log_end;
            cx.post.safe_ends.get(&debt.producer.task).is_some_and(covers) || debt.tick <= cx.shared.frontier
        };
        while self.0.pop_front_if(is_paid).is_some() {}
    }

    /// How much of the log depends on no step that is unsafe.
    pub fn free_end(&self) -> u64 {
        self.0.front().map_or(u64::MAX, |debt| debt.first_step)
    }

    /// How much of each producer's log a standby must hold before it takes this task's up to `end`.
    pub fn before(&self, end: u64) -> Vec<(Role, u64)> {
        let debts = self.0.iter().take_while(|debt| debt.first_step < end);
        Vec::from_iter(BTreeMap::from_iter(debts.map(|debt| (debt.producer, debt.log_end))))
    }
}
