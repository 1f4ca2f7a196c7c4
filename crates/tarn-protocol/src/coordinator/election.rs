//! When a spare coordinator bids for the lead. The control store decides who wins.
//!
//! Workers are the witnesses. A spare that merely cannot hear the leader has learned nothing, and one that hears few
//! workers would make a worse leader than the one that it deposed.

use super::{Coordinator, roles};
use crate::{Time, WorkerId};
use std::collections::BTreeSet;

/// In silences: how often a leader that hears any worker writes the record, even with nothing to say; and for how long
/// it must have failed to, with the control store in reach, before a spare that hears any worker bids.
const RENEW_SILENCES: u32 = 2;
/// In silences: for how long a record stands still before its leader is taken for gone.
pub const LAPSE_SILENCES: u32 = 6;
/// In silences: how long a leader tries to fence the sinks before it lets a spare try.
const FENCING_SILENCES: u32 = 120;

impl Coordinator {
    /// A leader that is in no position to lead lets its record lapse.
    pub(super) fn should_renew(&self, now: Time) -> bool {
        let silence = self.config.silence;
        let is_fencing = matches!(self.fencing, Some((_, None))) && !self.record.progress.has_ended();
        now >= self.record_seen_at + silence * RENEW_SILENCES
            && self.contacts.heard(now).next().is_some()
            && !(is_fencing && now >= self.epoch_seen_at + silence * FENCING_SILENCES)
    }

    pub(super) fn should_bid(&self, now: Time) -> bool {
        let assignment = &self.record.assignment;
        // Workers need a moment to hear of a new leader.
        if self.record.version > 0 && now < self.leader_seen_at + self.config.silence {
            return false;
        }
        // A leader that cannot write the record can still tick, so its workers are content. But it completes no cut,
        // and can answer no failure.
        if now >= self.record_seen_at.max(self.store_failed_at) + self.config.silence * LAPSE_SILENCES {
            return self.contacts.heard(now).next().is_some();
        }
        let orphaned_members = self.orphans(now).filter(|id| assignment.member(*id).is_some()).count();
        let may_be_content = |id| self.contacts.get(id).is_none_or(|contact| !contact.reset);
        let content = assignment.members.iter().filter(|member| may_be_content(member.id)).count() - orphaned_members;
        self.orphans(now).count() > content || orphaned_members == content && self.could_do_without_the_unheard(now)
    }

    /// The workers that say that they hear no leader.
    fn orphans(&self, now: Time) -> impl Iterator<Item = WorkerId> {
        self.contacts.heard(now).filter(|(_, report)| report.orphaned).map(|(contact, _)| contact.member.id)
    }

    /// Settles a tie, as when the leader's host has lost power and had half of the workers. A new leader evicts those at
    /// once, so if the old one is only cut off, it has no members left to win the lead back with.
    fn could_do_without_the_unheard(&self, now: Time) -> bool {
        // Then nobody is evicted at once, and the two would take the lead from each other for ever.
        if self.record.progress.has_ended() || self.reports().any(|(_, report)| report.lost_decisions) {
            return false;
        }
        let failed = self.contacts.failed(now, &self.record.assignment, 1);
        let (has_failed, members) = (BTreeSet::from_iter(&failed), &self.record.assignment.members);
        let orphans: BTreeSet<_> = self.orphans(now).collect();
        let mut others = members.iter().filter(|member| !has_failed.contains(&member.id)).peekable();
        others.peek().is_some()
            && others.all(|member| orphans.contains(&member.id))
            && roles::survives(&self.record, &failed)
    }
}
