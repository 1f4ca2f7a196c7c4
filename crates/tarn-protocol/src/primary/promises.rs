//! A watermark never overtakes a record. A task reports a step's watermark only once that step is final, and final
//! steps have consumed every frame up to it.
//!
//! No takeover undoes either. A rollback may, but then it also undoes every step that heard of the watermark, since
//! those have later ticks. Only a ledger that loses steps can part the two. So after a rollback each consumer says what
//! its log relied on, and a task whose own log never promised that much stops the job (rule 12).

use crate::Watermark;
use std::collections::VecDeque;

/// While a consumer is stuck, later watermarks share the last place.
const PENDING_MAX: usize = 1024;

/// One task's output watermarks.
#[derive(Default)]
pub(super) struct Promises {
    pub reported: Watermark,
    /// The highest ever. Once the task has been idle, its consumers may have gone on to any time.
    pub highest_us: u64,
    /// The later ones, each with the length of the log with its step in it.
    pending: VecDeque<(u64, Watermark)>,
}

impl Promises {
    pub fn new(highest_us: u64) -> Promises {
        Promises { highest_us, ..Promises::default() }
    }

    pub fn push(&mut self, log_end: u64, watermark: Watermark) {
        self.highest_us = if watermark.is_idle { u64::MAX } else { self.highest_us.max(watermark.time_us) };
        let last = self.pending.back().map_or(self.reported, |(_, last)| *last);
        if watermark == last {
            return;
        }
        if last.is_idle && !watermark.is_idle {
            self.wake();
        }
        self.pending.truncate(PENDING_MAX - 1);
        self.pending.push_back((log_end, watermark));
    }

    /// Takes back every word that the task is idle. To be waited for is always safe, so this need not queue.
    pub fn wake(&mut self) {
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

    #[test]
    fn a_task_that_has_woken_is_waited_for_before_its_step_is_final() {
        let mut promises = Promises::default();
        promises.push(1, Watermark { is_idle: true, ..Watermark::at(10) });
        promises.settle(1, || 1);
        assert!(promises.reported.is_idle);
        promises.push(2, Watermark::at(20));
        promises.settle(1, || 2);
        assert_eq!(promises.reported, Watermark::at(10));
    }
}
