//! What a source asks of its readers, beyond their messages.

use super::Origin;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::{ChangelogReader, InputPosition, Landmark, Reader};
use tarn_plan::program::EventTime;
use tarn_plan::task_meta::Positions;
use tarn_protocol::VertexId;
use tarn_runtime::job::Job;

const CONFIRMATION_INTERVAL_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(crate) struct Checks {
    /// Whether it fills a table or the like, and so must see every deletion.
    is_changelog: bool,
    idle_after: Option<Duration>,
    /// Whether later tasks wait for its watermark.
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
        let is_timed = job.settings.kafka.is_some() && job.program.has_watermarks(source);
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
