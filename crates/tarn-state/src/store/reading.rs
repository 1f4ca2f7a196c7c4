//! Rows on their way from the store.
//!
//! A read costs far less in a batch. So each store has one reader, which takes together all that was asked for while it was
//! busy with the previous batch. It reads only the local disk. A reading that needs blocks of a missing file has those
//! fetched, and goes on by itself when they have come, so no reading waits for another.

use super::Store;
use super::contact::Contact;
use crate::backlog::Backlog;
use crate::error::{Error, Result};
use crate::pool::Pool;
use parking_lot::Condvar;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tarn_segments::{Bodies, Fetched, Lacking, Record, View};
use tarn_threads::Mutex;

/// A thread that waits for another machine shows this often that it is alive.
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_millis(10);
/// But not for a read that has taken this long. Another worker may have a better way to the store.
const EXCUSED_WAIT_MAX: Duration = Duration::from_secs(10);

scoped_tls_hkt::scoped_thread_local!(static KEEP_ALIVE: for<'a> &'a (dyn Fn() + 'a));

/// Does `work`, and calls `keep_alive` often whenever that waits for rows of a missing file.
pub fn with_keep_alive<T>(keep_alive: &dyn Fn(), work: impl FnOnce() -> T) -> T {
    KEEP_ALIVE.set(keep_alive, work)
}

/// The bodies of some keys, as the store and the backlog had them when this was made.
pub(crate) struct Reading {
    keys: Vec<Box<[u8]>>,
    stage: Mutex<Stage>,
    has_moved_on: Condvar,
    /// The backlog's records, by the place of their key.
    changes: BTreeMap<usize, Vec<u8>>,
    outcome: OnceLock<Result<Found>>,
    pool: Pool,
    contact: Arc<Contact>,
}

enum Stage {
    /// Whoever does the reading takes the view, so that a reading which is done holds no files.
    Waiting(Arc<View>),
    AtDisk,
    AtRemote,
}

struct Found {
    /// Those of a whole batch, in which this reading's start at `first`.
    stored: Arc<Bodies>,
    first: usize,
    /// The bodies that came later, or that the backlog has changed.
    changed: BTreeMap<usize, Vec<u8>>,
}

/// A reading that lacks some blocks.
struct Unfinished {
    reading: Arc<Reading>,
    view: Arc<View>,
    found: Found,
    /// By their places in the reading.
    lacking: Vec<Lacking>,
    fetched: Fetched,
    is_awaited: bool,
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
        Arc::new(Reading {
            stage: Mutex::new(if keys.is_empty() { Stage::AtDisk } else { Stage::Waiting(view) }),
            keys: keys.iter().copied().map(Box::from).collect(),
            has_moved_on: Condvar::new(),
            changes,
            outcome: OnceLock::new(),
            pool: self.0.pool.clone(),
            contact: self.0.contact.clone(),
        })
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

impl super::Shared {
    /// False if nothing was queued.
    fn read_queued(&self) -> bool {
        let mut queue = self.readings.lock();
        let readings = std::mem::take(&mut queue.readings);
        queue.has_reader = !readings.is_empty();
        drop(queue);
        if !readings.is_empty() {
            read_together(&readings, false);
            self.pool.wake();
        }
        !readings.is_empty()
    }
}

/// Starts those of the readings that no other thread has taken, and does all that needs only the local disk.
fn read_together<'a>(readings: impl IntoIterator<Item = &'a Arc<Reading>>, is_awaited: bool) {
    let taken = Vec::from_iter(readings.into_iter().filter_map(|reading| Some((reading.take_view()?, reading))));
    for batch in taken.chunk_by(|(one, _), (other, _)| Arc::ptr_eq(one, other)) {
        let keys = Vec::from_iter(batch.iter().flat_map(|(_, reading)| &reading.keys).map(|key| &key[..]));
        let (stored, mut lacking) = match batch[0].0.read_at_hand(&keys, &Fetched::default()) {
            Ok((stored, lacking)) => (Arc::new(stored), lacking.into_iter().peekable()),
            Err(error) => {
                batch.iter().for_each(|(_, reading)| reading.end(Err(error.clone().into())));
                continue;
            }
        };
        let mut first = 0;
        for (view, reading) in batch {
            let own = std::iter::from_fn(|| lacking.next_if(|it| it.place < first + reading.keys.len()));
            let lacking = own.map(|it| Lacking { place: it.place - first, ..it }).collect();
            let found = Found { stored: stored.clone(), first, changed: BTreeMap::new() };
            let (view, fetched) = (view.clone(), Fetched::default());
            first += reading.keys.len();
            Unfinished { reading: Arc::clone(reading), view, found, lacking, fetched, is_awaited }.go_on();
        }
    }
}

impl Unfinished {
    fn go_on(mut self) {
        if self.lacking.is_empty() {
            return self.reading.end(Ok(self.found));
        }
        *self.reading.stage.lock() = Stage::AtRemote;
        let (blocks, folder, is_awaited) =
            (Lacking::blocks(&self.lacking), self.view.folder().clone(), self.is_awaited);
        let asked = blocks.clone();
        let reply = move |answers: tarn_segments::Result<_>| {
            self.reading.contact.note_answer();
            let pool = self.reading.pool.clone();
            pool.clone().read_in_background(move || {
                let read = answers.map(|answers| self.fetched.add(&asked, answers)).and_then(|()| self.read_lacking());
                match read {
                    Ok(()) => self.go_on(),
                    Err(error) => self.reading.end(Err(error.into())),
                }
                pool.wake();
            });
        };
        folder.fetch(blocks, is_awaited, Box::new(reply));
    }

    /// A key that a filter has misled is left lacking another block.
    fn read_lacking(&mut self) -> tarn_segments::Result<()> {
        let places = Vec::from_iter(self.lacking.iter().map(|it| it.place));
        let keys = Vec::from_iter(places.iter().map(|place| &self.reading.keys[*place][..]));
        let (bodies, lacking) = self.view.read_at_hand(&keys, &self.fetched)?;
        let body = |(number, place): (usize, &usize)| (*place, bodies.get(number).unwrap_or_default().to_vec());
        self.found.changed.extend(places.iter().enumerate().map(body));
        self.lacking = lacking.into_iter().map(|it| Lacking { place: places[it.place], ..it }).collect();
        Ok(())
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
    pub fn body(self: &Arc<Reading>, place: usize) -> Result<Option<&[u8]>> {
        if !self.is_done() {
            read_together([self], true);
            self.wait();
        }
        Ok(self.outcome.wait().as_ref().map_err(Clone::clone)?.body(place))
    }

    fn take_view(&self) -> Option<Arc<View>> {
        let mut stage = self.stage.lock();
        let Stage::Waiting(view) = &*stage else { return None };
        let view = view.clone();
        *stage = Stage::AtDisk;
        Some(view)
    }

    fn wait(&self) {
        let (began, mut stage) = (Instant::now(), self.stage.lock());
        while !self.is_done() {
            if matches!(*stage, Stage::AtRemote) && began.elapsed() < EXCUSED_WAIT_MAX && KEEP_ALIVE.is_set() {
                parking_lot::MutexGuard::unlocked(&mut stage, || KEEP_ALIVE.with(|keep_alive| keep_alive()));
            }
            if !self.is_done() {
                self.has_moved_on.wait_for(&mut stage, SIGN_OF_LIFE_INTERVAL);
            }
        }
        if matches!(*stage, Stage::AtRemote) && KEEP_ALIVE.is_set() {
            self.pool.count_remote_wait(began.elapsed().min(EXCUSED_WAIT_MAX));
        }
    }

    fn end(&self, found: Result<Found>) {
        self.outcome.get_or_init(|| self.with_backlog(found?));
        // A waiter holds this from its look at the outcome until it sleeps.
        let _stage = self.stage.lock();
        self.has_moved_on.notify_all();
    }

    fn with_backlog(&self, mut found: Found) -> Result<Found> {
        for (&place, records) in &self.changes {
            let (mut body, mut records) = (found.body(place).unwrap_or_default().to_vec(), &records[..]);
            if !std::iter::from_fn(|| Record::take(&mut records)).all(|record| record.apply(&mut body)) {
                return Err(Error::missed_chunk());
            }
            found.changed.insert(place, body);
        }
        Ok(found)
    }
}

impl Found {
    fn body(&self, place: usize) -> Option<&[u8]> {
        match self.changed.get(&place) {
            Some(body) => Some(&body[..]).filter(|body| !body.is_empty()),
            None => self.stored.get(self.first + place),
        }
    }
}
