//! Workers' disks that fill up, slow down and lie.

use super::{OUTAGE, conduct, expect_no_rollback, force_rollback, with_flags};
use crate::faults::RUN_UP;
use crate::faults::workers::expect_takeover;
use crate::patience::wait_for;
use crate::rig::{Machine, Status};
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};
use std::time::Duration;

/// Damage is this dense, so that every block of a file has some.
const STRIDE_BYTES: usize = 1024;

/// More state than memory, so that workers write and read their disks all the time.
fn spilling(mut options: Options) -> Options {
    options.parameters.profile_bytes = 4096;
    with_flags(options, &["--memory=24MiB"])
}

/// Waits until the machine's process has ended by itself, and returns what it logged from `log_start` on.
fn await_exit(run: &Run, machine: &Machine, pid: u32, log_start: usize) -> Result<String> {
    wait_for(&format!("{} to notice its disk", machine.name), || {
        run.engine.ensure_healthy()?;
        Ok((machine.pid() != Some(pid)).then(|| machine.read_log().split_off(log_start)))
    })
}

pub fn full(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        let status = run.engine.await_settled()?;
        let victim = status.holders_of("merchant")?[0];
        let machine = site.cluster.machine(&victim.name)?;
        let aftermath = run.strike(&format!("the disk of {} is full", victim.name), |run| {
            // Whatever the worker frees is taken too.
            wait_for("the worker to say that its disk is full", || {
                machine.disk.fill()?;
                let log = machine.read_log();
                Ok((machine.pid() != Some(victim.pid) && log.contains("No space left")).then_some(()))
            })?;
            let noticed = run.engine.await_dismissal(&[victim])?;
            run.engine.await_protected()?;
            machine.disk.fill()?;
            run.engine.await_checkpoint()?;
            run.catch_up()?;
            machine.disk.make_room()?;
            Ok(noticed)
        })?;
        expect_takeover(&aftermath)
    })
}

/// First one disk is nearly full, and then all are.
pub fn scarce(name: &str, options: Options) -> Result<Report> {
    const LEFT_BYTES: u64 = 28 << 20;
    let says_so = |status: &Status| status.warnings.iter().any(|it| it.contains("for lack of disk space"));
    conduct(name, options, &[], |run, site| {
        let status = run.engine.await_settled()?;
        let victim = status.holders_of("merchant")?[0];
        let disk = &site.cluster.machine(&victim.name)?.disk;
        let aftermath = run.strike(&format!("the disk of {} is nearly full", victim.name), |run| {
            disk.fill_but(LEFT_BYTES)?;
            let noticed = run.engine.await_status("a takeover", |now| now.takeovers > status.takeovers)?;
            run.engine.await_status("a warning, and protection", |now| says_so(now) && now.protected)?;
            let idle = run.engine.await_checkpoint()?;
            ensure!(idle.worker(&victim.name)?.tasks.is_empty(), "{} was given roles with no room", victim.name);
            disk.make_room()?;
            Ok(noticed)
        })?;
        expect_takeover(&aftermath)?;

        let before = run.engine.await_settled()?;
        let machines = before.workers.iter().map(|it| site.cluster.machine(&it.name)).collect::<Result<Vec<_>>>()?;
        run.disturb(|run| {
            machines.iter().try_for_each(|machine| machine.disk.fill_but(LEFT_BYTES))?;
            run.engine.await_status("a warning", says_so)?;
            run.engine.await_checkpoint()?;
            let records = |status: Status| status.primaries().map(|(_, task)| task.records).sum::<u64>();
            let held_at = records(run.engine.await_checkpoint()?);
            ensure!(records(run.engine.await_checkpoint()?) == held_at, "the job went on with no room");
            machines.iter().try_for_each(|machine| machine.disk.make_room())?;
            run.catch_up()
        })?;
        let after = run.engine.await_settled()?;
        ensure!(after.rollbacks == 0, "the job rolled back");
        for worker in &status.workers {
            ensure!(after.worker(&worker.name)?.pid == worker.pid, "{} did not outlast its full disk", worker.name);
        }
        Ok(())
    })
}

pub fn slow(name: &str, options: Options) -> Result<Report> {
    conduct(name, spilling(options), &[], |run, site| {
        let disk = &site.cluster.machine("worker-1")?.disk;
        run.engine.await_checkpoint()?;
        expect_no_rollback(&run.stutter("the disk of worker-1 is slow", OUTAGE, || disk.stall())?)?;
        run.engine.await_settled()?;
        expect_no_rollback(&run.endure("the disk of worker-1 stands still", OUTAGE, || disk.stall())?)?;
        run.engine.await_checkpoint().map(drop)
    })
}

/// With no cut to trim it, the sent log goes to disk. A consumer's takeover then reads all of it.
pub fn corrupt_spill(name: &str, mut options: Options) -> Result<Report> {
    options.engine.checkpoint_interval = Duration::from_secs(600);
    options.engine.tolerate = 2;
    let options = with_flags(super::one_role_each(options), &["--cut-interval=600s", "--memory=16MiB"]);
    conduct(name, options, &[], |run, site| {
        let status = run.engine.await_settled()?;
        let (producer, consumer) = (status.holders_of("lookup")?[0], status.holders_of("merchant")?[0]);
        let machine = site.cluster.machine(&producer.name)?;
        let is_spill = |name: &str| name.starts_with("sent-");
        wait_for("the sent log to go to disk", || Ok(machine.disk.corrupt(STRIDE_BYTES, is_spill)?.pop()))?;
        let log_start = machine.read_log().len();
        let aftermath = run.strike("SIGKILL to the consumer of a damaged sent log", |run| {
            run.engine.kill(&[consumer])?;
            let log = await_exit(run, machine, producer.pid, log_start)?;
            ensure!(log.contains("/sent-"), "{} did not name the damaged file: {log}", producer.name);
            run.engine.await_dismissal(&[producer, consumer])
        })?;
        expect_no_rollback(&aftermath)
    })
}

/// The rollbacks show that the damage did not get into a checkpoint.
pub fn corrupt_state(name: &str, options: Options) -> Result<Report> {
    conduct(name, spilling(options), &[], |run, site| {
        for victim in ["worker-1", "worker-2", "worker-3"] {
            let machine = site.cluster.machine(victim)?;
            let is_table = |name: &str| name.ends_with(".seg");
            let has_tables = || machine.disk.files().iter().any(|file| is_table(&file.to_string_lossy()));
            run.engine.await_settled()?;
            wait_for("state to go to disk", || Ok(has_tables().then_some(())))?;
            let status = run.engine.await_settled()?;
            let (victim, log_start) = (status.worker(victim)?, machine.read_log().len());
            let aftermath = run.strike(&format!("the state of {} is damaged", victim.name), |run| {
                let damaged = machine.disk.corrupt(STRIDE_BYTES, is_table)?;
                let log = await_exit(run, machine, victim.pid, log_start)?;
                let is_named = damaged.iter().any(|name| log.contains(name));
                ensure!(is_named, "{} named none of {damaged:?}: {log}", victim.name);
                run.engine.await_dismissal(&[victim])
            })?;
            expect_takeover(&aftermath)?;
            force_rollback(run)?;
            run.hold(RUN_UP)?;
        }
        Ok(())
    })
}
