//! Answers card authorisations within 100 ms, from features of each card over 30 days.
//!
//! ```sh
//! tarn run -- target/release/authorise
//! curl localhost:7070/serve/authorise -d '{"id": "a1", "card": "4000", "terminal": "quay", "cents": 250}'
//! ```

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::features::{Feature, FeatureValues, Featured, Features};
use tarn::{Endpoint, Id, Job, NoArguments};

#[derive(Clone, Serialize, Deserialize)]
struct Payment {
    id: Id,
    card: Id,
    terminal: Id,
    cents: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct Answer {
    id: Id,
    decision: String,
    #[serde(flatten)]
    features: FeatureValues,
}

fn decide(Featured { record: payment, features }: Featured<Payment>) -> Answer {
    let is_frantic = features.integer("count_1h") > Some(20) || features.integer("terminals_1h") > Some(10);
    let is_unusual = features.float("mean_30d").is_some_and(|mean| f64::from(payment.cents) > 5.0 * mean);
    let decision = if is_frantic || is_unusual { "decline" } else { "approve" };
    Answer { id: payment.id, decision: decision.to_owned(), features }
}

fn authorise() -> Job {
    let job = Job::new("authorise");
    let endpoint = Endpoint::new("authorise")
        .order_by("card")
        .deadline(Duration::from_millis(100))
        .fallback(serde_json::json!({"decision": "approve"}));
    let features = Features::over(["1h", "1d", "30d"])
        .with("count", Feature::count())
        .with("spent", Feature::sum(|payment: &Payment| payment.cents))
        .with("mean", Feature::mean(|payment: &Payment| payment.cents))
        .with("terminals", Feature::distinct(|payment: &Payment| payment.terminal.clone()));
    job.serve::<Payment>(endpoint)
        .key_by(|payment| payment.card.clone())
        .features("card", features)
        .map("decide", |featured, _| decide(featured))
        .reply("authorise");
    job
}

fn main() -> std::process::ExitCode {
    tarn::main(|NoArguments| authorise())
}

#[test]
fn a_card_is_declined_from_its_twenty_first_payment_in_an_hour() -> Result<(), tarn::Error> {
    let mut run = tarn::testing::TestRun::with_faults(authorise(), 2, 0)?;
    for id in (1..=21).chain([1]) {
        let payment = serde_json::json!({"id": id, "card": "4000", "terminal": "quay", "cents": 250});
        let answer = run.request("authorise", payment.to_string())?.body;
        assert_eq!((&answer["count_1h"], answer["decision"] == "decline"), (&id.into(), id == 21));
    }
    Ok(())
}
