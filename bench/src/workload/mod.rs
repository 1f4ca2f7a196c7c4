//! What is sent, and when it is due.
//!
//! Inputs are numbered from 0, and each is a pure function of the seed, the schedule and its number. So nothing that
//! was sent is ever stored: a verdict's `id` unscrambles to the number, from which the checker makes the input again.

mod cards_file;
mod invalid;
mod schedule;

pub use invalid::Invalid;

use crate::contract::{Flag, Payment, Stream, fold, mix, unmix};
use crate::transport::Batch;
use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use schedule::{Content, Schedule};
use std::collections::{BTreeSet, HashSet};

/// A run ends with at least this many closing payments, if there are as many terminals.
const CLOSING_PAYMENTS_MIN: usize = 2000;

/// The sizes and skews of the key spaces, and the mix of inputs.
#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    /// How many cards there are
    #[arg(long, default_value_t = 10_000_000)]
    pub cards: u64,
    /// How many merchants there are
    #[arg(long, default_value_t = 1_000_000)]
    pub merchants: u64,
    /// How many terminals there are
    #[arg(long, default_value_t = 2_000_000)]
    pub terminals: u64,
    /// Use Zipf 0.7 for cards and merchants, in place of 0.8 and 0.9; meant for parallelism 128 and up
    #[arg(long)]
    pub wide: bool,
    /// Payments for each flag
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    pub payments_per_flag: u64,
    /// One input in this many is invalid
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(2..))]
    pub invalid_one_in: u64,
}

/// One message for the job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Input {
    /// Owed a verdict.
    Payment(Payment),
    /// Owed a place in its merchant's chain of flags.
    Flag(Flag),
    /// Owed a reject.
    Invalid(Invalid),
}

impl Input {
    /// Adds its message to `batch`.
    pub fn write(&self, batch: &mut Batch) {
        match self {
            Input::Payment(payment) => batch.push(Some(&payment.card.to_le_bytes()), &payment.encode()),
            Input::Flag(flag) => batch.push(Some(&flag.merchant.to_le_bytes()), &flag.encode()),
            Input::Invalid(invalid) => batch.push(invalid.key.as_deref(), &invalid.value),
        }
    }
}

/// Every input of a run, so far and to come.
#[derive(Clone, Debug)]
pub struct Workload {
    seed: u64,
    shape: Shape,
    cards: Keys,
    merchants: Keys,
    terminals: Keys,
    schedule: Schedule,
    has_earlier_payments: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Payment,
    Flag,
    Invalid,
}

/// Keeps the uses of one seed apart.
#[derive(Clone, Copy)]
enum Salt {
    Id,
    Kind,
    Details,
    Cards,
    Merchants,
    Terminals,
}

impl Workload {
    /// A workload in which nothing is due yet.
    pub fn new(seed: u64, shape: &Shape) -> Result<Workload> {
        let (card_skew, merchant_skew) = if shape.wide { (0.7, 0.7) } else { (0.8, 0.9) };
        Ok(Workload {
            cards: Keys::new(mix(seed, Salt::Cards as u64), shape.cards, card_skew).context("--cards")?,
            merchants: Keys::new(mix(seed, Salt::Merchants as u64), shape.merchants, merchant_skew)
                .context("--merchants")?,
            terminals: Keys::new(mix(seed, Salt::Terminals as u64), shape.terminals, 0.7).context("--terminals")?,
            seed,
            shape: shape.clone(),
            schedule: Schedule::default(),
            has_earlier_payments: false,
        })
    }

    /// From `now_us` on, `rate` payments a second fall due, with their share of flags and invalid inputs.
    pub fn set_rate(&mut self, now_us: u64, rate: u64) {
        self.schedule.begin(now_us, rate + rate / self.shape.payments_per_flag, u64::MAX, Content::Traffic);
    }

    /// From `now_us` on, one payment for every card falls due, and then nothing.
    pub fn preload(&mut self, now_us: u64, rate: u64) {
        self.schedule.begin(now_us, rate, self.shape.cards, Content::Preload);
    }

    /// From `now_us` on, the closing payments fall due, and then nothing. They visit every merchant that was flagged,
    /// and the terminals that were used last, whose timers were the last to be set. No two share a terminal.
    pub fn close(&mut self, now_us: u64, rate: u64) {
        let sent = 0..self.due_count(now_us);
        let flags = sent.clone().filter(|&number| self.kind(number) == Kind::Flag);
        let flagged: BTreeSet<u64> = flags.map(|number| self.merchants.draw(number)).collect();
        let count = flagged.len().max(CLOSING_PAYMENTS_MIN);
        let merchants = flagged.into_iter().chain(sent.clone().map(|number| self.merchants.draw(number)));
        let mut taken = HashSet::new();
        let terminals = sent.rev().map(|number| self.terminals.draw(number)).filter(|&key| taken.insert(key));
        let stops: Vec<(u64, u64)> = merchants.zip(terminals).take(count).collect();
        self.schedule.begin(now_us, rate, stops.len() as u64, Content::Closing(stops.into()));
    }

    /// As [`close`](Workload::close), but every merchant and every terminal gets exactly one closing payment. Where
    /// there are fewer of one kind, fresh keys make up the number.
    pub fn close_all(&mut self, now_us: u64, rate: u64) {
        self.schedule.begin(now_us, rate, self.shape.merchants.max(self.shape.terminals), Content::ClosingAll);
    }

    /// How many inputs have fallen due by `now_us`.
    pub fn due_count(&self, now_us: u64) -> u64 {
        self.schedule.due_count(now_us)
    }

    /// When input `number` falls due.
    pub fn due_us(&self, number: u64) -> u64 {
        self.schedule.phase_of(number).due_us(number)
    }

    /// Whether input `number` is a closing payment.
    pub fn is_closing(&self, number: u64) -> bool {
        matches!(self.schedule.phase_of(number).content, Content::Closing(_) | Content::ClosingAll)
    }

    /// The `id` of input `number`.
    pub fn id_of(&self, number: u64) -> u64 {
        mix(mix(self.seed, Salt::Id as u64), number)
    }

    /// The number of the input that has, or would have, this `id`.
    pub fn number_of(&self, id: u64) -> u64 {
        unmix(mix(self.seed, Salt::Id as u64), id)
    }

    /// The stream of input `number`, which costs far less to find than the input.
    pub fn stream_of(&self, number: u64) -> Stream {
        match self.kind(number) {
            Kind::Payment => Stream::Payments,
            Kind::Flag => Stream::Flags,
            Kind::Invalid => self.invalid(number).stream,
        }
    }

    /// The card of input `number`, were it a payment.
    pub fn card_of(&self, number: u64) -> u64 {
        let phase = self.schedule.phase_of(number);
        match phase.content {
            Content::Preload => self.cards.of_rank(number - phase.first + 1),
            Content::Traffic | Content::Closing(_) | Content::ClosingAll => self.cards.draw(number),
        }
    }

    /// Input `number`, which must have fallen due.
    pub fn input(&self, number: u64) -> Input {
        match self.kind(number) {
            Kind::Payment => Input::Payment(self.payment(number)),
            Kind::Flag => Input::Flag(Flag { id: self.id_of(number), merchant: self.merchants.draw(number) }),
            Kind::Invalid => Input::Invalid(self.invalid(number)),
        }
    }

    fn kind(&self, number: u64) -> Kind {
        let luck = fold(self.seed, &[Salt::Kind as u64, number]);
        if !matches!(self.schedule.phase_of(number).content, Content::Traffic) {
            Kind::Payment
        } else if luck < u64::MAX / self.shape.invalid_one_in {
            Kind::Invalid
        } else if !luck < u64::MAX / (self.shape.payments_per_flag + 1) {
            Kind::Flag
        } else {
            Kind::Payment
        }
    }

    fn payment(&self, number: u64) -> Payment {
        let phase = self.schedule.phase_of(number);
        let (merchant, terminal) = match &phase.content {
            Content::Closing(stops) => stops[(number - phase.first) as usize],
            Content::ClosingAll => {
                let rank = number - phase.first + 1;
                (self.merchants.of_rank(rank), self.terminals.of_rank(rank))
            }
            Content::Traffic | Content::Preload => (self.merchants.draw(number), self.terminals.draw(number)),
        };
        let details = fold(self.seed, &[Salt::Details as u64, number]);
        Payment {
            id: self.id_of(number),
            card: self.card_of(number),
            merchant,
            terminal,
            amount: 1 + details % 100_000,
            sent_us: phase.due_us(number),
            memo_0: mix(details, 0),
            memo_1: mix(details, 1),
            memo_2: mix(details, 2),
            memo_3: mix(details, 3),
            memo_4: mix(details, 4),
            memo_5: mix(details, 5),
        }
    }

    fn invalid(&self, number: u64) -> Invalid {
        Invalid::spoil(self.payment(number))
    }
}

/// A key space: ranks follow Zipf's law, and are scrambled into keys.
#[derive(Clone, Debug)]
struct Keys {
    seed: u64,
    ranks: Zipf<f64>,
}

impl Keys {
    fn new(seed: u64, count: u64, skew: f64) -> Result<Keys> {
        Ok(Keys { seed, ranks: Zipf::new(count as f64, skew).context("there must be at least one key")? })
    }

    fn of_rank(&self, rank: u64) -> u64 {
        mix(self.seed, rank)
    }

    fn draw(&self, number: u64) -> u64 {
        self.of_rank(SmallRng::seed_from_u64(mix(!self.seed, number)).sample(self.ranks) as u64)
    }
}

#[cfg(test)]
mod tests;
