//! Shows outside tools how far a source task has read.
//!
//! It has a task to itself. The job does not depend on it, so nothing else may wait while its store is slow.

use super::{Offsets, next_multiple_of};
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::Input;
use tarn_threads::Mutex;
use tokio::time::{Instant, sleep_until};

const INTERVAL: Duration = Duration::from_secs(1);
/// A primary that was replaced may have published older offsets since, which would pass for a backlog.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Published(Mutex<Offsets>);

impl Published {
    pub fn new(offsets: Offsets) -> Published {
        Published(Mutex::new(offsets))
    }

    pub fn note(&self, partition: u32, next: u64) {
        self.0.lock().insert(partition, next);
    }

    /// As `(partition, next offset)`.
    pub fn offsets(&self) -> Vec<(u32, u64)> {
        self.0.lock().iter().map(|(partition, next)| (*partition, *next)).collect()
    }

    pub async fn run(self: Arc<Self>, input: Arc<dyn Input>, stream: String) {
        let (mut told, mut repeat_at) = (Vec::new(), Instant::now());
        loop {
            sleep_until(next_multiple_of(INTERVAL)).await;
            let offsets = self.offsets();
            let is_due = !offsets.is_empty() && (offsets != told || Instant::now() >= repeat_at);
            if is_due && input.publish_offsets(&stream, &offsets).await.is_ok() {
                (told, repeat_at) = (offsets, next_multiple_of(REPEAT_INTERVAL));
            }
        }
    }
}
