//! Keeps the watermark from passing the records of a partition that has been added, and that its task has yet to find.
//!
//! Only messages that were written after the partition can take the watermark that far. So a timed source takes a batch only
//! once the store has said, since the fetch, that the stream has no more partitions than the task has looked at.

use super::Origin;
use std::ops::Range;
use std::time::Duration;
use tarn_connectors::retry::persist;
use tokio::sync::{Notify, watch};

/// How often a task asks though it has had no batch.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// For another task's report of its new partition to reach the leader.
const REPORT_TIME: Duration = Duration::from_millis(1500);
const OWNER_POLL: Duration = Duration::from_millis(100);
/// A task that still awaits its turn publishes nothing, and holds the watermark back by itself.
const OWNER_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Growth {
    /// The task has found its own among so many partitions, or among none yet.
    pub count: watch::Sender<u32>,
    is_suspected: Notify,
}

impl Origin {
    /// Returns once the task has found all its partitions that existed when this was called.
    pub(super) async fn await_new_partitions(&self, beside: u32) -> Result<(), String> {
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
        let look = async {
            loop {
                tokio::time::sleep_until(super::next_multiple_of(LOOK_INTERVAL)).await;
                if self.input.has_grown(&self.stream, count, task_index % count.max(1)).await == Ok(true) {
                    return;
                }
            }
        };
        tokio::select! {
            () = look, if self.checks.is_timed => {}
            () = self.growth.is_suspected.notified() => {}
        }
    }
}
