//! The checker for runs that are too large to remember: each verdict is judged as it is seen, and then forgotten.
//!
//! Any number of [`Checker`]s share the output's partitions, and need not hear from each other. All that concerns one
//! card is in one partition, and is checked on the spot. What concerns a merchant or a terminal is spread over all
//! partitions, and goes into a [`Summary`] whose parts merge in any order: sums that must cancel (`sums`), and the
//! stretches in which merchants had so many flags (`flags`). The run must end with [`Workload::close_all`].
//!
//! Two things cannot be summed: how `burst` follows from the one before it, with its timer, and whether a random word
//! comes twice. They are checked for a sample of the terminals and of the words. `bench/fleet.md` has the rules.

mod flags;
mod roads;
mod summary;
mod sums;

pub use summary::Summary;
pub use sums::{Answers, Transcript};

use super::cards::{Card, Subject};
use super::findings::require;
use super::passage::Passage;
use super::reread::Place;
use super::{Case, Findings, Rule, Tolerances};
use crate::clock::{Span, micros};
use crate::contract::{Parameters, RISK_TIMED_OUT, Stream, partition_of};
use crate::transport::Message;
use crate::workload::{Input, Workload};
use flags::Flags;
use roads::Roads;
use rustc_hash::FxHashMap;

/// What all the checkers of one run agree on.
#[derive(Clone)]
pub struct Terms {
    /// The pipeline's settings.
    pub parameters: Parameters,
    /// What is let pass.
    pub tolerances: Tolerances,
    /// How many partitions `verdicts` has.
    pub partitions: u32,
    /// One in so many terminals, and random words, is in the sample.
    pub sample_one_in: u64,
}

impl Terms {
    fn case<'a>(&'a self, workload: &'a Workload, disturbances: &'a [Span], findings: &'a Findings) -> Case<'a> {
        Case { workload, disturbances, parameters: &self.parameters, tolerances: &self.tolerances, findings }
    }
}

/// Judges the verdicts of some partitions. Its memory grows with their cards, the flags and the sample.
pub struct Checker {
    terms: Terms,
    /// By a byte of the card. One table would stop the reader whenever it grew, and that would show in the waits.
    cards: Vec<FxHashMap<u64, Card>>,
    roads: Roads,
    flags: Flags,
    summary: Summary,
}

impl Checker {
    /// One that has seen nothing.
    pub fn new(terms: Terms) -> Checker {
        let (roads, flags, summary) = Default::default();
        Checker { terms, cards: (0..=u8::MAX).map(|_| FxHashMap::default()).collect(), roads, flags, summary }
    }

    /// Judges a partition's next message, and gives the time at which its payment was due.
    pub fn see(&mut self, workload: &Workload, partition: u32, message: Message<'_>, seen_us: u64) -> Option<u64> {
        let Checker { terms, cards, roads, flags, summary } = self;
        let case = &terms.case(workload, &[], &summary.findings);
        let position = summary.transcript.add(partition, message);
        let subject = Subject::read(case, Place { stream: Stream::Verdicts, partition, position, seen_us }, message)?;
        let verdict = &subject.verdict;

        let due_count = workload.due_count(seen_us + micros(terms.tolerances.clock_skew));
        let number = workload.number_of(verdict.id);
        let Some(Input::Payment(payment)) = (number < due_count).then(|| workload.input(number)) else {
            case.findings.add(Rule::ExactlyOnce, format_args!("{subject}: no valid payment had this id"));
            return None;
        };
        let home = partition_of(&payment.card.to_le_bytes(), terms.partitions);
        require!(case, CardOrder, partition == home, "{subject}: the card belongs in partition {home}");
        let card = cards[usize::from(payment.card as u8)].entry(payment.card).or_default();
        card.follow(case, &subject, &payment, payment.sent_us);

        let is_closing = workload.is_closing(number);
        require!(case, Bursts, !is_closing || verdict.burst == 1, "{subject}: a closing payment must see burst 1");
        roads.check(case, &subject);
        flags.learn(workload, due_count);
        flags.check(case, &subject, is_closing, &mut summary.stretches);
        summary.links.add(case, &subject, is_closing);
        summary.answers.add_verdict(payment.id);
        summary.lookup_timeouts += u64::from(verdict.risk == RISK_TIMED_OUT);
        summary.sample(Passage::new(verdict, seen_us), terms.sample_one_in);
        Some(payment.sent_us)
    }

    /// What it has found, and what is left to check.
    pub fn finish(self) -> Summary {
        self.summary
    }
}
