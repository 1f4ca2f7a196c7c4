//! Stages that remember nothing.

use super::Operator;
use crate::context::Context;
use crate::encoding::Data;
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

impl<T: Data, U, K, I, F> Operator for FlatMap<T, U, K, F>
where
    F: Fn(T, &mut Context<K>) -> I,
    I: IntoIterator<Item = U>,
{
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let mut output = self.output.write();
        for (tag, record) in self.input.read() {
            output.extend(tag, (self.map)(record, &mut step.context(tag.key)));
        }
        Ok(())
    }
}

pub(crate) struct Split<T, L, R, K, F> {
    pub input: Reader<T>,
    pub left: Rc<Pipe<L>>,
    pub right: Rc<Pipe<R>>,
    pub choose: Arc<F>,
    pub key: PhantomData<K>,
}

impl<T: Data, L, R, K, F> Operator for Split<T, L, R, K, F>
where
    F: Fn(T, &mut Context<K>) -> Either<L, R>,
{
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (mut left, mut right) = (self.left.write(), self.right.write());
        for (tag, record) in self.input.read() {
            match (self.choose)(record, &mut step.context(tag.key)) {
                Either::Left(record) => left.push(tag, record),
                Either::Right(record) => right.push(tag, record),
            }
        }
        Ok(())
    }
}
