//! The scenarios in which nothing fails.

use super::setup::Setup;
use crate::patience::wait_at_most;
use crate::rig::{Status, cpu_seconds};
use crate::run::{Report, Run};
use anyhow::Result;
use std::time::{Duration, Instant};

/// Three times peak traffic is about twice the peak rate.
const OVERLOAD_FACTOR: u64 = 3;
/// Long enough for the last timers to fire.
const WINDING_DOWN: Duration = Duration::from_secs(3);

pub fn calm(Setup { options, .. }: &Setup) -> Result<Report> {
    let duration = options.duration_or(600);
    let mut report = Run::conduct("calm", options, |run| {
        run.hold(duration)?;
        run.record_waits("before_overload");
        run.disturb(|run| {
            run.set_rate(OVERLOAD_FACTOR * options.rate());
            run.hold(duration / 10)?;
            run.set_rate(options.rate());
            // At peak traffic, what is spare needs nearly four minutes for that backlog.
            let began = Instant::now();
            wait_at_most(duration, "the backlog to clear", || {
                run.hold(Duration::from_millis(250)).map(|()| (run.backlog() < options.rate()).then_some(()))
            })?;
            run.record("backlog_cleared_s", began.elapsed().as_secs());
            run.catch_up()
        })
    })?;
    let Report { takeovers, rollbacks, leader_changes, worker_restarts, .. } = report;
    report.expect(
        takeovers + rollbacks + leader_changes == 0 && worker_restarts == 0,
        &format!(
            "nothing failed, yet there were {takeovers} takeovers, {rollbacks} rollbacks, {leader_changes} changes of \
             leader and {worker_restarts} restarts"
        ),
    );
    Ok(report)
}

/// The job has had its warm-up's load, so it has state, connections and checkpoints to look after.
pub fn idle(Setup { options, .. }: &Setup) -> Result<Report> {
    Run::conduct("idle", options, |run| {
        run.drain()?;
        run.hold(WINDING_DOWN)?;
        run.measure_from_now();
        let Status { workers, coordinators, .. } = run.engine.await_well()?;
        let pids = || workers.iter().map(|it| it.pid).chain(coordinators.iter().map(|it| it.pid));
        let (began, before) = (Instant::now(), Vec::from_iter(pids().map(cpu_seconds)));
        run.hold(options.duration_or(60))?;
        let used: Vec<f64> = pids().zip(before).map(|(pid, before)| cpu_seconds(pid) - before).collect();
        let (by_workers, by_coordinators) = used.split_at(workers.len());
        let most = |seconds: &[f64]| seconds.iter().copied().fold(0.0, f64::max);
        let seconds = began.elapsed().as_secs_f64();
        run.record_ratio("mean_worker_cores", by_workers.iter().sum::<f64>() / workers.len() as f64, seconds);
        run.record_ratio("busiest_worker_cores", most(by_workers), seconds);
        run.record_ratio("leader_cores", most(by_coordinators), seconds);
        Ok(())
    })
}
