//! Stages that remember nothing.

use super::{Operator, Pipes};
use crate::api::context::Context;
use crate::encoding::{Data, afresh};
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::fusion::{Held, Receiver};
use crate::step::pipe::{Pipe, Tag};
use either::Either;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;

pub(crate) struct FlatMap<U, K, F> {
    pub output: Rc<Pipe<U>>,
    pub map: Arc<F>,
    pub key: PhantomData<K>,
}

impl<U, K, F> Operator for FlatMap<U, K, F> {
    crate::operators::keeps_nothing!();

    fn run(&mut self, _: &mut Step<'_>) -> Result<()> {
        Ok(())
    }
}

impl<T: Data, U: Data, K, I, F> Receiver<T> for FlatMap<U, K, F>
where
    F: Fn(T, &mut Context<K>) -> Result<I> + 'static,
    I: IntoIterator<Item = U>,
{
    #[inline(always)]
    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        if step.wants_spot_check() {
            let (map, record) = (self.map.clone(), record.get().clone());
            step.spot_check(tag.key, move |sandbox| {
                map(afresh(&record), &mut sandbox.context()).map(|records| sandbox.emit(records))
            })?;
        }
        let mut cx = step.context(tag.key);
        let records = (self.map)(record.take(), &mut cx)?;
        self.output.emit_all(step, tag, record, records, |_| Ok(()))
    }
}

pub(crate) struct Filter<T, K, F> {
    pub output: Rc<Pipe<T>>,
    pub keep: Arc<F>,
    pub key: PhantomData<K>,
}

impl<T, K, F> Operator for Filter<T, K, F> {
    crate::operators::keeps_nothing!();

    fn run(&mut self, _: &mut Step<'_>) -> Result<()> {
        Ok(())
    }
}

impl<T: Data, K, F: Fn(&T, &mut Context<K>) -> bool + 'static> Receiver<T> for Filter<T, K, F> {
    const LENDS_RECORDS: bool = true;

    #[inline(always)]
    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        let mut is_kept = false;
        step.attempt_lent(tag.key, record.get(), |step| {
            if step.wants_spot_check() {
                let (keep, record) = (self.keep.clone(), record.get().clone());
                step.spot_check(tag.key, move |sandbox| {
                    let is_kept = keep(&afresh(&record), &mut sandbox.context());
                    sandbox.emit([is_kept]);
                    Ok(())
                })?;
            }
            is_kept = (self.keep)(record.get(), &mut step.context(tag.key));
            Ok(())
        })?;
        if is_kept { self.output.emit_last(step, tag, record) } else { Ok(()) }
    }
}

pub(crate) struct Split<T, L, R, K, F> {
    pub pipes: Pipes<T, L, R>,
    pub choose: Arc<F>,
    pub key: PhantomData<K>,
}

impl<T: Data, L: Data, R: Data, K, F> Operator for Split<T, L, R, K, F>
where
    F: Fn(T, &mut Context<K>) -> Either<L, R> + 'static,
{
    crate::operators::keeps_nothing!();

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (mut left, mut right) = (self.pipes.output.write(), self.pipes.side.write());
        step.attempt_each(self.pipes.input.read(), &mut (), |step, (), tag, record| {
            if step.wants_spot_check() {
                let (choose, record) = (self.choose.clone(), record.clone());
                step.spot_check(tag.key, move |sandbox| {
                    let chosen = choose(afresh(&record), &mut sandbox.context());
                    sandbox.emit([chosen]);
                    Ok(())
                })?;
            }
            match (self.choose)(record, &mut step.context(tag.key)) {
                Either::Left(record) => left.push(tag, record),
                Either::Right(record) => right.push(tag, record),
            }
            Ok(())
        })
    }
}
