//! What a gateway needs of the store that has a job's streams: to append requests, and to follow replies.

use crate::{Message, Reader, Result};
use async_trait::async_trait;

/// A client of a job's streams that belongs to no instance of the job, and leaves no record of itself.
#[async_trait]
pub trait Exchange: Send + Sync {
    /// Creates the stream, unless it exists.
    async fn create(&self, stream: &str) -> Result<()>;

    /// Appends each message to its key's partition, and returns once all are durable. After an error, any of them may have
    /// been appended. Even after a success, any may have been appended twice.
    async fn send(&self, stream: &str, messages: &[Message<'_>]) -> Result<()>;

    /// The same, but each message goes to the partition of the group that comes with it.
    ///
    /// A store that never compacts may make that its key.
    async fn send_grouped(&self, stream: &str, messages: &[(&[u8], Message<'_>)]) -> Result<()> {
        let keyed = Vec::from_iter(messages.iter().map(|(group, message)| Message { key: Some(group), ..*message }));
        self.send(stream, &keyed).await
    }

    /// For each partition, an offset from which a reader gets all that is committed from now on.
    async fn latest_offsets(&self, stream: &str) -> Result<Vec<u64>>;

    /// Starts reading a partition's committed messages at `offset`.
    fn follow(&self, stream: &str, partition: u32, offset: u64) -> Box<dyn Reader>;
}
