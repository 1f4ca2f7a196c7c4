//! One task of a test run: its primary, and what a standby would need in order to take over.

use crate::Error;
use crate::format::{Message, RawMessage};
use bytes::Bytes;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_protocol::{TaskId, VertexId};
use tarn_runtime::program::{Fetched, Program, Stages, StepInput, StepOutput, TaskSetting};
use tarn_state::{Pool, State};

/// What has been sent to a task.
#[derive(Default)]
pub(super) struct Inbox {
    /// Each with its offset.
    pub messages: Vec<(u64, RawMessage)>,
    pub frames: Vec<(VertexId, Vec<u8>)>,
}

/// What a step made: frames for consumers, and messages for sinks.
pub(super) type Made = (Vec<(TaskId, Vec<u8>)>, Vec<u8>);

pub(super) struct Replicated {
    recipe: Recipe,
    primary: Primary,
    /// The changes of every cut so far. A standby's state is made of these alone, never of the primary's memory.
    changes: Vec<Bytes>,
    memo: Vec<u8>,
    /// The steps since the last cut, each with its output.
    log: Vec<(Logged, StepOutput)>,
}

struct Recipe {
    program: Arc<dyn Program>,
    setting: TaskSetting,
    consumers: Vec<TaskId>,
    pool: Pool,
    dir: PathBuf,
    incarnation: u32,
}

struct Primary {
    stages: Box<dyn Stages>,
    state: State,
    /// Used again for each step, as a worker does.
    output: StepOutput,
    busy: Duration,
}

struct Logged {
    clock_us: u64,
    seed: u64,
    answers: Vec<u8>,
    inbox: Inbox,
}

impl Replicated {
    pub fn start(
        program: Arc<dyn Program>,
        setting: TaskSetting,
        consumers: Vec<TaskId>,
        pool: Pool,
        dir: PathBuf,
    ) -> Result<Replicated, Error> {
        let mut recipe = Recipe { program, setting, consumers, pool, dir, incarnation: 0 };
        let mut primary = recipe.promote(&[], &[])?;
        primary.stages.go_live();
        Ok(Replicated { recipe, primary, changes: Vec::new(), memo: Vec::new(), log: Vec::new() })
    }

    /// Takes a step, if there is anything to do.
    pub fn step(&mut self, inbox: &mut Inbox, clock_us: u64, seed: u64) -> Result<Option<Made>, Error> {
        let stages = &mut self.primary.stages;
        let inbox = if stages.has_room() { std::mem::take(inbox) } else { Inbox::default() };
        let answers = stages.take_answers();
        let timer_is_due = stages.next_timer_us().is_some_and(|due_us| due_us <= clock_us);
        if inbox.messages.is_empty() && inbox.frames.is_empty() && answers.is_empty() && !timer_is_due {
            return Ok(None);
        }
        let step = Logged { clock_us, seed, answers, inbox };
        let output = self.primary.run(&step)?;
        let frames = self.recipe.consumers.iter().copied().zip(output.channels.iter().cloned());
        let made = (frames.filter(|(_, frame)| !frame.is_empty()).collect(), output.sink.clone());
        self.log.push((step, output));
        Ok(Some(made))
    }

    pub fn take_busy(&mut self) -> Duration {
        std::mem::take(&mut self.primary.busy)
    }

    pub fn cut(&mut self) -> Result<usize, Error> {
        let Primary { stages, state, .. } = &mut self.primary;
        self.memo = stages.cut(state)?;
        state.end_step();
        let changes = state.cut(true);
        let size_bytes = self.memo.len() + changes.iter().map(Bytes::len).sum::<usize>();
        self.changes.extend(changes);
        self.log.clear();
        Ok(size_bytes)
    }

    pub fn crash(&mut self) -> Result<(), Error> {
        self.primary = self.recipe.promote(&self.changes, &self.memo)?;
        for (step, original) in &self.log {
            let replayed = self.primary.run(step)?;
            if (&replayed.channels, &replayed.sink) != (&original.channels, &original.sink) {
                let stages = &self.recipe.setting.plan.vertices[self.recipe.setting.vertex.0].stages;
                let witness = replayed.witnesses.iter().zip(&original.witnesses).position(|(now, then)| now != then);
                let suspects = witness.map_or(&stages[..], |index| &stages[index..=index]).join("\" or \"");
                return Err(format!(
                    "stage \"{suspects}\" gave other output in a replay; take time and randomness from its context"
                )
                .into());
            }
        }
        self.primary.stages.go_live();
        Ok(())
    }
}

impl Recipe {
    /// Makes a standby out of `changes`, and a primary out of that.
    fn promote(&mut self, changes: &[Bytes], memo: &[u8]) -> Result<Primary, Error> {
        self.incarnation += 1;
        let mut state = State::create(&self.pool, self.dir.with_extension(self.incarnation.to_string()));
        changes.iter().try_for_each(|chunk| state.apply(chunk))?;
        let mut stages = self.program.instantiate(self.setting.clone());
        stages.restore(memo, &mut state)?;
        state.end_step();
        let output = StepOutput { channels: vec![Vec::new(); self.consumers.len()], ..StepOutput::default() };
        Ok(Primary { stages, state, output, busy: Duration::ZERO })
    }
}

impl Primary {
    fn run(&mut self, step: &Logged) -> Result<StepOutput, Error> {
        let Logged { clock_us, seed, ref answers, ref inbox } = *step;
        let messages = inbox.messages.iter().map(|(offset, raw)| Fetched {
            partition: 0,
            offset: *offset,
            message: Message { key: raw.key.as_deref(), value: &raw.value },
        });
        let messages: Vec<_> = messages.collect();
        let frames: Vec<_> = inbox.frames.iter().map(|(from, frame)| (*from, &frame[..])).collect();
        let input = StepInput { clock_us, seed, answers, messages: &messages, frames: &frames };
        self.output.channels.iter_mut().chain([&mut self.output.sink]).for_each(Vec::clear);
        let start = Instant::now();
        self.stages.run(input, &mut self.state, &mut self.output)?;
        self.busy += start.elapsed();
        self.state.end_step();
        self.state.maintain()?;
        let StepOutput { channels, sink, witnesses, .. } = &self.output;
        Ok(StepOutput {
            channels: channels.clone(),
            sink: sink.clone(),
            witnesses: witnesses.clone(),
            ..StepOutput::default()
        })
    }
}
