//! The twin of `python/tests/jobs/customers.py`. `python/tests/test_debezium.py` compares both with PostgreSQL.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::format::{Debezium, Json, SchemaRegistry};
use tarn::{Job, NoArguments, SelfDescribing, Timed, Watermarks};

#[derive(Clone, Serialize, Deserialize)]
struct Customer {
    blocked: Option<bool>,
    tier: Option<i16>,
    credit: Option<String>,
    ratio: Option<String>,
    score: Option<f64>,
    born: Option<String>,
    seen: Option<String>,
    joined: Option<String>,
    paid: Option<String>,
    opens: Option<String>,
    token: Option<String>,
    notes: Option<String>,
    tags: Option<Vec<Option<String>>>,
    counts: Option<Vec<i32>>,
    extra: SelfDescribing<serde_json::Value>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Probe {
    number: i64,
    id: i64,
    at: u64,
}

impl Timed for Probe {
    fn event_time_us(&self) -> u64 {
        self.at
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Answer {
    number: i64,
    row: Option<Customer>,
}

fn answer(probe: Probe, row: Option<&Customer>) -> Answer {
    Answer { number: probe.number, row: row.cloned() }
}

fn main() -> std::process::ExitCode {
    tarn::try_main(|NoArguments| {
        let (job, watermarks) = (Job::new("rust"), Watermarks::lagging(Duration::ZERO));
        let asks = job.source::<Probe>("asks", "asks", Json).key_by(|it| it.id);
        let probes = job.timed_source::<Probe>("probes", "probes", Json, watermarks).key_by(|it| it.id);
        let formats = [
            ("json", Debezium::json()),
            ("avro", Debezium::avro(&SchemaRegistry::from_env()?)),
            ("bare", Debezium::json_without_schemas(&std::env::var("ENCODED_COLUMNS")?)?),
        ];
        for (kind, format) in formats {
            let (topic, format) = (format!("{kind}.public.customers"), format.export_time("changed_at"));
            let table = job.debezium_source(&format!("table-{kind}"), &topic, format.clone());
            asks.clone().join_table(&format!("now-{kind}"), table, answer).sink(&format!("rust-now-{kind}"), Json);
            if kind != "bare" {
                let changes = job.timed_debezium_source(&format!("versions-{kind}"), &topic, format, watermarks);
                let (answers, _) = probes.clone().join_as_of(&format!("then-{kind}"), changes, Duration::ZERO, answer);
                answers.sink(&format!("rust-then-{kind}"), Json);
            }
        }
        Ok(job)
    })
}
