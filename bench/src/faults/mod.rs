//! The fault suite: named cases that strike real processes under load. The checker judges each, and so do the case's own
//! expectations.

mod checkpoints;
mod cluster;
mod far_bucket;
mod finality;
mod garbage;
mod hidden_clock;
mod lenders;
mod local;
mod operations;
mod outages;
mod savepoints;
mod split;
mod thin;
mod tls;
mod workers;

use crate::rig::sandbox;
use crate::run::{Options, Report};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use std::thread;
use std::time::{Duration, Instant};

/// A case gets this many cores, clients included: under `tarn run`, and on a cluster with its servers. It needs half as many
/// on average, but a takeover or a start comes in a burst.
const CORES_PER_CASE: usize = 4;
const CORES_PER_CLUSTER_CASE: usize = 8;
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

/// The cases that need only `tarn run`. The slowest come first, so that the suite ends sooner when cases run side by side.
#[rustfmt::skip]
const CASES: &[Case] = &[
    short("local-recovery", local::recovery, "a rollback or a restart downloads only the tasks that have no copy left"),
    short("lazy-copies", checkpoints::lazy_copies, "a standby that has yet to get all its files takes over, with no rollback"),
    short("lazy-reads", far_bucket::lazy_reads, "a takeover and a rollback catch up long before their downloads end"),
    short("lenders", lenders::under_faults, "lenders serve a new primary, and one that is wrong, paused or dead costs only time"),
    short("thin-standbys", thin::two_losses, "a primary and its whole standby die together, and a thin one takes over"),
    short("shared-files", checkpoints::shared_files, "a new primary uploads what has changed, and a rollback restores that"),
    short("kill-each-role", workers::kill_each_role, "a standby takes over, and no other task is restarted"),
    short("pause-each-worker", workers::pause_each, "a worker that wakes after its takeover is fenced"),
    short("pause-and-return", workers::pause_and_return, "a woken worker is sent what has changed, and runs on from it"),
    short("pause-and-count", workers::pause_and_count, "a woken worker is sent a few bytes for each record, and no more"),
    short("lose-both-copies", workers::lose_both_copies, "the job rolls back, and what readers saw still stands"),
    short("upgrade", operations::upgrade, "new versions take over in turn, whatever dies before, during and after"),
    short("rescale", operations::rescale, "a stopped job goes on at another parallelism, whatever dies meanwhile"),
    short("savepoints", savepoints::relay, "the chains go on from savepoints that were taken under faults"),
    short("serve", crate::serving::under_every_fault, "each request is scored once, and its retries get the same answer"),
    short("import", savepoints::import, "every card goes on from its row in a file, which is read only once"),
    short("rolling-restart", operations::rolling_restart, "SIGTERM to each process in turn never leaves a task unprotected"),
    short("drain-and-scale", operations::drain_and_scale, "added workers take load, and a drain outlasts any failure"),
    short("kill-everything", outages::kill_everything, "the job resumes from its folder, with every acknowledged input"),
    short("kill-leader", outages::kill_leader, "a spare coordinator leads, and can arrange a takeover"),
    short("pause-leader", outages::pause_leader, "a leader that wakes after it was replaced does no harm"),
    short("local-finality", finality::run, "output that did not wait for the frontier outlasts takeovers and a rollback"),
    short("tolerate-0", workers::tolerate_0, "without standbys, a rollback gives the right answers"),
    short("tolerate-2", workers::tolerate_2, "two workers die together, with no rollback"),
    short("tolerate-3", workers::tolerate_3, "three workers die together, with no rollback"),
    short("garbage", garbage::run, "bad frames and requests are turned away, and nothing dies or is lost"),
    short("tls", tls::run, "under TLS, takeovers and copies work, and strangers learn and change nothing"),
    short("hidden-clock", hidden_clock::run, "a stage that reads the clock itself is named, and nothing wrong commits"),
    long("damaged-local-copies", local::damage, "a damaged local copy of a checkpoint gives way to the store's"),
    long("lazy-copies-no-store", checkpoints::lazy_copies_without_store, "a task that waits for its files holds up no worker"),
    long("lenders-erased", lenders::erased, "an erasure ends the loans of older checkpoints"),
    long("lenders-timed", lenders::timed, "takeovers and rollbacks are right with any number of lenders"),
    long("split", split::under_faults, "a doubled job starts from its parents' files, wherever they are and whatever dies"),
    long("split-timed", split::timed, "a job that is doubled twice fetches next to nothing"),
    long("thin-standbys-erased", thin::erased, "an erasure reaches thin standbys, which can take over afterwards"),
    long("thin-timed-far", thin::timed_far, "five thin takeovers and five rollbacks are right, with a far bucket"),
    long("thin-timed-small", thin::timed_small, "the same with eight small stores"),
    long("thin-timed-starved", thin::timed_starved, "the same, and one of those is three times slower"),
    long("kill-during-recovery", workers::kill_during_recovery, "a second death, at any point, gives no wrong answer"),
    long("risk-outage", outages::risk_service, "lookups time out only after the whole timeout, and then resume"),
    long("rescale-through-kafka", operations::rescale_through_kafka, "the same as rescale, with a single broker"),
    long("kill-through-kafka", workers::kill_through_kafka, "takeovers and fencing hold with a single broker"),
];

/// Which cases to run, and how.
#[derive(Debug, clap::Args)]
#[command(mut_args(gentler_default))]
pub struct Suite {
    /// The cases to run [default: all]
    names: Vec<String>,
    /// Only the cases that `make test` runs
    #[arg(long)]
    short: bool,
    /// Leave this case out; may be repeated
    #[arg(long, value_name = "NAME")]
    skip: Vec<String>,
    /// Leave out the cases that need a cluster, and so root, namespaces and loop devices
    #[arg(long)]
    skip_cluster: bool,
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
        Some("sink") => "idempotent",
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
    /// The names of those that `--skip-cluster` left out.
    pub skipped: Vec<&'static str>,
}

impl Suite {
    /// Runs the chosen cases, and tells of each as it ends.
    pub fn run(&self) -> Result<Summary> {
        for name in self.names.iter().chain(&self.skip) {
            let is_known = CASES.iter().chain(cluster::CASES).any(|case| case.name == name);
            ensure!(is_known, "there is no case {name:?}; --list shows them all");
        }
        let (mut sandboxed, plain) = (self.choose(cluster::CASES), self.choose(CASES));
        let mut summary = Summary::default();
        if self.list {
            for (place, cases) in [("local", plain), ("cluster", sandboxed)] {
                for Case { name, is_short, promise, .. } in cases {
                    eprintln!("{name:<22} {:<6} {place:<8} {promise}", if *is_short { "short" } else { "" });
                }
            }
            return Ok(summary);
        }
        if self.skip_cluster {
            summary.skipped = sandboxed.drain(..).map(|case| case.name).collect();
            summary.skipped.iter().for_each(|name| eprintln!("SKIPPED {name}"));
        }
        ensure!(sandboxed.len() + plain.len() > 0, "these flags leave no case to run; --list shows them all");
        if !sandboxed.is_empty() {
            sandbox::check().context(
                "no cluster can be made here; to leave out the cases that need one, give --skip-cluster, or \
                 SKIP_CLUSTER=1 to make",
            )?;
            sandbox::enter()?;
        }
        let summary = Mutex::new(summary);
        self.run_side_by_side(sandboxed, plain, &summary);
        Ok(summary.into_inner())
    }

    fn choose(&self, cases: &'static [Case]) -> Vec<&'static Case> {
        let is_in = |names: &[String], case: &Case| names.iter().any(|name| name == case.name);
        let is_named = |case: &&Case| (self.names.is_empty() || is_in(&self.names, case)) && !is_in(&self.skip, case);
        cases.iter().filter(is_named).filter(|case| case.is_short || !self.short).collect()
    }

    fn run_side_by_side(&self, sandboxed: Vec<&Case>, plain: Vec<&Case>, summary: &Mutex<Summary>) {
        let cores_each = if sandboxed.is_empty() { CORES_PER_CASE } else { CORES_PER_CLUSTER_CASE };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let queue = Mutex::new(sandboxed.into_iter().chain(plain));
        let next = || queue.lock().next();
        thread::scope(|scope| {
            for _ in 0..self.jobs.map_or((cores / cores_each).clamp(1, 16), usize::from) {
                scope.spawn(|| std::iter::from_fn(next).for_each(|case| self.run_case(case, summary)));
            }
        });
    }

    fn run_case(&self, case: &Case, summary: &Mutex<Summary>) {
        let (name, began) = (case.name, Instant::now());
        let outcome = (case.run)(name, self.options.clone());
        let seconds = began.elapsed().as_secs();
        let mut summary = summary.lock();
        match &outcome {
            Ok(report) if report.correct => {
                summary.passed.push(name);
                let Report { verdicts_checked, takeovers, rollbacks, worst_wait_ms, .. } = report;
                eprintln!(
                    "ok      {name:<22} {seconds:>4} s  {verdicts_checked:>7} checked, takeovers {takeovers}, \
                     rollbacks {rollbacks}, worst wait {worst_wait_ms:.0} ms"
                );
            }
            failure => {
                summary.failed.push(name);
                eprintln!("FAILED  {name:<22} {seconds:>4} s  it should show that {}", case.promise);
                failure.as_ref().map_or_else(|error| eprintln!("{name}: {error:#}"), Report::explain);
            }
        }
        outcome.iter().flat_map(|report| &report.notes).for_each(|note| eprintln!("        {note}"));
    }
}
