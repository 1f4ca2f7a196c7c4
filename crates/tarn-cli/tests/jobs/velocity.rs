//! The twin of `python/tests/jobs/velocity.py`. `python/tests/test_features.py` compares both with a batch query.

use serde::{Deserialize, Serialize};
use tarn::features::{Feature, Features};
use tarn::format::Json;

#[derive(Clone, Serialize, Deserialize)]
struct Event {
    id: u64,
    card: u64,
    at_us: u64,
    /// A chargeback has neither.
    cents: Option<i64>,
    terminal: Option<String>,
}

#[derive(clap::Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    release: u32,
}

fn main() -> std::process::ExitCode {
    tarn::main(|Arguments { release }| {
        let job = tarn::Job::new("velocity");
        job.version(release);
        let cents = |it: &Event| it.cents;
        let features = match release {
            0 => Features::over(["1m", "1h", "30d"]).with("least", Feature::min(cents)),
            _ => Features::over(["1m", "1d", "30d"]),
        };
        let features = features
            .time(|it| it.at_us)
            .unchanged_in(release)
            .with("count", Feature::count().when(|it: &Event| it.cents.is_some()))
            .with("chargebacks", Feature::count().when(|it: &Event| it.cents.is_none()))
            .with("spent", Feature::sum(cents))
            .with("mean", Feature::mean(cents))
            .with("most", Feature::max(cents))
            .with("terminals", Feature::distinct(|it: &Event| it.terminal.clone()))
            .with("p90", Feature::quantile(cents, 0.9));
        let [payments, chargebacks] = ["payments", "chargebacks"].map(|it| job.source(&format!("read-{it}"), it, Json));
        let answers = payments.union(chargebacks).key_by(|it: &Event| it.card).features("card", features);
        let numbered = answers.map_with_state("number", |answer, count: &mut u64, _| {
            *count += 1;
            (*count, answer)
        });
        numbered.sink("out", Json);
        job
    })
}
