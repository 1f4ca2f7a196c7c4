//! What is kept of each verdict after its card has been followed.

use crate::contract::Verdict;
use serde::{Deserialize, Serialize};
use std::fmt;

/// One payment's way through its merchant and its terminal. Fields are the verdict's, unless they say otherwise.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Passage {
    pub id: u64,
    pub card: u64,
    pub merchant: u64,
    pub terminal: u64,
    pub draw: u64,
    pub jitter: u64,
    pub card_chain: u64,
    pub flag_chain: u64,
    pub merchant_chain: u64,
    pub terminal_chain: u64,
    pub t_merchant: u64,
    /// When the reader first saw the verdict.
    pub seen_us: u64,
    pub flag_n: u32,
    pub merchant_n: u32,
    pub terminal_n: u32,
    pub burst: u32,
}

impl Passage {
    pub fn new(verdict: &Verdict, seen_us: u64) -> Passage {
        // No run is long enough for a true count to saturate, so a false one stays false.
        let narrow = |count: u64| u32::try_from(count).unwrap_or(u32::MAX);
        Passage {
            id: verdict.id,
            card: verdict.card,
            merchant: verdict.merchant,
            terminal: verdict.terminal,
            draw: verdict.draw,
            jitter: verdict.jitter,
            card_chain: verdict.card_chain,
            flag_chain: verdict.flag_chain,
            merchant_chain: verdict.merchant_chain,
            terminal_chain: verdict.terminal_chain,
            t_merchant: verdict.t_merchant,
            seen_us,
            flag_n: narrow(verdict.flag_n),
            merchant_n: narrow(verdict.merchant_n),
            terminal_n: narrow(verdict.terminal_n),
            burst: narrow(verdict.burst),
        }
    }
}

impl fmt::Display for Passage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Passage { id, card, merchant_n, terminal_n, seen_us, .. } = self;
        write!(
            f,
            "payment {id:#x} (card {card:#x}, merchant_n {merchant_n}, terminal_n {terminal_n}, seen at {seen_us})"
        )
    }
}

/// Names the passage before another, if there is one.
pub struct Previous<'a>(pub Option<&'a Passage>);

impl fmt::Display for Previous<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(passage) => passage.fmt(f),
            None => write!(f, "the start"),
        }
    }
}
