//! Many runs that are to be compared. Each gets its own line of JSON as it ends, and the last line sums them up.

use super::setup::Setup;
use crate::rig::Server;
use crate::run::{Options, Report};
use anyhow::Result;
use serde_json::{Map, Value, json};

pub struct Series {
    name: &'static str,
    /// The fields of each report that the last line repeats.
    headlines: &'static [&'static str],
    pub setup: Setup,
    runs: Vec<Map<String, Value>>,
    _broker: Option<Server>,
}

impl Series {
    pub fn start(name: &'static str, mut setup: Setup, headlines: &'static [&'static str]) -> Result<Series> {
        let _broker = setup.prepare()?;
        Ok(Series { name, headlines, setup, runs: Vec::new(), _broker })
    }

    /// A copy of the options, for one run to change.
    pub fn options(&self) -> Options {
        self.setup.options.clone()
    }

    /// Makes one run, which the fields of `labels` tell from the others. One that cannot start does not end the series.
    pub fn run(&mut self, labels: Value, run: impl FnOnce() -> Result<Report>) -> Result<()> {
        eprintln!("{}: {labels}", self.name);
        let mut report = run().unwrap_or_else(|error| Report {
            scenario: self.name.to_owned(),
            problems: vec![format!("{error:#}")],
            ..Report::default()
        });
        let mut summary = labels.as_object().cloned().unwrap_or_default();
        report.figures.insert("labels".to_owned(), labels);
        self.setup.publish(&report)?;
        let fields = serde_json::to_value(&report)?;
        let headlines = self.headlines.iter().chain(&["correct"]);
        summary.extend(headlines.filter_map(|&name| Some((name.to_owned(), fields.get(name)?.clone()))));
        self.runs.push(summary);
        Ok(())
    }

    /// Prints the last line, and returns whether every run was correct.
    pub fn finish(self) -> Result<bool> {
        let correct = self.runs.iter().all(|run| run["correct"] == true);
        println!("{}", json!({ "scenario": self.name, "runs": self.runs, "correct": correct }));
        Ok(correct)
    }
}
