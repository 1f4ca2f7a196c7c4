//! What the live job is told of one source's rows, so that it does not count them again.

use std::collections::VecDeque;
use tarn::backfill::wire::{Edge, Examined, KnownRow, Matching};

/// Each task of the live source keeps twelve bytes for each.
pub(crate) const KNOWN_ROWS_MAX: u64 = 1 << 22;
/// If not all rows can be known, and `--until` stands for the others.
const KNOWN_ROWS_WITH_UNTIL: u64 = 1 << 18;
const SECOND_US: u64 = 1_000_000;
/// What an export may have rounded times to. Each divides the one before it.
const UNITS_US: [u64; 8] = [86_400 * SECOND_US, 3600 * SECOND_US, 60 * SECOND_US, SECOND_US, 100_000, 10_000, 1000, 1];
/// Fewer times may all be whole minutes because someone has typed them.
const COARSE_PROOF_MIN: usize = 100;

pub(crate) struct Counted {
    edge: Edge,
    matching: Matching,
    /// The latest rows.
    known: VecDeque<Examined>,
    known_max: usize,
}

impl Counted {
    pub fn new(edge: Edge, matching: Matching, row_count: u64) -> Counted {
        let keeps_fewer = row_count > KNOWN_ROWS_MAX && edge.until_us > 0;
        let known_max = row_count.min(if keeps_fewer { KNOWN_ROWS_WITH_UNTIL } else { KNOWN_ROWS_MAX }) as usize;
        Counted { edge, matching, known: VecDeque::with_capacity(known_max), known_max }
    }

    /// Takes the rows in the order of their times.
    pub fn push(&mut self, row: Examined) {
        if self.known.len() == self.known_max {
            self.edge.known_from_us = self.known.pop_front().expect("there are rows").time_us.saturating_add(1);
        }
        self.edge.last_us = row.time_us;
        self.known.push_back(row);
    }

    pub fn boundary(&self) -> (Edge, Matching, Vec<KnownRow>) {
        let (mut edge, mut matching) = (self.edge.clone(), self.matching.clone());
        if !matching.is_for_requests() {
            let mut units = UNITS_US.into_iter().filter(|it| *it <= SECOND_US || self.known.len() >= COARSE_PROOF_MIN);
            let unit_us = units.find(|unit_us| self.known.iter().all(|row| row.time_us % unit_us == 0));
            matching.unit_us = unit_us.expect("the last divides all");
            // The record of a forgotten row may be later than that row by what was rounded off.
            edge.known_from_us = edge.known_from_us.checked_next_multiple_of(matching.unit_us).unwrap_or(u64::MAX);
        }
        // Under `--until`, or among requests, an id may come again in other rows.
        matching.ignores_time = matching.id_field.is_some() && {
            let mut hashes = Vec::from_iter(self.known.iter().map(|row| (row.likeness, row.identity)));
            hashes.sort_unstable();
            hashes.windows(2).all(|pair| pair[0].0 != pair[1].0 || pair[0] == pair[1])
        };
        let rows =
            matching.known_rows(edge.until_us, self.known.iter().map(|it| (it.time_us, it.identity, it.likeness)));
        (edge, matching, rows)
    }
}
