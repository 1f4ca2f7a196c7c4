//! A record gets the same answer live, in a catch-up and in a backfill.
//!
//! Each seed draws a [pipeline](pipelines) and its input. The [reference](reference) runs it with one task and no delays, and
//! each mode is held against that. All that a mode need not get right is listed in [`exclusions`].
//!
//! `TARN_SEEDS=N` runs more seeds, and `TARN_SEED=N` only one.

mod backfills;
mod cases;
mod exclusions;
mod fast_clock;
mod live;
mod pipelines;
mod reference;

use exclusions::{EXCLUSIONS, Reason};
use pipelines::Case;
use reference::{Outputs, Reference};
use std::collections::BTreeMap;
use std::ops::Range;

const SEEDS: u64 = 120;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    /// Uneven steps, quiet spells, and jumps of the watermark.
    Live,
    /// The same with a stop now and then.
    StoppedLive,
    /// All input has waited, and tasks crash.
    CatchUp,
    /// The same with a stop in the middle.
    StoppedCatchUp,
    /// A catch-up in which each message's timestamp is hours before its record's time.
    OldTimestamps,
    /// History is sent to a running job.
    History,
    /// Its lookups call their services, unless that is refused.
    Backfill,
}

#[test]
fn live() {
    check(Mode::Live, |case, reference| live::with_jumps(case, reference, false));
}

#[test]
fn live_with_stops() {
    check(Mode::StoppedLive, |case, reference| live::with_jumps(case, reference, true));
}

#[test]
fn in_a_catch_up() {
    check(Mode::CatchUp, |case, reference| live::catch_up(case, reference, false));
}

#[test]
fn in_a_catch_up_that_is_stopped() {
    check(Mode::StoppedCatchUp, |case, reference| live::catch_up(case, reference, true));
}

#[test]
fn in_a_catch_up_with_old_timestamps() {
    check(Mode::OldTimestamps, |case, reference| live::catch_up(case, reference, false));
}

#[test]
fn in_history_beside_live_records() {
    check(Mode::History, live::history);
}

fn seeds() -> Range<u64> {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    number("TARN_SEED").map_or(0..number("TARN_SEEDS").unwrap_or(SEEDS), |seed| seed..seed + 1)
}

/// Fails if any difference has no exclusion, or if an open bug's exclusion is no longer needed.
fn check(mode: Mode, run: impl Fn(&Case, &Reference) -> Result<Outputs, tarn::Error>) {
    let own = Vec::from_iter(EXCLUSIONS.iter().filter(|it| it.modes.contains(&mode)));
    let (mut failures, mut excused, mut compared) = (Vec::new(), BTreeMap::<&str, usize>::new(), 0);
    for seed in seeds() {
        let case = Case::new(seed, mode);
        let reference = Reference::of(&case).unwrap();
        let outputs = run(&case, &reference).unwrap_or_else(|error| panic!("seed {seed}, {}: {error}", case.recipe()));
        let differences = reference.differences(&outputs);
        compared += case.probes().iter().filter(|probe| !own.iter().any(|it| it.covers_all_of(probe))).count();
        for difference in differences {
            match own.iter().find(|it| (it.applies)(difference.kind, &difference.probe)) {
                Some(exclusion) => *excused.entry(exclusion.name).or_default() += 1,
                None => failures.push(format!("seed {seed}: {difference}, in {}", case.recipe())),
            }
        }
    }
    println!("{mode:?}: {compared} outputs were compared with no exclusion, and these differed with one: {excused:?}");
    assert!(failures.is_empty(), "{} outputs differ:\n{}", failures.len(), failures.join("\n"));
    for bug in own.iter().filter(|it| it.reason == Reason::OpenBug && seeds().count() as u64 >= SEEDS) {
        assert!(excused.contains_key(bug.name), "{:?} no longer shows in {mode:?}, so remove its exclusion", bug.name);
    }
}
