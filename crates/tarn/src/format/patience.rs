//! How long a source task waits for a schema that its registry denies having.
//!
//! A denial may come from a replica that lags, so a message waits. But junk that only looks as if it began with an id has
//! another id each time, and a wait for each would hold up its partition for good.

use super::framing::WriterId;
use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// Junk may bring any number of ids.
const REMEMBERED_IDS_MAX: usize = 10_000;

#[derive(Default)]
pub(super) struct Patience {
    /// These have had their wait, and so need to be denied only once.
    given_up: BTreeSet<WriterId>,
    last_given_up_at: Option<Instant>,
}

impl Patience {
    /// The first unknown id of a run gets all of `timeout`. The messages behind it have been waiting too, so each gets
    /// only what is left of the timeout since it was written.
    pub fn for_id(&self, id: WriterId, timestamp_ms: Option<u64>, timeout: Duration) -> Duration {
        if self.given_up.contains(&id) {
            return Duration::ZERO;
        }
        if self.last_given_up_at.is_none_or(|at| at.elapsed() > timeout) {
            return timeout;
        }
        let written_at = timestamp_ms.and_then(|ms| UNIX_EPOCH.checked_add(Duration::from_millis(ms)));
        // A timestamp from the future is no evidence that the message is new.
        let age = written_at.and_then(|at| SystemTime::now().duration_since(at).ok());
        age.map_or(Duration::ZERO, |age| timeout.saturating_sub(age))
    }

    pub fn give_up(&mut self, id: WriterId) {
        if self.given_up.len() >= REMEMBERED_IDS_MAX {
            self.given_up.clear();
        }
        self.given_up.insert(id);
        self.last_given_up_at = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn within_a_run_a_message_waits_only_for_what_is_left_since_it_was_written() {
        let (mut patience, timeout) = (Patience::default(), Duration::from_secs(3600));
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        assert_eq!(patience.for_id(WriterId::Number(1), Some(0), timeout), timeout);

        patience.give_up(WriterId::Number(1));
        let minutes_left =
            |id, timestamp_ms| patience.for_id(WriterId::Number(id), timestamp_ms, timeout).as_secs() / 60;
        assert_eq!(minutes_left(1, Some(now_ms)), 0);
        assert_eq!(minutes_left(2, Some(now_ms - 630_000)), 49);
        for timestamp_ms in [None, Some(0), Some(now_ms + 600_000), Some(u64::MAX)] {
            assert_eq!(minutes_left(2, timestamp_ms), 0);
        }
    }
}
