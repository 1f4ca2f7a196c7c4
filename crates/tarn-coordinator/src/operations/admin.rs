//! What an operator may ask of the leader. A request only sets something going, and says how far that has come, so
//! whoever asks can simply ask again, of whichever coordinator leads by then.

use super::resuming::explain_failure;
use crate::CoordinatorLoop;
use axum::http::StatusCode;
use std::time::Duration;
use tarn_protocol::coordinator::Ending;
use tarn_protocol::{Epoch, JobPhase, Record, Tick, Waiver};
use tarn_runtime::status::Answer;

pub(crate) enum Request {
    /// One that is later than this tick, or than now.
    Checkpoint(Option<Tick>),
    /// For so long. With the flag, tasks go on taking the answers to lookups.
    HoldInput(Duration, bool),
    /// The checkpoint that follows such a hold.
    EndHold(bool),
    End(Ending),
    /// With what earlier answers said: the epoch of the first, the tick at which the new version was ready, and for a
    /// revert the logic to go back to.
    Upgrade(Option<Epoch>, Option<Tick>, Option<u64>),
    /// An upgrade to the version that the running one has replaced, and to no other.
    Revert,
    /// The worker of this name.
    Drain(String),
    /// For the failure that followed this rollback.
    Waive(Epoch, Box<Waiver>),
}

/// An answer, or why the request cannot be met.
pub(crate) type Outcome = Result<Answer, (StatusCode, String)>;

impl CoordinatorLoop {
    pub(crate) fn administer(&mut self, request: Request) -> Outcome {
        let progress = &self.coordinator.record().progress;
        if self.coordinator.is_restarting(self.process.clock.now()) {
            return under_way("waiting for the job to start");
        }
        let is_stopping_or_stopped =
            matches!(progress.phase, JobPhase::Stopping | JobPhase::AtRest(_) | JobPhase::Stopped);
        match request {
            Request::Upgrade(from, after, back_to) => self.upgrade(from, after, back_to),
            Request::Revert => self.revert(),
            Request::Waive(rollback, waiver) => {
                self.coordinator.waive(rollback, *waiver);
                under_way("rolling back")
            }
            _ if let Some(error) = explain_failure(progress) => {
                Err((StatusCode::CONFLICT, format!("the job's state is failed, so it must run again first: {error}")))
            }
            Request::End(Ending::VerifiedStop) if is_stopping_or_stopped && progress.skips_verification => Err((
                StatusCode::CONFLICT,
                "this stop was begun by an upgrade or with --no-verify, so it reads nothing back; give --no-verify to wait \
                 for it, or once it has ended, start the job and stop it again"
                    .into(),
            )),
            Request::End(_) if progress.phase == JobPhase::Stopped => {
                done(format!("the job has stopped, at checkpoint {}", progress.checkpoint))
            }
            Request::End(Ending::Cancel) if progress.cancelled => done("the job is cancelled"),
            _ if progress.has_ended() => Err((
                StatusCode::CONFLICT,
                format!("the job's state is {}; restart all its workers first", self.state(self.coordinator.record())),
            )),
            Request::End(ending) => self.end(ending),
            Request::Checkpoint(after) => self.checkpoint(after),
            Request::HoldInput(time, takes_answers) => self.hold_input(time, takes_answers),
            Request::EndHold(takes_answers) => self.end_hold(takes_answers),
            Request::Drain(name) => self.drain(&name),
        }
    }

    fn end(&mut self, ending: Ending) -> Outcome {
        self.coordinator.end(ending);
        under_way(match (ending, self.coordinator.record().progress.phase) {
            (Ending::Cancel, _) => "cancelling",
            (_, JobPhase::Reshaping | JobPhase::Resuming { .. }) => "waiting for the job to take on its state",
            (_, JobPhase::Running | JobPhase::Stopping) => "finishing the records that are in flight",
            (_, JobPhase::AtRest(_) | JobPhase::Stopped) => "all output is committed; saving the state",
        })
    }

    pub(super) fn checkpoint(&mut self, after: Option<Tick>) -> Outcome {
        let (after, last) = (self.coordinator.want_checkpoint(after), self.coordinator.record().progress.checkpoint);
        if last > after {
            return done(format!("checkpoint {last} is complete"));
        }
        let again = Some(format!("/admin/checkpoint?after={after}"));
        Ok(Answer { done: false, message: "saving the state".into(), again })
    }

    fn drain(&mut self, name: &str) -> Outcome {
        let (Record { assignment, .. }, tolerate) = (self.coordinator.record(), self.process.job.settings.tolerate);
        let mut foreseen = tarn_protocol::Assignment::clone(assignment);
        let leavers = self.lines.values().filter(|line| line.is_leaving || line.is_asked_to_leave);
        foreseen.leaving.extend(leavers.map(|line| line.member.id));
        let Some(line) = self.lines.values_mut().filter(|line| line.member.name == name).max_by_key(|line| line.number)
        else {
            return Err((StatusCode::NOT_FOUND, format!("no worker named {name:?} is up; `tarn status` lists them")));
        };
        let (id, is_member) = (line.member.id, assignment.member(line.member.id).is_some());
        let is_cramped = is_member && !foreseen.has_room_without(id, tolerate as usize);
        match (line.is_leaving, is_member) {
            (true, false) => return done(format!("{name} has no tasks, and takes none until it is restarted")),
            (true, true) if is_cramped => return under_way("waiting for a worker on another host"),
            (false, _) if is_cramped && !line.is_asked_to_leave => {
                let why = format!(
                    "with tolerate = {tolerate}, the tasks of {name} need workers on {} other hosts; add one first",
                    tolerate + 1
                );
                return Err((StatusCode::CONFLICT, why));
            }
            (false, _) => line.ask_to_leave(),
            (true, true) => {}
        }
        let primaries = assignment.tasks.iter().filter(|task| task.primary == id).count();
        let standbys = assignment.tasks.iter().filter(|task| task.seat(id).is_some()).count();
        under_way(format!("{name} still has {primaries} primary, {standbys} standby"))
    }
}

pub(crate) fn done(message: impl Into<String>) -> Outcome {
    Ok(Answer { done: true, message: message.into(), again: None })
}

pub(crate) fn under_way(message: impl Into<String>) -> Outcome {
    Ok(Answer { done: false, message: message.into(), again: None })
}
