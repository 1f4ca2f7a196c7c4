//! What a source has left unread, for stages that merge a backlog by time.

use super::idleness::LEASE;
use super::{Partition, Source};
use std::collections::BTreeMap;
use std::time::Instant;
use tarn_plan::program::{Ahead, BEHIND_AFTER, Fetched, Limit, Pace, Unread};
use tarn_runtime::decisions::Read;
use tarn_threads::Mutex;

/// Whether the store's last answer said that a partition has more, and when that came.
#[derive(Default)]
pub(super) struct Rest(Mutex<Option<(bool, Instant)>>);

impl Rest {
    /// Called once what came with the answer can be received.
    pub fn note(&self, has_more: bool) {
        *self.0.lock() = Some((has_more, now()));
    }
}

fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

impl Source {
    /// See [`StepInput::came_after_us`](tarn_plan::program::StepInput::came_after_us).
    pub fn all_came_after_us(&self, reads: &[Read], clock_us: u64) -> Option<u64> {
        reads.iter().filter_map(|read| self.came_after_us(read.partition, clock_us)).min()
    }

    /// Its partitions as of the step that has just chosen `reads`.
    pub fn unread(&mut self, reads: &[Read]) -> Vec<Unread> {
        if matches!(self.pace, Pace::Waiting(_)) { Vec::new() } else { self.unread_in_turn(reads) }
    }

    /// The same if its turn has come.
    pub fn unread_in_turn(&mut self, reads: &[Read]) -> Vec<Unread> {
        let unknown = |partition| Unread {
            partition,
            offset: 0,
            has_waited: false,
            has_more: true,
            is_all_fetched: false,
            is_unknown: true,
        };
        let new = reads.iter().filter(|read| !self.partitions.contains_key(&read.partition)).map(|read| read.partition);
        let unfound = (!self.found.is_known() && self.partitions.is_empty()).then_some(0);
        let mut all = Vec::from_iter(new.chain(self.awaited.keys().copied()).chain(unfound).map(unknown));
        for (&number, partition) in &mut self.partitions {
            let rest = *partition.feed.rest.0.lock();
            while partition.unread().next().is_none() && partition.receive() {}
            let age = partition.unread_age(&self.origin);
            // Anything may have been written since, and whatever went on without it would lack those records.
            let is_silent = age.is_none() && rest.is_some_and(|(_, at)| now() >= at + LEASE);
            let is_all_fetched = !is_silent && rest.is_some_and(|(has_more, _)| !has_more);
            let offset = partition.end_of(number, reads);
            all.push(Unread {
                partition: number,
                offset,
                has_waited: is_silent || age.is_some_and(|age| age >= BEHIND_AFTER),
                has_more: !is_all_fetched || offset < partition.fetched_end || !partition.feed.fetched.is_empty(),
                is_all_fetched,
                is_unknown: rest.is_none(),
            });
        }
        all
    }

    /// Takes how far its stages allow it to read, once it has [its pace](Self::set_pace).
    pub fn set_limits(&mut self, limits: BTreeMap<u32, Limit>) {
        if let Pace::Reading { paused } = &mut self.pace {
            let is_at = |number, end| self.partitions.get(number).is_some_and(|it| it.position >= end);
            paused.extend(limits.iter().filter(|(number, it)| it.is_cut && is_at(number, it.end)).map(|it| *it.0));
        }
        self.limits = limits;
    }
}

impl Partition {
    /// Where a step that has chosen `reads` leaves it.
    pub(super) fn end_of(&self, number: u32, reads: &[Read]) -> u64 {
        self.position + reads.iter().find(|it| it.partition == number).map_or(0, |it| it.length)
    }
}

impl Ahead for Source {
    fn count(&mut self, partition: u32, wanted: usize) -> usize {
        let Some(partition) = self.partitions.get_mut(&partition) else { return 0 };
        let mut count = partition.batches.iter().map(|(batch, _)| batch.len()).sum::<usize>() - partition.skip;
        while count < wanted && partition.receive() {
            count += partition.batches.back().map_or(0, |(batch, _)| batch.len());
        }
        count
    }

    fn message(&self, partition: u32, index: usize) -> Fetched<'_> {
        let own = &self.partitions[&partition];
        let mut at = own.skip + index;
        for (batch, _) in &own.batches {
            if at < batch.len() {
                let (offset, message, is_truncated) = (batch.offset(at), batch.message(at), batch.is_truncated(at));
                return Fetched { partition, offset, message, is_truncated, gap_end: None };
            }
            at -= batch.len();
        }
        unreachable!("it has counted that message")
    }

    fn came_after_us(&self, partition: u32, clock_us: u64) -> Option<u64> {
        let age = self.partitions.get(&partition)?.batches.front()?.1.window.age_max(now());
        (age >= BEHIND_AFTER).then(|| clock_us.saturating_sub(age.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}
