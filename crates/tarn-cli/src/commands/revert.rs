//! `tarn upgrade --revert-if`: watching a new version's dead letters, to decide whether to go back.

use super::admin::LEADERLESS_PATIENCE;
use crate::client::Target;
use anyhow::{Context, Result, bail};
use axum::http::Method;
use std::io::{self, Write};
use std::time::{Duration, Instant};
use tarn_runtime::status::{JobState, Status};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const REMIND_INTERVAL: Duration = Duration::from_secs(5);
/// Fewer records count as this many, or else one dead letter among the first few would undo any upgrade.
const RECORDS_MIN: u64 = 100;

#[derive(clap::Args)]
pub struct Options {
    /// Go back to the old version if the new one's dead letters pass a share of the records that it has read
    #[arg(long, value_name = "'dead-letters > N%'", value_parser = percent_in)]
    pub revert_if: Option<f64>,
    /// For how long to watch the new version run
    #[arg(long, value_name = "TIME", default_value = "1m", requires = "revert_if")]
    watch: humantime::Duration,
}

fn percent_in(condition: &str) -> Result<f64, &'static str> {
    let condition = condition.replace(char::is_whitespace, "");
    let percent = condition.strip_prefix("dead-letters>").and_then(|rest| rest.strip_suffix('%')?.parse().ok());
    percent.filter(|percent| (0.0..100.0).contains(percent)).ok_or("write it like 'dead-letters > 0.1%', under 100%")
}

/// What the new version has done since it started.
pub struct Tally {
    records: u64,
    dead_letters: u64,
}

impl Tally {
    pub fn exceeds(&self, percent: f64) -> bool {
        self.dead_letters as f64 * 100.0 > percent * self.records.max(RECORDS_MIN) as f64
    }
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} in {}", super::counted(self.dead_letters, "dead letter"), super::counted(self.records, "record"))
    }
}

impl Options {
    /// Gives the tally as soon as it exceeds `percent`, or else the first that the status has after the time is over.
    pub async fn watch(&self, target: &Target, percent: f64) -> Result<Tally> {
        let (client, began) = (target.client()?, Instant::now());
        let (mut watched_logic, mut failing_since, mut told_at) = (None, None, None::<Instant>);
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            let is_over = began.elapsed() >= *self.watch;
            let status = match client.ask_leader::<Status>(Method::GET, &target.url, "/status").await {
                Err(failure)
                    if client.may_pass(&failure)
                        && failing_since.get_or_insert_with(Instant::now).elapsed() < LEADERLESS_PATIENCE =>
                {
                    continue;
                }
                answer => answer.context("the new version was running, but cannot be watched any more")?,
            };
            failing_since = None;
            if let JobState::Stopped | JobState::Cancelled | JobState::Failed = status.state {
                let why = status.error.map(|error| format!(": {error}")).unwrap_or_default();
                bail!("the job's state became {} while the new version was watched{why}", status.state);
            }
            // While no coordinator leads, the launcher gives what it last knew, which may be of the old version.
            let counts = status.records_read.zip(status.dead_letters).filter(|_| status.state == JobState::Running);
            let Some((records, dead_letters)) = counts else { continue };
            if *watched_logic.get_or_insert_with(|| status.logic.clone()) != status.logic {
                bail!("another upgrade has replaced the version that was being watched");
            }
            let tally = Tally { records, dead_letters };
            if is_over || tally.exceeds(percent) {
                return Ok(tally);
            }
            if told_at.is_none_or(|at| at.elapsed() >= REMIND_INTERVAL) {
                let _ = writeln!(
                    io::stderr(),
                    "{:6.1} s  watching the new version: {tally}",
                    began.elapsed().as_secs_f32()
                );
                told_at = Some(Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_condition_is_a_percentage_of_dead_letters() {
        assert_eq!(["dead-letters > 0.1%", "dead-letters>0 %"].map(percent_in), [Ok(0.1), Ok(0.0)]);
        let wrong =
            ["dead-letters > 0.1", "late > 1%", "dead-letters < 1%", "dead-letters > 100%", "dead-letters > NaN%"];
        assert!(wrong.into_iter().all(|condition| percent_in(condition).is_err()));
    }

    #[test]
    fn a_few_records_count_as_a_hundred() {
        let exceeds = |(dead_letters, records)| Tally { records, dead_letters }.exceeds(5.0);
        assert_eq!([(0, 0), (5, 5), (6, 6), (50, 1000), (51, 1000)].map(exceeds), [false, false, true, false, true]);
    }
}
