//! One machine at a time is killed, paused, cut off, switched off or replaced, in each role that it can have.

use super::{OUTAGE, conduct, expect_no_recovery, expect_no_rollback, one_role_each};
use crate::faults::workers::{expect_takeover, expect_takeover_alone};
use crate::faults::{RUN_UP, local};
use crate::rig::{Worker, sandbox};
use crate::run::{Aftermath, Direction, Options, Report, Run};
use anyhow::{Context, Result, ensure};
use std::time::Instant;

/// A stage of a source, of a task in the middle, and of a sink.
const STAGES: [&str; 3] = ["decode", "merchant", "decide"];

/// Injures a source's worker, a middle task's, a sink's and then a standby's. Nothing else may be disturbed.
fn each_role(run: &mut Run, injure: impl Fn(&mut Run, &Worker) -> Result<Aftermath>) -> Result<()> {
    for stage in STAGES {
        let status = run.engine.await_settled()?;
        let victim = status.holders_of(stage)?[0];
        expect_takeover_alone(&injure(run, victim)?, victim)?;
    }
    let status = run.engine.await_settled()?;
    let with_standbys = status.workers.iter().filter(|worker| worker.standbys().count() > 0);
    let victim = with_standbys.min_by_key(|worker| worker.primaries().count()).context("there are no standbys")?;
    expect_takeover_alone(&injure(run, victim)?, victim)
}

pub fn signal(name: &str, options: Options) -> Result<Report> {
    conduct(name, one_role_each(options), &[], |run, _| {
        each_role(run, |run, victim| run.kill(&[victim]))?;
        each_role(run, Run::pause)?;
        expect_no_recovery(&run.kill_leader()?)?;
        expect_no_recovery(&run.pause_leader()?)
    })
}

pub fn cut_off(name: &str, options: Options) -> Result<Report> {
    conduct(name, one_role_each(options), &[], |run, site| {
        for direction in Direction::ALL {
            each_role(run, |run, victim| run.cut_off(victim, direction, &site.cluster.world()))?;
        }
        // This zombie can still write to Kafka and read etcd.
        each_role(run, |run, victim| run.cut_off(victim, Direction::Both, &site.cluster.addresses()))
    })
}

/// The victim still talks to every other process. The cut outlasts the time for which an evicted worker is barred.
pub fn cut_from_kafka(name: &str, options: Options) -> Result<Report> {
    let mut report = conduct(name, one_role_each(options), &[], |run, site| {
        for direction in Direction::ALL {
            each_role(run, |run, victim| run.cut_off(victim, direction, &[sandbox::KAFKA]))?;
        }
        let status = run.engine.await_settled()?;
        let victim = status.holders_of("decide")?[0];
        let machine = site.cluster.machine(&victim.name)?;
        let aftermath =
            run.strike(&format!("{} is cut off from Kafka for long, and restarted", victim.name), |run| {
                let _cut = Direction::Both.cut(machine.address, &[sandbox::KAFKA])?;
                let noticed = run.engine.await_dismissal(&[victim])?;
                expect_kept_out(run, victim).context("after its eviction")?;
                run.engine.kill(&[victim])?;
                expect_kept_out(run, victim).context("after its restart")?;
                Ok(noticed)
            })?;
        expect_takeover(&aftermath)
    })?;
    report.list_faults();
    Ok(report)
}

pub fn never_reached_kafka(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        let status = run.engine.await_settled()?;
        let victim = status.holders_of("decide")?[0];
        let address = site.cluster.machine(&victim.name)?.address;
        expect_takeover(&run.strike(&format!("{} is restarted out of Kafka's reach", victim.name), |run| {
            let _cut = Direction::Both.cut(address, &[sandbox::KAFKA])?;
            run.engine.kill(&[victim])?;
            let noticed = run.engine.await_dismissal(&[victim])?;
            expect_kept_out(run, victim)?;
            Ok(noticed)
        })?)
    })
}

/// Watches all the time, since a worker that is let in by mistake is evicted again within a second.
fn expect_kept_out(run: &mut Run, victim: &Worker) -> Result<()> {
    let began = Instant::now();
    loop {
        let is_last = began.elapsed() >= OUTAGE / 3;
        ensure!(run.engine.status()?.worker(&victim.name).is_err(), "{} was let in", victim.name);
        if is_last {
            return Ok(());
        }
        run.hold(RUN_UP / 20)?;
    }
}

pub fn cut_between(name: &str, options: Options) -> Result<Report> {
    conduct(name, one_role_each(options), &[], |run, _| {
        for direction in Direction::ALL {
            for [(first, its_copy), (second, their_copy)] in
                [[("decode", 0), ("lookup", 0)], [("terminal", 0), ("decide", 0)], [("merchant", 0), ("merchant", 1)]]
            {
                let status = run.engine.await_settled()?;
                let pair = [status.holders_of(first)?[its_copy], status.holders_of(second)?[their_copy]];
                ensure!(pair[0].name != pair[1].name, "{first:?} and {second:?} share a worker, though some are idle");
                expect_no_rollback(&run.cut_between(pair, direction)?)?;
            }
        }
        Ok(())
    })
}

pub fn cut_leader(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        // In the second case the leader keeps etcd, and so could go on writing to it.
        for others in [site.cluster.world(), site.cluster.addresses()] {
            for direction in Direction::ALL {
                expect_no_recovery(&run.cut_off_leader(direction, &others)?)?;
                run.hold(3 * RUN_UP)?;
            }
        }
        let status = run.engine.await_settled()?;
        expect_takeover(&run.kill(&status.holders_of("merchant")?[..1])?)
    })
}

pub fn power(name: &str, options: Options) -> Result<Report> {
    conduct(name, one_role_each(options), &[], |run, _| {
        each_role(run, |run, victim| run.cut_power(&[victim]))?;
        each_role(run, |run, victim| run.replace(&[victim]))?;
        expect_no_recovery(&run.cut_leaders_power()?)
    })
}

/// The first cut may well come before any checkpoint. The last takes every disk too.
pub fn power_all(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        for _ in 0..3 {
            run.kill_everything()?;
            run.engine.await_checkpoint()?;
            run.hold(RUN_UP)?;
        }
        run.strike("an empty machine for every process", |run| {
            run.engine.kill_everything()?;
            site.cluster.machines().iter().try_for_each(|machine| machine.disk.replace())?;
            run.engine.launch()?;
            run.engine.status()
        })?;
        run.hold(RUN_UP)
    })
}

pub fn power_all_in_place(name: &str, options: Options) -> Result<Report> {
    conduct(name, local::spilling(options), &[], |run, _| {
        (0..2).try_for_each(|_| local::restart_in_place(run))?;
        local::restart_at_rest(run)
    })
}

/// What `make test` sees of the cases above.
pub fn tour(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        let sink = |run: &Run| anyhow::Ok(run.engine.await_settled()?.holders_of("decide")?[0].clone());
        expect_takeover(&run.kill(&[&sink(run)?])?)?;
        expect_takeover(&run.pause(&sink(run)?)?)?;
        expect_takeover(&run.cut_off(&sink(run)?, Direction::Inward, &site.cluster.world())?)?;
        expect_takeover(&run.replace(&[&sink(run)?])?)?;
        let status = run.engine.await_settled()?;
        expect_no_rollback(&run.cut_between([&status.workers[0], &status.workers[1]], Direction::Both)?)?;
        expect_no_rollback(&run.cut_off_leader(Direction::Both, &site.cluster.world())?)?;
        run.kill_everything().map(drop)
    })
}
