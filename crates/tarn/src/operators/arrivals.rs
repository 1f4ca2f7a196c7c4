//! Judges an event time by when its message came. To read it later must not make it more credible.
//!
//! A message that has waited shows when it came only by its timestamp, and some producers pass on a far older one. Of a time and
//! a timestamp that contradict each other, the wrong one is that which the rest of the partition contradicts too.

use super::time_unit::is_early;
use std::collections::BTreeMap;
use tarn_plan::program::Fetched;

pub(crate) struct Arrivals {
    /// How far an event time may be ahead of its arrival, and still count.
    ahead_max_us: u64,
    /// For each partition, how many more of its timestamps have agreed with their times than have not.
    pub agreement: BTreeMap<u32, i64>,
}

/// What is known of when a message came, beside its timestamp.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    /// See [`StepInput::came_after_us`](tarn_plan::program::StepInput::came_after_us).
    pub after_us: Option<u64>,
    /// The watermark of its partition before it. It came no earlier than the message that gave that.
    pub watermark_us: u64,
    pub clock_us: u64,
}

impl Arrivals {
    pub fn new(ahead_max_us: u64) -> Arrivals {
        Arrivals { ahead_max_us, agreement: BTreeMap::new() }
    }

    /// What a record adds to its partition's agreement. One that is ahead of the clock says nothing of timestamps.
    #[inline]
    pub fn vote(&self, fetched: &Fetched<'_>, event_us: u64, clock_us: u64) -> i64 {
        match written_us(fetched) {
            Some(written_us) if !self.is_ahead(event_us, clock_us) => {
                1 - 2 * i64::from(self.is_ahead(event_us, written_us))
            }
            _ => 0,
        }
    }

    /// When a record came, if its time was from the future then. Its partition has this `agreement`.
    #[inline]
    pub fn came_too_soon_us(
        &self,
        fetched: &Fetched<'_>,
        event_us: u64,
        bounds: Bounds,
        agreement: i64,
    ) -> Option<u64> {
        let Bounds { after_us, watermark_us, clock_us } = bounds;
        let came_us = match (after_us, written_us(fetched)) {
            (Some(after_us), Some(written_us)) if agreement >= 0 => {
                written_us.max(after_us).max(watermark_us).min(clock_us)
            }
            _ => clock_us,
        };
        self.is_ahead(event_us, came_us).then_some(came_us)
    }

    #[inline]
    fn is_ahead(&self, event_us: u64, of_us: u64) -> bool {
        event_us > of_us.saturating_add(self.ahead_max_us)
    }
}

#[inline]
fn written_us(fetched: &Fetched<'_>) -> Option<u64> {
    fetched.message.timestamp_ms.map(|it| it.saturating_mul(1000)).filter(|it| !is_early(*it))
}
