//! One task of a test run: its primary, and what a standby would need in order to take over.

use super::inputs::Inbox;
use crate::Error;
use crate::api::time::micros;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::local::packed;
use tarn_plan::program::{
    BEHIND_AFTER, Fetched, Legacy, Pace, Plan, Program, Share, Stages, StepInput, StepOutput, TaskSetting, Unread,
};
use tarn_protocol::{Backlog, TaskId, Watermark, Watermarks};
use tarn_state::{Pool, State};

/// What a step made: frames for consumers, and messages for sinks.
pub(super) type Made = (Vec<(TaskId, Vec<u8>)>, Vec<u8>);

pub(super) struct Replicated {
    recipe: Recipe,
    primary: Primary,
    /// The changes of every cut so far. A standby's state is made of these alone, never of the primary's memory.
    changes: Vec<Bytes>,
    meta: Vec<u8>,
    /// The steps since the last cut, each with its output.
    log: Vec<(Logged, Output)>,
    /// The logs that cuts have ended, if it is recording.
    earlier: Option<Vec<Span>>,
    has_stepped: bool,
    /// Whether its last step was put off until a schema registry has answered.
    pub awaits_schema: bool,
    /// Whether a crash has begun a wait anew, for that or for a lookup, and no answer has come since.
    pub is_waiting_again: bool,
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
    partition: u32,
    stages: Box<dyn Stages>,
    state: State,
    /// Used again for each step, as a worker does.
    output: StepOutput,
    busy: Duration,
    rows_in_step: usize,
    /// What its last live step was told of event time.
    told: (Option<Share>, Watermark, Vec<u64>),
}

/// A task's cuts, and its steps after each.
#[derive(Serialize, Deserialize)]
pub(super) struct Recording {
    changes: Vec<Bytes>,
    spans: Vec<Span>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Span {
    /// How many of the changes make the state that it starts from.
    change_count: usize,
    meta: Vec<u8>,
    log: Vec<(Logged, Output)>,
}

/// What a replay of a step must give again.
#[derive(Clone, Serialize, Deserialize)]
struct Output {
    checksum: u32,
    witnesses: Vec<u8>,
    kept: Vec<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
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
        Ok(Replicated {
            recipe,
            primary,
            changes: Vec::new(),
            meta: Vec::new(),
            log: Vec::new(),
            earlier: None,
            has_stepped: false,
            awaits_schema: false,
            is_waiting_again: false,
        })
    }

    /// That of its last cut.
    pub fn last_meta(&self) -> bytes::Bytes {
        self.meta.clone().into()
    }

    /// Takes what the `former` job's tasks had for it at their last cut, and goes on as a new primary would.
    pub fn inherit(
        &mut self,
        former: &Plan,
        tasks: &mut [Replicated],
        heirs: &BTreeSet<String>,
        renames: &tarn_plan::program::Renames,
        gaps: &[u8],
    ) -> Result<(), Error> {
        let TaskSetting { plan, vertex, index, .. } = self.recipe.setting.clone();
        for forebear in plan.forebears(vertex, index, former, heirs) {
            let siblings = plan.siblings(forebear.task, former).into_iter();
            let others = Vec::from_iter(siblings.map(|task| tasks[task.index()].meta.clone().into()));
            let Replicated { recipe, changes, meta, .. } = &mut tasks[forebear.task.index()];
            let meta =
                &self.primary.stages.with_types_of(&self.primary.stages.renamed(meta, renames)?, &others, heirs)?;
            let mut state = recipe.standby(changes)?;
            let mut legacy = Legacy {
                version: former.version,
                is_same_code: recipe.program.own_code() == self.recipe.program.own_code(),
                hints: &former.terms.hints,
                heirs,
                meta,
                state: &mut state,
            };
            if forebear.is_replaced && self.primary.stages.can_adopt(former, heirs, meta) {
                self.primary.stages = self.recipe.program.instantiate(self.recipe.setting.clone());
                self.primary.stages.adopt(legacy.reborrow(), forebear.is_rescaled)?;
                self.primary.stages.check_rows(legacy)?;
                self.primary.state = state;
            } else {
                self.primary.stages.inherit(legacy, &mut self.primary.state)?;
            }
        }
        self.primary.stages.end_inheriting(former, heirs);
        self.primary.stages.note_gaps(gaps)?;
        self.cut()?;
        // Inheriting forgets changes as it goes, so the standby is made afresh of every row.
        let mut copy = self.recipe.standby(&[])?;
        self.primary.state.scan(|key, slot, value| {
            let mut rows = Vec::new();
            copy.resolve(&[key], &mut rows).map(|()| copy.set(rows[0], slot, value))
        })?;
        self.changes = copy.cut(true);
        self.crash()
    }

    /// Takes a step, if there is anything to do. See [`StepInput::is_sampled`].
    pub fn step(
        &mut self,
        inbox: &mut Inbox,
        clock_us: u64,
        seed: u64,
        is_sampled: bool,
    ) -> Result<Option<Made>, Error> {
        let stages = &mut self.primary.stages;
        let mut messages =
            inbox.messages.iter().map(|(_, stored)| packed::take(&mut &stored[..]).expect("it was packed"));
        self.awaits_schema = !stages.can_step() || !messages.all(|message| stages.can_decode(message));
        if self.awaits_schema {
            return Ok(None);
        }
        let (told, awaits_loading) = (self.primary.told.clone(), inbox.awaits_loading);
        let mut inbox = if stages.has_room() {
            std::mem::replace(inbox, Inbox { sent_us: inbox.sent_us, ..Inbox::default() })
        } else {
            let (share, watermark, release_marks) = told.clone();
            Inbox { share, watermark, release_marks, awaits_loading, ..Inbox::default() }
        };
        self.primary.told = (inbox.share, inbox.watermark, inbox.release_marks.clone());
        let has_news = stages.event_time().is_some() && self.primary.told != told;
        inbox.share.take_if(|_| !has_news);
        let answers = stages.take_answers();
        self.is_waiting_again &= stages.awaits_answers() && answers.is_empty();
        let timer_is_due = !awaits_loading && stages.next_timer_us().is_some_and(|due_us| due_us <= clock_us);
        if !inbox.has_records() && !has_news && answers.is_empty() && !timer_is_due && !stages.has_due_records() {
            return Ok(None);
        }
        let step = Logged { clock_us, seed, answers, inbox };
        let output = self.primary.run(&step, is_sampled)?;
        let StepOutput { channels, sink, .. } = &self.primary.output;
        let frames = self.recipe.consumers.iter().copied().zip(channels.iter().cloned());
        let made = (frames.filter(|(_, frame)| !frame.is_empty()).collect(), sink.clone());
        self.log.push((step, output));
        self.has_stepped = true;
        Ok(Some(made))
    }

    /// Fails where a running job would warn of its last step.
    pub fn check_repeatable(&mut self) -> Result<(), Error> {
        self.primary.output.unrepeatable.drain(..).next().map_or(Ok(()), |finding| Err(finding.to_string().into()))
    }

    pub fn stages(&self) -> &dyn Stages {
        &*self.primary.stages
    }

    pub fn pace(&mut self, all: &Watermarks) -> Pace {
        self.primary.stages.pace(all)
    }

    pub fn backlog(&mut self, unread: Unread, clock_us: u64) -> Backlog {
        self.primary.stages.backlog(&[unread], clock_us)
    }

    pub fn rows(&self) -> u64 {
        self.primary.state.stats().cached_rows
    }

    pub fn rows_but_timers(&mut self) -> Result<u64, Error> {
        let mut keys = std::collections::BTreeSet::new();
        self.primary.state.scan(|key, _, _| {
            keys.extend((!key.starts_with(crate::operators::timers::ROW_PREFIX)).then(|| key.to_vec()));
            Ok::<_, Error>(())
        })?;
        Ok(keys.len() as u64)
    }

    /// How many steps it has taken since the last cut.
    pub fn log_len(&self) -> usize {
        self.log.len()
    }

    /// Loses the steps after the first `log_len`, and the primary that took them.
    pub fn roll_back(&mut self, log_len: usize) -> Result<(), Error> {
        self.log.truncate(log_len);
        self.crash()
    }

    pub fn take_busy(&mut self) -> Duration {
        std::mem::take(&mut self.primary.busy)
    }

    pub fn rows_in_last_step(&self) -> usize {
        self.primary.rows_in_step
    }

    pub fn start_recording(&mut self) {
        self.earlier.get_or_insert_default();
    }

    pub fn recording(&self) -> Recording {
        let spans = self.earlier.iter().flatten().cloned().chain([self.span()]).collect();
        Recording { changes: self.changes.clone(), spans }
    }

    pub fn check_recording(&mut self, Recording { changes, spans }: Recording) -> Result<(), Error> {
        let mut spans = spans.iter().rev().filter(|span| !span.log.is_empty());
        spans.try_for_each(|span| self.recipe.replay(&changes[..span.change_count], &span.meta, &span.log).map(drop))
    }

    fn span(&self) -> Span {
        Span { change_count: self.changes.len(), meta: self.meta.clone(), log: self.log.clone() }
    }

    pub fn cut(&mut self) -> Result<usize, Error> {
        let ended = self.earlier.is_some().then(|| self.span());
        self.earlier.iter_mut().zip(ended).for_each(|(earlier, ended)| earlier.push(ended));
        let Primary { stages, state, .. } = &mut self.primary;
        self.meta = stages.cut(state)?;
        state.end_step();
        let changes = state.cut(true);
        let size_bytes = self.meta.len() + changes.iter().map(Bytes::len).sum::<usize>();
        self.changes.extend(changes);
        self.log.clear();
        Ok(size_bytes)
    }

    pub fn crash(&mut self) -> Result<(), Error> {
        self.primary = self.replay()?;
        self.primary.stages.go_live();
        self.is_waiting_again = self.awaits_schema || self.primary.stages.awaits_answers();
        Ok(())
    }

    /// Replays the log on a standby that is then thrown away, if the log has grown since the last call.
    pub fn check_replay(&mut self) -> Result<(), Error> {
        if std::mem::take(&mut self.has_stepped) { self.replay().map(drop) } else { Ok(()) }
    }

    fn replay(&mut self) -> Result<Primary, Error> {
        self.recipe.replay(&self.changes, &self.meta, &self.log)
    }
}

impl Recipe {
    fn replay(&mut self, changes: &[Bytes], meta: &[u8], log: &[(Logged, Output)]) -> Result<Primary, Error> {
        let mut successor = self.promote(changes, meta)?;
        for (step, original) in log {
            let replayed = successor.run(step, false)?;
            let stages = &self.setting.plan.vertices[self.setting.vertex.0].stages;
            let witness = replayed.witnesses.iter().zip(&original.witnesses).position(|(now, then)| now != then);
            let witness = witness.map(|byte| byte * stages.len() / original.witnesses.len());
            let kept = || replayed.kept.iter().zip(&original.kept).position(|(now, then)| now != then);
            let witness = witness.or_else(kept);
            if witness.is_some() || replayed.checksum != original.checksum {
                let suspects = witness.map_or(&stages[..], |index| &stages[index..=index]).join("\" or \"");
                return Err(format!(
                    "stage \"{suspects}\" gave other output or kept other state in a replay, or asked its service \
                     something else; take time and randomness from its context, ask services with lookup, and use \
                     BTreeMap or BTreeSet in place of a hash map or set whose order the stage or its types follow"
                )
                .into());
            }
        }
        Ok(successor)
    }

    fn standby(&mut self, changes: &[Bytes]) -> Result<State, Error> {
        self.incarnation += 1;
        let mut state = State::create(&self.pool, self.dir.with_extension(self.incarnation.to_string()));
        changes.iter().try_for_each(|chunk| state.apply(chunk))?;
        Ok(state)
    }

    /// Makes a standby out of `changes`, and a primary out of that.
    fn promote(&mut self, changes: &[Bytes], meta: &[u8]) -> Result<Primary, Error> {
        let mut state = self.standby(changes)?;
        let mut stages = self.program.instantiate(self.setting.clone());
        stages.restore(meta, &mut state)?;
        while !stages.load_slice(&mut state)? {}
        state.end_step();
        let output = StepOutput { channels: vec![Vec::new(); self.consumers.len()], ..StepOutput::default() };
        Ok(Primary {
            partition: self.setting.index,
            stages,
            state,
            output,
            busy: Duration::ZERO,
            rows_in_step: 0,
            told: Default::default(),
        })
    }
}

impl Primary {
    fn run(&mut self, step: &Logged, is_sampled: bool) -> Result<Output, Error> {
        let Logged { clock_us, seed, ref answers, ref inbox } = *step;
        let messages = inbox.messages.iter().map(|(offset, raw)| Fetched {
            is_truncated: false,
            gap_end: inbox.gap_end,
            partition: self.partition,
            offset: *offset,
            message: packed::take(&mut &raw[..]).expect("the test run packed it"),
        });
        let messages: Vec<_> = messages.collect();
        let frames: Vec<_> = inbox.frames.iter().map(|(from, frame)| (*from, &frame[..])).collect();
        let input = StepInput {
            clock_us,
            seed,
            answers,
            messages: &messages,
            frames: &frames,
            shares: inbox.share.as_ref().map(std::slice::from_ref),
            watermark: inbox.watermark,
            release_marks: &inbox.release_marks,
            came_after_us: Some(inbox.sent_us).filter(|sent_us| sent_us + micros(BEHIND_AFTER) <= clock_us),
            is_sampled,
            timers_max: inbox.awaits_loading.then_some(0).or(inbox.timers_max),
            ..StepInput::default()
        };
        self.output.written.clear();
        self.output.unrepeatable.clear();
        self.output.channels.iter_mut().chain([&mut self.output.sink]).for_each(Vec::clear);
        let start = Instant::now();
        self.stages.run(input, &mut self.state, &mut self.output)?;
        self.busy += start.elapsed().saturating_sub(std::mem::take(&mut self.output.checking));
        self.rows_in_step = self.state.rows_in_step();
        self.state.end_step();
        self.state.maintain()?;
        let StepOutput { channels, sink, stand_ins, witnesses, kept, .. } = &mut self.output;
        let checksum = std::mem::take(stand_ins).checksum(channels.iter().map(Vec::as_slice).enumerate(), sink);
        Ok(Output { checksum, witnesses: witnesses.clone(), kept: kept.clone() })
    }
}
