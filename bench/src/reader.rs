//! The reader of committed output. It only notes what it sees and when; judging waits until the load is over.

use crate::clock::{Span, now_us};
use crate::contract::{Stream, Verdict};
use crate::history::{Arrival, Sightings, fingerprint};
use crate::transport::{Batch, Stop, Transport};
use crate::waits::{Timeline, Waits};
use anyhow::{Result, bail};
use parking_lot::Mutex;
use std::sync::Arc;
use std::{mem, thread};

/// Follows every partition of one output stream, each on a thread of its own, until dropped.
pub struct Reader {
    shared: Arc<Shared>,
    stop: Stop,
}

struct Shared {
    partitions: Vec<Mutex<Sightings>>,
    timeline: Mutex<Timeline>,
    error: Mutex<Option<String>>,
}

impl Reader {
    /// Starts from the beginning of `stream`.
    pub fn start(transport: &Arc<dyn Transport>, stream: Stream) -> Result<Reader> {
        let count = transport.partitions(stream.name())?;
        let partitions = (0..count).map(|_| Mutex::default()).collect();
        let shared = Arc::new(Shared { partitions, timeline: Mutex::default(), error: Mutex::default() });
        let reader = Reader { shared, stop: Stop::default() };
        for partition in 0..count {
            let (transport, shared, stop) = (transport.clone(), reader.shared.clone(), reader.stop.clone());
            thread::Builder::new().name(format!("{}-{partition}", stream.name())).spawn(move || {
                let mut see = |batch: &Batch| shared.see(partition as usize, batch);
                if let Err(error) = transport.follow(stream.name(), partition, &stop, &mut see) {
                    *shared.error.lock() = Some(format!("{}/{partition}: {error:#}", stream.name()));
                }
            })?;
        }
        Ok(reader)
    }

    /// How many messages it has seen.
    pub fn count(&self) -> u64 {
        self.shared.partitions.iter().map(|sightings| sightings.lock().fingerprints.len() as u64).sum()
    }

    /// The waits of the verdicts seen during `span`.
    pub fn waits(&self, span: Span) -> Waits {
        self.shared.timeline.lock().during(span)
    }

    /// Fails if a partition can no longer be read.
    pub fn ensure_healthy(&self) -> Result<()> {
        match &*self.shared.error.lock() {
            Some(error) => bail!("the reader gave up on {error}"),
            None => Ok(()),
        }
    }

    /// Stops reading, and hands over what each partition showed.
    pub fn finish(&self) -> Vec<Sightings> {
        self.stop.raise();
        self.shared.partitions.iter().map(|sightings| mem::take(&mut *sightings.lock())).collect()
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.stop.raise();
    }
}

impl Shared {
    fn see(&self, partition: usize, batch: &Batch) {
        let seen_us = now_us();
        let mut earliest_sent_us = seen_us;
        let mut timeline = self.timeline.lock();
        let waits = timeline.at(seen_us);
        // A verdict that lies about `sent_us` gains nothing, because the checker compares it with the input's.
        for verdict in batch.messages().filter_map(|message| Verdict::decode(message.value)) {
            waits.record(seen_us.saturating_sub(verdict.sent_us));
            earliest_sent_us = earliest_sent_us.min(verdict.sent_us);
        }
        drop(timeline);

        let mut sightings = self.partitions[partition].lock();
        sightings.fingerprints.extend(batch.messages().map(fingerprint));
        let end = sightings.fingerprints.len();
        sightings.arrivals.push(Arrival { end, seen_us, earliest_sent_us });
    }
}
