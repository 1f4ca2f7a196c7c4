//! Stored format 21, where it differs from format 22. Nothing here may change.

use super::format26::Placement;
use serde::Deserialize;
use tarn_protocol::{Claim, CoordinatorId, Epoch, Grid, Tick, Waiver, WorkerId};

/// The first half of the control record. Format 20 had another `Task`.
#[derive(Deserialize)]
pub(super) struct Assignment<Task> {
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
    pub tasks: Vec<Task>,
    pub former_uploaders: Vec<(Tick, WorkerId)>,
    pub rollback: Epoch,
    pub takeovers: u64,
    pub handovers: u64,
    pub rollbacks: u64,
}

#[derive(Deserialize)]
pub(super) struct Member {
    id: WorkerId,
    name: String,
    host: String,
    address: String,
    pid: u32,
}

impl From<Member> for tarn_protocol::Member {
    fn from(Member { id, name, host, address, pid }: Member) -> Self {
        Self { id, name, host, zone: None, address, pid }
    }
}

impl<Task> Assignment<Task> {
    /// `place` converts each task, which comes with its number.
    pub fn convert(self, place: impl Fn((Task, u32)) -> Placement) -> tarn_protocol::Assignment {
        tarn_protocol::Assignment {
            epoch: self.epoch,
            leader: self.leader,
            former_leaders: self.former_leaders,
            instance: self.instance,
            first_format: self.first_format,
            job: self.job,
            reshaped: self.reshaped,
            stopping_point: self.stopping_point,
            former_job: self.former_job,
            waivers: self.waivers,
            identity: self.identity,
            members: self.members.into_iter().map(Member::into).collect(),
            leaving: self.leaving,
            grid: self.grid,
            tasks: self.tasks.into_iter().zip(0..).map(place).map(Placement::into).collect(),
            former_uploaders: self.former_uploaders,
            rollback: self.rollback,
            takeovers: self.takeovers,
            handovers: self.handovers,
            rollbacks: self.rollbacks,
            ..Default::default()
        }
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Frozen, golden_record_of_format_21: tarn_protocol::Move, tarn_protocol::JobPhase, Assignment<Placement>, super::format23::Progress);
