//! The stage that hands many records to a model at once.

use crate::api::context::Context;
use crate::api::stream::{Stream, Unkeyed};
use crate::encoding::Data;
use crate::operators::batch::MapBatch;
use std::sync::Arc;

/// How many records [`Stream::map_batch`] hands over at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchSize {
    /// All that one step has, so batches grow with the load. A replay has the same steps, and so the same batches.
    Step,
    /// Always this many: a step's records are split, and the last batch is filled with copies whose results are dropped.
    /// The last bits of a matrix product depend on its shape, so this keeps results from depending on the load.
    Exactly(usize),
}

impl<T: Data, K: 'static> Stream<T, K> {
    /// Like [`try_map`](Self::try_map) for many records at once. `map` must give one result for each, in order.
    ///
    /// No record waits for a batch to fill. If `map` fails, it is given that batch's records singly, so that only
    /// those at fault become [dead letters](crate::Job::dead_letters).
    ///
    /// ```
    /// # use tarn::{BatchSize, Job, format::Json, testing::TestRun};
    /// let job = Job::new("squares");
    /// job.source::<u32>("read", "in", Json)
    ///     .map_batch("square", BatchSize::Exactly(8), |numbers, _| Ok(numbers.iter().map(|it| it * it).collect()))
    ///     .sink("out", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("in", None, b"3");
    /// run.send("in", None, b"4");
    /// run.step()?;
    /// assert_eq!(run.take_text("out"), ["9", "16"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn map_batch<U: Data>(
        self,
        name: &str,
        size: BatchSize,
        map: impl Fn(&[T], &mut Context<Unkeyed>) -> Result<Vec<U>, crate::Error> + Send + Sync + 'static,
    ) -> Stream<U, K> {
        if size == BatchSize::Exactly(0) {
            self.graph.borrow_mut().mistakes.push(format!("in stage \"{name}\" the batch size is 0, so raise it"));
        }
        let map = Arc::new(map);
        self.add_stage(name, move |input, output, _| MapBatch::new(input, output, size, map.clone()))
    }
}
