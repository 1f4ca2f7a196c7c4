//! Reading hundreds of partitions from one thread.

use super::{Kafka, REQUEST_TIMEOUT, is_fatal};
use crate::transport::{Message, Stop};
use anyhow::{Result, ensure};
use rdkafka::Message as _;
use rdkafka::error::KafkaError;
use std::collections::HashSet;
use std::time::{Duration, Instant};

impl Kafka {
    /// Shows `see` the committed messages of `partitions` from the first on: until `stop` is raised or, without one,
    /// until each partition has been read to its end.
    pub fn read_many(
        &self,
        stream: &str,
        partitions: &[u32],
        stop: Option<&Stop>,
        mut see: impl FnMut(u32, Message<'_>),
    ) -> Result<()> {
        let consumer = self.consumer(stream, partitions, stop.is_none())?;
        let (mut ended, mut last_progress) = (HashSet::new(), Instant::now());
        while !stop.map_or(ended.len() == partitions.len(), Stop::is_raised) {
            match consumer.poll(Duration::from_millis(100)) {
                Some(Ok(it)) => {
                    see(it.partition() as u32, Message { key: it.key(), value: it.payload().unwrap_or_default() });
                    last_progress = Instant::now();
                }
                Some(Err(KafkaError::PartitionEOF(partition))) => _ = ended.insert(partition),
                Some(Err(error)) if is_fatal(&error) => return Err(error.into()),
                Some(Err(_)) | None => {
                    let is_patient = stop.is_some() || last_progress.elapsed() < REQUEST_TIMEOUT;
                    ensure!(is_patient, "{} has gone silent", self.topic(stream));
                }
            }
        }
        Ok(())
    }
}
