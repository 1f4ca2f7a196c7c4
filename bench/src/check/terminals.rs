//! Each terminal's payments, in the order in which it counted them: its count, its chain, its bursts and their timers.

use super::Case;
use super::findings::require;
use super::passage::{Passage, Previous};
use crate::clock::{SECOND_US, Span};
use crate::contract::fold;
use rayon::prelude::*;
use std::collections::HashMap;

pub fn check(case: &Case<'_>, passages: &mut [Passage]) {
    passages.par_sort_unstable_by_key(|passage| (passage.terminal, passage.terminal_n));
    passages.par_chunk_by(|a, b| a.terminal == b.terminal).for_each(|passages| {
        check_counts_and_chain(case, passages);
        check_bursts(case, passages);
        check_timers(case, passages);
    });
}

fn check_counts_and_chain(case: &Case<'_>, passages: &[Passage]) {
    let (terminal, workload) = (passages[0].terminal, case.workload);
    let mut last_on_road = HashMap::new();
    let mut previous: Option<&Passage> = None;
    for passage in passages {
        let (count, chain) = previous.map_or((0, 0), |previous| (previous.terminal_n, previous.terminal_chain));
        let before = Previous(previous);
        let is_next = u64::from(passage.terminal_n) == u64::from(count) + 1;
        require!(case, Counts, is_next, "terminal {terminal:#x}: its count goes from {before} to {passage}");

        if let Some(last) = last_on_road.insert((passage.card, passage.merchant), passage) {
            let is_in_order = workload.number_of(last.id) < workload.number_of(passage.id);
            require!(case, Counts, is_in_order, "terminal {terminal:#x}: {last} overtook {passage} on the same road");
        }

        let expected = fold(chain, &[passage.id, passage.merchant_chain, passage.burst.into()]);
        let found = passage.terminal_chain;
        require!(
            case,
            Chains,
            found == expected,
            "terminal {terminal:#x}: terminal_chain of {passage} is {found:#x}, but from {before} it is {expected:#x}"
        );
        previous = Some(passage);
    }
}

fn check_bursts(case: &Case<'_>, passages: &[Passage]) {
    let (terminal, workload) = (passages[0].terminal, case.workload);
    let mut before = 0;
    for passage in passages {
        let burst = u64::from(passage.burst);
        if burst != 1 {
            require!(
                case,
                Bursts,
                burst == before + 1,
                "terminal {terminal:#x}: burst goes from {before} to {burst} at {passage}"
            );
            let is_closing = workload.is_closing(workload.number_of(passage.id));
            require!(case, Bursts, !is_closing, "terminal {terminal:#x}: closing {passage} has burst {burst}");
        }
        before = burst;
    }
}

/// The terminal reads no clock, so a timer is blamed only if it is early or late whenever, within what is known, the
/// payments around it passed.
fn check_timers(case: &Case<'_>, passages: &[Passage]) {
    let terminal = passages[0].terminal;
    let mut opener: Option<(&Passage, Span)> = None;
    for (passage, passed) in passages.iter().zip(passing_times(passages)) {
        if let Some((first, opened)) = opener {
            if passage.burst == 1 {
                let is_early = case.is_out_of_order(opened.from_us.saturating_add(SECOND_US), passed.until_us);
                let most_us = passed.until_us.saturating_sub(opened.from_us);
                require!(
                    case,
                    Realness,
                    !is_early,
                    "terminal {terminal:#x}: the timer set by {first} fired within {most_us} µs, before {passage}"
                );
            } else {
                let lateness = Span { from_us: opened.until_us + SECOND_US, until_us: passed.from_us };
                require!(
                    case,
                    Realness,
                    !case.is_overdue(lateness, case.tolerances.timer_slack),
                    "terminal {terminal:#x}: the timer set by {first} was {} µs late and had not fired by {passage}",
                    lateness.length_us()
                );
            }
        }
        if passage.burst == 1 {
            opener = Some((passage, passed));
        }
    }
}

/// Each payment passed the terminal after it and all before it had left their merchants, and before its verdict or any
/// later one was seen.
fn passing_times(passages: &[Passage]) -> Vec<Span> {
    let mut spans: Vec<_> = passages.iter().map(|it| Span { from_us: it.t_merchant, until_us: it.seen_us }).collect();
    for later in 1..spans.len() {
        spans[later].from_us = spans[later].from_us.max(spans[later - 1].from_us);
    }
    for later in (1..spans.len()).rev() {
        spans[later - 1].until_us = spans[later - 1].until_us.min(spans[later].until_us);
    }
    spans
}
