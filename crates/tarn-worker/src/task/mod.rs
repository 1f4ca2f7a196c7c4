//! A primary's code at work: making a step's decisions, and running the stages on them.

pub(crate) mod edits;
pub(crate) mod partial_frames;
mod precedence;
pub(crate) mod sampling;
mod small_frames;
pub(crate) mod state_check;
mod timing;

use super::Process;
use super::inbox::Call;
use super::net::connection::PACKET_BYTES_MAX;
use super::pacing::step_budget::{Budget, STEP_BYTES_MAX, STEP_TIMERS_MAX};
use super::sink::limits::LoggedLimits;
use super::source::Source;
use super::source::delay::WatermarkDelay;
use bytes::Bytes;
use partial_frames::Parts;
use precedence::Precedence;
use sampling::Sampling;
use state_check::StateCheck;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::Written;
use tarn_connectors::retry::warn_while_kept;
use tarn_plan::models::Readiness;
use tarn_plan::program::{
    BroadcastCache, Counting, EventTime, Failure, Figures, KeyEncoding, PlannedVertex, StageMarker, Stages, StepInput,
    StepOutput, TaskSetting,
};
use tarn_plan::task_meta::{Began, TaskMeta};
use tarn_protocol::worker::{Backpressure, Changed, Offer, StepResult, Waits};
use tarn_protocol::{Backlog, Cause, Halt, Reliance, Repairs, Role, TaskId, Tick, VertexId, Watermark};
use tarn_runtime::decisions::{Decisions, InputDetail, NO_TIMERS, Read, Timing, decode, foreign};
use tarn_runtime::job::Instance;
use tarn_runtime::net::Ban;
use tarn_runtime::starting_offsets::Starting;
use tarn_runtime::status::TaskPosition;
use tarn_runtime::threads::die;
use tarn_state::State;
use timing::LastWatermark;
use xxhash_rust::xxh3::xxh3_64;

const USUAL_DECISIONS_BYTES: usize = 32;
const COPIED_BYTES_MAX: usize = 4 << 10;
/// One record may give rise to millions. Its output is committed in frames of this size, which any store can take.
const SINK_FRAME_BYTES: usize = 8 << 20;
/// A frame for another task travels whole, and its packet needs room for the decisions that it carries.
const FRAME_BYTES_MAX: usize = PACKET_BYTES_MAX - (64 << 20);
/// This many rows take hardly longer to read than one, so a slow disk is no reason for a step to read fewer.
const OVERLAPPED_READS: u64 = 48;
/// The clock of a task that has moved may stand still this long to avoid going back.
const CLOCK_HOLD_US: u64 = 1_000_000;
/// The status warns of a record from the far future for this long.
const FAR_FUTURE_SHOWN: Duration = Duration::from_secs(3600);

pub(crate) struct TaskRunner {
    process: Arc<Process>,
    role: Role,
    vertex: VertexId,
    stages: Box<dyn Stages>,
    source: Option<Source>,
    /// Only a live source has one, in a job with `idle_after`.
    delay: Option<WatermarkDelay>,
    /// Whether a source has looked at its partitions since it was last kept from taking a step.
    has_looked: bool,
    began: Began,
    output: StepOutput,
    budget: Budget,
    parts: Parts,
    limits: LoggedLimits,
    key_encoding: KeyEncoding,
    /// Those of the last step.
    clock_us: u64,
    seed: u64,
    secret: [u8; 32],
    precedence: Precedence,
    /// See [`tarn_plan::program::Timekeeping::awaited_turn`].
    awaits_loading: bool,
    has_drawn_seed: bool,
    /// If it goes by event time, what its live steps were last told.
    timing: Option<(EventTime, Timing)>,
    last_watermark: LastWatermark,
    pub is_live: bool,
    /// Whether the last step took about all that it was allowed, so that more is probably waiting.
    pub was_full: bool,
    /// How long its steps have taken since this was last emptied.
    pub stepping: Duration,
    /// How much of that they waited for rows.
    pub reading: Duration,
    /// How many records its steps have taken in, and their size.
    pub records: u64,
    pub taken_bytes: u64,
    /// The size of all that they have made for each consumer.
    pub made_bytes: Vec<u64>,
    /// What its stages had counted by the cut that it started from.
    pub first_figures: Figures,
    replaying: Duration,
    sampling: Sampling,
    /// When it warned of a record from the far future, and the warning.
    far_future: Option<(Instant, Arc<str>)>,
    state_check: StateCheck,
    pub edits: edits::Edits,
}

impl TaskRunner {
    pub fn start(
        process: &Arc<Process>,
        instance: &Instance,
        role: Role,
        meta: &[u8],
        repairs: &Repairs,
        state: &mut State,
    ) -> Result<TaskRunner, Halt> {
        let job = &process.job;
        let mut meta =
            if meta.is_empty() { TaskMeta::default() } else { postcard::from_bytes(meta).map_err(foreign)? };
        let (vertex, index) = job.topology.locate(role.task);
        let planned = &job.plan.vertices[vertex.0];
        check_ban(process, &planned.stages)?;
        meta.repair(repairs, role.task, planned.source.as_ref(), instance.generation);
        let (input, share) = (instance.stores.input.clone(), (index, planned.shape.parallelism));
        let mut stages = job.program.instantiate(setting_of(process, instance, role));
        let mut source = planned.source.as_ref().map(|name| {
            let starting = Starting::new(job, instance, vertex, meta.began);
            let checks = super::source::readers::Checks::new(
                job,
                vertex,
                stages.event_time(),
                &mut meta.positions,
                meta.clock_us,
            );
            Source::open(process, input, name, role, share, meta.positions, (starting, checks))
        });
        if stages.event_time().is_some_and(|event_time| event_time.is_loaded_first) {
            source.iter_mut().for_each(Source::find_ends);
        }
        if stages.event_time().is_some_and(|event_time| event_time.has_read_mark) {
            source.iter_mut().for_each(|source| source.keep_read_mark(share));
        }
        stages.restore(&meta.stages, state).map_err(stop_job)?;
        state.end_step();
        let channels = vec![Vec::new(); job.topology.consumers(role.task).len()];
        let primaries = job.topology.task_count() as u32 / job.settings.workers;
        Ok(TaskRunner {
            budget: Budget::new(Instant::now(), source.is_some(), primaries),
            delay: None,
            has_looked: false,
            parts: Parts::new(meta.begun),
            limits: LoggedLimits::new(planned.shape.sink),
            key_encoding: KeyEncoding::of_first_format(instance.first_format),
            process: process.clone(),
            role,
            vertex,
            timing: stages.event_time().map(|event_time| (event_time, Timing::default())),
            last_watermark: LastWatermark::default(),
            first_figures: stages.figures(),
            stages,
            source,
            began: meta.began,
            made_bytes: vec![0; channels.len()],
            output: StepOutput { channels, ..StepOutput::default() },
            clock_us: meta.clock_us,
            seed: meta.seed,
            secret: [0; 32],
            precedence: Precedence::default(),
            awaits_loading: false,
            has_drawn_seed: false,
            is_live: false,
            was_full: false,
            stepping: Duration::ZERO,
            reading: Duration::ZERO,
            records: 0,
            taken_bytes: 0,
            replaying: Duration::ZERO,
            sampling: Sampling::new(),
            far_future: None,
            state_check: StateCheck::of(job),
            edits: Default::default(),
        })
    }

    /// See [`tarn_plan::program::Restoring::use_cache`].
    pub fn use_cache(&mut self, cache: Box<dyn BroadcastCache>) {
        self.stages.use_cache(cache);
    }

    pub fn into_cache(mut self) -> Option<Box<dyn BroadcastCache>> {
        self.stages.take_cache()
    }

    /// Goes on with what `start` left to be loaded. Returns whether it is ready for its first step.
    pub fn load_until(&mut self, deadline: Instant, state: &mut State) -> Result<bool, Halt> {
        loop {
            let is_loaded = self.stages.load_slice(state).map_err(stop_job)?;
            state.end_step();
            if is_loaded || Instant::now() >= deadline {
                return Ok(is_loaded);
            }
        }
    }

    pub fn go_live(&mut self, may_repeat_calls: bool) {
        self.stages.expect_failures(may_repeat_calls);
        self.is_live = true;
        self.precedence.go_live();
        self.source.iter_mut().for_each(|source| source.go_live(&self.stages.dormant_partitions()));
        self.stages.go_live();
        let job = &self.process.job;
        let may_idle = |vertex| job.program.outline(VertexId(vertex)).has_idle_timeout;
        if self.source.is_some() && (0..job.plan.vertices.len()).any(may_idle) {
            self.delay = self.stages.watermark().map(WatermarkDelay::starting_at);
        }
    }

    pub fn room_bytes(&self) -> usize {
        if self.has_room() && !self.stages.has_due_records() && !self.must_fire_first() {
            self.budget.bytes(Instant::now())
        } else {
            0
        }
    }

    /// Whether its stages can take more records.
    pub fn has_room(&self) -> bool {
        self.stages.has_room()
    }

    fn must_fire_first(&self) -> bool {
        self.firable_us().is_some_and(|due_us| self.precedence.is_timers_turn(due_us, self.process.clock.unix_us()))
    }

    /// When its next timer is due, unless timers wait for a table.
    fn firable_us(&self) -> Option<u64> {
        self.stages.next_timer_us().filter(|_| !self.awaits_loading)
    }

    pub fn read_ahead(&self, state: &mut State, producer: TaskId, frame: &[u8]) {
        let from = self.process.job.topology.locate(producer).0;
        state.read_ahead(&self.stages.keys_of(from, frame, &mut Vec::new()), frame.len());
    }

    pub fn timer_bytes(&self) -> usize {
        self.stages.timer_bytes()
    }

    pub fn next_timer_us(&self) -> Option<u64> {
        self.firable_us().filter(|_| self.is_live && self.can_step())
    }

    fn can_step(&self) -> bool {
        self.stages.can_step()
            && self.limits.is_ready(&self.process.output_limits)
            && self.process.models.is_confirmed()
    }

    pub fn watermark(&self) -> Option<Watermark> {
        self.stages.watermark().map(|actual| self.delay.as_ref().map_or(actual, |delay| delay.apply(actual)))
    }

    /// Whether it is a timed source that must not be reported as idle, whatever its last step said. Its readers go on while
    /// it waits for its turn, so they are asked each time.
    pub fn may_have_woken(&mut self, is_held: bool) -> bool {
        self.has_looked &= !is_held;
        let (Some(source), Some((event_time, told))) = (&mut self.source, &self.timing) else { return false };
        let is_blind = !self.has_looked && event_time.idle_after.is_some();
        event_time.is_timed_source && (is_blind || source.has_news(told.shares.as_deref().unwrap_or_default()))
    }

    pub fn counting(&self) -> &dyn Counting {
        &*self.stages
    }

    /// How far it has come in its input and in event time, if it is live and has either.
    pub fn position(&self) -> Option<TaskPosition> {
        let partitions =
            self.source.as_ref().map_or(self.timing.as_ref().map(|_| [].into()), Source::partition_positions);
        Some(TaskPosition {
            partitions: partitions.filter(|_| self.is_live)?,
            event_time: self.stages.event_progress(),
        })
    }

    /// Whether it is a source that has stopped reading ahead, for want of room.
    pub fn is_behind(&self) -> bool {
        self.source.as_ref().is_some_and(Source::is_behind)
    }

    pub fn waits(&mut self) -> Waits {
        let call = self.stages.earliest_call_us().map(|asked_us| self.age_of_call(asked_us));
        Waits { call, ..self.source.as_mut().map(Source::waits).unwrap_or_default() }
    }

    fn age_of_call(&self, asked_us: u64) -> Duration {
        Duration::from_micros(self.process.clock.unix_us().saturating_sub(asked_us))
    }

    /// What keeps a source from reading any of its partitions.
    pub fn backpressure(&self) -> Option<Backpressure> {
        if self.stages.has_queued_calls() { Some(Backpressure::Lookups) } else { self.source.as_ref()?.backpressure() }
    }

    /// See [`Source::take_checkpoint_request`].
    pub fn take_checkpoint_request(&mut self) -> Option<Tick> {
        self.source.as_mut()?.take_checkpoint_request()
    }

    /// Why the job can never come to rest, if it is stopping and this task has records that it may not write.
    pub fn obstacle_to_stopping(&self, offer: &Offer) -> Option<String> {
        let refusal = (offer.is_stopping && offer.has_frames).then(|| self.stages.refusal())??;
        Some(format!("the job cannot stop, since records wait for a schema that cannot be registered for {refusal}"))
    }

    pub fn awaits_answers(&self) -> bool {
        self.stages.awaits_answers() || self.stages.is_merging()
    }

    pub fn asking(&mut self) -> &mut dyn tarn_plan::program::Asking {
        &mut *self.stages
    }

    pub fn choose(&mut self, offer: Offer) -> Option<Bytes> {
        self.has_looked = false;
        let Offer { has_frames, frames_wait, lone_frame, mut watermark, watermarks, as_of, is_stopping, .. } = offer;
        let hold =
            self.process.input_hold.lock().filter(|(hold, at)| offer.tick <= hold.last && at.elapsed() < hold.time);
        let is_stopping = is_stopping || hold.is_some();
        self.awaits_loading = watermarks.loaded().unwrap_or(0) < self.stages.awaited_turn();
        // The records that a merge holds are in flight as frames are.
        let ends_merge = is_stopping && self.stages.is_merging();
        let has_input = ends_merge || is_stopping && (has_frames || frames_wait || self.stages.has_answers());
        self.precedence.note_offer(is_stopping, has_input, self.firable_us());
        let is_timers_turn = !has_frames && self.must_fire_first();
        let is_for_frames = has_frames || ends_merge || frames_wait && is_timers_turn && self.has_room();
        if hold.is_some_and(|(hold, _)| !hold.takes_answers) && !is_for_frames && self.has_room() {
            return None;
        }
        if !self.can_step() || is_stopping && !is_for_frames && !self.stages.has_answers() {
            return None;
        }
        self.source.iter_mut().for_each(|source| source.follow_checkpoints(&offer));
        watermark = watermark.map(|heard| self.stages.restrain(heard, watermarks));
        if let Some(source) = self.source.as_mut().filter(|_| self.timing.is_some()) {
            watermark = source.set_pace(self.stages.pace(watermarks), &offer);
        }
        let room_bytes = if is_stopping { 0 } else { self.room_bytes() };
        let mut reads =
            self.source.as_mut().filter(|_| room_bytes > 0).map_or(Vec::new(), |source| source.choose(room_bytes));
        if let Some(source) = self.source.as_ref().filter(|_| self.stages.screens_messages()) {
            source.screen(&mut reads, |message| self.stages.can_decode(message));
        }
        let now_us = if self.precedence.holds_clock { self.clock_us } else { self.process.clock.unix_us() };
        let clock_us =
            if self.clock_us.saturating_sub(now_us) < CLOCK_HOLD_US { now_us.max(self.clock_us) } else { now_us };
        let timer_due = self.firable_us().is_some_and(|due_us| due_us <= clock_us);
        let watermark = self.with_backlog(watermark, &reads, clock_us, ends_merge);
        let now = Instant::now();
        self.delay.iter_mut().for_each(|delay| delay.looked_at = Some(now));
        // A stopping job moves no watermark.
        let release_marks = if ends_merge { Vec::new() } else { self.stages.release_marks(watermarks) };
        let (timing, is_news) = self.choose_timing(watermark, release_marks, as_of, &reads, clock_us).unzip();
        self.has_looked = true;
        let releases = self.delay.as_ref().is_some_and(|delay| delay.wants_step(now));
        let has_work = has_frames
            || releases
            || self.stages.has_due_records()
            || is_news == Some(true)
            || !reads.is_empty()
            || timer_due;
        if !has_work && !self.stages.has_answers() && !self.edits.want_step() {
            return None;
        }
        let elapsed_us = clock_us.wrapping_sub(self.clock_us).cast_signed();
        let seed = (!std::mem::replace(&mut self.has_drawn_seed, true)).then(rand::random);
        let part_bytes = lone_frame.and_then(|(producer, frame)| {
            let sender = (producer, self.process.job.topology.locate(producer).0);
            self.parts.choose(&*self.stages, sender, frame, self.budget.part_bytes(now, frame.len())?)
        });
        // If answers fired timers that made calls, a stopping job would never come to rest. Frames run out.
        let timers_may_call = timer_due && self.stages.has_timer_before_lookup(clock_us);
        let is_for_answers = timer_due && !timers_may_call;
        let timers_bits = match self.awaits_loading || is_stopping && !is_for_frames && !is_for_answers {
            true => NO_TIMERS,
            false => self.budget.timers(now).map_or(0, |most| most.ilog2() as u8 + 1),
        };
        let detail = match self.source.as_ref().and_then(|source| source.log(&reads)) {
            Some(logged) => InputDetail::Messages(logged),
            None if let Some(part_bytes) = part_bytes => InputDetail::PartOfFrame(part_bytes),
            None if let Some(id) = self.edits.choose(offer.tick) => InputDetail::Edit(id, offer.tick),
            None => {
                let witness = self.source.as_ref().and_then(|source| source.witness(&reads));
                witness.map_or(InputDetail::None, |sum| InputDetail::Witness(sum.to_le_bytes()))
            }
        };
        // Answers wait for late timers as frames do, unless those would add to the calls meanwhile.
        let answers_wait = is_timers_turn && is_for_answers;
        let answers = &if answers_wait { self.stages.take_schemas() } else { self.stages.take_answers() };
        self.precedence.note_choice(clock_us, is_timers_turn && timers_bits != NO_TIMERS);
        let limits = self.limits.choose(&self.process.output_limits);
        let decisions = Decisions { elapsed_us, seed, reads, answers, detail, timers_bits, limits };
        let mut encoded = postcard::to_extend(&decisions, Vec::with_capacity(USUAL_DECISIONS_BYTES));
        if let Some(timing) = timing.filter(|timing| self.last_watermark.must_log(timing)) {
            encoded = encoded.and_then(|encoded| postcard::to_extend(&timing, encoded));
        }
        Some(encoded.expect("decisions can always be encoded").into_boxed_slice().into())
    }

    /// Gives the step's watermark its part in the merge of a backlog. To end that, sources count as read to their ends.
    fn with_backlog(
        &mut self,
        heard: Option<Watermark>,
        reads: &[Read],
        clock_us: u64,
        ends_merge: bool,
    ) -> Option<Watermark> {
        let Some((_, told)) = self.timing.as_ref().filter(|(it, _)| it.merges_backlogs || ends_merge) else {
            return heard;
        };
        let watermark = heard.unwrap_or(told.watermark);
        let backlog = match &mut self.source {
            Some(_) if ends_merge => Backlog::NONE,
            Some(source) => self.stages.backlog(&source.unread(reads), clock_us),
            // A source that takes no part is at rest, and will say nothing more.
            None if ends_merge && !watermark.backlog.is_under_way() => Backlog::NONE,
            None => watermark.backlog,
        };
        Some(Watermark { backlog, ..watermark })
    }

    /// Also says whether anything has changed, which is reason enough for a step.
    fn choose_timing(
        &mut self,
        watermark: Option<Watermark>,
        release_marks: Vec<u64>,
        as_of: Option<Tick>,
        reads: &[Read],
        clock_us: u64,
    ) -> Option<(Timing, bool)> {
        let (event_time, told) = self.timing.as_mut()?;
        let shares = self.source.as_ref().and_then(|source| source.shares(reads, event_time.idle_after));
        let mut now =
            Timing { watermark: watermark.unwrap_or(told.watermark), shares, release_marks, ..Timing::default() };
        self.source.iter().for_each(|source| now.watermark.read_us = source.read_us());
        let before = std::mem::replace(told, now.clone());
        let is_news = now != before;
        let as_of = as_of.filter(|_| now.watermark.time_us != before.watermark.time_us);
        let shares = now.shares.filter(|shares| Some(shares) != before.shares.as_ref());
        let timed = self.source.as_ref().filter(|_| event_time.is_timed_source);
        let came_after_us = timed.and_then(|source| source.came_after_us(reads, clock_us));
        Some((Timing { shares, as_of, came_after_us, ..now }, is_news))
    }

    /// Whether its steps have taken that long since it last said so.
    pub fn has_replayed_for(&mut self, time: Duration) -> bool {
        let has = self.replaying >= time;
        if has {
            self.replaying = Duration::ZERO;
        }
        has
    }

    pub fn relied(decisions: &[u8]) -> Reliance {
        let Timing { watermark, as_of, .. } = decode(decisions).ok().and_then(|(_, timing)| timing).unwrap_or_default();
        Reliance { time_us: watermark.time_us, as_of }
    }

    pub fn can_replay(&mut self, decisions: &[u8]) -> bool {
        // Decisions that cannot be decoded are not worth waiting for: running them stops the job.
        let has = |source: &mut Source| {
            decode(decisions).map_or(true, |(made, _)| source.has(&made.reads, made.detail.logged()))
        };
        self.source.as_mut().is_none_or(has) && self.has_models_for(decisions)
    }

    /// If not, it has them loaded. That is rare, since workers keep the versions that a replay is likely to need.
    fn has_models_for(&mut self, decisions: &[u8]) -> bool {
        let answers = self.process.models.has_any().then(|| decode(decisions).ok()).flatten().map(|it| it.0.answers);
        let Some((model, digest)) = answers.and_then(|answers| self.stages.missing_model(answers)) else { return true };
        let process = self.process.clone();
        self.process.models.want(&model, digest, move || process.inbox.wake()) == Readiness::Ready
    }

    pub fn run(
        &mut self,
        state: &mut State,
        decisions: &[u8],
        frames: &[(TaskId, Bytes)],
        answer_pings: &dyn Fn(),
    ) -> Result<StepResult, Halt> {
        check_ban(&self.process, self.stage_names())?;
        let (Decisions { elapsed_us, seed, reads, answers, detail, timers_bits, limits }, timing) = decode(decisions)?;
        let timing = self.last_watermark.for_step(timing);
        let (part_bytes, logged) = (detail.part_bytes(), detail.logged());
        if self.is_live && logged.is_some() {
            self.process.counters.logged_input_bytes.add(decisions.len());
        }
        self.clock_us = self.clock_us.wrapping_add_signed(elapsed_us);
        if let InputDetail::Edit(id, tick) = detail {
            let keep_alive = || {
                self.process.activity.note_progress();
                answer_pings();
            };
            self.edits.make((id, tick), state, |it, state| self.stages.edit(it, self.clock_us, state, &keep_alive))?;
        } else if self.edits.want_step() {
            self.edits.stage(state)?;
        }
        let (started, reads_before) = (Instant::now(), state.reads());
        (self.seed, self.secret) =
            seed.map_or((self.seed.wrapping_add(1), self.secret), |(seed, secret)| (u64::from_le_bytes(seed), secret));
        assert!(
            self.source.as_mut().is_none_or(|source| source.has(&reads, logged)),
            "a step's messages have been fetched"
        );
        if let (InputDetail::Witness(sum), Some(source), false) = (&detail, &self.source, self.is_live) {
            source.check_witness(&reads, u32::from_le_bytes(*sum))?;
        }
        let topology = &self.process.job.topology;
        let consumed_bytes = if part_bytes.is_some() { 0 } else { frames.iter().map(|(_, frame)| frame.len()).sum() };
        let take = |(producer, frame): &(TaskId, Bytes)| {
            let from = topology.locate(*producer).0;
            (from, self.parts.take(&*self.stages, (*producer, from), frame, part_bytes))
        };
        let parts: Vec<_> = frames.iter().map(take).collect();
        let frames: Vec<_> = parts
            .iter()
            .zip(frames)
            .map(|((from, part), (_, frame))| (*from, &part.as_ref().unwrap_or(frame)[..]))
            .collect();
        let keep_alive = |read_time: Duration| {
            // If it is the disk that is slow, a standby would do better.
            if (read_time - reads_before.1) * 2 < started.elapsed() {
                self.process.activity.note_progress();
                answer_pings();
            }
        };
        let timers_max = timers_bits.checked_sub(1).map(|bits| 1u32.checked_shl(bits.into()).unwrap_or(0));
        let messages = self.source.as_ref().map_or(Vec::new(), |source| source.messages(&reads, logged));
        let first_due_us = self.firable_us();
        let input = StepInput {
            clock_us: self.clock_us,
            seed: xxh3_64(&self.seed.to_le_bytes()),
            secret: self.secret,
            answers,
            origin: self.began.origin(),
            messages: &messages,
            frames: &frames,
            shares: timing.shares.as_deref(),
            watermark: timing.watermark,
            release_marks: &timing.release_marks,
            came_after_us: timing.came_after_us,
            is_sampled: self.is_live && self.sampling.is_due(started),
            timers_max,
            rows_end_us: None,
            limits: self.limits.for_step(limits),
            key_encoding: self.key_encoding,
            keep_alive: Some(&keep_alive),
        };
        self.output.picks.begin_step(self.is_live.then_some(started));
        let outcome = self.stages.run(input, state, &mut self.output);
        StageMarker::leave();
        outcome.map_err(stop_job)?;
        let checking = std::mem::take(&mut self.output.checking);
        if input.is_sampled {
            self.sampling.finish(checking);
        }
        self.output.unrepeatable.drain(..).for_each(sampling::report);
        state.end_step();
        state.pass(consumed_bytes);
        let sizes =
            frames.iter().map(|(_, frame)| frame.len()).chain(messages.iter().map(|m| m.message.value.len() + 16));
        let taken_bytes = sizes.sum();
        self.taken_bytes += taken_bytes as u64;
        let message_age = self.source.as_ref().and_then(|source| source.age_of(&reads));
        let answer_age = self.output.earliest_answered_us.take().map(|asked_us| self.age_of_call(asked_us));
        self.source.iter_mut().for_each(|source| source.advance(&reads, logged));
        let (took, (reads, read_time)) = (started.elapsed(), state.reads());
        (self.stepping, self.replaying) = (self.stepping + took, self.replaying + took);
        self.reading += read_time - reads_before.1;
        let is_few = reads - reads_before.0 <= OVERLAPPED_READS;
        let fixed_cost = std::mem::take(&mut self.output.fixed_cost);
        let excused = checking + fixed_cost + if is_few { read_time - reads_before.1 } else { Duration::ZERO };
        let timers = std::mem::take(&mut self.output.timers);
        let has_timers_left = timers_max.is_some_and(|most| most > 0 && timers >= most as usize);
        let barred_timers = timers_max == Some(0) && first_due_us.is_some_and(|due_us| due_us <= self.clock_us);
        let may_have_timers_left = has_timers_left || barred_timers || timers >= STEP_TIMERS_MAX;
        self.precedence.note_step(self.clock_us, first_due_us, taken_bytes > 0, may_have_timers_left);
        self.was_full = self.budget.note(started, took.saturating_sub(excused), taken_bytes, timers) || has_timers_left;
        if let Some(delay) = &mut self.delay {
            delay.note(self.stages.watermark().unwrap_or_default(), started);
        }
        self.warn_of_far_future(started);
        self.check_frame_sizes()?;
        let made = self.take_output();
        if let Some(picks) = self.output.picks.take() {
            self.process.pending_metrics.with(|it| it.samples.made(self.role, &made.sink, picks));
        }
        Ok(StepResult { leaves_frame: part_bytes.is_some(), message_age, answer_age, ..made })
    }

    fn warn_of_far_future(&mut self, now: Instant) {
        self.far_future.take_if(|(since, _)| now - *since >= FAR_FUTURE_SHOWN);
        if let Some((partition, offset)) = self.output.far_future.take().filter(|_| self.far_future.is_none()) {
            let warning = format!(
                "found that offset {offset} of partition {partition} of source \"{}\" has an event time far ahead of \
                 the clock when it was written. Such records move no watermark, so correct their times, or allow them with \
                 Watermarks::ahead_at_most",
                self.stage_names()[0]
            );
            tracing::warn!("{warning}");
            self.far_future = Some((now, warn_while_kept(warning)));
        }
    }

    fn stage_names(&self) -> &[String] {
        &self.process.job.plan.vertices[self.vertex.0].stages
    }

    fn check_frame_sizes(&self) -> Result<(), Halt> {
        let mut sizes = self.output.written.iter().map(|channel| self.output.channels[*channel].len());
        let Some(size_bytes) = sizes.find(|size_bytes| *size_bytes > FRAME_BYTES_MAX) else { return Ok(()) };
        Err(format!(
            "stage \"{}\" made {} MiB for one task out of one batch of records, and at most {} MiB can cross a key_by \
             at once; have it emit less for each record, or emit in parts from timers",
            self.stage_names().join("\" or \""),
            size_bytes >> 20,
            FRAME_BYTES_MAX >> 20
        )
        .into())
    }

    fn take_output(&mut self) -> StepResult {
        let StepOutput { channels, written, spares, sink, stand_ins, witnesses, kept, records, .. } = &mut self.output;
        written.sort_unstable();
        let take = |channel: usize| {
            let frame = take_frame(&mut channels[channel]);
            self.made_bytes[channel] += frame.len() as u64;
            if (1..COPIED_BYTES_MAX).contains(&channels[channel].capacity()) {
                spares.push(std::mem::take(&mut channels[channel]));
            }
            (channel, frame)
        };
        let mut frames: Vec<_> = written.drain(..).map(take).collect();
        // A record that could not be encoded leaves nothing behind.
        frames.retain(|(_, frame)| !frame.is_empty());
        let counters = &self.process.counters;
        counters.steps.add(1);
        self.records += *records;
        counters.records.add(std::mem::take(records) as usize);
        counters.payload_bytes.add(frames.iter().map(|(_, frame)| frame.len()).sum());
        StepResult {
            frames,
            stand_ins: std::mem::take(stand_ins),
            sink_parts: divide(sink),
            sink: take_frame(sink),
            witnesses: std::mem::take(witnesses),
            kept: self.state_check.summarize(kept),
            ..StepResult::default()
        }
    }

    pub fn cut(&mut self, state: &mut State, wanted: bool) -> Result<Changed, Halt> {
        let meta = self.meta(state)?;
        self.has_drawn_seed &= !self.stages.uses_secret();
        self.limits.note_cut();
        self.last_watermark.note_cut();
        let chunks = state.cut(wanted);
        Ok(Changed { chunks, meta })
    }

    /// Has the stages put into `state` all that belongs there, and gives the rest as an encoded [`TaskMeta`].
    pub fn meta(&mut self, state: &mut State) -> Result<Bytes, Halt> {
        let stages = self.stages.cut(state).map_err(stop_job)?.into();
        state.end_step();
        let positions = self.source.as_ref().map(Source::positions).unwrap_or_default();
        let meta = postcard::to_stdvec(&TaskMeta {
            positions,
            began: self.began,
            clock_us: self.clock_us,
            seed: self.seed,
            secret: [0; 32],
            stages,
            begun: self.parts.begun.clone(),
        });
        Ok(meta.expect("a meta can always be encoded").into())
    }

    /// Rule 12.
    pub fn blame(&self, logged: &[u8], replayed: &[u8]) -> String {
        let PlannedVertex { stages, source, .. } = &self.process.job.plan.vertices[self.vertex.0];
        let first_to_differ = logged.iter().zip(replayed).position(|(logged, replayed)| logged != replayed);
        let suspects = first_to_differ.map_or(&stages[..], |index| &stages[index..=index]).join("\" or \"");
        let upstream = match (source, &self.process.job.settings.kafka) {
            (Some(_), Some(_)) => "its input stream changed, as it does when Kafka compacts it",
            (Some(_), None) => "its input stream changed",
            (None, _) => "a stage before it did",
        };
        format!(
            "stage \"{suspects}\" gave different output when a step was replayed, so the job has stopped before \
             committing any of it. Most likely it reads a clock, a random source, a hash map's order or a service \
             directly: use cx.now(), cx.random() and lookup instead. Otherwise {upstream}, the code or its arguments \
             changed, or the ledger lost what it had confirmed"
        )
    }

    pub fn check_state(&self, logged: &[u8], replayed: &[u8]) -> Result<(), Halt> {
        let Some(index) = state_check::first_to_differ(logged, replayed) else { return Ok(()) };
        Err(format!(
            "stage \"{}\" kept different state or timers, or made another request, when a step was replayed, so the job \
             has stopped before any output could contradict what was committed. Most likely it, or a stage before it, \
             reads a clock, a random source, a hash map's order or a service directly: use cx.now(), cx.random(), \
             BTreeMap or BTreeSet, and lookup instead. Other code, or a higher Job::version, need only give the same output",
            self.stage_names()[index]
        ).into())
    }
}

fn check_ban(process: &Process, stages: &[String]) -> Result<(), Halt> {
    let is_meant = |ban: &&Ban| ban.stage.as_ref().is_none_or(|stage| stages.contains(stage));
    process.ban.lock().as_ref().filter(is_meant).map_or(Ok(()), |ban| Err(ban.reason.clone().into()))
}

/// Divides a sink's output between messages, as [`StepResult::sink_parts`] says. Only its bytes decide where, as a replay needs.
fn divide(mut output: &[u8]) -> Vec<usize> {
    let mut parts = Vec::new();
    while output.len() > SINK_FRAME_BYTES {
        let before = output.len();
        while before - output.len() < SINK_FRAME_BYTES {
            Written::take(&mut output).expect("a step writes whole messages");
        }
        parts.extend((!output.is_empty()).then_some(before - output.len()));
    }
    parts
}

/// A frame that nearly fills its buffer takes it along. Any other is copied, so that it holds no more than it counts for.
fn take_frame(buffer: &mut Vec<u8>) -> Bytes {
    let (size_bytes, next_bytes) = (buffer.len(), (buffer.len() + buffer.len() / 8).min(4 * STEP_BYTES_MAX));
    if size_bytes < COPIED_BYTES_MAX {
        let frame = small_frames::copy(buffer);
        buffer.clear();
        return frame;
    }
    if buffer.capacity() <= size_bytes + size_bytes / 4 {
        return std::mem::replace(buffer, Vec::with_capacity(next_bytes)).into();
    }
    // The next frame may well be larger, and would have to be copied again in order to grow a new buffer.
    let frame = Bytes::copy_from_slice(buffer);
    buffer.clear();
    if buffer.capacity() > 4 * next_bytes {
        *buffer = Vec::with_capacity(next_bytes);
    }
    frame
}

pub(crate) fn setting_of(process: &Arc<Process>, instance: &Instance, role: Role) -> TaskSetting {
    let ((vertex, index), waker) = (process.job.topology.locate(role.task), process.clone());
    let (plan, runtime, wake) =
        (process.job.plan.clone(), process.lookups.clone(), Arc::new(move || waker.inbox.call(Call::Input)));
    TaskSetting {
        plan,
        instance: instance.call_salt,
        calls: tarn_plan::program::CallTerms { lease: Some(process.lease.clone()), ..instance.calls.clone() },
        vertex,
        index,
        memory_bytes: process.pool.budget_bytes(),
        runtime,
        wake,
    }
}

/// A stage's failure would happen again on a standby. A disk's would not.
pub(crate) fn stop_job(failure: Failure) -> Halt {
    match failure {
        Failure::Stage { .. } => Halt::new(Cause::Stage, failure.to_string()),
        Failure::State(error) => die(error),
    }
}
