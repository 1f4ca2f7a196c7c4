//! Which workers are not being given the time to work, and whether the job has too much of it.

use super::{Fault, Health, Policy, Suspicion};
use crate::coordinator::placement::overwork;
use crate::message::LoadReport;
use crate::{Assignment, Time, WorkerId};
use std::collections::BTreeMap;

/// Each member's latest account of its time.
#[derive(Default)]
pub(super) struct Accounts(BTreeMap<WorkerId, Account>);

#[derive(Default)]
struct Account {
    given_at: Time,
    lost_percent: u8,
    /// The share of a core that it did get.
    used_permille: u32,
    /// Whether it came more than a silence after the one before. The event loop gives one in each half silence.
    was_late: bool,
    /// When the worker last lost more than a little of its time.
    short_of_time_at: Option<Time>,
    starved_since: Option<Time>,
    behind_since: Option<Time>,
    /// When it last did not say that its disk is sound.
    disk_doubted_at: Option<Time>,
}

impl Account {
    /// Whether its disk has gone on finishing writes after another's stopped at `since`. Workers that share a disk find
    /// it sound again some seconds apart, so one that has only just done so is no witness.
    fn vouches_for_disk(&self, since: Time, policy: &Policy) -> bool {
        self.given_at > since && self.disk_doubted_at.is_none_or(|at| self.given_at >= at + policy.aftermath)
    }
}

impl Accounts {
    pub fn on_effort(&mut self, now: Time, policy: &Policy, worker: WorkerId, effort: &LoadReport, is_starting: bool) {
        let account = self.0.entry(worker).or_default();
        account.was_late = now > account.given_at + policy.silence;
        if effort.lost_percent >= policy.lost_percent.start {
            account.short_of_time_at = Some(now);
        }
        // A wait for the disk and other lost time have different witnesses, so neither counts towards the other.
        if (account.lost_percent == LoadReport::HELD_BY_DISK) != (effort.lost_percent == LoadReport::HELD_BY_DISK) {
            account.starved_since = None;
        }
        (account.given_at, account.lost_percent) = (now, effort.lost_percent);
        account.used_permille = effort.tasks.iter().map(|(_, permille)| u32::from(*permille)).sum::<u32>().min(1000);
        // Opening stores and touching memory for the first time is lost time too, and a standby would lose the same.
        let is_starved = effort.lost_percent >= policy.lost_percent.end && !is_starting;
        account.starved_since = is_starved.then(|| account.starved_since.unwrap_or(now));
        account.behind_since = effort.is_behind.then(|| account.behind_since.unwrap_or(now));
        if !effort.disk.is_some_and(|disk| disk.is_usable()) {
            account.disk_doubted_at = Some(now);
        }
    }

    pub fn follow(&mut self, assignment: &Assignment) {
        self.0.retain(|worker, _| assignment.member(*worker).is_some());
    }

    /// Has the time that a worker has lost so far count no longer.
    pub fn start_afresh(&mut self, worker: WorkerId) {
        self.0.entry(worker).and_modify(|account| account.starved_since = None);
    }

    /// The share of a core that the average worker gets.
    fn average_permille(&self) -> u32 {
        self.0.values().map(|it| it.used_permille).sum::<u32>() / self.0.len().max(1) as u32
    }

    /// Whether a worker has waited much for a processor or a disk since shortly before `at`, or has yet to say.
    pub fn is_short_of_time(&self, at: Time, policy: &Policy, worker: WorkerId) -> bool {
        self.0.get(&worker).is_none_or(|it| it.short_of_time_at.is_some_and(|last| at < last + policy.aftermath))
    }

    /// Whether a worker's event loop is in a long round, or has only just come out of one.
    pub fn is_stalling(&self, now: Time, policy: &Policy, worker: WorkerId) -> bool {
        self.0.get(&worker).is_none_or(|it| it.was_late || now > it.given_at + policy.silence)
    }

    /// Since when input has been waiting for some source.
    pub fn behind_since(&self) -> Option<Time> {
        self.0.values().filter_map(|account| account.behind_since).min()
    }
}

impl Health {
    /// The members that lose time only because they have far more to do than the rest, and that could hand some of it over.
    pub fn overworked(&self) -> Vec<WorkerId> {
        let workers = self.accounts.0.iter().filter(|(worker, account)| self.is_overworked(**worker, account));
        workers.map(|(worker, _)| *worker).collect()
    }

    fn is_overworked(&self, worker: WorkerId, account: &Account) -> bool {
        account.starved_since.is_some()
            && account.lost_percent != LoadReport::HELD_BY_DISK
            && account.used_permille >= self.policy.fair_permille
            && 100 * account.used_permille >= self.policy.fair_percent_of_average.end * self.accounts.average_permille()
            && overwork::can_relieve(&self.assignment, worker)
    }

    /// Workers whose standbys would do their work better. The witnesses are the other workers: if many are short of time,
    /// the fault is the load's, and taking one away would only make it worse.
    pub(super) fn suspect_starved(&self, assignment: &Assignment) -> impl Iterator<Item = Suspicion> {
        let (policy, Accounts(accounts)) = (&self.policy, &self.accounts);
        accounts.iter().filter_map(move |(worker, account)| {
            // A single pause is one account, so the time counts only as far as the last one.
            let since = account.starved_since.filter(|since| account.given_at >= *since + policy.silence)?;
            let is_held = account.lost_percent == LoadReport::HELD_BY_DISK;
            let witnesses = accounts.values().filter(|it| !is_held || it.vouches_for_disk(since, policy));
            let healthy = witnesses.filter(|it| it.lost_percent < policy.lost_percent.start).count();
            let average = self.accounts.average_permille();
            let has_fair_share = account.used_permille >= policy.fair_permille
                && policy.fair_percent_of_average.contains(&(100 * account.used_permille / average.max(1)));
            if has_fair_share && !is_held || healthy * 3 < accounts.len() * 2 || self.is_overworked(*worker, account) {
                return None;
            }
            let evidence = format!(
                "{} for {} ms, it last lost {}% of its time and used {}‰ of a core; the average is {average}‰, \
                 and {healthy} of {} workers lose little",
                if is_held { "held up by a disk that finishes no write" } else { "starved" },
                (account.given_at - since).as_millis(),
                account.lost_percent,
                account.used_permille,
                accounts.len()
            );
            Some(Suspicion::of(assignment.member(*worker)?, Fault::Starved, since, since + policy.silence, evidence))
        })
    }
}
