//! What a record costs in `features`, and how many bytes it adds to a cut, for keys from quiet to very busy.
//!
//! Run it with `cargo bench --workspace --bench features`. `bench/features.py` is its twin.

use tarn::features::{Feature, Features};
use tarn::format::Json;
use tarn::testing::TestRun;

const DAYS_US: u64 = 31 * 86_400_000_000;
const STEP_RECORDS: u64 = 200;
const TIMED_STEPS: u64 = 200;

/// A card, a time, an amount and a terminal.
type Payment = (u64, u64, u32, u32);

fn job(has_sketches: bool) -> tarn::Job {
    let cents = |it: &Payment| it.2;
    let mut features = Features::over(["1m", "1h", "1d", "30d"]).time(|it: &Payment| it.1);
    features = features.with("count", Feature::count()).with("sum", Feature::sum(cents));
    features = features.with("mean", Feature::mean(cents)).with("max", Feature::max(cents));
    if has_sketches {
        features = features.with("terminals", Feature::distinct(|it: &Payment| it.3));
        features = features.with("p95", Feature::quantile(cents, 0.95));
    }
    let job = tarn::Job::new("features");
    let answers = job.source("read", "in", Json).key_by(|it: &Payment| it.0).features("card", features);
    answers.filter("drop", |_, _| false).sink("out", Json);
    job
}

fn main() -> Result<(), tarn::Error> {
    println!(
        "| keys | records of each in a month | seconds late, at most | sketches | µs a record | bytes a record in cuts |"
    );
    for (keys, each, late_s) in
        [(50_000, 3, 0), (5000, 90, 0), (200, 2000, 0), (10, 40_000, 0), (1, 400_000, 0), (1, 400_000, 600)]
    {
        for has_sketches in [false, true] {
            let (mut run, mut rng) = (TestRun::new(job(has_sketches), 1)?, fastrand::Rng::with_seed(1));
            let (mut time_us, gap_us) = (run.now_us() - 2 * DAYS_US, DAYS_US / (keys * each));
            let mut cut_bytes = 0;
            for steps in [keys * each / STEP_RECORDS, TIMED_STEPS] {
                (cut_bytes, _) = (0, run.take_busy());
                for step in 1..=steps {
                    for _ in 0..STEP_RECORDS {
                        time_us += gap_us;
                        let at_us = time_us - rng.u64(..=late_s * 1_000_000);
                        let cents = 10f64.powf(2.0 + 3.0 * rng.f64()) as u32;
                        run.send("in", None, &serde_json::to_vec(&(rng.u64(..keys), at_us, cents, rng.u32(..)))?);
                    }
                    run.step()?;
                    cut_bytes += if step % 10 == 0 { run.cut()? } else { 0 };
                }
            }
            let (records, busy) = ((TIMED_STEPS * STEP_RECORDS) as f64, run.take_busy()[1]);
            let (micros, bytes) = (busy.as_secs_f64() * 1e6 / records, cut_bytes as f64 / records);
            println!("| {keys} | {each} | {late_s} | {has_sketches} | {micros:.1} | {bytes:.0} |");
        }
    }
    Ok(())
}
