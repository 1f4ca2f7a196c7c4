//! Holds a source's watermark back for as long as an idle partition may have woken unnoticed.
//!
//! A partition stays idle for [a while](LEASE) after its store was last asked, and any task may have such a partition.
//! So in a job with `idle_after`, later tasks are told each source's watermark only once that while has passed.

use super::idleness::LEASE;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tarn_protocol::{Backlog, Watermark};

/// With time for this worker to hear of a tick that the idle partition's has reported.
const DELAY: Duration = LEASE.saturating_add(Duration::from_millis(250));
/// Watermarks within this time are released together, since each release may cost a step.
const GRAIN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct WatermarkDelay {
    released: Watermark,
    /// Each with the time of its release.
    held: VecDeque<(Instant, Watermark)>,
    /// When the step at hand began to look at the task's own partitions. It releases nothing that was due only later.
    pub looked_at: Option<Instant>,
}

impl WatermarkDelay {
    /// For a task whose replay has come so far. That is released by its first step, which waits for every partition again.
    pub fn starting_at(replayed: Watermark) -> WatermarkDelay {
        WatermarkDelay { held: [(Instant::now(), replayed)].into(), ..WatermarkDelay::default() }
    }

    /// Takes the watermark after a step.
    pub fn note(&mut self, watermark: Watermark, now: Instant) {
        let looked_at = self.looked_at.take().unwrap_or(now);
        while let Some((_, due)) = self.held.pop_front_if(|(at, _)| *at <= looked_at) {
            self.released = due;
        }
        let last = self.held.back().map_or(self.released, |(_, last)| *last);
        match self.held.back_mut() {
            _ if (last.time_us, last.is_idle) == (watermark.time_us, watermark.is_idle) => {}
            Some((at, last)) if *at >= now + DELAY => {
                let is_behind = last.backlog.is_behind || watermark.backlog.is_behind;
                *last = Watermark { backlog: Backlog { is_behind, ..watermark.backlog }, ..watermark };
            }
            _ => self.held.push_back((now + DELAY + GRAIN, watermark)),
        }
    }

    pub fn wants_step(&self, now: Instant) -> bool {
        self.held.front().is_some_and(|(at, _)| *at <= now)
    }

    /// What later tasks are told in place of `actual`. Whatever holds them back counts at once.
    ///
    /// A merge goes on until the watermark of its backlog is out, or else what that releases would come after later records.
    pub fn apply(&self, actual: Watermark) -> Watermark {
        let lowest = self.held.iter().fold(self.released.lower(actual), |lowest, (_, it)| lowest.lower(*it));
        let own = actual.backlog;
        let backlog = match self.held.iter().rfind(|(_, it)| it.backlog.is_behind) {
            Some(_) if own.is_under_way() => {
                Backlog { unread_us: own.unread_us.min(Backlog::DELAYED_US), is_behind: true, ..own }
            }
            Some((_, behind)) => Backlog { unread_us: Backlog::DELAYED_US, ..behind.backlog },
            None => own,
        };
        Watermark { time_us: lowest.time_us, is_idle: lowest.is_idle, backlog, ..actual }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_does_not_pass_a_partition_that_has_not_been_asked_since() {
        let mut delay = WatermarkDelay::starting_at(Watermark::at(100));
        assert!(delay.apply(Watermark::at(100)).time_us == 0 && delay.wants_step(Instant::now()));
        delay.note(Watermark::at(40), Instant::now());
        assert_eq!(delay.apply(Watermark::at(40)).time_us, 40);
    }

    #[test]
    fn a_busy_partition_does_not_pass_what_an_idle_one_has_had_since_its_last_answer() {
        let (mut delay, start) = (WatermarkDelay::default(), Instant::now());
        for now_ms in 0..5000 {
            delay.note(Watermark::at(now_ms), start + Duration::from_millis(now_ms));
            let behind_ms = now_ms - delay.apply(Watermark::at(now_ms)).time_us;
            assert!((now_ms.min(1750)..=1850).contains(&behind_ms), "{behind_ms} ms at {now_ms}");
        }
        assert_eq!(delay.apply(Watermark::at(7)).time_us, 7);
        let later = start + Duration::from_secs(7);
        assert!(delay.wants_step(later));
        delay.note(Watermark::at(4999), later);
        assert!(delay.apply(Watermark::at(4999)).time_us == 4999 && !delay.wants_step(later + 2 * DELAY));
    }

    #[test]
    fn a_source_leaves_a_merge_only_once_the_watermark_of_its_backlog_is_out() {
        let (mut delay, start) = (WatermarkDelay::default(), Instant::now());
        let read_all = Backlog { unread_us: Backlog::ALL_READ_US, is_behind: true, ..Backlog::default() };
        delay.note(Watermark { backlog: read_all, ..Watermark::at(100) }, start);
        delay.note(Watermark::at(101), start);
        delay.note(Watermark::at(102), start + DELAY);
        assert_eq!(delay.apply(Watermark::at(102)).backlog, Backlog { unread_us: Backlog::DELAYED_US, ..read_all });
        delay.note(Watermark::at(103), start + DELAY + GRAIN);
        assert_eq!(delay.apply(Watermark::at(103)), Watermark::at(101));
    }
}
