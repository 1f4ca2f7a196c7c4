//! How much waiting a takeover is worth.
//!
//! An eviction is a bet that a stall will outlast the takeover. So the price is what takeovers cost this job, and it is higher
//! where stalls have been ending by themselves.

use super::Policy;
use super::peak::{Peak, second_worst_host};
use crate::{Assignment, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The price follows the median of this many takeovers, since one may have waited for a store or for another failure.
const TAKEOVERS_KEPT: usize = 3;

#[derive(Default)]
pub(super) struct Price {
    /// When the takeover that is under way was stored.
    takeover_since: Option<Time>,
    /// How long the last ones took, until every task had reported again.
    takeovers: VecDeque<Duration>,
    /// Recent readings of the job's lag, each with its time.
    lags: VecDeque<(Time, Duration)>,
    hosts: BTreeMap<String, PastStalls>,
}

/// One host's recent stalls.
#[derive(Default)]
struct PastStalls {
    /// When one last seemed to end, and its debt. The evidence of a real fault may lapse for a moment, or turn into silence.
    unconfirmed: (Time, Duration),
    /// The largest debts with which they have ended.
    by_themselves: Peak,
    by_eviction: Peak,
    /// The longest silence that was not worth a takeover.
    silences: Peak,
}

impl Price {
    pub fn follow(&mut self, now: Time, old: &Assignment, new: &Assignment) {
        if new.leader != old.leader || new.rollback != old.rollback {
            self.takeover_since = None;
        } else if new.takeovers > old.takeovers {
            self.takeover_since = Some(now);
        }
    }

    /// Takes the leader's word on whether every task has reported in this epoch, and on how late the job is.
    pub fn on_progress(&mut self, now: Time, policy: &Policy, have_all_reported: bool, lag: Duration) {
        if let Some(since) = self.takeover_since.take_if(|_| have_all_reported) {
            self.takeovers.push_front(now - since);
            self.takeovers.truncate(TAKEOVERS_KEPT);
        }
        if self.lags.back().is_none_or(|(at, _)| now >= *at + policy.heartbeat) {
            self.lags.retain(|(at, _)| now < *at + policy.return_wait);
            self.lags.push_back((now, lag));
            self.hosts.retain(|_, past| past.review(now, policy));
        }
    }

    /// How late the job last was.
    pub fn lag(&self) -> Duration {
        self.lags.back().map_or(Duration::ZERO, |(_, lag)| *lag)
    }

    pub fn on_stall_ended(&mut self, now: Time, host: &str, owed: Duration) {
        let past = self.hosts.entry(host.to_owned()).or_default();
        past.unconfirmed = (now, owed.max(past.unconfirmed.1));
    }

    pub fn on_eviction(&mut self, now: Time, policy: &Policy, host: &str, owed: Duration) {
        let past = self.hosts.entry(host.to_owned()).or_default();
        past.unconfirmed = Default::default();
        past.by_eviction.note(now, policy.patience, owed);
    }

    pub fn on_silence_ended(&mut self, now: Time, policy: &Policy, host: &str, length: Duration) {
        self.hosts.entry(host.to_owned()).or_default().silences.note(now, policy.last_resort, length);
    }

    /// How long a silence must last to be worth a takeover, now that two hosts have been evicted in vain. Otherwise zero.
    pub fn of_silence(&self, now: Time, policy: &Policy) -> Duration {
        let silences = self.hosts.iter().map(|(host, past)| (host, past.silences.get(now, policy.last_resort)));
        (second_worst_host(silences) * 3 / 2).min(policy.settling)
    }

    /// The price of a stall that experience calls for, with no bounds.
    pub fn of_stall(&self, now: Time, policy: &Policy) -> Duration {
        let mut takeovers = Vec::from_iter(self.takeovers.iter().copied());
        takeovers.sort_unstable_by(|a, b| b.cmp(a));
        let takeover = takeovers.get(takeovers.len() / 2).copied().unwrap_or_default();
        // An heir must replay what is not yet committed. The least lag is from before the stall that is being judged.
        let replay = self.lags.iter().map(|(_, lag)| *lag).min().unwrap_or_default();
        // Where several hosts stall, heirs will too. The next stall may be longer than any so far.
        let noise = second_worst_host(self.hosts.iter().map(|(host, past)| (host, past.largest(now, policy))));
        takeover.max(replay).max(noise * 2)
    }
}

impl PastStalls {
    /// Confirms the end of a stall if that is due. Returns whether anything is left to remember.
    fn review(&mut self, now: Time, policy: &Policy) -> bool {
        if now >= self.unconfirmed.0 + policy.settling {
            self.by_themselves.note(now, policy.last_resort, std::mem::take(&mut self.unconfirmed.1));
        }
        !(self.unconfirmed.1 + self.largest(now, policy) + self.silences.get(now, policy.last_resort)).is_zero()
    }

    /// An eviction is remembered only briefly. If the next stall follows as soon as that, evictions are not helping.
    fn largest(&self, now: Time, policy: &Policy) -> Duration {
        self.by_themselves.get(now, policy.last_resort).max(self.by_eviction.get(now, policy.patience))
    }
}
