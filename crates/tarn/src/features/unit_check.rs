//! Holds the times that a stage of features reads to [the rule for early times](crate::operators::time_unit).

use super::history::History;
use crate::api::stream::Stream;
use crate::encoding::Data;
use crate::operators::time_unit::{MadeUpTimes, is_early, is_in_another_unit, refusal};
use crate::step::fault::{Fault, Result};

pub(super) struct UnitCheck {
    made_up_times: MadeUpTimes,
    /// Whether all its input comes from sources whose times are not checked.
    is_exempt: bool,
    /// No caller may stop the job.
    gets_requests: bool,
}

impl UnitCheck {
    pub fn of<T: Data, K: Data>(input: &Stream<T, K>) -> UnitCheck {
        let graph = input.graph.borrow();
        let vertices = || input.flow.feeds().into_iter().map(|feed| feed.port.vertex);
        UnitCheck {
            made_up_times: graph.made_up_times.clone(),
            is_exempt: vertices().all(|vertex| graph.has_made_up_times(vertex)),
            gets_requests: vertices().any(|vertex| graph.gets_requests(vertex)),
        }
    }

    #[inline]
    pub fn apply(&self, time_us: Option<u64>, history: &History) -> Result<()> {
        time_us.filter(|time| is_in_another_unit(*time)).map_or(Ok(()), |time| self.refuse(time, history))
    }

    /// The stage may have no timed source to refuse the upgrade of a job that lives on early times. So at a key whose times
    /// have been rising through 1970 it stops the job, which would otherwise seem to run while it set every record aside.
    #[cold]
    fn refuse(&self, time: u64, history: &History) -> Result<()> {
        if self.is_exempt || self.made_up_times.are_declared() {
            return Ok(());
        }
        let has_early_history = history.oldest_us().zip(history.newest_us()).is_some_and(|(oldest_us, newest_us)| {
            is_in_another_unit(newest_us) || is_early(newest_us) && oldest_us.max(1) < newest_us
        });
        let fault = Fault::of_record(refusal("a record", time));
        Err(if has_early_history && !self.gets_requests { fault.blame_job() } else { fault })
    }
}
