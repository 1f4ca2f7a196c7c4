//! A job with hash maps and sets in its keys, frames, state, requests, output and dead letters. Two more branches, which
//! have inputs of their own, follow a set's order.

use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::process::ExitCode;
use tarn::format::Json;
use tarn::{CallId, Job, Lookup, Outcome, SelfDescribing, Service};

#[derive(clap::Parser)]
struct Arguments {}

type Labels = HashMap<String, u32>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Labelled {
    number: u32,
    #[serde(flatten)]
    labels: Labels,
}

/// Adds up the labels' values.
struct Sums;

impl Service for Sums {
    type Request = Labels;
    type Answer = u32;

    async fn call(&self, labels: &Labels, _: CallId) -> Result<u32, tarn::Error> {
        Ok(labels.values().sum())
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
struct Listed(HashSet<u32>);

impl From<Vec<u32>> for Listed {
    fn from(ids: Vec<u32>) -> Listed {
        Listed(ids.into_iter().collect())
    }
}

impl From<Listed> for Vec<u32> {
    fn from(Listed(ids): Listed) -> Vec<u32> {
        ids.into_iter().collect()
    }
}

fn main() -> ExitCode {
    tarn::main(|Arguments {}| {
        let job = Job::new("labels");
        job.dead_letters("failed");
        let labelled = |number| Labelled { number, labels: (0..8).map(|it| (format!("label {it}"), it)).collect() };
        job.source("read", "in", Json)
            .map("label", move |number, _| SelfDescribing(labelled(number)))
            .key_by(|it| HashSet::<u32>::from_iter(it.number % 10..20))
            .lookup(
                "sum",
                Lookup::new(Sums),
                |it| Some(it.labels.clone()),
                |it, sum| (it, sum == Outcome::Answered(28)),
            )
            .try_map(
                "check",
                |(it, is_right), _| if is_right && it.number % 1000 > 0 { Ok(it) } else { Err("round".into()) },
            )
            .map_with_state("total", |it, totals: &mut Labels, _| {
                it.labels.iter().for_each(|(label, value)| *totals.entry(label.clone()).or_default() += value);
                (it.number, totals.clone())
            })
            .sink("out", Json);

        let sets = job.source::<HashSet<u32>>("read-sets", "sets", Json).key_by(|_| 0);
        sets.map("first", |set, _| set.into_iter().next()).sink("firsts", Json);
        let lists = job.source::<Vec<u32>>("read-lists", "lists", Json).key_by(|_| 0);
        lists.map_with_state("list", |ids, kept: &mut Listed, _| kept.0.extend(ids)).sink("listed", Json);
        job
    })
}
