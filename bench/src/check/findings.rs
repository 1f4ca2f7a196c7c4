//! Violations, by rule.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

/// A broken run can break a rule millions of times. Only this many are spelled out.
const EXAMPLES_MAX: usize = 5;

/// The rules of a correct run, with the numbers that the workload gives them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// Every acknowledged input has its effect exactly once, any other at most once, and nothing else appears.
    ExactlyOnce = 1,
    /// Each card's verdicts appear in input order, counted from 1.
    CardOrder = 2,
    /// Each merchant and terminal counts from 1, and agrees with each card's order where the road is shared.
    Counts = 3,
    /// Every chain and every derived field recomputes.
    Chains = 4,
    /// `risk` is 0 exactly when not sampled, and otherwise 1 or an answer of the service.
    Risk = 5,
    /// Payments see a growing prefix of their merchant's flags, and closing payments see them all.
    Flags = 6,
    /// `burst` is 1 or one more than before, and 1 for closing payments.
    Bursts = 7,
    /// Reading the output again gives what the reader first saw.
    Reread = 8,
    /// Clocks, random words, timeouts, timers and arrival order are real.
    Realness = 9,
}

/// The violations found so far. Many threads may add to it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Findings(Mutex<BTreeMap<Rule, Tally>>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Tally {
    count: u64,
    examples: Vec<String>,
}

impl Findings {
    /// Notes a violation of `rule`.
    #[cold]
    pub(super) fn add(&self, rule: Rule, message: fmt::Arguments<'_>) {
        let mut tallies = self.0.lock();
        let tally = tallies.entry(rule).or_default();
        tally.count += 1;
        if tally.examples.len() < EXAMPLES_MAX {
            tally.examples.push(message.to_string());
        }
    }

    /// Adds those that another checker found.
    pub(super) fn absorb(&self, other: Findings) {
        let mut tallies = self.0.lock();
        for (rule, Tally { count, examples }) in other.0.into_inner() {
            let tally = tallies.entry(rule).or_default();
            tally.count += count;
            tally.examples.extend(examples);
            tally.examples.truncate(EXAMPLES_MAX);
        }
    }

    /// How many violations there are.
    pub fn count(&self) -> u64 {
        self.0.lock().values().map(|tally| tally.count).sum()
    }

    /// The rules that were broken, in order.
    pub fn broken_rules(&self) -> Vec<Rule> {
        self.0.lock().keys().copied().collect()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (&rule, tally) in &*self.0.lock() {
            writeln!(f, "rule {} ({rule:?}), violations: {}", rule as u8, tally.count)?;
            tally.examples.iter().try_for_each(|example| writeln!(f, "  - {example}"))?;
        }
        Ok(())
    }
}

/// Notes a violation of a rule unless the condition holds.
macro_rules! require {
    ($case:expr, $rule:ident, $condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            $case.findings.add($crate::check::Rule::$rule, format_args!($($message)+));
        }
    };
}
pub(super) use require;
