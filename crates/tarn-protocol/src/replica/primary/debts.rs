//! Rule 2: a frame may reach a task of the same worker *early*, before the step that made it is safe.
//!
//! The two primaries fail together, so the frame orphans nobody as long as none of the consumer's later steps outlives the
//! producer's. Until the producer's step is safe the consumer has a *debt*, and its later steps are neither carried nor sent
//! to a standby. The exception is a sole standby, which is sent them at once, and takes them only after the producer's.
//! With two standbys that would not do: a successor could gather the consumer's steps from a fellow that dies before it has
//! handed over the producer's.
//!
//! Under local finality a safe step is in the ledger too. Standbys need not wait for that: they are sent the consumer's steps
//! once they all have the producer's, so their round trip ends while the ledger's write is still under way.

use crate::replica::Cx;
use crate::{Role, Tick};
use std::collections::{BTreeMap, VecDeque};

/// One task's debts, oldest first.
#[derive(Default)]
pub(super) struct Debts {
    unpaid: VecDeque<Debt>,
    /// How many of those are for steps that every standby has.
    replicated: usize,
}

/// How much of a primary's log is on every standby, and how much is safe.
#[derive(Clone, Copy)]
pub(crate) struct Ends {
    pub role: Role,
    pub replicated: u64,
    pub safe: u64,
}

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
        self.unpaid.push_back(debt);
    }

    /// Forgets the debts whose steps have become safe. A producer that has been handed over says no more, but its steps are final.
    pub fn settle(&mut self, cx: &Cx) {
        let is_within = |debt: &Debt, end: fn(&Ends) -> u64| {
            let covers = |ends: &Ends| ends.role == debt.producer && end(ends) >= debt.log_end;
            cx.post.ends.get(&debt.producer.task).is_some_and(covers) || debt.tick <= cx.shared.frontier
        };
        while self.unpaid.pop_front_if(|debt| is_within(debt, |ends| ends.safe)).is_some() {
            self.replicated = self.replicated.saturating_sub(1);
        }
        while self.unpaid.get(self.replicated).is_some_and(|debt| is_within(debt, |ends| ends.replicated)) {
            self.replicated += 1;
        }
    }

    /// How much of the log depends on no step that is unsafe.
    pub fn free_end(&self) -> u64 {
        self.unpaid.front().map_or(u64::MAX, |debt| debt.first_step)
    }

    /// How much of the log depends on no step that a standby lacks.
    pub fn replicable_end(&self) -> u64 {
        self.unpaid.get(self.replicated).map_or(u64::MAX, |debt| debt.first_step)
    }

    /// How much of each producer's log a standby must hold before it takes this task's up to `end`.
    pub fn before(&self, end: u64) -> Vec<(Role, u64)> {
        let debts = self.unpaid.range(self.replicated..).take_while(|debt| debt.first_step < end);
        Vec::from_iter(BTreeMap::from_iter(debts.map(|debt| (debt.producer, debt.log_end))))
    }
}
