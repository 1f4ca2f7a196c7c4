//! Joins each record with the version that a table had at the record's time.
//!
//! Records wait as in a sort, since only the watermark shows that no earlier change is still to come. Changes do not
//! wait: each goes straight to its place among its key's versions.

use super::deadlines::Deadlines;
use super::midway::check_at_rest;
use super::sort::{Batch, Release, SUFFIX_BYTES, Sorter};
use super::timeline::{Neighbours, Timeline};
use super::timers::{Purpose, Timers};
use super::values::Slot;
use super::{Bequest, KeyCheck, Operator, Order, Pipes, Portion, Restore};
use crate::api::temporal::Change;
use crate::api::time::{Timed, time_of};
use crate::collections::allowance::Allowance;
use crate::encoding::{Data, Keeper, afresh, decode};
use crate::plan::graph::Wiring;
use crate::step::Step;
use crate::step::fault::{Fault, Result};
use crate::step::pipe::Tag;
use crate::step::rows::Rows;
use crate::task::editing::Editing;
use crate::task::queryable::{Inspection, json};
use either::Either;
use serde::Serialize;
use std::sync::Arc;
use tarn_state::State;

pub(crate) struct JoinAsOf<T, K, V, U, F> {
    pipes: Pipes<Either<T, Change<K, V>>, U, T>,
    join: Arc<F>,
    sorter: Sorter<T, ()>,
    versions: Versions<V>,
}

/// Each key has a timeline, whose entries are an `Option<V>`.
struct Versions<V> {
    slot: u8,
    history_us: u64,
    /// Versions that had ended by this time may be removed.
    horizon_us: u64,
    /// Until it reaches them, the horizons of its forebears, which may have had a shorter history.
    floors: Vec<(Portion, u64)>,
    /// The time of the latest deletion that has been removed, of any key.
    forgotten_us: u64,
    /// One for each version that ends another, due when the horizon reaches it, and one for the end of each deletion's stay.
    purges: Timers,
    keeper: Keeper<Option<V>>,
    entry: Vec<u8>,
}

/// The sorter's part, the purges' part, the horizon, the floors and the latest deletion that has been removed.
type Meta<'a> = (&'a [u8], &'a [u8], u64, Vec<(Portion, u64)>, u64);

/// The encoding of `None`.
const DELETION: &[u8] = &[0];
/// For so long past the horizon a deletion stays, so that an earlier change which comes late does not bring its key back.
const DELETION_STAYS_US: u64 = 86_400_000_000;

impl<T: Data + Timed, K, V: Data, U, F> JoinAsOf<T, K, V, U, F> {
    pub fn new(
        pipes: Pipes<Either<T, Change<K, V>>, U, T>,
        history_us: u64,
        join: Arc<F>,
        wiring: &Wiring<'_>,
    ) -> Self {
        let (slot, horizon_us, floors, forgotten_us, purges, entry) = Default::default();
        let versions =
            Versions { slot, history_us, horizon_us, floors, forgotten_us, purges, keeper: Keeper::new(), entry };
        JoinAsOf { pipes, join, sorter: Sorter::new(wiring, Release::AsTheyCame), versions }
    }
}

impl<V: Data> Versions<V> {
    fn of<'a>(&self, key: &'a [u8]) -> Timeline<'a> {
        Timeline { slot: self.slot, key, side: 0 }
    }

    fn add(&mut self, rows: &mut Rows<'_>, key: &[u8], time_us: u64, value: &Option<V>) -> Result<()> {
        if time_us < self.forgotten_us && value.is_some() && self.of(key).latest(rows, self.forgotten_us)?.is_none() {
            return Err(Fault::of_record(
                "a change of its table is over a day later than its lag and history allow, and its key may have been deleted \
                 since; send the row again with a later time, or raise the history",
            ));
        }
        self.entry.clear();
        rows.note_kept(key, self.keeper.encode(value, &mut self.entry)? ^ time_us);
        let Neighbours { had_any, next_us } = self.of(key).insert(rows, time_us, &self.entry, true)?;
        if had_any {
            self.purges.set(next_us.unwrap_or(time_us), key);
        }
        if value.is_none() {
            self.purges.set(time_us + DELETION_STAYS_US, key);
        }
        Ok(())
    }

    /// The earliest time for which the table is sure to know a key, given that key's watermark.
    fn oldest_us(&self, key: &[u8], watermark_us: u64) -> u64 {
        let floors = self.floors.iter().filter(|(portion, _)| portion.has_key(key)).map(|(_, floor_us)| *floor_us);
        floors.fold(self.horizon_us.max(watermark_us.saturating_sub(self.history_us)), u64::max)
    }

    /// No record that waits is earlier than `passed_us`.
    fn follow(&mut self, passed_us: u64) {
        self.horizon_us = self.horizon_us.max(passed_us.saturating_sub(self.history_us));
        self.floors.retain(|(_, floor_us)| *floor_us > self.horizon_us);
    }

    /// Does this step's share of removing the versions that ended before the horizon.
    fn purge(&mut self, step: &mut Step<'_>, mut allowance: Allowance) -> Result<()> {
        // Each removes only what its own version ended, so that a key's long history goes in many steps.
        while let Some(due_us) = self.purges.next_us()
            && let Some(key) = allowance.next_due(&mut self.purges, &mut step.rows, self.horizon_us)?
        {
            if let Some((time_us, entry)) = self.of(&key).latest(&mut step.rows, due_us)? {
                let is_forgotten = entry == DELETION && time_us.saturating_add(DELETION_STAYS_US) <= due_us;
                self.forgotten_us = self.forgotten_us.max(if is_forgotten { time_us } else { 0 });
                self.of(&key).remove_before(&mut step.rows, time_us + u64::from(is_forgotten), |_, _| Ok(()))?;
            }
        }
        Ok(())
    }
}

impl<T: Data + Timed, K: Data, V: Data, U: Data, F: Fn(T, Option<&V>) -> U + 'static> JoinAsOf<T, K, V, U, F> {
    /// Adds the step's changes to the table, and gives its records.
    fn take_changes(&mut self, step: &mut Step<'_>) -> Result<Vec<(Tag, T)>> {
        let (mut records, mut changes) = (Vec::new(), Vec::new());
        for (tag, arrival) in self.pipes.input.read() {
            arrival.either(|record| records.push((tag, record)), |change| changes.push((tag, change)));
        }
        let heads =
            Vec::from_iter(changes.iter().map(|(tag, _)| self.versions.of(step.keys.bytes(tag.key)).head_name()));
        step.rows.resolve_all(&Vec::from_iter(heads.iter().map(Vec::as_slice)))?;
        step.attempt_borrowed(changes.iter().map(|(tag, change)| (*tag, change)), &mut (), |step, (), tag, change| {
            let time_us = time_of(change);
            self.versions.add(&mut step.rows, step.keys.bytes(tag.key), time_us, &change.value)?;
            // Records have left without it. It still counts for those to come, or the table would stay wrong.
            if time_us < self.sorter.deadlines.watermark_of(step, tag.key) {
                step.count_late();
            }
            Ok(())
        })?;
        Ok(records)
    }
}

impl<T: Data + Timed, K: Data, V: Data, U: Data, F: Fn(T, Option<&V>) -> U + 'static> Operator
    for JoinAsOf<T, K, V, U, F>
{
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let records = self.take_changes(step)?;
        let oldest_us = |key: &[u8], watermark_us| self.versions.oldest_us(key, watermark_us);
        let count =
            self.sorter.admit_from(step, records.into_iter(), oldest_us, &self.pipes.side, &Arc::new(|_: &T| ()))?;
        self.sorter.release(step, count, |step, Batch { peers, records, .. }| {
            let heads = Vec::from_iter(peers.iter().map(|it| self.versions.of(step.keys.bytes(it.key)).head_name()));
            step.rows.resolve_all(&Vec::from_iter(heads.iter().map(Vec::as_slice)))?;
            let records = records.drain(..).map(|(tag, record, ())| (tag, record));
            step.attempt_each(records, &mut self.pipes.output.write(), |step, output, tag, record| {
                let is_tried = step.wants_spot_check();
                let version = self.versions.of(step.keys.bytes(tag.key)).latest(&mut step.rows, time_of(&record))?;
                let stored = version.map_or(DELETION, |(_, entry)| entry);
                let (value, for_trial) = (decode::<Option<V>>(stored)?, is_tried.then(|| stored.to_vec()));
                if let Some(stored) = for_trial {
                    let (join, record) = (self.join.clone(), record.clone());
                    step.spot_check(tag.key, move |sandbox| {
                        sandbox.emit([join(afresh(&record), decode::<Option<V>>(&stored)?.as_ref())]);
                        Ok(())
                    })?;
                }
                output.push(tag, (self.join)(record, value.as_ref()));
                Ok(())
            })?;
            Ok(peers.len())
        })?;
        self.versions.follow(self.sorter.deadlines.passed_us());
        self.versions.purge(step, Allowance::after_writing(step, step.output.records as usize))
    }

    fn guess_rows(&self, keys: &[&[u8]], rows: &mut Vec<Vec<u8>>) {
        rows.extend(keys.iter().map(|key| self.versions.of(key).head_name()));
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        it.keys.iter().try_for_each(|key| self.versions.of(key).find(it))?;
        self.sorter.find(it)
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        it.keys.iter().try_for_each(|key| self.versions.of(key).erase(it))?;
        self.versions.purges.remove_keys(it)?;
        self.sorter.erase(it)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let meta = self.sorter.unmark(from.meta)?;
        let (meta, purges, horizon_us, floors, forgotten_us): Meta =
            if meta.is_empty() { Default::default() } else { postcard::from_bytes(meta)? };
        (self.versions.horizon_us, self.versions.floors) = (horizon_us, floors);
        self.versions.forgotten_us = forgotten_us;
        self.versions.slot = from.slots.claim(from.stage)?;
        self.versions.purges = Timers::restore(self.versions.slot, Purpose::Purges, purges)?;
        self.sorter.restore(Restore { meta, ..from })
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        check_at_rest(from.meta)?;
        let (meta, purges, horizon_us, floors, forgotten_us): Meta = postcard::from_bytes(from.meta)?;
        if from.is_discarded {
            // The table is read again from its start, and its horizon must follow that.
            return self.sorter.inherit(Bequest { meta, ..from }).map(|()| self.sorter.deadlines.forget_watermark());
        }
        self.versions.forgotten_us = self.versions.forgotten_us.max(forgotten_us);
        let purges = Timers::restore(from.former_slot, Purpose::Purges, purges)?;
        self.versions.purges.inherit(purges, from.state, |_, key| from.portion.key(key))?;
        for floor in floors.into_iter().chain([(from.former_portion, horizon_us)]) {
            if !self.versions.floors.contains(&floor) {
                self.versions.floors.push(floor);
            }
        }
        self.sorter.inherit(Bequest { meta, ..from })
    }

    fn outliving_row(&self, _: &[u8], value: &[u8], check: KeyCheck<'_>) -> Result<Option<Vec<u8>>> {
        self.sorter.renew(value, |_| (), check).map(Some)
    }

    fn suffix_bytes(&self) -> usize {
        SUFFIX_BYTES
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        self.sorter.check(value)
    }

    fn check_entry(&self, row_key: &[u8], row: &[u8]) -> Result<()> {
        Timeline::check(row_key, row, |_, entry| Slot::check_record::<Option<V>>(entry))
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let (sorter, purges) = (self.sorter.deadlines.cut(state)?, self.versions.purges.cut(state)?);
        let Versions { horizon_us, ref floors, forgotten_us, .. } = self.versions;
        self.sorter.mark(postcard::to_stdvec::<Meta>(&(&sorter, &purges, horizon_us, floors.clone(), forgotten_us))?)
    }

    fn order(&self) -> Order {
        Order::Sorts
    }

    fn deadlines(&self) -> Option<&Deadlines> {
        Some(&self.sorter.deadlines)
    }

    fn timer_bytes(&self) -> usize {
        self.sorter.deadlines.timers.size_bytes() + self.versions.purges.size_bytes()
    }

    fn next_event_timer_us(&self) -> Option<u64> {
        self.sorter.deadlines.timers.next_us()
    }

    fn next_timer_us(&self) -> Option<u64> {
        let owes_purge = self.versions.purges.next_us().is_some_and(|due_us| due_us <= self.versions.horizon_us);
        self.sorter.next_timer_us().or(owes_purge.then_some(0))
    }
}

/// Shows the key's versions, oldest first.
pub(crate) fn show<V: Data>(it: &mut Inspection<'_>) -> Result<()> {
    #[derive(Serialize)]
    struct Version<V> {
        time_us: u64,
        value: V,
    }
    let read = |time_us, entry: &[u8]| Ok(Version { time_us, value: json(&decode::<Option<V>>(entry)?) });
    let versions = Timeline::show(it, 0, read)?;
    it.add_list("versions", versions);
    Ok(())
}
