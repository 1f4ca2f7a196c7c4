//! A job that reads and writes Avro and Protobuf, and whose output could not be made again by chance.

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use tarn::format::{Avro, Protobuf, SchemaRegistry};
use tarn::{Error, Job, NoArguments};

const SALE: &str = r#"{"type": "record", "name": "Sale", "fields": [
    {"name": "id", "type": "long"}, {"name": "currency", "type": "string", "default": "EUR"}]}"#;
const RECEIPT: &str = r#"{"type": "record", "name": "Receipt", "fields": [
    {"name": "id", "type": "long"}, {"name": "currency", "type": "string"},
    {"name": "draw", "type": "long"}, {"name": "previous", "type": ["null", "long"]}]}"#;
const NUMBERS: &str = r#"syntax = "proto3"; message Unused {} message Number { int64 value = 1; }"#;
/// The test writes a message with this schema id.
const NEVER_REGISTERED: u32 = 0x0102_0304;

#[derive(Clone, Serialize, Deserialize)]
struct Sale {
    id: i64,
    currency: String,
}

#[derive(Clone, Serialize, Deserialize)]
struct Receipt {
    id: i64,
    currency: String,
    draw: i64,
    /// The key's draw before this one.
    previous: Option<i64>,
}

#[derive(Clone, prost::Message, Serialize, Deserialize)]
struct Number {
    #[prost(int64, tag = "1")]
    value: i64,
}

fn sales() -> Result<Job, Error> {
    let (job, registry) = (Job::new("sales"), SchemaRegistry::from_env()?.reject_id(NEVER_REGISTERED));
    job.dead_letters("dead");
    // One stream of gifts is read without the registry, so it goes on whatever that answers.
    let checked = job.source("read-tips", "tips", Protobuf::reader(&registry, "google.protobuf.Int64Value"));
    let gifts = job.source("read-gifts", "gifts", Protobuf::one_type()).union(checked);
    let gifts = gifts.map("gift", |number: Number, _| Sale { id: number.value, currency: "none".into() });
    let sales = job.source("read", "sales", Avro::new(&registry, SALE)?).union(gifts).key_by(|sale| sale.id % 10);
    let receipts = sales.map_with_state("draw", |Sale { id, currency }, last: &mut Option<i64>, cx| {
        let draw = cx.random() as i64;
        Receipt { id, currency, draw, previous: last.replace(draw) }
    });
    receipts.clone().sink("receipts", Avro::new(&registry, RECEIPT)?);
    let draws = receipts.map("number", |receipt, _| Number { value: receipt.draw });
    draws.sink("draws", Protobuf::writer(&registry, NUMBERS, "Number")?);
    Ok(job)
}

fn main() -> ExitCode {
    tarn::try_main(|NoArguments| sales())
}
