//! A few committed messages, for the console. Steps [pick](tarn_plan::program::picks) them, so it needs no reader of its own for
//! each kind of store, and they wait here until that store has confirmed them.

use bytes::Bytes;
use std::collections::VecDeque;
use tarn_plan::program::picks::Pick;
use tarn_protocol::{Role, TaskId};

/// How many of each kind all of a job's workers send together, for each of their readings.
const SENT_BY_JOB: usize = 16;
/// While the store is away, no more steps' picks than this are kept.
const UNCONFIRMED_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Samples {
    /// Oldest first.
    unconfirmed: VecDeque<Step>,
    /// Messages, and apart from them dead letters, which would otherwise be lost among those.
    confirmed: [VecDeque<(TaskId, Pick)>; 2],
}

struct Step {
    sink: Role,
    /// The count of frames at which its output is committed. Until the store has been given that, it is known by the address of
    /// its last byte, which nothing else can have while this is held.
    count: Result<u64, Bytes>,
    picks: Vec<Pick>,
}

impl Samples {
    /// Takes the picks from a step's `output`.
    pub fn made(&mut self, sink: Role, output: &Bytes, picks: Vec<Pick>) {
        if self.unconfirmed.len() < UNCONFIRMED_MAX {
            self.unconfirmed.push_back(Step { sink, count: Err(output.slice(output.len() - 1..)), picks });
        }
    }

    /// The store is being given `frames`, and will then have `count`.
    pub fn given(&mut self, sink: Role, frames: &[Bytes], count: u64) {
        let mut is_given = false;
        // Frames are given in order, so one that has been read back from a disk goes with the next.
        for step in self.unconfirmed.iter_mut().rev().filter(|step| step.sink == sink) {
            let Err(last) = &step.count else { break };
            is_given = is_given || frames.iter().any(|frame| frame.as_ptr_range().contains(&last.as_ptr()));
            if is_given {
                step.count = Ok(count);
            }
        }
    }

    /// The store has confirmed this many frames.
    pub fn confirm(&mut self, sink: Role, count: u64) {
        self.unconfirmed.retain_mut(|step| {
            let is_confirmed = step.sink == sink && step.count.as_ref().is_ok_and(|own| *own <= count);
            for pick in step.picks.extract_if(.., |_| is_confirmed) {
                let of_kind = &mut self.confirmed[usize::from(pick.is_dead_letter)];
                of_kind.drain(..of_kind.len().saturating_sub(SENT_BY_JOB - 1));
                of_kind.push_back((sink.task, pick));
            }
            !is_confirmed
        });
    }

    /// This worker's share for one reading, oldest first. It forgets what the sinks that it no longer `runs` had left to commit.
    pub fn take(&mut self, workers: usize, runs: impl Fn(&Role) -> bool) -> Vec<(TaskId, Pick)> {
        self.unconfirmed.retain(|step| runs(&step.sink));
        let workers = workers.max(1);
        let share = (SENT_BY_JOB + rand::random_range(0..workers)) / workers;
        self.confirmed.iter_mut().flat_map(|of_kind| of_kind.drain(..share.min(of_kind.len()))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_plan::program::picks::Start;
    use tarn_protocol::Epoch;

    #[test]
    fn nothing_is_shown_before_the_store_has_confirmed_it() {
        let (mut samples, sink) = (Samples::default(), Role { task: TaskId(0), since: Epoch(1) });
        let frames = [0, 1].map(|_| Bytes::from(b"the same bytes".to_vec()));
        for (stream, frame) in (0..).zip(&frames) {
            let pick = Pick { stream, is_dead_letter: false, stored_key: None, key: None, value: Start::of(frame) };
            samples.made(sink, frame, vec![pick]);
        }
        let mut shown_after = |frames: &[Bytes], given, confirmed| {
            samples.given(sink, frames, given);
            samples.confirm(sink, confirmed);
            Vec::from_iter(samples.take(1, |_| true).into_iter().map(|(_, pick)| pick.stream))
        };
        assert!(shown_after(&frames[..1], 1, 0).is_empty());
        assert_eq!(shown_after(&[], 1, 1), [0]);
        assert_eq!(shown_after(&frames[1..], 2, 2), [1]);
    }
}
