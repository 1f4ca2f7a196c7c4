//! Which of a worker's primaries may step in a round.
//!
//! Usually all do. But with equal turns, a task that has been taken over gets only the time that the others leave, and
//! its backlog may grow while theirs stay empty. So while one has much older input than the rest, they wait for it.
//! Input is as old as its [origin](crate::Lag), so a backlog drains oldest first, and waits do not add up along the way.
//! And a round that has run out of time leaves its other tasks to the next, which starts with them.

use crate::replica::Cx;
use crate::replica::primary::Primary;
use crate::{Config, Halt, TaskId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Turns {
    /// The tasks that stepped at their last turn, and were left with input of this age.
    behind: BTreeMap<TaskId, Time>,
    /// Since when each task has been waiting for one of those.
    waiting: BTreeMap<TaskId, Time>,
    /// The first task for which this round had no time.
    next_first: Option<TaskId>,
}

impl Turns {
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
    pub fn poll(&mut self, primary: &mut Primary, cx: &mut Cx) -> Result<bool, Halt> {
        let task = primary.role.task;
        if !cx.driver.has_time() {
            self.next_first.get_or_insert(task);
            return primary.poll(cx, false).map(|_| true);
        }
        if !cx.driver.is_step_time() {
            return primary.poll(cx, true);
        }
        // All output waits for a replay, so a replay waits for nobody.
        let oldest = (!self.behind.is_empty() && primary.is_live()).then(|| input_age(primary, cx));
        if oldest.is_some_and(|age| self.must_wait(cx.now, cx.config(), task, age)) {
            return primary.poll(cx, false).map(|_| true);
        }
        self.waiting.remove(&task);
        self.behind.remove(&task);
        let (before, has_more) = (primary.offset(), primary.poll(cx, true)?);
        if primary.offset() > before {
            let age = input_age(primary, cx);
            self.behind.extend(is_much_older(cx.config(), age, Time::ZERO).then_some((task, age)));
        }
        Ok(has_more)
    }

    /// No task waits longer than a sweep, since its timers and answers have no age, and a backlog may last for hours.
    fn must_wait(&mut self, now: Time, config: &Config, task: TaskId, own: Time) -> bool {
        let comes_first = |(other, age): (&TaskId, &Time)| *other != task && is_much_older(config, *age, own);
        self.behind.iter().any(comes_first) && now < *self.waiting.entry(task).or_insert(now) + config.sweep_interval()
    }
}

fn input_age(primary: &Primary, cx: &mut Cx) -> Time {
    primary.next_origin(cx).age_at(cx.stamp()).unwrap_or_default()
}

/// A smaller difference is only the usual queueing, for which equal turns cost the fewest rounds.
fn is_much_older(config: &Config, age: Time, than: Time) -> bool {
    age > than + than / 4 + config.sweep_interval()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Time = Time::from_millis(1);

    fn behind(age_ms: u32) -> Turns {
        Turns { behind: [(TaskId(0), MS * age_ms)].into(), ..Turns::default() }
    }

    #[test]
    fn a_task_waits_for_one_whose_input_is_much_older() {
        for (other_ms, own_ms, waits) in [(1000, 0, true), (200, 50, true), (1000, 900, false), (1000, 2000, false)] {
            let does_wait = behind(other_ms).must_wait(Time::ZERO, &Config::default(), TaskId(1), MS * own_ms);
            assert_eq!(does_wait, waits, "{own_ms} ms against {other_ms}");
        }
    }

    #[test]
    fn no_task_waits_longer_than_a_sweep() {
        let mut turns = behind(60_000);
        let waits = [0, 60, 70].map(|ms| turns.must_wait(MS * ms, &Config::default(), TaskId(1), Time::ZERO));
        assert_eq!(waits, [true, true, false]);
    }

    #[test]
    fn a_round_starts_where_the_last_ran_out_of_time() {
        let mut turns = Turns { next_first: Some(TaskId(5)), ..Turns::default() };
        let mut order = || turns.start_round([1, 5, 9].map(TaskId).into_iter());
        assert_eq!([order(), order()], [[5, 9, 1].map(TaskId), [1, 5, 9].map(TaskId)]);
    }
}
