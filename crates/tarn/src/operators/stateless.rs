//! Stages that remember nothing.

use super::{Operator, Pipes};
use crate::context::Context;
use crate::encoding::{Data, afresh};
use crate::fault::Result;
use crate::pipe::{Pipe, Reader};
use crate::step::Step;
use either::Either;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;

pub(crate) struct FlatMap<T, U, K, F> {
    pub input: Reader<T>,
    pub output: Rc<Pipe<U>>,
    pub map: Arc<F>,
    pub key: PhantomData<K>,
}

impl<T: Data, U: Data, K, I, F> Operator for FlatMap<T, U, K, F>
where
    F: Fn(T, &mut Context<K>) -> Result<I> + 'static,
    I: IntoIterator<Item = U>,
{
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        step.attempt_each(self.input.read(), &mut self.output.write(), |step, output, tag, record| {
            if step.wants_spot_check() {
                let (map, record) = (self.map.clone(), record.clone());
                step.spot_check(tag.key, move |sandbox| {
                    map(afresh(&record), &mut sandbox.context()).map(|records| sandbox.emit(records))
                })?;
            }
            output.extend(tag, (self.map)(record, &mut step.context(tag.key))?);
            Ok(())
        })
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
