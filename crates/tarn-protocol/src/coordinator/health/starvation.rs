//! Which workers are not being given the time to work, and whether the job has too much of it.

use super::stalls::GRACE_PERCENT;
use super::{Fault, Health, Policy, Stall, median};
use crate::coordinator::placement::overwork;
use crate::message::LoadReport;
use crate::{Assignment, Time, WorkerId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A worker that loses this share of its time holds its peers up, even if its own input is not late.
const STARVED_PERCENT: u32 = 70;
/// Where four workers share a core, the one that always has work loses that much with nothing wrong. It is known by
/// getting at least this much of a core,
const FAIR_PERMILLE: u32 = 150;
/// and about what the average worker uses.
const FAIR_PERCENT_OF_AVERAGE: Range<u32> = 80..200;
/// If the median worker loses this share of its time, all are on crowded cores. Whoever has most work then loses most,
/// however little of a core it gets, and its standbys would lose as much.
const CROWDED_PERCENT: u32 = 10;
/// Workers that get this share of the time that they ask for would do better than one that is falling behind.
const BRISK_PERCENT: u32 = 67;
/// A queue that has grown over this many reports in a row is no passing burst.
const GROWING_REPORTS: u32 = 3;

/// Each member's latest account of its time.
#[derive(Default)]
pub(super) struct Accounts(BTreeMap<WorkerId, Account>);

#[derive(Default)]
struct Account {
    given_at: Time,
    lost_percent: u32,
    /// The share of a core that it did get.
    used_permille: u32,
    behind_since: Option<Time>,
    /// How long its input had queued, and for how many reports in a row that has grown.
    queued: Duration,
    growing_reports: u32,
}

impl Accounts {
    pub fn on_effort(&mut self, now: Time, worker: WorkerId, effort: &LoadReport, queued: Duration) {
        let account = self.0.entry(worker).or_default();
        (account.given_at, account.lost_percent) = (now, effort.lost_percent.min(100).into());
        account.used_permille = effort.tasks.iter().map(|(_, permille)| u32::from(*permille)).sum::<u32>().min(1000);
        account.behind_since = effort.is_behind.then(|| account.behind_since.unwrap_or(now));
        let has_grown = queued > std::mem::replace(&mut account.queued, queued);
        account.growing_reports = if has_grown { account.growing_reports + 1 } else { 0 };
    }

    pub fn follow(&mut self, assignment: &Assignment) {
        self.0.retain(|worker, _| assignment.member(*worker).is_some());
    }

    /// Has the time that a worker has lost so far count no longer.
    pub fn start_afresh(&mut self, worker: WorkerId) {
        self.0.entry(worker).and_modify(|account| account.lost_percent = 0);
    }

    pub fn lost_percent(&self, worker: WorkerId) -> u32 {
        self.0.get(&worker).map_or(0, |account| account.lost_percent)
    }

    /// The share of a core that the average worker gets.
    fn average_permille(&self) -> u32 {
        self.0.values().map(|it| it.used_permille).sum::<u32>() / self.0.len().max(1) as u32
    }

    /// For how long input has been waiting for some source.
    pub fn longest_behind(&self, now: Time) -> Duration {
        self.0.values().filter_map(|account| Some(now - account.behind_since?)).max().unwrap_or_default()
    }

    /// Whether input has been waiting at a quarter of the workers, for longer than one failure would explain.
    pub fn is_overloaded(&self, now: Time, policy: &Policy) -> bool {
        let behind = self.0.values().filter(|it| it.behind_since.is_some_and(|since| now >= since + policy.patience));
        behind.count() * 4 >= self.0.len().max(1)
    }
}

impl Account {
    /// The share that it got of the time that it asked for. Unlike lost time, this does not depend on how much work it has.
    fn granted_percent(&self) -> u32 {
        (100 * self.used_permille).checked_div(self.used_permille + 10 * self.lost_percent).unwrap_or(0)
    }

    fn uses(&self, percent_of_average: u32, average_permille: u32) -> bool {
        self.used_permille >= FAIR_PERMILLE && 100 * self.used_permille >= percent_of_average * average_permille
    }

    fn is_overworked(&self, average_permille: u32) -> bool {
        self.lost_percent >= STARVED_PERCENT && self.uses(FAIR_PERCENT_OF_AVERAGE.end, average_permille)
    }
}

impl Health {
    /// The members that lose time only because they have far more to do than the rest, and that could hand some of it over.
    pub fn overworked(&self) -> Vec<WorkerId> {
        let average = self.accounts.average_permille();
        let busy = self.accounts.0.iter().filter(|(_, account)| account.is_overworked(average));
        busy.map(|(worker, _)| *worker).filter(|worker| overwork::can_relieve(&self.assignment, *worker)).collect()
    }

    /// Workers whose standbys would do their work better.
    pub(super) fn stalls_by_lost_time(&self, now: Time) -> impl Iterator<Item = Stall> {
        let average = self.accounts.average_permille();
        let fair_permille = (average * FAIR_PERCENT_OF_AVERAGE.start / 100).max(1);
        let others_keep_up = median(self.accounts.0.values().map(Account::granted_percent)) >= BRISK_PERCENT
            && median(self.accounts.0.values().map(|it| it.used_permille)) >= FAIR_PERMILLE;
        let usual_loss = median(self.accounts.0.values().map(|it| it.lost_percent));
        self.accounts.0.iter().filter_map(move |(&worker, account @ &Account { lost_percent, used_permille, .. })| {
            // A machine whose host takes half its time uses as much as the others do, and yet cannot keep up with them.
            let is_falling_behind = others_keep_up
                && lost_percent > usual_loss + GRACE_PERCENT
                && account.growing_reports >= GROWING_REPORTS
                && account.queued >= self.policy.high_price
                && !account.uses(FAIR_PERCENT_OF_AVERAGE.end, average);
            let is_slow = match account.uses(FAIR_PERCENT_OF_AVERAGE.start, average) {
                _ if is_falling_behind => true,
                _ if usual_loss >= CROWDED_PERCENT && used_permille >= fair_permille => false,
                true => account.is_overworked(average) && !overwork::can_relieve(&self.assignment, worker),
                false => lost_percent >= STARVED_PERCENT || self.heartbeats.get(worker)?.lag.is_late(),
            };
            // Opening stores and touching memory for the first time is lost time too, and a standby would lose the same.
            if !is_slow || account.given_at < self.started_by(worker) || now >= account.given_at + self.policy.settling {
                return None;
            }
            let evidence = format!(
                "it last lost {lost_percent}% of its time and used {used_permille}‰ of a core, where the average is {average}‰"
            );
            let uncharged = (account.given_at + self.policy.silence / 2).saturating_sub(now);
            let member = self.assignment.member(worker)?;
            let percent = if is_falling_behind { 100 } else { lost_percent };
            Some(Stall { percent, uncharged, ..Stall::of(member, Fault::Starved, evidence) })
        })
    }
}
