//! The leader's part in `tarn savepoint`: a checkpoint with no frame in flight, which stays while the command reads it.
//!
//! Safety rests on neither. The command checks the checkpoint for frames, and starts again if a file has gone.

use super::admin::{Outcome, under_way};
use crate::coordinator::{CoordinatorLoop, Process};
use crate::job::plan_of;
use crate::net::InputHold;
use crate::savepoint::{Origin, Pinned};
use crate::status::Answer;
use anyhow::Result;
use parking_lot::Mutex;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use tarn_protocol::{JobPhase, Record, Tick};

/// How long no checkpoint is removed after the command was last heard of.
const PIN_TIME: Duration = Duration::from_secs(10);

/// What a coordinator keeps for the savepoints that are being taken.
#[derive(Default)]
pub(crate) struct Savepoints {
    pinned_at: Mutex<Option<Instant>>,
    state: OnceLock<serde_json::Value>,
}

impl Savepoints {
    pub fn are_being_read(&self) -> bool {
        self.pinned_at.lock().is_some_and(|at| at.elapsed() < PIN_TIME)
    }
}

/// Keeps the last checkpoint of `record`, and all later ones, for a while.
pub(crate) fn pin(process: &Process, record: &Record) -> Result<Pinned> {
    let (job, Record { assignment, progress, .. }) = (&process.job, record);
    *process.savepoints.pinned_at.lock() = Some(Instant::now());
    // The command may have another working directory.
    let absolute = |url: &str| match url.contains("://") {
        true => Ok(url.to_owned()),
        false => std::path::absolute(url).map(|path| path.display().to_string()),
    };
    let urls = job.settings.checkpoints.iter().flat_map(|urls| urls.split(',')).map(absolute);
    let stored_format = job.identity.release.stored_format;
    let origin = Origin {
        stored_format,
        first_format: assignment.first_format.unwrap_or(stored_format),
        instance: assignment.instance,
        checkpoint: progress.checkpoint,
        clock_us: 0,
        inputs: Default::default(),
        plan: plan_of(record.job_of_checkpoint())?,
        state: process.savepoints.state.get_or_init(|| job.program.describe_state()).clone(),
    };
    Ok(Pinned {
        checkpoints: urls.collect::<Result<Vec<_>, _>>()?.join(","),
        is_stopping: matches!(progress.phase, JobPhase::Stopping | JobPhase::AtRest(_)),
        has_stopped: progress.phase == JobPhase::Stopped,
        generation: assignment.generation(),
        origin,
    })
}

impl CoordinatorLoop {
    /// Has tasks start nothing new, once a checkpoint could open at any moment. The answer is done when they have been told.
    pub(crate) fn hold_input(&mut self, time: Duration, takes_answers: bool) -> Outcome {
        if self.coordinator.record().progress.phase != JobPhase::Running {
            return under_way("waiting for the job to run");
        }
        if !self.coordinator.make_way_for_checkpoint(self.process.clock.now()) {
            return under_way("waiting for the checkpoint or the recovery that is under way");
        }
        self.tell_hold(InputHold { last: Tick::MAX, time: time + self.process.job.settings.silence, takes_answers });
        Ok(Answer { done: true, ..Answer::default() })
    }

    /// Asks for a checkpoint, and lets each task go on as soon as it has recorded the cut.
    pub(crate) fn end_hold(&mut self, takes_answers: bool) -> Outcome {
        let after = self.coordinator.want_checkpoint(None);
        let (last, time) = (Tick { beat: u32::MAX, ..after }, self.process.job.settings.silence * 2);
        self.tell_hold(InputHold { last, time, takes_answers });
        self.checkpoint(Some(after))
    }

    fn tell_hold(&self, hold: InputHold) {
        self.lines.values().for_each(|line| line.tell_hold(hold));
    }
}
