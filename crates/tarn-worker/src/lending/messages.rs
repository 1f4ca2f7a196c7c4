//! What is said on a loan's connection. The borrower first names the files that it lacks, and the lender answers with the places,
//! in that list, of those that it has whole. Then come requests and replies.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tarn_state::Name;

/// A lender takes no read that asks for more than this in all. The reader's are smaller.
const READ_BYTES_MAX: u64 = 4 << 20;

pub(super) type Ranges = Vec<(Name, Range<u64>)>;
/// One for each range, unless the lender lacks it.
pub(super) type Answers = Vec<Option<Bytes>>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// Keep these bytes of a file, which the checkpoint store has as `object`.
    Fetch {
        piece: usize,
        file: Name,
        object: String,
        range: Range<u64>,
    },
    Read(Ranges),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Fetched(usize),
    Declined(usize),
    /// Reads are answered in order.
    Read(Answers),
}

pub(super) fn size_bytes(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

pub(super) fn is_within_limit(ranges: &Ranges) -> bool {
    ranges.iter().map(|(_, range)| size_bytes(range)).fold(0, u64::saturating_add) <= READ_BYTES_MAX
}

#[cfg(test)]
tarn_fuzz::golden!(Sent, golden_loans: Request, Reply);
