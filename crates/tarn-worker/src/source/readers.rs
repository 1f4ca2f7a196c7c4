//! What a source asks of its readers, beyond their messages.

use super::Origin;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::{ChangelogReader, InputPosition, Landmark, Reader};
use tarn_plan::program::EventTime;
use tarn_plan::task_meta::Positions;
use tarn_protocol::VertexId;
use tarn_runtime::job::Job;
use tarn_threads::Mutex;

const CONFIRMATION_INTERVAL_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(crate) struct Checks {
    /// Whether it fills a table or the like, and so must see every deletion.
    is_changelog: bool,
    idle_after: Option<Duration>,
    /// Whether later tasks go by how far its messages have taken its watermark.
    pub is_timed: bool,
}

impl Checks {
    /// For a source whose last step was at `clock_us`. Up to stored format 23, its `positions` have no better time than that.
    pub fn new(
        job: &Job,
        source: VertexId,
        event_time: Option<EventTime>,
        positions: &mut Positions,
        clock_us: u64,
    ) -> Checks {
        let is_changelog = job.settings.kafka.is_some()
            && (job.program.reads_changelog(source) || event_time.is_some_and(|it| it.is_loaded_first));
        if is_changelog {
            positions.values_mut().for_each(|at| at.landmark.assume_current_at(clock_us / 1000));
        }
        let is_timed =
            job.settings.kafka.is_some() && job.program.has_watermarks(source) && !feeds_only_mark(event_time);
        Checks { is_changelog, is_timed, idle_after: event_time.and_then(|it| it.idle_after) }
    }
}

impl Origin {
    /// A reader that goes on from `at`, for a task that has `used` the partition up to there or less far.
    pub(super) fn reader(&self, partition: u32, at: InputPosition, used: &Arc<Mutex<Landmark>>) -> Box<dyn Reader> {
        let process = self.process.clone();
        let now_ms = move || process.clock.unix_us() / 1000;
        let mut reader: Box<dyn Reader> = match self.checks.is_changelog {
            true => {
                Box::new(ChangelogReader::new(self.input.clone(), (&self.stream, partition), at, used.clone(), now_ms))
            }
            false => self.input.read_on(&self.stream, partition, at),
        };
        if let Some(idle_after) = self.checks.idle_after {
            reader.confirm_quiet(CONFIRMATION_INTERVAL_MAX.min(idle_after / 4));
        }
        reader
    }
}

/// A [read mark](super::read_mark) goes by no message, and each of its looks lists the partitions by itself.
fn feeds_only_mark(event_time: Option<EventTime>) -> bool {
    event_time.is_some_and(|it| it.has_read_mark && !(it.is_timed_source || it.is_loaded_first || it.merges_backlogs))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_source_that_feeds_nothing_but_a_read_mark_is_spared_the_question_after_each_fetch() {
        let mark = EventTime {
            is_timed_source: false,
            idle_after: None,
            is_loaded_first: false,
            has_read_mark: true,
            merges_backlogs: false,
        };
        assert!(feeds_only_mark(Some(mark)));
        let others = [
            None,
            Some(EventTime { is_timed_source: true, ..mark }),
            Some(EventTime { is_loaded_first: true, ..mark }),
            Some(EventTime { merges_backlogs: true, ..mark }),
        ];
        assert!(!others.into_iter().any(feeds_only_mark));
    }
}
