//! A stage with a value for each key, and collections and timers.

use super::timers::{Purpose, STEP_TIMERS_MAX, Timers};
use super::values::Values;
use super::{Bequest, Operator, Restore};
use crate::collections::{Purges, Store};
use crate::context::{Context, StateContext, TimerContext};
use crate::encoding::{Data, decode};
use crate::fault::Result;
use crate::lineage::Lineage;
use crate::pipe::{Pipe, Rank, Reader, Tag};
use crate::queryable::Inspection;
use crate::step::Step;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;
use tarn_state::State;

pub(crate) struct Stateful<T, U, K, S, F, G> {
    input: Reader<T>,
    output: Rc<Pipe<U>>,
    /// For a record, and for a timer.
    functions: Arc<(F, G)>,
    memory: Memory<K, S>,
    due: Vec<(Tag, ())>,
}

/// All that the stage keeps.
struct Memory<K, S> {
    slot: u8,
    values: Values<S>,
    timers: Timers,
    /// Whether each of those has its lineage in front of its key.
    keeps_lineage: bool,
    /// When the timers that the call at hand has asked for are due. They are set only if it succeeds.
    new_timers: Vec<u64>,
    purges: Purges,
    key: PhantomData<K>,
}

impl<T, U, K, S: Data + Default, F, G> Stateful<T, U, K, S, F, G> {
    pub fn new(input: Reader<T>, output: Rc<Pipe<U>>, functions: Arc<(F, G)>, keeps_lineage: bool) -> Self {
        let (slot, values, timers, new_timers, purges, key) = Default::default();
        let memory = Memory { slot, values, timers, keeps_lineage, new_timers, purges, key };
        Stateful { input, output, functions, memory, due: Vec::new() }
    }
}

impl<K, S: Data + Default> Memory<K, S> {
    /// All that is kept for the key in `tag`, for one call of the job's code.
    #[inline(always)]
    fn open<'a>(&'a mut self, step: &'a mut Step<'_>, tag: Tag) -> Result<(&'a mut S, TimerContext<'a, K>)> {
        let value = self.values.open(&step.rows, step.keys.resolved(tag.key))?;
        let context = Context::new(step.input.clock_us, &mut step.random, step.keys.bytes(tag.key));
        let store = Store { rows: step.rows.reborrow(), slot: self.slot, purges: &mut self.purges };
        self.new_timers.clear();
        Ok((value, TimerContext { context: StateContext { context, store }, new_timers: &mut self.new_timers }))
    }

    /// Keeps what a call that succeeded has done.
    #[inline(always)]
    fn close(&mut self, step: &mut Step<'_>, tag: Tag) -> Result<()> {
        self.values.close(&mut step.rows, step.keys.resolved(tag.key))?;
        for (index, &due_us) in (0..).zip(&self.new_timers) {
            let key = step.keys.bytes(tag.key);
            match self.keeps_lineage {
                true => self.timers.set(due_us, &[&tag.lineage.timer(index).0.to_le_bytes(), key].concat()),
                false => self.timers.set(due_us, key),
            }
        }
        Ok(())
    }

    /// Makes a trial of the call that is about to be made for the key in `tag`.
    #[cold]
    fn spot_check<I: IntoIterator<Item: Data>>(
        &mut self,
        step: &mut Step<'_>,
        tag: Tag,
        call: impl Fn(&mut S, &mut TimerContext<K>) -> Result<I> + 'static,
    ) -> Result<()> {
        let (slot, stored) = (self.slot, self.values.encoded(&step.rows, step.keys.resolved(tag.key))?);
        step.spot_check(tag.key, move |sandbox| {
            let (mut value, mut purges, mut new_timers) = (decode(&stored)?, Purges::default(), Vec::new());
            let (context, rows) = sandbox.context_and_rows();
            let context = StateContext { context, store: Store { rows, slot, purges: &mut purges } };
            let records = call(&mut value, &mut TimerContext { context, new_timers: &mut new_timers })?;
            sandbox.emit(records);
            sandbox.store(&(value, new_timers));
            Ok(())
        })
    }

    fn take_due(&mut self, step: &mut Step<'_>, limit: usize, due: &mut Vec<(Tag, ())>) {
        self.timers.fire(step.input.clock_us, limit, |timer| {
            let split = timer.split_first_chunk().filter(|_| self.keeps_lineage);
            let (lineage, key) = split.map_or((0, timer), |(lineage, key)| (u64::from_le_bytes(*lineage), key));
            due.push((Tag { rank: Rank::FIRST, key: step.keys.add(key), lineage: Lineage(lineage) }, ()));
        });
    }
}

impl<T: Data, U: Data, K, S: Data + Default, F, G, I, J> Operator for Stateful<T, U, K, S, F, G>
where
    F: Fn(T, &mut S, &mut TimerContext<K>) -> Result<I> + 'static,
    G: Fn(&mut S, &mut TimerContext<K>) -> J + 'static,
    I: IntoIterator<Item = U>,
    J: IntoIterator<Item = U>,
{
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let ((on_record, on_timer), memory) = (&*self.functions, &mut self.memory);
        let (records, mut output) = (self.input.read(), self.output.write());
        memory.take_due(step, STEP_TIMERS_MAX + records.len(), &mut self.due);
        memory.values.begin_step(step)?;
        step.attempt_each(self.due.drain(..), &mut output, |step, output, tag, ()| {
            if step.wants_spot_check() {
                let functions = self.functions.clone();
                memory.spot_check(step, tag, move |value, cx| Ok((functions.1)(value, cx)))?;
            }
            let (value, mut cx) = memory.open(step, tag)?;
            output.extend(tag, on_timer(value, &mut cx));
            memory.close(step, tag)
        })?;
        step.attempt_each(records, &mut output, |step, output, tag, record| {
            if step.wants_spot_check() {
                let (functions, record) = (self.functions.clone(), record.clone());
                memory.spot_check(step, tag, move |value, cx| (functions.0)(record.clone(), value, cx))?;
            }
            let (value, mut cx) = memory.open(step, tag)?;
            output.extend(tag, on_record(record, value, &mut cx)?);
            memory.close(step, tag)
        })?;
        memory.values.end_step(&mut step.rows)?;
        memory.purges.end_step(&mut step.rows, step.input.clock_us)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let (slot, memory) = (from.slots.claim(from.stage)?, &mut self.memory);
        let (timers, purges): (&[u8], &[u8]) =
            if from.memo.is_empty() { Default::default() } else { postcard::from_bytes(from.memo)? };
        (memory.slot, memory.values) = (slot, Values::new(slot)?);
        memory.timers = Timers::restore(slot, Purpose::Stage, timers, from.state)?;
        memory.purges.timers = Timers::restore(slot, Purpose::Purges, purges, from.state)?;
        Ok(())
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let Bequest { memo, state, former_slot, slot, had_lineage, portion } = from;
        let ((timers, purges), memory, mut count) = (postcard::from_bytes(memo)?, &mut self.memory, 0);
        memory.timers.inherit(Timers::restore(former_slot, Purpose::Stage, timers, state)?, |due_us, timer| {
            count += 1;
            let split = timer.split_first_chunk().filter(|_| had_lineage).map(|(lineage, key)| (*lineage, key));
            let (lineage, key) =
                split.unwrap_or_else(|| (Lineage::of_window(timer, due_us).timer(count).0.to_le_bytes(), timer));
            let lineage = if memory.keeps_lineage { &lineage[..] } else { &[] };
            portion.has_key(key).then(|| [lineage, key].concat())
        });
        let purges = Timers::restore(former_slot, Purpose::Purges, purges, state)?;
        memory.purges.timers.inherit(purges, |_, name| portion.chain(name, slot));
        Ok(())
    }

    fn check_value(&self, value: &[u8]) -> Result<()> {
        self.memory.values.check(value)
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let parts = (self.memory.timers.cut(state)?, self.memory.purges.timers.cut(state)?);
        Ok(if parts == Default::default() { Vec::new() } else { postcard::to_stdvec(&parts)? })
    }

    fn timer_bytes(&self) -> usize {
        self.memory.timers.size_bytes() + self.memory.purges.timers.size_bytes()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.memory.timers.next_us().into_iter().chain(self.memory.purges.timers.next_us()).min()
    }
}

/// Shows the key's value, which is null while it is the default.
pub(crate) fn show<S: Data>(it: &mut Inspection<'_>) -> Result<()> {
    let value = it.value::<S>(it.key)?;
    it.add("value", &value);
    Ok(())
}
