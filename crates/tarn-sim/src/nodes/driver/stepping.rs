//! Running a primary's stages, live or in a replay.

use super::{FRAME_OVERHEAD_BYTES, ROOM_BYTES, Replica, SimDriver};
use crate::calls::Calls;
use crate::event_time::EventTime;
use crate::job::Stages;
use crate::operator::FIX;
use crate::{FailureKind, job};
use bytes::Bytes;
use tarn_protocol::worker::{Offer, StepResult, Stepping};
use tarn_protocol::{Halt, Record, Reliance, Role, TaskId, Tick, Watermark};

impl Stepping for SimDriver<'_> {
    fn start(&mut self, primary: Role, meta: Bytes) {
        let rows = self.replica(primary).rows.take().expect("a primary starts only once its state is here");
        let (event_time, own_meta) = self.world.setup.event_time.then(|| EventTime::start(&meta)).unzip();
        let mut stages = Stages::start(&self.world.setup.topology, primary.task, rows, own_meta.unwrap_or(&meta));
        stages.calls = self.world.setup.makes_calls.then(Calls::default);
        let replica = self.replica(primary);
        (replica.stages, replica.event_time) = (Some(stages), event_time);
    }

    fn is_ready(&mut self, primary: Role) -> bool {
        let balks = self.world.chance(self.world.setup.balk_permille);
        self.replica(primary).is_ready |= !balks;
        self.replica(primary).is_ready
    }

    /// It has no disk to read, but the protocol's cursors should meet every fault.
    fn wants_preview(&mut self, _: Role) -> bool {
        true
    }

    fn preview(&mut self, _: Role, _: TaskId, _: &[u8]) {}

    fn can_replay(&mut self, primary: Role, _: &[u8], _: usize) -> bool {
        assert!(!self.replica(primary).is_live, "a live task replays nothing");
        !self.world.chance(self.world.setup.balk_permille)
    }

    fn go_live(&mut self, primary: Role, _: &Record) {
        self.replica(primary).is_live = true;
    }

    fn room_bytes(&mut self, _: Role) -> usize {
        if self.is_congested {
            return 0;
        }
        // No room at all, or room for a frame or two.
        if self.world.chance(self.world.setup.balk_permille) { self.world.rng.usize(..2) * 100 } else { ROOM_BYTES }
    }

    fn choose(&mut self, primary: Role, offer: Offer) -> Option<Bytes> {
        if self.is_congested {
            return None;
        }
        let replica = &self.replicas[&primary];
        let stages = replica.stages.as_ref().filter(|_| replica.is_live).expect("only a live task chooses");
        let input_end = self.world.input_ends[primary.task.index()];
        let own = stages.choose(self.world.now, &mut self.world.rng, input_end, offer);
        if offer.is_stopping && own.is_none() {
            return None;
        }
        match &replica.event_time {
            Some(event_time) => event_time.choose(own, offer, self.world.rng.u64(..)),
            None => own,
        }
    }

    fn awaits_answers(&mut self, primary: Role) -> bool {
        self.world.chance(self.world.setup.balk_permille / 8) || self.replica(primary).has_waiting_calls()
    }

    fn hold_calls(&mut self, primary: Role, tick: Tick) -> bool {
        self.replica(primary).calls().is_some_and(|calls| calls.hold(tick))
    }

    fn release_calls(&mut self, primary: Role, settled: Tick) {
        let calls = self.replica(primary).calls().expect("only a task that has held calls releases any");
        calls.release(settled);
    }

    fn run(&mut self, primary: Role, decisions: &[u8], frames: &[(TaskId, Bytes)]) -> Result<StepResult, Halt> {
        self.has_stepped = true;
        let noise = if self.world.setup.nondeterministic == Some(primary.task) { self.world.rng.u64(..) } else { 0 };
        // Other code makes other output of the same decisions.
        let noise = noise ^ (self.version % FIX);
        let is_source = self.world.setup.topology.input_count(primary.task) == 0;
        let Replica { stages, event_time, .. } = self.replica(primary);
        let stages = stages.as_mut().expect("a primary runs only once it has started");
        let first = stages.offset;
        let made = match event_time {
            Some(event_time) => event_time.run(decisions, frames, is_source, |own| stages.run(own, frames, noise)),
            None => Ok(stages.run(decisions, frames, noise)),
        };
        let (has_read, records) = (stages.offset > first, stages.last_records);
        self.records += records;
        let message_age = has_read.then(|| self.world.input_age(primary.task, first)).flatten();
        let made = made.inspect_err(|overtaken| self.world.fail(FailureKind::Wrong.because(overtaken)))?;
        let frames = made.frames.iter().map(|(_, frame)| frame).chain([&made.sink]);
        let size_bytes = frames.map(|frame| frame.len() + FRAME_OVERHEAD_BYTES).sum();
        self.world.largest_step_bytes = self.world.largest_step_bytes.max(size_bytes);
        Ok(StepResult { message_age, ..made })
    }

    fn has_watermarks(&self, _: TaskId) -> bool {
        self.world.setup.event_time
    }

    fn watermark(&mut self, primary: Role) -> Watermark {
        let replica = self.replica(primary);
        assert!(replica.is_ready, "only a task that has started knows its watermark");
        let time_us = replica.event_time.as_ref().expect("it has watermarks").watermark_us;
        let is_source = self.world.setup.topology.input_count(primary.task) == 0;
        Watermark { is_idle: self.world.sources_begin_idle && is_source && time_us == 0, ..Watermark::at(time_us) }
    }

    fn relied(&mut self, _: Role, decisions: &[u8]) -> Reliance {
        if self.world.setup.event_time { job::decode(decisions) } else { Reliance::default() }
    }

    fn blame(&mut self, primary: Role, _: &[u8], _: &[u8]) -> String {
        format!("task {} replayed differently", primary.task)
    }

    fn check_state(&mut self, _: Role, _: &[u8], _: &[u8]) -> Result<(), Halt> {
        Ok(())
    }
}
