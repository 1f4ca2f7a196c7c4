//! The left outer interval join.
//!
//! Unlike the inner one, it must come back to each left record once nothing more can match that. So each side's records
//! are in a [`Timeline`], each has a timer for that moment, and each bears a mark that says whether it has been matched.

use super::deadlines::Deadlines;
use super::sort::damaged;
use super::timeline::Timeline;
use super::values::Slot;
use super::{Bequest, Operator, Order, Pipes, Restore};
use crate::api::temporal::LeftJoined;
use crate::api::time::{Timed, time_of};
use crate::encoding::{Data, Keeper, decode};
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use crate::step::pipe::{Rank, Tag};
use crate::task::editing::Editing;
use crate::task::queryable::{Inspection, json};
use either::Either;
use tarn_state::State;

const LEFT: u8 = 0;
const RIGHT: u8 = 1;

/// An entry starts with one of these. Then come the record's lineage and the record.
const UNMATCHED: u8 = 0;
const MATCHED: u8 = 1;

pub(crate) struct LeftJoin<L, R> {
    pipes: Pipes<Either<L, R>, LeftJoined<L, R>, Either<L, R>>,
    sides: Sides,
    keepers: (Keeper<L>, Keeper<R>),
}

#[derive(Default)]
struct Sides {
    slot: u8,
    /// For each side, how much later than one of its records a match may be.
    reach_us: [u64; 2],
    /// A timer has a record's key, its side and its time.
    deadlines: Deadlines,
    entry: Vec<u8>,
}

fn open(entry: &[u8]) -> Result<((u8, Lineage), &[u8])> {
    Ok(postcard::take_from_bytes(entry)?)
}

fn read_timer(timer: &[u8]) -> Option<(&[u8], u8, u64)> {
    let (rest, time) = timer.split_last_chunk()?;
    rest.split_last().map(|(side, key)| (key, *side, u64::from_be_bytes(*time)))
}

impl<L: Data, R: Data> LeftJoin<L, R> {
    pub fn new(pipes: Pipes<Either<L, R>, LeftJoined<L, R>, Either<L, R>>, before_us: u64, after_us: u64) -> Self {
        let sides = Sides { reach_us: [after_us, before_us], ..Sides::default() };
        LeftJoin { pipes, sides, keepers: (Keeper::new(), Keeper::new()) }
    }
}

impl Sides {
    fn of<'a>(&self, key: &'a [u8], side: u8) -> Timeline<'a> {
        Timeline { slot: self.slot, key, side }
    }

    /// Gives `matched` each of the other side's records that `record` matches, with the pair's time, and keeps `record`.
    fn meet<T: Data, Other: Data>(
        &mut self,
        step: &mut Step<'_>,
        (tag, side, time_us): (Tag, u8, u64),
        (record, keeper): (&T, &Keeper<T>),
        mut matched: impl FnMut(u64, Lineage, Other),
    ) -> Result<()> {
        let (lineage, key, mut mark) = (step.lineage_to_store(tag.lineage), step.keys.bytes(tag.key), UNMATCHED);
        let [own_us, others_us] = [side, 1 - side].map(|it| self.reach_us[usize::from(it)]);
        let within = time_us.saturating_sub(others_us)..=time_us + own_us;
        self.of(key, 1 - side).visit(&mut step.rows, within, |other_us, entry| {
            let ((_, lineage), other) = open(entry)?;
            matched(time_us.max(other_us), lineage, decode(other)?);
            mark = MATCHED;
            Ok((side == RIGHT).then_some(MATCHED))
        })?;
        self.entry.clear();
        postcard::to_io(&(mark, lineage), &mut self.entry)?;
        step.rows.note_kept(key, keeper.encode(record, &mut self.entry)?);
        self.of(key, side).insert(&mut step.rows, time_us, &self.entry, false)?;
        self.deadlines.timers.set(time_us + own_us + 1, &[key, &[side], &time_us.to_be_bytes()].concat());
        Ok(())
    }
}

impl<L: Data + Timed, R: Data + Timed> LeftJoin<L, R> {
    /// Removes the records that nothing more can match, and gives those of the left side that nothing has.
    fn close(&mut self, step: &mut Step<'_>, kept_count: usize) -> Result<()> {
        let (due, mut output) = (self.sides.deadlines.advance(step, kept_count)?, self.pipes.output.write());
        let due = due.iter().map(read_timer).collect::<Option<Vec<_>>>().ok_or_else(damaged)?;
        let heads = Vec::from_iter(due.iter().map(|(key, side, _)| self.sides.of(key, *side).head_name()));
        step.rows.resolve_all(&Vec::from_iter(heads.iter().map(Vec::as_slice)))?;
        for (key, side, time_us) in due {
            self.sides.of(key, side).remove_before(&mut step.rows, time_us + 1, |time_us, entry| {
                if let (LEFT, ((UNMATCHED, lineage), left)) = (side, open(entry)?) {
                    let time_us = time_us + self.sides.reach_us[usize::from(LEFT)];
                    let tag = Tag { rank: Rank::FIRST, key: step.keys.add_timed(key, time_us), lineage };
                    output.push(tag, LeftJoined { left: decode(left)?, right: None, time_us });
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

impl<L: Data + Timed, R: Data + Timed> Operator for LeftJoin<L, R> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (records, sides) = (self.pipes.input.read(), &mut self.sides);
        let (mut timely, mut heads) = (Vec::with_capacity(records.len()), Vec::new());
        step.attempt_each(records, &mut self.pipes.side.write(), |step, late, tag, record| {
            let time_us = time_of(&record);
            if time_us < sides.deadlines.watermark_of(step, tag.key) {
                step.count_late();
                late.push(tag, record);
            } else {
                heads.extend([LEFT, RIGHT].map(|side| sides.of(step.keys.bytes(tag.key), side).head_name()));
                timely.push(((tag, time_us), record));
            }
            Ok(())
        })?;
        step.rows.resolve_all(&Vec::from_iter(heads.iter().map(Vec::as_slice)))?;
        let records = timely.iter().map(|(arrival, record)| (*arrival, record));
        step.attempt_borrowed(records, &mut self.pipes.output.write(), |step, output, (tag, own_us), record| {
            // A pair has the same lineage whichever of the two came first.
            let mut pair = |time_us, (left_lineage, left): (Lineage, L), (right_lineage, right): (Lineage, R)| {
                let lineage = left_lineage.pair(right_lineage);
                output
                    .push(Tag { rank: Rank::FIRST, lineage, ..tag }, LeftJoined { left, right: Some(right), time_us });
            };
            match record {
                Either::Left(left) => {
                    sides.meet(step, (tag, LEFT, own_us), (left, &self.keepers.0), |time_us, lineage, right| {
                        pair(time_us, (tag.lineage, left.clone()), (lineage, right));
                    })
                }
                Either::Right(right) => {
                    sides.meet(step, (tag, RIGHT, own_us), (right, &self.keepers.1), |time_us, lineage, left| {
                        pair(time_us, (lineage, left), (tag.lineage, right.clone()));
                    })
                }
            }
        })?;
        self.close(step, timely.len())
    }

    fn guess_rows(&self, keys: &[&[u8]], rows: &mut Vec<Vec<u8>>) {
        rows.extend(keys.iter().flat_map(|key| [LEFT, RIGHT].map(|side| self.sides.of(key, side).head_name())));
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        it.keys
            .iter()
            .try_for_each(|key| [LEFT, RIGHT].into_iter().try_for_each(|side| self.sides.of(key, side).find(it)))
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let keys = it.keys;
        self.sides
            .deadlines
            .timers
            .remove(it, &|timer| read_timer(timer).is_some_and(|(key, ..)| keys.contains(key)))?;
        keys.iter()
            .try_for_each(|key| [LEFT, RIGHT].into_iter().try_for_each(|side| self.sides.of(key, side).erase(it)))
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        (self.sides.deadlines, self.sides.slot) = Deadlines::restore(from)?;
        Ok(())
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let portion = from.portion;
        self.sides.deadlines.inherit(from, |timer| portion.has_key(read_timer(timer)?.0).then(|| timer.to_vec()))
    }

    fn check_entry(&self, row_key: &[u8], row: &[u8]) -> Result<()> {
        let check = |side| if side == LEFT { Slot::check_record::<L> } else { Slot::check_record::<R> };
        Timeline::check(row_key, row, |side, entry| check(side)(open(entry)?.1))
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.sides.deadlines.cut(state)
    }

    fn order(&self) -> Order {
        Order::Ends
    }

    fn deadlines(&self) -> Option<&Deadlines> {
        Some(&self.sides.deadlines)
    }

    fn suffix_bytes(&self) -> usize {
        0
    }

    /// It has only entries.
    fn check_value(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn timer_bytes(&self) -> usize {
        self.sides.deadlines.timers.size_bytes()
    }

    fn next_event_timer_us(&self) -> Option<u64> {
        self.sides.deadlines.timers.next_us()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.sides.deadlines.next_timer_us()
    }
}

/// Shows the records that the key keeps on each side.
pub(crate) fn show<L: Data, R: Data>(it: &mut Inspection<'_>) -> Result<()> {
    Deadlines::show(it)?;
    let left = Timeline::show(it, LEFT, |_, entry| Ok(json(&decode::<L>(open(entry)?.1)?)))?;
    let right = Timeline::show(it, RIGHT, |_, entry| Ok(json(&decode::<R>(open(entry)?.1)?)))?;
    it.add_list("left", left);
    it.add_list("right", right);
    Ok(())
}
