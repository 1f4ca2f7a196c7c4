//! Every wait of the job and of the control, by partition.

use super::layout::Way;
use crate::clock::{Span, millis, now_us};
use crate::contract::{Payment, Verdict};
use crate::transport::Batch;
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Debug)]
pub struct Tally(Vec<Mutex<Partition>>);

#[derive(Debug, Default)]
struct Partition {
    /// For each batch of payments: when the last of them was due, and when Kafka acknowledged it.
    acknowledged: Vec<(u64, u64)>,
    /// For the job and for the control: when each payment was due, and when its verdict was seen.
    seen: [Vec<(u64, u64)>; 2],
}

/// Who has answered a payment.
#[derive(Clone, Copy)]
pub enum Party {
    Job,
    Control,
}

/// The worst waits of some payments.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Worst {
    job_ms: f64,
    job_after_ack_ms: f64,
    /// None if it copies none of their partitions.
    control_ms: Option<f64>,
    control_after_ack_ms: Option<f64>,
}

impl Tally {
    pub fn new(partitions: u32) -> Tally {
        Tally((0..partitions).map(|_| Mutex::default()).collect())
    }

    pub fn note_acknowledged(&self, partition: u32, payments: &Batch) {
        let due_us = payments.messages().filter_map(|it| Some(Payment::decode(it.value)?.sent_us)).max();
        self.0[partition as usize].lock().acknowledged.extend(due_us.map(|due_us| (due_us, now_us())));
    }

    pub fn note_seen(&self, party: Party, partition: u32, verdicts: &Batch) {
        let seen_us = now_us();
        let seen = verdicts.messages().filter_map(|it| Some((Verdict::decode(it.value)?.sent_us, seen_us)));
        self.0[partition as usize].lock().seen[party as usize].extend(seen);
    }

    /// Whether the control has answered a payment that was due after this time.
    pub fn has_control_passed(&self, partition: u32, time_us: u64) -> bool {
        self.0[partition as usize].lock().seen[Party::Control as usize]
            .last()
            .is_some_and(|(due_us, _)| *due_us > time_us)
    }

    /// Of the payments that were due during `span`.
    pub fn worst_waits(&self, span: Span, way_of: impl Fn(u32) -> Way) -> BTreeMap<Way, Worst> {
        let mut ways = BTreeMap::<Way, Worst>::new();
        for (index, partition) in (0..).zip(&self.0) {
            let (worst, partition) = (ways.entry(way_of(index)).or_default(), partition.lock());
            let raise = |worst: &mut f64, wait_us| *worst = worst.max(millis(wait_us));
            for (wait_us, after_ack_us) in partition.waits(Party::Job, span) {
                raise(&mut worst.job_ms, wait_us);
                raise(&mut worst.job_after_ack_ms, after_ack_us);
            }
            for (wait_us, after_ack_us) in partition.waits(Party::Control, span) {
                raise(worst.control_ms.get_or_insert(0.0), wait_us);
                raise(worst.control_after_ack_ms.get_or_insert(0.0), after_ack_us);
            }
        }
        ways
    }
}

impl Partition {
    /// From when each payment was due, and from its acknowledgement, which may come after its verdict.
    fn waits(&self, party: Party, span: Span) -> impl Iterator<Item = (u64, u64)> {
        self.seen[party as usize].iter().filter(move |(due_us, _)| span.contains(*due_us)).map(|&(due_us, seen_us)| {
            let batch = self.acknowledged.get(self.acknowledged.partition_point(|(last_us, _)| *last_us < due_us));
            (seen_us.saturating_sub(due_us), batch.map_or(0, |(_, at_us)| seen_us.saturating_sub(*at_us)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_counted_from_its_own_batchs_acknowledgement_too_and_only_within_the_span() {
        let partition = Partition {
            acknowledged: vec![(1000, 2000), (3000, 9000), (50_000, 51_000)],
            seen: [vec![(1000, 6000), (2000, 10_000), (50_000, 99_000)], Vec::new()],
        };
        let ways = Tally(vec![partition.into()]).worst_waits(Span { from_us: 0, until_us: 4000 }, Way::of);
        assert_eq!(ways[&Way::InputLed], Worst { job_ms: 8.0, job_after_ack_ms: 4.0, ..Worst::default() });
    }
}
