//! Running a primary's stages, live or in a replay.

use super::{NOT_STARTED, WorkerDriver};
use crate::inbox::Note;
use crate::intake::stay_in_touch;
use crate::replica::{Replica, Startup};
use crate::schedule::Work;
use crate::task::TaskRunner;
use bytes::Bytes;
use std::cell::RefCell;
use tarn_protocol::worker::{Offer, StepResult, Stepping};
use tarn_protocol::{Assignment, Halt, Record, Reliance, Role, TaskId, Tick, Watermark};
use tarn_runtime::admission::import::is_unused_import;
use tarn_runtime::net::{FromWorker, Phase};

impl Stepping for WorkerDriver {
    fn start(&mut self, primary: Role, meta: Bytes) {
        self.replica(primary).startup = Startup::Applying(meta);
        self.try_to_start(primary);
    }

    fn is_ready(&mut self, primary: Role) -> bool {
        self.try_to_start(primary);
        self.replica(primary).startup.is_running()
    }

    fn wants_preview(&mut self, primary: Role) -> bool {
        self.at_work(primary).is_some_and(|(_, state)| state.can_read_ahead())
    }

    fn preview(&mut self, primary: Role, producer: TaskId, frame: &[u8]) {
        self.at_work(primary).into_iter().for_each(|(running, state)| running.read_ahead(state, producer, frame));
    }

    fn can_replay(&mut self, primary: Role, decisions: &[u8], frames: usize) -> bool {
        let slice = self.scheduler.slice(Work::Recover);
        // Steps that were quick with a warm cache may be slow with a cold one.
        if self.at_work(primary).is_some_and(|(running, _)| running.has_replayed_for(slice)) {
            self.pacing.note_backlog(true);
            return false;
        }
        self.may_step(primary)
            && !self.archive.is_behind()
            && self
                .at_work(primary)
                .is_some_and(|(running, state)| state.are_inputs_ready(frames) && running.can_replay(decisions))
    }

    fn go_live(&mut self, primary: Role, record: &Record) {
        let may_repeat_calls = may_repeat_calls(primary, record);
        let replica = self.replica(primary);
        (replica.is_catching_up, replica.ledger_pages) = (true, None);
        replica.startup.running_mut().into_iter().for_each(|running| running.go_live(may_repeat_calls));
    }

    fn room_bytes(&mut self, primary: Role) -> usize {
        let may_step = self.may_step_live(primary);
        self.at_work(primary).filter(|_| may_step).map_or(0, |(running, state)| state.ready_bytes(running.room_bytes()))
    }

    fn choose(&mut self, primary: Role, offer: Offer) -> Option<Bytes> {
        if !offer.has_frames && !self.may_step_live(primary) {
            return None;
        }
        let running = self.at_work(primary)?.0;
        if let Some(reason) = running.obstacle_to_stopping(&offer) {
            // If the inbox is full, the next round says it again.
            self.process.inbox.offer(Note::Halt(primary, reason.into()));
            return None;
        }
        let decisions = running.choose(offer);
        if let Some(after) = running.take_checkpoint_request() {
            self.coordinators.mention(FromWorker::WantsCheckpoint(after));
        }
        decisions
    }

    fn awaits_answers(&mut self, primary: Role) -> bool {
        self.at_work(primary).is_none_or(|(running, _)| running.awaits_answers())
    }

    fn hold_calls(&mut self, primary: Role, tick: Tick) -> bool {
        self.replica(primary).startup.running_mut().is_some_and(|running| running.asking().hold_calls(tick))
    }

    fn release_calls(&mut self, primary: Role, settled: Tick) {
        self.replica(primary).startup.running_mut().into_iter().for_each(|it| it.asking().release_calls(settled));
    }

    fn run(&mut self, primary: Role, decisions: &[u8], frames: &[(TaskId, Bytes)]) -> Result<StepResult, Halt> {
        self.pacing.note_step();
        let (running, state) = self.replicas.get_mut(&primary).and_then(Replica::at_work).ok_or(NOT_STARTED)?;
        let (intake, links) = (&mut self.intake, &mut self.links);
        let answer_pings = RefCell::new(|| intake.answer_pings(links, self.process.me.id));
        let answer_pings = || answer_pings.borrow_mut()();
        let taken_bytes = running.taken_bytes;
        let step = || running.run(state, decisions, frames, &answer_pings);
        let made = stay_in_touch(&self.process, &answer_pings, step)?;
        let (is_live, was_full) = (running.is_live, running.was_full);
        self.pacing.note_input((running.taken_bytes - taken_bytes) as usize);
        self.pacing.note_backlog(was_full);
        if is_live && !was_full && std::mem::take(&mut self.replica(primary).is_catching_up) {
            self.coordinators.mention(FromWorker::Reached(primary.since, Phase::CaughtUp));
        }
        Ok(made)
    }

    fn has_watermarks(&self, task: TaskId) -> bool {
        let job = &self.process.job;
        job.program.has_watermarks(job.topology.locate(task).0)
    }

    fn watermark(&mut self, primary: Role) -> Watermark {
        self.replica(primary).startup.running().and_then(TaskRunner::watermark).unwrap_or_default()
    }

    fn may_have_woken(&mut self, primary: Role, is_held: bool) -> bool {
        let is_held = is_held || !self.may_step_live(primary);
        self.replica(primary).startup.running_mut().is_some_and(|running| running.may_have_woken(is_held))
    }

    fn relied(&mut self, _: Role, decisions: &[u8]) -> Reliance {
        TaskRunner::relied(decisions)
    }

    fn blame(&mut self, primary: Role, logged: &[u8], replayed: &[u8]) -> String {
        self.at_work(primary).map_or(NOT_STARTED.to_owned(), |(running, _)| running.blame(logged, replayed))
    }

    fn check_state(&mut self, primary: Role, logged: &[u8], replayed: &[u8]) -> Result<(), Halt> {
        self.at_work(primary).ok_or(NOT_STARTED)?.0.check_state(logged, replayed)
    }
}

/// Whether a service may still be working on a call that one of this primary's live steps will make.
///
/// By rule 14 a failure leaves under way only calls of steps that are replayed. But an import or a waiver gives up steps
/// whose calls were made. Those have ended once the job has been through a stop.
fn may_repeat_calls(primary: Role, record: &Record) -> bool {
    let Assignment { rollback, is_resumed, provenance, waivers, .. } = &*record.assignment;
    let has_given_up_steps = !provenance.imports.is_empty() || !waivers.is_empty();
    has_given_up_steps && (primary.since != *rollback || !is_resumed || is_unused_import(record))
}
