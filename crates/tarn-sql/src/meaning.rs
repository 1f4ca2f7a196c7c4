//! What a column or a set of rows is made of, whatever it is called and however the query is laid out.

use std::fmt;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A hash of a definition, down to the tables' columns. State is fit only for a definition with the same meaning.
///
/// Plans and stored rows have these, so the words that go into one must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Meaning {
    /// All that is printed.
    pub stored: u64,
    /// The same, unless a cast to milliseconds is in it. Released jobs have stored state under the meaning of the exact cast.
    exact: u64,
}

impl Meaning {
    pub fn of(words: impl fmt::Display, parts: impl IntoIterator<Item = Meaning>) -> Meaning {
        let (mix, hash) =
            (|hash, part: u64| xxh3_64_with_seed(&part.to_le_bytes(), hash), xxh3_64(words.to_string().as_bytes()));
        parts.into_iter().fold(Meaning { stored: hash, exact: hash }, |own, part| Meaning {
            stored: mix(own.stored, part.stored),
            exact: mix(own.exact, part.exact),
        })
    }

    /// That of a time once it is rounded to milliseconds.
    pub fn rounded(self) -> Meaning {
        Meaning { exact: Meaning::of("rounded", [self]).exact, ..self }
    }

    /// What an id is made of, where it must differ from those of `others`. That is itself, unless one differs only by rounding.
    pub fn among(self, others: impl IntoIterator<Item = Meaning>) -> Meaning {
        let has_twin = others.into_iter().any(|it| it.stored == self.stored && it != self);
        if has_twin { Meaning { stored: self.exact, ..self } } else { self }
    }

    /// Enough of it to tell apart things that the author has not named.
    pub fn short(self) -> String {
        format!("{:06x}", self.stored >> 40)
    }
}

impl fmt::Display for Meaning {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.stored)
    }
}
