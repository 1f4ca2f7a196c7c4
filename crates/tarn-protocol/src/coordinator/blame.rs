//! Whom to evict when workers that the leader hears do not hear each other: the one that is on most broken links.

use super::failures::Verdict;
use super::{Coordinator, roles};
use crate::{Time, WorkerId};
use std::collections::BTreeMap;

/// In silences: how long a broken link may hold the job up before it is worth a rollback, and how long broken links that
/// point to no one worker are put down to overload.
const BROKEN_LINK_BEFORE_ROLLBACK: u32 = 120;
const DIFFUSE_SILENCES: u32 = 20;

#[derive(Clone, Copy, Default)]
struct Blame {
    /// The complaints that it made or that name it, and those that name it.
    links: usize,
    accusers: usize,
}

/// One of those that are on most links. Nothing says which end of a link is at fault, so the greatest of these is tried.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Suspect {
    is_survivable: bool,
    costs_nothing: bool,
    /// How often it has been suspected, and evicted. If evicting one end did not help, the other is by now the likelier.
    past: Option<(u32, u32)>,
    accusers: usize,
    worker: WorkerId,
}

impl Coordinator {
    pub(super) fn judge_links(&mut self, now: Time) -> Verdict {
        let blame = self.count_complaints();
        let Some(most) = blame.values().map(|blame| blame.links).max() else {
            self.troubles.broken_link = None;
            return self.judge_pace(now);
        };
        // A worker that has gone quiet or deaf is about to fail on its own account, and may be what breaks these links,
        // as one end or as a relay. It must take no other with it.
        if !self.record.assignment.members.iter().all(|member| self.contacts.is_in_touch(now, member.id)) {
            self.troubles.broken_link = None;
            return Verdict::Waiting;
        }
        // The first complaint may come from the culprit, so the others get a moment to speak.
        let since = *self.troubles.broken_link.get_or_insert(now);
        let wait = if most * 6 < blame.values().map(|blame| blame.links).sum() {
            // No one worker explains much of it, so the cause is more likely overload, which an eviction would worsen.
            self.config.silence * DIFFUSE_SILENCES
        } else if self.has_mutual_complaint() {
            self.config.sweep_interval() * 2
        } else {
            self.config.sweep_interval() * 2 + self.config.silence / 2
        };
        if now < since + wait + self.efforts.grace(now, &self.config) {
            return Verdict::Waiting;
        }
        let worst = blame.into_iter().filter(|(_, blame)| blame.links == most);
        let suspects: Vec<Suspect> = worst.map(|(worker, blame)| self.weigh(worker, blame)).collect();
        let culprit = suspects.iter().max().expect("someone has the most");
        if !culprit.is_survivable && now < since + self.config.silence * BROKEN_LINK_BEFORE_ROLLBACK {
            return Verdict::Waiting;
        }
        suspects.iter().for_each(|suspect| self.contacts.suspect(suspect.worker));
        self.evict(now, culprit)
    }

    fn count_complaints(&self) -> BTreeMap<WorkerId, Blame> {
        let mut blame: BTreeMap<WorkerId, Blame> = BTreeMap::new();
        for (accuser, report) in self.reports() {
            for &accused in report.unreachable.iter().filter(|id| self.record.assignment.member(**id).is_some()) {
                blame.entry(accuser).or_default().links += 1;
                let its = blame.entry(accused).or_default();
                (its.links, its.accusers) = (its.links + 1, its.accusers + 1);
            }
        }
        blame
    }

    /// Two workers that complain of each other are both at work, so it is their link that is broken. One that makes no
    /// complaint may only be in a long round, and about to answer.
    fn has_mutual_complaint(&self) -> bool {
        let report = |worker| self.contacts.report(worker, self.record.assignment.epoch);
        let complains = |accuser, accused| report(accuser).is_some_and(|it| it.unreachable.contains(&accused));
        self.reports().any(|(accuser, it)| it.unreachable.iter().any(|accused| complains(*accused, accuser)))
    }

    fn weigh(&self, worker: WorkerId, Blame { accusers, .. }: Blame) -> Suspect {
        Suspect {
            is_survivable: roles::survives(&self.record, &[worker]),
            costs_nothing: !roles::relies_on(&self.record, worker),
            past: self.contacts.get(worker).map(|contact| (contact.suspicions, contact.evictions)),
            accusers,
            worker,
        }
    }

    fn evict(&mut self, now: Time, &Suspect { worker, is_survivable, .. }: &Suspect) -> Verdict {
        self.contacts.bar(now, worker);
        self.troubles.broken_link = None;
        let cause = format!("{} stopped answering other workers", self.name(worker));
        match is_survivable {
            true => Verdict::Act(self.take_over(&[worker], cause)),
            false if self.contacts.available(now).next().is_some() => Verdict::Act(self.roll_back(now, cause)),
            false => Verdict::Waiting,
        }
    }
}
