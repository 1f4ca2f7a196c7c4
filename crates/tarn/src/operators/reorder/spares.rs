//! The memory of records and lines that have just stopped waiting, for the next that must wait.
//!
//! The allocator would give a block that has long left the processor's cache.

use super::line::Encoded;
use crate::step::lineage::Lineage;
use std::collections::VecDeque;

type Waiting = VecDeque<(u64, Lineage, Encoded)>;

/// Of each kind.
const SPARES_MAX: usize = 256;
const RECORD_BYTES_MAX: usize = 1 << 10;
const LINE_RECORDS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Spares {
    records: Vec<Encoded>,
    lines: Vec<Waiting>,
}

impl Spares {
    #[inline]
    pub fn record_of(&mut self, bytes: &[u8]) -> Encoded {
        let Some(mut record) = self.records.pop().filter(|it| it.len() == bytes.len()) else { return bytes.into() };
        record.copy_from_slice(bytes);
        record
    }

    #[inline]
    pub fn keep_record(&mut self, record: Encoded) {
        if self.records.len() < SPARES_MAX && record.len() <= RECORD_BYTES_MAX {
            self.records.push(record);
        }
    }

    /// For a line that a record is about to join.
    #[inline]
    pub fn give_room(&mut self, line: &mut Waiting) {
        if line.capacity() == 0 {
            *line = self.lines.pop().unwrap_or_default();
        }
    }

    /// It must be empty.
    #[inline]
    pub fn keep_line(&mut self, line: Waiting) {
        if self.lines.len() < SPARES_MAX && (1..=LINE_RECORDS_MAX).contains(&line.capacity()) {
            self.lines.push(line);
        }
    }
}
