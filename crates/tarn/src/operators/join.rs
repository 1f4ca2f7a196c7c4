//! The interval join.
//!
//! Each side of a key keeps its records in *buckets*, one chain for each stretch of time as long as the interval. So a
//! record need look in only two of the other side's, and one timer removes a whole bucket.

use super::deadlines::Deadlines;
use super::values::Slot;
use super::{Bequest, Operator, Pipes, Restore};
use crate::collections::allowance::Allowance;
use crate::collections::chain::{self, Chain, NEVER, chain_name};
use crate::encoding::{Data, decode, encode_checked, fingerprint};
use crate::fault::Result;
use crate::lineage::Lineage;
use crate::pipe::Tag;
use crate::queryable::{Inspection, json};
use crate::step::Step;
use crate::time::{Timed, time_of};
use crate::windowed::Joined;
use either::Either;
use std::ops::RangeInclusive;
use tarn_state::State;

pub(crate) struct IntervalJoin<L, R> {
    pipes: Pipes<Either<L, R>, Joined<L, R>, Either<L, R>>,
    buckets: Buckets,
}

struct Buckets {
    slot: u8,
    /// For each side, how much later than one of its records a match may be.
    reach_us: [u64; 2],
    deadlines: Deadlines,
    /// The time of the last record. It only guides reading ahead.
    last_us: Option<u64>,
}

const LEFT: usize = 0;
const RIGHT: usize = 1;

impl<L, R> IntervalJoin<L, R> {
    pub fn new(pipes: Pipes<Either<L, R>, Joined<L, R>, Either<L, R>>, before_us: u64, after_us: u64) -> Self {
        let buckets =
            Buckets { slot: 0, reach_us: [after_us, before_us], deadlines: Deadlines::default(), last_us: None };
        IntervalJoin { pipes, buckets }
    }
}

impl Buckets {
    fn width_us(&self) -> u64 {
        self.reach_us[LEFT] + self.reach_us[RIGHT] + 1
    }

    fn name(&self, key: &[u8], side: usize, bucket: u64) -> Vec<u8> {
        chain_name(self.slot, key, &[&[side as u8], &bucket.to_be_bytes()])
    }

    /// The times of the records that one at `time_us` on `side` matches.
    fn within(&self, side: usize, time_us: u64) -> RangeInclusive<u64> {
        time_us.saturating_sub(self.reach_us[1 - side])..=time_us + self.reach_us[side]
    }

    fn covering(&self, times: &RangeInclusive<u64>) -> RangeInclusive<u64> {
        times.start() / self.width_us()..=times.end() / self.width_us()
    }

    fn open<'a>(&self, step: &'a mut Step<'_>, tag: Tag, side: usize, bucket: u64) -> Result<Chain<'a>> {
        Chain::open(step.rows.reborrow(), self.name(step.keys.bytes(tag.key), side, bucket))
    }

    /// Gives `matched` each of the other side's records that `record` matches, and keeps it for those to come.
    fn meet<T: Data + Timed, Other: Data>(
        &mut self,
        step: &mut Step<'_>,
        (side, tag, record): (usize, Tag, &T),
        mut matched: impl FnMut(Lineage, Other),
    ) -> Result<()> {
        let (time_us, width_us, other_side) = (time_of(record), self.width_us(), 1 - side);
        let within = self.within(side, time_us);
        self.last_us = Some(time_us);
        for bucket in self.covering(&within) {
            let mut chain = self.open(step, tag, other_side, bucket)?;
            let mut cursor = chain.cursor();
            while let Some((_, entry)) = chain.advance(&mut cursor)? {
                let ((other_us, lineage), other) = postcard::take_from_bytes::<(u64, Lineage)>(entry)?;
                if within.contains(&other_us) {
                    matched(lineage, decode(other)?);
                }
            }
        }

        let lineage = step.lineage_to_store(tag.lineage);
        let (bucket, mut entry) = (time_us / width_us, postcard::to_stdvec(&(time_us, lineage))?);
        encode_checked(record, &mut entry)?;
        step.rows.note_kept(step.keys.bytes(tag.key), fingerprint::of_value(record));
        let mut chain = self.open(step, tag, side, bucket)?;
        if chain.len() == 0 {
            self.deadlines.timers.set((bucket + 1) * width_us + self.reach_us[side], chain.name());
        }
        chain.push(&entry, NEVER)
    }

    /// Nothing in a spent bucket can match, and removing it makes no output. So it may go a little at a time, and the
    /// watermark need not wait for that.
    fn remove_spent(&mut self, step: &mut Step<'_>, record_count: usize) -> Result<()> {
        let (watermark_us, mut allowance) = (self.deadlines.follow(step), Allowance::after_writing(step, record_count));
        while let Some(name) = allowance.next_due(&mut self.deadlines.timers, &mut step.rows, watermark_us)? {
            let mut chain = Chain::open(step.rows.reborrow(), name)?;
            chain.trim(&mut allowance)?;
            if chain.len() > 0 {
                self.deadlines.timers.set(watermark_us, chain.name());
            }
        }
        Ok(())
    }
}

impl<L: Data + Timed, R: Data + Timed> Operator for IntervalJoin<L, R> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (records, mut late, buckets) = (self.pipes.input.read(), self.pipes.side.write(), &mut self.buckets);
        let record_count = records.len();
        step.attempt_each(records, &mut self.pipes.output.write(), |step, output, tag, record| {
            // A pair has the same lineage whichever of the two came first.
            let mut pair = |(left_lineage, left): (Lineage, L), (right_lineage, right): (Lineage, R)| {
                output.push(Tag { lineage: left_lineage.child(right_lineage.0), ..tag }, Joined { left, right });
            };
            match &record {
                _ if time_of(&record) < buckets.deadlines.watermark_of(step, tag.key) => {
                    step.count_late();
                    late.push(tag, record)
                }
                Either::Left(left) => buckets.meet(step, (LEFT, tag, left), |lineage, right| {
                    pair((tag.lineage, left.clone()), (lineage, right));
                })?,
                Either::Right(right) => buckets.meet(step, (RIGHT, tag, right), |lineage, left| {
                    pair((lineage, left), (tag.lineage, right.clone()));
                })?,
            }
            Ok(())
        })?;
        buckets.remove_spent(step, record_count)
    }

    /// Only the buckets' heads. Their entries cannot be named until those have been read.
    fn guess_rows(&self, keys: &[&[u8]], rows: &mut Vec<Vec<u8>>) {
        let Some(time_us) = self.buckets.last_us else { return };
        for side in [LEFT, RIGHT] {
            for bucket in self.buckets.covering(&self.buckets.within(1 - side, time_us)) {
                rows.extend(keys.iter().map(|key| self.buckets.name(key, side, bucket)));
            }
        }
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        (self.buckets.deadlines, self.buckets.slot) = Deadlines::restore(from)?;
        Ok(())
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let (portion, slot) = (from.portion, from.slot);
        self.buckets.deadlines.inherit(from, |name| portion.chain(name, slot))
    }

    fn check_entry(&self, row_key: &[u8], row: &[u8]) -> Result<()> {
        let Some(chain::Entry { label, value, .. }) = chain::entry_in(row_key, row)? else { return Ok(()) };
        let (_, record) = postcard::take_from_bytes::<(u64, Lineage)>(value)?;
        if label.starts_with(&[LEFT as u8]) { Slot::check_record::<L>(record) } else { Slot::check_record::<R>(record) }
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.buckets.deadlines.cut(state)
    }

    fn timer_bytes(&self) -> usize {
        self.buckets.deadlines.timers.size_bytes()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.buckets.deadlines.next_timer_us()
    }
}

/// Shows the records that the key keeps on each side.
pub(crate) fn show<L: Data, R: Data>(it: &mut Inspection<'_>, before_us: u64, after_us: u64) -> Result<()> {
    let buckets =
        Buckets { slot: it.slot, reach_us: [after_us, before_us], deadlines: Deadlines::default(), last_us: None };
    // A bucket's timer is due in one of the two stretches after its own.
    let stretches = Deadlines::show(it)?.map(|due| buckets.covering(&due));
    let probes = it.probes(stretches.into_iter().flat_map(|them| them.start().saturating_sub(2)..=*them.end()));
    for (side, field) in [(LEFT, "left"), (RIGHT, "right")] {
        let read = |_: &[u8], entry: &[u8]| {
            let (_, record) = postcard::take_from_bytes::<(u64, Lineage)>(entry)?;
            Ok(if side == LEFT { json(&decode::<L>(record)?) } else { json(&decode::<R>(record)?) })
        };
        let mut records = Vec::new();
        for bucket in &probes {
            records.extend(it.chain(&buckets.name(it.key, side, *bucket), it.limit - records.len(), read)?.1);
        }
        it.add(field, &records);
    }
    Ok(())
}
