//! Which hosts explain the complaints of workers that the leader hears, and that do not hear each other.
//!
//! Each complaint is timed by itself. In a large job one is always being made or withdrawn somewhere. A worker whose
//! event loop stands still complains of itself, which counts as one more broken link with both ends on its host.

use super::{Fault, Health, Suspicion};
use crate::coordinator::failover::takeover;
use crate::message::Trouble;
use crate::{Assignment, Member, Record, Safeguard, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Complaints {
    /// For each worker that complains, of whom and since when.
    by_accuser: BTreeMap<WorkerId, BTreeMap<WorkerId, Time>>,
    /// When each last took back its word that it is stuck.
    unstuck_at: BTreeMap<WorkerId, Time>,
}

#[derive(Clone, Copy)]
struct Complaint<'a> {
    accuser: &'a Member,
    accused: &'a Member,
    since: Time,
    began_at: Time,
}

/// Which of a host's workers explain its broken links.
struct Blame {
    workers: Vec<WorkerId>,
    /// Those, and any housemate that would do as well.
    also_suspected: BTreeSet<WorkerId>,
}

impl Complaints {
    /// Takes all that a worker now complains of. Returns the complaints that it has withdrawn, and when they began.
    pub fn replace(&mut self, now: Time, accuser: WorkerId, accused: &[WorkerId]) -> BTreeMap<WorkerId, Time> {
        let mut before = self.by_accuser.remove(&accuser).unwrap_or_default();
        if !accused.is_empty() {
            let standing = accused.iter().map(|worker| (*worker, before.remove(worker).unwrap_or(now)));
            self.by_accuser.insert(accuser, standing.collect());
        }
        self.unstuck_at.extend(before.contains_key(&accuser).then_some((accuser, now)));
        before
    }

    pub fn since(&self, accuser: WorkerId, accused: WorkerId) -> Option<Time> {
        self.by_accuser.get(&accuser)?.get(&accused).copied()
    }

    fn says_it_is_stuck(&self, worker: WorkerId) -> bool {
        self.by_accuser.get(&worker).is_some_and(|accused| accused.contains_key(&worker))
    }

    pub fn follow(&mut self, assignment: &Assignment) {
        self.by_accuser.retain(|accuser, _| assignment.member(*accuser).is_some());
        self.unstuck_at.retain(|worker, _| assignment.member(*worker).is_some());
        self.by_accuser.values_mut().for_each(|it| it.retain(|accused, _| assignment.member(*accused).is_some()));
    }
}

impl<'a> Complaint<'a> {
    fn ends(&self) -> [&'a Member; 2] {
        [self.accuser, self.accused]
    }

    fn touches(&self, host: &str) -> bool {
        self.accuser.host == host || self.accused.host == host
    }
}

impl Health {
    /// Suspects the host that is on most broken links, then the same among the links that are left, and so on.
    pub(super) fn suspect_links(&self, now: Time, record: &Record) -> Vec<Suspicion> {
        let (mut complaints, mut suspicions) = (self.standing_complaints(now, record), Vec::new());
        // More suspects than the ration would change nothing, and finding them is costly.
        while !complaints.is_empty() && suspicions.len() <= self.policy.ration {
            let tied =
                most_frequent(complaints.iter().flat_map(|it| BTreeSet::from(it.ends().map(|end| end.host.as_str()))));
            let on = |host: &str| Vec::from_iter(complaints.iter().copied().filter(|it| it.touches(host)));
            let blame = |host: &str| self.blame_within(record, host, &on(host));
            let rank = |host: &&str| {
                let workers = blame(host).workers;
                let accusers = on(host).iter().filter(|it| it.accused.host == *host).count();
                (self.rank_eviction(record, &workers), self.hosts.past(host), accusers, workers)
            };
            let host = tied.iter().copied().max_by_key(rank).expect("some host has the most");
            let also_suspected = tied.iter().flat_map(|host| blame(host).also_suspected).collect();
            let suspicion = self.weigh_links(now, host, blame(host).workers, &on(host));
            suspicions.push(Suspicion { also_suspected, ..suspicion });
            complaints.retain(|complaint| !complaint.touches(host));
        }
        suspicions
    }

    /// A worker that is out of touch is about to fail on its own account, and must take no other with it. If it comes
    /// back instead, its links start afresh.
    fn standing_complaints<'a>(&self, now: Time, record: &'a Record) -> Vec<Complaint<'a>> {
        let end = |worker: WorkerId| {
            let heart = self.heartbeats.get(worker).filter(|_| self.heartbeats.is_in_touch(now, worker))?;
            Some((record.assignment.member(worker)?, heart))
        };
        let all = self.complaints.by_accuser.iter().flat_map(|(accuser, of)| of.iter().map(move |it| (accuser, it)));
        let complaints = all.filter_map(|(accuser, (accused, since))| {
            let ((accuser, one), (accused, other)) = (end(*accuser)?, end(*accused)?);
            // A newcomer's word was not heeded while the other was stuck, and it needs time to hear the answer.
            let is_new = record.assignment.grid.newcomers.contains(&accuser.id);
            let unstuck_at =
                self.complaints.unstuck_at.get(&accused.id).copied().filter(|_| is_new).unwrap_or_default();
            let began_at = unstuck_at.max(*since).max(one.outage_ended_at).max(other.outage_ended_at);
            let back_at = one.back_at.max(other.back_at).max(self.heartbeats.forgiven_at);
            Some(Complaint { accuser, accused, since: back_at.max(began_at), began_at })
        });
        let mut complaints = Vec::from_iter(complaints.filter(|it| self.heeds(now, record, it)));
        complaints.sort_by_key(|complaint| complaint.since);
        complaints
    }

    /// A newcomer that greets a stuck worker only repeats that one's own word. If more were made of it, the newcomer would
    /// be evicted in the place of a last copy, which it has come to protect.
    fn heeds(&self, now: Time, record: &Record, Complaint { accuser, accused, .. }: &Complaint) -> bool {
        let is_own_word = accuser.id == accused.id
            || record.assignment.grid.newcomers.contains(&accuser.id) && self.complaints.says_it_is_stuck(accused.id);
        !is_own_word || self.heeds_own_word(now, record, accused.id)
    }

    /// Whether to act on a worker's word that it is stuck. One that is starting has long rounds. And one slow record is
    /// not worth a rollback: if the stage never returns, the worker's watchdog ends the process.
    fn heeds_own_word(&self, now: Time, record: &Record, worker: WorkerId) -> bool {
        now >= self.started_by(worker) && takeover::survives(record, &[worker])
    }

    /// `links` are the oldest first.
    fn weigh_links(&self, now: Time, host: &str, workers: Vec<WorkerId>, links: &[Complaint]) -> Suspicion {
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
        let shown = links.iter().take(LINKS_SHOWN_MAX).map(|Complaint { accuser, accused, since, .. }| {
            format!("{} of {} for {} ms", accuser.name, accused.name, (now - *since).as_millis())
        });
        Suspicion {
            fault: Fault::Unreachable,
            host: host.to_owned(),
            workers,
            since: first.since,
            began_at: links.iter().map(|it| it.began_at).fold(first.since, Time::min),
            due: mutual.into_iter().chain(seconded).fold(alone, Time::min),
            evidence: format!("{} complaints ({})", links.len(), Vec::from_iter(shown).join(", ")),
            also_suspected: Vec::new(),
            troubles: links.iter().map(|it| Trouble::Link { accuser: it.accuser.id, accused: it.accused.id }).collect(),
        }
    }

    /// The workers that a host must lose to be rid of its broken `links`. Of a link between two of them only one end need
    /// go, and is chosen as a host is. So some member is always left to run the job.
    fn blame_within(&self, record: &Record, host: &str, links: &[Complaint]) -> Blame {
        let (mut within, outward): (Vec<Complaint>, Vec<_>) =
            links.iter().partition(|it| it.accuser.host == it.accused.host);
        let own_ends = outward.iter().flat_map(Complaint::ends).filter(|end| end.host == host);
        let mut workers = BTreeSet::from_iter(own_ends.map(|end| end.id));
        let mut also_suspected = workers.clone();
        loop {
            within.retain(|it| !it.ends().iter().any(|end| workers.contains(&end.id)));
            let tied = most_frequent(within.iter().flat_map(Complaint::ends).map(|end| end.id));
            let accusers = |end: &WorkerId| within.iter().filter(|it| it.accused.id == *end).count();
            let likeliest = tied.iter().max_by_key(|end| (self.rank_eviction(record, &[**end]), accusers(end)));
            let Some(likeliest) = likeliest else { return Blame { workers: Vec::from_iter(workers), also_suspected } };
            workers.insert(*likeliest);
            also_suspected.extend(tied);
        }
    }

    /// Nothing says which end of a link is at fault, so the cheaper goes. If that did not help, the worker that stayed is
    /// by now the likelier. Its host's record would not show that if those that went in its place all shared a host.
    /// Several workers are only as likely as the least suspected of them.
    fn rank_eviction(&self, record: &Record, workers: &[WorkerId]) -> impl Ord + use<> {
        let costs_nothing = takeover::tasks_relying_on(record, workers).next().is_none();
        let members = workers.iter().filter_map(|worker| record.assignment.member(*worker));
        (takeover::survives(record, workers), costs_nothing, members.map(|it| self.hosts.past_of_worker(it)).min())
    }
}

/// The items that come most often, in order.
fn most_frequent<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    let most = counts.values().copied().max();
    counts.into_iter().filter(|(_, count)| Some(*count) == most).map(|(item, _)| item).collect()
}
