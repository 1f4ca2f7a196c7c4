//! What is known of the records that one feature of a key has dropped.

use super::filling::Caution;

#[derive(Clone, Copy)]
pub(super) struct Trace {
    /// The times by which the earliest and the latest of them counted.
    pub first_us: u64,
    pub last_us: u64,
    /// No later record lacks them in a range that the feature had when it dropped them.
    pub lacking_until_us: u64,
}

impl Trace {
    pub fn of_bucket(middle_us: u64, longest_range_us: u64) -> Trace {
        Trace { first_us: middle_us, last_us: middle_us, lacking_until_us: middle_us.saturating_add(longest_range_us) }
    }

    pub fn and(self, other: Trace) -> Trace {
        Trace {
            first_us: self.first_us.min(other.first_us),
            last_us: self.last_us.max(other.last_us),
            lacking_until_us: self.lacking_until_us.max(other.lacking_until_us),
        }
    }

    /// Whether any of them may have been in the range that ends at `time_us`.
    pub fn meets(self, time_us: u64, range_us: u64, caution: Caution) -> bool {
        (self.first_us..=self.last_us.saturating_add(range_us)).contains(&time_us)
            && (caution != Caution::FormerRanges || time_us <= self.lacking_until_us)
    }
}
