//! What is counted of one operator for the status and the metrics. No stage can read any of it, so it decides nothing.

use std::cell::{Cell, RefCell};
use tarn_plan::program::{COUNTER_NAME_BYTES_MAX, COUNTERS_MAX, Figure, OTHER_COUNTERS};

#[derive(Default)]
pub(crate) struct Counters {
    dead_letters: Cell<u64>,
    pub late_records: Cell<u64>,
    /// Those of the job's code. There are few, so a search is quicker than a hash.
    pub own: RefCell<Vec<(Box<str>, u64)>>,
}

impl Counters {
    #[inline]
    pub fn add(&self, name: &str, amount: u64) {
        let mut own = self.own.borrow_mut();
        match own.iter_mut().find(|(known, _)| **known == *name) {
            Some((_, count)) => *count = count.saturating_add(amount),
            None => {
                drop(own);
                self.add_new(name, amount)
            }
        }
    }

    /// A name may come from a record, so one too many must neither fail the job nor grow its cuts without end.
    #[cold]
    fn add_new(&self, name: &str, amount: u64) {
        let fits = name.len() <= COUNTER_NAME_BYTES_MAX && self.own.borrow().len() < COUNTERS_MAX;
        match amount {
            // A cut leaves such a counter out, so it must take no room before a takeover either.
            0 => {}
            _ if fits || name == OTHER_COUNTERS => self.own.borrow_mut().push((name.into(), amount)),
            _ => self.add(OTHER_COUNTERS, amount),
        }
    }

    /// Logs the first, the tenth, the hundredth and so on.
    pub fn add_dead_letter(&self, stage: &str) {
        let count = self.dead_letters.get() + 1;
        self.dead_letters.set(count);
        if count == 10u64.pow(count.ilog10()) {
            tracing::warn!("stage {stage:?} has failed on {count} or more records in one task; see its dead letters");
        }
    }

    /// Takes one figure of a cut.
    pub fn restore(&self, figure: Figure<'_>, count: u64) {
        match figure {
            Figure::DeadLetters(_) => self.dead_letters.set(count),
            Figure::LateRecords(_) => self.late_records.set(count),
            Figure::Counter(_, name) => self.own.borrow_mut().push((name.into(), count)),
            Figure::Records => {}
        }
    }

    /// Those that are not the job's own.
    pub fn built_in<'a>(&self, stage: &'a str) -> [(Figure<'a>, u64); 2] {
        [(Figure::DeadLetters(stage), self.dead_letters.get()), (Figure::LateRecords(stage), self.late_records.get())]
    }
}
