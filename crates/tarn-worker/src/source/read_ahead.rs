//! The memory that a worker's input takes between a fetch and a step, however many partitions it reads.
//!
//! Half of the budget is divided among the partitions. But a store cannot split what a producer wrote as one batch, so a
//! batch may not fit its partition's share. Such a batch needs a *loan* from the other half, and loans are given in turn.
//! A task that cannot go on without a partition's next batch *urges* it, and that one batch is let in whatever is held.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

const BUDGET_BYTES_MIN: usize = 8 << 20;
const BUDGET_BYTES_MAX: usize = 512 << 20;
/// A larger share would make no partition quicker.
const SHARE_BYTES_MAX: usize = 8 << 20;
const FETCH_BYTES_MIN: usize = 4 << 10;
const FETCH_BYTES_MAX: usize = 1 << 20;

/// What all of a worker's partitions share.
pub(crate) struct ReadAhead {
    half_bytes: usize,
    partitions: AtomicUsize,
    /// A permit for each byte that could be lent.
    lendable: Arc<Semaphore>,
    /// The size of the batches that needed a loan, and were urged instead.
    overdraft_bytes: AtomicUsize,
}

/// One partition's use of it.
pub(crate) struct Account {
    read_ahead: Arc<ReadAhead>,
    held_bytes: AtomicUsize,
    /// How many of the batches that it holds do not fit its share.
    large_batches: AtomicUsize,
    is_urged: AtomicBool,
    is_waiting: AtomicBool,
    changed: Notify,
}

pub(crate) type Loan = OwnedSemaphorePermit;

/// Counts a batch until it is dropped.
pub(crate) struct Charge {
    account: Arc<Account>,
    size_bytes: usize,
    cover: Cover,
}

enum Cover {
    Share,
    Loan { _until_dropped: Loan },
    Overdraft,
}

impl ReadAhead {
    pub fn new(budget_bytes: usize) -> Arc<ReadAhead> {
        let half_bytes = budget_bytes.clamp(BUDGET_BYTES_MIN, BUDGET_BYTES_MAX) / 2;
        let (lendable, (partitions, overdraft_bytes)) = (Arc::new(Semaphore::new(half_bytes)), Default::default());
        Arc::new(ReadAhead { half_bytes, partitions, lendable, overdraft_bytes })
    }

    pub fn open_account(self: &Arc<ReadAhead>) -> Arc<Account> {
        self.partitions.fetch_add(1, SeqCst);
        let (held_bytes, large_batches, is_urged, is_waiting, changed) = Default::default();
        Arc::new(Account { read_ahead: self.clone(), held_bytes, large_batches, is_urged, is_waiting, changed })
    }

    /// Whether urged batches take so much that those which are not needed now should be given up.
    pub fn is_overdrawn(&self) -> bool {
        self.overdraft_bytes.load(SeqCst) > self.half_bytes
    }

    /// Half of a partition's share. It fetches while it holds no more than this, and a batch of this size needs no loan.
    fn small_bytes(&self) -> usize {
        (self.half_bytes / self.partitions.load(SeqCst)).min(SHARE_BYTES_MAX) / 2
    }
}

impl Account {
    /// How much to ask a store for. A batch takes more memory than that, for its index.
    pub fn fetch_bytes(&self) -> usize {
        (self.read_ahead.small_bytes() / 2).clamp(FETCH_BYTES_MIN, FETCH_BYTES_MAX)
    }

    /// Counts a batch that has arrived, unless there is no room for it.
    pub fn admit(self: &Arc<Account>, size_bytes: usize, loan: Option<Loan>) -> Option<Charge> {
        let ReadAhead { half_bytes, lendable, overdraft_bytes, .. } = &*self.read_ahead;
        let loan_bytes = size_bytes.min(*half_bytes);
        let borrow = || lendable.clone().try_acquire_many_owned(loan_bytes as u32).ok();
        let cover = if size_bytes <= self.read_ahead.small_bytes() {
            Cover::Share
        } else if let Some(loan) = loan.and_then(|mut loan| loan.split(loan_bytes)).or_else(borrow) {
            Cover::Loan { _until_dropped: loan }
        } else if self.is_urged() {
            overdraft_bytes.fetch_add(size_bytes, SeqCst);
            Cover::Overdraft
        } else {
            return None;
        };
        self.held_bytes.fetch_add(size_bytes, SeqCst);
        self.large_batches.fetch_add(usize::from(!matches!(cover, Cover::Share)), SeqCst);
        Some(Charge { account: self.clone(), size_bytes, cover })
    }

    /// Waits until the next batch may be fetched, or is urged. If one of that size would be refused, it takes a loan.
    pub async fn await_room(&self, expected_bytes: usize) -> Option<Loan> {
        let read_ahead = &*self.read_ahead;
        self.is_waiting.store(true, SeqCst);
        self.wait_until(|| self.is_urged() || self.held_bytes.load(SeqCst) <= read_ahead.small_bytes()).await;
        // Batches differ a little, and one that outgrows its loan may have to be fetched again.
        let loan_bytes = (expected_bytes + expected_bytes / 4).min(read_ahead.half_bytes);
        let mut loan = None;
        if expected_bytes > read_ahead.small_bytes() && loan_bytes > read_ahead.lendable.available_permits() {
            tokio::select! {
                biased;
                lent = read_ahead.lendable.clone().acquire_many_owned(loan_bytes as u32) => loan = lent.ok(),
                () = self.wait_until(|| self.is_urged()) => {}
            }
        }
        self.is_waiting.store(false, SeqCst);
        loan
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.changed.notified().await;
        }
    }

    pub fn urge(&self) {
        self.is_urged.store(true, SeqCst);
        self.changed.notify_one();
    }

    /// The store has answered, so the task must say again if it needs more.
    pub fn end_urge(&self) {
        self.is_urged.store(false, SeqCst);
    }

    pub fn is_urged(&self) -> bool {
        self.is_urged.load(SeqCst)
    }

    /// Whether its fetching has stopped for want of room.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting.load(SeqCst)
    }

    pub fn holds_large_batch(&self) -> bool {
        self.large_batches.load(SeqCst) > 0
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.read_ahead.partitions.fetch_sub(1, SeqCst);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let Charge { account, size_bytes, cover } = self;
        if matches!(cover, Cover::Overdraft) {
            account.read_ahead.overdraft_bytes.fetch_sub(*size_bytes, SeqCst);
        }
        account.large_batches.fetch_sub(usize::from(!matches!(cover, Cover::Share)), SeqCst);
        account.held_bytes.fetch_sub(*size_bytes, SeqCst);
        account.changed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    const BUDGET_BYTES: usize = 16 << 20;

    fn accounts(count: usize) -> Vec<Arc<Account>> {
        let read_ahead = ReadAhead::new(BUDGET_BYTES);
        (0..count).map(|_| read_ahead.open_account()).collect()
    }

    /// All that a partition with a backlog fetches before it has to wait.
    fn fill(account: &Arc<Account>, batch_bytes: usize) -> Vec<Charge> {
        let more = || account.admit(batch_bytes, account.await_room(batch_bytes).now_or_never()?);
        account.admit(batch_bytes, None).into_iter().chain(std::iter::from_fn(more)).collect()
    }

    #[test]
    fn partitions_keep_to_one_budget_whatever_their_number_and_the_size_of_their_batches() {
        for (count, batch_bytes) in [1, 8, 300, 5000].into_iter().flat_map(|it| [(it, 1 << 10), (it, 1 << 20)]) {
            let held = Vec::from_iter(accounts(count).iter().flat_map(|account| fill(account, batch_bytes)));
            let held_bytes = held.len() * batch_bytes;
            assert!((BUDGET_BYTES / 8..=BUDGET_BYTES).contains(&held_bytes), "{count} partitions held {held_bytes}");
        }
    }

    #[test]
    fn a_loan_that_ends_goes_to_the_partition_that_has_waited_longest() {
        let accounts = accounts(100);
        let mut held = Vec::from_iter(accounts.iter().flat_map(|account| fill(account, 1 << 20)));
        let mut waiting = [99, 98].map(|index| Box::pin(accounts[index].await_room(800 << 10)));
        assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
        held.pop();
        assert!(accounts[97].admit(1 << 20, None).is_none());
        assert!(matches!(waiting.map(FutureExt::now_or_never), [Some(Some(_)), None]));
    }

    #[test]
    fn a_batch_that_is_urged_gets_in_while_others_hold_every_loan() {
        let accounts = accounts(100);
        let _held = Vec::from_iter(accounts.iter().flat_map(|account| fill(account, 1 << 20)));
        let (last, size_bytes) = (&accounts[99], BUDGET_BYTES);
        let mut waiting = Box::pin(last.await_room(size_bytes));
        assert!((&mut waiting).now_or_never().is_none() && last.is_waiting());
        last.urge();
        let charge = last.admit(size_bytes, waiting.now_or_never().unwrap());
        assert!(charge.is_some() && last.read_ahead.is_overdrawn());
        drop(charge);
        assert!(!last.read_ahead.is_overdrawn() && !last.holds_large_batch());
    }
}
