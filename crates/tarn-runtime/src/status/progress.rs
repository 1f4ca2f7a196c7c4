//! How far the slow parts of a recovery have come.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// One kind of slow work, summed over the tasks that are still at it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Which work.
    pub work: Work,
    /// For how many tasks.
    pub tasks: u32,
    /// Steps for a replay, and otherwise bytes.
    pub done: u64,
    /// In the same unit. It is 0 until the size is known.
    pub total: u64,
    /// Until the slowest is done, at its recent speed. It is absent while any has yet to show one.
    #[serde(default)]
    pub seconds_left: Option<u64>,
}

/// One task's slow work on one worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskProgress {
    /// The name of the worker that the state is going to.
    pub worker: String,
    /// The task's place in [`Status::vertices`](super::Status::vertices).
    pub vertex: usize,
    /// Which partition of that vertex it is.
    pub index: u32,
    /// How far it has come.
    #[serde(flatten)]
    pub progress: Progress,
}

/// Work that takes longer the larger the job is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Work {
    /// Loading a checkpoint and the ledger.
    Restore,
    /// Running logged steps again.
    Replay,
    /// Copying a primary's state to a new standby.
    Copy,
    /// Applying the changes that came while it was being copied.
    CatchUp,
    /// Fetching from the checkpoint store the files that a new standby still lacked when it lost its primary.
    Download,
}

impl Progress {
    /// One entry for each kind of work among `parts`.
    pub fn sum(parts: impl Iterator<Item = Progress>) -> Vec<Progress> {
        let mut sums: Vec<Progress> = Vec::new();
        for part in parts {
            let Some(sum) = sums.iter_mut().find(|sum| sum.work == part.work) else {
                sums.push(part);
                continue;
            };
            sum.tasks += 1;
            sum.seconds_left = sum.seconds_left.zip(part.seconds_left).map(|(one, other)| one.max(other));
            (sum.done, sum.total) = (sum.done.saturating_add(part.done), sum.total.saturating_add(part.total));
        }
        sums.sort_by_key(|sum| sum.work);
        sums
    }

    /// How far it has come and how long it has left, in words, once its size is known.
    pub fn amount(&self) -> Option<String> {
        let Progress { work, done, total, seconds_left, .. } = *self;
        let percent = done.saturating_mul(100).checked_div(total)?;
        let total = if work == Work::Replay { format!("{total} steps") } else { ByteSize(total).to_string() };
        let left = |seconds| format!(", about {} left", humantime::format_duration(Duration::from_secs(seconds)));
        Some(format!("{percent}% of {total}{}", seconds_left.map(left).unwrap_or_default()))
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Progress { work, tasks, .. } = *self;
        let plural = if tasks == 1 { "" } else { "s" };
        match work {
            Work::Restore => write!(f, "restoring {tasks} task{plural}"),
            Work::Replay => write!(f, "replaying {tasks} task{plural}"),
            Work::Copy => write!(f, "copying state to {tasks} new standby{plural}"),
            Work::CatchUp => write!(f, "bringing {tasks} new standby{plural} up to date"),
            Work::Download => write!(f, "downloading the remaining files of {tasks} task{plural}"),
        }?;
        self.amount().map_or(Ok(()), |amount| write!(f, ": {amount}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_at_the_same_work_are_summed_and_an_unknown_size_gets_no_percentage() {
        let parts = [
            (Work::Copy, 1 << 20, 1 << 20, Some(0)),
            (Work::Replay, 30, 120, None),
            (Work::Copy, 0, 3 << 20, Some(75)),
            (Work::Restore, 0, 0, None),
        ];
        let part = |(work, done, total, seconds_left)| Progress { work, tasks: 1, done, total, seconds_left };
        let sums = Progress::sum(parts.into_iter().map(part));
        assert_eq!(
            sums.iter().map(Progress::to_string).collect::<Vec<_>>(),
            [
                "restoring 1 task",
                "replaying 1 task: 25% of 120 steps",
                "copying state to 2 new standbys: 25% of 4.0 MiB, about 1m 15s left"
            ]
        );
    }
}
