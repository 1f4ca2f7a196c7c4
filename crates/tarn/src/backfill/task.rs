//! One task of a backfill. It has no standby and logs nothing, since a backfill that fails is simply run again.

use super::END_US;
use super::boundary::Boundary;
use super::tables::Changes;
use super::wire::{Made, Moment, Work, entries, put_entry};
use crate::plan::graph::Graph;
use crate::task::Task;
use anyhow::Result;
use std::time::Duration;
use tarn_connectors::Message;
use tarn_plan::program::{Asking, Fetched, Restoring, Stages, StepInput, StepOutput, TaskSetting, Timekeeping};
use tarn_plan::savepoint::SavedTask;
use tarn_protocol::{Backlog, TaskId, VertexId, Watermark};
use tarn_state::State;

/// An answer unparks the thread, so this only bounds the harm of a lost wake-up.
const ANSWER_WAIT: Duration = Duration::from_millis(100);
/// The state gets to flush and evict after this many steps, records and timers.
const WORK_PER_UPKEEP: usize = 8192;

pub(super) struct BackfillTask {
    stages: Task,
    state: State,
    is_source: bool,
    consumers: Vec<TaskId>,
    output: StepOutput,
    /// What this round has made so far: entries for each consumer, and messages.
    frames: Vec<Vec<u8>>,
    sink: Vec<u8>,
    moment: Moment,
    watermark: Watermark,
    changes: Changes,
    seeds: fastrand::Rng,
    secret: [u8; 32],
    partition: u32,
    next_offset: u64,
    work_since_upkeep: usize,
}

impl BackfillTask {
    pub fn new(graph: &Graph, setting: TaskSetting, consumers: Vec<TaskId>, mut state: State) -> Result<BackfillTask> {
        let (is_source, partition) = (setting.plan.vertices[setting.vertex.0].source.is_some(), setting.index);
        let changes = Changes::new(graph, setting.vertex);
        let mut stages = graph.task(setting);
        stages.restore(&[], &mut state)?;
        state.end_step();
        stages.go_live();
        let frames = vec![Vec::new(); consumers.len()];
        Ok(BackfillTask {
            stages,
            state,
            is_source,
            consumers,
            output: StepOutput { channels: frames.clone(), ..StepOutput::default() },
            frames,
            sink: Vec::new(),
            moment: Moment::default(),
            watermark: Watermark::default(),
            changes,
            seeds: fastrand::Rng::new(),
            secret: rand::random(),
            partition,
            next_offset: 0,
            work_since_upkeep: 0,
        })
    }

    pub fn timer_bytes(&self) -> usize {
        self.stages.timer_bytes()
    }

    /// Takes a step for each moment of the round. Afterwards no record waits for a lookup, and no timer is due.
    pub fn run(&mut self, Work { inputs, end, watermark, .. }: &Work) -> Result<Made> {
        let of_each = inputs.iter().flat_map(|(from, bytes)| entries(bytes).map(|(moment, it)| (moment, (*from, it))));
        let (mut all, mut frames, mut messages) = (Vec::from_iter(of_each), Vec::new(), Vec::new());
        all.sort_by_key(|(moment, _)| *moment);
        all.retain(|(moment, (from, frame))| !self.changes.keeps(*moment, *from, frame));
        for together in all.chunk_by(|one, next| one.0 == next.0) {
            if !self.changes.follow_own_stage {
                self.apply_changes(together[0].0.event_us)?;
            }
            self.advance_to(together[0].0)?;
            self.await_answers(|stages| stages.has_room())?;
            let inputs = together.iter().map(|(_, input)| *input);
            if self.is_source {
                messages.splice(.., inputs.map(|(_, row)| self.message_of(row)));
            } else {
                frames.splice(.., inputs);
            }
            self.step(&messages, &frames)?;
        }
        self.advance_to(*end)?;
        self.pass_instants(watermark.time_us)?;
        if std::mem::replace(&mut self.watermark, *watermark) != *watermark && self.stages.event_time().is_some() {
            self.step(&[], &[])?;
        }
        // After the last row, the clock runs on until every timer that is set has fired.
        let last = if watermark.time_us == END_US { Moment { clock_us: END_US, ..Moment::default() } } else { *end };
        while self.stages.awaits_answers() || self.due_by(last).is_some() {
            self.await_answers(|stages| !stages.awaits_answers())?;
            self.fire_until(last)?;
        }
        self.moment.event_us = 0;
        let frames = self.consumers.iter().zip(&mut self.frames).filter(|(_, entries)| !entries.is_empty());
        Ok(Made {
            frames: frames.map(|(consumer, entries)| (*consumer, std::mem::take(entries).into())).collect(),
            sink: std::mem::take(&mut self.sink).into(),
            watermark: self.stages.watermark(),
        })
    }

    /// Moves the watermark towards `until_us`, and stops for each change that waits and, if need be, for each timer.
    fn pass_instants(&mut self, until_us: u64) -> Result<()> {
        // At the very end, a timer that always sets another would never let it arrive.
        let has_instants = self.changes.gives_instants && until_us < END_US;
        loop {
            let timer_us = has_instants.then(|| self.stages.event_timer_after(self.watermark.time_us)).flatten();
            let next_us = timer_us.into_iter().chain(self.changes.next_us()).min();
            let Some(time_us) = next_us.filter(|next_us| *next_us <= until_us) else { return Ok(()) };
            if time_us > self.watermark.time_us && (has_instants || self.changes.follow_own_stage) {
                self.moment.event_us = if has_instants { time_us - 1 } else { self.moment.event_us };
                self.watermark = Watermark { time_us, is_idle: false, ..self.watermark };
                self.await_answers(|stages| stages.has_room())?;
                self.step(&[], &[])?;
                self.fire_until(self.moment)?;
            }
            self.apply_changes(time_us)?;
        }
    }

    /// Those that have waited, through `time_us`.
    fn apply_changes(&mut self, time_us: u64) -> Result<()> {
        while let Some((from, frame)) = self.changes.take_through(time_us) {
            self.await_answers(|stages| !stages.awaits_answers())?;
            self.step(&[], &[(from, &frame)])?;
        }
        Ok(())
    }

    fn message_of<'a>(&mut self, row: &'a [u8]) -> Fetched<'a> {
        self.next_offset += 1;
        let (partition, offset) = (self.partition, self.next_offset - 1);
        Fetched { partition, offset, message: Message::new(None, row), is_truncated: false, gap_end: None }
    }

    fn advance_to(&mut self, moment: Moment) -> Result<()> {
        self.fire_until(moment)?;
        self.moment = self.moment.max(moment);
        Ok(())
    }

    fn due_by(&self, moment: Moment) -> Option<u64> {
        self.stages.next_timer_us().filter(|due_us| *due_us <= moment.clock_us)
    }

    /// Each timer fires in a step whose clock shows the very time that it was set for.
    fn fire_until(&mut self, moment: Moment) -> Result<()> {
        while let Some(clock_us) = self.due_by(moment) {
            self.await_answers(|stages| stages.has_room())?;
            self.moment = self.moment.max(Moment { clock_us, ..Moment::default() });
            self.step(&[], &[])?;
        }
        Ok(())
    }

    fn await_answers(&mut self, is_enough: impl Fn(&Task) -> bool) -> Result<()> {
        while !is_enough(&self.stages) {
            if self.stages.has_answers() || self.due_by(self.moment).is_some() {
                self.step(&[], &[])?;
            } else {
                std::thread::park_timeout(ANSWER_WAIT);
            }
        }
        Ok(())
    }

    fn step(&mut self, messages: &[Fetched<'_>], frames: &[(VertexId, &[u8])]) -> Result<()> {
        self.step_once(messages, frames)?;
        // A stub answers at once, and its records keep their moment.
        while self.stages.has_answers() {
            self.step_once(&[], &[])?;
        }
        Ok(())
    }

    fn step_once(&mut self, messages: &[Fetched<'_>], frames: &[(VertexId, &[u8])]) -> Result<()> {
        let input = StepInput {
            clock_us: self.moment.clock_us,
            seed: self.seeds.u64(..),
            secret: self.secret,
            answers: &self.stages.take_answers(),
            messages,
            frames,
            // Its records are in order already.
            watermark: Watermark { backlog: Backlog::NONE, ..self.watermark },
            ..StepInput::default()
        };
        self.stages.run(input, &mut self.state, &mut self.output)?;
        self.state.end_step();
        let StepOutput { channels, written, sink, stand_ins, unrepeatable, .. } = &mut self.output;
        for channel in written.drain(..) {
            if !channels[channel].is_empty() {
                put_entry(self.moment, &channels[channel], &mut self.frames[channel]);
                channels[channel].clear();
            }
        }
        self.sink.append(sink);
        *stand_ins = Default::default();
        unrepeatable.clear();
        self.work_since_upkeep += 1 + self.output.records as usize + std::mem::take(&mut self.output.timers);
        if self.work_since_upkeep >= WORK_PER_UPKEEP {
            self.work_since_upkeep = 0;
            // Timers are kept until a cut has stored them, or seen that they have fired.
            self.stages.cut(&mut self.state)?;
            self.state.absorb()?;
        }
        Ok(())
    }

    pub fn save(mut self, boundary: Option<Boundary>) -> Result<(State, SavedTask)> {
        self.apply_changes(u64::MAX)?;
        boundary.into_iter().for_each(|boundary| self.stages.set_boundary(boundary));
        let meta = self.stages.cut(&mut self.state)?.into();
        Ok((self.state, SavedTask { meta, clock_us: self.moment.clock_us, ..SavedTask::default() }))
    }
}
