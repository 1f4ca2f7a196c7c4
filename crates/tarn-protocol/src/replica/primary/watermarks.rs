//! A watermark never overtakes a record. A task reports a step's watermark only once that step is final, and final
//! steps have consumed every frame up to it.
//!
//! No takeover undoes either. A rollback may, but then it also undoes every step that heard of the watermark, since
//! those have later ticks. Only a ledger that loses steps can part the two. So after a rollback each consumer says what
//! its log relied on, and a task whose own log never promised that much stops the job (rule 12). Only the highest
//! watermark matters, since no stage's goes back. If that was heard while the task was idle, it promised nothing.

use crate::cut::Promised;
use crate::{Tick, Watermark};
use std::collections::VecDeque;

/// While a consumer is stuck, later watermarks share the last place.
const PENDING_MAX: usize = 1024;

/// One task's output watermarks.
#[derive(Default)]
pub(super) struct Promises {
    reported: Watermark,
    /// Only a step says that a task has woken, so one that can take none does not count as idle meanwhile.
    pub may_have_woken: bool,
    pub promised: Promised,
    /// A replay passes over partitions that were idle then, and may have woken since. So its watermarks are not reported.
    is_live: bool,
    /// The later ones, each with the length of the log with its step in it.
    pending: VecDeque<(u64, Watermark)>,
}

impl Promises {
    pub fn new(promised: Promised) -> Promises {
        Promises { promised, ..Promises::default() }
    }

    pub fn to_report(&self) -> Watermark {
        Watermark { is_idle: self.reported.is_idle && !self.may_have_woken, ..self.reported }
    }

    /// Takes the watermark that a step with this tick has left.
    pub fn note_step(&mut self, tick: Tick, watermark: Watermark) {
        let Promised { highest_us, idle_until } = &mut self.promised;
        *highest_us = watermark.time_us.max(*highest_us);
        if watermark.is_idle {
            *idle_until = Some(Tick::MAX);
        } else if *idle_until == Some(Tick::MAX) {
            *idle_until = Some(tick);
        }
    }

    /// A seal has no tick and wakes nothing. But after an upgrade it is the first to promise the watermark that was inherited.
    pub fn note_seal(&mut self, watermark: Watermark) {
        self.promised.highest_us = watermark.time_us.max(self.promised.highest_us);
    }

    /// Takes the watermark that may be reported for all that was replayed. Its input may have woken while it was down.
    pub fn go_live(&mut self, log_end: u64, watermark: Watermark) {
        self.is_live = true;
        self.push(log_end, Watermark { is_idle: false, ..watermark });
    }

    pub fn push(&mut self, log_end: u64, watermark: Watermark) {
        let last = self.pending.back().map_or(self.reported, |(_, last)| *last);
        if watermark == last || !self.is_live {
            return;
        }
        if last.is_idle && !watermark.is_idle {
            self.wake();
        }
        self.pending.truncate(PENDING_MAX - 1);
        self.pending.push_back((log_end, watermark));
    }

    /// Takes back every word that the task is idle. To be waited for is always safe, so this need not queue.
    fn wake(&mut self) {
        self.reported.is_idle = false;
        self.pending.iter_mut().for_each(|(_, earlier)| earlier.is_idle = false);
    }

    /// Takes how many steps are final, and a way to find how many have had all their frames consumed.
    pub fn settle(&mut self, final_end: u64, consumed_end: impl FnOnce() -> u64) {
        if self.pending.front().is_some_and(|(log_end, _)| *log_end <= final_end) {
            let end = final_end.min(consumed_end());
            while let Some((_, watermark)) = self.pending.pop_front_if(|(log_end, _)| *log_end <= end) {
                self.reported = watermark;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Reliance;

    #[test]
    fn consumers_may_go_beyond_a_task_only_by_what_they_heard_before_it_had_woken() {
        let (mut promises, tick) = (Promises::default(), |beat| Tick { beat, ..Tick::ZERO });
        let covers = |promises: &Promises, time_us, beat| {
            promises.promised.covers(Reliance { time_us, as_of: Some(tick(beat)) })
        };
        promises.note_step(tick(1), Watermark::at(10));
        assert!(covers(&promises, 10, 9) && !covers(&promises, 11, 9));
        promises.note_step(tick(2), Watermark { is_idle: true, ..Watermark::at(10) });
        assert!(covers(&promises, 99, 9));
        [5, 7].into_iter().for_each(|beat| promises.note_step(tick(beat), Watermark::at(20)));
        assert!(covers(&promises, 99, 4) && covers(&promises, 20, 5) && !covers(&promises, 21, 5));
    }

    #[test]
    fn what_a_replay_has_reached_is_reported_only_as_far_as_the_live_task_vouches_for_it() {
        let mut promises = Promises::default();
        promises.push(1, Watermark { is_idle: true, ..Watermark::at(30) });
        promises.settle(1, || 1);
        assert_eq!(promises.to_report(), Watermark::default());
        promises.go_live(2, Watermark { is_idle: true, ..Watermark::at(10) });
        promises.settle(2, || 2);
        assert_eq!(promises.to_report(), Watermark::at(10));
    }

    #[test]
    fn a_task_that_has_woken_is_waited_for_before_its_step_is_final() {
        let mut promises = Promises::default();
        promises.go_live(0, Watermark::default());
        promises.push(1, Watermark { is_idle: true, ..Watermark::at(10) });
        promises.settle(1, || 1);
        assert!(promises.reported.is_idle);
        promises.push(2, Watermark::at(20));
        promises.settle(1, || 2);
        assert_eq!(promises.reported, Watermark::at(10));
    }
}
