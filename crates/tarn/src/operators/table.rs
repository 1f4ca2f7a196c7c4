//! Joins records with a table, which has a value or none for each key.

use super::stamps::Winners;
use super::values::Values;
use super::{Bequest, Operator, Restore};
use crate::collections::chain::chain_name;
use crate::encoding::{Data, afresh, decode};
use crate::plan::graph::Wiring;
use crate::step::fault::Result;
use crate::step::pipe::{Pipe, Reader};
use crate::step::{KeyBytes, Step};
use crate::task::editing::{Editing, Setting};
use crate::upgrade::migration::Migration;
use either::Either;
use std::rc::Rc;
use std::sync::Arc;
use tarn_state::State;

/// A record, or a change to the table.
type Arrival<T, K, V> = Either<T, (K, Option<V>)>;

pub(crate) struct JoinTable<T, K, V, U, F> {
    input: Reader<Arrival<T, K, V>>,
    output: Rc<Pipe<U>>,
    join: Arc<F>,
    values: Values<Option<V>>,
    winners: Winners,
}

impl<T, K, V, U, F> JoinTable<T, K, V, U, F> {
    pub fn new(input: Reader<Arrival<T, K, V>>, output: Rc<Pipe<U>>, join: Arc<F>, wiring: &Wiring<'_>) -> Self {
        // Rows that are named like a collection's follow their key when the job is reshaped.
        let winners = Winners::new(wiring, |slot, key| chain_name(slot, key, &[]));
        JoinTable { input, output, join, values: Values::default(), winners }
    }
}

/// The stage's part of the meta starts with its purges, after their length. Stored format 19 has no bytes there, and
/// then some that a table has no use for.
pub(crate) fn purges_in(meta: &[u8]) -> Result<&[u8]> {
    Ok(if meta.is_empty() { meta } else { postcard::from_bytes(meta)? })
}

impl<T: Data, K: Data, V: Data, U: Data, F: Fn(T, Option<&V>) -> U + 'static> Operator for JoinTable<T, K, V, U, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (arrivals, values) = (self.input.read(), &mut self.values);
        let count = arrivals.len();
        values.begin_step(step)?;
        step.attempt_each(arrivals, &mut self.output.write(), |step, output, tag, arrival| {
            let place = step.keys.resolved(tag.key);
            let new = match arrival {
                Either::Right((_, new)) => new,
                Either::Left(record) => {
                    if step.wants_spot_check() {
                        let (join, record, stored) =
                            (self.join.clone(), record.clone(), values.encoded(&step.rows, place)?);
                        step.spot_check(tag.key, move |sandbox| {
                            sandbox.emit([join(afresh(&record), decode::<Option<V>>(&stored)?.as_ref())]);
                            Ok(())
                        })?;
                    }
                    output.push(tag, (self.join)(record, values.open(&step.rows, place)?.as_ref()));
                    return Ok(());
                }
            };
            if self.winners.admit(step, &KeyBytes::from_slice(step.keys.bytes(tag.key)), tag, new.is_none())? {
                *values.open(&step.rows, place)? = new;
                values.close(&mut step.rows, place)?;
            }
            Ok(())
        })?;
        values.end_step(&mut step.rows)?;
        self.winners.purge(step, count)
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.winners.erase(it)?;
        it.clear_values()
    }

    fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        // The row holds an `Option`.
        it.set_value(key, setting.value().map(|value| [&[1], value].concat()).as_deref())
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        self.winners.restore(from.slots.claim(from.stage)?, purges_in(from.meta)?)?;
        self.values = Values::migrating(Migration::of(from.stage, from.slots, from.succession))?;
        Ok(())
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        self.winners.inherit(from.former_slot, purges_in(from.meta)?, from.state, |key| from.portion.has_key(key))
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        self.values.check(value)
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let purges = self.winners.cut(state)?;
        Ok(if purges.is_empty() { purges } else { postcard::to_stdvec(&purges)? })
    }

    /// A key has nothing but the value in its own row.
    fn find(&self, _: &mut Editing<'_>) -> Result<()> {
        Ok(())
    }

    fn suffix_bytes(&self) -> usize {
        0
    }

    /// It has no chains.
    fn check_entry(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn order(&self) -> super::Order {
        super::Order::Keeps
    }

    fn deadlines(&self) -> Option<&crate::operators::deadlines::Deadlines> {
        None
    }

    fn timer_bytes(&self) -> usize {
        self.winners.timer_bytes()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.winners.next_timer_us()
    }
}
