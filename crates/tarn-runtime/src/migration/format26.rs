//! Stored formats 21 to 26, where they differ from format 27. Nothing here may change.

use super::format25;
use serde::Deserialize;
use tarn_protocol::{Epoch, Move, WorkerId};

/// The first half of format 26's control record.
#[derive(Deserialize)]
pub(super) struct Assignment<P = Placement> {
    earlier: format25::Assignment<P>,
    is_resumed: bool,
}

impl<P: Into<tarn_protocol::Placement>> From<Assignment<P>> for tarn_protocol::Assignment {
    fn from(Assignment { earlier, is_resumed }: Assignment<P>) -> Self {
        Self { is_resumed, ..earlier.into() }
    }
}

#[derive(Deserialize)]
pub(super) struct Placement {
    pub primary: WorkerId,
    pub incarnation: Epoch,
    pub predecessors: Vec<Epoch>,
    pub standbys: Vec<StandbySlot>,
    pub moving: Option<Move>,
    pub ledger_group: u32,
}

#[derive(Deserialize)]
pub(super) struct StandbySlot {
    worker: WorkerId,
    since: Epoch,
    listed: Option<Epoch>,
}

impl From<Placement> for tarn_protocol::Placement {
    fn from(Placement { primary, incarnation, predecessors, standbys, moving, ledger_group }: Placement) -> Self {
        let whole = |StandbySlot { worker, since, listed }| tarn_protocol::StandbySlot {
            worker,
            since,
            listed,
            is_thin: false,
        };
        let standbys = standbys.into_iter().map(whole).collect();
        Self { primary, incarnation, predecessors, standbys, moving, ledger_group }
    }
}
