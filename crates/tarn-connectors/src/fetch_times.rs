//! When readers that have caught up ask for more.

use std::time::{Duration, Instant};

/// Regular times for small fetches, so that input arrives just before it is wanted. By default any time will do.
#[derive(Clone, Copy, Debug, Default)]
pub struct FetchTimes(Option<(Duration, Instant)>);

impl FetchTimes {
    /// One time in each `interval`, counted from `origin`.
    pub fn every(interval: Duration, origin: Instant) -> FetchTimes {
        FetchTimes((!interval.is_zero()).then_some((interval, origin)))
    }

    /// The first of these times that is not before `earliest`.
    pub fn first_from(self, earliest: Instant) -> Instant {
        let Some((interval, origin)) = self.0 else { return earliest };
        let since_ns = earliest.saturating_duration_since(origin).as_nanos();
        origin + Duration::from_nanos(since_ns.next_multiple_of(interval.as_nanos()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_fetch_does_not_shift_the_next() {
        let (origin, ms) = (Instant::now(), Duration::from_millis(1));
        let times = FetchTimes::every(10 * ms, origin);
        assert_eq!([1, 10, 13].map(|at| times.first_from(origin + at * ms) - origin), [10 * ms, 10 * ms, 20 * ms]);
    }
}
