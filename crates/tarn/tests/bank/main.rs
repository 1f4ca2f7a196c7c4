//! Seeded stories of a job that pays through a bank, judged by what the bank saw and what the output shows.
//!
//! A seed draws the payments, the lookup's limits, takeovers whose old primary lives on, fixed code, savepoints, shadows and
//! fresh starts. Lookups go by the real clock, so a slow machine has more timeouts, which the judge allows.
//! `TARN_BANK_SEEDS` asks for more seeds.

mod service;
mod task;

use fastrand::Rng;
use service::{Answer, Bank, LEASE, Payment};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};
use tarn::{Error, Outcome};
use tarn_plan::program::CallTerms;
use tarn_protocol::Tick;
use task::{Code, Cut, Machine, Primary, Receipt};

const PAYMENTS: usize = 30;
/// Stories mostly wait, so many run at once.
const THREADS: u64 = 16;
const PATIENCE: Duration = Duration::from_secs(120);
const FOR_GOOD: Duration = Duration::from_secs(3600);

type Breaches = BTreeSet<&'static str>;

struct Step {
    tick: Tick,
    input: Range<usize>,
    answers: Vec<u8>,
    checksum: u32,
    receipts: Vec<Receipt>,
}

/// One run of the job.
struct Run<'a> {
    machine: &'a Machine,
    frames: &'a [Vec<u8>],
    code: Code,
    primary: Primary,
    /// They take answers and go on with their queues, but nothing of theirs is settled any more.
    replaced: Vec<Primary>,
    /// The last cut, and how much input is before it.
    cut: (Cut, usize),
    /// The steps since that, of which so many are settled.
    log: Vec<Step>,
    settled: usize,
    beat: u32,
    output: Vec<Receipt>,
}

impl<'a> Run<'a> {
    fn start(machine: &'a Machine, frames: &'a [Vec<u8>], code: Code, cut: (Cut, usize)) -> Result<Run<'a>, Error> {
        let (primary, (replaced, log, output)) = (Primary::restore(machine, &code, 1, &cut.0)?, Default::default());
        let mut run = Run { machine, frames, code, primary, replaced, cut, log, settled: 0, beat: 0, output };
        run.go_live();
        Ok(run)
    }

    fn go_live(&mut self) {
        self.primary.go_live(false);
        self.primary.hold_lease_for(FOR_GOOD);
        self.hold_calls();
    }

    fn hold_calls(&mut self) -> Tick {
        self.beat += 1;
        let tick = Tick { beat: self.beat, ..Tick::ZERO };
        self.primary.stages.hold_calls(tick);
        tick
    }

    fn read(&self) -> usize {
        self.log.last().map_or(self.cut.1, |step| step.input.end)
    }

    fn step(&mut self, payments: usize) -> Result<(), Error> {
        self.machine.runtime.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
        self.replaced.retain_mut(|it| {
            let answers = it.stages.take_answers();
            answers.is_empty() || it.step(&[], &answers).is_ok()
        });
        let (input, answers) =
            (self.read()..self.frames.len().min(self.read() + payments), self.primary.stages.take_answers());
        if !input.is_empty() || !answers.is_empty() {
            let (checksum, receipts) = self.primary.step(&self.frames[input.clone()], &answers)?;
            let tick = self.hold_calls();
            self.log.push(Step { tick, input, answers, checksum, receipts });
        }
        Ok(())
    }

    /// Settles the first `count` steps of the log.
    fn settle(&mut self, count: usize) {
        self.output.extend(self.log[self.settled..count].iter().flat_map(|step| step.receipts.clone()));
        self.settled = count;
        let beat = self.log.get(count).map_or(self.beat, |step| step.tick.beat - 1);
        self.primary.stages.release_calls(Tick { beat, ..Tick::ZERO });
    }

    fn cut(&mut self) -> Result<(), Error> {
        self.settle(self.log.len());
        self.cut = (self.primary.cut(&self.cut.0)?, self.read());
        (self.log, self.settled) = (Vec::new(), 0);
        Ok(())
    }

    /// Has `code` take over, with only the settled steps. An error is a job that stops.
    fn take_over(&mut self, code: &Code, random: &mut Rng) -> Result<(), Error> {
        self.log.truncate(self.settled);
        let mut successor = Primary::restore(self.machine, code, 1, &self.cut.0)?;
        let mut replay = |step: &Step| successor.step(&self.frames[step.input.clone()], &step.answers);
        let is_same = self.log.iter().all(|step| replay(step).is_ok_and(|(checksum, _)| checksum == step.checksum));
        let former = std::mem::replace(&mut self.primary, successor);
        former.hold_lease_for(LEASE.mul_f64(random.f64()));
        self.replaced.extend((random.u8(..4) > 0).then_some(former));
        if !is_same {
            return Err("the replay differs".into());
        }
        self.go_live();
        self.step(0)
    }

    fn is_over(&self) -> bool {
        self.read() == self.frames.len() && !self.primary.stages.awaits_answers() && self.settled == self.log.len()
    }

    /// Goes on for one round, without faults.
    fn advance(&mut self, random: &mut Rng) -> Result<(), Error> {
        self.step(if random.u8(..4) == 0 { random.usize(1..8) } else { 0 })?;
        if random.u8(..4) == 0 {
            self.settle(random.usize(self.settled..=self.log.len()));
        }
        Ok(())
    }

    /// Goes on to the end of the input, and lets `strike` at it before each round.
    fn finish(
        &mut self,
        random: &mut Rng,
        mut strike: impl FnMut(&mut Self, &mut Rng) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let began_at = Instant::now();
        while !self.is_over() {
            assert!(began_at.elapsed() < PATIENCE, "the job is stuck");
            strike(self, random)?;
            self.advance(random)?;
        }
        Ok(())
    }

    /// Tries fixed code, and goes back to the old if the job stops.
    fn mend(&mut self, random: &mut Rng) -> Result<(), Error> {
        let (old, keeps_writes) = (self.code.clone(), random.bool());
        let mended =
            if keeps_writes { Code { reads: false, ..old.clone() } } else { Code { fee: old.fee + 1, ..old.clone() } };
        if keeps_writes || random.bool() {
            self.cut()?;
        }
        if self.take_over(&mended, random).is_ok() {
            self.code = mended;
            return Ok(());
        }
        old.bank
            .lock()
            .unwrap()
            .breaches
            .extend(keeps_writes.then_some("a job stopped for a read that is no longer asked"));
        self.take_over(&old, random)
    }
}

fn judge_requests(bank: &Bank) -> Breaches {
    let mut breaches = bank.breaches.clone();
    let mut require = |holds: bool, breach| breaches.extend((!holds).then_some(breach));
    for attempts in bank.asked.values() {
        require(BTreeSet::from_iter(attempts.iter().map(|it| it.0)).len() == 1, "a payment had two keys");
        require(BTreeSet::from_iter(attempts.iter().map(|it| it.1)).len() == 1, "a payment had two requests");
    }
    breaches
}

fn judge_output(bank: &Bank, payments: &[Payment], output: &[Receipt]) -> Breaches {
    let mut breaches = Breaches::new();
    let mut require = |holds: bool, breach| breaches.extend((!holds).then_some(breach));
    for account in BTreeSet::from_iter(payments.iter().map(|it| it.0)) {
        let receipts = Vec::from_iter(output.iter().filter(|(payment, _)| payment.0 == account));
        let numbers = payments.iter().filter(|it| it.0 == account).map(|it| it.1);
        assert!(receipts.iter().map(|(payment, _)| payment.1).eq(numbers), "each payment has one receipt, in order");
        let (mut last_act, mut answered) = (None, 0);
        for (payment @ (_, number, _), outcome) in receipts {
            match outcome {
                Outcome::Answered(Answer::Statement(seen)) => {
                    require(seen & answered == answered && seen >> number == 0, "a read and a write changed places")
                }
                Outcome::Answered(answer) => {
                    let place = bank.acts.iter().position(|act| (act.payment.0, act.payment.1) == (account, *number));
                    let act = &bank.acts[place.expect("the bank answers only what it has acted on")];
                    require(act.payment == *payment, "a receipt shows another amount");
                    require(act.answer == *answer, "a 409 of Tarn's own making ended as a refusal");
                    require(std::mem::replace(&mut last_act, place) < place, "a key's writes acted out of order");
                    answered |= 1 << number;
                }
                Outcome::TimedOut | Outcome::NotAsked => {}
            }
        }
    }
    breaches
}

fn draw_payments(random: &mut Rng) -> Vec<Payment> {
    let mut counts = vec![0; [1, 3, 20][random.usize(..3)]];
    let draw = |_| {
        let account = random.usize(..counts.len());
        counts[account] += 1;
        (account as u8, counts[account], [100, 100, -100, -100, 0][random.usize(..5)])
    };
    (0..PAYMENTS).map(draw).collect()
}

/// Gives what was wrong, and how many calls were answered.
fn story(seed: u64) -> Result<(Breaches, usize), Error> {
    let (machine, random) = (&Machine::new()?, &mut Rng::with_seed(seed));
    let (payments, bank) = (draw_payments(random), Bank::new(seed));
    let code = Code {
        name: "billing",
        instance: 1,
        terms: CallTerms::default(),
        bank: bank.clone(),
        is_named: random.bool(),
        concurrency: [1, 2, 8, 1024][random.usize(..4)],
        attempts_max: [1, 2, 3, u32::MAX][random.usize(..4)],
        fee: 0,
        reads: true,
    };
    let mut source = Primary::restore(machine, &code, 0, &Cut::default())?;
    let frames =
        (0..).zip(&payments).map(|(offset, it)| source.frame_of(offset, *it)).collect::<Result<Vec<_>, _>>()?;

    let (mut faults_left, has_mends) = (random.u8(..6), random.bool());
    let mut run = Run::start(machine, &frames, code.clone(), Default::default())?;
    run.finish(random, |run, random| match random.u8(..40) {
        0 | 1 => run.cut(),
        2 if faults_left > 0 => {
            faults_left -= 1;
            if has_mends && random.bool() { run.mend(random) } else { run.take_over(&run.code.clone(), random) }
        }
        _ => Ok(()),
    })?;
    let output = std::mem::take(&mut run.output);
    let mut breaches = judge_output(&bank.lock().unwrap(), &payments, &output);
    drop(run);
    if !has_mends {
        start_again(machine, &frames, &code, random)?;
    }
    breaches.extend(judge_requests(&bank.lock().unwrap()));
    Ok((breaches, output.iter().filter(|(_, outcome)| matches!(outcome, Outcome::Answered(_))).count()))
}

/// Has other runs handle the same input: a shadow, the job from that shadow's savepoint, and the job afresh.
fn start_again(machine: &Machine, frames: &[Vec<u8>], code: &Code, random: &mut Rng) -> Result<(), Error> {
    let shadow = |writers: &[&str]| {
        let terms =
            CallTerms { writers: Some(writers.iter().map(|it| it.to_string()).collect()), ..CallTerms::default() };
        // Its requests may differ, since no call of its own has the original's key.
        Code { name: "trial", instance: 2, terms, bank: Bank::new(0), fee: 1, ..code.clone() }
    };
    let (forbidden, allowed) = (shadow(&["other"]), shadow(&["pay"]));
    let stop = Run::start(machine, frames, forbidden.clone(), Default::default())?.finish(random, |_, _| Ok(()));
    let is_held = stop.is_err_and(|it| it.to_string().contains("--allow-writes pay"))
        && forbidden.bank.lock().unwrap().asked.is_empty();
    code.bank.lock().unwrap().breaches.extend((!is_held).then_some("a shadow wrote without consent"));

    let mut run = Run::start(machine, frames, allowed.clone(), Default::default())?;
    run.step(random.usize(1..PAYMENTS))?;
    run.cut()?;
    run.advance(random)?;
    let (savepoint, read) = run.cut.clone();
    drop(run);
    let heir = Code { terms: CallTerms { is_from_other_job: true, ..CallTerms::default() }, ..code.clone() };
    let imported = Primary::import(machine, &heir, &savepoint)?;
    Run::start(machine, frames, heir, (imported, read))?.finish(random, |_, _| Ok(()))?;

    if code.is_named {
        Run::start(machine, frames, Code { instance: 3, ..code.clone() }, Default::default())?
            .finish(random, |_, _| Ok(()))?;
    }
    let keys = |code: &Code| BTreeSet::from_iter(code.bank.lock().unwrap().asked.values().flatten().map(|it| it.0));
    let shares_keys = !keys(code).is_disjoint(&keys(&allowed));
    code.bank.lock().unwrap().breaches.extend(shares_keys.then_some("a job and its shadow shared a key"));
    Ok(())
}

#[test]
fn a_write_is_made_once_in_order_by_its_owner_and_the_output_shows_what_it_did() {
    let seeds = std::env::var("TARN_BANK_SEEDS").map_or(96, |it| it.parse().unwrap());
    let tell = |first| Vec::from_iter((first..seeds).step_by(THREADS as usize).map(|seed| (seed, story(seed))));
    let (mut seeds_by_breach, mut answered) = (BTreeMap::<String, Vec<u64>>::new(), 0);
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || tell(first))));
        for (seed, ending) in threads.into_iter().flat_map(|it| it.join().unwrap()) {
            let breaches = match ending {
                Ok((breaches, count)) => {
                    answered += count;
                    Vec::from_iter(breaches.into_iter().map(String::from))
                }
                Err(error) => vec![error.to_string()],
            };
            breaches.into_iter().for_each(|it| seeds_by_breach.entry(it).or_default().push(seed));
        }
    });
    let report = seeds_by_breach
        .iter()
        .map(|(breach, seeds)| format!("{breach}: {} seeds, such as {}\n", seeds.len(), seeds[0]));
    assert!(seeds_by_breach.is_empty(), "\n{}", String::from_iter(report));
    assert!(answered > 0, "a job whose calls all time out shows nothing");
}
