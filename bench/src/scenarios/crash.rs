//! `crash`: the worst of ten or more SIGKILLs.

use crate::rig::{PATIENCE, Status, Worker, wait_at_most};
use crate::run::{Options, Report, Run};
use anyhow::{Context, Result, ensure};
use std::ops::Range;
use std::time::{Duration, Instant};

const FAULTS_MIN: usize = 10;
/// The pause after each recovery, so that a fault's last late verdicts are not blamed on the next one.
const REST: Duration = Duration::from_secs(1);

pub fn run(options: &Options) -> Result<Report> {
    Run::conduct("crash", options, |run| {
        let began = Instant::now();
        let roles = Vec::from_iter(run.engine.status()?.roles());
        let mut moments = moments(options.engine.checkpoint_interval, FAULTS_MIN.max(roles.len()));
        let mut killed = Vec::new();
        for role in roles.iter().cycle().take(moments.len()) {
            await_any(run, &mut moments)?;
            let status = run.engine.await_well()?;
            let victim = choose_victim(&status, role, &killed)?;
            let rollbacks = run.kill(&[victim])?.rollbacks();
            ensure!(
                rollbacks == 0 || options.engine.tolerate == 0,
                "losing only {} made the job roll back",
                victim.name
            );
            killed.push(victim.name.clone());
            run.hold(REST)?;
        }
        run.hold(options.duration_or(0).saturating_sub(began.elapsed()))
    })
}

/// Windows in the checkpoint interval, one in each of `count` equal parts. The last lies within its last second.
fn moments(interval: Duration, count: usize) -> Vec<Range<Duration>> {
    let part = interval / count as u32;
    let mut moments: Vec<_> = (0..count as u32 - 1).map(|index| part * index..part * index + part / 2).collect();
    moments.push(interval - part.min(Duration::from_millis(700))..interval);
    moments
}

/// Waits until the time since the last checkpoint lies in one of `moments`, and removes that one.
fn await_any(run: &Run, moments: &mut Vec<Range<Duration>>) -> Result<()> {
    let limit = PATIENCE + 2 * run.options.engine.checkpoint_interval;
    let index = wait_at_most(limit, "a moment of the checkpoint interval that has had no fault yet", || {
        run.engine.status()?;
        run.engine.ensure_healthy()?;
        let age = run.checkpoint_age();
        Ok(moments.iter().position(|moment| moment.contains(&age)))
    })?;
    moments.remove(index);
    Ok(())
}

/// Of the workers that have this role, the one that has been killed least often.
fn choose_victim<'a>(status: &'a Status, role: &[String], killed: &[String]) -> Result<&'a Worker> {
    let deaths = |worker: &&Worker| killed.iter().filter(|&name| *name == worker.name).count();
    let candidates = status.workers.iter().filter(|worker| worker.runs(role));
    candidates.min_by_key(deaths).with_context(|| format!("no worker runs {role:?}"))
}
