//! Keeps the watermark from passing the records of a partition that has been added, and that its task has yet to find.
//!
//! Only messages that were written after the partition can take the watermark that far. So a timed source takes a batch only
//! once the store has said, since the fetch, that the stream has no more partitions than the task has looked at.

use super::Origin;
use crate::retry::persist;
use std::time::Duration;
use tokio::sync::{Notify, watch};

/// How often a task asks though it has had no batch.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A task with no busy partition holds no watermark back. It has this long to find its new one.
pub(super) const OTHER_TASKS_TIME: Duration = Duration::from_millis(1500);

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
