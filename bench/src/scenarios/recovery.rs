//! The scenarios in which processes are killed, again and again.

use super::campaign::{Moment, REST, Victims, expect_no_rollback, spread, wage};
use super::setup::Setup;
use crate::rig::{Status, Worker};
use crate::run::{Report, Run};
use anyhow::{Context, Result, ensure};
use std::time::{Duration, Instant};

/// One stage of each task on a payment's way.
const ROAD: [&str; 5] = ["decode", "lookup", "merchant", "terminal", "decide"];
/// How long the coordinator is given to spread the load again.
const EVENING_OUT: Duration = Duration::from_secs(10);

pub fn crash(setup: &Setup) -> Result<Report> {
    Run::conduct("crash", &setup.options, |run| {
        let began = Instant::now();
        let moments = spread(run, setup.faults_for(Victims::of(run)?.role_count()));
        kill_at(run, moments)?;
        run.hold(setup.options.duration_or(0).saturating_sub(began.elapsed()))
    })
}

/// Kills one worker at each of `moments`.
pub fn kill_at(run: &mut Run, moments: Vec<Moment>) -> Result<()> {
    let mut victims = Victims::of(run)?;
    wage(run, moments, |run, status, _| {
        let aftermath = run.kill(&[victims.next(status)?])?;
        expect_no_rollback(run, &aftermath)
    })
}

pub fn coordinator(setup: &Setup) -> Result<Report> {
    Run::conduct("coordinator", &setup.options, |run| {
        wage(run, spread(run, setup.faults_for(2)), |run, _, turn| {
            let aftermath = if turn % 2 == 0 { run.kill_leader()? } else { run.pause_leader()? };
            let recoveries = aftermath.takeovers() + aftermath.rollbacks();
            ensure!(recoveries == 0, "a change of leader was blamed on a worker: {:?}", aftermath.causes());
            Ok(())
        })
    })
}

/// The two worst pairs by turns: a task with its consumer, and a task with one of its standbys.
pub fn neighbours(setup: &Setup) -> Result<Report> {
    Run::conduct("neighbours", &setup.options, |run| {
        wage(run, spread(run, setup.faults_for(2 * ROAD.len())), |run, status, turn| {
            let place = turn / 2 % ROAD.len();
            let holders = status.holders_of(ROAD[place])?;
            let second = match ROAD.get(place + 1).filter(|_| turn % 2 == 0) {
                Some(next) => other_runner(status, next, holders[0])?,
                None => holders.get(1).context("a task has no standby")?,
            };
            let aftermath = run.kill(&[holders[0], second])?;
            expect_no_rollback(run, &aftermath)
        })
    })
}

fn other_runner<'a>(status: &'a Status, stage: &str, first: &Worker) -> Result<&'a Worker> {
    let mut others = status.primaries().filter(|(worker, _)| worker.pid != first.pid);
    let found = others.find(|(_, task)| task.stages.iter().any(|name| name == stage));
    Ok(found.with_context(|| format!("only {} runs stage {stage:?}", first.name))?.0)
}

pub fn rolling(setup: &Setup) -> Result<Report> {
    Run::conduct("rolling", &setup.options, |run| {
        let workers = run.engine.status()?.workers;
        for Worker { name, .. } in workers.iter().cycle().take(setup.faults_for(workers.len())) {
            let status = run.engine.await_well()?;
            let aftermath = run.kill(&[status.worker(name)?])?;
            expect_no_rollback(run, &aftermath)?;
            run.hold(REST)?;
        }
        run.hold(EVENING_OUT)?;
        record_spread(run)
    })
}

/// Each worker's tasks, and the records that they take in. Tasks are placed by their work, and not by their number.
fn record_spread(run: &mut Run) -> Result<()> {
    let before = run.engine.await_settled()?;
    run.hold(3 * REST)?;
    let after = run.engine.status()?;
    let taken = |worker: &Worker| {
        let earlier = before.worker(&worker.name).map_or(0, |earlier| earlier.counter("records"));
        worker.counter("records").saturating_sub(earlier) as f64
    };
    let records: Vec<f64> = after.workers.iter().map(taken).collect();
    let mean = records.iter().sum::<f64>() / records.len() as f64;
    run.record("primaries_by_worker", Vec::from_iter(after.workers.iter().map(|it| it.primaries().count())));
    run.record("standbys_by_worker", Vec::from_iter(after.workers.iter().map(|it| it.standbys().count())));
    run.record_ratio("busiest_worker_over_mean", records.into_iter().fold(0.0, f64::max), mean);
    Ok(())
}

pub fn rollback(setup: &Setup) -> Result<Report> {
    Run::conduct("rollback", &setup.options, |run| {
        wage(run, spread(run, setup.faults_for(ROAD.len())), |run, status, turn| {
            let stage = ROAD[turn % ROAD.len()];
            let rollbacks = run.destroy(&status.holders_of(stage)?)?.rollbacks();
            ensure!(rollbacks > 0, "every copy of a {stage:?} task was destroyed, yet the job did not roll back");
            Ok(())
        })
    })
}
