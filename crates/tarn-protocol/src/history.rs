//! Rule 13: at most one history commits to an output.
//!
//! The control store orders a job's records, but a copy of that store, or a restored backup, orders its own. The output
//! store is what all copies share, so it holds a [`Claim`]: the latest record of the one history that may write there.
//! Only a record that descends from the claim may replace it.
//!
//! A copy is always led by a new coordinator, whose id is random. So histories part only where the leader changes, and
//! a record's ancestry is just the list of where each earlier leader stopped.

use crate::{Assignment, CoordinatorId, Epoch, JobPhase, Progress, Record, Tick};
use serde::{Deserialize, Serialize};

/// How many epochs a history may begin beyond its last claim, and so how many a rollback skips. A history that has been
/// replaced goes on writing to the ledger until it finds out, and its incarnations must stay below its successor's.
pub(crate) const UNCLAIMED_EPOCHS_MAX: u32 = 1000;
/// Leaders that a claim has overtaken are still remembered, since the output store may be restored from a backup, whose
/// claim would otherwise pass for a stranger's. Each adds about 18 bytes to the assignment.
const LEADERS_KEPT: usize = 1024;

/// Names one version of a record, among all copies of the control store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The coordinator that stored it.
    pub leader: CoordinatorId,
    /// Its version.
    pub version: u64,
    /// Its epoch.
    pub epoch: Epoch,
    /// The epoch from which the sinks of its last checkpoint count.
    pub counts_from: Epoch,
}

impl Record {
    /// The claim that names this record.
    pub fn claim(&self) -> Claim {
        let (Assignment { leader, epoch, reshaped, .. }, progress) = (&*self.assignment, &self.progress);
        let reshaped = if progress.phase == JobPhase::Reshaping { Epoch::default() } else { *reshaped };
        Claim { leader: *leader, version: self.version, epoch: *epoch, counts_from: reshaped.max(progress.recounted) }
    }

    /// Whether `claim` names this record, or an earlier one of the same history.
    pub fn descends_from(&self, claim: Claim) -> bool {
        let covers = |last: &Claim| last.leader == claim.leader && last.version >= claim.version;
        covers(&self.claim()) || self.assignment.former_leaders.iter().any(covers)
    }

    /// Whether `claim` is from before every leader that this record remembers, so that it cannot tell whose that is.
    pub fn has_forgotten(&self, claim: Claim) -> bool {
        let known = &self.assignment.former_leaders;
        known.len() > LEADERS_KEPT && claim.epoch < known[0].epoch
    }

    /// Whether `older`, a record of no higher version, is known to be of another history. One from before the leaders
    /// that this record remembers may be of either.
    pub fn disowns(&self, older: &Record) -> bool {
        !self.has_forgotten(older.claim()) && !self.descends_from(older.claim())
    }

    /// This record as the successor of `claims`, whose history an operator has said is lost or is this one. It is of a job
    /// that has ended, so a rollback comes next, and finds in the output stores how far to replay. It replaces `stored`
    /// in the control store, and its epochs begin beyond any that the claims allow. `leader` must be new.
    ///
    /// `None` if the claims' sinks count frames that do not follow from this record's checkpoint.
    pub fn succeeding(&self, claims: &[Claim], stored: &Record, leader: CoordinatorId) -> Option<Record> {
        let own = self.claim();
        if claims.iter().any(|claim| claim.counts_from > own.counts_from) {
            return None;
        }
        let latest = claims.iter().map(|claim| claim.epoch).fold(own.epoch, Epoch::max);
        let epoch = Epoch(latest.max(stored.assignment.epoch).0 + UNCLAIMED_EPOCHS_MAX);
        let mut former_leaders = self.former_leaders_after();
        // With the new epoch, even a claim from long ago is remembered until it has been replaced.
        former_leaders.extend(claims.iter().map(|claim| Claim { epoch, ..*claim }));
        let (members, assignment) = (Vec::new(), Assignment::clone(&self.assignment));
        let assignment = Assignment { epoch, leader, former_leaders, members, ..assignment }.into();
        // A job that has been resumed since has left its stopping point, and no other code may go on from there.
        let is_resumed = self.progress.phase == JobPhase::Stopped && latest > own.epoch;
        let phase = if is_resumed { JobPhase::Running } else { self.progress.phase };
        let (cut, uploading, least_target) = (self.progress.checkpoint, Tick::ZERO, Tick::ZERO);
        let progress = Progress { cut, uploading, least_target, phase, cancelled: true, ..self.progress.clone() };
        Some(Record { version: stored.version + 1, assignment, progress })
    }

    /// The assignment with which `leader`, which must be new, takes this record over and changes nothing else.
    pub fn handed_to(&self, leader: CoordinatorId, identity: String) -> Assignment {
        let (epoch, former_leaders) = (self.assignment.epoch.next(), self.former_leaders_after());
        Assignment { epoch, leader, former_leaders, identity, ..Assignment::clone(&self.assignment) }
    }

    /// The ancestry of the next record, if another coordinator is to store it.
    pub(crate) fn former_leaders_after(&self) -> Vec<Claim> {
        let known = &self.assignment.former_leaders;
        let overtaken = known.iter().take_while(|last| last.epoch < self.progress.claimed).count();
        known[overtaken.saturating_sub(LEADERS_KEPT)..].iter().copied().chain([self.claim()]).collect()
    }
}

impl Assignment {
    /// The coordinator that led this history in `epoch`, or if that is forgotten, the first that is not. Two histories
    /// that give the same one for an epoch had not yet parted when it began.
    pub fn leader_in(&self, epoch: Epoch) -> CoordinatorId {
        self.former_leaders.iter().find(|last| last.epoch >= epoch).map_or(self.leader, |last| last.leader)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_record: crate::Move, JobPhase, Assignment, Progress, Claim);

#[cfg(test)]
mod tests {
    use super::*;

    fn led_by(leader: u64, record: &Record) -> Record {
        Record { assignment: record.handed_to(CoordinatorId(leader), String::new()).into(), ..later(record) }
    }

    fn later(record: &Record) -> Record {
        Record { version: record.version + 1, ..record.clone() }
    }

    #[test]
    fn a_copy_descends_only_from_what_came_before_it_was_made() {
        let shared = later(&led_by(1, &Record::default()));
        let (original, copy) = (later(&shared), later(&later(&led_by(2, &shared))));
        assert!(original.descends_from(shared.claim()) && copy.descends_from(shared.claim()));
        assert!(!copy.descends_from(original.claim()) && !original.descends_from(copy.claim()));
        assert!(!led_by(3, &copy).descends_from(original.claim()), "starting it again does not help");
    }

    #[test]
    fn a_claim_in_an_old_backup_is_known_for_the_historys_own() {
        let first = led_by(1, &Record::default());
        let last = (2..1000).fold(first.clone(), |mut record, leader| {
            record.progress.claimed = record.assignment.epoch;
            led_by(leader, &record)
        });
        assert!(last.descends_from(first.claim()));
    }

    #[test]
    fn two_histories_name_the_same_leader_only_for_the_epochs_that_they_share() {
        let shared = led_by(1, &Record::default());
        let (one, other) = (led_by(4, &led_by(2, &shared)), led_by(5, &led_by(3, &shared)));
        let leaders = |record: &Record| [1, 2, 3].map(|epoch| record.assignment.leader_in(Epoch(epoch)).0);
        assert_eq!((leaders(&one), leaders(&other)), ([1, 2, 4], [1, 3, 5]));
    }

    #[test]
    fn a_record_disowns_a_restored_one_of_a_lower_version_but_never_its_own_past() {
        let backup = led_by(1, &Record::default());
        let (original, restored) = (later(&later(&led_by(2, &backup))), led_by(3, &backup));
        assert!(original.disowns(&restored) && !original.disowns(&backup) && !original.disowns(&original));
        let mut last = (4..20 + LEADERS_KEPT as u64).fold(original, |record, leader| led_by(leader, &record));
        last.progress.claimed = last.assignment.epoch;
        assert!(!led_by(0, &last).disowns(&backup), "a leader that has slept for long is no stranger");
    }

    #[test]
    fn a_leader_is_forgotten_only_after_a_later_claim() {
        let first = led_by(1, &Record::default());
        let mut last = (2..2000).fold(first.clone(), |record, leader| led_by(leader, &record));
        assert!(last.descends_from(first.claim()));
        last.progress.claimed = last.assignment.epoch;
        assert_eq!(led_by(2000, &last).assignment.former_leaders.len(), LEADERS_KEPT + 1);
        assert!(led_by(2000, &last).has_forgotten(first.claim()) && !last.has_forgotten(first.claim()));
    }

    #[test]
    fn a_claim_in_a_backup_of_any_age_can_be_succeeded() {
        let first = led_by(1, &Record::default());
        let last = (2..LEADERS_KEPT as u64 + 10).fold(first.clone(), |mut record, leader| {
            record.progress.claimed = record.assignment.epoch;
            led_by(leader, &record)
        });
        assert!(!last.descends_from(first.claim()));
        let next = last.succeeding(&[first.claim()], &last, CoordinatorId(0)).unwrap();
        assert!(led_by(5001, &led_by(5000, &next)).descends_from(first.claim()));
    }

    #[test]
    fn a_successor_uses_no_epoch_of_the_lost_history_and_is_refused_if_that_moves_on() {
        let backup = led_by(1, &Record::default());
        let lost = led_by(3, &led_by(2, &backup));
        let next = backup.succeeding(&[lost.claim()], &backup, CoordinatorId(4)).unwrap();
        assert!(next.assignment.epoch.0 >= lost.assignment.epoch.0 + UNCLAIMED_EPOCHS_MAX);
        assert!(next.descends_from(lost.claim()) && !next.descends_from(later(&lost).claim()));
        assert!(!lost.descends_from(next.claim()));
    }

    #[test]
    fn a_backup_is_no_stopping_point_once_the_job_has_run_on_and_of_no_use_once_sinks_count_afresh() {
        let mut backup = led_by(1, &Record::default());
        backup.progress.phase = JobPhase::Stopped;
        let phase = |lost: &Record| Some(backup.succeeding(&[lost.claim()], &backup, CoordinatorId(3))?.progress.phase);
        let mut lost = led_by(2, &backup);
        assert_eq!((phase(&later(&backup)), phase(&lost)), (Some(JobPhase::Stopped), Some(JobPhase::Running)));
        lost.progress.recounted = lost.assignment.epoch;
        assert_eq!(phase(&lost), None);
    }
}
