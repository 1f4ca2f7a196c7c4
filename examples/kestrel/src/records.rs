//! What travels through the job. A payment gathers facts at its card, its merchant and its terminal in turn.

use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Payment {
    pub id: u64,
    pub card: u64,
    pub merchant: u64,
    pub terminal: u64,
    pub amount: u64,
    pub sent_us: u64,
    pub memo: [u64; 6],
    /// When the job first saw it.
    pub t_in: u64,
}

/// A report against a merchant.
#[derive(Clone, Serialize, Deserialize)]
pub struct Flag {
    pub id: u64,
    pub merchant: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CardFacts {
    pub n: u64,
    pub evicted: u64,
    pub draw: u64,
    pub risk: u64,
    pub chain: u64,
}

/// A count, and a hash of all that it has counted.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tally {
    pub n: u64,
    pub chain: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct MerchantFacts {
    pub flags: Tally,
    pub payments: Tally,
    pub t_merchant: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TerminalFacts {
    pub n: u64,
    pub burst: u64,
    pub chain: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Score {
    pub jitter: u64,
    pub total: u64,
    pub points: u64,
    pub chain: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Decision {
    Approve = 0,
    Review = 1,
    Decline = 2,
}

pub type AtCard = (Payment, CardFacts);
pub type AtMerchant = (Payment, CardFacts, MerchantFacts);
pub type AtTerminal = (Payment, CardFacts, MerchantFacts, TerminalFacts);
pub type Verdict = (AtTerminal, Score, Decision);
