//! The fault suite: named cases that strike real processes under load. The checker judges each, and so do the case's own
//! expectations.

mod garbage;
mod hidden_clock;
mod outages;
mod workers;

use crate::run::{Options, Report};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use std::thread;
use std::time::{Duration, Instant};

/// A case takes about this many cores, clients included.
const CORES_PER_CASE: usize = 2;
/// How long a case lets the load run before a fault, so that there are cuts, timers and lookups for it to upset.
const RUN_UP: Duration = Duration::from_secs(1);

/// One row of the suite.
struct Case {
    name: &'static str,
    /// Whether `--short` includes it.
    is_short: bool,
    promise: &'static str,
    /// Given the name and the suite's options, which it may change.
    run: fn(&str, Options) -> Result<Report>,
}

const fn short(name: &'static str, run: fn(&str, Options) -> Result<Report>, promise: &'static str) -> Case {
    Case { name, is_short: true, promise, run }
}

const fn long(name: &'static str, run: fn(&str, Options) -> Result<Report>, promise: &'static str) -> Case {
    Case { name, is_short: false, promise, run }
}

/// The slowest come first, so that the suite ends sooner when cases run side by side.
#[rustfmt::skip]
const CASES: &[Case] = &[
    short("kill-each-role", workers::kill_each_role, "a standby takes over, and no other task is restarted"),
    short("pause-each-worker", workers::pause_each, "a worker that wakes after its takeover is fenced"),
    short("lose-both-copies", workers::lose_both_copies, "the job rolls back, and what readers saw still stands"),
    short("kill-everything", outages::kill_everything, "the job resumes from its folder, with every acknowledged input"),
    short("kill-leader", outages::kill_leader, "a spare coordinator leads, and can arrange a takeover"),
    short("pause-leader", outages::pause_leader, "a leader that wakes after it was replaced does no harm"),
    short("tolerate-0", workers::tolerate_0, "without standbys, a rollback gives the right answers"),
    short("tolerate-2", workers::tolerate_2, "two workers die together, with no rollback"),
    short("tolerate-3", workers::tolerate_3, "three workers die together, with no rollback"),
    short("garbage", garbage::run, "bad frames and requests are turned away, and nothing dies or is lost"),
    short("hidden-clock", hidden_clock::run, "a stage that reads the clock itself is named, and nothing wrong commits"),
    long("kill-during-recovery", workers::kill_during_recovery, "a second death, at any point, gives no wrong answer"),
    long("risk-outage", outages::risk_service, "lookups time out only after the whole timeout, and then resume"),
    long("kill-through-kafka", workers::kill_through_kafka, "takeovers and fencing hold with a real broker"),
];

/// Which cases to run, and how.
#[derive(Debug, clap::Args)]
#[command(mut_args(gentler_default))]
pub struct Suite {
    /// The cases to run [default: all]
    names: Vec<String>,
    /// Only the cases that need no other server and suit two cores
    #[arg(long)]
    short: bool,
    /// List the cases, and run none
    #[arg(long)]
    list: bool,
    /// How many cases to run at once [default: by the number of cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=16))]
    jobs: Option<u16>,
    #[command(flatten)]
    options: Options,
}

/// A case lasts seconds, so keys are fewer, and flags, invalid inputs and checkpoints come oftener, than in a benchmark.
/// Otherwise few chains would have links on both sides of a fault.
fn gentler_default(flag: clap::Arg) -> clap::Arg {
    let default = match flag.get_long() {
        Some("rate") => "5000",
        Some("cards") => "20000",
        Some("merchants") => "2000",
        Some("terminals") => "5000",
        Some("payments-per-flag") => "50",
        Some("invalid-one-in") => "200",
        Some("checkpoint-interval") => "3s",
        Some("warm-up") => "1s",
        Some("progress") => "0s",
        _ => return flag,
    };
    flag.default_value(default)
}

/// What the suite came to.
#[derive(Default, Serialize)]
pub struct Summary {
    /// The names of the cases that passed.
    pub passed: Vec<&'static str>,
    /// The names of the others.
    pub failed: Vec<&'static str>,
}

impl Suite {
    /// Runs the chosen cases, and tells of each as it ends.
    pub fn run(&self) -> Result<Summary> {
        for name in &self.names {
            ensure!(CASES.iter().any(|case| case.name == name), "there is no case {name:?}; --list shows them all");
        }
        let is_named = |case: &Case| self.names.is_empty() || self.names.iter().any(|name| name == case.name);
        let chosen = CASES.iter().filter(|case| is_named(case) && (case.is_short || !self.short));
        if self.list {
            for Case { name, is_short, promise, .. } in chosen {
                eprintln!("{name:<22} {:<6} {promise}", if *is_short { "short" } else { "" });
            }
            return Ok(Summary::default());
        }

        let (queue, summary) = (Mutex::new(chosen), Mutex::new(Summary::default()));
        let next = || queue.lock().next();
        let cores = thread::available_parallelism().map_or(1, usize::from);
        thread::scope(|scope| {
            for _ in 0..self.jobs.map_or((cores / CORES_PER_CASE).clamp(1, 16), usize::from) {
                scope.spawn(|| std::iter::from_fn(next).for_each(|case| self.run_case(case, &summary)));
            }
        });
        Ok(summary.into_inner())
    }

    fn run_case(&self, case: &Case, summary: &Mutex<Summary>) {
        let (name, began) = (case.name, Instant::now());
        let outcome = (case.run)(name, self.options.clone());
        let seconds = began.elapsed().as_secs();
        let mut summary = summary.lock();
        match outcome {
            Ok(Report {
                correct: true,
                verdicts_checked,
                takeovers,
                rollbacks,
                refused_messages,
                refused_commits,
                ..
            }) => {
                summary.passed.push(name);
                eprintln!(
                    "ok      {name:<22} {seconds:>3} s  {verdicts_checked:>7} checked, takeovers {takeovers}, \
                     rollbacks {rollbacks}, refused messages {refused_messages} and commits {refused_commits}"
                );
            }
            failure => {
                summary.failed.push(name);
                eprintln!("FAILED  {name:<22} {seconds:>3} s  it should show that {}", case.promise);
                failure.map_or_else(|error| eprintln!("{name}: {error:#}"), |report| report.explain());
            }
        }
    }
}
