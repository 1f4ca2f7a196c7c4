//! Rule 6, and rule 9's arrival order. Every checker works out all the flags from the workload.

use crate::check::cards::Subject;
use crate::check::findings::require;
use crate::check::{Case, Rule};
use crate::clock::Span;
use crate::contract::{Stream, Verdict, mix};
use crate::workload::{Input, Workload};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The flags that have fallen due, by merchant.
#[derive(Default)]
pub struct Flags {
    by_merchant: FxHashMap<u64, Vec<DueFlag>>,
    known_below: u64,
}

struct DueFlag {
    /// The merchant's `flag_chain` once it has this flag.
    chain: u64,
    due_us: u64,
}

impl Flags {
    /// Takes in the flags among the first `due_count` inputs.
    pub fn learn(&mut self, workload: &Workload, due_count: u64) {
        for number in (self.known_below..due_count).filter(|&number| workload.stream_of(number) == Stream::Flags) {
            if let Input::Flag(flag) = workload.input(number) {
                let flags = self.by_merchant.entry(flag.merchant).or_default();
                let chain = mix(flags.last().map_or(0, |last| last.chain), flag.id);
                flags.push(DueFlag { chain, due_us: workload.due_us(number) });
            }
        }
        self.known_below = self.known_below.max(due_count);
    }

    pub fn check(&self, case: &Case<'_>, subject: &Subject, is_closing: bool, stretches: &mut Stretches) {
        let Verdict { merchant, merchant_n, flag_n, flag_chain, t_merchant, sent_us, .. } = subject.verdict;
        let flags = self.by_merchant.get(&merchant).map_or(&[][..], Vec::as_slice);
        let Some((seen, missed)) = flags.split_at_checked(flag_n as usize) else {
            return case.findings.add(Rule::Flags, format_args!("{subject}: it saw {flag_n} of {} flags", flags.len()));
        };
        let (chain, due_us) = seen.last().map_or((0, 0), |last| (last.chain, last.due_us));
        require!(case, Flags, flag_chain == chain, "{subject}: its flag_chain is not that of its first {flag_n} flags");
        require!(case, Flags, !is_closing || missed.is_empty(), "{subject}: a closing payment missed a flag");
        let is_foreseen = case.is_out_of_order(due_us, t_merchant);
        require!(case, Realness, !is_foreseen, "{subject}: at {t_merchant}, it saw a flag not due until {due_us}");

        // A verdict that is seen before its merchant's first flag is due has missed none, and follows none that saw one.
        if !flags.is_empty() {
            let missed_due_us = missed.first().map_or(u64::MAX, |flag| flag.due_us);
            let head_start = Span { from_us: missed_due_us, until_us: sent_us };
            stretches.widen((merchant, flag_n), Stretch { first_n: merchant_n, last_n: merchant_n, head_start });
        }
    }
}

/// For each merchant and each `flag_n`, the payments that saw so many flags.
#[derive(Default, Serialize, Deserialize)]
pub struct Stretches(FxHashMap<(u64, u64), Stretch>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stretch {
    /// The least `merchant_n` among them.
    first_n: u64,
    /// The greatest.
    last_n: u64,
    /// From when the next flag was due until the last of them was.
    head_start: Span,
}

impl Stretches {
    fn widen(&mut self, key: (u64, u64), other: Stretch) {
        let Stretch { first_n, last_n, head_start } = self.0.entry(key).or_insert(other);
        (*first_n, *last_n) = (other.first_n.min(*first_n), other.last_n.max(*last_n));
        head_start.from_us = head_start.from_us.min(other.head_start.from_us);
        head_start.until_us = head_start.until_us.max(other.head_start.until_us);
    }

    pub fn absorb(&mut self, other: Stretches) {
        other.0.into_iter().for_each(|(key, stretch)| self.widen(key, stretch));
    }

    pub fn check(self, case: &Case<'_>) {
        let mut stretches: Vec<_> = self.0.into_iter().collect();
        stretches.sort_unstable_by_key(|&(key, _)| key);
        for &[((merchant, fewer), earlier), ((next_merchant, more), later)] in stretches.array_windows() {
            let is_in_order = merchant != next_merchant || earlier.last_n < later.first_n;
            require!(case, Flags, is_in_order, "merchant {merchant:#x}: flag_n falls from {more} to {fewer}");
        }
        for ((merchant, flag_n), Stretch { head_start, .. }) in stretches {
            require!(
                case,
                Realness,
                !case.is_overdue(head_start, case.tolerances.flag_slack),
                "merchant {merchant:#x}: a payment saw {flag_n} flags, though the next had a head start of {} µs",
                head_start.length_us()
            );
        }
    }
}
