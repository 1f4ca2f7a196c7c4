//! Tumbling windows, and others of which so few overlap that [blocks](super::sliding) would not pay.
//!
//! Each key has a row for each open window, under the key and the window's end.
//!
//! That end is a reading of the windows' [clock](crate::api::wall_clock), since two may end at one instant when it jumps.

use super::deadlines::Deadlines;
use super::values::Values;
use super::{Bequest, Operator, Order, Pipes, Restore};
use crate::api::time::{Timed, time_of};
use crate::api::windowed::{Window, Windows};
use crate::encoding::{Data, afresh, decode, decode_key};
use crate::step::Step;
use crate::step::fault::{Fault, Result};
use crate::step::lineage::Lineage;
use crate::step::pipe::{Rank, Tag};
use crate::task::editing::{Editing, Setting};
use crate::task::queryable::{Inspection, presented};
use serde::Serialize;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tarn_state::State;

/// How many rows are guessed for one frame, unless it has more records than that.
const GUESSES_MAX: usize = 4096;

pub(crate) struct FixedWindows<T, K, A, F> {
    pipes: Pipes<T, Window<K, A>, T>,
    windows: Windows,
    fold: Arc<F>,
    values: Values<Option<A>>,
    deadlines: Deadlines,
    /// The time of the last record that was not late. It only guides reading ahead.
    last_us: Option<u64>,
}

impl<T: Data + Timed, K: Data, A: Data + Default, F: Fn(&mut A, &T) + 'static> FixedWindows<T, K, A, F> {
    pub fn new(pipes: Pipes<T, Window<K, A>, T>, windows: Windows, fold: Arc<F>) -> Self {
        FixedWindows { pipes, windows, fold, values: Values::default(), deadlines: Deadlines::default(), last_us: None }
    }

    /// Gives the number of windows that it touched.
    fn fold_records(&mut self, step: &mut Step<'_>) -> Result<usize> {
        let (mut timely, mut places, mut row_key) = (Vec::new(), Vec::new(), Vec::new());
        for (tag, ends_us, record) in take_timely(step, &mut self.pipes, self.windows, &self.deadlines)? {
            let first_place = places.len();
            self.last_us = Some(time_of(&record));
            for end_us in self.windows.each_end(ends_us) {
                row_key.clear();
                row_key.extend(step.keys.bytes(tag.key).iter().chain(&end_us.to_be_bytes()));
                places.push((step.keys.add(&row_key), end_us));
            }
            timely.push(((tag, first_place..places.len()), record));
        }

        self.values.begin_step(step)?;
        let records = timely.iter().map(|(beside, record)| (beside.clone(), record));
        step.attempt_borrowed(records, &mut (), |step, (), (_, own_places), record| {
            places[own_places].iter().try_for_each(|&(key, end_us)| {
                if step.wants_spot_check() {
                    let stored = self.values.encoded(&step.rows, step.keys.resolved(key))?;
                    let (fold, record) = (self.fold.clone(), record.clone());
                    step.spot_check(key, move |sandbox| {
                        let mut value = decode::<Option<A>>(&stored)?.unwrap_or_default();
                        fold(&mut value, &afresh(&record));
                        sandbox.store(&value);
                        Ok(())
                    })?;
                }
                self.values.update(&mut step.rows, step.keys.resolved(key), |value| {
                    if value.is_none() {
                        self.deadlines.timers.set(self.windows.clock().time_of(end_us), step.keys.bytes(key));
                    }
                    (self.fold)(value.get_or_insert_default(), record);
                    Ok(())
                })
            })
        })?;
        self.values.end_step(&mut step.rows)?;
        Ok(places.len())
    }

    fn close_windows(&mut self, step: &mut Step<'_>, touched_count: usize) -> Result<()> {
        let (due, mut output) = (self.deadlines.advance(step, touched_count)?, self.pipes.output.write());
        let ids: Vec<_> = due.iter().map(|row_key| step.keys.add(row_key)).collect();
        self.values.begin_step(step)?;
        for (row_key, id) in due.iter().zip(ids) {
            let (key, end) = row_key.split_last_chunk().ok_or_else(|| Fault::new("its stored timers are damaged"))?;
            let end_us = u64::from_be_bytes(*end);
            self.values.update(&mut step.rows, step.keys.resolved(id), |value| {
                // There is none if the record that opened the window became a dead letter.
                let Some(value) = value.take() else { return Ok(()) };
                let lineage = Lineage::of_window(step.station.salt, key, end_us);
                let [start_us, end_us] = self.windows.bounds(end_us);
                let tag = Tag { rank: Rank::FIRST, key: step.keys.add_timed(key, end_us.saturating_sub(1)), lineage };
                output.push(tag, Window { key: decode_key(key)?, start_us, end_us, value });
                Ok(())
            })?;
        }
        self.values.end_step(&mut step.rows)
    }
}

impl<T: Data + Timed, K: Data, A: Data + Default, F: Fn(&mut A, &T) + 'static> Operator for FixedWindows<T, K, A, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let touched_count = self.fold_records(step)?;
        self.close_windows(step, touched_count)
    }

    fn guess_rows(&self, keys: &[&[u8]], rows: &mut Vec<Vec<u8>>) {
        let ends_us =
            self.last_us.into_iter().flat_map(|time_us| self.windows.each_end(self.windows.ends_around(time_us)));
        let guesses = ends_us.flat_map(|end_us| keys.iter().map(move |key| [key, &end_us.to_be_bytes()[..]].concat()));
        // A record may be in a thousand sliding windows, and guessing must not hold the worker up.
        rows.extend(guesses.take(keys.len().max(GUESSES_MAX)));
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        self.deadlines.timers.find(it, &|row_key| Some(key_of_row(row_key)))
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let keys = it.keys;
        let row_keys = self.deadlines.timers.remove(it, &|row_key| keys.contains(key_of_row(row_key)))?;
        row_keys.iter().try_for_each(|row_key| it.put_value(row_key, None))
    }

    fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        let (start_us, value) = setting.window();
        let Some(end_us) = end_of(self.windows, start_us) else { return Ok(()) };
        let row_key = [key, &end_us.to_be_bytes()].concat();
        let was_open = it.take(&row_key, it.slot())?.is_some();
        // The row holds an `Option`.
        it.put_value(&row_key, was_open.then_some(&[&[1], value].concat()))
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let (deadlines, slot) = Deadlines::restore(from)?;
        (self.deadlines, self.values) = (deadlines, Values::new(slot)?);
        Ok(())
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let portion = from.portion;
        self.deadlines.inherit(from, |row_key| portion.has_key(key_of_row(row_key)).then(|| row_key.to_vec()))
    }

    fn suffix_bytes(&self) -> usize {
        SUFFIX_BYTES
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        self.values.check(value)
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.deadlines.cut(state)
    }

    fn order(&self) -> Order {
        Order::Ends
    }

    fn deadlines(&self) -> Option<&Deadlines> {
        Some(&self.deadlines)
    }

    /// It has no chains.
    fn check_entry(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn timer_bytes(&self) -> usize {
        self.deadlines.timers.size_bytes()
    }

    fn next_event_timer_us(&self) -> Option<u64> {
        self.deadlines.timers.next_us()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.deadlines.next_timer_us()
    }
}

/// Takes the step's records, each with the ends of its windows. Those that are late go to the second output instead.
pub(super) fn take_timely<T: Data + Timed, U>(
    step: &mut Step<'_>,
    pipes: &mut Pipes<T, U, T>,
    windows: Windows,
    deadlines: &Deadlines,
) -> Result<Vec<(Tag, RangeInclusive<u64>, T)>> {
    let records = pipes.input.read();
    let mut timely = Vec::with_capacity(records.len());
    step.attempt_each(records, &mut pipes.side.write(), |step, late, tag, record| {
        let ends_us = windows.ends_around(time_of(&record));
        if *ends_us.start() <= windows.clock().reading_at(deadlines.watermark_of(step, tag.key)) {
            step.count_late();
            late.push(tag, record);
        } else {
            timely.push((tag, ends_us, record));
        }
        Ok(())
    })?;
    Ok(timely)
}

/// A window or a session that has yet to close, as it is shown.
#[derive(Serialize)]
pub(super) struct OpenWindow<A> {
    pub start_us: u64,
    pub end_us: u64,
    pub value: A,
}

/// Shows the stage's watermark, and gives the ends of the windows to look for, which are those among the stage's timers.
pub(super) fn ends_to_show(it: &mut Inspection<'_>, windows: Windows) -> Result<Vec<u64>> {
    let ends_us = Deadlines::show(it)?.map(|due| {
        let first_us = *windows.ends_around(due.start().saturating_sub(1)).start();
        windows.each_end(first_us..=windows.clock().reading_at(*due.end()))
    });
    Ok(it.probes(ends_us.into_iter().flatten()))
}

/// Shows the key's open windows. Each has a timer at its end.
pub(crate) fn show<A: Data>(it: &mut Inspection<'_>, windows: Windows) -> Result<()> {
    let mut open = Vec::new();
    for end_us in ends_to_show(it, windows)? {
        let value = it.value::<Option<A>>(&[it.key, &end_us.to_be_bytes()].concat())?.flatten();
        let [start_us, end_us] = windows.bounds(end_us);
        open.extend(value.map(|value| OpenWindow { start_us, end_us, value: presented(&value, it.presenters) }));
        if open.len() > it.limit {
            break;
        }
    }
    it.add_list("windows", open);
    Ok(())
}

/// The end of the window that is shown with this start, if any is.
pub(super) fn end_of(windows: Windows, start_us: u64) -> Option<u64> {
    let ends_us = windows.ends_around(start_us.min(crate::api::time::MICROS_MAX));
    windows.each_end(ends_us).filter(|end_us| windows.bounds(*end_us)[0] == start_us).last()
}

/// A row's key ends with its window's time.
pub(super) const SUFFIX_BYTES: usize = size_of::<u64>();

pub(super) fn key_of_row(row_key: &[u8]) -> &[u8] {
    &row_key[..row_key.len().saturating_sub(SUFFIX_BYTES)]
}
