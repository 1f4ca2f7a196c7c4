//! Running seeds, one or many.

use crate::drill::{Drill, is_drilled};
use crate::nemesis::{Nemesis, Regime};
use crate::{Failure, FailureKind, Fencing, Moment, Setup, Sim};
use fastrand::Rng;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use tarn_protocol::{Finality, Safeguard};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// From this seed on, every odd one runs under local finality, and two in three may lose packets. Tests and the journal name earlier ones for their runs.
const FIRST_MIXED_SEED: u64 = 1_000_000_000;
/// From here on, two seeds in five have stand-ins too.
const FIRST_STAND_IN_SEED: u64 = 2_000_000_000;
const STAND_IN_PERMILLE: u32 = 800;

/// Whether only local finality has this safeguard.
pub fn is_local(safeguard: Safeguard) -> bool {
    (Safeguard::FrameAfterLedger as usize..=Safeguard::SinkSeal as usize).contains(&(safeguard as usize))
}

/// Whether only a job that makes calls needs this safeguard.
pub fn is_for_calls(safeguard: Safeguard) -> bool {
    matches!(safeguard, Safeguard::CallAfterCommit | Safeguard::SettleFrontier)
}

/// How to run seeds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trial {
    /// A safeguard to take away.
    pub without: Option<Safeguard>,
    /// Whether the job goes by event time. It does anyway if the safeguard of that is taken away.
    pub event_time: bool,
    /// Whether it makes calls that write. It does anyway if a safeguard of those is taken away.
    pub calling: bool,
    /// Whether an operator is at work. One is anyway if the safeguard of that is taken away.
    pub operated: bool,
    /// Whether the run is a drill of the leader's verdicts. It is anyway if a safeguard of those is taken away.
    pub drilled: bool,
    /// Whether finality is local. It is anyway if the seed draws that, or if a safeguard of it is taken away.
    pub local: bool,
    /// Whether the hosts are in zones.
    pub zoned: bool,
    /// Whether some standbys are thin. They are anyway if the safeguard of that is taken away.
    pub thin: bool,
    /// Whether sinks stand in for their predecessors. They do anyway if the seed draws that, or if a safeguard of it is taken away.
    pub stand_ins: bool,
    /// How much to print; see [`Sim::trace`].
    pub verbosity: u8,
}

/// What one seed did.
#[derive(Debug, PartialEq)]
pub struct Outcome {
    /// The promise that it broke, if any.
    pub failure: Option<Failure>,
    /// How often each moment came.
    pub counts: BTreeMap<Moment, u64>,
    /// A hash of its output, its length and its last random number. Two runs that differ at all differ in this.
    pub fingerprint: u64,
}

/// What many seeds did.
#[derive(Debug, Default)]
pub struct Summary {
    /// The seeds that failed.
    pub failures: BTreeMap<u64, Failure>,
    /// How often each moment came, over all seeds.
    pub counts: BTreeMap<Moment, u64>,
}

impl Trial {
    /// Runs one seed.
    pub fn run(mut self, seed: u64) -> Outcome {
        let mut rng = Rng::with_seed(xxh3_64_with_seed(b"tarn", seed));
        let is_drawn = seed >= FIRST_MIXED_SEED && seed % 2 == 1;
        self.local |= is_drawn || self.without.is_some_and(is_local);
        if self.drilled || self.without.is_some_and(is_drilled) {
            let drill = Drill::draw(&mut rng);
            return self.conduct(Setup { seed: rng.u64(..), ..(drill.setup)() }, |sim| {
                (drill.run)(sim, &mut rng)?;
                sim.heal_and_check()
            });
        }
        let mut setup = Setup::draw(&mut rng);
        setup.config.adapts_silence = !setup.seed.is_multiple_of(4);
        setup.sees_losses = seed >= FIRST_MIXED_SEED && !seed.is_multiple_of(3);
        if self.thin || self.without == Some(Safeguard::SpareThin) {
            setup.draw_thin(&mut rng);
        }
        if self.stand_ins || self.without == Some(Safeguard::StandInKeepsFloors) {
            (setup.fencing, setup.stand_in_permille) = (Fencing::EachPartition, STAND_IN_PERMILLE);
        } else if seed >= FIRST_STAND_IN_SEED && seed % 5 < 2 {
            setup.stand_in_permille = STAND_IN_PERMILLE;
        }
        if self.zoned {
            setup.draw_zones(&mut rng);
        }
        let regime = match self.operated || self.without == Some(Safeguard::RestBeforeStop) {
            true => Regime::draw_operated(&mut rng),
            false => Regime::draw(&mut rng, &mut setup),
        };
        self.conduct(setup, |sim| {
            sim.world.trace(1, format_args!("{regime:?}"));
            Nemesis::attack(sim, regime, rng);
            sim.heal_and_check()?;
            regime.check(sim)
        })
    }

    fn conduct(self, mut setup: Setup, run: impl FnOnce(&mut Sim) -> Result<(), Failure>) -> Outcome {
        setup.config.without = self.without;
        setup.config.finality = if self.local { Finality::Local } else { Finality::Global };
        setup.event_time = self.event_time || self.without == Some(Safeguard::WatermarkWait);
        setup.makes_calls = self.calling || self.without.is_some_and(is_for_calls);
        let mut sim = Sim::new(setup);
        sim.trace(self.verbosity);
        sim.world.trace(1, format_args!("{:?}", sim.world.setup));
        let run = AssertUnwindSafe(|| run(&mut sim));
        let result = catch_unwind(run).unwrap_or_else(|panic| {
            let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(FailureKind::Panicked.because(words.unwrap_or_default()))
        });
        let mut counts = BTreeMap::new();
        sim.world.moments.iter().for_each(|(moment, _)| *counts.entry(*moment).or_default() += 1);
        let ending = sim.world.rng.u64(..) ^ sim.world.now.as_micros() as u64;
        let frames = sim.world.output.transactions.iter().flat_map(|transaction| &transaction.frames);
        let fingerprint = frames.fold(ending, |hash, frame| xxh3_64_with_seed(frame, hash));
        Outcome { failure: result.err(), counts, fingerprint }
    }

    /// Runs many seeds, on every core.
    pub fn run_all(self, seeds: Range<u64>) -> Summary {
        let summarize = |seed| {
            let Outcome { failure, counts, .. } = self.run(seed);
            Summary { failures: failure.map(|failure| (seed, failure)).into_iter().collect(), counts }
        };
        seeds.into_par_iter().map(summarize).reduce(Summary::default, Summary::merge)
    }

    /// The lowest of some seeds that fails.
    pub fn first_failure(self, seeds: Range<u64>) -> Option<(u64, Failure)> {
        let seeds: Vec<u64> = seeds.collect();
        seeds.par_iter().by_exponential_blocks().find_map_first(|&seed| Some((seed, self.run(seed).failure?)))
    }
}

impl Summary {
    fn merge(mut self, other: Summary) -> Summary {
        self.failures.extend(other.failures);
        other.counts.into_iter().for_each(|(moment, count)| *self.counts.entry(moment).or_default() += count);
        self
    }
}
