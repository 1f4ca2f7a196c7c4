//! The messages of a compacted input are decisions.
//!
//! A replay usually fetches a step's messages again by their offsets. Kafka may remove any message of a compacted topic
//! as soon as it has been read, so a step of such an input logs the messages themselves. They then reach the standbys
//! and the ledger by the same rules as any decision, and no takeover or rollback needs the topic.
//! `journal/bugs/known-10-compacted-table.md` has the cost and the alternatives.

use super::checkpoint_wait::CheckpointWait;
use std::sync::Arc;
use tarn_connectors::retry::warn_for_good;
use tarn_connectors::{Compaction, Input};
use tarn_protocol::Tick;
use tarn_protocol::worker::Offer;
use tarn_threads::Mutex;

/// The store's last word on whether it compacts a source's input. `None` until it has answered.
#[derive(Clone, Default)]
pub(super) struct CompactionWatch(Arc<Mutex<Option<Compaction>>>);

impl CompactionWatch {
    /// If the store does not answer, its last word stands.
    pub async fn refresh(&self, input: &dyn Input, stream: &str) {
        match input.compaction(stream).await {
            Ok(compaction) => {
                *self.0.lock() = Some(compaction);
                if compaction == Compaction::Undisclosed {
                    warn_for_good(format!(
                        "may not read the settings of input {stream:?}, so it takes that topic for compacted and copies \
                         every message to the standbys and the ledger. Grant the job DescribeConfigs on the topic"
                    ));
                }
            }
            Err(error) => tracing::warn!("cannot find out whether input {stream:?} is compacted: {error}"),
        }
    }
}

/// Decides whether a source's steps log their messages.
pub(super) struct InputLogging {
    watch: CompactionWatch,
    /// Whether a step has read messages without logging them, and no checkpoint has been asked for since.
    has_unlogged_reads: bool,
    /// The wait for the checkpoint after which no replay needs those messages.
    saving: Option<CheckpointWait>,
}

impl InputLogging {
    pub fn new(watch: CompactionWatch) -> InputLogging {
        InputLogging { watch, has_unlogged_reads: false, saving: None }
    }

    /// Logging is always safe, so no step waits for the store's first answer.
    pub fn is_on(&self) -> bool {
        *self.watch.0.lock() != Some(Compaction::Off)
    }

    pub fn note_unlogged_read(&mut self) {
        self.has_unlogged_reads = true;
    }

    /// Has what was read before the topic became compacted put into a checkpoint, before Kafka removes any of it.
    pub fn save_unlogged_reads(&mut self, offer: &Offer) {
        self.saving.take_if(|wait| wait.is_over(offer));
        if self.has_unlogged_reads && self.watch.0.lock().is_some_and(|compaction| compaction != Compaction::Off) {
            (self.has_unlogged_reads, self.saving) = (false, Some(CheckpointWait::begin(offer)));
        }
    }

    pub fn take_checkpoint_request(&mut self) -> Option<Tick> {
        self.saving.as_mut()?.take_request()
    }
}
