//! Deciding that something has failed, and how long to hope before paying for a rollback.

use super::{Change, Coordinator, roles};
use crate::history::UNCLAIMED_EPOCHS_MAX;
use crate::{Epoch, Time, WorkerId};

/// In silences. A rollback costs far more than a takeover, so it waits longer for a silent worker to come back, and
/// then a little for restarted ones, which would otherwise get no share of the job.
const SILENT_BEFORE_ROLLBACK: u32 = 4;
const WAIT_FOR_WORKERS: u32 = 2;
const WAIT_FOR_WORKERS_AT_START: u32 = 20;

/// Since when each trouble has lasted.
#[derive(Default)]
pub(super) struct Troubles {
    needs_rollback: Option<Time>,
    pub broken_link: Option<Time>,
}

/// What is wrong with the job.
pub(super) enum Verdict {
    Healthy,
    /// Something is, but it is too soon to act.
    Waiting,
    Act(Change),
}

impl Coordinator {
    pub(super) fn judge_failures(&mut self, now: Time) -> Verdict {
        if let Some(waiver) = self.wanted_waiver().filter(|_| self.contacts.available(now).next().is_some()).cloned() {
            return Verdict::Act(self.roll_back_without_replay(now, waiver));
        }
        let assignment = self.record.assignment.clone();
        let failed = self.contacts.failed(now, &assignment, 1);
        let rollback_cause = if self.record.progress.has_ended() {
            // A job that has ended is started again only once someone has restarted all its workers.
            (failed.len() == assignment.members.len()).then(|| "the job was restarted".to_owned())
        } else if assignment.tasks.is_empty() {
            Some("the job is starting".to_owned())
        } else if self.reports().any(|(_, report)| report.lost_decisions) {
            Some("decisions were lost with more workers than are tolerated".to_owned())
        } else if self.has_outrun_claim() {
            Some("the output store has not confirmed for too long that this job may write to it".to_owned())
        } else if !failed.is_empty() && !roles::survives(&self.record, &failed) {
            Some(format!("{}, which left a task with no standby", self.describe(&failed)))
        } else {
            None
        };
        let Some(cause) = rollback_cause else {
            self.troubles.needs_rollback = None;
            return match () {
                () if self.record.progress.has_ended() => Verdict::Waiting,
                () if !failed.is_empty() && self.may_be_cut_off(now, &failed) => Verdict::Waiting,
                () if !failed.is_empty() => {
                    let failed = self.with_quiet_housemates(now, failed);
                    Verdict::Act(self.take_over(&failed, self.describe(&failed)))
                }
                () => self.judge_links(now),
            };
        };
        let since = *self.troubles.needs_rollback.get_or_insert(now);
        let available = self.contacts.available(now).count();
        if available == 0 {
            self.troubles.needs_rollback = None;
            return Verdict::Waiting;
        }
        let wait = if assignment.tasks.is_empty() { WAIT_FOR_WORKERS_AT_START } else { WAIT_FOR_WORKERS };
        let has_workers = available >= self.config.workers || now >= since + self.config.silence * wait;
        let may_return = self.contacts.failed(now, &assignment, SILENT_BEFORE_ROLLBACK).len() < failed.len();
        if has_workers && !may_return { Verdict::Act(self.roll_back(now, cause)) } else { Verdict::Waiting }
    }

    /// Rule 13. Until a rollback has its target nothing is written, so any epoch will do.
    fn has_outrun_claim(&self) -> bool {
        let claimed = self.record.progress.claimed.max(self.claimed);
        self.record.progress.target.is_some() && self.record.assignment.epoch.0 >= claimed.0 + UNCLAIMED_EPOCHS_MAX
    }

    /// Workers go silent a moment apart when it is the leader that has lost its network, and the first is not to blame.
    /// Those on its own host it may hear all the same.
    fn may_be_cut_off(&self, now: Time, failed: &[WorkerId]) -> bool {
        let members = self.record.assignment.members.iter().map(|member| member.id);
        let (in_touch, quiet): (Vec<_>, Vec<_>) = members.partition(|worker| self.contacts.is_in_touch(now, *worker));
        in_touch.is_empty() || in_touch.len() < quiet.len() && quiet.iter().any(|worker| !failed.contains(worker))
    }

    /// A host's workers go silent together, but their last heartbeats were a moment apart. Each would cost an epoch.
    fn with_quiet_housemates(&self, now: Time, failed: Vec<WorkerId>) -> Vec<WorkerId> {
        let members = &self.record.assignment.members;
        let silent = members.iter().filter(|member| self.contacts.has_been_quiet(now, member.id, self.config.silence));
        let hosts = Vec::from_iter(silent.map(|member| &member.host));
        let is_quiet = |worker| self.contacts.has_been_quiet(now, worker, self.config.silence / 2);
        let all = members.iter().filter(|it| failed.contains(&it.id) || hosts.contains(&&it.host) && is_quiet(it.id));
        Some(all.map(|member| member.id).collect())
            .filter(|all: &Vec<_>| roles::survives(&self.record, all))
            .unwrap_or(failed)
    }

    /// Evicts a worker that answers, but is far too slow. That is never worth a rollback, nor
    /// a task's last standby while another failure is still being mended.
    pub(super) fn judge_pace(&mut self, now: Time) -> Verdict {
        let is_spare = |worker: &WorkerId| {
            let has_room = self.record.assignment.members.len() > self.config.tolerate + 1;
            has_room && self.record.is_protected(self.config.tolerate) && roles::survives(&self.record, &[*worker])
        };
        let Some(culprit) = self.efforts.laggard(now, &self.config).filter(is_spare) else { return Verdict::Healthy };
        self.contacts.bar(now, culprit);
        Verdict::Act(self.take_over(&[culprit], format!("{} was far too slow", self.name(culprit))))
    }

    pub(super) fn take_over(&self, failed: &[WorkerId], cause: String) -> Change {
        let mut next = self.next_assignment();
        roles::take_over(&mut next, &self.topology, &self.efforts, failed, self.record.progress.cut);
        Change { assignment: Some(next.into()), progress: self.record.progress.clone(), cause: Some(cause) }
    }

    pub(super) fn roll_back(&mut self, now: Time, cause: String) -> Change {
        let (mut next, mut progress) = (self.next_assignment(), self.record.progress.clone());
        if next.rollback > Epoch(0) {
            // Rule 13: this record may be a copy, whose original is still using the next epochs.
            next.epoch.0 += UNCLAIMED_EPOCHS_MAX;
        }
        roles::roll_back(&mut next, &mut progress, &self.topology, self.contacts.available(now).cloned().collect());
        let holders = self.holders(&next.members);
        if !holders.is_empty() {
            holders.place(&self.record, &mut next, &self.topology);
        }
        self.troubles = Troubles::default();
        Change { assignment: Some(next.into()), progress, cause: Some(cause) }
    }

    fn describe(&self, failed: &[WorkerId]) -> String {
        const NAMES_MAX: usize = 4;
        let fate = |id: WorkerId| match self.contacts.get(id) {
            Some(contact) if contact.reset => "died",
            Some(contact) if contact.cut_off_since.is_some() => "was cut off from a broker",
            _ => "went silent",
        };
        let mut parts: Vec<String> =
            failed.iter().take(NAMES_MAX).map(|id| format!("{} {}", self.name(*id), fate(*id))).collect();
        parts.extend((failed.len() > NAMES_MAX).then(|| format!("{} more failed", failed.len() - NAMES_MAX)));
        parts.join(", ")
    }

    pub(super) fn name(&self, worker: WorkerId) -> &str {
        self.record.assignment.member(worker).map_or("a worker", |member| &member.name)
    }
}
