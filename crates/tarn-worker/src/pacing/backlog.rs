//! Tells a lasting backlog from a burst, or from catching up after a fault. Only in the first may threads [nap](tarn_runtime::naps).

use super::step_budget::ROUND_TIME;
use std::time::{Duration, Instant};

/// By then records wait for so long that a nap adds little.
const LASTING: Duration = Duration::from_millis(500);
/// A worker that is pushed back for a moment still has its backlog.
const LULL_MAX: Duration = ROUND_TIME.saturating_mul(2);

#[derive(Default)]
pub(super) struct Backlog {
    /// When its first round began, and its latest.
    rounds: Option<(Instant, Instant)>,
}

impl Backlog {
    /// Notes a round that `started` then, and gives whether it has left a lasting backlog.
    pub fn note_round(&mut self, started: Instant, is_busy: bool, is_recovering: bool) -> bool {
        self.rounds.take_if(|(_, latest)| is_recovering || started.duration_since(*latest) > LULL_MAX);
        if !is_busy {
            return false;
        }
        let (first, latest) = self.rounds.get_or_insert((started, started));
        *latest = started;
        started.duration_since(*first) >= LASTING
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When, in milliseconds, rounds of ten leave a lasting backlog.
    fn lasting_at(is_busy: impl Fn(u64) -> bool, is_recovering: impl Fn(u64) -> bool) -> Vec<u64> {
        let (start, mut backlog) = (Instant::now(), Backlog::default());
        let note = |ms: &u64| backlog.note_round(start + Duration::from_millis(*ms), is_busy(*ms), is_recovering(*ms));
        (0..1000).step_by(10).filter(note).collect()
    }

    #[test]
    fn a_backlog_lasts_through_a_short_lull_but_not_through_a_long_one_or_a_fault() {
        assert_eq!(lasting_at(|ms| ms < 540 && ms != 300 && ms != 520, |_| false), [500, 510, 530]);
        assert!(lasting_at(|ms| ms % 500 < 400, |_| false).is_empty());
        assert_eq!(lasting_at(|_| true, |ms| ms == 480), [980, 990]);
    }
}
