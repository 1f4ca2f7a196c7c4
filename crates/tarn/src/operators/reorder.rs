//! Restores a key's order. Its waiting records are ordinary state, so they spill to disk and cuts carry only changes.

use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// One key's state.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Line<T> {
    /// The number whose turn it is.
    next: u64,
    /// In the order of their numbers, all of which are beyond `next`.
    waiting: VecDeque<T>,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Line { next: 0, waiting: VecDeque::new() }
    }
}

impl<T> Line<T> {
    /// Gives `record` back if its turn has come, followed by those that were waiting for it.
    #[inline]
    pub fn admit<F: Fn(&T) -> u64>(
        &mut self,
        record: T,
        first: u64,
        number_of: &F,
    ) -> impl Iterator<Item = T> + use<T, F> {
        self.next = self.next.max(first);
        let number = number_of(&record);
        if number > self.next {
            self.waiting.insert(self.waiting.partition_point(|other| number_of(other) <= number), record);
            return None.into_iter().chain(Vec::new());
        }
        self.pass(number);
        let mut released = Vec::new();
        while let Some(other) = self.waiting.pop_front_if(|other| number_of(other) <= self.next) {
            self.pass(number_of(&other));
            released.push(other);
        }
        Some(record).into_iter().chain(released)
    }

    fn pass(&mut self, number: u64) {
        self.next = self.next.max(number.saturating_add(1));
    }
}
