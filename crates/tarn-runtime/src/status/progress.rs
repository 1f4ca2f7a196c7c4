//! How far the slow parts of a recovery have come.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use std::fmt;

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
}

impl Progress {
    /// One entry for each kind of work among `parts`.
    pub(crate) fn sum(parts: impl Iterator<Item = Progress>) -> Vec<Progress> {
        let mut sums: Vec<Progress> = Vec::new();
        for part in parts {
            let Some(sum) = sums.iter_mut().find(|sum| sum.work == part.work) else {
                sums.push(part);
                continue;
            };
            sum.tasks += 1;
            (sum.done, sum.total) = (sum.done.saturating_add(part.done), sum.total.saturating_add(part.total));
        }
        sums.sort_by_key(|sum| sum.work);
        sums
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Progress { work, tasks, done, total } = *self;
        let plural = if tasks == 1 { "" } else { "s" };
        match work {
            Work::Restore => write!(f, "restoring {tasks} task{plural}"),
            Work::Replay => write!(f, "replaying {tasks} task{plural}"),
            Work::Copy => write!(f, "copying state to {tasks} new standby{plural}"),
        }?;
        let Some(percent) = done.saturating_mul(100).checked_div(total) else { return Ok(()) };
        match work {
            Work::Replay => write!(f, ": {percent}% of {total} steps"),
            Work::Restore | Work::Copy => write!(f, ": {percent}% of {}", ByteSize(total)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_at_the_same_work_are_summed_and_an_unknown_size_gets_no_percentage() {
        let parts =
            [(Work::Copy, 1 << 20, 1 << 20), (Work::Replay, 30, 120), (Work::Copy, 0, 3 << 20), (Work::Restore, 0, 0)];
        let sums = Progress::sum(parts.into_iter().map(|(work, done, total)| Progress { work, tasks: 1, done, total }));
        assert_eq!(
            sums.iter().map(Progress::to_string).collect::<Vec<_>>(),
            [
                "restoring 1 task",
                "replaying 1 task: 25% of 120 steps",
                "copying state to 2 new standbys: 25% of 4.0 MiB"
            ]
        );
    }
}
