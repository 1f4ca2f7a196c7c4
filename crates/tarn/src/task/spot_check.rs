//! Finds stages that are not repeatable, before a replay has to.
//!
//! In a step that the runtime has sampled, the first few calls of each of the job's functions become *trials*. A trial
//! owns copies of all that its call may depend on, so it can be run again and again: twice at once, which shows up a
//! hash map's order or a random source, and once more a second later, which shows up a coarse clock. What it emits and
//! stores is hashed and thrown away. It is made of the job's functions alone, so it calls no service and sets no timer.
//!
//! A call must take its record [afresh](crate::encoding::afresh) in each run, since a clone keeps the order of its hash maps.

use crate::api::context::Context;
use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{quietly, take_type_in_hash_order};
use crate::interpreter::{Interpreter, Occasion, repeat, within};
use crate::step::counters::Counters;
use crate::step::fault::Result;
use crate::step::rows::{Rows, Snapshot};
use crate::step::{KeyId, Step};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::Serialize;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_plan::program::{Difference, Unrepeatable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How many calls of one function are tried in a sampled step.
const CALLS_SAMPLED: u32 = 4;
/// What a step may spend on trials for one function, and on those that have waited. The last one may run over.
const TIME_ALLOWED: Duration = Duration::from_millis(1);
/// A slower trial is run only once in a step, so that a slow stage does not hold its worker up three times as long.
const QUICK: Duration = Duration::from_millis(10);
/// Long enough for a clock that counts seconds to move.
const LAST_RUN_AFTER: Duration = Duration::from_millis(1100);
/// A set of two keeps its order in about three runs of five. So a task's first few trials, one for each function in a step,
/// are run up to this often. A running job gives that a tenth of [`TIME_ALLOWED`], and a test all of it.
const THOROUGH_RUNS: u32 = 48;
const THOROUGH_TRIALS: u32 = 32;
const WAITING_MAX: usize = 256;
/// Of all that one call emits.
const RECORDS_COMPARED: usize = 256;

/// For an operator's function at hand: how many more calls are wanted, and how long its trials have taken.
#[derive(Clone, Copy, Default)]
pub(crate) struct Quota {
    calls_wanted: u32,
    spent: Duration,
}

/// One task's trials.
pub(crate) struct SpotChecks {
    thorough_left: u32,
    /// Whether it is in a test that looks for hidden nondeterminism.
    pub is_scrutinized: bool,
    /// For their last run, oldest first.
    waiting: VecDeque<(Trial, Hashes)>,
    interpreter: Option<Arc<dyn Interpreter>>,
}

impl SpotChecks {
    pub fn new(interpreter: Option<Arc<dyn Interpreter>>, is_scrutinized: bool) -> SpotChecks {
        // An interpreter has one hash seed for its whole process.
        let thorough_left = if interpreter.is_some() { 0 } else { THOROUGH_TRIALS };
        SpotChecks { thorough_left, is_scrutinized, waiting: VecDeque::new(), interpreter }
    }

    /// With another version of a model, they would rightly come out otherwise.
    pub fn forget_trials(&mut self) {
        self.waiting.clear();
    }
}

type Call = Box<dyn Fn(&mut Sandbox<'_>) -> Result<()>>;

struct Trial {
    stage: String,
    call: Call,
    clock_us: u64,
    /// A later step may have another.
    secret: [u8; 32],
    random: Xoshiro256PlusPlus,
    key: Vec<u8>,
    /// The collections' rows as its first run found them.
    rows: Snapshot,
    made_at: Instant,
}

/// What a trial's call is given in place of a step.
pub(crate) struct Sandbox<'a> {
    clock_us: u64,
    random: Xoshiro256PlusPlus,
    key: &'a [u8],
    rows: Rows<'a>,
    /// What a trial counts is thrown away.
    counters: Counters,
    hashes: Hashes,
}

#[derive(Clone, Copy, Default)]
struct Hashes {
    output: u64,
    state: u64,
}

impl Sandbox<'_> {
    pub fn context<K>(&mut self) -> Context<'_, K> {
        self.context_and_rows().0
    }

    pub fn context_and_rows<K>(&mut self) -> (Context<'_, K>, Rows<'_>) {
        (Context::new(self.clock_us, &mut self.random, self.key, &self.counters), self.rows.reborrow())
    }

    pub fn emit<T: Serialize>(&mut self, records: impl IntoIterator<Item = T>) {
        records
            .into_iter()
            .take(RECORDS_COMPARED)
            .for_each(|record| add(&mut self.hashes.output, fingerprint::of(&record, Tolerance::Sent).hash));
    }

    pub fn store(&mut self, value: &impl Serialize) {
        add(&mut self.hashes.state, fingerprint::of_value(value));
    }
}

fn add(hash: &mut u64, fingerprint: u64) {
    *hash = xxh3_64_with_seed(&fingerprint.to_le_bytes(), *hash);
}

impl Trial {
    /// Leaves the rows as they were. Gives nothing if the job's code failed, or used too many rows.
    fn run(&mut self, rows: &mut Rows<'_>) -> Result<Option<Hashes>> {
        let (clock_us, random, key) = (self.clock_us, self.random.clone(), &self.key[..]);
        let outcome = rows.try_out(&mut self.rows, |rows| {
            let mut sandbox =
                Sandbox { clock_us, random, key, rows, counters: Counters::default(), hashes: Hashes::default() };
            quietly(|| (self.call)(&mut sandbox)).map(|()| sandbox.hashes)
        })?;
        Ok(outcome.map(|(hashes, written)| Hashes { state: hashes.state ^ written, ..hashes }))
    }

    /// Gives whether it came out as it did the `first` time.
    fn run_again(&mut self, first: Hashes, step: &mut Step<'_>) -> Result<bool> {
        let (interpreter, clock_us, secret) = (step.checks.interpreter.as_deref(), self.clock_us, self.secret);
        let mut run = || repeat(interpreter, clock_us, || self.run(&mut step.rows));
        let again = match interpreter {
            Some(interpreter) => within(interpreter, Occasion::Step { clock_us, secret }, run),
            None => run(),
        };
        let difference = match again? {
            Some(again) if again.output != first.output => Difference::Output,
            Some(again) if again.state != first.state => Difference::State,
            _ => return Ok(true),
        };
        step.output.unrepeatable.push(Unrepeatable { stage: self.stage.clone(), difference });
        Ok(false)
    }

    /// Runs it once more or, if it is to be thorough, until it differs. Its fastest run counts, since a busy machine slows some.
    fn run_again_at_once(&mut self, first: Hashes, step: &mut Step<'_>) -> Result<()> {
        let is_thorough = step.checks.thorough_left > 0 && step.station.quota.get().calls_wanted == CALLS_SAMPLED;
        step.checks.thorough_left -= u32::from(is_thorough);
        let allowed = if step.checks.is_scrutinized { TIME_ALLOWED } else { TIME_ALLOWED / 10 };
        let mut fastest = self.made_at.elapsed();
        for count in 1..=if is_thorough { THOROUGH_RUNS } else { 1 } {
            let started = Instant::now();
            let is_same = self.run_again(first, step)?;
            fastest = fastest.min(started.elapsed());
            if !is_same || fastest * count > allowed {
                break;
            }
        }
        Ok(())
    }
}

impl Step<'_> {
    /// Called before the records of one of the job's functions.
    #[inline]
    pub fn start_sampling(&mut self) {
        if self.input.is_sampled {
            self.station.quota.set(Quota { calls_wanted: CALLS_SAMPLED, spent: Duration::ZERO });
        }
    }

    /// Whether the call that is about to be made should first be given to [`spot_check`](Self::spot_check).
    #[inline(always)]
    pub fn wants_spot_check(&self) -> bool {
        self.input.is_sampled && self.station.quota.get().calls_wanted > 0
    }

    /// Makes a trial of `call`, which does with copies what the step is about to do for `key`.
    #[cold]
    #[inline(never)]
    pub fn spot_check(&mut self, key: KeyId, call: impl Fn(&mut Sandbox<'_>) -> Result<()> + 'static) -> Result<()> {
        self.begin_trial(key, Box::new(call))
    }

    fn begin_trial(&mut self, key: KeyId, call: Call) -> Result<()> {
        let made_at = Instant::now();
        let mut trial = Trial {
            stage: self.stage().to_owned(),
            call,
            clock_us: self.input.clock_us,
            secret: self.input.secret,
            random: self.randoms[self.station.index].clone(),
            key: self.keys.bytes(key).to_vec(),
            rows: Snapshot::default(),
            made_at,
        };
        if let Some(first) = trial.run(&mut self.rows)? {
            let is_quick = made_at.elapsed() < QUICK;
            if is_quick || self.checks.is_scrutinized {
                trial.run_again_at_once(first, self)?;
            }
            // A slow one may well be large too, so only one of those waits at a time.
            if self.checks.waiting.len() < if is_quick { WAITING_MAX } else { 1 } {
                self.checks.waiting.push_back((trial, first));
            }
        }
        let (quota, took) = (self.station.quota.get(), made_at.elapsed());
        let spent = quota.spent + took;
        self.station
            .quota
            .set(Quota { calls_wanted: if spent < TIME_ALLOWED { quota.calls_wanted - 1 } else { 0 }, spent });
        self.output.checking += took;
        Ok(())
    }

    /// Called after each operator's turn. A type can show its hash order whenever a value is written, and not only in a trial.
    #[inline]
    pub fn report_type_in_hash_order(&mut self) {
        if let Some(name) = take_type_in_hash_order() {
            self.report_type(name);
        }
    }

    #[cold]
    fn report_type(&mut self, name: &'static str) {
        let (stage, difference) = (self.stage().to_owned(), Difference::Type(name));
        self.output.unrepeatable.push(Unrepeatable { stage, difference });
    }

    /// Gives the trials that have waited long enough their last run. `enter` is told each one's stage first.
    #[cold]
    pub fn finish_trials(&mut self, mut enter: impl FnMut(&str)) -> Result<()> {
        let started = Instant::now();
        let is_due = |(trial, _): &mut (Trial, Hashes)| started >= trial.made_at + LAST_RUN_AFTER;
        while started.elapsed() < TIME_ALLOWED
            && let Some((mut trial, first)) = self.checks.waiting.pop_front_if(is_due)
        {
            enter(&trial.stage);
            trial.run_again(first, self)?;
        }
        self.output.checking += started.elapsed();
        Ok(())
    }
}
