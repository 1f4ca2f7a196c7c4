//! Rule 6: what a complete checkpoint has made needless is removed, but not while a replica that lacks files counts on it.
//!
//! A worker reports the oldest checkpoint whose objects it uses, or may come to use. That never falls, so a report of this epoch is
//! safe however old it is. A worker that is given a replica later, or has one made thin, starts from a later record than this one.

use crate::coordinator::{Action, Coordinator};
use crate::{Safeguard, Tick};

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
        // A stopping point may have more tasks than this job, and pruning would not see what those name.
        if checkpoint > self.tidying.done_before && checkpoint.epoch >= self.record.assignment.reshaped {
            self.tidying.done_before = checkpoint;
            let mark = self.ticker.take_mark_before(checkpoint);
            self.actions.push_back(Action::Tidy { checkpoint, mark });
        }
    }

    /// `None` until every member has said whether it uses an older one than the last.
    fn oldest_checkpoint_in_use(&self) -> Option<Tick> {
        let (assignment, last) = (&self.record.assignment, self.record.progress.checkpoint);
        let mut members = assignment.members.iter().filter(|_| self.config.keeps(Safeguard::SpareThin));
        members.try_fold(last, |oldest, member| {
            Some(oldest.min(self.contacts.report(member.id, assignment.epoch)?.counts_on.unwrap_or(last)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Report;
    use crate::{Assignment, Config, CoordinatorId, Epoch, Member, Record, Time, Topology, Vertex, WorkerId};

    #[test]
    fn a_stopping_point_that_is_still_being_read_is_shown_and_nothing_is_pruned() {
        let (me, worker) = (CoordinatorId(1), Member { id: WorkerId(7), ..Member::default() });
        let topology = Topology::new(vec![Vertex { parallelism: 1, upstreams: Vec::new(), sink: true }]);
        let (mut leader, epoch) = (Coordinator::new(me, String::new(), Config::default(), topology), Epoch(5));
        let members = vec![worker.clone()];
        let assignment =
            Assignment { epoch, reshaped: epoch, is_resumed: true, leader: me, members, ..Assignment::default() };
        let mut record = Record { version: 50, assignment: assignment.into(), ..Record::default() };
        let [stopping_point, first] = [Epoch(4), epoch].map(|epoch| Tick { epoch, span: 1, beat: 0 });
        record.progress.checkpoint = first;
        leader.on_store(Time::ZERO, Some(record));
        leader.tidying.is_due = true;
        for (counts_on, pruned) in [(Some(stopping_point), Tick::ZERO), (None, first)] {
            let report = Report { epoch, leader: me, counts_on, ..Report::default() };
            leader.on_report(Time::ZERO, &worker, Report { is_reading_checkpoint: counts_on.is_some(), ..report });
            leader.tidy();
            assert_eq!((leader.is_reading_stopping_point(), leader.tidying.done_before), (counts_on.is_some(), pruned));
        }
    }
}
