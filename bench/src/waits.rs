//! The waits of a run, filed by when each ended or began, so that any stretch can be summed up afterwards.

use crate::clock::Span;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SLOT_US: u64 = 100_000;

/// Every wait of a run, in slots of 100 ms.
#[derive(Default)]
pub struct Timeline {
    slots: BTreeMap<u64, Waits>,
}

/// How many waits of one length a slot has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Count {
    /// When the slot begins.
    pub at_us: u64,
    /// The length.
    pub wait_us: u64,
    /// How many have it.
    pub count: u32,
}

impl Timeline {
    /// The waits that are filed at `at_us`.
    pub fn at(&mut self, at_us: u64) -> &mut Waits {
        self.slots.entry(at_us / SLOT_US).or_default()
    }

    /// Recording these gives the same timeline again.
    pub fn counts(&self) -> Vec<Count> {
        let of_slot = |(slot, waits): (&u64, &Waits)| {
            let at_us = slot * SLOT_US;
            waits.counts().into_iter().map(move |(wait_us, count)| Count { at_us, wait_us, count })
        };
        self.slots.iter().flat_map(of_slot).collect()
    }

    /// Each slot that `span` touches and that has waits.
    pub fn slots(&self, span: Span) -> impl Iterator<Item = &Waits> {
        let slots = self.slots.range(span.from_us / SLOT_US..);
        slots.take_while(move |&(slot, _)| slot * SLOT_US < span.until_us).map(|(_, waits)| waits)
    }

    /// The waits in every slot that `span` touches.
    pub fn during(&self, span: Span) -> Waits {
        let mut sum = Waits::default();
        for waits in self.slots(span) {
            sum.histogram.add(&waits.histogram).expect("the histogram grows as needed");
            sum.worst_us = sum.worst_us.max(waits.worst_us);
        }
        sum
    }
}

/// Some waits. The worst is exact, and quantiles are rounded up by less than 1%.
pub struct Waits {
    histogram: Histogram<u32>,
    worst_us: u64,
}

impl Default for Waits {
    fn default() -> Waits {
        Waits { histogram: Histogram::new(2).expect("two digits are allowed"), worst_us: 0 }
    }
}

impl Waits {
    /// Adds one.
    pub fn record(&mut self, wait_us: u64) {
        self.record_many(wait_us, 1);
    }

    /// Adds `count` of one length.
    pub fn record_many(&mut self, wait_us: u64, count: u32) {
        self.histogram.record_n(wait_us, count).expect("the histogram grows as needed");
        self.worst_us = self.worst_us.max(wait_us);
    }

    /// Each length and how many have it. Recording these gives the same waits again.
    pub fn counts(&self) -> Vec<(u64, u32)> {
        let buckets = self.histogram.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to().min(self.worst_us), bucket.count_at_value())).collect()
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.histogram.len()
    }

    /// The longest.
    pub fn worst_us(&self) -> u64 {
        self.worst_us
    }

    /// The share of them that are as long as `wait_us` or longer.
    pub fn share_from(&self, wait_us: u64) -> f64 {
        let long = self.counts().into_iter().filter(|&(length_us, _)| length_us >= wait_us);
        long.fold(0.0, |sum, (_, count)| sum + f64::from(count)) / self.count().max(1) as f64
    }

    /// The wait that this share of them does not exceed.
    pub fn quantile_us(&self, share: f64) -> u64 {
        self.histogram.value_at_quantile(share).min(self.worst_us)
    }
}
