//! A stage with a value for each key, and collections and timers.

mod circling;
mod editing;
mod overdue;
mod recurring;

use super::deadlines::Deadlines;
use super::timers::{Fired, Purpose, Timers};
use super::values::Values;
use super::{Bequest, Operator, Order, Restore};
use crate::api::context::{Context, StateContext, Timer, TimerContext, TimerProgress};
use crate::backlog::Moment;
use crate::collections::{Catalog, Purges, Store, catalog};
use crate::encoding::{Data, afresh, decode};
use crate::features::{Filling, Forgotten};
use crate::plan::graph::Wiring;
use crate::step::fault::{Fault, Result};
use crate::step::fusion::{Held, Receiver};
use crate::step::lineage::Lineage;
use crate::step::pipe::{Pipe, Rank, Tag};
use crate::step::station::salt_of;
use crate::step::{KeyBytes, KeyId, Resolved, Step};
use crate::task::editing::{Editing, Setting};
use crate::task::queryable::{Inspection, presented};
use crate::upgrade::migration::Migration;
use circling::Circling;
use foldhash::HashSet;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;
use tarn_state::State;

const UNTIMED: &str = "it has an event-time timer, but no watermark arrives; read its input with timed_source";
const NO_FUNCTION: &str = "it has timers that have yet to fire, but no function for them now; keep that function until they \
                           have fired, or have it do nothing if they are not wanted";

/// How many timers may fire between two records of one key and instant, or of one key before its record. A step cannot end there, so it holds all they give.
const BETWEEN_PEERS_MAX: usize = 1 << 22;

pub(crate) struct Stateful<U, K, S, F, G> {
    output: Rc<Pipe<U>>,
    /// For a record, and for a timer.
    functions: Arc<(F, G)>,
    memory: Memory<K, S>,
    due: Due,
    /// How many records it has had in this round.
    record_count: usize,
    /// If this round has left timers by the clock overdue: the keys that have had theirs fired all the same.
    caught_up: Option<HashSet<KeyBytes>>,
    /// If the job gave it a function for timers.
    timer_kind: Option<TimerKind>,
}

/// When a stage's timers by the clock fire.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TimerKind {
    /// When they are due, and before any record of their key.
    Clock,
    /// The same, but they are only for forgetting, and give no records.
    Expiry,
    /// Only once the [read mark](tarn_protocol::Watermark::read_us) has reached them too. They are for forgetting.
    ReadMark,
}

/// Timers that are about to fire. They have no record for a dead letter to show.
type Due = Vec<((Tag, Dated), ())>;

/// A timer, and the event time of what it gives.
type Dated = (Timer, u64);

/// Its timers by the clock, its purges, its watermark and timers by that, and the shapes of its collections.
/// [`TimerProgress::fired_us`] follows, unless that is 0, and then what it has [`Forgotten`] and what is [`Filling`], if anything.
pub(crate) type Meta<'a> = (&'a [u8], &'a [u8], &'a [u8], Vec<catalog::Entry>);

/// All that the stage keeps.
struct Memory<K, S> {
    slot: u8,
    /// For its timers' lineages.
    salt: u64,
    values: Values<S>,
    timers: Timers,
    progress: TimerProgress,
    forgotten: Forgotten,
    /// If a timed source leads here.
    deadlines: Option<Deadlines>,
    /// Whether each of those has its lineage in front of its key.
    keeps_lineage: bool,
    timers_give_records: bool,
    /// Why an event-time timer may give none in this backfill.
    refusal: Option<String>,
    /// When the timers that the call at hand has asked for are due. They are set only if it succeeds.
    new_timers: Vec<Timer>,
    /// The keys whose sorted records have set timers that were overdue at once, in this round.
    behind: HashSet<KeyBytes>,
    /// The keys that have been given timers by the clock which were due at once, since their last record of this round.
    newly_due: HashSet<KeyBytes>,
    /// Whether its timers by the clock come before their keys' records.
    timers_come_first: bool,
    purges: Purges,
    catalog: Catalog,
    key: PhantomData<K>,
}

impl<U, K, S: Data + Default, F, G> Stateful<U, K, S, F, G> {
    pub fn new(
        output: Rc<Pipe<U>>,
        functions: Arc<(F, G)>,
        wiring: &Wiring<'_>,
        is_timed: bool,
        timer_kind: Option<TimerKind>,
        name: &str,
    ) -> Self {
        let (slot, values, timers, progress, new_timers, behind, newly_due, purges, catalog, key) = Default::default();
        let (deadlines, keeps_lineage) = (is_timed.then(Deadlines::default), wiring.keeps_lineage());
        let memory = Memory {
            slot,
            salt: 0,
            values,
            timers,
            progress,
            forgotten: Forgotten::default(),
            deadlines,
            keeps_lineage,
            timers_give_records: timer_kind == Some(TimerKind::Clock),
            refusal: wiring.graph.backfill.at_timers.get().and_then(|stages| stages.get(name).cloned()),
            new_timers,
            behind,
            newly_due,
            timers_come_first: timer_kind != Some(TimerKind::ReadMark),
            purges,
            catalog,
            key,
        };
        Stateful { output, functions, memory, due: Vec::new(), record_count: 0, caught_up: None, timer_kind }
    }
}

impl<U, K, S, F, G> Stateful<U, K, S, F, G> {
    /// Fails if it has taken on timers that it would drop.
    fn check_timers(&self) -> Result<()> {
        let mut all = self.memory.deadlines.iter().map(|it| &it.timers).chain([&self.memory.timers]);
        let would_drop = self.timer_kind.is_none() && all.any(|timers| timers.next_us().is_some());
        if would_drop { Err(Fault::new(NO_FUNCTION)) } else { Ok(()) }
    }
}

impl<K, S: Data + Default> Memory<K, S> {
    /// All that is kept for the key in `tag`, for one call of the job's code.
    #[inline(always)]
    fn open<'a>(
        &'a mut self,
        step: &'a mut Step<'_>,
        (tag, key): (&Tag, Resolved),
        fired: Option<Dated>,
    ) -> Result<(&'a mut S, TimerContext<'a, K>)> {
        let watermark_us = self.watermark_us(step, tag);
        let value = self.values.open(&step.rows, key)?;
        let context = Context::new(
            step.input.clock_us,
            &mut step.randoms[step.station.index],
            step.keys.bytes_if_asked(tag.key),
            &step.station.counters,
        );
        let store = Store {
            rows: step.rows.reborrow(),
            slot: self.slot,
            purges: &mut self.purges,
            catalog: Some(&mut self.catalog),
        };
        self.new_timers.clear();
        let context = StateContext { context, store, watermark_us };
        let (progress, cause) = (self.progress, tag.lineage.cause());
        let (fired, time_us) = (fired.map(|it| it.0), fired.map_or(0, |it| it.1));
        let (new_timers, forgotten) = (&mut self.new_timers, &mut self.forgotten);
        Ok((value, TimerContext { context, new_timers, fired, progress, forgotten, cause, time_us }))
    }

    #[inline(always)]
    fn watermark_us(&self, step: &Step<'_>, tag: &Tag) -> u64 {
        self.deadlines.as_ref().map_or(0, |deadlines| deadlines.watermark_of(step, tag.key))
    }

    #[inline(always)]
    fn may_answer(&self, tag: &Tag) -> bool {
        self.timers_give_records && tag.lineage.cause().is_request()
    }

    /// Keeps what a call that succeeded has done.
    #[inline(always)]
    fn close(&mut self, step: &mut Step<'_>, (tag, key): (&Tag, Resolved), time_us: u64) -> Result<()> {
        self.values.close(&mut step.rows, key)?;
        if self.new_timers.is_empty() { Ok(()) } else { self.set_timers(step, tag, time_us) }
    }

    #[inline(never)]
    fn set_timers(&mut self, step: &mut Step<'_>, tag: &Tag, time_us: u64) -> Result<()> {
        for (index, timer) in (0..).zip(&self.new_timers) {
            let key = step.keys.bytes(tag.key);
            let (timers, due_us, time_us) = match (*timer, &mut self.deadlines) {
                (Timer::ProcessingTime(due_us), _) => {
                    if due_us <= step.input.clock_us && self.timers_come_first && !step.timers_await_loading {
                        self.newly_due.insert(key.into());
                    }
                    (&mut self.timers, due_us, time_us)
                }
                (Timer::EventTime(due_us), Some(deadlines)) => {
                    if due_us <= deadlines.watermark_us && step.keys.has_times() {
                        self.behind.insert(key.into());
                    }
                    (&mut deadlines.timers, due_us, if time_us < due_us { 0 } else { time_us })
                }
                (Timer::EventTime(_), None) => return Err(Fault::new(UNTIMED)),
            };
            step.rows.note_kept(key, if let Timer::EventTime(_) = timer { !due_us } else { due_us });
            match self.keeps_lineage {
                true => timers.set_dated(due_us, time_us, &tag.lineage.timer(self.salt, index).before(key)),
                false => timers.set_dated(due_us, time_us, key),
            }
        }
        Ok(())
    }

    /// Makes a trial of the call that is about to be made for the key in `tag`.
    #[cold]
    fn spot_check<I: IntoIterator<Item: Data>>(
        &mut self,
        step: &mut Step<'_>,
        tag: &Tag,
        fired: Option<Dated>,
        call: impl Fn(&mut S, &mut TimerContext<K>) -> Result<I> + 'static,
    ) -> Result<()> {
        let key = step.keys.resolved(tag.key);
        let (slot, stored) = (self.slot, self.values.encoded(&step.rows, key)?);
        let (watermark_us, progress, cause) = (self.watermark_us(step, tag), self.progress, tag.lineage.cause());
        let (fired, time_us) = (fired.map(|it| it.0), fired.map_or(0, |it| it.1));
        let forgotten = self.forgotten.clone();
        step.spot_check(tag.key, move |sandbox| {
            let forgotten = &mut forgotten.clone();
            let (mut value, mut purges, mut new_timers) = (decode(&stored)?, Purges::default(), Vec::new());
            let (context, rows) = sandbox.context_and_rows();
            let context =
                StateContext { context, store: Store { rows, slot, purges: &mut purges, catalog: None }, watermark_us };
            let mut cx =
                TimerContext { context, new_timers: &mut new_timers, fired, progress, forgotten, cause, time_us };
            let records = call(&mut value, &mut cx)?;
            sandbox.emit(records);
            sandbox.store(&(value, new_timers));
            Ok(())
        })
    }

    /// Takes the timers of one instant only, since they may set others that are due before the rest.
    fn take_instant(&mut self, step: &mut Step<'_>, instant: Timer, limit: usize, due: &mut Due) -> Result<()> {
        let (state, keys, keeps_lineage) = (step.rows.unwatched(), &mut *step.keys, self.keeps_lineage);
        match (instant, &mut self.deadlines) {
            (Timer::ProcessingTime(due_us), deadlines) => {
                let dating = deadlines.as_ref().filter(|_| self.timers_give_records);
                self.timers.fire_with_times(state, due_us, limit, |timer| {
                    let tag = tag_of(timer.key, keeps_lineage, |key| keys.add(key));
                    due.push(((tag, dated(timer, keys.bytes(tag.key), dating)), ()));
                })
            }
            (Timer::EventTime(due_us), deadlines) => {
                let timers = &mut deadlines.as_mut().expect("it has such a timer").timers;
                timers.fire_with_times(state, due_us, limit, |Fired { time_us, key, .. }| {
                    let tag = tag_of(key, keeps_lineage, |key| keys.add_timed(key, due_us.saturating_sub(1)));
                    due.push(((tag, (instant, time_us.max(due_us.saturating_sub(1)))), ()));
                })
            }
        }
    }

    /// When the first event-time timer is due, if both the watermark and `until_us` have reached it.
    fn overdue_us(&self, until_us: u64) -> Option<u64> {
        self.deadlines.as_ref()?.overdue_us().filter(|due_us| *due_us <= until_us)
    }

    /// Fires up to `most` of the timers that the watermark has reached and are due by `until_us`, and gives how many.
    fn fire_overdue<
        U: Data,
        F: 'static,
        G: Fn(&mut S, &mut TimerContext<K>) -> J + 'static,
        J: IntoIterator<Item = U>,
    >(
        &mut self,
        step: &mut Step<'_>,
        until_us: u64,
        most: usize,
        due: &mut Due,
        functions: &Arc<(F, G)>,
        output: &Pipe<U>,
    ) -> Result<usize> {
        let mut count = 0;
        while let Some(due_us) = self.overdue_us(until_us).filter(|_| count < most) {
            self.take_instant(step, Timer::EventTime(due_us), most - count, due)?;
            count += due.len().max(1);
            self.fire(step, due, functions, output)?;
        }
        Ok(count)
    }

    /// Calls the job's code for each of the timers.
    fn fire<U: Data, F: 'static, G: Fn(&mut S, &mut TimerContext<K>) -> J + 'static, J: IntoIterator<Item = U>>(
        &mut self,
        step: &mut Step<'_>,
        due: &mut Due,
        functions: &Arc<(F, G)>,
        output: &Pipe<U>,
    ) -> Result<()> {
        self.values.begin_step(step)?;
        step.attempt_each(due.drain(..), &mut (), |step, (), (tag, timer), ()| {
            let tag = if self.may_answer(&tag) { recurring::fire(step, self.slot, tag)? } else { tag };
            if step.wants_spot_check() {
                let functions = functions.clone();
                self.spot_check(step, &tag, Some(timer), move |value, cx| Ok((functions.1)(value, cx)))?;
            }
            let place = (&tag, step.keys.resolved(tag.key));
            let (value, mut cx) = self.open(step, place, Some(timer))?;
            let mut records = (functions.1)(value, &mut cx).into_iter().peekable();
            let time_us = cx.time_us;
            if let (Some(refusal), Timer::EventTime(_)) = (&self.refusal, timer.0)
                && records.peek().is_some()
            {
                return Err(Fault::new(refusal));
            }
            // Or else a timer that always sets another would keep a backfill from ending.
            let (Timer::ProcessingTime(due_us) | Timer::EventTime(due_us)) = timer.0;
            if step.input.rows_end_us.is_some_and(|end_us| due_us > end_us) {
                self.new_timers.clear();
            }
            if self.may_answer(&tag) && !self.new_timers.is_empty() {
                recurring::note_timers(step, self.slot, tag, self.salt, self.new_timers.len())?;
            }
            let own = step.station;
            output.emit_all(step, &tag, &mut Held::<()>(None), records, |step| self.close(step, place, time_us))?;
            step.enter(own);
            Ok(())
        })
    }
}

/// A timer by the clock, of `key`. One that gives no records has no `deadlines` here, and keeps the date that it was given.
#[inline]
fn dated(timer: Fired<'_>, key: &[u8], deadlines: Option<&Deadlines>) -> Dated {
    (Timer::ProcessingTime(timer.due_us), timer.time_us.max(deadlines.map_or(0, |it| it.watermark_of_key(key))))
}

#[inline]
fn tag_of(timer: &[u8], has_lineage: bool, mention: impl FnOnce(&[u8]) -> KeyId) -> Tag {
    let (lineage, key) = Lineage::of_stored_timer(timer, has_lineage);
    Tag { rank: Rank::FIRST, key: mention(key), lineage: lineage.unwrap_or_default() }
}

impl<T: Data, U: Data, K, S: Data + Default, F, G, I, J> Receiver<T> for Stateful<U, K, S, F, G>
where
    F: Fn(T, &mut S, &mut TimerContext<K>) -> Result<I> + 'static,
    G: Fn(&mut S, &mut TimerContext<K>) -> J + 'static,
    I: IntoIterator<Item = U>,
    J: IntoIterator<Item = U>,
{
    #[inline(always)]
    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        if self.caught_up.is_some() || !self.memory.newly_due.is_empty() {
            self.fire_before_record(step, *tag)?;
        }
        let memory = &mut self.memory;
        self.record_count += 1;
        if self.timer_kind == Some(TimerKind::ReadMark) {
            memory.progress.moment_us = Moment::in_backlog(step, *tag).time_us;
        }
        if step.wants_spot_check() {
            let (functions, record) = (self.functions.clone(), record.get().clone());
            memory.spot_check(step, tag, None, move |value, cx| (functions.0)(afresh(&record), value, cx))?;
        }
        if memory.may_answer(tag) {
            recurring::note_request(step, memory.slot, *tag)?;
        }
        let place = (tag, step.keys.resolved(tag.key));
        let (value, mut cx) = memory.open(step, place, None)?;
        let records = (self.functions.0)(record.take(), value, &mut cx)?;
        // Hardly any stage changes the cause, and the compiler then sees that the tag goes on as it is.
        let (cause, time_us, changed) = (cx.cause, cx.time_us, &mut None);
        let onward = match cause == tag.lineage.cause() {
            true => tag,
            false => changed.insert(Tag { lineage: tag.lineage.with_cause(cause), ..*tag }),
        };
        self.output.emit_all(step, onward, record, records, |step| memory.close(step, place, time_us))
    }

    fn find_rows(&mut self, step: &mut Step<'_>) -> Result<()> {
        self.memory.values.begin_step(step)
    }

    fn follows_times(&self) -> bool {
        self.memory.deadlines.is_some()
    }

    /// Sorted records bring the watermark with them, and each comes after the timers that are due by its time. Those that
    /// the stage had before this round have fired already, so these are only the ones that its records set.
    fn reach(&mut self, step: &mut Step<'_>, key: KeyId, time_us: u64, most: usize) -> Result<usize> {
        let (time_us @ 1.., Some(deadlines)) = (step.watermark.time_us.min(time_us), &mut self.memory.deadlines) else {
            return Ok(0);
        };
        deadlines.watermark_us = deadlines.watermark_us.max(time_us);
        // Or else a sampled step would start its trials afresh for every record.
        let is_sampled = step.input.is_sampled;
        step.input.is_sampled &= self.record_count == 0;
        let count = self.memory.fire_overdue(step, time_us, most, &mut self.due, &self.functions, &self.output)?;
        // Other keys' timers may wait for another step, but not those that this key's earlier records have set.
        if count == most && self.memory.behind.contains(step.keys.bytes(key)) {
            self.catch_up(step, time_us)?;
        }
        step.start_sampling();
        step.input.is_sampled = is_sampled;
        Ok(count)
    }
}

impl<U: Data, K, S: Data + Default, F: 'static, G, J> Stateful<U, K, S, F, G>
where
    G: Fn(&mut S, &mut TimerContext<K>) -> J + 'static,
    J: IntoIterator<Item = U>,
{
    /// Fires the timers by the clock that are due by `until_us`, or as many as one step may.
    fn fire_until(&mut self, step: &mut Step<'_>, until_us: u64) -> Result<()> {
        self.memory.progress.reached_us = until_us;
        self.memory.values.begin_step(step)?;
        let (memory, most) = (&mut self.memory, step.timers_max(step.output.records as usize));
        let (is_sampled, mut count) = (step.input.is_sampled, 0);
        let mut circling = Circling::default();
        while let Some(due_us) = memory.timers.next_us().filter(|it| *it <= until_us && count < most) {
            if circling.must_give_way(due_us, count, most) {
                circling.put_aside(&mut memory.timers, step.rows.unwatched(), due_us)?;
                continue;
            }
            memory.take_instant(step, Timer::ProcessingTime(due_us), most - count, &mut self.due)?;
            count += self.due.len().max(1);
            if self.timer_kind == Some(TimerKind::ReadMark) {
                memory.progress.fired_us = memory.progress.fired_us.max(due_us);
            }
            memory.fire(step, &mut self.due, &self.functions, &self.output)?;
            // Or else a sampled step would start its trials afresh for every instant.
            step.input.is_sampled = false;
            // A timer that sets another with no delay could do so for ever, so that one is left to the next step.
            if due_us == until_us {
                break;
            }
        }
        circling.put_back(&mut memory.timers);
        let has_left_some = count >= most && memory.timers.next_us().is_some_and(|due_us| due_us <= until_us);
        if !has_left_some {
            memory.timers.drop_index();
        }
        self.caught_up = (has_left_some && !step.timers_await_loading).then(HashSet::default);
        step.input.is_sampled = is_sampled;
        step.count_timers(count);
        Ok(())
    }

    /// Fires all event-time timers that are due by `time_us`.
    #[cold]
    fn catch_up(&mut self, step: &mut Step<'_>, time_us: u64) -> Result<()> {
        self.memory.fire_overdue(step, time_us, BETWEEN_PEERS_MAX, &mut self.due, &self.functions, &self.output)?;
        self.memory.behind.clear();
        self.memory.overdue_us(time_us).map_or(Ok(()), |_| {
            Err(Fault::new(format!(
                "over {BETWEEN_PEERS_MAX} of its timers must fire between two records that have the same key and time; set \
                 fewer for times that have passed"
            )))
        })
    }
}

impl<U: Data, K, S: Data + Default, F: 'static, G, J> Operator for Stateful<U, K, S, F, G>
where
    G: Fn(&mut S, &mut TimerContext<K>) -> J + 'static,
    J: IntoIterator<Item = U>,
{
    fn note_filling(&mut self, filling: Filling) {
        self.memory.forgotten.filling.absorb(filling);
    }

    fn begin(&mut self, step: &mut Step<'_>) -> Result<()> {
        self.memory.forgotten.filling.begin_step(step.input.clock_us);
        match self.timer_kind {
            Some(TimerKind::ReadMark) => self.memory.values.begin_step(step),
            _ => self.fire_until(step, step.input.clock_us),
        }
    }

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        if self.timer_kind == Some(TimerKind::ReadMark) {
            self.fire_until(step, step.watermark.read_us.min(step.input.clock_us))?;
        }
        let (memory, record_count) = (&mut self.memory, std::mem::take(&mut self.record_count));
        memory.behind.clear();
        memory.newly_due.clear();
        self.caught_up = None;
        // The step's watermark comes after its records.
        memory.deadlines.iter_mut().for_each(|deadlines| _ = deadlines.follow(step));
        let round_end_us = memory.deadlines.as_ref().and_then(|deadlines| deadlines.round_end_us(step));
        // What later stages make of this round's records may set timers that are due before its own.
        if record_count == 0 || round_end_us.is_none() {
            let (until_us, most) = (round_end_us.unwrap_or(u64::MAX), step.timers_max(record_count));
            let count = memory.fire_overdue(step, until_us, most, &mut self.due, &self.functions, &self.output)?;
            step.count_timers(count);
        }
        memory.deadlines.iter_mut().for_each(|deadlines| deadlines.wait_or_hold_back(step, round_end_us.is_some()));
        memory.values.end_step(&mut step.rows)?;
        memory.purges.end_step(step)
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        self.memory.find(it)
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.memory.erase(it)
    }

    fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        self.memory.set(it, key, setting)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let (slot, memory) = (from.slots.claim(from.stage)?, &mut self.memory);
        let ((timers, purges, deadlines, shapes), fired_us, forgotten) =
            if from.meta.is_empty() { Default::default() } else { read_meta(from.meta)? };
        (memory.salt, memory.progress.fired_us, memory.forgotten) = (salt_of(from.stage), fired_us, forgotten);
        (memory.slot, memory.values) =
            (slot, Values::migrating(Migration::of(from.stage, from.slots, from.succession))?);
        memory.catalog = Catalog::new(from.succession);
        memory.catalog.absorb(shapes)?;
        memory.timers = Timers::restore(slot, Purpose::Stage, timers)?;
        memory.purges.timers = Timers::restore(slot, Purpose::Purges, purges)?;
        let stored = Deadlines::load(slot, deadlines)?;
        match &mut memory.deadlines {
            Some(own) => *own = stored,
            None if stored.timers.next_us().is_some() => return Err(Fault::new(UNTIMED)),
            None => {}
        }
        self.check_timers()
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let Bequest { meta, state, former_slot, slot, had_lineage, former_portion, portion, .. } = from;
        let ((timers, purges, deadlines, shapes), fired_us, forgotten) = read_meta(meta)?;
        let (memory, mut count) = (&mut self.memory, 0);
        memory.catalog.absorb(shapes)?;
        memory.progress.fired_us = memory.progress.fired_us.max(fired_us);
        memory.forgotten.absorb(forgotten);
        let mut adopt = |due_us, timer: &[u8]| {
            count += 1;
            let (lineage, key) = Lineage::of_stored_timer(timer, had_lineage);
            let lineage = || lineage.unwrap_or_else(|| Lineage::of_key(key, due_us).timer(memory.salt, count));
            portion.has_key(key).then(|| if memory.keeps_lineage { lineage().before(key) } else { key.to_vec() })
        };
        memory.timers.inherit(Timers::restore(former_slot, Purpose::Stage, timers)?, state, &mut adopt)?;
        let former = Deadlines::load(former_slot, deadlines)?;
        match &mut memory.deadlines {
            Some(own) => own.absorb(former, former_portion, state, adopt)?,
            None if former.timers.next_us().is_some() => return Err(Fault::new(UNTIMED)),
            None => {}
        }
        let purges = Timers::restore(former_slot, Purpose::Purges, purges)?;
        memory.purges.timers.inherit(purges, state, |_, name| portion.chain(name, slot))?;
        self.check_timers()
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        self.memory.values.check(value)
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let deadlines = self.memory.deadlines.as_mut().map_or(Ok(Vec::new()), |deadlines| deadlines.cut(state))?;
        let timers = (self.memory.timers.cut(state)?, self.memory.purges.timers.cut(state)?, deadlines);
        let (shapes, fired_us) = (&self.memory.catalog.entries, self.memory.progress.fired_us);
        let forgotten = &self.memory.forgotten;
        Ok(match fired_us {
            _ if forgotten.filling != Filling::default() => {
                postcard::to_stdvec(&(timers, shapes, fired_us, forgotten, &forgotten.filling))?
            }
            0 if timers == Default::default() && shapes.is_empty() => Vec::new(),
            0 => postcard::to_stdvec(&(timers, shapes))?,
            _ if *forgotten == Forgotten::default() => postcard::to_stdvec(&(timers, shapes, fired_us))?,
            _ => postcard::to_stdvec(&(timers, shapes, fired_us, forgotten))?,
        })
    }

    fn order(&self) -> Order {
        if self.timer_kind.is_some() && self.memory.deadlines.is_some() { Order::Fires } else { Order::Keeps }
    }

    fn next_event_timer_us(&self) -> Option<u64> {
        self.memory.deadlines.as_ref()?.timers.next_us()
    }

    fn deadlines(&self) -> Option<&Deadlines> {
        self.memory.deadlines.as_ref()
    }

    fn suffix_bytes(&self) -> usize {
        0
    }

    fn check_entry(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn timer_bytes(&self) -> usize {
        let by_watermark = self.memory.deadlines.as_ref().map_or(0, |deadlines| deadlines.timers.size_bytes());
        self.memory.timers.size_bytes() + self.memory.purges.timers.size_bytes() + by_watermark
    }

    fn next_timer_us(&self) -> Option<u64> {
        let overdue = self.memory.deadlines.as_ref().and_then(Deadlines::next_timer_us);
        let is_reached =
            |due_us: &u64| self.timer_kind != Some(TimerKind::ReadMark) || *due_us <= self.memory.progress.reached_us;
        let at_once = self.memory.forgotten.filling.is_pending().then_some(0);
        [self.memory.timers.next_us().filter(is_reached), self.memory.purges.timers.next_us(), overdue, at_once]
            .into_iter()
            .flatten()
            .min()
    }
}

fn read_meta(bytes: &[u8]) -> Result<(Meta<'_>, u64, Forgotten)> {
    let (meta, rest) = postcard::take_from_bytes(bytes)?;
    let (fired_us, rest) = if rest.is_empty() { (0, rest) } else { postcard::take_from_bytes(rest)? };
    let (mut forgotten, rest) =
        if rest.is_empty() { (Forgotten::default(), rest) } else { postcard::take_from_bytes(rest)? };
    if !rest.is_empty() {
        forgotten.filling = postcard::from_bytes(rest)?;
    }
    Ok((meta, fired_us, forgotten))
}

/// Shows the key's value, which is null while it is the default.
pub(crate) fn show<S: Data>(it: &mut Inspection<'_>) -> Result<()> {
    let value = it.value::<S>(it.key)?;
    it.add("value", &value.map(|value| presented(&value, it.presenters)));
    Ok(())
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_stateful_meta: tarn_plan::shape::Kind, Meta);
