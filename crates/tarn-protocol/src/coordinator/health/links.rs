//! Which hosts explain the complaints of workers that the leader hears, and that do not hear each other.
//!
//! Each complaint is timed by itself. In a large job one is always being made or withdrawn somewhere.

use super::{Fault, Finding, Health, Stall};
use crate::coordinator::failover::takeover;
use crate::message::{LoopState, Trouble};
use crate::{Assignment, Member, Record, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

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

/// Which of a host's workers explain its broken links.
struct Blame {
    workers: Vec<WorkerId>,
    /// Those, and any housemate that would do as well.
    also_suspected: BTreeSet<WorkerId>,
}

impl Complaints {
    /// Takes all that a worker now complains of.
    pub fn replace(&mut self, now: Time, accuser: WorkerId, accused: &[WorkerId]) {
        let mut before = self.by_accuser.remove(&accuser).unwrap_or_default();
        if !accused.is_empty() {
            let standing = accused.iter().map(|worker| (*worker, before.remove(worker).unwrap_or(now)));
            self.by_accuser.insert(accuser, standing.collect());
        }
    }

    pub fn since(&self, accuser: WorkerId, accused: WorkerId) -> Option<Time> {
        self.by_accuser.get(&accuser)?.get(&accused).copied()
    }

    /// The complaints of one worker, the oldest first. A newcomer only greets it, and has nothing that waits.
    pub fn of(&self, accused: WorkerId, assignment: &Assignment) -> BTreeSet<(Time, Trouble)> {
        let accusers = self.by_accuser.iter().filter(|(accuser, _)| !assignment.grid.newcomers.contains(accuser));
        accusers.filter_map(|(&accuser, of)| Some((*of.get(&accused)?, Trouble::Link { accuser, accused }))).collect()
    }

    pub fn follow(&mut self, assignment: &Assignment) {
        self.by_accuser.retain(|accuser, _| assignment.member(*accuser).is_some());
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
    pub(super) fn stalls_by_links(&self, now: Time, record: &Record) -> Vec<Stall> {
        let (mut complaints, mut stalls) = (self.standing_complaints(now, record), Vec::new());
        if let Some(stall) = self.stall_by_zone(now, record, &complaints) {
            return vec![stall];
        }
        // More suspects than the ration would change nothing, and finding them is costly.
        while !complaints.is_empty() && stalls.len() <= self.policy.ration {
            let tied =
                most_frequent(complaints.iter().flat_map(|it| BTreeSet::from(it.ends().map(|end| end.host.as_str()))));
            let on = |host: &str| Vec::from_iter(complaints.iter().copied().filter(|it| it.touches(host)));
            let blame = |host: &str| self.blame_within(record, host, &on(host));
            let rank = |host: &&str| {
                let workers = blame(host).workers;
                let accusers = on(host).iter().filter(|it| it.accused.host == *host).count();
                // A host that loses packets elsewhere too is the one at fault, even if the other end would cost less.
                let further_ways = self.ways.further_ways_of(host) * usize::from(takeover::survives(record, &workers));
                (further_ways, self.rank_eviction(record, &workers), self.hosts.past(host), accusers, workers)
            };
            let host = tied.iter().copied().max_by_key(rank).expect("some host has the most");
            let also_suspected = tied.iter().flat_map(|host| blame(host).also_suspected).collect();
            stalls.push(stall_by(now, host, Blame { also_suspected, ..blame(host) }, &on(host)));
            complaints.retain(|complaint| !complaint.touches(host));
        }
        stalls
    }

    /// Suspects a whole zone if its broken links to other zones would cost at least half as many hosts anyway. If hosts went
    /// one at a time, some might go on each side of the cut, and leave last copies on both.
    fn stall_by_zone(&self, now: Time, record: &Record, complaints: &[Complaint]) -> Option<Stall> {
        let zones = BTreeSet::from_iter(complaints.iter().flat_map(Complaint::ends).filter_map(|it| it.zone.as_ref()));
        let suspects = zones.into_iter().filter_map(|zone| {
            let is_inside = |member: &Member| member.zone.as_ref() == Some(zone);
            let links = complaints.iter().copied().filter(|it| is_inside(it.accuser) != is_inside(it.accused));
            let (links, members) = (Vec::from_iter(links), record.assignment.members.iter().filter(|it| is_inside(it)));
            let (cost, hosts) = (count_disjoint(&links), BTreeSet::from_iter(members.clone().map(|it| &it.host)));
            let workers = Vec::from_iter(members.map(|member| member.id));
            (cost > self.policy.ration && cost * 2 >= hosts.len() && takeover::survives(record, &workers))
                .then_some((zone, workers, links))
        });
        let (zone, workers, links) =
            suspects.max_by_key(|(_, workers, links)| (links.len(), self.rank_eviction(record, workers)))?;
        let blame = Blame { also_suspected: workers.iter().copied().collect(), workers };
        Some(Stall { is_zone: true, ..stall_by(now, zone, blame, &links) })
    }

    /// A worker that is out of touch, or whose event loop stands still, explains its links by itself, and must take no
    /// other with it.
    fn standing_complaints<'a>(&self, now: Time, record: &'a Record) -> Vec<Complaint<'a>> {
        let end = |worker: WorkerId| {
            let heart = self.heartbeats.get(worker).filter(|heart| heart.event_loop == LoopState::Turning)?;
            self.heartbeats.is_in_touch(now, worker).then_some((record.assignment.member(worker)?, heart))
        };
        let all = self.complaints.by_accuser.iter().flat_map(|(accuser, of)| of.iter().map(move |it| (accuser, it)));
        let mut complaints = Vec::from_iter(all.filter_map(|(accuser, (accused, since))| {
            let ((accuser, one), (accused, other)) = (end(*accuser)?, end(*accused)?);
            Some(Complaint { accuser, accused, since: one.outage_ended_at.max(other.outage_ended_at).max(*since) })
        }));
        complaints.sort_by_key(|complaint| complaint.since);
        complaints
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
    pub(super) fn rank_eviction(&self, record: &Record, workers: &[WorkerId]) -> impl Ord + use<> {
        let costs_nothing = takeover::tasks_relying_on(record, workers).next().is_none();
        let members = workers.iter().filter_map(|worker| record.assignment.member(*worker));
        (takeover::survives(record, workers), costs_nothing, members.map(|it| self.hosts.past_of_worker(it)).min())
    }
}

/// `links` are the oldest first.
fn stall_by(now: Time, host: &str, Blame { workers, also_suspected }: Blame, links: &[Complaint]) -> Stall {
    const LINKS_SHOWN_MAX: usize = 8;
    let shown = links.iter().take(LINKS_SHOWN_MAX).map(|Complaint { accuser, accused, since }| {
        format!("{} of {} for {} ms", accuser.name, accused.name, (now - *since).as_millis())
    });
    let evidence = format!("{} complaints ({})", links.len(), Vec::from_iter(shown).join(", "));
    Stall {
        finding: Finding {
            workers,
            fault: Fault::Unreachable,
            evidence,
            also_suspected: Vec::from_iter(also_suspected),
        },
        host: host.to_owned(),
        is_zone: false,
        percent: 100,
        uncharged: Duration::ZERO,
        blocking_since: Some(links[0].since),
        troubles: links.iter().map(|it| Trouble::Link { accuser: it.accuser.id, accused: it.accused.id }).collect(),
    }
}

/// Counts links of which no two share a host. At least so many hosts must go to be rid of all the `links`.
fn count_disjoint(links: &[Complaint]) -> usize {
    let (mut taken, mut count) = (BTreeSet::new(), 0);
    for hosts in links.iter().map(|link| link.ends().map(|end| &end.host)) {
        if !hosts.iter().any(|host| taken.contains(host)) {
            taken.extend(hosts);
            count += 1;
        }
    }
    count
}

/// The items that come most often, in order.
fn most_frequent<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    let most = counts.values().copied().max();
    counts.into_iter().filter(|(_, count)| Some(*count) == most).map(|(item, _)| item).collect()
}
