//! A simulated run that a test can tamper with at each of three points: what the engine is given, how it works, and
//! what it has written.

use crate::reference::{Engine, Flaw, PROFILE_SLOTS};
use crate::streaming;
use clap::Parser;
use tarn_bench::check::{Judgement, check};
use tarn_bench::clock::{SECOND_US, Span};
use tarn_bench::contract::{Stream, Verdict, partition_of};
use tarn_bench::history::{Arrival, History, Lanes, Receipt, Receipts, Sightings, fingerprint};
use tarn_bench::run::Options;
use tarn_bench::transport::Batch;
use tarn_bench::workload::{Input, Workload};

pub const START_US: u64 = 1_800_000_000 * SECOND_US;
pub const DRAINED_US: u64 = START_US + 10 * SECOND_US;
const CLOSING_US: u64 = DRAINED_US + 3 * SECOND_US;
/// From an input falling due until it is sent, from then until the engine takes it, and from then until it is seen.
pub const HOP_US: u64 = 5000;

pub struct Story {
    pub options: Options,
    pub workload: Workload,
    pub receipts: Receipts,
    pub disturbances: Vec<Span>,
    /// What the engine takes, and when, in its order.
    pub inputs: Vec<(u64, Input)>,
    /// What it wrote to `verdicts`, and when that was seen.
    pub verdicts: Vec<(u64, Verdict)>,
    pub rejects: Vec<Written>,
}

/// A message, and when it was seen.
#[derive(Clone)]
pub struct Written {
    pub seen_us: u64,
    pub key: Option<Vec<u8>>,
    pub value: Vec<u8>,
}

/// The partitions of `verdicts`, and then the one of `rejects`.
pub type Output = [Vec<Written>; 3];

impl Story {
    /// Ten seconds of traffic on few keys, so that roads are often shared, and then the closing payments.
    pub fn new() -> Story {
        let flags = "test --cards 60 --merchants 12 --terminals 100 --payments-per-flag 50 --invalid-one-in 200";
        let mut options = Options::parse_from(flags.split(' '));
        options.parameters.profile_bytes = 8 * PROFILE_SLOTS;
        let mut workload = Workload::new(7, &options.shape).unwrap();
        workload.set_rate(START_US, 2500);
        workload.set_rate(DRAINED_US, 0);
        workload.close_all(CLOSING_US, 2500);

        let lanes = Lanes { for_payments: 2 };
        let mut receipts = Receipts { lanes, by_lane: vec![Vec::new(); lanes.count()] };
        let mut inputs = Vec::new();
        for number in 0..workload.due_count(u64::MAX) {
            let handed_us = workload.due_us(number) + HOP_US;
            let lane = lanes.of_input(&workload, number);
            receipts.by_lane[lane].push(Receipt { below: number + 1, handed_us, acknowledged_us: Some(handed_us) });
            inputs.push((handed_us + HOP_US, workload.input(number)));
        }
        Story { options, workload, receipts, disturbances: vec![], inputs, verdicts: vec![], rejects: vec![] }
    }

    /// A correct run, for a test to tamper with afterwards.
    pub fn correct() -> Story {
        Story::new().run(Flaw::None)
    }

    pub fn run(mut self, flaw: Flaw) -> Story {
        let mut engine = Engine::new(flaw);
        self.feed(&mut engine, 0..self.inputs.len());
        self
    }

    pub fn feed(&mut self, engine: &mut Engine, places: std::ops::Range<usize>) {
        for (now_us, input) in self.inputs[places].iter().cloned() {
            let seen_us = now_us + HOP_US;
            match input {
                Input::Payment(payment) => self.verdicts.push((seen_us, engine.pay(&payment, now_us))),
                Input::Flag(flag) => engine.flag(&flag),
                Input::Invalid(input) => self.rejects.push(Written { seen_us, key: input.key, value: input.value }),
            }
        }
    }

    /// The place of the first input after the thousandth that `is_wanted`.
    pub fn find(&self, is_wanted: impl Fn(&Input) -> bool) -> usize {
        (1000..self.inputs.len()).find(|&place| is_wanted(&self.inputs[place].1)).unwrap()
    }

    pub fn output(&self) -> Output {
        let mut output = [vec![], vec![], self.rejects.clone()];
        for &(seen_us, verdict) in &self.verdicts {
            let (key, value) = (Some(verdict.card.to_le_bytes().to_vec()), verdict.encode().to_vec());
            output[partition_of(&verdict.card.to_le_bytes(), 2) as usize].push(Written { seen_us, key, value });
        }
        output
    }

    pub fn judge(self) -> Judgement {
        let output = self.output();
        self.judge_readings(&output, &output)
    }

    /// Gives the exact checker's judgement. The streaming checker must pass what that one passes, and otherwise find
    /// the first rule that it finds broken. What else follows from an offence depends on how each carries on.
    #[track_caller]
    pub fn judge_readings(self, first: &Output, second: &Output) -> Judgement {
        let streamed = streaming::judge(&self, first, second, 1).findings;
        let judgement = self.judge_exactly(first, second);
        let (exact, found) = (judgement.findings.broken_rules(), streamed.broken_rules());
        let agrees = exact.first().map_or(found.is_empty(), |rule| found.contains(rule));
        assert!(agrees, "the exact checker found:\n{}\nand the streaming one:\n{streamed}", judgement.findings);
        judgement
    }

    /// For a story that turns on receipts, which the streaming checker does without.
    pub fn judge_by_receipts(self) -> Judgement {
        let output = self.output();
        self.judge_exactly(&output, &output)
    }

    fn judge_exactly(self, first: &Output, second: &Output) -> Judgement {
        let [one, other, rejects] = first.each_ref().map(|written| sightings(written));
        let Story { options, workload, receipts, disturbances, .. } = self;
        let history = History { workload, receipts, verdicts: vec![one, other], rejects: vec![rejects], disturbances };
        let reread = |stream, partition: u32, see: &mut dyn FnMut(&Batch)| {
            see(&batch(&second[if stream == Stream::Rejects { 2 } else { partition as usize }]));
            Ok(())
        };
        check(&history, &options.parameters, &options.tolerances, &reread).unwrap()
    }
}

fn batch(written: &[Written]) -> Batch {
    let mut batch = Batch::default();
    written.iter().for_each(|message| batch.push(message.key.as_deref(), &message.value));
    batch
}

fn sightings(written: &[Written]) -> Sightings {
    let arrivals = (1..).zip(written).map(|(end, it)| Arrival { end, seen_us: it.seen_us, earliest_sent_us: 0 });
    Sightings { fingerprints: batch(written).messages().map(fingerprint).collect(), arrivals: arrivals.collect() }
}
