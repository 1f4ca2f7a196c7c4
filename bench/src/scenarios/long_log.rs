//! `long-log`: a takeover that must replay a very long log, from the disks of the tasks before it.

use super::campaign::expect_no_rollback;
use super::setup::Setup;
use crate::rig::{Status, Task, Worker, drop_cached_pages, resident_bytes};
use crate::run::{Report, Run};
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A payment is a record in this many sent logs.
const SHUFFLES: u64 = 4;
/// How long the usual rate of each task is measured for, before the kill.
const SAMPLE: Duration = Duration::from_secs(3);
/// About how many records the tasks keep in memory, before any goes to disk.
const RECORDS_IN_MEMORY: u64 = 20_000_000;

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// How many records the sent logs must have on disk before the kill
    #[arg(long, default_value_t = 75_000_000)]
    records: u64,
    /// Kill a worker that runs this stage. With one task a worker, `reorder` cuts off no other task's input
    #[arg(long, value_name = "STAGE", default_value = "decode")]
    victim: String,
    #[command(flatten)]
    setup: Setup,
}

pub fn run(Flags { records, victim, setup }: Flags) -> Result<bool> {
    setup.at_full_size().perform(|setup| fill_and_kill(setup, records, &victim))
}

fn fill_and_kill(setup: &Setup, records: u64, stage: &str) -> Result<Report> {
    let mut options = setup.options.clone();
    let filling = Duration::from_secs((records + RECORDS_IN_MEMORY) / (SHUFFLES * options.rate()));
    let interval = options.engine.checkpoint_interval.max(2 * (filling + options.warm_up + SAMPLE));
    options.engine.checkpoint_interval = interval;
    options.engine.extra_flags.push(format!("--cut-interval={}s", interval.as_secs()));
    Run::conduct("long-log", &options, |run| {
        let began = Instant::now();
        while records_on_disk(run) < records {
            ensure!(began.elapsed() < interval, "the sent logs have only {} records on disk", records_on_disk(run));
            run.hold(Duration::from_secs(1))?;
        }
        let usual = Lap::over(run, |run| run.hold(SAMPLE).and_then(|()| run.engine.await_well()))?;
        let runs_stage = |worker: &&Worker| worker.primaries().any(|task| task.stages.iter().any(|it| it == stage));
        let victim =
            usual.after.workers.iter().find(runs_stage).with_context(|| format!("no stage is called {stage}"))?;
        // Waiting for the disk to be written may hold the workers up.
        run.disturb(|run| usual.after.workers.iter().try_for_each(|it| drop_cached_pages(&run.engine.folder(it)?)))?;
        let workers = || usual.after.workers.iter();
        run.record("sent_log_disk_records", records_on_disk(run));
        run.record("sent_log_disk_bytes", workers().map(|it| it.counter("sent_log_disk_bytes")).sum::<u64>());
        run.record("worker_rss_bytes_before_kill", workers().map(|it| resident_bytes(it.pid)).max());

        let aftermath = run.strike(&format!("SIGKILL to {}", victim.name), |run| {
            run.engine.kill(&[victim])?;
            let noticed = run.engine.await_dismissal(&[victim])?;
            let replay = Lap::over(run, |run| run.engine.await_status("the replay to end", Status::is_running))?;
            record_replay(run, victim, &usual, &replay);
            Ok(noticed)
        })?;
        expect_no_rollback(run, &aftermath)
    })
}

/// The workers count bytes on disk, and bytes sent. The records sent are known from the verdicts.
fn records_on_disk(run: &Run) -> u64 {
    let watch = run.engine.watch();
    let record_bytes = watch.counter("payload_bytes") as f64 / (SHUFFLES * run.verdict_count()).max(1) as f64;
    (watch.counter("sent_log_disk_bytes") as f64 / record_bytes.max(1.0)) as u64
}

/// The status at both ends of a stretch of time.
struct Lap {
    before: Status,
    after: Status,
    seconds: f64,
}

impl Lap {
    fn over(run: &Run, wait: impl FnOnce(&Run) -> Result<Status>) -> Result<Lap> {
        let (before, began) = (run.engine.status()?, Instant::now());
        Ok(Lap { before, after: wait(run)?, seconds: began.elapsed().as_secs_f64() })
    }

    /// The records a second that this task took in.
    fn rate(&self, task: &Task) -> f64 {
        let count = |status: &Status| status.primaries().find(|(_, it)| it.is(task)).map_or(0, |(_, it)| it.records);
        count(&self.after).saturating_sub(count(&self.before)) as f64 / self.seconds
    }
}

/// How fast the victim's tasks replayed, and what share of their usual rate the others kept meanwhile, by first stage.
fn record_replay(run: &mut Run, victim: &Worker, usual: &Lap, replay: &Lap) {
    let replay_rate: f64 = victim.primaries().map(|task| replay.rate(task)).sum();
    run.record_ratio("replay_s", replay.seconds, 1.0);
    run.record("replayed_records_per_second", replay_rate as u64);
    run.record_ratio("replay_over_live_rate", replay_rate, victim.primaries().map(|task| usual.rate(task)).sum());
    let mut rates: BTreeMap<&str, (f64, f64)> = BTreeMap::new();
    for (_, task) in usual.after.primaries().filter(|(worker, _)| worker.pid != victim.pid) {
        let (during, before) = rates.entry(&task.stages[0]).or_default();
        (*during, *before) = (*during + replay.rate(task), *before + usual.rate(task));
    }
    let percent = |(stage, (during, before)): (&str, (f64, f64))| (stage.to_owned(), (100.0 * during / before) as u64);
    run.record("live_rate_kept_percent", serde_json::Value::from_iter(rates.into_iter().map(percent)));
}
