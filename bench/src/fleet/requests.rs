//! What the workers asked of Kafka, by their own counters.

use crate::clock::{SECOND_US, Span};
use crate::rig::Status;
use std::collections::{BTreeMap, HashMap};

const INTERVAL_US: u64 = SECOND_US / 2;

/// The sums of the workers' `kafka_*` counters over time. They include workers that have since left.
#[derive(Default)]
pub struct Requests {
    /// The highest reading, by worker, process and counter.
    highest: HashMap<(String, u32, String), u64>,
    sums: Vec<(u64, BTreeMap<String, u64>)>,
}

impl Requests {
    pub fn note(&mut self, now_us: u64, status: &Status) {
        let mut sums = match self.sums.last() {
            Some((at_us, _)) if now_us < at_us + INTERVAL_US => return,
            last => last.map(|(_, sums)| sums.clone()).unwrap_or_default(),
        };
        for worker in &status.workers {
            for (name, &count) in worker.counters.iter().filter(|(name, _)| name.starts_with("kafka_")) {
                // A coordinator that leads again shows old readings at first.
                let highest = self.highest.entry((worker.name.clone(), worker.pid, name.clone())).or_default();
                *sums.entry(name.clone()).or_default() += count.saturating_sub(*highest);
                *highest = count.max(*highest);
            }
        }
        self.sums.push((now_us, sums));
    }

    pub fn per_second(&self, span: Span) -> BTreeMap<String, u64> {
        let mut within = self.sums.iter().filter(|(at_us, _)| span.contains(*at_us));
        let (Some((from_us, first)), Some((until_us, last))) = (within.next(), within.next_back()) else {
            return BTreeMap::new();
        };
        let rate = |name, sum| (sum - first.get(name).unwrap_or(&0)) * SECOND_US / (until_us - from_us);
        last.iter().map(|(name, &sum)| (name.clone(), rate(name, sum))).collect()
    }
}
