//! Rows on their way from the store.
//!
//! A read costs far less in a batch. So each store has one reader, which takes together all that was asked for while it was
//! busy with the previous batch.

use super::{Shared, Store};
use crate::backlog::Backlog;
use crate::error::{Error, Result};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use tarn_segments::{Bodies, Record, View};

/// The bodies of some keys, as the store and the backlog had them when this was made.
pub(crate) struct Reading {
    keys: Vec<Box<[u8]>>,
    /// Whoever does the reading takes this, so that a reading which is done holds no files.
    view: Mutex<Option<Arc<View>>>,
    /// The backlog's records, by the place of their key.
    changes: BTreeMap<usize, Vec<u8>>,
    outcome: OnceLock<Result<Found>>,
}

struct Found {
    /// Those of a whole batch, in which this reading's start at `first`.
    stored: Arc<Bodies>,
    first: usize,
    /// The bodies that the backlog has changed.
    changed: BTreeMap<usize, Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Queue {
    readings: Vec<Arc<Reading>>,
    has_reader: bool,
}

impl Store {
    /// A reading that nobody has started. The first to ask for a [body](Reading::body) does it.
    pub fn reading(&self, keys: &[&[u8]], backlog: &Backlog) -> Arc<Reading> {
        let ((view, pieces), mut changes) = (self.view(), BTreeMap::new());
        if !backlog.is_empty() {
            for (place, key) in keys.iter().enumerate() {
                backlog.records_of(key, pieces).for_each(|record| record.write(changes.entry(place).or_default()));
            }
        }
        let (view, keys) = ((!keys.is_empty()).then_some(view).into(), keys.iter().copied().map(Box::from).collect());
        Arc::new(Reading { keys, view, changes, outcome: OnceLock::new() })
    }

    /// Starts a reading in the background, and wakes the loop when it is done.
    pub fn read_ahead(&self, reading: &Arc<Reading>) {
        if reading.is_done() {
            return;
        }
        let mut queue = self.0.readings.lock();
        queue.readings.push(reading.clone());
        if !std::mem::replace(&mut queue.has_reader, true) {
            let shared = self.0.clone();
            self.0.pool.read_in_background(move || while shared.read_queued() {});
        }
    }
}

impl Shared {
    /// False if nothing was queued.
    fn read_queued(&self) -> bool {
        let mut queue = self.readings.lock();
        let readings = std::mem::take(&mut queue.readings);
        queue.has_reader = !readings.is_empty();
        drop(queue);
        if !readings.is_empty() {
            read_together(readings.iter().map(Arc::as_ref));
            self.pool.wake();
        }
        !readings.is_empty()
    }
}

/// Does those of the readings that no other thread has taken.
fn read_together<'a>(readings: impl IntoIterator<Item = &'a Reading>) {
    let taken = Vec::from_iter(readings.into_iter().filter_map(|reading| Some((reading.view.lock().take()?, reading))));
    for batch in taken.chunk_by(|(one, _), (other, _)| Arc::ptr_eq(one, other)) {
        let keys = Vec::from_iter(batch.iter().flat_map(|(_, reading)| &reading.keys));
        let (stored, mut first) = (batch[0].0.read(&keys).map(Arc::new).map_err(Error::from), 0);
        for (_, reading) in batch {
            reading.outcome.get_or_init(|| reading.finish(stored.clone()?, first));
            first += reading.keys.len();
        }
    }
}

impl Reading {
    pub fn keys(&self) -> &[Box<[u8]>] {
        &self.keys
    }

    pub fn is_done(&self) -> bool {
        self.keys.is_empty() || self.outcome.get().is_some()
    }

    /// The body of one of its keys, if that has a row. Blocks.
    pub fn body(&self, place: usize) -> Result<Option<&[u8]>> {
        if !self.is_done() {
            read_together([self]);
        }
        let found = self.outcome.wait().as_ref().map_err(Clone::clone)?;
        Ok(match found.changed.get(&place) {
            Some(body) => Some(&body[..]).filter(|body| !body.is_empty()),
            None => found.stored.get(found.first + place),
        })
    }

    fn finish(&self, stored: Arc<Bodies>, first: usize) -> Result<Found> {
        let mut changed = BTreeMap::new();
        for (&place, records) in &self.changes {
            let (mut body, mut records) = (stored.get(first + place).unwrap_or_default().to_vec(), &records[..]);
            if !std::iter::from_fn(|| Record::take(&mut records)).all(|record| record.apply(&mut body)) {
                return Err(Error::missed_chunk());
            }
            changed.insert(place, body);
        }
        Ok(Found { stored, first, changed })
    }
}
