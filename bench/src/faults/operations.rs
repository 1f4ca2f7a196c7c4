//! Cases in which an operator restarts, drains, stops and rescales the job.

use super::RUN_UP;
use super::workers::expect_takeover;
use crate::patience::wait_for;
use crate::rig::{Signal, Status, Worker};
use crate::run::{Options, Report, Run};
use anyhow::{Context, Result, ensure};
use std::time::Duration;

pub fn rolling_restart(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(4);
    Run::conduct(name, &options, |run| {
        for Worker { name, .. } in run.engine.status()?.workers {
            let pid = run.engine.await_settled()?.worker(&name)?.pid;
            let aftermath = run.strike(&format!("SIGTERM to {name}"), |run| {
                run.engine.signal(pid, Signal::SIGTERM)?;
                await_unbroken(run, |status| status.worker(&name).is_ok_and(|worker| worker.pid != pid))
            })?;
            ensure!(aftermath.takeovers() + aftermath.rollbacks() == 0, "{name} left by {:?}", aftermath.causes());
        }
        for _ in 0..2 {
            let leader = run.engine.await_settled()?.leader()?.clone();
            let aftermath = run.strike("SIGTERM to the leader", |run| {
                run.engine.signal(leader.pid, Signal::SIGTERM)?;
                run.engine.await_new_leader(&leader)
            })?;
            ensure!(aftermath.takeovers() + aftermath.rollbacks() == 0, "it took {:?}", aftermath.causes());
        }
        Ok(())
    })
}

/// Waits for a status that `is_wanted`. Fails if any on the way has a task without its standbys.
fn await_unbroken(run: &Run, is_wanted: impl Fn(&Status) -> bool) -> Result<Status> {
    let is_broken = |status: &Status| {
        let ready = || status.workers.iter().flat_map(|worker| &worker.tasks).filter(|task| task.role == "standby");
        let tolerate = run.options.engine.tolerate as usize;
        status.primaries().any(|(_, task)| ready().filter(|standby| standby.is(task)).count() < tolerate)
    };
    let status = run.engine.await_status("a handover", |status| is_wanted(status) || is_broken(status))?;
    ensure!(!is_broken(&status), "a task was unprotected in epoch {}", status.epoch);
    Ok(status)
}

pub fn drain_and_scale(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers = Some(4);
    Run::conduct(name, &options, |run| {
        run.strike("two workers are added, and later taken away", |run| {
            run.engine.command("scale --workers 6")?;
            let all_work = |status: &Status| status.workers.iter().all(|worker| worker.primaries().count() > 0);
            await_unbroken(run, |status| status.workers.len() == 6 && all_work(status))?;
            let scaling = run.engine.begin_command("scale --workers 4")?;
            let status = await_unbroken(run, |status| status.workers.len() == 4)?;
            run.engine.finish_command(scaling).map(|()| status)
        })?;
        drain_despite(run, "the leader dies", |run, status| run.engine.signal(status.leader()?.pid, Signal::SIGKILL))?;
        drain_despite(run, "another worker dies", |run, status| run.engine.kill(&[status.worker("worker-2")?]))?;
        drain_despite(run, "all the others die", |run, status| {
            run.engine.destroy(&status.workers.iter().filter(|worker| worker.name != "worker-1").collect::<Vec<_>>())
        })
    })
}

fn drain_despite(run: &mut Run, what: &str, injure: impl FnOnce(&Run, &Status) -> Result<()>) -> Result<()> {
    let before = run.engine.await_settled()?;
    let drained = before.worker("worker-1")?;
    run.strike(&format!("worker-1 is drained, and meanwhile {what}"), |run| {
        let draining = run.engine.begin_command("drain worker-1")?;
        run.engine.await_status("the drain to begin", |status| status.epoch > before.epoch)?;
        injure(run, &before)?;
        run.engine.finish_command(draining)?;
        let status = run.engine.await_protected()?;
        ensure!(status.worker("worker-1").is_err(), "worker-1 is still a member");
        run.engine.signal(drained.pid, Signal::SIGTERM).map(|()| status)
    })?;
    Ok(())
}

pub fn rescale_through_kafka(name: &str, mut options: Options) -> Result<Report> {
    options.kafka.get_or_insert(None);
    rescale(name, options)
}

/// Up and down, by whole multiples and not. The load never pauses, so there are always timers and lookups to mind.
pub fn rescale(name: &str, mut options: Options) -> Result<Report> {
    (options.engine.workers, options.engine.parallelism) = (Some(4), Some(4));
    Run::conduct(name, &options, |run| {
        restart(run, "stop", 6, |_, _| Ok(()))?;
        let status = run.engine.await_settled()?;
        expect_takeover(&run.kill(&status.holders_of("score")?[..1])?)?;
        restart(run, "stop", 3, |run, status| run.engine.kill(&status.holders_of("lookup")?[..1]))?;
        restart(run, "stop", 5, |run, status| run.engine.destroy(&status.holders_of("merchant")?))?;
        restart(run, "stop", 5, |run, status| run.engine.signal(status.leader()?.pid, Signal::SIGKILL))?;
        restart(run, "cancel", 5, |_, _| Ok(()))?;
        die_while_reshaping(run)?;
        let status = run.engine.await_settled()?;
        ensure!(run.destroy(&status.holders_of("score")?)?.rollbacks() > 0, "the job did not roll back");
        Ok(())
    })
}

/// Each version migrates every card's state, and most cards are still as an earlier version left them when the next comes.
pub fn upgrade(name: &str, mut options: Options) -> Result<Report> {
    (options.engine.workers, options.engine.parallelism) = (Some(4), Some(4));
    Run::conduct(name, &options, |run| {
        upgrade_with(run, 1, None, |_, _| Ok(()))?;
        let status = run.engine.await_settled()?;
        expect_takeover(&run.kill(&status.holders_of("velocity")?[..1])?)?;
        upgrade_with(run, 2, None, |run, status| run.engine.kill(&status.holders_of("velocity")?[..1]))?;
        upgrade_with(run, 3, Some(6), |run, status| run.engine.signal(status.leader()?.pid, Signal::SIGKILL))?;
        upgrade_with(run, 4, Some(3), |run, status| run.engine.destroy(&status.holders_of("velocity")?))?;
        let status = run.engine.await_settled()?;
        ensure!(run.destroy(&status.holders_of("velocity")?)?.rollbacks() > 0, "the job did not roll back");
        run.kill_everything().map(drop)
    })
}

/// Upgrades the job, with an injury to the old version as soon as the new one's processes are waiting.
fn upgrade_with(
    run: &mut Run,
    version: u32,
    parallelism: Option<u32>,
    injure: fn(&Run, &Status) -> Result<()>,
) -> Result<()> {
    const WAITING: &str = "waits for `tarn upgrade`";
    run.hold(RUN_UP)?;
    let (before, waited) = (run.engine.await_settled()?, run.engine.count_in_logs(WAITING));
    run.strike(&format!("tarn upgrade to version {version}"), |run| {
        let upgrading = run.engine.begin_upgrade(version, parallelism)?;
        wait_for("a new process to wait", || Ok((run.engine.count_in_logs(WAITING) > waited).then_some(())))?;
        injure(run, &before)?;
        run.engine.finish_command(upgrading)?;
        run.engine.status()
    })?;
    Ok(())
}

/// Ends the job by `command`, with an injury as soon as that has begun, and starts it again.
fn restart(run: &mut Run, command: &str, parallelism: u32, injure: fn(&Run, &Status) -> Result<()>) -> Result<()> {
    run.hold(RUN_UP)?;
    let before = run.engine.await_protected()?;
    run.strike(&format!("tarn {command}, and a start at parallelism {parallelism}"), |run| {
        let ending = run.engine.begin_command(command)?;
        run.engine.await_status("the job to begin to end", |status| !status.is_running())?;
        injure(run, &before)?;
        run.engine.finish_command(ending)?;
        run.engine.relaunch(parallelism)?;
        await_parallelism(run, parallelism)
    })?;
    Ok(())
}

/// The delays are meant to fall before, in and after the dealing out of state.
fn die_while_reshaping(run: &mut Run) -> Result<()> {
    for (parallelism, delay) in [(2, 0), (7, 30), (4, 120)] {
        run.strike(&format!("SIGKILL to everything, {delay} ms into a start at parallelism {parallelism}"), |run| {
            run.engine.command("stop")?;
            run.engine.relaunch(parallelism)?;
            let has_begun = |status: &Status| status.state == "reshaping" || status.is_running();
            run.engine.await_status("the job to be reshaped", has_begun)?;
            run.hold(Duration::from_millis(delay))?;
            run.engine.kill_everything()?;
            run.engine.launch()?;
            await_parallelism(run, parallelism)
        })?;
    }
    Ok(())
}

pub fn await_parallelism(run: &Run, parallelism: u32) -> Result<Status> {
    let status = run.engine.await_status("the job to run again", Status::is_running)?;
    let last = status.primaries().map(|(_, task)| task.index).max().context("there are no tasks")?;
    ensure!(last + 1 == parallelism, "the job runs at parallelism {}, not {parallelism}", last + 1);
    Ok(status)
}
