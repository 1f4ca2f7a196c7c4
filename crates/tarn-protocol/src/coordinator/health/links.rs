//! Which hosts explain the complaints of workers that the leader hears, and that do not hear each other.
//!
//! Each complaint is timed by itself. In a large job one is always being made or withdrawn somewhere.

use super::{Fault, Health, Suspicion};
use crate::coordinator::roles;
use crate::{Assignment, Member, Record, Safeguard, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Complaints {
    /// For each worker that complains, of whom and since when.
    by_accuser: BTreeMap<WorkerId, BTreeMap<WorkerId, Time>>,
}

#[derive(Clone, Copy)]
struct Complaint<'a> {
    accuser: &'a Member,
    accused: &'a Member,
    since: Time,
}

impl Complaints {
    /// Takes all that a worker now complains of. Returns the complaints that it has withdrawn, and when they began.
    pub fn replace(&mut self, now: Time, accuser: WorkerId, accused: &[WorkerId]) -> BTreeMap<WorkerId, Time> {
        let mut before = self.by_accuser.remove(&accuser).unwrap_or_default();
        if !accused.is_empty() {
            let standing = accused.iter().map(|worker| (*worker, before.remove(worker).unwrap_or(now)));
            self.by_accuser.insert(accuser, standing.collect());
        }
        before
    }

    pub fn follow(&mut self, assignment: &Assignment) {
        self.by_accuser.retain(|accuser, _| assignment.member(*accuser).is_some());
        self.by_accuser.values_mut().for_each(|it| it.retain(|accused, _| assignment.member(*accused).is_some()));
    }
}

impl Complaint<'_> {
    fn touches(&self, host: &str) -> bool {
        self.accuser.host == host || self.accused.host == host
    }
}

impl Health {
    /// Suspects the host that is on most broken links, then the same among the links that are left, and so on.
    pub(super) fn suspect_links(&self, now: Time, record: &Record) -> Vec<Suspicion> {
        let (mut complaints, mut suspicions) = (self.standing_complaints(now, &record.assignment), Vec::new());
        // More suspects than the ration would change nothing, and finding them is costly.
        while !complaints.is_empty() && suspicions.len() <= self.policy.ration {
            let mut counts = BTreeMap::<&str, usize>::new();
            for Complaint { accuser, accused, .. } in &complaints {
                let ends = BTreeSet::from([accuser.host.as_str(), accused.host.as_str()]);
                ends.into_iter().for_each(|host| *counts.entry(host).or_default() += 1);
            }
            let most = counts.values().copied().max();
            let tied = Vec::from_iter(counts.keys().copied().filter(|host| Some(counts[host]) == most));
            let on = |host: &str| Vec::from_iter(complaints.iter().copied().filter(|it| it.touches(host)));
            // Nothing says which end of a link is at fault. If evicting one did not help, the other is by now the likelier.
            let rank = |host: &&str| {
                let (links, workers) = (on(host), culprits(host, &on(host)));
                let costs_nothing = !workers.iter().any(|worker| roles::relies_on(record, *worker));
                let accusers = links.iter().filter(|it| it.accused.host == *host).count();
                (roles::survives(record, &workers), costs_nothing, self.hosts.past(host), accusers, workers)
            };
            let host = tied.iter().copied().max_by_key(rank).expect("some host has the most");
            let also_suspected = tied.iter().map(|host| host.to_string()).collect();
            suspicions.push(Suspicion { also_suspected, ..self.weigh_links(now, host, &on(host)) });
            complaints.retain(|complaint| !complaint.touches(host));
        }
        suspicions
    }

    /// A worker that is out of touch is about to fail on its own account, and must take no other with it. If it comes
    /// back instead, its links start afresh.
    fn standing_complaints<'a>(&self, now: Time, assignment: &'a Assignment) -> Vec<Complaint<'a>> {
        let end = |worker: WorkerId| {
            let heart = self.heartbeats.get(worker).filter(|_| self.heartbeats.is_in_touch(now, worker))?;
            Some((assignment.member(worker)?, heart.back_at.max(self.heartbeats.forgiven_at)))
        };
        let all = self.complaints.by_accuser.iter().flat_map(|(accuser, of)| of.iter().map(move |it| (accuser, it)));
        let complaints = all.filter_map(|(accuser, (accused, since))| {
            let ((accuser, one_back_at), (accused, other_back_at)) = (end(*accuser)?, end(*accused)?);
            Some(Complaint { accuser, accused, since: one_back_at.max(other_back_at).max(*since) })
        });
        let mut complaints = Vec::from_iter(complaints);
        complaints.sort_by_key(|complaint| complaint.since);
        complaints
    }

    /// `links` are the oldest first.
    fn weigh_links(&self, now: Time, host: &str, links: &[Complaint]) -> Suspicion {
        const LINKS_SHOWN_MAX: usize = 8;
        let (policy, first) = (&self.policy, links[0]);
        // Two workers that complain of each other are both at work, so it is their link that is broken. One that makes
        // no complaint may only be in a long round, and about to answer.
        let answers = |(index, it): &(usize, &Complaint)| {
            links[..*index].iter().any(|earlier| (earlier.accuser, earlier.accused) == (it.accused, it.accuser))
        };
        let mutual = links.iter().enumerate().find(answers).map(|(_, it)| it.since + policy.mutual_wait);
        let seconded = links.iter().find(|it| it.accuser != first.accuser).map(|it| it.since + policy.silence);
        let alone = match policy.keeps(Safeguard::SecondWitness) {
            true => first.since + policy.silence + policy.witness_wait,
            false => first.since + policy.mutual_wait,
        };
        let shown = links.iter().take(LINKS_SHOWN_MAX).map(|Complaint { accuser, accused, since }| {
            format!("{} of {} for {} ms", accuser.name, accused.name, (now - *since).as_millis())
        });
        Suspicion {
            fault: Fault::Unreachable,
            host: host.to_owned(),
            workers: culprits(host, links),
            since: first.since,
            due: mutual.into_iter().chain(seconded).fold(alone, Time::min),
            evidence: format!("{} complaints ({})", links.len(), Vec::from_iter(shown).join(", ")),
            also_suspected: Vec::new(),
        }
    }
}

/// A host's workers that are on broken links. One that only complains of a housemate is not to blame.
fn culprits(host: &str, links: &[Complaint]) -> Vec<WorkerId> {
    let ends = links.iter().map(|it| if it.accused.host == host { it.accused.id } else { it.accuser.id });
    Vec::from_iter(BTreeSet::from_iter(ends))
}
