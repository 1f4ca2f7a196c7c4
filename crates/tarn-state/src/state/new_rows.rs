//! Where a new row is put, before its size is known.
//!
//! In most tasks all new rows turn out about equally large. Once that has been seen, they go straight into the log. Otherwise
//! they wait in scratch, and are copied when the step ends.

use crate::cache::{Area, Row};

/// The least room that a row has in scratch.
pub(super) const SCRATCH_ROOM_BYTES: usize = 64;
/// A step's new rows get no more than that once they have taken this much, since they may all stay empty.
const STEP_BYTES_MAX: usize = 2 << 20;
/// A wrong guess leaves a hole in the log, so it counts as much as several right ones.
const MISS_WEIGHT: u32 = 8;
const CONFIDENCE_MAX: u32 = 128;

#[derive(Default)]
pub(super) struct NewRows {
    /// Those of this step.
    pub rows: Vec<Row>,
    /// What recent ones have needed, and how consistently.
    room_bytes: usize,
    confidence: u32,
}

impl NewRows {
    /// Where the next one goes, and its room.
    #[inline]
    pub fn place(&self, may_be_stored: bool) -> (Area, usize) {
        if may_be_stored || (self.rows.len() + 64) * self.room_bytes > STEP_BYTES_MAX {
            (Area::Scratch, SCRATCH_ROOM_BYTES)
        } else if self.confidence > CONFIDENCE_MAX / 2 {
            (Area::Log, self.room_bytes)
        } else {
            (Area::Scratch, SCRATCH_ROOM_BYTES.max(self.room_bytes))
        }
    }

    /// One of them has turned out to need this much, or has stayed empty.
    #[inline]
    pub fn learn(&mut self, needed_bytes: Option<usize>) {
        if needed_bytes.is_some_and(|needed| (needed..=needed + needed / 16).contains(&self.room_bytes)) {
            self.confidence = CONFIDENCE_MAX.min(self.confidence + 1);
        } else if self.confidence >= MISS_WEIGHT {
            self.confidence -= MISS_WEIGHT;
        } else {
            (self.room_bytes, self.confidence) = (needed_bytes.unwrap_or(self.room_bytes), 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_go_straight_into_the_log_only_while_their_size_is_steady() {
        let mut new_rows = NewRows::default();
        let mut place_after = |sizes: &[Option<usize>]| {
            sizes.iter().cycle().take(200).for_each(|size| new_rows.learn(*size));
            new_rows.place(false)
        };
        assert!(place_after(&[Some(290), Some(300)]) == (Area::Log, 300));
        assert!(place_after(&[Some(300), None]).0 == Area::Scratch);
        assert!(place_after(&[Some(20)]) == (Area::Log, 20));
        assert!(place_after(&[Some(20), Some(300)]).0 == Area::Scratch);
        assert!(place_after(&[Some(1 << 20)]) == (Area::Scratch, SCRATCH_ROOM_BYTES));
    }
}
