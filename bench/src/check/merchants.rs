//! Each merchant's payments, in the order in which it counted them: its count, its chain and its flags.

use super::findings::require;
use super::inputs::{Flags, SentFlag};
use super::passage::{Passage, Previous};
use super::{Case, Rule};
use crate::clock::Span;
use crate::contract::{fold, mix};
use rayon::prelude::*;
use std::collections::HashMap;

pub fn check(case: &Case<'_>, passages: &mut [Passage], flags: &Flags) {
    passages.par_sort_unstable_by_key(|passage| (passage.merchant, passage.merchant_n));
    passages.par_chunk_by(|a, b| a.merchant == b.merchant).for_each(|passages| {
        check_counts_and_chain(case, passages);
        check_flags(case, passages, flags.get(&passages[0].merchant).map_or(&[], Vec::as_slice));
    });
}

fn check_counts_and_chain(case: &Case<'_>, passages: &[Passage]) {
    let (merchant, workload) = (passages[0].merchant, case.workload);
    let mut last_of_card = HashMap::new();
    let mut previous: Option<&Passage> = None;
    for passage in passages {
        let (count, chain) = previous.map_or((0, 0), |previous| (previous.merchant_n, previous.merchant_chain));
        let before = Previous(previous);
        let is_next = u64::from(passage.merchant_n) == u64::from(count) + 1;
        require!(case, Counts, is_next, "merchant {merchant:#x}: its count goes from {before} to {passage}");

        if let Some(last) = last_of_card.insert(passage.card, passage) {
            let is_in_order = workload.number_of(last.id) < workload.number_of(passage.id);
            require!(case, Counts, is_in_order, "merchant {merchant:#x}: {last} overtook {passage} of the same card");
        }

        let expected = fold(chain, &[passage.id, passage.card_chain, passage.flag_chain, passage.t_merchant]);
        let found = passage.merchant_chain;
        require!(
            case,
            Chains,
            found == expected,
            "merchant {merchant:#x}: merchant_chain of {passage} is {found:#x}, but from {before} it is {expected:#x}"
        );
        previous = Some(passage);
    }
}

fn check_flags(case: &Case<'_>, passages: &[Passage], flags: &[SentFlag]) {
    let (merchant, sent) = (passages[0].merchant, flags.len());
    let mut chains = vec![0];
    for flag in flags {
        chains.push(mix(chains[chains.len() - 1], flag.id));
    }
    for [before, passage] in passages.array_windows() {
        let (from, to) = (before.flag_n, passage.flag_n);
        require!(
            case,
            Flags,
            from <= to,
            "merchant {merchant:#x}: flag_n falls from {from} at {before} to {to} at {passage}"
        );
    }
    for passage in passages {
        let seen = passage.flag_n as usize;
        let Some(&chain) = chains.get(seen) else {
            case.findings
                .add(Rule::Flags, format_args!("merchant {merchant:#x}: {passage} saw {seen} of {sent} flags"));
            continue;
        };
        require!(
            case,
            Flags,
            passage.flag_chain == chain,
            "merchant {merchant:#x}: flag_chain of {passage} is {:#x}, but its first {seen} flags make {chain:#x}",
            passage.flag_chain
        );
        check_arrival_order(case, passage, flags[..seen].last(), flags.get(seen));
    }
}

/// A payment sees no flag that was sent after it reached the merchant, and misses none that came long before it.
fn check_arrival_order(case: &Case<'_>, passage: &Passage, last_seen: Option<&SentFlag>, missed: Option<&SentFlag>) {
    let (merchant, workload) = (passage.merchant, case.workload);
    if let Some(&SentFlag { id, receipt }) = last_seen {
        require!(
            case,
            Realness,
            !case.is_out_of_order(receipt.handed_us, passage.t_merchant),
            "merchant {merchant:#x}: at {}, {passage} saw flag {id:#x}, which was not sent until {}",
            passage.t_merchant,
            receipt.handed_us
        );
    }
    let Some(&SentFlag { id, receipt }) = missed else { return };
    let Some(acknowledged_us) = receipt.acknowledged_us else { return };
    let number = workload.number_of(passage.id);
    require!(
        case,
        Flags,
        !workload.is_closing(number),
        "merchant {merchant:#x}: closing {passage} missed flag {id:#x}"
    );
    let head_start = Span { from_us: acknowledged_us, until_us: workload.due_us(number) };
    require!(
        case,
        Realness,
        !case.is_overdue(head_start, case.tolerances.flag_slack),
        "merchant {merchant:#x}: {passage} missed flag {id:#x}, which had a head start of {} µs",
        head_start.length_us()
    );
}
