//! Whether missing files can be read at present.
//!
//! A step cannot be undone, and one that needs a row which nothing foretold holds its worker's event loop until that has come.
//! So a state that lacks files takes steps only while reads are being answered. When it has none to make, it makes one up.

use super::Store;
use std::time::{Duration, Instant};
use tarn_threads::Mutex;

const PROBE_AFTER: Duration = Duration::from_millis(250);
const LOST_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Contact(Mutex<Heard>);

#[derive(Default)]
struct Heard {
    answered_at: Option<Instant>,
    is_probing: bool,
}

impl Contact {
    pub fn note_answer(&self) {
        self.0.lock().answered_at = Some(Instant::now());
    }
}

impl Store {
    /// Whether a read would be answered, as far as anyone can tell. If not, the loop is woken when that changes.
    pub fn can_reach_files(&self) -> bool {
        if self.has_all_files() {
            return true;
        }
        let mut heard = self.0.contact.0.lock();
        let silence = heard.answered_at.map_or(Duration::MAX, |at| at.elapsed());
        if silence >= PROBE_AFTER && !std::mem::replace(&mut heard.is_probing, true) {
            drop(heard);
            let (contact, pool) = (self.0.contact.clone(), self.0.pool.clone());
            // A failure is an answer too. The step that meets it reports it.
            self.view().0.probe(Box::new(move |_| {
                *contact.0.lock() = Heard { answered_at: Some(Instant::now()), is_probing: false };
                pool.wake();
            }));
        }
        silence < LOST_AFTER
    }
}
