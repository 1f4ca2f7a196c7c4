//! Starting to fence the sinks. No task steps until that is done, so this is when a job that starts afresh gets its time.
//!
//! If most hosts do not agree on one, the rollback waits until they do. To fail the job would take back state that it has shown.

pub(crate) mod claiming;
pub(crate) mod first_partitions;
pub(crate) mod store_probe;

use super::{CoordinatorLoop, store_io};
use std::sync::Arc;
use tarn_connectors::retry::warn_while_kept;
use tarn_protocol::{Epoch, Role};
use tarn_runtime::threads::BackgroundTask;
use tokio::runtime::Handle;

/// A fence that has been asked for, and not yet begun.
pub(crate) struct WantedFence {
    pub rollback: Epoch,
    pub sinks: Vec<Role>,
    pub is_new: bool,
    /// Keeps in the status why it waits.
    pub warning: Option<Arc<str>>,
}

impl CoordinatorLoop {
    pub(crate) fn fence_once_clocks_agree(&mut self) {
        let record = self.coordinator.record();
        let is_due = |fence: &WantedFence| {
            self.coordinator.is_leader() && record.assignment.rollback == fence.rollback && !record.progress.has_ended()
        };
        let Some(fence) = self.wanted_fence.take().filter(is_due) else { return };
        match self.choose_time() {
            Ok(()) => {
                let (WantedFence { rollback, sinks, is_new, .. }, process) = (fence, self.process.clone());
                let instance = self.instance.clone().expect("a leader has read a record");
                let fence = store_io::fence(process, instance, record.clone(), rollback, sinks, is_new);
                self.fencing = Some(BackgroundTask::start(&Handle::current(), fence));
            }
            Err(dispute) => {
                let warning = format!("waits to start the job: {dispute}");
                if fence.warning.is_none() {
                    tracing::warn!("{warning}");
                }
                self.wanted_fence = Some(WantedFence { warning: Some(warn_while_kept(warning)), ..fence });
            }
        }
    }
}
