//! A worker's two sides of [lending](tarn_protocol::lending): it borrows for its replicas that lack files, and lends to others'.

mod borrowing;
mod bundle;
pub(crate) mod lender;
mod line;
mod messages;

pub(crate) use borrowing::Borrowing;

use borrowing::Loans;
use std::ops::Range;
use std::sync::{Arc, Weak};
use tarn_protocol::Assignment;
use tarn_runtime::monitor::counters::Counters;
use tarn_state::{Holder, Holders, Name, SpreadCheckpoints};
use tarn_threads::CeilingMutex;

pub(crate) struct Lending {
    /// The latest assignment, and the stores of its instance.
    job: CeilingMutex<(Arc<Assignment>, Option<SpreadCheckpoints>)>,
    /// Those of each replica that is borrowing.
    borrowed: CeilingMutex<Vec<Weak<Loans>>>,
    pub lender: lender::Lender,
}

impl Lending {
    pub fn new(memory_bytes: u64) -> Lending {
        Lending {
            job: CeilingMutex::default(),
            borrowed: CeilingMutex::default(),
            lender: lender::Lender::new(memory_bytes),
        }
    }

    pub fn follow(&self, assignment: &Arc<Assignment>, stores: &SpreadCheckpoints) {
        self.job.replace((assignment.clone(), Some(stores.clone())));
    }

    fn assignment(&self) -> Arc<Assignment> {
        self.job.with(|(assignment, _)| assignment.clone())
    }

    fn stores_of(&self, instance: u64) -> Option<SpreadCheckpoints> {
        self.job.with(|(assignment, stores)| stores.clone().filter(|_| assignment.instance == instance))
    }

    fn borrowed(&self) -> Vec<Arc<Loans>> {
        self.borrowed.with(|borrowed| {
            borrowed.retain(|loans| loans.strong_count() > 0);
            borrowed.iter().filter_map(Weak::upgrade).collect()
        })
    }

    /// Whether any replica is on its way to having all its files. A thin standby is not.
    pub fn is_borrowing(&self) -> bool {
        self.borrowed.with(|borrowed| borrowed.iter().any(|loans| loans.strong_count() > 0))
    }

    /// Brings the gauges up to date.
    pub fn review(&self, counters: &Counters) {
        let tallies = Vec::from_iter(self.borrowed().iter().map(|loans| loans.tally()));
        counters.lenders.set(tallies.iter().map(|(lenders, _)| *lenders as u64).sum());
        counters.borrowed_bytes.set(tallies.iter().map(|(_, coverage)| coverage.lent_bytes).sum());
        counters.unborrowed_bytes.set(tallies.iter().map(|(_, coverage)| coverage.unlent_bytes).sum());
        counters.lent_bytes.set(self.lender.size_bytes());
    }
}

impl Holders for Lending {
    fn of(&self, file: Name, range: &Range<u64>) -> Vec<Arc<dyn Holder>> {
        self.borrowed().iter().flat_map(|loans| loans.holders(file, range)).collect()
    }

    fn are_any(&self) -> bool {
        self.borrowed().iter().any(|loans| loans.tally().0 > 0)
    }
}
