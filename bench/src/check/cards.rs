//! The first pass: each verdict against its input, and against its card's verdicts before it.

use super::findings::require;
use super::inputs::Answered;
use super::passage::Passage;
use super::reread::{self, Place};
use super::{Case, Evidence, Rule};
use crate::clock::micros;
use crate::contract::{Hex, Payment, RISK_TIMED_OUT, Stream, Verdict, fold, mix, risk_answer};
use crate::history::Receipts;
use crate::transport::Message;
use crate::workload::Input;
use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::HashMap;
use std::fmt;

/// Passages join the shared list this many at a time.
const PASSAGES_HELD_MAX: usize = 4096;

#[derive(Default)]
pub struct Outcome {
    /// One for each payment that has a verdict.
    pub passages: Vec<Passage>,
    pub lookup_timeouts: u64,
}

pub fn check(case: &Case<'_>, evidence: &Evidence<'_>, answered: &Answered) -> Result<Outcome> {
    let seen = evidence.history.verdicts.iter().map(|sightings| sightings.fingerprints.len()).sum();
    let outcome = Mutex::new(Outcome { passages: Vec::with_capacity(seen), lookup_timeouts: 0 });
    let partitions = evidence.history.verdicts.par_iter().enumerate().map(|(partition, sightings)| {
        let mut pass = Pass {
            case,
            receipts: &evidence.history.receipts,
            answered,
            cards: HashMap::new(),
            outcome: Outcome::default(),
        };
        reread::partition(case, evidence, Stream::Verdicts, partition as u32, sightings, |place, message| {
            pass.judge(place, message);
            if pass.outcome.passages.len() == PASSAGES_HELD_MAX {
                outcome.lock().absorb(&mut pass.outcome);
            }
        })?;
        outcome.lock().absorb(&mut pass.outcome);
        Ok(pass.cards.into_keys().map(|card| (card, partition)).collect())
    });
    let mut homes = partitions.collect::<Result<Vec<Vec<_>>>>()?.concat();
    homes.par_sort_unstable();
    for &[(card, one), (next_card, other)] in homes.array_windows() {
        require!(case, CardOrder, card != next_card, "card {card:#x} has verdicts in partitions {one} and {other}");
    }
    Ok(outcome.into_inner())
}

impl Outcome {
    fn absorb(&mut self, other: &mut Outcome) {
        self.passages.append(&mut other.passages);
        self.lookup_timeouts += std::mem::take(&mut other.lookup_timeouts);
    }
}

/// The pass over one partition.
struct Pass<'a> {
    case: &'a Case<'a>,
    receipts: &'a Receipts,
    answered: &'a Answered,
    cards: HashMap<u64, Card>,
    outcome: Outcome,
}

/// A card, as its last verdict left it.
#[derive(Default)]
pub struct Card {
    last_number: Option<u64>,
    card_n: u64,
    total: u64,
    card_chain: u64,
    verdict_chain: u64,
    /// Only the slots that have been written, since most cards pay a few times at most.
    profile: Vec<u64>,
}

/// A verdict under judgement. It is shown at the head of each message.
pub struct Subject {
    pub place: Place,
    pub verdict: Verdict,
}

impl Subject {
    /// Decodes a message of `verdicts`.
    pub fn read(case: &Case<'_>, place: Place, message: Message<'_>) -> Option<Subject> {
        let Some(verdict) = Verdict::decode(message.value) else {
            case.findings.add(Rule::ExactlyOnce, format_args!("{place} is no verdict: {}", Hex(message.value)));
            return None;
        };
        let subject = Subject { place, verdict };
        let is_keyed_by_card = message.key == Some(&verdict.card.to_le_bytes());
        require!(case, ExactlyOnce, is_keyed_by_card, "{subject}: its key is {:?}, not its card", message.key);
        Some(subject)
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { card, card_n, id, .. } = self.verdict;
        write!(f, "card {card:#x}, card_n {card_n}, payment {id:#x}, {}", self.place)
    }
}

impl Pass<'_> {
    fn judge(&mut self, place: Place, message: Message<'_>) {
        let case = self.case;
        let Some(subject @ Subject { verdict, .. }) = Subject::read(case, place, message) else { return };
        let workload = case.workload;
        let number = workload.number_of(verdict.id);
        let sent = self.receipts.find(workload, number).map(|receipt| (workload.input(number), receipt));
        let Some((Input::Payment(payment), receipt)) = sent else {
            return case.findings.add(Rule::ExactlyOnce, format_args!("{subject}: no valid payment had this id"));
        };
        if !self.answered.insert(number) {
            return case.findings.add(Rule::ExactlyOnce, format_args!("{subject}: the payment has another verdict"));
        }
        self.cards.entry(payment.card).or_default().follow(case, &subject, &payment, receipt.handed_us);

        self.outcome.lookup_timeouts += u64::from(verdict.risk == RISK_TIMED_OUT);
        self.outcome.passages.push(Passage::new(&verdict, place.seen_us));
    }
}

impl Card {
    /// Checks all that needs no other card's verdicts. The engine cannot have known the payment before `handed_us`.
    pub fn follow(&mut self, case: &Case<'_>, subject: &Subject, payment: &Payment, handed_us: u64) {
        check_copied_fields(case, subject, payment);
        check_risk(case, subject);
        check_clocks(case, subject, handed_us);
        check_score(case, subject);
        self.check_order(case, subject, case.workload.number_of(payment.id));
        self.check_chains(case, subject, payment);
    }

    fn check_order(&mut self, case: &Case<'_>, subject: &Subject, number: u64) {
        if let Some(last) = self.last_number.replace(number) {
            let id = || case.workload.id_of(last);
            require!(case, CardOrder, last < number, "{subject}: it follows payment {:#x}, which was sent later", id());
        } else {
            self.card_n = case.workload.earlier_payments(subject.verdict.card);
        }
        let is_next = subject.verdict.card_n == self.card_n.wrapping_add(1);
        require!(case, CardOrder, is_next, "{subject}: the card's verdict before it has card_n {}", self.card_n);
        self.card_n = subject.verdict.card_n;
    }

    fn check_chains(&mut self, case: &Case<'_>, subject: &Subject, payment: &Payment) {
        let v = &subject.verdict;
        let slot = (v.card_n.wrapping_sub(1) % (case.parameters.profile_bytes / 8)) as usize;
        self.profile.extend((self.profile.len()..=slot).map(|slot| mix(v.card, slot as u64)));
        let evicted = std::mem::replace(&mut self.profile[slot], mix(v.id, v.amount));
        let card_chain = fold(self.card_chain, &[v.id, v.t_in, v.draw, v.risk, v.evicted]);
        let verdict_chain = fold(fold(self.verdict_chain, &[v.id, v.terminal_chain, v.jitter]), &payment.memo());
        recomputes(case, subject, "evicted", v.evicted, evicted);
        recomputes(case, subject, "card_chain", v.card_chain, card_chain);
        recomputes(case, subject, "total", v.total, self.total.wrapping_add(v.amount));
        recomputes(case, subject, "verdict_chain", v.verdict_chain, verdict_chain);
        (self.total, self.card_chain, self.verdict_chain) = (v.total, v.card_chain, v.verdict_chain);
    }
}

fn recomputes(case: &Case<'_>, subject: &Subject, field: &str, found: u64, expected: u64) {
    require!(case, Chains, found == expected, "{subject}: {field} is {found:#x}, but recomputes as {expected:#x}");
}

fn check_copied_fields(case: &Case<'_>, subject: &Subject, payment: &Payment) {
    let Verdict { card, merchant, terminal, amount, sent_us, .. } = subject.verdict;
    let claimed = Payment { card, merchant, terminal, amount, sent_us, ..*payment };
    require!(case, ExactlyOnce, claimed == *payment, "{subject}: it tells of {claimed:x?}, but {payment:x?} was sent");
}

fn check_risk(case: &Case<'_>, subject: &Subject) {
    let Verdict { id, draw, risk, .. } = subject.verdict;
    if draw % 1000 < case.parameters.sample_permille {
        let nonce = (risk >> 32) as u32;
        let is_possible = risk == RISK_TIMED_OUT || (nonce >= 1 && risk == risk_answer(id, nonce));
        require!(case, Risk, is_possible, "{subject}: it was sampled, and the service cannot answer {risk:#x}");
    } else {
        require!(case, Risk, risk == 0, "{subject}: draw {draw} is not sampled, but risk is {risk:#x}");
    }
}

fn check_clocks(case: &Case<'_>, subject: &Subject, handed_us: u64) {
    let Verdict { t_in, t_merchant, risk, .. } = subject.verdict;
    let stay = [handed_us, t_in, t_merchant, subject.place.seen_us];
    let is_within_stay = stay.array_windows().all(|&[earlier, later]| !case.is_out_of_order(earlier, later));
    require!(case, Realness, is_within_stay, "{subject}: handed over, t_in, t_merchant and seen are {stay:?}");
    if risk == RISK_TIMED_OUT {
        // The lookup lies between the two clock readings.
        let is_early = case.is_out_of_order(t_in.saturating_add(micros(case.parameters.lookup_timeout)), t_merchant);
        let waited_us = t_merchant.saturating_sub(t_in);
        require!(case, Realness, !is_early, "{subject}: its lookup timed out after at most {waited_us} µs");
    }
}

fn check_score(case: &Case<'_>, subject: &Subject) {
    let v = &subject.verdict;
    let score = (v.risk >> 32) % 400 + v.burst.min(20) * 10 + v.flag_n.min(10) * 20 + v.jitter % 200;
    let decision = match v.score {
        ..500 => 0,
        500..800 => 1,
        800.. => 2,
    };
    recomputes(case, subject, "score", v.score, score);
    recomputes(case, subject, "decision", v.decision, decision);
}
