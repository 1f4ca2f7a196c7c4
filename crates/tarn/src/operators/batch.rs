//! A stateless stage that takes a step's records together. Batches never go by time, so a replay makes the same ones.

use super::Operator;
use crate::api::batched::BatchSize;
use crate::api::context::Context;
use crate::api::stream::Unkeyed;
use crate::encoding::{Data, afresh};
use crate::step::Step;
use crate::step::fault::{Fault, Result, catch};
use crate::step::pipe::{Pipe, Reader};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(crate) struct MapBatch<T, U, F> {
    input: Reader<T>,
    output: Rc<Pipe<U>>,
    size: BatchSize,
    map: Arc<F>,
    /// The quickest call so far, which stands for what any call costs however few records it has.
    fixed_cost: Option<Duration>,
}

impl<T, U, F> MapBatch<T, U, F> {
    pub fn new(input: Reader<T>, output: Rc<Pipe<U>>, size: BatchSize, map: Arc<F>) -> Self {
        MapBatch { input, output, size, map, fixed_cost: None }
    }
}

/// One result for each of `records`.
fn call<T: Clone, U>(
    map: &impl Fn(&[T], &mut Context<Unkeyed>) -> Result<Vec<U>, crate::Error>,
    size: BatchSize,
    records: &[T],
    cx: &mut Context<Unkeyed>,
) -> Result<Vec<U>> {
    let padded: Vec<T>;
    let batch = match size {
        BatchSize::Exactly(size) if records.len() < size => {
            padded = records.iter().cycle().take(size).cloned().collect();
            &padded
        }
        _ => records,
    };
    let mut results = map(batch, cx).map_err(Fault::of_record)?;
    if results.len() != batch.len() {
        let (got, wanted) = (results.len(), batch.len());
        return Err(Fault::new(format!("it gave {got} results for {wanted} records; give one for each")));
    }
    results.truncate(records.len());
    Ok(results)
}

impl<T: Data, U: Data, F> Operator for MapBatch<T, U, F>
where
    F: Fn(&[T], &mut Context<Unkeyed>) -> Result<Vec<U>, crate::Error> + 'static,
{
    crate::operators::keeps_nothing!();

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (tags, records): (Vec<_>, Vec<_>) = self.input.read().unzip();
        let (mut output, size, map) = (self.output.write(), self.size, &*self.map);
        let Some(first) = tags.first() else { return Ok(()) };
        let length = if let BatchSize::Exactly(size) = size { size } else { records.len() };
        step.start_sampling();
        if step.wants_spot_check() {
            let (map, records) = (self.map.clone(), records[..length.min(records.len())].to_vec());
            step.spot_check(first.key, move |sandbox| {
                let records = Vec::from_iter(records.iter().map(afresh));
                call(&*map, size, &records, &mut sandbox.context()).map(|results| sandbox.emit(results))
            })?;
        }
        for (tags, records) in tags.chunks(length).zip(records.chunks(length)) {
            step.keep_alive();
            let (counted, started) = (step.station.counters.own.borrow().clone(), Instant::now());
            match catch(|| call(map, size, records, &mut step.context(first.key))) {
                Ok(results) => {
                    self.fixed_cost = Some(started.elapsed().min(self.fixed_cost.unwrap_or(Duration::MAX)));
                    tags.iter().zip(results).for_each(|(tag, result)| output.push(*tag, result));
                }
                Err(fault) if fault.record_reason().is_none() => return Err(fault),
                Err(_) => {
                    // Each record is about to be counted again.
                    step.station.counters.own.replace(counted);
                    step.attempt_borrowed(tags.iter().copied().zip(records), &mut (), |step, (), tag, record| {
                        let results = call(map, size, std::slice::from_ref(record), &mut step.context(tag.key))?;
                        results.into_iter().for_each(|result| output.push(tag, result));
                        Ok(())
                    })?
                }
            }
        }
        step.output.fixed_cost += self.fixed_cost.unwrap_or_default();
        Ok(())
    }
}
