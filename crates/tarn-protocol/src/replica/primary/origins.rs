//! How old a primary's input is, wherever it waits. See [`Lag`].

use super::Primary;
use crate::driver::StepResult;
use crate::replica::Cx;
use crate::{Lag, Stamp};
use std::collections::VecDeque;
use std::time::Duration;

pub(super) struct Origins {
    /// When it was appointed.
    began: Stamp,
    /// The job's oldest input then. It stands for the origins that were lost with its predecessor.
    pub inherited: Stamp,
    /// When each step that may have calls unanswered was taken, and the origin of its input.
    asking: VecDeque<(Stamp, Stamp)>,
}

impl Origins {
    pub fn new(cx: &Cx) -> Origins {
        Origins { began: cx.stamp(), inherited: cx.shared.lag.oldest.min(cx.stamp()), asking: VecDeque::new() }
    }

    /// The origin of a live step's output, given that of its frames. What only a timer caused is new.
    pub fn of_step(&mut self, now: Stamp, of_frames: Stamp, made: &StepResult) -> Stamp {
        let of_input = of_frames.min(self.of_messages(now, made.message_age)).min(now);
        let of_answers = self.of_call(now, made.answer_age);
        self.asking.push_back((now, of_input));
        of_input.min(of_answers)
    }

    /// A message that was there before the job knew of it has waited only since then, whatever its timestamp says.
    fn of_messages(&self, now: Stamp, age: Option<Duration>) -> Stamp {
        age.map_or(Stamp::NONE, |age| now.earlier_by(age).max(self.inherited))
    }

    fn of_call(&self, now: Stamp, age: Option<Duration>) -> Stamp {
        let Some(asked) = age.map(|age| now.earlier_by(age)) else { return Stamp::NONE };
        let step = self.asking.get(self.steps_before(asked));
        step.map_or(asked, |(_, origin)| asked.min(*origin)).max(self.inherited)
    }

    fn steps_before(&self, asked: Stamp) -> usize {
        self.asking.partition_point(|(taken, _)| *taken <= asked).saturating_sub(1)
    }
}

impl Primary {
    /// It takes time in proportion to the frames that wait.
    pub fn measure_lag(&mut self, cx: &mut Cx) -> Lag {
        if self.origins.began == Stamp::NONE {
            // It was appointed before its worker had heard a tick.
            self.origins = Origins::new(cx);
        }
        let now = cx.stamp();
        let guessed = self.inputs.arrivals.guess_origin_of_next(usize::MAX, self.origins.inherited);
        let lag = |oldest, queued_since: Stamp| {
            let queued_ms = queued_since.age_at(now).unwrap_or_default().as_millis().try_into().unwrap_or(u32::MAX);
            Lag { oldest, guessed, queued_ms }
        };
        if !self.is_live() {
            return lag(self.origins.inherited, self.origins.began);
        }
        let (origins, waits) = (&mut self.origins, cx.driver.waits(self.role));
        let answered = waits.call.map_or(origins.asking.len(), |age| origins.steps_before(now.earlier_by(age)));
        origins.asking.drain(..answered);
        let unread = origins.of_messages(now, waits.unread);
        let elsewhere = [
            origins.of_messages(now, waits.paused),
            self.inputs.arrivals.oldest_origin(),
            origins.of_call(now, waits.call),
            self.outputs.oldest_unsent(),
            self.sink.as_ref().map_or(Stamp::NONE, |sink| sink.oldest_uncommitted()),
        ];
        lag(elsewhere.into_iter().fold(unread, Stamp::min), unread.min(self.inputs.arrivals.first_arrival()))
    }

    /// The origin of the input that a live step would take first.
    pub fn next_origin(&self, cx: &mut Cx) -> Stamp {
        match self.inputs.arrivals.first() {
            Some(frame) => frame.origin,
            None if cx.shared.topology.input_count(self.role.task) > 0 => Stamp::NONE,
            None => self.origins.of_messages(cx.stamp(), cx.driver.waits(self.role).unread),
        }
    }
}
