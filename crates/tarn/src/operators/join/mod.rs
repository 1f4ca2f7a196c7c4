//! The interval join.
//!
//! A key keeps its records in *buckets*, one for each stretch of time as long as the interval. So a record need look in only
//! two, and timers remove a bucket whole.
//!
//! A bucket's newest records, of both sides, are in one row, which is its *open page*. Most buckets have no more than that.
//! When the page is full, each side's records move on to that side's chain, as one entry.

mod pages;

use super::deadlines::Deadlines;
use super::older_rows::{self, MARK};
use super::values::Slot;
use super::{Bequest, ENGINE_SLOT, Operator, Pipes, Restore};
use crate::api::time::{Timed, time_of};
use crate::api::windowed::Joined;
use crate::collections::allowance::Allowance;
use crate::collections::chain::{self, Chain, NEVER, chain_name, put_chain_name};
use crate::encoding::{Data, Keeper, decode};
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use crate::step::packed::Packed;
use crate::step::pipe::Tag;
use crate::step::rows::Rows;
use crate::task::editing::Editing;
use crate::task::queryable::{Inspection, json};
use either::Either;
use pages::{ALONE, BOTH, CHAINED, Kept, LEFT, PAGE_BYTES, RIGHT, is_open_page, label, read_chained, read_open_page};
use std::ops::RangeInclusive;
use tarn_state::{Row, State};

pub(crate) struct IntervalJoin<L, R> {
    pipes: Pipes<Either<L, R>, Joined<L, R>, Either<L, R>>,
    buckets: Buckets,
    keepers: (Keeper<L>, Keeper<R>),
}

#[derive(Default)]
struct Buckets {
    slot: u8,
    /// For each side, how much later than one of its records a match may be.
    reach_us: [u64; 2],
    deadlines: Deadlines,
    /// The time of the last record. It only guides reading ahead.
    last_us: Option<u64>,
    /// A bucket that starts before this may have chains of which its open page says nothing.
    older_until_us: u64,
    entry: Vec<u8>,
    page: Vec<u8>,
}

impl<L: Data, R: Data> IntervalJoin<L, R> {
    pub fn new(pipes: Pipes<Either<L, R>, Joined<L, R>, Either<L, R>>, before_us: u64, after_us: u64) -> Self {
        let buckets = Buckets { reach_us: [after_us, before_us], ..Buckets::default() };
        IntervalJoin { pipes, buckets, keepers: (Keeper::new(), Keeper::new()) }
    }
}

/// A record's tag, its side and its time.
type Arrival = (Tag, (usize, u64));

impl Buckets {
    fn width_us(&self) -> u64 {
        self.reach_us[LEFT] + self.reach_us[RIGHT] + 1
    }

    fn name(&self, key: &[u8], side: usize, bucket: u64) -> Vec<u8> {
        chain_name(self.slot, key, &[&label(side, bucket)])
    }

    /// The times of the records that one at `time_us` on `side` matches.
    fn within(&self, side: usize, time_us: u64) -> RangeInclusive<u64> {
        time_us.saturating_sub(self.reach_us[1 - side])..=time_us + self.reach_us[side]
    }

    fn covering(&self, times: &RangeInclusive<u64>) -> RangeInclusive<u64> {
        times.start() / self.width_us()..=times.end() / self.width_us()
    }

    /// The open pages of the buckets that each record must look in, one after another. Its own bucket is among them.
    fn find_pages(&self, step: &mut Step<'_>, records: impl Iterator<Item = Arrival>) -> Result<Vec<Row>> {
        let mut names = Packed::default();
        for (tag, (side, time_us)) in records {
            for bucket in self.covering(&self.within(side, time_us)) {
                names.push_with(|name| put_chain_name(self.slot, step.keys.bytes(tag.key), &label(BOTH, bucket), name));
            }
        }
        step.rows.resolve_all(&names.slices()).map(<[Row]>::to_vec)
    }

    /// Gives `matched` each of the other side's records that `record` matches, and keeps it for those to come.
    fn meet<T: Data, Other: Data>(
        &mut self,
        step: &mut Step<'_>,
        (tag, (side, time_us)): Arrival,
        (record, keeper): (&T, &Keeper<T>),
        pages: &mut &[Row],
        mut matched: impl FnMut(Lineage, Other),
    ) -> Result<()> {
        let within = self.within(side, time_us);
        let (first, last) = self.covering(&within).into_inner();
        let pages = pages.split_off(..=(last - first) as usize).expect("each record's pages have been found");
        let (lineage, key) = (step.lineage_to_store(tag.lineage), step.keys.bytes(tag.key));
        let mut visit = |other: Kept<'_>| {
            if other.side != side
                && let ((other_us, lineage), other) = other.open()?
                && within.contains(&other_us)
            {
                matched(lineage, decode(other)?);
            }
            Ok(())
        };
        for (bucket, row) in (first..).zip(pages) {
            let is_chained = step.rows.get(*row, ENGINE_SLOT).is_some_and(|page| page.starts_with(&[CHAINED]));
            if is_chained || bucket * self.width_us() < self.older_until_us {
                let mut chain = Chain::open(step.rows.reborrow(), self.name(key, 1 - side, bucket))?;
                let mut cursor = chain.cursor();
                while let Some((_, entry)) = chain.advance(&mut cursor)? {
                    read_chained(1 - side, entry, &mut visit)?;
                }
            }
            read_open_page(step.rows.get(*row, ENGINE_SLOT).unwrap_or_default(), &mut visit)?;
        }

        self.entry.clear();
        postcard::to_io(&(time_us, lineage), &mut self.entry)?;
        step.rows.note_kept(key, keeper.encode(record, &mut self.entry)?);
        let bucket = time_us / self.width_us();
        self.keep(&mut step.rows, key, (side, bucket), pages[(bucket - first) as usize])
    }

    /// Adds the [`entry`](Self::entry) to a bucket, whose open page is in `row`.
    fn keep(&mut self, rows: &mut Rows<'_>, key: &[u8], (side, bucket): (usize, u64), row: Row) -> Result<()> {
        let stored = rows.get(row, ENGINE_SLOT);
        if stored.is_none() {
            self.set_timer(key, BOTH, bucket);
        }
        stored.unwrap_or(&[ALONE]).clone_into(&mut self.page);
        Kept { side, entry: &self.entry }.put(&mut self.page);
        if self.page.len() < PAGE_BYTES {
            rows.put(row, ENGINE_SLOT, Some(&self.page));
            return Ok(());
        }
        let mut pages = [MARK.to_vec(), MARK.to_vec()];
        read_open_page(&self.page, &mut |kept| {
            kept.put(&mut pages[kept.side]);
            Ok(())
        })?;
        for (side, page) in pages.iter().enumerate().filter(|(_, page)| *page != MARK) {
            let mut chain = Chain::open(rows.reborrow(), self.name(key, side, bucket))?;
            if chain.len() == 0 {
                self.set_timer(key, side, bucket);
            }
            chain.push(page, NEVER)?;
        }
        rows.put(row, ENGINE_SLOT, Some(&[CHAINED]));
        Ok(())
    }

    /// Has a chain or an open page removed once nothing can match its records.
    fn set_timer(&mut self, key: &[u8], side: usize, bucket: u64) {
        let reach_us = self.reach_us.get(side).copied().unwrap_or(self.reach_us[LEFT].max(self.reach_us[RIGHT]));
        self.page.clear();
        put_chain_name(self.slot, key, &label(side, bucket), &mut self.page);
        self.deadlines.timers.set((bucket + 1) * self.width_us() + reach_us, &self.page);
    }

    /// Nothing in a spent bucket can match, and removing it makes no output. So it may go a little at a time, and the
    /// watermark need not wait for that.
    fn remove_spent(&mut self, step: &mut Step<'_>, record_count: usize) -> Result<()> {
        let (watermark_us, mut allowance) = (self.deadlines.follow(step), Allowance::after_writing(step, record_count));
        let mut pages = Packed::default();
        while let Some(name) = allowance.next_due(&mut self.deadlines.timers, &mut step.rows, watermark_us)? {
            if is_open_page(&name) {
                pages.push([&name]);
                continue;
            }
            let mut chain = Chain::open(step.rows.reborrow(), name)?;
            chain.trim(&mut allowance)?;
            if chain.len() > 0 {
                self.deadlines.timers.set(watermark_us, chain.name());
            }
        }
        let rows = step.rows.resolve_all(&pages.slices())?.to_vec();
        rows.into_iter().for_each(|row| step.rows.put(row, ENGINE_SLOT, None));
        Ok(())
    }
}

impl<L: Data + Timed, R: Data + Timed> Operator for IntervalJoin<L, R> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (records, buckets) = (self.pipes.input.read(), &mut self.buckets);
        let mut timely = Vec::with_capacity(records.len());
        step.attempt_each(records, &mut self.pipes.side.write(), |step, late, tag, record| {
            let time_us = time_of(&record);
            if time_us < buckets.deadlines.watermark_of(step, tag.key) {
                step.count_late();
                late.push(tag, record);
            } else {
                buckets.last_us = Some(time_us);
                timely.push(((tag, (if record.is_left() { LEFT } else { RIGHT }, time_us)), record));
            }
            Ok(())
        })?;
        let pages = &mut &buckets.find_pages(step, timely.iter().map(|(arrival, _)| *arrival))?[..];
        let records = timely.iter().map(|(arrival, record)| (*arrival, record));
        step.attempt_borrowed(records, &mut self.pipes.output.write(), |step, output, arrival @ (tag, _), record| {
            // A pair has the same lineage whichever of the two came first.
            let mut pair = |(left_lineage, left): (Lineage, L), (right_lineage, right): (Lineage, R)| {
                output.push(Tag { lineage: left_lineage.pair(right_lineage), ..tag }, Joined { left, right });
            };
            match record {
                Either::Left(left) => buckets.meet(step, arrival, (left, &self.keepers.0), pages, |lineage, right| {
                    pair((tag.lineage, left.clone()), (lineage, right));
                }),
                Either::Right(right) => {
                    buckets.meet(step, arrival, (right, &self.keepers.1), pages, |lineage, left| {
                        pair((lineage, left), (tag.lineage, right.clone()));
                    })
                }
            }
        })?;
        buckets.remove_spent(step, timely.len())
    }

    /// Only the open pages, which say whether there is more.
    fn guess_rows(&self, keys: &[&[u8]], rows: &mut Vec<Vec<u8>>) {
        let Some(time_us) = self.buckets.last_us else { return };
        let [left, right] = [LEFT, RIGHT].map(|side| self.buckets.covering(&self.buckets.within(side, time_us)));
        for bucket in *left.start().min(right.start())..=*left.end().max(right.end()) {
            rows.extend(keys.iter().map(|key| self.buckets.name(key, BOTH, bucket)));
        }
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        self.buckets.deadlines.timers.find(it, &|name| chain::owner_of(name).map(|(_, key)| key))
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        for name in self.buckets.deadlines.timers.remove_chains(it)? {
            if is_open_page(&name) { it.take(&name, ENGINE_SLOT).map(drop)? } else { it.clear_chain(&name)? }
        }
        Ok(())
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let meta;
        (self.buckets.older_until_us, meta) = older_rows::read_meta(from.meta)?;
        (self.buckets.deadlines, self.buckets.slot) = Deadlines::restore(Restore { meta, ..from })?;
        Ok(())
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let (portion, slot, (older_until_us, meta)) = (from.portion, from.slot, older_rows::read_meta(from.meta)?);
        self.buckets.older_until_us = self.buckets.older_until_us.max(older_until_us);
        self.buckets.deadlines.inherit(Bequest { meta, ..from }, |name| portion.chain(name, slot))
    }

    fn check_entry(&self, row_key: &[u8], row: &[u8]) -> Result<()> {
        let mut check = |kept: Kept<'_>| [Slot::check_record::<L>, Slot::check_record::<R>][kept.side](kept.open()?.1);
        if is_open_page(row_key) {
            return read_open_page(row, &mut check);
        }
        let Some(chain::Entry { label, value, .. }) = chain::entry_in(row_key, row)? else { return Ok(()) };
        read_chained(if label.starts_with(&[LEFT as u8]) { LEFT } else { RIGHT }, value, &mut check)
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        Ok(older_rows::write_meta(self.buckets.older_until_us, &self.buckets.deadlines.cut(state)?))
    }

    fn deadlines(&self) -> Option<&Deadlines> {
        Some(&self.buckets.deadlines)
    }

    fn suffix_bytes(&self) -> usize {
        0
    }

    /// It has only entries.
    fn check_value(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn order(&self) -> super::Order {
        super::Order::Keeps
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
    let buckets = Buckets { slot: it.slot, reach_us: [after_us, before_us], ..Buckets::default() };
    it.meta = older_rows::read_meta(it.meta)?.1;
    // A bucket's timer is due in one of the two stretches after its own.
    let stretches = Deadlines::show(it)?.map(|due| buckets.covering(&due));
    let probes = it.probes(stretches.into_iter().flat_map(|them| them.start().saturating_sub(2)..=*them.end()));
    let mut sides = [Vec::new(), Vec::new()];
    for bucket in probes {
        let room = sides.each_ref().map(|records| it.limit.saturating_sub(records.len()));
        let mut add = |kept: Kept<'_>| {
            let (_, record) = kept.open()?;
            sides[kept.side].push(if kept.side == LEFT {
                json(&decode::<L>(record)?)
            } else {
                json(&decode::<R>(record)?)
            });
            Ok(())
        };
        for side in [LEFT, RIGHT] {
            let (_, entries) =
                it.chain(&buckets.name(it.key, side, bucket), room[side], |_, entry| Ok(entry.to_vec()))?;
            entries.iter().try_for_each(|entry| read_chained(side, entry, &mut add))?;
        }
        read_open_page(&it.engine_row(&buckets.name(it.key, BOTH, bucket))?.unwrap_or_default(), &mut add)?;
    }
    ["left", "right"].into_iter().zip(sides).for_each(|(field, records)| it.add_list(field, records));
    Ok(())
}
