//! One task of a backfill. It has no standby and logs nothing, since a backfill that fails is simply run again.

use super::END_US;
use super::boundary::Boundary;
use super::pace::Pace;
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
    /// For each consumer, the moment of its last entry in this round. No entry may pass an earlier one.
    sent: Vec<Moment>,
    pace: Pace,
    moment: Moment,
    clock_us: u64,
    watermark: Watermark,
    /// The watermark of its inputs after this round, which it may not pass.
    limit_us: u64,
    /// See [`StepInput::rows_end_us`].
    rows_end_us: Option<u64>,
    changes: Changes,
    seeds: fastrand::Rng,
    secret: [u8; 32],
    partition: u32,
    next_offset: u64,
    work_since_upkeep: usize,
}

impl BackfillTask {
    pub fn new(
        graph: &Graph,
        pace: Pace,
        setting: TaskSetting,
        consumers: Vec<TaskId>,
        mut state: State,
    ) -> Result<BackfillTask> {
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
            sent: vec![Moment::default(); frames.len()],
            frames,
            sink: Vec::new(),
            pace,
            moment: Moment::default(),
            clock_us: 0,
            watermark: Watermark::default(),
            limit_us: 0,
            rows_end_us: None,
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
        let is_last = watermark.time_us == END_US;
        self.limit_us = watermark.time_us;
        self.rows_end_us = is_last.then(|| self.moment.time_us.max(self.clock_us).saturating_add(1));
        for together in all.chunk_by(|one, next| one.0 == next.0) {
            self.pass_timers(together[0].0, self.pace.is_prompt)?;
            self.move_to(together[0].0, self.pace.is_prompt)?;
            let inputs = together.iter().map(|(_, input)| *input);
            if self.is_source {
                messages.splice(.., inputs.map(|(_, row)| self.message_of(row)));
            } else {
                frames.splice(.., inputs);
            }
            self.step(&messages, &frames)?;
        }
        if !self.pace.is_prompt {
            self.await_answers(|stages| !stages.awaits_answers())?;
        }
        // After the last row, the clock runs on until every timer that is set has fired. What those give is dated by the
        // watermark, so that goes to the end of time only afterwards.
        let last = Moment { clock_us: if is_last { END_US } else { end.clock_us }, ..*end };
        self.pass_timers(last, true)?;
        let told = self.watermark;
        self.move_to(*end, true)?;
        self.watermark = Watermark { time_us: if is_last { END_US } else { self.watermark.time_us }, ..*watermark };
        if self.watermark != told && self.stages.event_time().is_some() {
            self.step(&[], &[])?;
        }
        while self.stages.awaits_answers() || self.due_by(last.clock_us).is_some() {
            self.await_answers(|stages| !stages.awaits_answers())?;
            self.pass_timers(last, true)?;
        }
        self.moment = *end;
        self.sent.fill(Moment::default());
        if is_last {
            self.stages.check_at_end()?;
        }
        let frames = self.consumers.iter().zip(&mut self.frames).filter(|(_, entries)| !entries.is_empty());
        Ok(Made {
            frames: frames.map(|(consumer, entries)| (*consumer, std::mem::take(entries).into())).collect(),
            sink: std::mem::take(&mut self.sink).into(),
            watermark: self.stages.watermark(),
        })
    }

    /// Takes a step for each timer that comes before `until`, at the very moment that it is due. Event-time timers count only
    /// if it `moves_watermark`.
    fn pass_timers(&mut self, until: Moment, moves_watermark: bool) -> Result<()> {
        loop {
            self.await_answers(|stages| stages.has_room())?;
            let due_us = moves_watermark.then(|| self.stages.event_timer_after(self.watermark.time_us)).flatten();
            let release = due_us.filter(|it| *it <= self.limit_us).map(|it| (it, self.pace.release_of(it)));
            let release = release.filter(|(_, moment)| *moment < until);
            match (self.due_by(release.map_or(until, |(_, moment)| moment).clock_us), release) {
                (Some(due_us), _) if due_us <= self.clock_us => {}
                (Some(time_us), _) => {
                    // What such a timer gives is dated by the watermark of the step before, so that moves first.
                    let (moment, told) = (Moment { time_us, clock_us: time_us, ..Moment::default() }, self.watermark);
                    self.move_to(Moment { clock_us: self.clock_us, ..moment }, moves_watermark)?;
                    if self.watermark != told && self.stages.event_time().is_some() {
                        self.step(&[], &[])?;
                    }
                    self.move_to(moment, moves_watermark)?;
                }
                (None, Some((due_us, moment))) => {
                    self.move_to(moment, true)?;
                    self.watermark.time_us = self.watermark.time_us.max(due_us);
                }
                (None, None) => return Ok(()),
            }
            self.step(&[], &[])?;
            if moves_watermark && self.pace.sorts_answers {
                self.await_answers(|stages| !stages.awaits_answers())?;
            }
        }
    }

    /// Prepares the step of `moment`. The changes that its records must meet take effect first.
    fn move_to(&mut self, moment: Moment, moves_watermark: bool) -> Result<()> {
        let prompt_us = if moves_watermark { self.pace.watermark_at(moment).min(self.limit_us) } else { 0 };
        let released_us = if self.changes.follow_own_stage { 0 } else { moment.event_us };
        self.moment = moment;
        self.apply_changes(released_us.max(prompt_us.saturating_sub(1)))?;
        self.clock_us = self.clock_us.max(moment.clock_us);
        if prompt_us > self.watermark.time_us {
            self.watermark = Watermark { time_us: prompt_us, is_idle: false, ..self.watermark };
        }
        Ok(())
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

    fn due_by(&self, clock_us: u64) -> Option<u64> {
        self.stages.next_timer_us().filter(|due_us| *due_us <= clock_us.max(self.clock_us))
    }

    fn await_answers(&mut self, is_enough: impl Fn(&Task) -> bool) -> Result<()> {
        while !is_enough(&self.stages) {
            if self.stages.has_answers() || self.due_by(self.clock_us).is_some() {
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
            clock_us: self.clock_us,
            seed: self.seeds.u64(..),
            secret: self.secret,
            answers: &self.stages.take_answers(),
            messages,
            frames,
            // Its records are in order already.
            watermark: Watermark { backlog: Backlog::NONE, ..self.watermark },
            rows_end_us: self.rows_end_us,
            ..StepInput::default()
        };
        self.stages.run(input, &mut self.state, &mut self.output)?;
        self.state.end_step();
        let StepOutput { channels, written, sink, stand_ins, unrepeatable, .. } = &mut self.output;
        for channel in written.drain(..) {
            if !channels[channel].is_empty() {
                self.sent[channel] = self.sent[channel].max(self.moment);
                put_entry(self.sent[channel], &channels[channel], &mut self.frames[channel]);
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
        Ok((self.state, SavedTask { meta, clock_us: self.clock_us, ..SavedTask::default() }))
    }
}
