//! The smallest correct Kestrel: one thread, one payment at a time, on a simulated clock.
//!
//! It can be given one flaw. Chains are then computed faithfully from the flawed value, as a faulty engine would compute
//! them, so that only the rule in question can catch it.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::HashMap;
use tarn_bench::contract::{Flag, Payment, Verdict, fold, mix, risk_answer};

pub const PROFILE_SLOTS: u64 = 4;
const SECOND_US: u64 = 1_000_000;

/// What is wrong with the engine.
#[derive(Clone, Copy)]
pub enum Flaw {
    None,
    /// Changes every payment's choices.
    Choices(fn(&Payment, &mut Choices)),
    /// Changes the choices of the one payment that is the engine's thousandth.
    OneChoice(fn(&Payment, &mut Choices)),
    /// Timers fire after this many microseconds.
    TimerAfter(u64),
    /// The first timer that is set after this time is lost.
    TimerLostAfter(u64),
    /// A random generator is seeded again as it was at the start, as after a careless restore.
    SeedReused,
}

/// All that is nondeterministic about one payment, apart from its turn.
pub struct Choices {
    pub t_in: u64,
    pub draw: u64,
    pub risk: u64,
    pub t_merchant: u64,
    pub jitter: u64,
}

#[derive(Default)]
struct Card {
    last: Verdict,
    profile: HashMap<u64, u64>,
}

#[derive(Default)]
struct Merchant {
    flag_n: u64,
    flag_chain: u64,
    count: u64,
    chain: u64,
}

#[derive(Default)]
struct Terminal {
    count: u64,
    burst: u64,
    reset_us: u64,
    chain: u64,
}

pub struct Engine {
    flaw: Flaw,
    random: SmallRng,
    paid: u64,
    cards: HashMap<u64, Card>,
    merchants: HashMap<u64, Merchant>,
    terminals: HashMap<u64, Terminal>,
}

impl Engine {
    pub fn new(flaw: Flaw) -> Engine {
        let (cards, merchants, terminals) = Default::default();
        Engine { flaw, random: SmallRng::seed_from_u64(1), paid: 0, cards, merchants, terminals }
    }

    pub fn flag(&mut self, flag: &Flag) {
        let merchant = self.merchants.entry(flag.merchant).or_default();
        merchant.flag_n += 1;
        merchant.flag_chain = mix(merchant.flag_chain, flag.id);
    }

    pub fn pay(&mut self, payment: &Payment, now_us: u64) -> Verdict {
        let mut verdict = self.card_stages(payment, now_us);
        self.merchant_stages(&mut verdict);
        self.terminal_stage(&mut verdict, now_us);
        self.scoring_stages(&mut verdict, payment);
        verdict
    }

    fn choose(&mut self, payment: &Payment, now_us: u64) -> Choices {
        self.paid += 1;
        if matches!(self.flaw, Flaw::SeedReused) && self.paid == 10 {
            self.random = SmallRng::seed_from_u64(1);
        }
        let (draw, jitter) = self.random.random();
        let mut choices = Choices { t_in: now_us, draw, risk: 0, t_merchant: now_us, jitter };
        choices.look_up(payment, self.random.random_range(1..=u32::MAX));
        match self.flaw {
            Flaw::Choices(change) => change(payment, &mut choices),
            Flaw::OneChoice(change) if self.paid == 1000 => change(payment, &mut choices),
            _ => {}
        }
        choices
    }

    pub fn card_stages(&mut self, payment: &Payment, now_us: u64) -> Verdict {
        let Choices { t_in, draw, risk, t_merchant, jitter } = self.choose(payment, now_us);
        let Payment { id, card, merchant, terminal, amount, sent_us, .. } = *payment;
        let state = self.cards.entry(card).or_default();
        let slot = state.last.card_n % PROFILE_SLOTS;
        let evicted = state.profile.insert(slot, mix(id, amount)).unwrap_or(mix(card, slot));
        state.last.card_n += 1;
        state.last.card_chain = fold(state.last.card_chain, &[id, t_in, draw, risk, evicted]);
        Verdict {
            id,
            card,
            merchant,
            terminal,
            amount,
            sent_us,
            t_in,
            evicted,
            draw,
            risk,
            t_merchant,
            jitter,
            ..state.last
        }
    }

    pub fn merchant_stages(&mut self, v: &mut Verdict) {
        let merchant = self.merchants.entry(v.merchant).or_default();
        merchant.count += 1;
        merchant.chain = fold(merchant.chain, &[v.id, v.card_chain, merchant.flag_chain, v.t_merchant]);
        (v.flag_n, v.flag_chain) = (merchant.flag_n, merchant.flag_chain);
        (v.merchant_n, v.merchant_chain) = (merchant.count, merchant.chain);
    }

    pub fn terminal_stage(&mut self, v: &mut Verdict, now_us: u64) {
        let terminal = self.terminals.entry(v.terminal).or_default();
        if now_us >= terminal.reset_us {
            terminal.burst = 0;
            terminal.reset_us = match self.flaw {
                Flaw::TimerAfter(delay_us) => now_us + delay_us,
                Flaw::TimerLostAfter(moment_us) if now_us > moment_us => {
                    self.flaw = Flaw::None;
                    u64::MAX
                }
                _ => now_us + SECOND_US,
            };
        }
        terminal.count += 1;
        terminal.burst += 1;
        terminal.chain = fold(terminal.chain, &[v.id, v.merchant_chain, terminal.burst]);
        (v.terminal_n, v.burst, v.terminal_chain) = (terminal.count, terminal.burst, terminal.chain);
    }

    pub fn scoring_stages(&mut self, v: &mut Verdict, payment: &Payment) {
        let last = &mut self.cards.entry(v.card).or_default().last;
        last.total += v.amount;
        last.verdict_chain = fold(fold(last.verdict_chain, &[v.id, v.terminal_chain, v.jitter]), &payment.memo());
        (v.total, v.verdict_chain) = (last.total, last.verdict_chain);
        v.score = (v.risk >> 32) % 400 + v.burst.min(20) * 10 + v.flag_n.min(10) * 20 + v.jitter % 200;
        v.decision = u64::from(v.score >= 500) + u64::from(v.score >= 800);
    }
}

impl Choices {
    /// Sets `risk` as `draw` demands.
    pub fn look_up(&mut self, payment: &Payment, nonce: u32) {
        self.risk = if self.draw % 1000 < 100 { risk_answer(payment.id, nonce) } else { 0 };
    }
}
