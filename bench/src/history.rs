//! All that is remembered of a run: when inputs were handed over, and what the reader first saw.
//!
//! It takes 8 bytes for each verdict, a fingerprint. The checker reads the output a second time, as rule 8 makes it do
//! anyway, and the fingerprints prove that what it judges is what the reader saw.

use crate::clock::Span;
use crate::contract::{Stream, partition_of};
use crate::transport::Message;
use crate::workload::Workload;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A finished run, as its clients know it.
pub struct History {
    /// What was due.
    pub workload: Workload,
    /// What became of it.
    pub receipts: Receipts,
    /// What was seen in each partition of `verdicts`.
    pub verdicts: Vec<Sightings>,
    /// What was seen in each partition of `rejects`.
    pub rejects: Vec<Sightings>,
    /// When a fault or an overload excused late timers and flags. They do not overlap.
    pub disturbances: Vec<Span>,
}

/// Spreads inputs over writers. A key always takes the same lane, and a lane sends in order of number with one request
/// at a time. So each key's input order is the order of numbers.
#[derive(Clone, Copy, Debug)]
pub struct Lanes {
    /// How many lanes carry payments. One more carries flags.
    pub for_payments: usize,
}

impl Lanes {
    /// How many there are.
    pub fn count(self) -> usize {
        self.for_payments + 1
    }

    /// The stream that `lane` writes to.
    pub fn stream(self, lane: usize) -> Stream {
        if lane < self.for_payments { Stream::Payments } else { Stream::Flags }
    }

    /// The lane that input `number` takes.
    pub fn of_input(self, workload: &Workload, number: u64) -> usize {
        match workload.stream_of(number) {
            Stream::Payments if self.for_payments == 1 => 0,
            Stream::Payments => self.of_card(workload.card_of(number)),
            _ => self.for_payments,
        }
    }

    /// If the lanes divide the partitions, each writes only its own few, and so makes few requests of a broker.
    fn of_card(self, card: u64) -> usize {
        partition_of(&card.to_le_bytes(), self.for_payments as u32) as usize
    }
}

/// One request of a lane, with the lane's inputs that no earlier request had, up to a number.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    /// The number after its last input's.
    pub below: u64,
    /// When it was first tried. The engine cannot have known its inputs before.
    pub handed_us: u64,
    /// When it was acknowledged, if it ever was.
    pub acknowledged_us: Option<u64>,
}

/// Every request of every lane.
pub struct Receipts {
    /// How inputs were spread.
    pub lanes: Lanes,
    /// Each lane's requests, in order.
    pub by_lane: Vec<Vec<Receipt>>,
}

impl Receipts {
    /// No input was sent from this number on.
    pub fn end(&self) -> u64 {
        self.by_lane.iter().filter_map(|receipts| Some(receipts.last()?.below)).max().unwrap_or(0)
    }

    /// The request that had input `number`, if it was sent.
    pub fn find(&self, workload: &Workload, number: u64) -> Option<Receipt> {
        if number >= self.end() {
            return None;
        }
        let receipts = &self.by_lane[self.lanes.of_input(workload, number)];
        receipts.get(receipts.partition_point(|receipt| receipt.below <= number)).copied()
    }
}

/// What the reader saw of one output partition.
#[derive(Clone, Debug, Default)]
pub struct Sightings {
    /// One for each message, in order.
    pub fingerprints: Vec<u64>,
    /// The groups in which they came.
    pub arrivals: Vec<Arrival>,
}

/// Messages of one partition that were seen at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The position after the last of them.
    pub end: usize,
    /// When they were seen.
    pub seen_us: u64,
    /// When the first of their payments was due.
    pub earliest_sent_us: u64,
}

impl Sightings {
    /// When the message at `position` was first seen, if it was.
    pub fn seen_us(&self, position: usize) -> Option<u64> {
        let arrival = self.arrivals.get(self.arrivals.partition_point(|arrival| arrival.end <= position))?;
        Some(arrival.seen_us)
    }

    /// Of the silences that ended within `span`, the longest time for which a verdict was owed and nothing came.
    pub fn gap_us(&self, span: Span) -> u64 {
        let (mut owed_since_us, mut longest_us) = (u64::MAX, 0);
        for (index, arrival) in self.arrivals.iter().enumerate().rev() {
            owed_since_us = owed_since_us.min(arrival.earliest_sent_us);
            let silent_since_us = index.checked_sub(1).map_or(0, |previous| self.arrivals[previous].seen_us);
            if span.contains(arrival.seen_us) {
                longest_us = longest_us.max(arrival.seen_us.saturating_sub(silent_since_us.max(owed_since_us)));
            }
        }
        longest_us
    }
}

/// A hash of a message's key and value.
pub fn fingerprint(message: Message<'_>) -> u64 {
    xxh3_64_with_seed(message.value, message.key.map_or(0, xxh3_64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_counts_only_the_silence_in_which_a_verdict_was_owed() {
        let gap_us = |arrivals: &[(u64, u64)]| {
            let arrivals =
                arrivals.iter().map(|&(earliest_sent_us, seen_us)| Arrival { end: 0, seen_us, earliest_sent_us });
            Sightings { fingerprints: vec![], arrivals: arrivals.collect() }.gap_us(Span { from_us: 0, until_us: 9999 })
        };
        assert_eq!(gap_us(&[(100, 110), (900, 920)]), 20, "idle from 110 to 900");
        assert_eq!(gap_us(&[(100, 110), (105, 920)]), 810, "owed all along");
        assert_eq!(gap_us(&[(100, 110), (900, 920), (300, 930)]), 620, "owed a verdict that was overtaken");
    }
}
