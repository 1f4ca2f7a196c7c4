//! With `--record`, the judge writes down what it is told, for `bench/timing/table`: one object of JSON to a line.

use super::Role;
use super::meter::Reading;
use super::plan::{Plan, Port};
use super::report::Report;
use crate::clock::now_us;
use crate::contract::Stream;
use crate::transport::agent;
use anyhow::{Context, Result};
use clap::ValueEnum;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

/// About this many payments of a run are traced.
const TRACES: u64 = 400_000;
const STATUS_INTERVAL: Duration = Duration::from_secs(4);

/// One payment's way. The client's times are by the judge's clock, and the verdict's own are by the engine's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Trace {
    pub partition: u32,
    pub due_us: u64,
    pub acknowledged_us: u64,
    pub t_in: u64,
    pub t_merchant: u64,
    pub seen_us: u64,
    /// Whether the risk service was asked.
    pub was_looked_up: bool,
}

/// Ids are hashes, so those that this divides are a fair sample.
pub fn trace_one_in(plan: &Plan) -> Option<u64> {
    plan.record.then(|| plan.payments().div_ceil(TRACES))
}

/// A line has one of these, and `at_us`.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry<'a> {
    /// Made as the judge begins to listen, which is when the job's processes start. Replicas are brokers' numbers.
    Opening {
        hosts: BTreeMap<String, &'a [String]>,
        replicas: BTreeMap<&'a str, Vec<Vec<i32>>>,
    },
    Reading(&'a Reading),
    /// The leader's, whole.
    Status(serde_json::Value),
    Traces(&'a [Trace]),
    /// Each step's rate, beginning and end.
    Steps(Vec<(u64, u64, u64)>),
    Report(&'a Report),
}

#[derive(Serialize)]
struct Line<'a> {
    at_us: u64,
    #[serde(flatten)]
    entry: &'a Entry<'a>,
}

/// Without `--record` it keeps nothing.
pub struct Record(Option<Mutex<File>>);

impl Record {
    pub fn open(plan: &Plan, logs: &Path) -> Result<Record> {
        if !plan.record {
            return Ok(Record(None));
        }
        let path = logs.join("record.jsonl");
        let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
        let record = Record(Some(Mutex::new(file)));
        let hosts = Role::value_variants().iter().map(|&role| (role.name(), plan.hosts(role))).collect();
        let replicas = [Stream::Payments, Stream::Verdicts]
            .into_iter()
            .map(|stream| Ok((stream.name(), plan.topics().replicas(stream.name(), plan.partitions_of(stream))?)));
        record.add(&Entry::Opening { hosts, replicas: replicas.collect::<Result<_>>()? });
        Ok(record)
    }

    /// A failure spoils the record, but must not end the checking.
    pub fn add(&self, entry: &Entry<'_>) {
        let Some(file) = &self.0 else { return };
        let mut line = serde_json::to_vec(&Line { at_us: now_us(), entry }).expect("every key is text");
        line.push(b'\n');
        if let Err(error) = file.lock().write_all(&line) {
            eprintln!("cannot write the record: {error}");
        }
    }

    /// Adds the status now and then, for good. Spares refuse.
    pub fn follow_status(&self, plan: &Plan) {
        let agent = agent(Some(STATUS_INTERVAL));
        let ask = |host| {
            let mut response = agent.get(format!("http://{host}:{}/status", plan.port(Port::Status))).call().ok()?;
            let body = response.body_mut().with_config().limit(1 << 30).read_to_vec().ok()?;
            serde_json::from_slice(&body).ok().filter(|_| response.status() == 200)
        };
        while self.0.is_some() {
            plan.coordinators.iter().filter_map(ask).for_each(|status| self.add(&Entry::Status(status)));
            sleep(STATUS_INTERVAL);
        }
    }
}
