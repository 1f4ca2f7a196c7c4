//! Stored format 19, where it differs from format 20. Nothing here may change.

use super::format20::{self, Placement};
use super::format21::Member;
use serde::Deserialize;
use tarn_protocol::{Claim, CoordinatorId, Epoch, Grid, Tick, Waiver, WorkerId};

/// The first half of the control record.
#[derive(Deserialize)]
pub(super) struct Assignment {
    epoch: Epoch,
    leader: CoordinatorId,
    former_leaders: Vec<Claim>,
    instance: u64,
    job: String,
    reshaped: Epoch,
    stopping_point: Tick,
    former_job: String,
    waivers: Vec<Waiver>,
    identity: String,
    members: Vec<Member>,
    leaving: Vec<WorkerId>,
    grid: Grid,
    tasks: Vec<Placement>,
    former_uploaders: Vec<(Tick, WorkerId)>,
    rollback: Epoch,
    takeovers: u64,
    handovers: u64,
    rollbacks: u64,
}

impl From<Assignment> for format20::Assignment {
    fn from(old: Assignment) -> Self {
        Self {
            epoch: old.epoch,
            leader: old.leader,
            former_leaders: old.former_leaders,
            instance: old.instance,
            first_format: None,
            job: old.job,
            reshaped: old.reshaped,
            stopping_point: old.stopping_point,
            former_job: old.former_job,
            waivers: old.waivers,
            identity: old.identity,
            members: old.members,
            leaving: old.leaving,
            grid: old.grid,
            tasks: old.tasks,
            former_uploaders: old.former_uploaders,
            rollback: old.rollback,
            takeovers: old.takeovers,
            handovers: old.handovers,
            rollbacks: old.rollbacks,
        }
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Frozen, golden_record_of_format_19: tarn_protocol::Move, tarn_protocol::JobPhase, Assignment, super::format23::Progress);
