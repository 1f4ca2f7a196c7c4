//! Sums of hashes. Two are equal only if the same things went into them, but for a chance of one in 2^64.

use crate::check::cards::Subject;
use crate::check::findings::require;
use crate::check::{Case, Rule};
use crate::contract::{fold, mix, unfold};
use crate::history::fingerprint;
use crate::transport::Message;
use crate::workload::Input;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A collection, whatever its order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Sum {
    count: u64,
    hashes: u64,
}

impl Sum {
    fn add(&mut self, words: &[u64]) {
        self.absorb(Sum { count: 1, hashes: fold(0, words) });
    }

    fn absorb(&mut self, other: Sum) {
        *self = Sum { count: self.count.wrapping_add(other.count), hashes: self.hashes.wrapping_add(other.hashes) };
    }
}

/// Rule 1: the answers that inputs are owed, or those that were seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answers {
    verdicts: Sum,
    rejects: Sum,
}

impl Answers {
    /// Adds what `input` is owed.
    pub fn add_owed(&mut self, input: &Input) {
        match input {
            Input::Payment(payment) => self.add_verdict(payment.id),
            Input::Invalid(it) => self.add_reject(Message { key: it.key.as_deref(), value: &it.value }),
            Input::Flag(_) => {}
        }
    }

    /// Adds the verdict on a payment.
    pub fn add_verdict(&mut self, id: u64) {
        self.verdicts.add(&[id]);
    }

    /// Adds a message of `rejects`.
    pub fn add_reject(&mut self, message: Message<'_>) {
        self.rejects.add(&[fingerprint(message), message.key.is_some().into()]);
    }

    /// Adds all of `other`.
    pub fn absorb(&mut self, other: Answers) {
        self.verdicts.absorb(other.verdicts);
        self.rejects.absorb(other.rejects);
    }

    /// How many verdicts there are.
    pub fn verdicts(&self) -> u64 {
        self.verdicts.count
    }

    /// How many there are of both kinds.
    pub fn count(&self) -> u64 {
        self.verdicts.count + self.rejects.count
    }

    pub(super) fn check_against(&self, case: &Case<'_>, owed: &Answers) {
        for (name, seen, owed) in [("verdicts", self.verdicts, owed.verdicts), ("rejects", self.rejects, owed.rejects)]
        {
            let (seen_count, owed_count) = (seen.count, owed.count);
            require!(case, ExactlyOnce, seen == owed, "the {seen_count} {name} are not the {owed_count} that are owed");
        }
    }
}

/// Rules 3 and 4, for merchants and terminals.
///
/// A verdict shows the count and the chain that its payment left behind. Unfolding that chain gives the one that the
/// payment found. If each key has one closing payment, then every state that is left by any other payment is found by
/// exactly one, if and only if each key's verdicts form a single chain that counts from 1.
#[derive(Default, Serialize, Deserialize)]
pub struct Links {
    merchants: States,
    terminals: States,
}

impl Links {
    pub fn add(&mut self, case: &Case<'_>, subject: &Subject, is_closing: bool) {
        let v = &subject.verdict;
        let merchant_before = unfold(v.merchant_chain, &[v.id, v.card_chain, v.flag_chain, v.t_merchant]);
        let terminal_before = unfold(v.terminal_chain, &[v.id, v.merchant_chain, v.burst]);
        for (name, states, key, count, before, after) in [
            ("merchant", &mut self.merchants, v.merchant, v.merchant_n, merchant_before, v.merchant_chain),
            ("terminal", &mut self.terminals, v.terminal, v.terminal_n, terminal_before, v.terminal_chain),
        ] {
            match count {
                0 => case.findings.add(Rule::Counts, format_args!("{subject}: {name}_n is 0")),
                1 => {
                    require!(case, Chains, before == 0, "{subject}: {name}_chain starts from {before:#x}");
                }
                _ => states.found.add(key, count - 1, before),
            }
            if !is_closing {
                states.left.add(key, count, after);
            }
        }
    }

    pub fn absorb(&mut self, other: &Links) {
        for (states, more) in [(&mut self.merchants, &other.merchants), (&mut self.terminals, &other.terminals)] {
            states.left.absorb(&more.left);
            states.found.absorb(&more.found);
        }
    }

    pub fn check(&self, case: &Case<'_>) {
        for (name, States { left, found }) in [("merchant", &self.merchants), ("terminal", &self.terminals)] {
            require!(case, Counts, left.counts == found.counts, "some {name}'s count does not run 1, 2, 3, ...");
            require!(case, Chains, left.chains == found.chains, "some {name}_chain does not follow from the last");
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct States {
    left: StateSums,
    found: StateSums,
}

/// Counts are also summed without their chains, so that a failure names its rule.
#[derive(Default, Serialize, Deserialize)]
struct StateSums {
    counts: Sum,
    chains: Sum,
}

impl StateSums {
    fn add(&mut self, key: u64, count: u64, chain: u64) {
        self.counts.add(&[key, count]);
        self.chains.add(&[key, count, chain]);
    }

    fn absorb(&mut self, other: &StateSums) {
        self.counts.absorb(other.counts);
        self.chains.absorb(other.chains);
    }
}

/// Rule 8: one reading of some partitions of a stream, as each one's length and a hash of its messages in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transcript(FxHashMap<u32, (usize, u64)>);

impl Transcript {
    /// Adds a partition's next message, and gives its position.
    pub fn add(&mut self, partition: u32, message: Message<'_>) -> usize {
        let (length, hash) = self.0.entry(partition).or_default();
        (*length, *hash) = (*length + 1, mix(*hash, fingerprint(message)));
        *length - 1
    }

    /// The partitions in which the two differ.
    pub(super) fn differences(&self, other: &Transcript) -> BTreeSet<u32> {
        self.0.keys().chain(other.0.keys()).copied().filter(|it| self.0.get(it) != other.0.get(it)).collect()
    }
}
