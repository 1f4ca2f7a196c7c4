//! The job in this process, with no servers. `crates/tarn-cli/tests/cli/fraud.rs` runs it through Kafka.

use super::*;
use serde_json::{Value, json};
use tarn::testing::TestRun;

fn job() -> Job {
    let job = Job::new("fraud");
    job.made_up_times();
    write_features(
        job.timed_source("read-history", "history", Json, Watermarks::lagging(LAG)),
        job.timed_source("read-payments", "payments", Json, Watermarks::lagging(LAG)),
        job.source("read-profiles", "profiles", Changelog(Raw, Json)),
        job.source("read-rules", "rules", Changelog(Raw, Json)),
    );
    job
}

fn payment(day: u32, cents: i64, country: &str) -> Vec<u8> {
    let at_ms = (day * DAY).as_millis();
    json!({"id": day, "at_ms": at_ms, "card": "ann", "merchant": "quay", "cents": cents, "country": country})
        .to_string()
        .into()
}

#[test]
fn the_first_payment_meets_its_history_its_profile_and_the_rules_whatever_fails() -> Result<(), tarn::Error> {
    for seed in 0..10 {
        let mut run = TestRun::with_faults(job(), 2, seed)?;
        run.send("payments", None, &payment(40, 9000, "FR"));
        for day in [5, 20, 35] {
            run.send("history", None, &payment(day, 300, "NL"));
        }
        run.send("profiles", Some(b"ann"), br#"{"home_country": "NL"}"#);
        run.send("rules", Some(b"large-abroad"), br#"{"min_times_mean": 2, "is_abroad": true}"#);
        run.send("rules", Some(b"burst"), br#"{"min_daily_count": 2}"#);
        run.end_input();
        run.step()?;

        let [row] = &run.take_text("features")[..] else { panic!("only the payment has a row") };
        let row: Value = serde_json::from_str(row)?;
        assert_eq!(row["by_card"][2], json!({"count": 3, "sum": 9600, "mean": 3200.0}));
        assert_eq!(row["alerts"], json!(["large-abroad"]));
    }
    Ok(())
}
