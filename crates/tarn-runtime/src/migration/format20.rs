//! Stored format 20, where it differs from format 21. Nothing here may change.

use super::format26::{self, StandbySlot};
use serde::Deserialize;
use tarn_protocol::{Epoch, Move, WorkerId};

/// The first half of the control record.
pub(super) type Assignment = super::format21::Assignment<Placement>;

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
            format26::Placement { primary, incarnation, predecessors, standbys, moving, ledger_group }
        };
        old.convert(place)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Frozen, golden_record_of_format_20: Move, tarn_protocol::JobPhase, Assignment, super::format23::Progress);
