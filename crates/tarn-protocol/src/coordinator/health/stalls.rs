//! The one rule for a worker that the leader hears, and that holds the job up all the same.
//!
//! Each kind of evidence says for what share of the time a worker *stalls* the job. What exceeds the median worker's
//! share adds to that worker's *debt*. Once the debt is as large as the *price* of a takeover, a takeover is the cheaper
//! course, whatever the cause (`price.rs`). The median cancels every cause that workers share, such as overload.

use super::{Fault, Finding, Health, Verdict};
use crate::coordinator::failover::takeover::{survives, tasks_relying_on};
use crate::message::Trouble;
use crate::{Member, Record, Safeguard, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// This share of the time is forgiven, and pays a debt off.
pub(super) const GRACE_PERCENT: u32 = 25;

/// Evidence that some workers of one host, or of one zone, hold the job up.
pub(super) struct Stall {
    pub finding: Finding,
    /// The name of that host or zone.
    pub host: String,
    pub is_zone: bool,
    /// For what share of the time they do.
    pub percent: u32,
    /// Evidence of a past period is charged over the next. This much of that is still to come.
    pub uncharged: Duration,
    /// If the job cannot go on at all, since when. Only such a stall is ever worth a task's last copy.
    pub blocking_since: Option<Time>,
    /// The evidence that other workers can keep a tally of, the oldest first.
    pub troubles: Vec<Trouble>,
}

impl Stall {
    pub fn of(member: &Member, fault: Fault, evidence: String) -> Stall {
        let finding = Finding { workers: vec![member.id], fault, evidence, also_suspected: Vec::new() };
        Stall {
            finding,
            host: member.host.clone(),
            is_zone: false,
            percent: 100,
            uncharged: Duration::ZERO,
            blocking_since: None,
            troubles: Vec::new(),
        }
    }
}

#[derive(Default)]
pub(super) struct Debts {
    /// When the evidence was last weighed, and those stalls that then counted.
    weighed_at: Time,
    stalls: Vec<Stall>,
    usual_percent: u32,
    by_worker: BTreeMap<WorkerId, Debt>,
    /// When the evidence was last in doubt, because there were too many suspects or the leader itself had stalled.
    doubted_at: Time,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Debt {
    owed: Duration,
    /// When the worker came under suspicion.
    since: Time,
    /// What it will owe if the next complaint shows that it, and not the other end of its broken link, is to blame.
    deferred: Duration,
}

impl Debts {
    /// Forgets the stalls, and the debts that are settled.
    pub fn forget_unless(&mut self, still_owes: impl Fn(WorkerId) -> bool) {
        self.stalls.clear();
        self.by_worker.retain(|worker, _| still_owes(*worker));
    }

    /// The most that any of these workers has been charged.
    pub fn owed_by(&self, workers: &[WorkerId]) -> Duration {
        workers.iter().filter_map(|worker| Some(self.by_worker.get(worker)?.owed)).max().unwrap_or_default()
    }

    fn of(&self, stall: &Stall) -> Debt {
        let debt = stall.finding.workers.iter().map(|worker| self.by_worker[worker]).max().unwrap_or_default();
        Debt {
            owed: debt.owed + charge(stall.percent, self.usual_percent, stall.uncharged).unwrap_or_default(),
            ..debt
        }
    }
}

impl Health {
    /// Charges the time since the last weighing to whoever is stalling. The leader calls it at each poll.
    pub fn weigh_stalls(&mut self, now: Time, record: &Record) {
        let elapsed = now - self.debts.weighed_at;
        if elapsed < self.policy.heartbeat / 3 {
            return;
        }
        if elapsed >= self.policy.least_silence {
            self.debts = Debts { weighed_at: now, doubted_at: now, ..Debts::default() };
            return;
        }
        let mut stalls = self.stalls_by_links(now, record);
        // If the two kinds of evidence chose different ends of one link, each would put the other in doubt.
        let is_new = |lossy: &Stall| {
            let mut suspected = stalls.iter().flat_map(|stall| &stall.finding.also_suspected);
            !suspected.any(|worker| lossy.finding.workers.contains(worker))
        };
        stalls.extend(self.stall_by_losses(record).filter(is_new));
        stalls.extend(self.stalls_by_brokers(now).into_iter().chain(self.stalls_by_full_disks(now)));
        stalls.extend(self.stalls_by_own_word(now).chain(self.stalls_by_lost_time(now)));
        let usual = self.usual_percent(&stalls);
        stalls.retain(|stall| stall.percent > usual + GRACE_PERCENT || stall.blocking_since.is_some());
        stalls.retain(|Stall { finding, .. }| {
            finding.fault != Fault::Starved || self.is_protected(record, &finding.workers)
        });

        let (percents, owed_max) = (percents_by_worker(&stalls), self.price(now).max(self.policy.high_price));
        for ended in self.debts.stalls.iter().filter(|last| !stalls.iter().any(|stall| stall.host == last.host)) {
            self.price.on_stall_ended(now, &ended.host, self.debts.owed_by(&ended.finding.workers));
        }
        let debts = &mut self.debts;
        let other_ends = BTreeSet::from_iter(stalls.iter().flat_map(|stall| &stall.finding.also_suspected).copied());
        for worker in percents.keys().chain(&other_ends) {
            debts.by_worker.entry(*worker).or_insert(Debt { since: now, ..Debt::default() });
        }
        debts.by_worker.retain(|worker, debt| {
            let deferred = std::mem::take(&mut debt.deferred);
            debt.owed = match percents.get(worker).and_then(|percent| charge(*percent, usual, elapsed)) {
                Some(charge) => (debt.owed + deferred + charge).min(owed_max),
                None => debt.owed.saturating_sub(elapsed * GRACE_PERCENT / 100),
            };
            if other_ends.contains(worker) && !percents.contains_key(worker) {
                debt.deferred = (deferred + charge(100, usual, elapsed).unwrap_or_default()).min(self.policy.price / 2);
            }
            !debt.owed.is_zero() || percents.contains_key(worker) || other_ends.contains(worker)
        });
        (debts.stalls, debts.usual_percent, debts.weighed_at) = (stalls, usual, now);
    }

    /// The median member's stall or lost time. Of few members, as many as are tolerated may all be at fault, and so may a zone.
    fn usual_percent(&self, stalls: &[Stall]) -> u32 {
        if stalls.is_empty() || !self.policy.keeps(Safeguard::MedianWorker) {
            return 0;
        }
        let stalled = percents_by_worker(stalls);
        let of = |it: &Member| self.accounts.lost_percent(it.id).max(stalled.get(&it.id).copied().unwrap_or(0));
        let zone = stalls.iter().find(|stall| stall.is_zone).map(|stall| &stall.host);
        let others = self.assignment.members.iter().filter(|member| zone.is_none() || member.zone.as_ref() != zone);
        let mut percents = Vec::from_iter(others.map(of));
        let rank = (percents.len() / 2).min(percents.len().saturating_sub(self.policy.ration + 1));
        *percents.select_nth_unstable(rank).1
    }

    /// What a takeover costs. It costs more where standbys have cold caches, or no time to catch up in, and most for a zone.
    pub(super) fn price(&self, now: Time) -> Duration {
        let is_dear = self.is_cold(now) || self.accounts.is_overloaded(now, &self.policy);
        let least = match () {
            () if self.debts.stalls.iter().any(|stall| stall.is_zone) => self.policy.top_price,
            () if is_dear => self.policy.high_price,
            () => self.policy.price,
        };
        let price = self.price.of_stall(now, &self.policy).clamp(least, self.policy.top_price);
        if self.policy.keeps(Safeguard::Price) { price } else { Duration::ZERO }
    }

    pub(super) fn judge_stalls(&mut self, now: Time, record: &Record) -> Verdict {
        let (policy, price) = (&self.policy, self.price(now));
        let (spare, last_copies): (Vec<&Stall>, Vec<_>) =
            self.debts.stalls.iter().partition(|stall| survives(record, &stall.finding.workers));

        // More suspects than failures are tolerated point to the load or the network, and evictions add to both. Such a
        // trouble ends for one worker after another, and the last is not to blame.
        let suspicious = price.min(policy.high_price) / 2;
        let suspects = spare.iter().filter(|stall| self.debts.of(stall).owed >= suspicious).map(|stall| &stall.host);
        if BTreeSet::from_iter(suspects).len() > policy.ration && policy.keeps(Safeguard::Ration) {
            self.debts.doubted_at = now;
        }
        let is_sure = now >= self.debts.doubted_at + policy.witness_wait;
        let mut due = Vec::from_iter(spare.iter().copied().filter(|it| is_sure && self.debts.of(it).owed >= price));
        let zone = due.iter().find(|stall| stall.is_zone).map(|stall| &stall.host);
        if !due.is_empty() && policy.keeps(Safeguard::Ration) && !self.can_spare(now, record, &workers_of(&due), zone) {
            due.clear();
        }
        // Failing that, one host goes at a time, after a long wait.
        if due.is_empty() {
            let is_overdue = |stall: &&Stall| {
                let Debt { owed, since, .. } = self.debts.of(stall);
                let since = if owed >= price { Some(since) } else { stall.blocking_since.map(|it| it.max(since)) };
                since.is_some_and(|since| now >= since.max(self.hosts.last_failure_at) + policy.patience)
            };
            due.extend(spare.iter().copied().find(is_overdue));
        }
        if let Some(finding) = due.iter().find_map(|stall| self.spared_too_long(now, stall)) {
            return Verdict::RollBack(vec![finding]);
        }
        if !due.is_empty() {
            let findings = || due.iter().map(|stall| self.explain(stall)).collect();
            let replace = || Verdict::Replace(self.with_housemates_of_slow(now, record, findings()));
            return self.heartbeats.wait_if_cut_off(now, &self.assignment, &workers_of(&due)).unwrap_or_else(replace);
        }

        let mut given_up = Vec::new();
        for stall in last_copies {
            let due_at = self.debts.of(stall).since + policy.witness_wait;
            let Some(since) = stall.blocking_since.filter(|_| now >= due_at) else { continue };
            let is_last_resort = now >= since + policy.last_resort
                || self.is_overdue_by_tally(now, due_at, stall)
                || !policy.keeps(Safeguard::LastCopy);
            self.troubles.count(stall);
            given_up.extend(is_last_resort.then(|| stall.finding.clone()));
        }
        // New standbys may be what ends a stall, so a suspicion holds up no plan.
        if given_up.is_empty() { self.judge_broker_tallies(now, record) } else { Verdict::RollBack(given_up) }
    }

    /// Whether these workers' tasks have all their standbys, and could get them again. Slowness is never worth the
    /// standbys that another failure has left.
    fn is_protected(&self, record: &Record, workers: &[WorkerId]) -> bool {
        record.assignment.members.len() > self.policy.tolerate + 1
            && tasks_relying_on(record, workers)
                .all(|task| task.promotable(record.progress.cut).count() >= self.policy.tolerate)
    }

    fn explain(&self, stall: &Stall) -> Finding {
        let (Finding { evidence, .. }, owed_ms) = (&stall.finding, self.debts.of(stall).owed.as_millis());
        Finding {
            evidence: format!("{evidence}, which has cost the job {owed_ms} ms or more"),
            ..stall.finding.clone()
        }
    }
}

/// What a stall of so many per cent adds to a debt in this `time`, if it stands out from the `usual` one. Lost time is
/// noisy, and is forgiven both the usual share and the grace. A whole stall is forgiven only the larger.
fn charge(percent: u32, usual: u32, time: Duration) -> Option<Duration> {
    let forgiven = if percent == 100 { usual.max(GRACE_PERCENT) } else { usual + GRACE_PERCENT };
    (percent > usual + GRACE_PERCENT).then(|| time * (percent - forgiven) / 100)
}

fn workers_of(stalls: &[&Stall]) -> Vec<WorkerId> {
    stalls.iter().flat_map(|stall| stall.finding.workers.iter().copied()).collect()
}

/// The worst of each worker's stalls.
fn percents_by_worker(stalls: &[Stall]) -> BTreeMap<WorkerId, u32> {
    let mut percents = BTreeMap::new();
    for stall in stalls {
        for worker in &stall.finding.workers {
            let percent = percents.entry(*worker).or_default();
            *percent = stall.percent.max(*percent);
        }
    }
    percents
}
