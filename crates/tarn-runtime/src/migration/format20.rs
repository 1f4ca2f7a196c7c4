//! Stored format 20, where it differs from format 21. Nothing here may change.

use serde::Deserialize;
use tarn_protocol::{Claim, CoordinatorId, Epoch, Grid, Member, Move, StandbySlot, Tick, Waiver, WorkerId};

/// The first half of the control record.
#[derive(Deserialize)]
pub(super) struct Assignment {
    pub epoch: Epoch,
    pub leader: CoordinatorId,
    pub former_leaders: Vec<Claim>,
    pub instance: u64,
    pub first_format: Option<u32>,
    pub job: String,
    pub reshaped: Epoch,
    pub stopping_point: Tick,
    pub former_job: String,
    pub waivers: Vec<Waiver>,
    pub identity: String,
    pub members: Vec<Member>,
    pub leaving: Vec<WorkerId>,
    pub grid: Grid,
    pub tasks: Vec<Placement>,
    pub former_uploaders: Vec<(Tick, WorkerId)>,
    pub rollback: Epoch,
    pub takeovers: u64,
    pub handovers: u64,
    pub rollbacks: u64,
}

#[derive(Deserialize)]
pub(super) struct Placement {
    primary: WorkerId,
    incarnation: Epoch,
    predecessors: Vec<Epoch>,
    standbys: Vec<StandbySlot>,
    moving: Option<Move>,
}

impl From<Assignment> for tarn_protocol::Assignment {
    fn from(old: Assignment) -> Self {
        // A task's own number chose its partition of the ledger.
        let place = |(Placement { primary, incarnation, predecessors, standbys, moving }, ledger_group)| {
            tarn_protocol::Placement { primary, incarnation, predecessors, standbys, moving, ledger_group }
        };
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
            tasks: old.tasks.into_iter().zip(0..).map(place).collect(),
            former_uploaders: old.former_uploaders,
            rollback: old.rollback,
            takeovers: old.takeovers,
            handovers: old.handovers,
            rollbacks: old.rollbacks,
        }
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Frozen, golden_record_of_format_20: Move, tarn_protocol::JobPhase, Assignment, tarn_protocol::Progress);
