//! Keeps a worker within its budget by what the kernel says that it has, and not by its own accounts.
//!
//! Those miss whatever the allocator and RocksDB keep, and what the job's own code does. Rows are the one thing that can
//! always go to disk, so they make room for all of that.

/// What is kept free, since a checkpoint takes memory faster than rows can be evicted.
const MARGIN_DIVISOR: u64 = 6;
/// The program and its buffers would leave next to nothing of a smaller budget, so one is held only to this.
const BUDGET_BYTES_MIN: u64 = 256 << 20;
/// Rows have no more than about this fraction of the budget to give.
const WANTED_DIVISOR: u64 = 4;
/// Each review gives back this fraction of the budget. It is little, so that the next checkpoint still finds room.
const RETURNED_DIVISOR: u64 = 4096;

pub(crate) struct Headroom {
    budget_bytes: u64,
    wanted_bytes: u64,
}

impl Headroom {
    pub fn new(budget_bytes: u64) -> Headroom {
        Headroom { budget_bytes: budget_bytes.max(BUDGET_BYTES_MIN), wanted_bytes: 0 }
    }

    /// Whether the rows have failed to make room.
    pub fn is_overdrawn(&self, resident_bytes: u64) -> bool {
        resident_bytes > self.budget_bytes
    }

    /// How much of their share rows should give up. Call it a few times a second.
    pub fn review(&mut self, resident_bytes: u64) -> usize {
        let Headroom { budget_bytes, wanted_bytes } = *self;
        self.wanted_bytes = match resident_bytes.checked_sub(budget_bytes - budget_bytes / MARGIN_DIVISOR) {
            // Only half, since what was asked for last time may not have been freed yet.
            Some(excess_bytes) => (wanted_bytes + excess_bytes / 2).min(budget_bytes / WANTED_DIVISOR),
            None => wanted_bytes.saturating_sub(budget_bytes / RETURNED_DIVISOR),
        };
        self.wanted_bytes as usize
    }
}

/// This process's resident memory, if the kernel will say.
pub(crate) fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The resident memory after some reviews, if rows give up all that they are asked to.
    fn settle(headroom: &mut Headroom, unchecked_bytes: u64, reviews: usize) -> u64 {
        (0..reviews).fold(unchecked_bytes, |resident_bytes, _| unchecked_bytes - headroom.review(resident_bytes) as u64)
    }

    #[test]
    fn rows_give_way_to_memory_that_nobody_counts_and_slowly_get_it_back() {
        let mut headroom = Headroom::new(1024 * MIB);
        assert_eq!(settle(&mut headroom, 800 * MIB, 10), 800 * MIB);
        assert!(settle(&mut headroom, 1100 * MIB, 10) < 860 * MIB);
        assert!(settle(&mut headroom, 800 * MIB, 120) < 600 * MIB);
        assert_eq!(settle(&mut headroom, 800 * MIB, 1200), 800 * MIB);
    }

    #[test]
    fn a_budget_that_the_program_alone_would_fill_keeps_its_rows() {
        assert_eq!(Headroom::new(16 * MIB).review(60 * MIB), 0);
    }
}
