//! The interval join.
//!
//! Each side of a key keeps its records in *buckets*, one chain for each stretch of time as long as the interval. So a
//! record need look in only two of the other side's, and one timer removes a whole bucket.

use super::deadlines::Deadlines;
use super::{Bequest, Operator, Pipes, Restore};
use crate::collections::chain::{Chain, NEVER, chain_name};
use crate::encoding::{Data, decode, encode};
use crate::fault::Result;
use crate::lineage::Lineage;
use crate::pipe::Tag;
use crate::step::Step;
use crate::time::{Timed, time_of};
use crate::windowed::Joined;
use either::Either;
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
}

const LEFT: usize = 0;
const RIGHT: usize = 1;

impl<L, R> IntervalJoin<L, R> {
    pub fn new(pipes: Pipes<Either<L, R>, Joined<L, R>, Either<L, R>>, before_us: u64, after_us: u64) -> Self {
        let buckets = Buckets { slot: 0, reach_us: [after_us, before_us], deadlines: Deadlines::default() };
        IntervalJoin { pipes, buckets }
    }
}

impl Buckets {
    fn width_us(&self) -> u64 {
        self.reach_us[LEFT] + self.reach_us[RIGHT] + 1
    }

    fn open<'a>(&self, step: &'a mut Step<'_>, tag: Tag, side: usize, bucket: u64) -> Result<Chain<'a>> {
        let name = chain_name(self.slot, step.keys.bytes(tag.key), &[&[side as u8], &bucket.to_be_bytes()]);
        Chain::open(step.rows.reborrow(), name)
    }

    /// Gives `matched` each of the other side's records that `record` matches, and keeps it for those to come.
    fn meet<T: Data + Timed, Other: Data>(
        &mut self,
        step: &mut Step<'_>,
        (side, tag, record): (usize, Tag, &T),
        mut matched: impl FnMut(Lineage, Other),
    ) -> Result<()> {
        let (time_us, width_us, other_side) = (time_of(record), self.width_us(), 1 - side);
        let within = time_us.saturating_sub(self.reach_us[other_side])..=time_us + self.reach_us[side];
        for bucket in within.start() / width_us..=within.end() / width_us {
            let mut chain = self.open(step, tag, other_side, bucket)?;
            let mut cursor = chain.cursor();
            while let Some((_, entry)) = chain.advance(&mut cursor)? {
                let ((other_us, lineage), other) = postcard::take_from_bytes::<(u64, Lineage)>(entry)?;
                if within.contains(&other_us) {
                    matched(lineage, decode(other)?);
                }
            }
        }

        let (bucket, mut entry) = (time_us / width_us, postcard::to_stdvec(&(time_us, tag.lineage))?);
        encode(record, &mut entry)?;
        let mut chain = self.open(step, tag, side, bucket)?;
        if chain.len() == 0 {
            self.deadlines.timers.set((bucket + 1) * width_us + self.reach_us[side], chain.name());
        }
        chain.push(&entry, NEVER)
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
                _ if time_of(&record) < buckets.deadlines.watermark_us => late.push(tag, record),
                Either::Left(left) => buckets.meet(step, (LEFT, tag, left), |lineage, right| {
                    pair((tag.lineage, left.clone()), (lineage, right));
                })?,
                Either::Right(right) => buckets.meet(step, (RIGHT, tag, right), |lineage, left| {
                    pair((lineage, left), (tag.lineage, right.clone()));
                })?,
            }
            Ok(())
        })?;
        // These timers make no output, so there is no need for the watermark to wait for them.
        let watermark = step.watermark;
        let spent = buckets.deadlines.advance(step, record_count);
        step.watermark = watermark;
        spent.into_iter().try_for_each(|name| Chain::open(step.rows.reborrow(), name)?.clear())
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        (self.buckets.deadlines, self.buckets.slot) = Deadlines::restore(from)?;
        Ok(())
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let (portion, slot) = (from.portion, from.slot);
        self.buckets.deadlines.inherit(from, |name| portion.chain(name, slot))
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.buckets.deadlines.cut(state)
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.buckets.deadlines.next_timer_us()
    }
}
