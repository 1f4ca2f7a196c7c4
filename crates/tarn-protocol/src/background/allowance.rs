//! A token bucket of processor time.

use crate::Time;
use std::time::Duration;

/// Unused time is saved up to this much. So a small chore is done at once, and no burst keeps a record waiting for long.
const SAVED_SECONDS_MAX: f64 = 0.005;

/// The time that one kind of background work may take. A piece of work starts once those before it have been paid for.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    cores: f64,
    /// As of `counted_at`. It is negative while work has yet to be paid for.
    balance_seconds: f64,
    counted_at: Time,
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance { cores: Allowance::UNLIMITED_CORES, balance_seconds: SAVED_SECONDS_MAX, counted_at: Time::ZERO }
    }
}

impl Allowance {
    /// A share that holds nothing back.
    pub const UNLIMITED_CORES: f64 = 1e9;

    /// From `now` on, the work may take so many cores.
    pub fn set_share(&mut self, now: Time, cores: f64) {
        assert!(cores > 0.0, "background work is slowed, and never stopped");
        self.charge(now, Duration::ZERO);
        self.cores = cores;
    }

    /// Whether its share [holds nothing back](Allowance::UNLIMITED_CORES).
    pub fn is_unlimited(&self) -> bool {
        self.cores >= Allowance::UNLIMITED_CORES
    }

    /// Counts work that has been done since the last call.
    pub fn charge(&mut self, now: Time, cost: Duration) {
        self.balance_seconds = (self.balance_at(now) - cost.as_secs_f64()).min(SAVED_SECONDS_MAX);
        self.counted_at = self.counted_at.max(now);
    }

    /// How long the next piece must wait, if the share stays as it is.
    pub fn wait(&self, now: Time) -> Duration {
        Duration::from_secs_f64((-self.balance_at(now)).max(0.0) / self.cores)
    }

    fn balance_at(&self, now: Time) -> f64 {
        self.balance_seconds + now.saturating_sub(self.counted_at).as_secs_f64() * self.cores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_debt_is_paid_at_the_share_of_each_moment() {
        let mut allowance = Allowance { balance_seconds: 0.0, ..Allowance::default() };
        allowance.set_share(Time::ZERO, 0.25);
        allowance.charge(Time::ZERO, SECOND);
        assert_eq!(allowance.wait(SECOND), 3 * SECOND);
        allowance.set_share(2 * SECOND, 0.5);
        assert_eq!([2, 3].map(|at| allowance.wait(at * SECOND)), [SECOND, Duration::ZERO]);
    }

    #[test]
    fn a_long_rest_earns_only_a_short_burst() {
        let mut allowance = Allowance::default();
        allowance.set_share(3600 * SECOND, 1.0);
        allowance.charge(3600 * SECOND, SECOND);
        assert_eq!(allowance.wait(3600 * SECOND).as_millis(), 995);
    }
}
