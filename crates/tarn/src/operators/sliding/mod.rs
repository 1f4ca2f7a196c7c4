//! Sliding windows of which more than two overlap.
//!
//! A row for each window would have a record find, change and replicate as many rows as it has windows. So a key has one
//! row for each [block] of windows, and one timer, for the first of them that is open. A step takes each key's records
//! together, so that it reads and writes each row once.

pub(crate) mod block;
pub(crate) mod layout;
mod query;
mod store;
#[cfg(test)]
mod tests;

pub(crate) use query::show;

use super::values::Slot;
use super::windows::{end_of, key_of_row, take_timely};
use super::{Bequest, Operator, Order, Pipes, Restore};
use crate::api::time::{MICROS_MAX, Timed, time_of};
use crate::api::windowed::Window;
use crate::encoding::{Data, afresh, decode, decode_key, encode};
use crate::step::Step;
use crate::step::fault::{Result, catch};
use crate::step::lineage::Lineage;
use crate::step::packed::Packed;
use crate::step::pipe::{Rank, Tag};
use crate::task::editing::{Editing, Setting};
use block::{Block, Merge, Unmerged, take_span};
use foldhash::HashMap;
use layout::Layout;
use std::ops::RangeInclusive;
use std::sync::Arc;
use store::Store;
use tarn_state::{Row, State};

/// How many windows are closed together. Their rows' cache misses overlap, and the rows are still cached when they are used.
const CLOSED_TOGETHER: usize = 256;

pub(crate) struct SlidingWindows<T, K, A, F> {
    pipes: Pipes<T, Window<K, A>, T>,
    fold: Arc<F>,
    merge: Option<Arc<Merge<A>>>,
    store: Store,
    block: Block<A>,
    /// The time of the last record that was not late. It only guides reading ahead.
    last_us: Option<u64>,
}

/// One record's windows in one block.
struct Visit {
    /// The first of the step's records that has its key.
    group: usize,
    block_us: u64,
    record: usize,
    windows: RangeInclusive<u8>,
    /// The block's place among those of the step.
    row: usize,
}

impl<T: Data + Timed, K: Data, A: Data + Default, F: Fn(&mut A, &T) + 'static> SlidingWindows<T, K, A, F> {
    pub fn new(pipes: Pipes<T, Window<K, A>, T>, layout: Layout, fold: Arc<F>, merge: Option<Arc<Merge<A>>>) -> Self {
        SlidingWindows { pipes, fold, merge, store: Store::new(layout), block: Block::new(), last_us: None }
    }

    /// Gives the number of windows that it touched.
    fn fold_records(&mut self, step: &mut Step<'_>) -> Result<usize> {
        let layout = self.store.layout;
        let records = take_timely(step, &mut self.pipes, layout.windows, &self.store.deadlines)?;
        self.last_us = records.last().map(|(.., record)| time_of(record)).or(self.last_us);
        let (mut visits, rows) =
            plan_visits(step, layout, records.iter().map(|(tag, ends_us, _)| (*tag, ends_us.clone())))?;
        step.start_sampling();
        for visits in visits.chunk_by_mut(|one, next| one.group == next.group) {
            // Only if the job's code fails are a key's records taken singly, to find those at fault.
            if step.dead_letters.is_some() {
                step.rows.start_undo();
            }
            match catch(|| self.fold_visits(step, visits, &records, &rows)) {
                Err(fault) if fault.record_reason().is_some() && step.dead_letters.is_some() => step.rows.undo()?,
                Err(fault) => return Err(step.stop_at(fault)),
                Ok(()) => continue,
            }
            visits.sort_by_key(|visit| visit.record);
            let singly = visits.chunk_by(|one, next| one.record == next.record).map(|visits| {
                let (tag, _, record) = &records[visits[0].record];
                ((*tag, visits), record)
            });
            step.attempt_borrowed(singly, &mut (), |step, (), (_, visits), _| {
                self.fold_visits(step, visits, &records, &rows)
            })?;
        }
        step.rows.end_undo();
        Ok(visits.iter().map(|visit| visit.windows.len()).sum())
    }

    /// Folds some records of one key into their blocks. If it fails, it has set no timer.
    fn fold_visits(
        &mut self,
        step: &mut Step<'_>,
        visits: &[Visit],
        records: &[(Tag, RangeInclusive<u64>, T)],
        rows: &[Row],
    ) -> Result<()> {
        let (key, mut new_ends_us) = (records[visits[0].record].0.key, smallvec::SmallVec::<[u64; 2]>::new());
        let layout = self.store.layout;
        for visits in visits.chunk_by(|one, next| one.row == next.row) {
            let (block_us, row) = (visits[0].block_us, rows[visits[0].row]);
            let timer_window = self.store.read(&mut step.rows, step.keys.bytes(key), block_us, row, &mut self.block)?;
            for Visit { record, windows, .. } in visits {
                let turn = layout.turn(block_us, &records[*record].1);
                let (record, wants_spot_check, mut sample) = (&records[*record].2, step.wants_spot_check(), None);
                step.keep_alive();
                let fold = |value: &mut A| {
                    if wants_spot_check && sample.is_none() {
                        sample = Some(encoded(value));
                    }
                    (self.fold)(value, record);
                };
                match self.merge.is_some() && self.block.takes_panes() {
                    true => self.block.fold_into_pane(windows.clone(), turn, fold)?,
                    false => self.block.fold_into_each(windows.clone(), fold)?,
                }
                if let Some(before) = sample.transpose()? {
                    let (fold, record) = (self.fold.clone(), record.clone());
                    step.spot_check(key, move |sandbox| {
                        let mut value = decode(&before)?;
                        fold(&mut value, &afresh(&record));
                        sandbox.store(&value);
                        Ok(())
                    })?;
                }
            }
            if let Some(merge) = self.merge.as_deref().filter(|_| layout.has_turns()) {
                let open_us = layout.windows.ends_around(self.store.deadlines.watermark_of(step, key).min(MICROS_MAX));
                self.block.merge_turns_before(layout.turn_of(block_us, *open_us.start()), merge)?;
            }
            self.store.write(&mut step.rows, row, &mut self.block)?;
            let earlier = self.block.first_open().filter(|first| Some(*first) != timer_window);
            new_ends_us.extend(earlier.map(|window| layout.end_us(block_us, window)));
        }
        new_ends_us.into_iter().for_each(|end_us| self.store.set_timer(step.keys.bytes(key), end_us));
        Ok(())
    }

    /// Closes one instant's windows at a time, since each sets the timer of its block's next.
    fn close_windows(&mut self, step: &mut Step<'_>, touched_count: usize) -> Result<()> {
        self.store.deadlines.follow(step);
        let until_us = self.store.deadlines.round_end_us(step).unwrap_or(step.watermark.time_us);
        let (most, mut count) = (step.timers_max(touched_count), 0);
        while let Some(due_us) =
            self.store.deadlines.timers.next_us().filter(|due_us| *due_us <= until_us && count < most)
        {
            let (names, ends_us) = self.store.fire(&mut step.rows, due_us, CLOSED_TOGETHER.min(most - count))?;
            count += ends_us.len().max(1);
            if ends_us.len() == CLOSED_TOGETHER {
                self.store.expect_timers_after(ends_us[0]);
            }
            step.keep_alive();
            for ((key, row), end_us) in
                names.iter().map(key_of_row).zip(step.rows.resolve_all(&names.slices())?.to_vec()).zip(ends_us)
            {
                self.close_through(step, key, row, end_us)?;
            }
        }
        step.count_timers(count);
        self.store.deadlines.wait_or_hold_back(step, true);
        Ok(())
    }

    /// A block may have more timers than the one that it needs. Those find nothing to close.
    fn close_through(&mut self, step: &mut Step<'_>, key: &[u8], row: Row, end_us: u64) -> Result<()> {
        let layout = self.store.layout;
        let (block_us, last_due) = layout.locate(end_us);
        if let Some(earlier_us) = layout.simultaneous_end_before(block_us, end_us) {
            let row = step.rows.resolve(&[key, &layout::suffix(layout.locate(earlier_us).0)].concat())?;
            self.close_through(step, key, row, earlier_us)?;
        }
        let mut output = self.pipes.output.write();
        let timer_window = self.store.read(&mut step.rows, key, block_us, row, &mut self.block)?;
        let mut first_open = timer_window.or_else(|| self.block.first_open());
        while let Some(window) = first_open.filter(|window| *window <= last_due) {
            let (value, end_us) =
                (self.block.close(window, layout.last, self.merge.as_deref())?, layout.end_us(block_us, window));
            let lineage = Lineage::of_window(step.station.salt, key, end_us);
            let [start_us, end_us] = layout.windows.bounds(end_us);
            let tag = Tag { rank: Rank::FIRST, key: step.keys.add_timed(key, end_us.saturating_sub(1)), lineage };
            let key = decode_key::<K>(key)?;
            match value {
                Ok(value) => output.push(tag, Window { key, start_us, end_us, value }),
                Err(Unmerged { fault, values }) => {
                    step.attempt_lent(tag.key, &Window { key, start_us, end_us, value: values }, |_| Err(fault))?;
                    step.rows.end_undo();
                }
            }
            first_open = self.block.first_open();
        }
        if let Some(window) = first_open.filter(|_| first_open != timer_window) {
            self.store.set_timer(key, layout.end_us(block_us, window));
        }
        self.store.write(&mut step.rows, row, &mut self.block)
    }
}

/// Lists the visits of records, which come with the ends of their windows, by key and then by block. Also finds the rows.
fn plan_visits(
    step: &mut Step<'_>,
    layout: Layout,
    records: impl ExactSizeIterator<Item = (Tag, RangeInclusive<u64>)>,
) -> Result<(Vec<Visit>, Vec<Row>)> {
    let mut groups = HashMap::with_capacity_and_hasher(records.len(), Default::default());
    let (mut keys, mut visits, mut names) = (Vec::new(), Vec::with_capacity(2 * records.len()), Packed::default());
    for (record, (tag, ends_us)) in records.enumerate() {
        keys.push(step.keys.bytes(tag.key));
        let group = *groups.entry(keys[record]).or_insert(record);
        visits.extend(layout.blocks(ends_us).map(|(block_us, windows)| Visit {
            group,
            block_us,
            record,
            windows,
            row: 0,
        }));
    }
    visits.sort_by_key(|visit| (visit.group, visit.block_us));
    for (row, visits) in
        visits.chunk_by_mut(|one, next| (one.group, one.block_us) == (next.group, next.block_us)).enumerate()
    {
        names.push([keys[visits[0].group], &layout::suffix(visits[0].block_us)]);
        visits.iter_mut().for_each(|visit| visit.row = row);
    }
    Ok((visits, step.rows.resolve_all(&names.slices())?.to_vec()))
}

#[cold]
fn encoded(value: &impl Data) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    encode(value, &mut bytes).map(|()| bytes)
}

impl<T: Data + Timed, K: Data, A: Data + Default, F: Fn(&mut A, &T) + 'static> Operator for SlidingWindows<T, K, A, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let touched_count = self.fold_records(step)?;
        self.close_windows(step, touched_count)
    }

    fn guess_rows(&self, keys: &[&[u8]], rows: &mut Vec<Vec<u8>>) {
        let layout = self.store.layout;
        for (block_us, _) in
            self.last_us.into_iter().flat_map(|time_us| layout.blocks(layout.windows.ends_around(time_us)))
        {
            rows.extend(keys.iter().map(|key| [key, &layout::suffix(block_us)[..]].concat()));
        }
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        self.store.deadlines.timers.find(it, &|timer| Some(key_of_row(timer)))
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.store.erase(it)
    }

    fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        let (layout, (start_us, value)) = (self.store.layout, setting.window());
        let Some((block_us, window)) = end_of(layout.windows, start_us).map(|end_us| layout.locate(end_us)) else {
            return Ok(());
        };
        let mut rows = it.rows();
        let row = rows.resolve(&[key, &layout::suffix(block_us)].concat())?;
        self.store.read(&mut rows, key, block_us, row, &mut self.block)?;
        let (is_open, new) = (self.block.has(window), decode::<A>(value)?);
        if is_open {
            self.block.fold_into_each(window..=window, |old| *old = new.clone())?;
        }
        self.store.write(&mut rows, row, &mut self.block)?;
        it.has_changed = is_open;
        Ok(())
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        self.store.restore(from)
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        self.store.inherit(from)
    }

    fn suffix_bytes(&self) -> usize {
        super::windows::SUFFIX_BYTES
    }

    fn check_value(&self, row_key: &[u8], mut row: &[u8]) -> Result<()> {
        if row_key.last_chunk().copied().and_then(layout::block_in).is_none() {
            return Slot::check::<A>(layout::single_value(row)?);
        }
        while !row.is_empty() {
            Slot::check::<A>(take_span(&mut row)?.1)?;
        }
        Ok(())
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.store.cut(state)
    }

    fn order(&self) -> Order {
        Order::Ends
    }

    fn deadlines(&self) -> Option<&super::deadlines::Deadlines> {
        Some(&self.store.deadlines)
    }

    /// It has no chains.
    fn check_entry(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn timer_bytes(&self) -> usize {
        self.store.deadlines.timers.size_bytes()
    }

    fn next_event_timer_us(&self) -> Option<u64> {
        self.store.deadlines.timers.next_us()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.store.deadlines.next_timer_us()
    }
}
