//! Where background work asks for its turn. The worker's scheduler says how much time each [`Chore`] may take.
//!
//! Work that a step waits for, such as a spill or a read, never asks.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tarn_protocol::background::{Allowance, Chore};
use tarn_threads::{CeilingMutex, Mutex};

/// Work that waits looks this often whether its share has risen.
const GLANCE: Duration = Duration::from_millis(10);
/// A transfer that gives way still moves a piece after so many glances, so that its other end does not give it up.
const YIELDED_GLANCES_MAX: usize = 10;
/// Moving so many bytes over a disk or a network counts as a second of a core.
const MOVED_BYTES_PER_SECOND: f64 = 500e6;

thread_local! {
    static RUNNING: RefCell<Option<Running>> = const { RefCell::new(None) };
}

/// A handle to the time that one worker's records leave over. It holds nothing back until it is given shares.
#[derive(Clone, Debug)]
pub struct Slack {
    origin: Instant,
    accounts: Arc<[Account; Chore::ALL.len()]>,
}

#[derive(Debug, Default)]
struct Account {
    allowance: CeilingMutex<Allowance>,
    spent_ns: AtomicU64,
    /// Whether the event loop has been refused a turn since it last asked when to come back.
    is_awaited: AtomicBool,
    /// How many of its transfers have [`Precedence::Awaited`].
    awaited_transfers: AtomicUsize,
    /// Held by the thread whose turn is next, so that the others sleep until then.
    queue: Mutex<()>,
}

/// A slice of work on the event loop. Its time is charged when it is dropped.
#[derive(Debug)]
pub struct Turn {
    slack: Slack,
    chore: Chore,
    began: Duration,
}

/// The chore that a thread is doing.
struct Running {
    slack: Slack,
    chore: Chore,
    /// The thread's processor time when it was last charged.
    charged_until: Duration,
}

impl Default for Slack {
    fn default() -> Slack {
        Slack { origin: Instant::now(), accounts: Arc::default() }
    }
}

impl Slack {
    /// Does blocking `work` on this thread, and charges its processor time to `chore`. It waits wherever it calls [`pace`].
    pub fn run<T>(&self, chore: Chore, work: impl FnOnce() -> T) -> T {
        /// A pool's thread outlives work that panics.
        struct Restore(Option<Running>);
        impl Drop for Restore {
            fn drop(&mut self) {
                switch_to(self.0.take());
            }
        }
        let _outer = Restore(switch_to(Some(Running { slack: self.clone(), chore, charged_until: Duration::ZERO })));
        work()
    }

    /// For the event loop, which cannot wait: a turn for about a millisecond of work, if `chore` has time left.
    pub fn try_turn(&self, chore: Chore) -> Option<Turn> {
        let must_wait = self.wait(chore).is_some();
        self.account(chore).is_awaited.fetch_or(must_wait, Relaxed);
        (!must_wait).then(|| Turn { slack: self.clone(), chore, began: thread_time() })
    }

    /// If turns have been refused since this was last called, how soon to try again.
    pub fn take_next_try(&self) -> Option<Duration> {
        let refused = Chore::ALL.into_iter().filter(|chore| self.account(*chore).is_awaited.swap(false, Relaxed));
        refused.map(|chore| self.wait(chore).unwrap_or_default()).min()
    }

    /// For async work, whose cost is the network's or the disk's: waits for a turn to move so many bytes.
    pub async fn admit_bytes(&self, chore: Chore, size_bytes: u64) {
        while let Some(wait) = self.wait(chore) {
            tokio::time::sleep(wait).await;
        }
        self.charge(chore, Duration::from_secs_f64(size_bytes as f64 / MOVED_BYTES_PER_SECOND));
    }

    /// From now on, `chore` may take so many cores.
    pub fn set_share(&self, chore: Chore, cores: f64) {
        self.account(chore).allowance.with(|it| it.set_share(self.origin.elapsed(), cores));
    }

    /// Whether `chore` is not held back at all, as when the job stands still until it is done.
    pub(crate) fn is_unlimited(&self, chore: Chore) -> bool {
        self.account(chore).allowance.with(|it| it.is_unlimited())
    }

    /// All the time that has gone to `chore`.
    pub fn spent(&self, chore: Chore) -> Duration {
        Duration::from_nanos(self.account(chore).spent_ns.load(Relaxed))
    }

    fn account(&self, chore: Chore) -> &Account {
        &self.accounts[chore as usize]
    }

    fn charge(&self, chore: Chore, cost: Duration) {
        self.account(chore).allowance.with(|it| it.charge(self.origin.elapsed(), cost));
        self.account(chore).spent_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
    }

    fn wait(&self, chore: Chore) -> Option<Duration> {
        let wait = self.account(chore).allowance.with(|it| it.wait(self.origin.elapsed()));
        (!wait.is_zero()).then(|| wait.min(GLANCE))
    }
}

/// Waits for the turn of the chore that this thread [runs](Slack::run). On any other thread it does nothing, so code that a
/// restore or the event loop shares may call it too. Call it about once for each millisecond of work, and hold no lock.
pub fn pace() {
    RUNNING.with_borrow_mut(|running| {
        let Some(running) = running else { return };
        running.charge();
        let _first = running.slack.account(running.chore).queue.lock();
        while let Some(wait) = running.slack.wait(running.chore) {
            std::thread::sleep(wait);
        }
    });
}

/// Which of a chore's transfers goes first. They share the worker's link, so a short one would otherwise take as many times
/// as long as there are long ones beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precedence {
    /// A standby cannot be counted on until it has ended.
    Awaited,
    /// It gives way to those.
    Yielding,
}

impl Precedence {
    /// Does a transfer of the chore that this thread [runs](Slack::run). `work` calls [`give_way`](Self::give_way) for each piece.
    pub(crate) fn transfer<T>(self, work: impl FnOnce() -> T) -> T {
        let count = usize::from(self == Precedence::Awaited);
        with_account(|account| account.awaited_transfers.fetch_add(count, Relaxed));
        let outcome = work();
        with_account(|account| account.awaited_transfers.fetch_sub(count, Relaxed));
        outcome
    }

    pub(crate) fn give_way(self) {
        (0..YIELDED_GLANCES_MAX).take_while(|_| self.must_give_way()).for_each(|_| std::thread::sleep(GLANCE));
    }

    fn must_give_way(self) -> bool {
        self == Precedence::Yielding && with_account(|account| account.awaited_transfers.load(Relaxed)) > Some(0)
    }
}

fn with_account<T>(look: impl FnOnce(&Account) -> T) -> Option<T> {
    RUNNING.with_borrow(|running| running.as_ref().map(|it| look(it.slack.account(it.chore))))
}

/// Gives what the thread was doing before.
fn switch_to(next: Option<Running>) -> Option<Running> {
    let mut before = RUNNING.replace(next.map(|next| Running { charged_until: thread_time(), ..next }));
    before.iter_mut().for_each(Running::charge);
    before
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.slack.charge(self.chore, thread_time().saturating_sub(self.began));
    }
}

impl Running {
    fn charge(&mut self) {
        let before = std::mem::replace(&mut self.charged_until, thread_time());
        self.slack.charge(self.chore, self.charged_until.saturating_sub(before));
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    /// One whose rebuilding has a debt that would take years to pay.
    fn overdrawn() -> Slack {
        let slack = Slack::default();
        slack.set_share(Chore::Rebuild, 1e-9);
        slack.admit_bytes(Chore::Rebuild, 1 << 30).now_or_never().unwrap();
        slack
    }

    #[test]
    fn only_the_chore_that_is_in_debt_waits() {
        let slack = overdrawn();
        assert_eq!(Chore::ALL.map(|chore| slack.try_turn(chore).is_some()), [false, true, true]);
        slack.run(Chore::Rebuild, || slack.run(Chore::Checkpoint, pace));
        pace();
    }

    #[test]
    fn a_transfer_gives_way_only_while_one_of_its_own_chore_is_awaited() {
        use Precedence::*;
        let slack = Slack::default();
        let waiting = || {
            let others = [(Chore::Rebuild, Yielding), (Chore::Rebuild, Awaited), (Chore::Checkpoint, Yielding)];
            others.map(|(chore, other)| slack.run(chore, || other.must_give_way()))
        };
        assert_eq!(slack.run(Chore::Rebuild, || Awaited.transfer(waiting)), [true, false, false]);
        assert_eq!(slack.run(Chore::Rebuild, || Yielding.transfer(waiting)), [false; 3]);
    }

    #[test]
    fn a_thread_waits_until_its_share_rises() {
        let slack = overdrawn();
        std::thread::scope(|scope| {
            let copy = scope.spawn(|| slack.run(Chore::Rebuild, pace));
            while !slack.account(Chore::Rebuild).queue.is_locked() {
                assert!(!copy.is_finished(), "it did not wait");
                std::thread::yield_now();
            }
            slack.set_share(Chore::Rebuild, Allowance::UNLIMITED_CORES);
        });
    }
}
