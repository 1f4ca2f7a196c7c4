//! Loom's records. `check.py` reads the same fields, as JSON.

use serde::{Deserialize, Serialize};
use tarn::Context;

/// An input. `seq` counts from 1 for each key and side.
#[derive(Clone, Serialize, Deserialize)]
pub struct Thread {
    pub key: String,
    pub side: String,
    pub seq: u64,
    pub pad: String,
}

/// The state of one key's chain.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Chain {
    length: u64,
    sum: u64,
}

/// One place in a chain. Its `sum` depends on every choice that was made for the key before.
#[derive(Clone, Serialize, Deserialize)]
pub struct Knot {
    pub lane: String,
    pub n: u64,
    pub at_us: u64,
    pub draw: u64,
    pub sum: u64,
}

impl Chain {
    /// Folds `matter`, the clock and a random word into the chain.
    pub fn tie(&mut self, matter: u64, cx: &mut Context<String>) -> Knot {
        let (at_us, draw) = (cx.now_us(), cx.random());
        self.length += 1;
        self.sum = [matter, at_us, draw].into_iter().fold(self.sum.wrapping_mul(31), u64::wrapping_add);
        Knot { lane: cx.key(), n: self.length, at_us, draw, sum: self.sum }
    }
}

/// Words that make a row large, and that cannot be compressed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ballast(Vec<u64>);

impl Ballast {
    /// Replaces the words with those of `knot`. Panics unless they were those of the knot before.
    ///
    /// Each knot changes only one of the `stripes` equal parts.
    pub fn renew(&mut self, knot: &Knot, count: usize, stripes: u64) {
        let hash_of_lane = knot.lane.bytes().fold(0, |hash: u64, byte| hash.wrapping_mul(31) ^ u64::from(byte));
        let next = |word: &u64| Some((word ^ word >> 29).wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let words_at = |n: u64| {
            let seeds = (0..stripes).map(move |stripe| hash_of_lane ^ stripe ^ ((n + stripe) / stripes) << 48);
            seeds.flat_map(|seed| std::iter::successors(next(&seed), next).take(count / stripes as usize))
        };
        assert!(knot.n == 1 || words_at(knot.n - 1).eq(self.0.iter().copied()), "{} has the wrong ballast", knot.lane);
        self.0 = words_at(knot.n).collect();
    }
}

/// An input with the random word that its source drew, or a timer, in its key's order of arrival.
#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    pub knot: Knot,
    pub thread: Option<Thread>,
    pub stamp: u64,
}

/// A link after one side of the diamond.
#[derive(Clone, Serialize, Deserialize)]
pub struct Branch {
    pub knot: Knot,
    pub link: Knot,
    pub answer: Option<u64>,
    pub call: Option<String>,
}

/// Both branches of a link, joined again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cloth {
    pub knot: Knot,
    pub branches: [Branch; 2],
}
