//! How long a message has been there to be read.
//!
//! Its timestamp cannot be trusted with that: a producer's clock may be wrong, or the timestamp an event's time of years
//! ago. But the message came after its partition was last read to the end, and before it was fetched. So the timestamp only
//! places it between those two moments, which are close together unless the source is behind.

use super::idleness::ANSWER_TIME_MAX;
use std::time::{Duration, Instant};

/// When the messages of one batch can have become readable.
#[derive(Clone, Copy)]
pub(super) struct Window {
    /// `None` if the partition has not been read to its end since this primary began.
    earliest: Option<Instant>,
    latest: Instant,
}

/// What the fetching of one partition has seen of its end.
#[derive(Default)]
pub(super) struct EndWatch {
    reached_at: Option<Instant>,
    is_at_end: bool,
}

impl EndWatch {
    /// Notes the store's answer to a fetch that began at `asked_at`, and whether it has more.
    pub fn on_answer(&mut self, asked_at: Instant, now: Instant, has_more: bool) -> Window {
        // A store keeps a fetch waiting until it has something, so there was nothing meanwhile.
        let waited = if self.is_at_end { (now - asked_at).min(ANSWER_TIME_MAX) } else { Duration::ZERO };
        let earliest = self.reached_at.map(|at| at + waited);
        // An answer may have lain unread for any time, as while the process was paused.
        let answered_at = now.min(asked_at + ANSWER_TIME_MAX);
        *self = EndWatch { reached_at: if has_more { earliest } else { Some(answered_at) }, is_at_end: !has_more };
        Window { earliest, latest: now }
    }
}

impl Window {
    /// The greatest age that one of its messages can have.
    pub fn age_max(self, now: Instant) -> Duration {
        self.earliest.map_or(Duration::MAX, |at| now - at)
    }

    /// The age of one of its messages, given the age that its timestamp claims. With neither bound it is [`Duration::MAX`].
    pub fn age(self, now: Instant, claimed: Option<Duration>) -> Duration {
        let most = self.age_max(now);
        claimed.unwrap_or(most).min(most).max(now - self.latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The ages, at the last answer, of messages that claim to be new, half a minute old and years old.
    fn ages_ms(answers: &[(u32, u32, bool)]) -> [u128; 3] {
        let (start, mut watch) = (Instant::now(), EndWatch::default());
        let windows =
            answers.iter().map(|&(asked, at, has_more)| watch.on_answer(start + MS * asked, start + MS * at, has_more));
        let window = *Vec::from_iter(windows).last().unwrap();
        [0, 30_000, u32::MAX].map(|claimed_ms| window.age(window.latest, Some(MS * claimed_ms)).as_millis())
    }

    #[test]
    fn a_message_that_is_fetched_as_it_comes_is_new_whatever_it_claims() {
        assert_eq!(ages_ms(&[(0, 500, false), (502, 900, false)]), [0, 2, 2]);
    }

    #[test]
    fn a_backlog_is_no_older_than_the_last_time_that_there_was_none() {
        assert_eq!(ages_ms(&[(0, 500, false), (500, 1000, true), (60_990, 61_000, true)]), [0, 30_000, 60_000]);
    }

    #[test]
    fn an_answer_that_is_found_after_a_pause_says_nothing_of_that_pause() {
        assert_eq!(ages_ms(&[(0, 41_000, false), (41_000, 41_000, false)]), [0, 30_000, 40_000]);
    }

    #[test]
    fn a_store_that_was_away_may_have_had_messages_all_the_while() {
        assert_eq!(ages_ms(&[(0, 500, false), (500, 41_500, false)]), [0, 30_000, 40_000]);
    }
}
