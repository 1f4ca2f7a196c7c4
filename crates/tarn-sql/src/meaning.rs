//! What a column or a set of rows is made of, whatever it is called and however the query is laid out.

use std::fmt;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A hash of a definition, down to the tables' columns. State is fit only for a definition with the same meaning.
///
/// Plans and stored rows have these, so the words that go into one must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Meaning(pub u64);

impl Meaning {
    pub fn of(words: impl fmt::Display, parts: impl IntoIterator<Item = Meaning>) -> Meaning {
        let mix = |hash, part: Meaning| xxh3_64_with_seed(&part.0.to_le_bytes(), hash);
        Meaning(parts.into_iter().fold(xxh3_64(words.to_string().as_bytes()), mix))
    }

    /// Enough of it to tell apart things that the author has not named.
    pub fn short(self) -> String {
        format!("{:06x}", self.0 >> 40)
    }
}

impl fmt::Display for Meaning {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}
