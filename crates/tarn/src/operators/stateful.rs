//! A stage with a value for each key, and timers.

use super::timers::Timers;
use super::values::Values;
use super::{Operator, Restore};
use crate::context::{Context, TimerContext};
use crate::encoding::Data;
use crate::fault::Result;
use crate::lineage::Lineage;
use crate::pipe::{Pipe, Rank, Reader, Tag};
use crate::step::Step;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;
use tarn_state::State;

/// A step fires this many timers at most, and one more for each of its records, so that firing keeps up with setting.
/// It keeps a step short when a great many timers fall due together.
const STEP_TIMERS_MAX: usize = 16_384;

pub(crate) struct Stateful<T, U, K, S, F, G> {
    input: Reader<T>,
    output: Rc<Pipe<U>>,
    /// For a record, and for a timer.
    functions: Arc<(F, G)>,
    values: Values<S>,
    timers: Timers,
    /// If so, each timer has its lineage in front of its key.
    keeps_lineage: bool,
    due: Vec<Tag>,
    key: PhantomData<K>,
}

impl<T, U, K, S: Data + Default, F, G> Stateful<T, U, K, S, F, G> {
    pub fn new(input: Reader<T>, output: Rc<Pipe<U>>, functions: Arc<(F, G)>, keeps_lineage: bool) -> Self {
        let (values, timers, due, key) = Default::default();
        Stateful { input, output, functions, values, timers, keeps_lineage, due, key }
    }
}

impl<T: Data, U, K, S: Data + Default, F, G, I, J> Operator for Stateful<T, U, K, S, F, G>
where
    F: Fn(T, &mut S, &mut TimerContext<K>) -> I,
    G: Fn(&mut S, &mut TimerContext<K>) -> J,
    I: IntoIterator<Item = U>,
    J: IntoIterator<Item = U>,
{
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let Step { input, state, keys, random, .. } = step;
        let (on_record, on_timer) = &*self.functions;
        let (records, mut output) = (self.input.read(), self.output.write());

        self.timers.fire(input.clock_us, STEP_TIMERS_MAX + records.len(), |timer| {
            let split = timer.split_first_chunk().filter(|_| self.keeps_lineage);
            let (lineage, key) = split.map_or((0, timer), |(lineage, key)| (u64::from_le_bytes(*lineage), key));
            self.due.push(Tag { rank: Rank::FIRST, key: keys.add(key), lineage: Lineage(lineage) });
        });
        keys.resolve(state)?;
        self.values.begin_step(keys);

        for tag in self.due.drain(..) {
            let context = Context::new(input.clock_us, random, keys.bytes(tag.key));
            let lineage = self.keeps_lineage.then_some((tag.lineage, 0));
            let cx = &mut TimerContext { context, timers: &mut self.timers, lineage };
            self.values.update(state, keys.resolved(tag.key), |value| output.extend(tag, on_timer(value, cx)))?;
        }
        for (tag, record) in records {
            let context = Context::new(input.clock_us, random, keys.bytes(tag.key));
            let lineage = self.keeps_lineage.then_some((tag.lineage, 0));
            let cx = &mut TimerContext { context, timers: &mut self.timers, lineage };
            let resolved = keys.resolved(tag.key);
            self.values.update(state, resolved, |value| output.extend(tag, on_record(record, value, cx)))?;
        }
        self.values.end_step(state)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let slot = from.slots.claim(from.stage)?;
        self.values = Values::new(slot)?;
        self.timers = Timers::restore(slot, from.memo, from.state)?;
        Ok(())
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.timers.cut(state)
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.timers.next_us()
    }
}
