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
        let starts = Vec::from_iter(partitions.iter().map(|&partition| (partition, 0)));
        self.read_many_from(stream, &starts, stop, |partition, _, message| see(partition, message))
    }

    /// The same, from an offset of each partition on. It shows each message's offset too.
    pub fn read_many_from(
        &self,
        stream: &str,
        starts: &[(u32, i64)],
        stop: Option<&Stop>,
        mut see: impl FnMut(u32, i64, Message<'_>),
    ) -> Result<()> {
        let consumer = self.consumer(stream, starts, stop.is_none())?;
        let (mut ended, mut last_progress) = (HashSet::new(), Instant::now());
        while !stop.map_or(ended.len() == starts.len(), Stop::is_raised) {
            match consumer.poll(Duration::from_millis(100)) {
                Some(Ok(it)) => {
                    let message = Message { key: it.key(), value: it.payload().unwrap_or_default() };
                    see(it.partition() as u32, it.offset(), message);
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
