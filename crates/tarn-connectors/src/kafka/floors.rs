//! Where to look for a transaction's messages, should it be torn. That must be written down before they have offsets.

use super::client::{Appended, Client, Partition};
use super::intent::PerPartition;
use crate::Result;
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::Instant;

/// An older floor would make a search long, or lie where retention has been.
const AGE_MAX: Duration = Duration::from_secs(5);

/// For each partition that one sink writes, an offset after its last messages there, and when that was learned.
#[derive(Default)]
pub struct Floors(HashMap<Partition, (u64, Instant)>);

impl Floors {
    /// Asks the brokers only about partitions that have not been written lately.
    pub async fn of(&mut self, client: &Client, partitions: &[Partition]) -> Result<PerPartition> {
        let now = Instant::now();
        let is_stale = |partition: &&Partition| self.0.get(*partition).is_none_or(|(_, at)| now - *at > AGE_MAX);
        let stale = Vec::from_iter(partitions.iter().filter(is_stale));
        for (partition, end) in client.end_offsets(&stale).await? {
            self.0.insert(partition.clone(), (end, now));
        }
        Ok(partitions.iter().map(|partition| (partition.clone(), self.0[partition].0)).collect())
    }

    /// Notes where each partition's last batch was put.
    pub fn raise(&mut self, appended: Vec<(Partition, Appended)>) {
        let now = Instant::now();
        self.0.extend(appended.into_iter().map(|(partition, last)| (partition, (last.offset + 1, now))));
    }
}
