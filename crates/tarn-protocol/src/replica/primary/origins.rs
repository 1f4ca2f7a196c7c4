//! How old a primary's input is, wherever it waits. See [`Lag`].

use super::Primary;
use crate::driver::{StepResult, Waits};
use crate::replica::Cx;
use crate::{Lag, Stamp};
use std::collections::VecDeque;
use std::time::Duration;

pub(super) struct Origins {
    /// When it was appointed.
    began: Stamp,
    /// Whether the job's lag was unknown then.
    was_unsure: bool,
    /// By which tasks take turns and workers are judged. To these, nothing is older than the job's last start.
    measured: Dates,
    /// For people, who must also be told how long input had waited before that.
    shown: Dates,
}

struct Dates {
    /// The job's oldest input when the primary was appointed. It stands for the origins that were lost with its predecessor.
    inherited: Stamp,
    /// When each step that may have calls unanswered was taken, and the origin of its input.
    asking: VecDeque<(Stamp, Stamp)>,
}

impl Origins {
    pub fn new(cx: &Cx) -> Origins {
        let (began, job) = (cx.stamp(), cx.shared.lag);
        let dates = |oldest: Stamp| Dates { inherited: oldest.min(began), asking: VecDeque::new() };
        Origins { began, was_unsure: job.is_unsure, measured: dates(job.oldest), shown: dates(job.shown()) }
    }

    /// The origin of a replayed step's output, and the one to show.
    pub fn inherited(&self) -> [Stamp; 2] {
        [self.measured.inherited, self.shown.inherited]
    }

    /// The same for a live step, given those of its frames.
    pub fn of_step(&mut self, now: Stamp, [measured, shown]: [Stamp; 2], made: &StepResult) -> [Stamp; 2] {
        [self.measured.of_step(now, measured, made), self.shown.of_step(now, shown, made)]
    }
}

impl Dates {
    /// What only a timer caused is new.
    fn of_step(&mut self, now: Stamp, of_frames: Stamp, made: &StepResult) -> Stamp {
        let of_input = of_frames.min(self.of_messages(now, made.message_age)).min(now);
        let of_answers = self.of_call(now, made.answer_age);
        self.asking.push_back((now, of_input));
        of_input.min(of_answers)
    }

    /// The origin of the oldest message that is unread or in a lookup.
    fn of_waits(&mut self, now: Stamp, waits: Waits) -> Stamp {
        let answered = waits.call.map_or(self.asking.len(), |age| self.steps_before(now.earlier_by(age)));
        self.asking.drain(..answered);
        self.of_messages(now, waits.unread.max(waits.paused)).min(self.of_call(now, waits.call))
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
        let (now, [of_frames, shown_of_frames]) = (cx.stamp(), self.origins_of_frames(usize::MAX));
        let lag = |oldest: Stamp, shown: Stamp, queued_since: Stamp, is_unsure| {
            let queued_ms = queued_since.age_at(now).unwrap_or_default().as_millis().try_into().unwrap_or(u32::MAX);
            Lag { oldest, guessed: Some(shown.min(shown_of_frames)).filter(|it| *it < oldest), is_unsure, queued_ms }
        };
        let [inherited, remembered] = self.origins.inherited();
        if !self.is_live() {
            return lag(inherited, remembered, self.origins.began, self.origins.was_unsure);
        }
        let (Origins { measured, shown, .. }, waits) = (&mut self.origins, cx.driver.waits(self.role));
        let [at_sink, shown_at_sink] = self.sink.as_ref().map(|sink| sink.oldest_uncommitted()).unwrap_or_default();
        let oldest = measured.of_waits(now, waits).min(of_frames).min(self.outputs.oldest_unsent()).min(at_sink);
        // What it has not seen may be as old as any input, and its successor must be told so too.
        let unseen = if waits.is_unsure { remembered } else { Stamp::NONE };
        let queued_since = measured.of_messages(now, waits.unread).min(self.inputs.arrivals.first_arrival());
        lag(oldest, shown.of_waits(now, waits).min(shown_at_sink).min(unseen), queued_since, waits.is_unsure)
    }

    /// The earliest origin among the next `count` frames that a live step would take, and the one to show.
    pub(super) fn origins_of_frames(&self, count: usize) -> [Stamp; 2] {
        let origin = self.inputs.arrivals.origin_of_next(count);
        let guessed = self.inputs.arrivals.guess_origin_of_next(count, self.origins.shown.inherited);
        [origin, origin.min(guessed.unwrap_or_default())]
    }

    /// The origin of the input that a live step would take first.
    pub fn next_origin(&self, cx: &mut Cx) -> Stamp {
        match self.inputs.arrivals.first() {
            Some(frame) => frame.origin,
            None if cx.shared.topology.input_count(self.role.task) > 0 => Stamp::NONE,
            None => self.origins.measured.of_messages(cx.stamp(), cx.driver.waits(self.role).unread),
        }
    }
}
