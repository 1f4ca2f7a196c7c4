//! A thin standby. The simulator keeps its rows all the same, in order to check them against the checkpoints that it follows.

use super::{Replica, SimDriver};
use crate::job::Rows;
use crate::nodes::files::Files;
use crate::world::Call;
use crate::{FailureKind, Moment};
use std::collections::BTreeMap;
use tarn_protocol::{Role, TaskId, Tick};

pub(super) struct Thin {
    /// The checkpoint that has the rows which it lacks.
    pub counts_on: Tick,
    /// Its rows at the cuts of checkpoints that may be complete.
    pub marks: BTreeMap<Tick, Rows>,
    pub is_filling: bool,
}

impl Replica {
    pub(super) fn counts_on(&self) -> Option<Tick> {
        self.thin.iter().map(|thin| thin.counts_on).chain(self.joins_at).min()
    }
}

impl SimDriver<'_> {
    pub(super) fn thin_of(&mut self, standby: Role, checkpoint: Tick) -> &mut Thin {
        let new = || Thin { counts_on: checkpoint, marks: BTreeMap::new(), is_filling: false };
        let thin = self.replica(standby).thin.get_or_insert_with(new);
        thin.is_filling = false;
        thin
    }

    pub(super) fn begin_filling(&mut self, standby: Role) {
        let thin = self.replica(standby).thin.as_mut().expect("only a thin standby is filled");
        thin.is_filling = true;
        let call = Call::ReadPart(standby.task, thin.counts_on);
        self.call_to_restore(call);
    }

    pub(super) fn take_part(&mut self, task: TaskId, checkpoint: Tick, files: Option<Files>) {
        let Some((&role, replica)) = self.replicas.iter_mut().find(|(role, _)| role.task == task) else { return };
        let (Some(thin), Some(files)) = (&mut replica.thin, files) else { return };
        if thin.is_filling {
            if replica.thin.take_if(|thin| thin.counts_on == checkpoint).is_some() {
                self.world.note(Moment::FilledThin, Some(task));
            }
        } else if let Some(rows) = thin.marks.remove(&checkpoint) {
            assert!(files.rows() == rows, "a checkpoint's files take the place of just the changes that they hold");
            thin.marks.retain(|cut, _| *cut > checkpoint);
            thin.counts_on = checkpoint;
            self.replica(role).files = files;
            self.world.note(Moment::FollowedThinly, Some(task));
        }
    }

    /// Rule 6: no checkpoint is pruned that a replica counts on, unless that replica has been replaced.
    pub fn check_thin_replicas(&mut self, me: tarn_protocol::WorkerId) {
        let stores = &self.world.stores;
        let is_current = |role: &Role| {
            let placement =
                stores.record.assignment.tasks.get(role.task.index()).filter(|_| !stores.record.progress.has_ended());
            let seat = placement.and_then(|placement| placement.seat(me));
            // A standby that was seated in the epoch of a handover has the same role as the new primary.
            placement.is_some_and(|placement| placement.primary == me) && stores.record.assignment.is_primary(*role)
                || seat.is_some_and(|it| it.since == role.since)
        };
        let mut uses = self.replicas.iter().filter_map(|(role, replica)| Some((role, replica.counts_on()?)));
        if let Some((role, checkpoint)) =
            uses.find(|(role, checkpoint)| *checkpoint < stores.pruned && is_current(role))
        {
            self.world
                .fail(FailureKind::Untidy.because(format!("{role:?} counts on {checkpoint}, which has been pruned")));
        }
    }
}
