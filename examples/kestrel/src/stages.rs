//! What each stage does, in order. `decode` is the format in `words`, and `reorder` is Tarn's own.

use crate::hash::{fold, mix};
use crate::records::*;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::{Context, Either, Outcome, StateContext, TimerContext, Unkeyed};

const BURST_LENGTH: Duration = Duration::from_secs(1);

pub fn stamp(payment: Payment, cx: &mut Context<Unkeyed>) -> Payment {
    Payment { t_in: cx.now_us(), ..payment }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Card {
    n: u64,
    profile: Vec<u64>,
}

/// Counts the payment, and puts it in the card's profile in place of the oldest.
pub fn velocity(payment: Payment, card: &mut Card, profile_words: u64) -> AtCard {
    if card.profile.is_empty() {
        card.profile.extend((0..profile_words).map(|index| mix(payment.card, index)));
    }
    let oldest = card.n as usize % card.profile.len();
    let evicted = std::mem::replace(&mut card.profile[oldest], mix(payment.id, payment.amount));
    card.n += 1;
    (payment, CardFacts { n: card.n, evicted, ..CardFacts::default() })
}

pub fn sample((payment, card): AtCard, cx: &mut Context<u64>) -> AtCard {
    (payment, CardFacts { draw: cx.random(), ..card })
}

pub fn ask_risk((payment, card): &AtCard, sample_permille: u64) -> Option<u64> {
    (card.draw % 1000 < sample_permille).then_some(payment.id)
}

pub fn note_risk((payment, card): AtCard, outcome: Outcome<u64>) -> AtCard {
    let risk = match outcome {
        Outcome::NotAsked => 0,
        Outcome::TimedOut => 1,
        Outcome::Answered(answer) => answer,
    };
    (payment, CardFacts { risk, ..card })
}

pub fn history((payment, card): AtCard, chain: &mut u64, _: &mut Context<u64>) -> AtCard {
    *chain = fold(*chain, [payment.id, payment.t_in, card.draw, card.risk, card.evicted]);
    (payment, CardFacts { chain: *chain, ..card })
}

/// A payment learns of the flags that reached its merchant before it did.
pub fn merge(arrival: Either<AtCard, Flag>, flags: &mut Tally, _: &mut StateContext<u64>) -> Option<(AtCard, Tally)> {
    match arrival {
        Either::Left(payment) => Some((payment, *flags)),
        Either::Right(flag) => {
            *flags = Tally { n: flags.n + 1, chain: mix(flags.chain, flag.id) };
            None
        }
    }
}

pub fn merchant(((payment, card), flags): (AtCard, Tally), payments: &mut Tally, cx: &mut Context<u64>) -> AtMerchant {
    let t_merchant = cx.now_us();
    payments.n += 1;
    payments.chain = fold(payments.chain, [payment.id, card.chain, flags.chain, t_merchant]);
    (payment, card, MerchantFacts { flags, payments: *payments, t_merchant })
}

pub fn terminal(
    (payment, card, merchant): AtMerchant,
    terminal: &mut TerminalFacts,
    cx: &mut TimerContext<u64>,
) -> Option<AtTerminal> {
    terminal.n += 1;
    terminal.burst += 1;
    if terminal.burst == 1 {
        cx.set_timer(BURST_LENGTH);
    }
    terminal.chain = fold(terminal.chain, [payment.id, merchant.payments.chain, terminal.burst]);
    Some((payment, card, merchant, *terminal))
}

pub fn end_burst(terminal: &mut TerminalFacts, _: &mut TimerContext<u64>) -> Option<AtTerminal> {
    terminal.burst = 0;
    None
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Account {
    total: u64,
    chain: u64,
}

pub fn score(case: AtTerminal, account: &mut Account, cx: &mut Context<u64>) -> (AtTerminal, Score) {
    let (payment, card, merchant, terminal) = &case;
    let jitter = cx.random();
    let points = (card.risk >> 32) % 400 + terminal.burst.min(20) * 10 + merchant.flags.n.min(10) * 20 + jitter % 200;
    account.total = account.total.wrapping_add(payment.amount);
    account.chain = fold(fold(account.chain, [payment.id, terminal.chain, jitter]), payment.memo);
    (case, Score { jitter, total: account.total, points, chain: account.chain })
}

pub fn decide((case, score): (AtTerminal, Score), _: &mut Context<u64>) -> Verdict {
    let decision = match score.points {
        0..500 => Decision::Approve,
        500..800 => Decision::Review,
        800.. => Decision::Decline,
    };
    (case, score, decision)
}
