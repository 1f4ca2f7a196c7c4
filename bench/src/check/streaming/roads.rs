//! Rule 3's second half: a card's payments keep their order where they share a road.

use crate::check::Case;
use crate::check::cards::Subject;
use crate::check::findings::require;
use crate::clock::SECOND_US;
use crate::contract::{Verdict, fold};
use rustc_hash::FxHashMap;

/// A road is remembered for this long at least. To overtake a payment, a later one must reach the merchant or terminal
/// first, so its own verdict is ready as soon as the earlier one's is, and comes right behind it.
const MEMORY_US: u64 = SECOND_US;

/// The last count that was seen on each road.
#[derive(Default)]
pub struct Roads {
    recent: FxHashMap<u64, u64>,
    older: FxHashMap<u64, u64>,
    recent_since_us: u64,
}

impl Roads {
    pub fn check(&mut self, case: &Case<'_>, subject: &Subject) {
        if subject.place.seen_us > self.recent_since_us + MEMORY_US {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
            self.recent_since_us = subject.place.seen_us;
        }
        let Verdict { card, card_n, merchant, merchant_n, terminal, terminal_n, .. } = subject.verdict;
        let roads =
            [("merchant", &[card, merchant][..], merchant_n), ("terminal", &[card, merchant, terminal], terminal_n)];
        for (name, keys, count) in roads {
            let road = fold(0, keys);
            let last = self.recent.insert(road, count).or_else(|| self.older.get(&road).copied()).unwrap_or(0);
            require!(case, Counts, last < count, "{subject}: at the {name}, it overtook a card_n below {card_n}");
        }
    }
}
