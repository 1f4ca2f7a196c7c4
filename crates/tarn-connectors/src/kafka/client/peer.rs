//! What one broker has been asked, and what it has answered.

use parking_lot::Mutex;
use std::collections::HashMap;
use tokio::time::Instant;

#[derive(Default)]
pub struct Peer(Mutex<Exchanges>);

#[derive(Default)]
struct Exchanges {
    under_way: usize,
    was_asked: bool,
    has_answered: bool,
    /// It has failed to answer in time, and has not answered since.
    is_silent: bool,
    /// By the key of each kind of request: when the latest that has been answered was sent.
    answered: HashMap<i16, Instant>,
    returned_at: Option<Instant>,
}

/// A request is under way until this is dropped.
pub struct UnderWay<'a>(&'a Peer);

impl Peer {
    pub fn begin_request(&self) -> UnderWay<'_> {
        let mut exchanges = self.0.lock();
        (exchanges.under_way, exchanges.was_asked) = (exchanges.under_way + 1, true);
        UnderWay(self)
    }

    pub fn note_answer(&self, key: i16, sent_at: Instant) {
        let mut exchanges = self.0.lock();
        (exchanges.has_answered, exchanges.is_silent) = (true, false);
        exchanges.answered.entry(key).and_modify(|known| *known = sent_at.max(*known)).or_insert(sent_at);
    }

    pub fn note_silence(&self) {
        self.0.lock().is_silent = true;
    }

    /// Notes that it answers again after it had been called lost.
    pub fn note_return(&self) {
        self.0.lock().returned_at = Some(Instant::now());
    }

    pub fn is_silent(&self) -> bool {
        self.0.lock().is_silent
    }

    /// Whether it has answered a request that was sent after this time: one with this key, or else any.
    pub fn has_answered_since(&self, time: Instant, key: Option<i16>) -> bool {
        self.0.lock().answered.iter().any(|(its, sent_at)| key.is_none_or(|key| key == *its) && *sent_at > time)
    }

    pub fn has_returned_since(&self, time: Instant) -> bool {
        self.0.lock().returned_at.is_some_and(|at| at > time)
    }

    /// Whether a request has been under way since the last call, and whether anything has been answered.
    pub fn take_round(&self) -> (bool, bool) {
        let exchanges = &mut *self.0.lock();
        let was_asked = std::mem::replace(&mut exchanges.was_asked, exchanges.under_way > 0);
        (was_asked, std::mem::take(&mut exchanges.has_answered))
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.0.lock().under_way -= 1;
    }
}
