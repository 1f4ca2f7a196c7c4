//! What a source has left unread, for stages that merge a backlog by time.

use super::Source;
use std::sync::atomic::{AtomicU8, Ordering};
use tarn_plan::program::{BEHIND_AFTER, Unread};
use tarn_runtime::decisions::Read;

/// What the store's last answer said of a partition's end.
#[derive(Default)]
pub(super) struct Rest(AtomicU8);

const UNKNOWN: u8 = 0;
const NOTHING: u8 = 1;
const MORE: u8 = 2;

impl Rest {
    /// Called once what came with the answer can be received.
    pub fn note(&self, has_more: bool) {
        self.0.store(if has_more { MORE } else { NOTHING }, Ordering::Release);
    }
}

impl Source {
    /// See [`StepInput::came_after_us`](tarn_plan::program::StepInput::came_after_us).
    pub fn came_after_us(&self, reads: &[Read], clock_us: u64) -> Option<u64> {
        let now = tokio::time::Instant::now().into_std();
        let oldest = |read: &Read| Some(self.partitions.get(&read.partition)?.batches.front()?.1.window.age_max(now));
        let age = reads.iter().filter_map(oldest).max().filter(|age| *age >= BEHIND_AFTER)?;
        Some(clock_us.saturating_sub(age.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    /// Its partitions as of the step that has just chosen `reads`.
    pub fn unread(&mut self, reads: &[Read]) -> Vec<Unread> {
        if matches!(self.pace, tarn_plan::program::Pace::Waiting(_)) {
            return Vec::new();
        }
        let unknown = |partition| Unread { partition, has_waited: false, has_more: true, is_unknown: true };
        let new = reads.iter().filter(|read| !self.partitions.contains_key(&read.partition)).map(|read| read.partition);
        let unfound = (!self.found.is_known() && self.partitions.is_empty()).then_some(0);
        let mut all = Vec::from_iter(new.chain(self.awaited.keys().copied()).chain(unfound).map(unknown));
        for (&number, partition) in &mut self.partitions {
            let rest = partition.feed.rest.0.load(Ordering::Acquire);
            while partition.unread().next().is_none() && partition.receive() {}
            let age = partition.unread_age(&self.origin);
            // However long its store is silent, since whatever went on without it would lack its records.
            let expects_more = rest != NOTHING;
            let end = partition.position + reads.iter().find(|it| it.partition == number).map_or(0, |it| it.length);
            all.push(Unread {
                partition: number,
                has_waited: age.is_some_and(|age| age >= BEHIND_AFTER),
                has_more: expects_more || end < partition.fetched_end || !partition.feed.fetched.is_empty(),
                is_unknown: expects_more && rest == UNKNOWN,
            });
        }
        all
    }
}
