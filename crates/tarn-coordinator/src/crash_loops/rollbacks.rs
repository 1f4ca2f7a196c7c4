//! Rollbacks that get the job nowhere, because whatever ended its workers ends them again.
//!
//! A process that the kernel kills for its memory cannot name a stage. All that shows is that the job never runs. A job
//! that does run between its failures starts the count afresh, however many they are. Rollbacks for which no process
//! ended do not count, since a network or a store that comes back mends those. Nor do further deaths on the one host
//! that caused the last rollback, while the job has another: its tasks move there, and if they are the cause, so do the deaths.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tarn_protocol::{Assignment, Tick, WorkerId};

const RELAPSES_MAX: u32 = 15;
/// The job has run once its frontier has moved for this long.
const RUNNING_TIME: Duration = Duration::from_millis(500);
/// Of a longer wait between two moves, the rest counts as standing still.
const MOVE_TIME_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Relapses {
    count: u32,
    /// The longest that the job has been seen to run between two rollbacks.
    longest_run: Duration,
    /// As of the last rollback: how many there have been, and the workers with their hosts.
    rollbacks: Option<u64>,
    members: BTreeMap<WorkerId, String>,
    /// The hosts that lost workers before the last rollback that counted.
    blamed: BTreeSet<String>,
    /// Since then: the frontier, when it last moved, and for how long it has.
    frontier: Tick,
    moved_at: Option<Instant>,
    running: Duration,
}

/// What the next leader needs to go on counting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Streak {
    count: u32,
    /// Whether the job has run at all since the last rollback. If so, that was for half of [`RUNNING_TIME`] at most.
    pub has_moved: bool,
}

impl Relapses {
    /// It errs towards a job that has run, and changes only three times for each rollback.
    pub fn streak(&self) -> Streak {
        let is_over = self.count == 0 || self.running > RUNNING_TIME / 2;
        if is_over { Streak::default() } else { Streak { count: self.count, has_moved: !self.running.is_zero() } }
    }

    /// Adds the last leader's streak to what this one has seen since it took the lead.
    pub fn resume(&mut self, streak: Streak, has_rolled_back_since: bool) {
        let running = if streak.has_moved { RUNNING_TIME / 2 } else { Duration::ZERO };
        if running + self.longest_run < RUNNING_TIME {
            self.count += streak.count;
        }
        if !has_rolled_back_since {
            self.running += running;
        }
    }

    /// Gives the reason to fail the job, once there is one.
    pub fn watch(&mut self, now: Instant, assignment: &Assignment, frontier: Tick) -> Option<String> {
        if self.rollbacks != Some(assignment.rollbacks) {
            let members = BTreeMap::from_iter(assignment.members.iter().map(|it| (it.id, it.host.clone())));
            let lost = self.members.iter().filter(|(id, _)| !members.contains_key(id));
            let lost = BTreeSet::from_iter(lost.map(|(_, host)| host.clone()));
            let is_one_host = lost.len() == 1 && lost == self.blamed && members.values().any(|it| !lost.contains(it));
            let has_new_process = self.rollbacks.is_some() && members.keys().any(|id| !self.members.contains_key(id));
            let counts = has_new_process && !is_one_host;
            let (count, blamed) = (self.count + u32::from(counts), if counts { lost } else { self.blamed.clone() });
            let (longest_run, rollbacks) = (self.longest_run, Some(assignment.rollbacks));
            *self = Relapses { count, longest_run, rollbacks, members, blamed, frontier, ..Relapses::default() };
        }
        if std::mem::replace(&mut self.frontier, frontier) < frontier {
            self.running += self.moved_at.replace(now).map_or(Duration::ZERO, |at| (now - at).min(MOVE_TIME_MAX));
        }
        self.longest_run = self.longest_run.max(self.running);
        if self.running >= RUNNING_TIME {
            self.count = 0;
        }
        (self.count >= RELAPSES_MAX).then(|| {
            format!(
                "the job has rolled back {RELAPSES_MAX} times in a row without getting any further, because its workers \
                 keep dying. Their logs, or the kernel's, say why. If they ran out of memory, give them more or lower \
                 --memory; otherwise fix the code that ends them"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::{Epoch, Member};

    /// After how many rollbacks it fails, if the frontier moves this often between them, with these pauses.
    fn fails_after(are_restarted: bool, moves: u32, pause: Duration) -> Option<u64> {
        let (mut relapses, mut now, mut epoch) = (Relapses::default(), Instant::now(), 0);
        (0..100).find(|rollbacks| {
            let members = vec![Member { id: WorkerId(rollbacks * u64::from(are_restarted)), ..Member::default() }];
            let assignment = Assignment { rollbacks: *rollbacks, members, ..Assignment::default() };
            (0..=moves).any(|_| {
                (now, epoch) = (now + pause, epoch + 1);
                relapses.watch(now, &assignment, Tick::start_of(Epoch(epoch))).is_some()
            })
        })
    }

    /// The same for a job of three hosts that never runs, if the worker of the host `victim` names ends before each rollback.
    fn fails_after_deaths_of(victim: impl Fn(u64) -> u64) -> Option<u64> {
        let member = |host: u64| Member { id: WorkerId(host), host: host.to_string(), ..Member::default() };
        let (mut relapses, mut members) = (Relapses::default(), Vec::from_iter((0..3).map(member)));
        (0..100).find(|rollbacks| {
            members[victim(*rollbacks) as usize].id = WorkerId(3 + rollbacks);
            let assignment = Assignment { rollbacks: *rollbacks, members: members.clone(), ..Assignment::default() };
            relapses.watch(Instant::now(), &assignment, Tick::ZERO).is_some()
        })
    }

    #[test]
    fn one_hosts_deaths_never_fail_the_job_but_deaths_that_follow_its_tasks_do() {
        assert_eq!(fails_after_deaths_of(|_| 0), None);
        assert_eq!(fails_after_deaths_of(|rollbacks| rollbacks % 2), Some(15));
        assert_eq!(fails_after_deaths_of(|rollbacks| rollbacks / 2 % 3), Some(28));
    }

    #[test]
    fn only_deaths_with_no_running_between_them_add_up() {
        assert_eq!(fails_after(true, 0, Duration::from_secs(60)), Some(15));
        assert_eq!(fails_after(true, 3, Duration::from_secs(60)), Some(15));
        assert_eq!(fails_after(true, 60, Duration::from_millis(10)), None);
        assert_eq!(fails_after(false, 0, Duration::from_secs(1)), None);
    }
}
