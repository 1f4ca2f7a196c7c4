//! Keeps the watermark from passing the records of a partition that has been added, and that its task has yet to find.
//!
//! Only messages that were written after the partition can take the watermark that far. So a timed source takes a batch only
//! once the store has said, since the fetch, that the stream has no more partitions than the task has looked at.
//!
//! The new partition's own task may be idle, and so hold nothing back. It counts as idle only for [`REPORT_TIME`] after it has
//! last asked and been told of no new partition, and the other tasks wait that long once they have seen one.

use super::Origin;
use std::ops::Range;
use std::time::{Duration, Instant};
use tarn_connectors::retry::persist;
use tarn_protocol::Halt;
use tarn_threads::Mutex;
use tokio::sync::{Notify, watch};

/// How often a task asks though it has had no batch.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// By then the task of a new partition no longer reports that it is idle, whether or not it has found that partition.
const REPORT_TIME: Duration = Duration::from_millis(1500);
const OWNER_POLL: Duration = Duration::from_millis(100);
/// A task that still awaits its turn publishes nothing, and holds the watermark back by itself.
const OWNER_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Growth {
    /// The task has found its own among so many partitions, or among none yet.
    pub count: watch::Sender<u32>,
    is_suspected: Notify,
    /// When the task last asked, if the answer was that there is no new partition.
    ruled_out_at: Mutex<Option<Instant>>,
}

impl Growth {
    /// Whether another task may have read on past a new partition, which this one has not heard of.
    pub fn may_have_been_missed(&self, now: Instant) -> bool {
        self.ruled_out_at.lock().is_none_or(|at| now >= at + REPORT_TIME)
    }

    /// Awaits the store's answer to whether the stream has grown.
    async fn look(&self, has_grown: impl Future<Output = tarn_connectors::Result<bool>>) -> bool {
        let (asked_at, answer) = (Instant::now(), has_grown.await);
        if answer == Ok(false) {
            *self.ruled_out_at.lock() = Some(asked_at);
        }
        answer == Ok(true)
    }
}

impl Origin {
    /// Returns once the task has found all its partitions that existed when this was called.
    pub(super) async fn await_new_partitions(&self, beside: u32) -> Result<(), Halt> {
        let mut counts = self.growth.count.subscribe();
        loop {
            let count = *counts.wait_for(|count| *count > 0).await.expect("this holds the sender");
            if !persist("count an input's partitions", || self.input.has_grown(&self.stream, count, beside)).await? {
                return Ok(());
            }
            self.growth.is_suspected.notify_one();
            let _ = tokio::time::timeout(LOOK_INTERVAL, counts.changed()).await;
        }
    }

    /// Returns once the tasks that own the `added` partitions have begun them, which they show by publishing offsets. Until
    /// then such a task may be idle, and hold no watermark back.
    pub(super) async fn await_owners(&self, added: Range<u32>) {
        let wait = async {
            loop {
                let own = self.published.offsets();
                // If this task may not publish, neither may the others.
                if !own.is_empty() {
                    self.input.publish_offsets(&self.stream, &own).await?;
                }
                if self.input.has_published(&self.stream, added.clone()).await? {
                    return tarn_connectors::Result::<()>::Ok(());
                }
                tokio::time::sleep(OWNER_POLL).await;
            }
        };
        let _ = tokio::time::timeout(OWNER_PATIENCE, wait).await;
        tokio::time::sleep(REPORT_TIME).await;
    }

    /// Returns when a timed source's stream seems to have more than `count` partitions.
    pub(super) async fn await_growth(&self, count: u32, task_index: u32) {
        let look = || self.growth.look(self.input.has_grown(&self.stream, count, task_index % count.max(1)));
        let keep_looking = async {
            // The caller has just counted them. If this answer differs, its count may be stale for a while yet.
            look().await;
            loop {
                tokio::time::sleep_until(super::next_multiple_of(LOOK_INTERVAL)).await;
                if look().await {
                    return;
                }
            }
        };
        tokio::select! {
            () = keep_looking, if self.checks.is_timed => {}
            () = self.growth.is_suspected.notified() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::{pending, ready};
    use tarn_connectors::Error;

    #[tokio::test]
    async fn a_task_is_idle_no_longer_than_the_others_wait_unless_it_is_told_again_that_nothing_was_added() {
        let (growth, start) = (Growth::default(), Instant::now());
        assert!(growth.may_have_been_missed(start), "it has yet to ask");

        // The partition is added while the answer is on its way.
        let mut added_at = start;
        let answer = async {
            added_at = Instant::now();
            Ok(false)
        };
        assert!(!growth.look(answer).await && !growth.may_have_been_missed(start));
        assert!(growth.may_have_been_missed(added_at + REPORT_TIME));

        assert!(tokio::time::timeout(Duration::ZERO, growth.look(pending())).await.is_err());
        assert!(!growth.look(ready(Err(Error::Unavailable("the broker is away".into())))).await);
        assert!(growth.look(ready(Ok(true))).await);
        assert!(growth.may_have_been_missed(added_at + REPORT_TIME), "none of those rules it out");
    }
}
