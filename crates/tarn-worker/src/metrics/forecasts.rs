//! How long each restore, copy and replay has left, by how fast it has lately gone.

use std::collections::BTreeMap;
use std::time::Duration;
use tarn_protocol::TaskId;
use tarn_runtime::status::{Progress, Work};

/// Speeds are averaged over about this long.
const MEMORY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Forecasts(BTreeMap<(TaskId, Work), Forecast>);

#[derive(Clone, Copy)]
struct Forecast {
    done: u64,
    total: u64,
    /// What it has gained, and in how many seconds. Both fade alike.
    gained: f64,
    seconds: f64,
}

impl Forecasts {
    /// Takes all the work that is under way, each as done and total, `period` after the last call.
    pub fn review(
        &mut self,
        period: Duration,
        works: impl Iterator<Item = (TaskId, Work, u64, u64)>,
    ) -> Vec<(TaskId, Progress)> {
        let (before, kept) = (std::mem::take(&mut self.0), (-period.div_duration_f64(MEMORY)).exp());
        let review = |(task, work, mut done, mut total): (TaskId, Work, u64, u64)| {
            let last = before.get(&(task, work));
            if work == Work::CatchUp {
                // Changes keep coming, so the backlog is measured against the most that it has been.
                let left = total - done;
                total = left.max(last.map_or(0, |last| last.total));
                done = total - left;
            }
            // The first look at a size says nothing of speed: much may have been here already.
            let (gained, seconds) = last.filter(|last| last.total > 0).map_or((0.0, 0.0), |last| {
                (last.gained * kept + done as f64 - last.done as f64, last.seconds * kept + period.as_secs_f64())
            });
            self.0.insert((task, work), Forecast { done, total, gained, seconds });
            let seconds_left = (gained >= 1.0).then(|| ((total - done) as f64 * seconds / gained).ceil() as u64);
            (task, Progress { work, tasks: 1, done, total, seconds_left })
        };
        works.map(review).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_left(work: Work, looks: &[(u64, u64)]) -> Vec<Option<u64>> {
        let mut forecasts = Forecasts::default();
        let look = |&(done, total): &(u64, u64)| {
            forecasts.review(Duration::from_secs(1), [(TaskId(0), work, done, total)].into_iter())[0].1.seconds_left
        };
        looks.iter().map(look).collect()
    }

    #[test]
    fn what_was_there_from_the_start_does_not_count_as_speed() {
        assert_eq!(seconds_left(Work::Restore, &[(0, 0), (900, 1000), (910, 1000)]), [None, None, Some(9)]);
    }

    #[test]
    fn a_backlog_has_an_end_only_once_it_shrinks() {
        assert_eq!(seconds_left(Work::CatchUp, &[(0, 100), (0, 120)]), [None, None]);
        assert_eq!(seconds_left(Work::CatchUp, &[(0, 100), (0, 80)]), [None, Some(4)]);
    }
}
