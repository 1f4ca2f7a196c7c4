//! How many payments an incident delays. The worst wait is the same whether one payment has it or all do.

use crate::clock::{SECOND_US, Span};
use crate::waits::Timeline;
use serde::Serialize;

/// A payment that has to wait for an eviction waits at least this much longer than usual.
const DELAY_US: u64 = 250_000;
/// The usual wait is the median of this long before the incident.
const BEFORE_US: u64 = 10 * SECOND_US;
const COURSE_SLOTS: usize = 15;

/// The waits of the payments that were due during an incident.
#[derive(Serialize)]
pub struct Delays {
    /// The share that waited 250 ms longer than usual, among the payments that were due in the worst 100 ms.
    pub delayed_share: f64,
    /// The median, the 90th percentile and the worst, for each 100 ms of the first second and a half.
    pub course_ms: Vec<[u64; 3]>,
}

impl Delays {
    pub fn of(by_due_time: &Timeline, incident: Span) -> Delays {
        let first = by_due_time.slots(incident).take(COURSE_SLOTS);
        Delays {
            delayed_share: delayed_share(by_due_time, incident),
            course_ms: first.map(|waits| [0.5, 0.9, 1.0].map(|share| waits.quantile_us(share) / 1000)).collect(),
        }
    }
}

/// For the payments that were due in each second: the median wait and the worst, in ms, and [the share](Delays::delayed_share)
/// that were delayed.
pub fn by_second(by_due_time: &Timeline, load: Span) -> Vec<(u64, u64, f64)> {
    let describe = |from_us| {
        let second = Span { from_us, until_us: from_us + SECOND_US };
        let waits = by_due_time.during(second);
        (waits.quantile_us(0.5) / 1000, waits.worst_us() / 1000, delayed_share(by_due_time, second))
    };
    (load.from_us..load.until_us).step_by(SECOND_US as usize).map(describe).collect()
}

fn delayed_share(by_due_time: &Timeline, span: Span) -> f64 {
    let before = Span { from_us: span.from_us.saturating_sub(BEFORE_US), until_us: span.from_us };
    let delayed_us = by_due_time.during(before).quantile_us(0.5) + DELAY_US;
    let share = by_due_time.slots(span).map(|waits| waits.share_from(delayed_us)).fold(0.0, f64::max);
    (share * 1000.0).round() / 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_is_that_of_the_worst_slot_and_is_not_thinned_by_a_long_incident() {
        let mut timeline = Timeline::default();
        (0..200).for_each(|slot| timeline.at(slot * 100_000).record_many(150_000, 90));
        timeline.at(10 * SECOND_US).record_many(390_000, 30);
        timeline.at(11 * SECOND_US).record_many(600_000, 10);
        let delays = Delays::of(&timeline, Span { from_us: 10 * SECOND_US, until_us: 20 * SECOND_US });
        assert_eq!(delays.delayed_share, 0.1);
        assert_eq!([delays.course_ms[0], delays.course_ms[10]], [[150, 390, 390], [150, 150, 600]]);
    }
}
