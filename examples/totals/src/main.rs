//! A first job: the running total of each shop's sales, with JSON in and out.
//!
//! ```text
//! tarn run -- target/release/totals
//! echo '{"shop": "quay", "cents": 250}' | tarn send sales
//! tarn tail totals
//! ```

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use tarn::format::{Json, Raw};
use tarn::{Job, NoArguments};

#[derive(Clone, Serialize, Deserialize)]
struct Sale {
    shop: String,
    cents: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Total {
    shop: String,
    cents: u64,
}

fn totals() -> Job {
    let job = Job::new("totals");
    let (sales, rejects) = job.source_with_rejects("read", "sales", Json);
    rejects.sink("rejects", Raw);
    sales
        .key_by(|sale: &Sale| sale.shop.clone())
        .map_with_state("add", |sale, cents: &mut u64, _| {
            *cents = cents.saturating_add(sale.cents);
            Total { shop: sale.shop, cents: *cents }
        })
        .sink("totals", Json);
    job
}

fn main() -> ExitCode {
    tarn::main(|NoArguments| totals())
}

#[test]
fn a_total_survives_a_crash() -> Result<(), tarn::Error> {
    let mut run = tarn::testing::TestRun::new(totals(), 2)?;
    run.send("sales", None, br#"{"shop": "quay", "cents": 250}"#);
    run.step()?;
    run.crash()?;
    run.send("sales", None, br#"{"shop": "quay", "cents": 100}"#);
    run.step()?;
    assert_eq!(run.take_text("totals"), [r#"{"shop":"quay","cents":250}"#, r#"{"shop":"quay","cents":350}"#]);
    Ok(())
}
