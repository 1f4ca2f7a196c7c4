//! What an operator does to a running job, or expects of one.

use super::{conduct, force_rollback};
use crate::faults::RUN_UP;
use crate::faults::workers::expect_takeover;
use crate::patience::wait_for;
use crate::rig::Server;
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};
use std::collections::BTreeSet;
use std::ops::Range;

/// Partitions are added under load. Writers move to them at a quiet moment, as any that keeps each key in order must.
pub fn new_partitions(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, _| {
        let kafka = run.kafka()?;
        for partitions in [7, 13] {
            run.strike(&format!("every topic grows to {partitions} partitions"), |run| {
                ["payments", "flags", "verdicts"].iter().try_for_each(|stream| kafka.grow_topic(stream, partitions))?;
                run.hold(RUN_UP)?;
                run.drain()?;
                kafka.rescan();
                run.set_rate(run.options.rate());
                run.hold(RUN_UP)?;
                run.catch_up()?;
                // The tasks that read flags find their new partitions in their own time.
                run.hold(6 * RUN_UP)?;
                run.engine.status()
            })?;
            let offsets = kafka.offsets("payments")?;
            ensure!(offsets.len() == partitions as usize && !offsets.iter().any(Range::is_empty), "some are unused");
            let status = run.engine.await_settled()?;
            expect_takeover(&run.kill(&status.holders_of("decode")?[..1])?)?;
        }
        force_rollback(run)
    })
}

/// The strangers are given the job's own stores, as by a slip in a deployment.
pub fn strangers(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        let machine = site.cluster.machine("worker-1")?;
        let before = run.engine.await_settled()?;
        let other_parallelism = format!("--parallelism={}", run.options.engine.parallelism() + 1);
        let prefix = format!("--prefix={}", run.kafka()?.prefix());
        let stranger = |arguments: &[&str]| {
            let mut command = machine.command("timeout");
            command.arg("10").arg(run.options.engine.binary("kestrel")?).arg("worker").args(arguments);
            command.args(["--name=stranger", "--insecure", &format!("--listen={}:0", machine.address), "--dir"]);
            command.arg(machine.disk.path().join("stranger")).args(&run.options.engine.extra_flags);
            command
                .args(run.options.kafka_flags(&site.stores.kafka.endpoints))
                .envs(run.options.engine.variables.clone());
            anyhow::Ok(String::from_utf8_lossy(&command.output()?.stderr).into_owned())
        };
        let said = stranger(&[&prefix, &other_parallelism])?;
        ensure!(said.contains("the same --parallelism"), "a worker of another parallelism was not told why: {said}");
        let said = stranger(&["--prefix=another-"])?;
        ensure!(!said.contains("connected to coordinator"), "a worker of another job was let in: {said}");
        let after = run.engine.status()?;
        ensure!(after.epoch == before.epoch, "a stranger changed the assignment, which now has {:?}", after.workers);
        Ok(())
    })
}

pub fn consumer_lag(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        let group = format!("{}kestrel", run.kafka()?.prefix());
        let partitions = 2 * run.options.engine.parallelism() as usize;
        let await_lag = |what: &str, is_wanted: fn(&u64) -> bool| {
            let lags = || lags(&site.stores.kafka, &group).unwrap_or_default();
            wait_for(what, || Ok(Some(lags()).filter(|lags| lags.len() == partitions && lags.iter().all(is_wanted))))
        };
        run.drain()?;
        await_lag("a lag of 0 on every partition", |&lag| lag == 0)?;
        run.strike("every worker is off while input arrives", |run| {
            site.cluster.power_off(&site.cluster.workers())?;
            run.set_rate(run.options.rate());
            await_lag("a lag on every partition", |&lag| lag > 0)?;
            site.cluster.power_on()?;
            run.engine.status()
        })?;
        run.drain()?;
        await_lag("the lag to go back to 0", |&lag| lag == 0).map(drop)
    })
}

/// The lag of each partition, as Kafka's own tool prints it.
fn lags(kafka: &Server, group: &str) -> Result<Vec<u64>> {
    let table = kafka.kafka_tool("consumer.group.ConsumerGroupCommand", &["--describe", "--group", group])?;
    let rows = table.lines().filter(|line| line.starts_with(group));
    Ok(rows.filter_map(|row| row.split_whitespace().nth(5)?.parse().ok()).collect())
}

/// Whatever exists at one moment must be gone a few checkpoints later, and what is left must be enough for a rollback.
pub fn tidying(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        let (kafka, bucket) = (run.kafka()?, &site.stores.bucket);
        let parts = || -> Result<BTreeSet<String>> {
            Ok(bucket.list()?.into_iter().map(|(key, _)| key).filter(|key| key.contains("/parts/")).collect())
        };
        for _ in 0..2 {
            run.engine.await_checkpoint()?;
            let (old_parts, old_ledger) = (parts()?, kafka.offsets("-ledger")?);
            ensure!(!old_parts.is_empty() && old_ledger.iter().all(|old| old.end > 0), "there is nothing to remove");
            await_tidying(run, "old checkpoints", || Ok(parts()?.is_disjoint(&old_parts)))?;
            await_tidying(run, "old ledger records", || {
                Ok(kafka.offsets("-ledger")?.iter().zip(&old_ledger).all(|(now, old)| now.start >= old.end))
            })?;
            force_rollback(run)?;
        }
        Ok(())
    })
}

fn await_tidying(run: &Run, what: &str, is_gone: impl Fn() -> Result<bool>) -> Result<()> {
    wait_for(&format!("{what} to be removed"), || run.hold(RUN_UP).and_then(|()| Ok(is_gone()?.then_some(()))))
}
