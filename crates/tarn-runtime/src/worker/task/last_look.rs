//! Whether what a source last saw of its partitions still shows that they are idle.

use std::time::{Duration, Instant};

/// On a worker that is merely busy, turns come more often than this.
const TURN_INTERVAL_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct LastLook(Option<Instant>);

impl LastLook {
    pub fn at(now: Instant) -> LastLook {
        LastLook(Some(now))
    }

    /// Age alone does not end it, since a quiet task is seldom polled.
    pub fn still_counts(&mut self, is_held: bool, has_turn: bool) -> bool {
        self.0.take_if(|at| is_held || !has_turn && at.elapsed() >= TURN_INTERVAL_MAX);
        self.0.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_ends_for_good_once_its_task_is_held_or_has_long_had_no_turn() {
        let (old, fresh) = (Instant::now() - TURN_INTERVAL_MAX, Instant::now() + Duration::from_hours(1));
        for (at, is_held, has_turn, counts) in [
            (old, false, true, true),
            (fresh, false, false, true),
            (old, false, false, false),
            (fresh, true, true, false),
        ] {
            let mut look = LastLook::at(at);
            assert_eq!([look.still_counts(is_held, has_turn), look.still_counts(false, true)], [counts; 2]);
        }
    }
}
