//! Takes rounds of rows through the job's vertices.
//!
//! A vertex runs a round only when its upstreams have finished that round, so it can put its input in order, and its
//! watermark needs no protocol. The vertices work on different rounds at the same time, like the stages of a pipeline.

use crate::output::Outputs;
use crate::workers::Workers;
use anyhow::Result;
use bytes::Bytes;
use std::collections::VecDeque;
use tarn::backfill::END_US;
use tarn::backfill::wire::{Made, Moment, Request, SourceKind, Work, put_entry};
use tarn_protocol::{TaskId, Topology, VertexId, Watermark, Watermarks};

pub(crate) struct Rounds<'a> {
    workers: &'a Workers,
    outputs: &'a mut Outputs,
    topology: Topology,
    /// The tasks, by how many vertices lie on the longest way to theirs.
    by_depth: Vec<Vec<TaskId>>,
    /// The oldest first.
    under_way: VecDeque<Round>,
}

struct Round {
    /// That of the tasks which run it next.
    depth: usize,
    end: Moment,
    is_last: bool,
    /// By task.
    inputs: Vec<Vec<(VertexId, Bytes)>>,
    watermarks: Watermarks,
}

/// One source's rows in one round.
#[derive(Default)]
pub(crate) struct SourceRows {
    entries: Vec<u8>,
    starts: Vec<usize>,
}

impl SourceRows {
    pub fn push(&mut self, moment: Moment, row: &[u8]) {
        self.starts.push(self.entries.len());
        put_entry(moment, row, &mut self.entries);
    }

    /// Each task gets a stretch, and consumers take their producers in turn. So even the rows of one moment stay in order.
    fn split(self, count: usize) -> impl Iterator<Item = Bytes> {
        let (entries, starts) = (Bytes::from(self.entries), self.starts);
        (0..count).map(move |share| {
            let start_of = |share: usize| starts.get(share * starts.len() / count).copied().unwrap_or(entries.len());
            entries.slice(start_of(share)..start_of(share + 1))
        })
    }
}

impl<'a> Rounds<'a> {
    pub fn new(workers: &'a Workers, outputs: &'a mut Outputs) -> Rounds<'a> {
        let (topology, mut depths, mut by_depth) = (workers.plan.topology(), Vec::new(), Vec::<Vec<_>>::new());
        for (id, vertex) in topology.vertices().iter().enumerate() {
            depths.push(vertex.upstreams.iter().map(|upstream| depths[upstream.0] + 1).max().unwrap_or(0));
            by_depth.resize(by_depth.len().max(depths[id] + 1), Vec::new());
            by_depth[depths[id]].extend(topology.tasks_of(VertexId(id)));
        }
        Rounds { workers, outputs, topology, by_depth, under_way: VecDeque::new() }
    }

    /// Starts a round. `rows` and `watermarks` are in the order of the job's sources.
    pub fn push(
        &mut self,
        rows: Vec<SourceRows>,
        end: Moment,
        watermarks: impl Iterator<Item = Watermark>,
    ) -> Result<()> {
        let inputs = vec![Vec::new(); self.topology.task_count()];
        let mut round = Round { depth: 0, end, is_last: false, inputs, watermarks: Watermarks::default() };
        for (source, watermark) in self.workers.profile.sources.iter().zip(watermarks) {
            self.topology
                .tasks_of(source.vertex)
                .for_each(|task| round.watermarks.add(&self.topology, task, watermark));
            round.is_last = watermark.time_us == END_US;
        }
        for (source, rows) in self.workers.profile.sources.iter().zip(rows) {
            // Only within a partition does a key's last entry win.
            let count =
                if source.kind == SourceKind::Table { 1 } else { self.topology.tasks_of(source.vertex).count() };
            for (task, share) in self.topology.tasks_of(source.vertex).zip(rows.split(count)) {
                round.inputs[task.index()].extend((!share.is_empty()).then_some((source.vertex, share)));
            }
        }
        self.under_way.push_back(round);
        self.advance()
    }

    pub fn finish(mut self) -> Result<()> {
        while !self.under_way.is_empty() {
            self.advance()?;
        }
        Ok(())
    }

    /// Takes each round one vertex further.
    fn advance(&mut self) -> Result<()> {
        let worker_of = |task| self.topology.locate(task).1 as usize % self.workers.all.len();
        let (mut works, mut asked) = (Vec::from_iter(self.workers.all.iter().map(|_| Vec::new())), Vec::new());
        for (index, round) in self.under_way.iter_mut().enumerate() {
            for &task in &self.by_depth[round.depth] {
                let inputs = std::mem::take(&mut round.inputs[task.index()]);
                if round.depth > 0 || !inputs.is_empty() {
                    let before = round.watermarks.before(&self.topology, task).unwrap_or_default();
                    let watermark = if round.is_last { Watermark { time_us: END_US, ..before } } else { before };
                    works[worker_of(task)].push(Work { task, inputs, end: round.end, watermark });
                    asked.push((index, task));
                }
            }
        }
        let answers = self.workers.ask_each::<Vec<Made>>(works.into_iter().map(Request::Run))?;
        let mut answers = Vec::from_iter(answers.into_iter().map(Vec::into_iter));
        for (index, task) in asked {
            let Made { frames, sink, watermark } = answers[worker_of(task)].next().expect("each work has an answer");
            let (round, vertex) = (&mut self.under_way[index], self.topology.locate(task).0);
            frames.into_iter().for_each(|(consumer, entries)| round.inputs[consumer.index()].push((vertex, entries)));
            if let Some(watermark) = watermark.filter(|_| round.depth > 0) {
                round.watermarks.add(&self.topology, task, watermark);
            }
            self.outputs.add(&sink)?;
        }
        self.under_way.iter_mut().for_each(|round| round.depth += 1);
        self.under_way.pop_front_if(|round| round.depth == self.by_depth.len());
        Ok(())
    }
}
