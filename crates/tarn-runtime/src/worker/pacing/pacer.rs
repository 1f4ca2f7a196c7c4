//! When a worker with many links or many primaries steps, and when it writes.
//!
//! Its costs are for each step and each packet, so it does both only once in a *period* that grows with its size. A
//! frame may leave only when the standbys have answered for its step. So the write waits for those answers, and they
//! and the ticks wait for no period at all: otherwise each of the four would add half a period to every hop.

use std::time::{Duration, Instant};

/// A period has one flush interval for each so many links, or so many primaries, whichever gives more.
const LINKS_PER_FLUSH_INTERVAL: usize = 5;
const PRIMARIES_PER_FLUSH_INTERVAL: usize = 12;
/// Every round looks at every role, so rounds are a flush interval apart for each so many primaries.
const PRIMARIES_PER_ROUND_INTERVAL: usize = 48;
/// A worker whose period would be shorter than this many flush intervals steps and writes in every round.
const FLUSH_INTERVALS_MIN: u32 = 4;

pub(crate) struct Pacer {
    pub period: Duration,
    /// The least time between rounds that have no backlog.
    pub pace: Duration,
    steps_from: Instant,
    writes_from: Instant,
    /// Whether it has stepped since it last wrote to all links.
    has_stepped: bool,
}

impl Pacer {
    pub fn new(now: Instant) -> Pacer {
        Pacer { period: Duration::ZERO, pace: Duration::ZERO, steps_from: now, writes_from: now, has_stepped: false }
    }

    pub fn resize(&mut self, links: usize, primaries: usize, flush_interval: Duration, longest: Duration) {
        let intervals = (links / LINKS_PER_FLUSH_INTERVAL).max(primaries / PRIMARIES_PER_FLUSH_INTERVAL);
        let period = (flush_interval * intervals as u32).min(longest);
        self.period = if period < flush_interval * FLUSH_INTERVALS_MIN { Duration::ZERO } else { period };
        self.pace = (flush_interval * (primaries / PRIMARIES_PER_ROUND_INTERVAL) as u32).min(self.period / 4);
    }

    pub fn has_period(&self) -> bool {
        !self.period.is_zero()
    }

    pub fn may_step(&self, now: Instant) -> bool {
        now >= self.steps_from
    }

    /// Notes a round with steps. In a backlog, the next follow at once.
    pub fn on_stepped(&mut self, started: Instant, has_backlog: bool) {
        self.steps_from = if has_backlog { started } else { started + self.period };
        // A write that a slow standby has put off is not put off again.
        if !std::mem::replace(&mut self.has_stepped, true) {
            self.writes_from = started + self.period * 3 / 4;
        }
    }

    /// Whether this round should write to all links, and not only to those that have something urgent.
    pub fn take_turn_to_write(&mut self, now: Instant, awaits_standbys: bool) -> bool {
        let is_due = now >= self.writes_from || self.has_stepped && !awaits_standbys;
        if is_due {
            (self.writes_from, self.has_stepped) = (now + self.period, false);
        }
        is_due
    }

    /// How long until something that is being put off is due.
    pub fn patience(&self, started: Instant, has_unwritten: bool) -> Duration {
        let steps = Some(self.steps_from).filter(|from| *from > started);
        let due = steps.into_iter().chain(has_unwritten.then_some(self.writes_from)).min();
        due.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn with_links(links: usize) -> (Pacer, Instant) {
        let now = Instant::now();
        let mut pacer = Pacer::new(now);
        pacer.resize(links, 6, 2 * MS, 31 * MS);
        (pacer, now)
    }

    #[test]
    fn a_small_worker_steps_and_writes_in_every_round() {
        let (mut pacer, now) = with_links(15);
        pacer.on_stepped(now, false);
        assert!(pacer.may_step(now) && pacer.take_turn_to_write(now, true));
    }

    #[test]
    fn a_large_worker_writes_once_its_standbys_have_answered_and_then_waits_for_its_next_step() {
        let (mut pacer, now) = with_links(50);
        pacer.on_stepped(now, false);
        assert!(!pacer.take_turn_to_write(now + 2 * MS, true));
        assert!(pacer.take_turn_to_write(now + 4 * MS, false));
        assert!(!pacer.take_turn_to_write(now + 6 * MS, false));
        assert_eq!([19, 20].map(|ms| pacer.may_step(now + ms * MS)), [false, true]);
    }

    #[test]
    fn a_silent_standby_holds_up_no_other_tasks_frames_for_a_whole_period() {
        let (mut pacer, now) = with_links(50);
        pacer.on_stepped(now, true);
        pacer.on_stepped(now + 10 * MS, true);
        assert!(pacer.take_turn_to_write(now + 15 * MS, true));
    }
}
