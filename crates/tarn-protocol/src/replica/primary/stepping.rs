//! Taking steps. A live step and its replay run the same code, and differ only in where the decisions come from.

use super::{Phase, Primary};
use crate::driver::{Offer, StepResult};
use crate::log::Step;
use crate::replica::{Activity, Backpressure, Cx, Shared};
use crate::{Halt, JobPhase, Limits, Stamp, Tick};

/// A replay yields to the worker's other tasks after this many steps, or this many messages' worth of output.
const REPLAY_STEPS_MAX: usize = 64;
const REPLAY_MESSAGES_MAX: usize = 8;
/// How many times a live task's backlog a replay may make before it slows down. It needs the room that the steps had
/// when they were live. With much more, tasks that are ahead take the cores from those that all output waits for.
const REPLAY_BACKLOG_FACTOR: usize = 2;

impl Primary {
    /// Takes one live step, if there is anything to do and room for the result. Returns whether frames are left over.
    pub(super) fn work(&mut self, cx: &mut Cx, has_turn: bool) -> Result<bool, Halt> {
        // Even a task that is idle or pushed back follows the ticks, so that the frontier never waits for it.
        self.advance(cx, cx.shared.heard)?;
        let phase = cx.progress().phase;
        let may_step = phase.allows_steps() && self.seal.allows_steps() && !cx.shared.record.is_restoring();
        let is_held = !may_step || self.backpressure(cx.shared).is_some();
        let cannot_look = is_held || self.standstill.holds_in(cx.assignment().epoch);
        self.promises
            .iter_mut()
            .for_each(|promises| promises.may_have_woken = cx.driver.may_have_woken(self.role, cannot_look));
        if is_held {
            return Ok(false);
        }
        self.preview_arrivals(cx);
        if !has_turn || !cx.driver.is_step_time() {
            return Ok(false);
        }
        let room_bytes = cx.driver.room_bytes(self.role);
        let (inputs, frames_tick) = self.inputs.arrivals.offer(room_bytes);
        // Rule 1: a step's tick is at least that of each frame that it consumes.
        self.advance(cx, frames_tick)?;
        if self.standstill.holds_in(cx.assignment().epoch) {
            return Ok(false);
        }
        let (watermarks, is_stopping) = (&cx.shared.watermarks, phase == JobPhase::Stopping);
        let watermark = watermarks.before(&cx.shared.topology, self.role.task);
        let (lone_frame, as_of) = (self.inputs.lone_frame(&inputs), cx.shared.as_of);
        let (has_frames, tick, checkpoint) = (!inputs.is_empty(), self.clock, cx.progress().checkpoint);
        let frames_wait = self.inputs.arrivals.are_waiting();
        let offer =
            Offer { has_frames, frames_wait, lone_frame, watermark, watermarks, as_of, tick, checkpoint, is_stopping };
        let Some(decisions) = cx.driver.choose(self.role, offer) else { return Ok(false) };
        self.standstill.clear();
        let of_frames = self.origins_of_frames(inputs.len());
        let mut made = self.run(cx, &decisions, &inputs)?;
        let origins = self.origins.of_step(cx.stamp(), of_frames, &made);
        let (checksum, witnesses) = (checksum(&mut made), made.witnesses[..].into());
        let (by, leaves_frame, kept) = (self.role.since, made.leaves_frame, made.kept[..].into());
        let step = Step { by, tick: self.clock, inputs, leaves_frame, decisions, checksum, witnesses, kept };
        assert!(!step.is_seal(), "a live step has decisions");
        self.finish_step(cx, &step, made, origins);
        self.log.push(step);
        self.hold_calls(cx);
        Ok(room_bytes > 0 && self.inputs.arrivals.are_waiting())
    }

    /// Replays a few steps of the inherited log. Returns whether it could go on at once.
    pub(super) fn replay(&mut self, cx: &mut Cx) -> Result<bool, Halt> {
        self.turn_ledger_page(cx)?;
        let mut made_bytes = 0;
        for _ in 0..REPLAY_STEPS_MAX {
            let Some(step) = self.log.get(self.offset).cloned() else {
                if self.rereading.is_some() {
                    self.turn_ledger_page(cx)?;
                    return Ok(self.offset < self.log.end());
                }
                if self.awaits_sink_count(cx) || self.awaits_consumers(cx) {
                    return Ok(false);
                }
                self.check_sink_seal(cx)?;
                self.finish_replay(cx);
                return Ok(true);
            };
            if step.is_seal() {
                self.finish_step(cx, &step, StepResult::default(), [Stamp::NONE; 2]);
                continue;
            }
            if self.inputs.take_orphaned() {
                self.drop_orphans(cx, step.tick)?;
                continue;
            }
            self.inputs.replaying_at = Some(step.tick);
            self.preview_log(cx);
            if self.lacks_room_to_replay(cx, step.tick)
                || self.should_pause_replay(cx)
                || !self.inputs.has(&step.inputs)
                || !cx.driver.can_replay(self.role, &step.decisions, step.inputs.len())
            {
                return Ok(false);
            }
            let mut made = self.run(cx, &step.decisions, &step.inputs)?;
            // Rule 12. The output has not left yet, and now never will.
            if checksum(&mut made) != step.checksum {
                return Err(cx.driver.blame(self.role, &step.witnesses, &made.witnesses).into());
            }
            cx.driver.check_state(self.role, &step.kept, &made.kept)?;
            made_bytes += made.sink.len() + made.frames.iter().map(|(_, frame)| frame.len()).sum::<usize>();
            self.finish_step(cx, &step, made, self.origins.inherited());
            if let Phase::Replaying { stepped_at, .. } = &mut self.phase {
                *stepped_at = cx.now;
            }
            if made_bytes >= REPLAY_MESSAGES_MAX * cx.config().limits.message_bytes {
                break;
            }
        }
        Ok(true)
    }

    /// A frame that is read only in part is not taken. So its credit is not returned, its producer's cuts keep it, and
    /// no watermark passes it.
    fn run(&mut self, cx: &mut Cx, decisions: &[u8], inputs: &[u32]) -> Result<StepResult, Halt> {
        let Some((producer, frame)) = self.inputs.lone_frame(inputs) else {
            return cx.driver.run(self.role, decisions, &self.inputs.take(inputs));
        };
        let made = cx.driver.run(self.role, decisions, &[(producer, frame.clone())])?;
        if !made.leaves_frame {
            self.inputs.take(inputs);
        }
        Ok(made)
    }

    pub fn is_live(&self) -> bool {
        matches!(self.phase, Phase::Live)
    }

    /// How many steps it has run.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    fn preview_arrivals(&mut self, cx: &mut Cx) {
        while self.inputs.arrivals.are_waiting()
            && cx.driver.wants_preview(self.role)
            && let Some((producer, frame)) = self.inputs.preview(None)
        {
            cx.driver.preview(self.role, producer, frame);
        }
    }

    /// A replay takes frames in the order of its log, as far as they have come.
    fn preview_log(&mut self, cx: &mut Cx) {
        let Phase::Replaying { previewed, .. } = &mut self.phase else { return };
        *previewed = (*previewed).max((self.offset, 0));
        let (offset, place) = previewed;
        while let Some(step) = self.log.get(*offset).filter(|_| cx.driver.wants_preview(self.role)) {
            let Some(&input) = step.consumed().get(*place) else {
                (*offset, *place) = (*offset + 1, 0);
                continue;
            };
            let Some((producer, frame)) = self.inputs.preview(Some(input)) else { return };
            cx.driver.preview(self.role, producer, frame);
            *place += 1;
        }
    }

    fn finish_step(&mut self, cx: &mut Cx, step: &Step, made: StepResult, [origin, shown]: [Stamp; 2]) {
        (self.offset, self.by) = (self.offset + 1, step.by);
        // A guess travels apart from the origin, since tasks take turns by that.
        let guessed = if shown < origin { shown } else { Stamp::NONE };
        made.frames
            .into_iter()
            .for_each(|(channel, frame)| self.outputs.push(channel, frame, step.tick, self.offset, [origin, guessed]));
        if let Some(promises) = &mut self.promises {
            let watermark = cx.driver.watermark(self.role);
            promises.push(self.offset, watermark);
            match step.is_seal() {
                true => promises.note_seal(watermark),
                false => promises.note_step(step.tick, watermark),
            }
        }
        if !made.sink.is_empty() {
            let (sink, mut rest) = (self.sink.as_mut().expect("only a sink makes output to commit"), made.sink);
            let mut push = |frame| sink.push(cx.now, frame, step.tick, self.offset, [origin, shown]);
            made.sink_parts.into_iter().for_each(|size_bytes| push(rest.split_to(size_bytes)));
            push(rest);
        }
    }

    pub fn activity(&self, shared: &Shared) -> Activity {
        match &self.phase {
            Phase::Live => Activity::Live(self.backpressure(shared)),
            Phase::Replaying { steps, .. } => {
                Activity::Replaying { done: self.offset - steps.start, total: steps.end - steps.start }
            }
            _ => Activity::Waiting,
        }
    }

    /// Why it may take no live step, if one of its queues is full.
    fn backpressure(&self, shared: &Shared) -> Option<Backpressure> {
        let Limits { unsent_bytes, unconsumed_bytes, unconfirmed_steps, unheld_bytes, .. } = shared.config.limits;
        let (sizes, confirmed) = (&self.outputs.sizes, self.confirmed(&shared.config));
        let uncommitted_bytes = self.uncommitted_bytes();
        let are_consumers_behind = sizes.unsent >= unsent_bytes || sizes.surplus > shared.config.limits.surplus_bytes();
        if self.log.end() - confirmed >= unconfirmed_steps {
            Some(if self.in_ledger <= confirmed { Backpressure::Ledger } else { Backpressure::Standbys })
        } else if self.standbys.unheld_bytes >= unheld_bytes || self.standbys.lack_room() {
            Some(Backpressure::Standbys)
        } else if are_consumers_behind && !shared.is_taking_over() {
            Some(Backpressure::Consumers)
        } else if sizes.unconsumed + uncommitted_bytes >= unconsumed_bytes {
            Some(if uncommitted_bytes > sizes.unconsumed { Backpressure::Commits } else { Backpressure::Consumers })
        } else {
            shared.has_full_logs.then_some(Backpressure::Cuts)
        }
    }

    /// Rule 12: only a sink's count can show that the ledger has lost the end of its log. Were it to report a tick
    /// before it had seen that count, other sinks could commit output that contradicts its own.
    fn awaits_sink_count(&self, cx: &Cx) -> bool {
        cx.shared.record.is_restoring() && self.sink.as_ref().is_some_and(|sink| !sink.has_found_count())
    }

    /// Rule 12: in the same way, only its consumers can show that a step which merely raised the watermark is lost. And a
    /// task that is restored again must hear how many frames they have from its predecessor, for rule 8's check.
    fn awaits_consumers(&self, cx: &Cx) -> bool {
        let must_hear = self.promises.is_some() || self.role.since > cx.assignment().rollback;
        cx.shared.record.is_restoring() && must_hear && !self.outputs.are_located()
    }

    /// A replay keeps to the limit on output, but waits only for its sink's store and for replays of earlier ticks. Those
    /// need no frame of this step or a later one (rule 1), so no wait comes round in a circle. Once they have caught up,
    /// the task holds no more than it did when the step was live. If the limit was higher then, it must go on regardless.
    fn lacks_room_to_replay(&self, cx: &Cx, tick: Tick) -> bool {
        self.outputs.sizes.unconsumed + self.uncommitted_bytes() >= cx.config().limits.unconsumed_bytes
            && (self.outputs.await_replay_below(tick) || self.sink.as_ref().is_some_and(|sink| !sink.is_idle()))
    }

    /// Well before it lacks room, a backlog slows a replay to a step a tick.
    fn should_pause_replay(&self, cx: &Cx) -> bool {
        let Phase::Replaying { stepped_at, .. } = self.phase else { return false };
        let config = cx.config();
        self.outputs.sizes.unsent >= config.limits.unsent_bytes * REPLAY_BACKLOG_FACTOR
            && cx.now < stepped_at + config.tick_interval
    }
}

fn checksum(made: &mut StepResult) -> u32 {
    let frames = made.frames.iter().map(|(channel, frame)| (*channel, &frame[..]));
    std::mem::take(&mut made.stand_ins).checksum(frames, &made.sink)
}
