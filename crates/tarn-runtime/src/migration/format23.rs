//! Stored formats 22 and 23, where they differ from format 24. Nothing here may change.

use super::format26::Placement;
use serde::Deserialize;
use tarn_protocol::{Cause, Claim, CoordinatorId, Epoch, Grid, Halt, JobPhase, Member, Tick, Waiver, WorkerId};

/// The first half of the control record.
#[derive(Deserialize)]
pub(super) struct Assignment<P = Placement> {
    epoch: Epoch,
    leader: CoordinatorId,
    former_leaders: Vec<Claim>,
    instance: u64,
    first_format: Option<u32>,
    job: String,
    reshaped: Epoch,
    stopping_point: Tick,
    former_job: String,
    waivers: Vec<Waiver>,
    identity: String,
    members: Vec<Member>,
    leaving: Vec<WorkerId>,
    grid: Grid,
    tasks: Vec<P>,
    former_uploaders: Vec<(Tick, WorkerId)>,
    rollback: Epoch,
    takeovers: u64,
    handovers: u64,
    rollbacks: u64,
}

impl<P: Into<tarn_protocol::Placement>> From<Assignment<P>> for tarn_protocol::Assignment {
    fn from(old: Assignment<P>) -> Self {
        Self {
            epoch: old.epoch,
            leader: old.leader,
            former_leaders: old.former_leaders,
            instance: old.instance,
            first_format: old.first_format,
            job: old.job,
            reshaped: old.reshaped,
            stopping_point: old.stopping_point,
            former_job: old.former_job,
            waivers: old.waivers,
            identity: old.identity,
            members: old.members,
            leaving: old.leaving,
            grid: old.grid,
            tasks: old.tasks.into_iter().map(P::into).collect(),
            former_uploaders: old.former_uploaders,
            rollback: old.rollback,
            takeovers: old.takeovers,
            handovers: old.handovers,
            rollbacks: old.rollbacks,
            ..Self::default()
        }
    }
}

/// The second half, since format 19.
#[derive(Deserialize)]
pub(super) struct Progress {
    cut: Tick,
    checkpoint: Tick,
    uploading: Tick,
    is_checkpoint_wanted: bool,
    checkpoints: u64,
    target: Option<Tick>,
    least_target: Tick,
    started: bool,
    claimed: Epoch,
    none_final_from: Option<Epoch>,
    halt: Option<String>,
    phase: JobPhase,
    #[serde(rename = "stops_to_upgrade")]
    skips_verification: bool,
    cancelled: bool,
    recounted: Epoch,
}

impl From<Progress> for tarn_protocol::Progress {
    fn from(old: Progress) -> Self {
        Self {
            cut: old.cut,
            checkpoint: old.checkpoint,
            uploading: old.uploading,
            is_checkpoint_wanted: old.is_checkpoint_wanted,
            checkpoints: old.checkpoints,
            target: old.target,
            least_target: old.least_target,
            started: old.started,
            claimed: old.claimed,
            none_final_from: old.none_final_from,
            halt: old.halt.map(|message| Halt::new(Cause::Unrecorded, message)),
            phase: old.phase,
            skips_verification: old.skips_verification,
            cancelled: old.cancelled,
            recounted: old.recounted,
            ..Self::default()
        }
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Frozen, golden_record_of_format_23: tarn_protocol::Move, JobPhase, Assignment, Progress);
