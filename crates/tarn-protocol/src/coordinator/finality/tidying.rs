//! Rule 6: what a complete checkpoint has made needless is removed, but not while a thin standby counts on it.
//!
//! A worker with a thin standby reports the oldest checkpoint whose objects it uses, or may come to use. That never falls, so a report
//! of this epoch is safe however old it is. A worker that is given a thin standby later starts from a later record than this one.

use crate::coordinator::{Action, Coordinator};
use crate::{Safeguard, Tick};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct Tidying {
    /// Whether a checkpoint has completed under this leader, and not all before it has been removed.
    pub is_due: bool,
    done_before: Tick,
}

impl Coordinator {
    pub(crate) fn tidy(&mut self) {
        let Some(checkpoint) = self.tidying.is_due.then(|| self.oldest_checkpoint_in_use()).flatten() else { return };
        self.tidying.is_due = checkpoint < self.record.progress.checkpoint;
        if checkpoint > self.tidying.done_before {
            self.tidying.done_before = checkpoint;
            let mark = self.ticker.take_mark_before(checkpoint);
            self.actions.push_back(Action::Tidy { checkpoint, mark });
        }
    }

    /// `None` until every member that may use an older one has said which.
    fn oldest_checkpoint_in_use(&self) -> Option<Tick> {
        let (assignment, mut oldest) = (&self.record.assignment, self.record.progress.checkpoint);
        let seats = assignment.tasks.iter().flat_map(|placement| &placement.standbys);
        let holders = BTreeSet::from_iter(seats.filter(|seat| seat.is_thin).map(|seat| seat.worker));
        for member in assignment.members.iter().filter(|_| self.config.keeps(Safeguard::SpareThin)) {
            // A thin standby that has been promoted, or made whole, goes on using its checkpoint until it has its files.
            let last = self.contacts.get(member.id).and_then(|contact| contact.report.as_ref());
            let may_use = last.map_or(self.config.thin_from_bytes.is_some(), |report| report.counts_on.is_some());
            if may_use || holders.contains(&member.id) {
                oldest = oldest.min(self.contacts.report(member.id, assignment.epoch)?.counts_on?);
            }
        }
        Some(oldest)
    }
}
