//! Which of a worker's primaries may step in a round.
//!
//! Usually all do. But with equal turns, a task that has been taken over gets only the time that the others leave, and
//! its backlog may grow while theirs stay empty. So while one has much older input than the rest, they wait for it.
//! And a round that has run out of time leaves its other tasks to the next, which starts with them.

use crate::replica::Cx;
use crate::replica::primary::Primary;
use crate::{Config, TaskId, Tick, Time};
use std::collections::{BTreeMap, VecDeque};

/// Sixteen silences' worth. Frames that are older still count as equally old.
const TICKS_KEPT: usize = 128;

#[derive(Default)]
pub(super) struct Turns {
    /// The highest tick that had been heard at each sweep. It tells the age of a frame, whoever has held it meanwhile.
    ticks: VecDeque<(Tick, Time)>,
    /// The tasks that stepped at their last turn, and were left with old input.
    behind: BTreeMap<TaskId, Input>,
    /// Since when each task has been waiting for one of those.
    waiting: BTreeMap<TaskId, Time>,
    /// The first task for which this round had no time.
    next_first: Option<TaskId>,
}

/// A task's oldest input.
#[derive(Clone, Copy)]
struct Input {
    age: Time,
    is_of_source: bool,
}

impl Turns {
    pub fn note_tick(&mut self, now: Time, heard: Tick) {
        if self.ticks.len() == TICKS_KEPT {
            self.ticks.pop_front();
        }
        self.ticks.push_back((heard, now));
    }

    pub fn forget_tasks(&mut self) {
        self.behind.clear();
        self.waiting.clear();
    }

    /// Puts the tasks, which are given in ascending order, in the order of this round.
    pub fn start_round(&mut self, tasks: impl Iterator<Item = TaskId>) -> Vec<TaskId> {
        let mut tasks: Vec<TaskId> = tasks.collect();
        let start = self.next_first.take().map_or(0, |first| tasks.partition_point(|task| *task < first));
        tasks.rotate_left(start);
        tasks
    }

    /// Polls a primary, which steps only if it is its turn. Returns whether another round would find work at once.
    pub fn poll(&mut self, primary: &mut Primary, cx: &mut Cx) -> Result<bool, String> {
        let task = primary.role.task;
        if !cx.driver.has_time() {
            self.next_first.get_or_insert(task);
            return primary.poll(cx, false).map(|_| true);
        }
        if !cx.driver.is_step_time() {
            return primary.poll(cx, true);
        }
        // All output waits for a replay, so a replay waits for nobody.
        let oldest = (!self.behind.is_empty() && primary.is_live()).then(|| self.oldest_input(primary, cx));
        if oldest.is_some_and(|input| self.must_wait(cx.now, cx.config(), task, input)) {
            return primary.poll(cx, false).map(|_| true);
        }
        self.waiting.remove(&task);
        self.behind.remove(&task);
        let (before, has_more) = (primary.offset(), primary.poll(cx, true)?);
        if primary.offset() > before {
            let input = self.oldest_input(primary, cx);
            self.behind.extend((input.age > margin(cx.config())).then_some((task, input)));
        }
        Ok(has_more)
    }

    fn oldest_input(&self, primary: &Primary, cx: &mut Cx) -> Input {
        let is_of_source = cx.shared.topology.input_count(primary.role.task) == 0;
        let age = match is_of_source {
            true => cx.driver.unread_age(primary.role),
            false => primary.oldest_frame().map(|tick| self.age_of(cx.now, tick)),
        };
        Input { age: age.unwrap_or_default(), is_of_source }
    }

    fn age_of(&self, now: Time, tick: Tick) -> Time {
        let first_later = self.ticks.get(self.ticks.partition_point(|(heard, _)| *heard <= tick));
        first_later.map_or(Time::ZERO, |(_, heard_at)| now.saturating_sub(*heard_at))
    }

    /// Only sources wait for a source: a frame's records were read before those that are unread, however new the frame.
    /// And no task waits longer than a sweep, since its timers and answers have no age, and a backlog may last for hours.
    fn must_wait(&mut self, now: Time, config: &Config, task: TaskId, own: Input) -> bool {
        let comes_first = |(other, its): (&TaskId, &Input)| {
            *other != task && its.age > own.age + margin(config) && (own.is_of_source || !its.is_of_source)
        };
        self.behind.iter().any(comes_first) && now < *self.waiting.entry(task).or_insert(now) + config.sweep_interval()
    }
}

/// Input that is older by less than this is only the usual queueing, for which equal turns cost the fewest rounds.
fn margin(config: &Config) -> Time {
    config.silence / 2
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    const MS: Time = Time::from_millis(1);

    fn frames(age_ms: u32) -> Input {
        Input { age: MS * age_ms, is_of_source: false }
    }

    fn unread(age_ms: u32) -> Input {
        Input { age: MS * age_ms, is_of_source: true }
    }

    fn behind(input: Input) -> Turns {
        Turns { behind: [(TaskId(0), input)].into(), ..Turns::default() }
    }

    #[test]
    fn a_task_waits_for_one_whose_input_is_much_older() {
        let table = [
            (frames(1000), frames(0), true),
            (frames(1000), frames(900), false),
            (frames(1000), frames(2000), false),
            (frames(1000), unread(0), true),
            (frames(1000), unread(2000), false),
            (unread(1000), unread(0), true),
            (unread(1000), frames(0), false),
        ];
        for (row, (other, own, waits)) in table.into_iter().enumerate() {
            assert_eq!(behind(other).must_wait(Time::ZERO, &Config::default(), TaskId(1), own), waits, "row {row}");
        }
    }

    #[test]
    fn no_task_waits_longer_than_a_sweep() {
        let mut turns = behind(frames(60_000));
        let waits = [0, 60, 70].map(|ms| turns.must_wait(MS * ms, &Config::default(), TaskId(1), frames(0)));
        assert_eq!(waits, [true, true, false]);
    }

    #[test]
    fn a_frame_is_as_old_as_the_first_later_tick() {
        let (mut turns, tick) = (Turns::default(), |epoch| Tick::start_of(Epoch(epoch)));
        (1..=3).for_each(|epoch| turns.note_tick(MS * 100 * epoch, tick(epoch)));
        assert_eq!([0, 1, 3].map(|epoch| turns.age_of(MS * 500, tick(epoch)).as_millis()), [400, 300, 0]);
    }

    #[test]
    fn a_round_starts_where_the_last_ran_out_of_time() {
        let mut turns = Turns { next_first: Some(TaskId(5)), ..Turns::default() };
        let mut order = || turns.start_round([1, 5, 9].map(TaskId).into_iter());
        assert_eq!([order(), order()], [[5, 9, 1].map(TaskId), [1, 5, 9].map(TaskId)]);
    }
}
