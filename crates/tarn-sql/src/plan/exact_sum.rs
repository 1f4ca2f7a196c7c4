//! A sum of doubles with no rounding error, by Shewchuk's method. So taking a large value out again leaves the small ones.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Doubles whose bits do not overlap, smallest first. There are seldom more than two, and never more than about forty.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExactSum(SmallVec<[f64; 2]>);

/// The rounded sum, and what the rounding has lost.
fn two_sum(one: f64, other: f64) -> (f64, f64) {
    let sum = one + other;
    let share = sum - one;
    (sum, (one - (sum - share)) + (other - share))
}

impl ExactSum {
    pub fn add(&mut self, mut number: f64) {
        self.0.retain(|part| {
            (number, *part) = two_sum(number, *part);
            *part != 0.0
        });
        self.0.extend((number != 0.0).then_some(number));
    }

    pub fn add_product(&mut self, one: f64, other: f64) {
        self.add(one.mul_add(other, -(one * other)));
        self.add(one * other);
    }

    pub fn merge(&mut self, other: &ExactSum) {
        other.parts().for_each(|part| self.add(part));
    }

    pub fn parts(&self) -> impl Iterator<Item = f64> {
        self.0.iter().copied()
    }

    /// The nearest double, however the sum is split into parts.
    pub fn value(&self) -> f64 {
        let (mut parts, mut sum, mut lost) = (self.0.iter().rev(), 0.0, 0.0);
        while lost == 0.0
            && let Some(part) = parts.next()
        {
            (sum, lost) = two_sum(sum, *part);
        }
        // What looked like a tie was none if the rest leans the same way.
        let beyond = sum + 2.0 * lost;
        let leans_on = parts.next().is_some_and(|rest| (*rest < 0.0) == (lost < 0.0));
        if leans_on && beyond - sum == 2.0 * lost { beyond } else { sum }
    }
}
