//! Whether a broker's trouble stays local: the waits of payments whose input and output have no replica on it.

use super::plan::Plan;
use crate::clock::{Span, millis};
use crate::contract::Stream;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SLOT_US: u64 = 100_000;

/// Some verdicts.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tally {
    count: u64,
    worst_us: u64,
}

impl Tally {
    pub fn record(&mut self, wait_us: u64) {
        self.absorb(Tally { count: 1, worst_us: wait_us });
    }

    fn absorb(&mut self, other: Tally) {
        (self.count, self.worst_us) = (self.count + other.count, self.worst_us.max(other.worst_us));
    }
}

/// The payments that do not touch one broker.
#[derive(Serialize)]
pub struct Untouched {
    pub verdicts: u64,
    /// None if there were no such payments, as with three brokers.
    pub worst_wait_ms: Option<f64>,
}

/// For each broker and each 100 ms, the verdicts that were seen then and do not touch it.
#[derive(Default)]
pub struct Apart {
    brokers: usize,
    /// By partition, the ids of the brokers with a replica. A card has the same partition in `payments` and `verdicts`.
    touched: Vec<Vec<i32>>,
    slots: BTreeMap<u64, Vec<Tally>>,
}

impl Apart {
    pub fn new(plan: &Plan) -> Result<Apart> {
        let replicas = |stream: Stream| plan.topics().replicas(stream.name(), plan.partitions_of(stream));
        let both = replicas(Stream::Payments)?.into_iter().zip(replicas(Stream::Verdicts)?);
        let touched = both.map(|(input, output)| [input, output].concat()).collect();
        Ok(Apart { brokers: plan.kafka.len(), touched, slots: BTreeMap::new() })
    }

    pub fn record(&mut self, seen_us: u64, partition: u32, tally: Tally) {
        let Some(touched) = self.touched.get(partition as usize) else { return };
        let slot = self.slots.entry(seen_us / SLOT_US).or_insert_with(|| vec![Tally::default(); self.brokers]);
        (1..).zip(slot).filter(|(broker, _)| !touched.contains(broker)).for_each(|(_, sum)| sum.absorb(tally));
    }

    /// In the order of the plan's brokers.
    pub fn during(&self, span: Span) -> Vec<Untouched> {
        let mut sums = vec![Tally::default(); self.brokers];
        for (_, slot) in self.slots.range(span.from_us / SLOT_US..).take_while(|(at, _)| *at * SLOT_US < span.until_us)
        {
            sums.iter_mut().zip(slot).for_each(|(sum, tally)| sum.absorb(*tally));
        }
        let untouched = |sum: Tally| Untouched {
            verdicts: sum.count,
            worst_wait_ms: (sum.count > 0).then(|| millis(sum.worst_us)),
        };
        sums.into_iter().map(untouched).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_only_for_brokers_without_a_replica() {
        let mut apart = Apart { brokers: 3, touched: vec![vec![1, 2], vec![1, 3]], ..Apart::default() };
        apart.record(0, 0, Tally { count: 5, worst_us: 9_000_000 });
        apart.record(0, 1, Tally { count: 7, worst_us: 20_000 });
        apart.record(SLOT_US, 1, Tally { count: 1, worst_us: 50_000 });
        let first = apart.during(Span { from_us: 0, until_us: SLOT_US });
        let figures: Vec<_> = first.iter().map(|it| (it.verdicts, it.worst_wait_ms)).collect();
        assert_eq!(figures, [(0, None), (7, Some(20.0)), (5, Some(9000.0))]);
    }
}
