//! Kafka, etcd, the object store or the risk service is slow or away.

use super::{Kind, OUTAGE, Site, conduct, expect_no_recovery, expect_no_rollback};
use crate::faults::RUN_UP;
use crate::faults::workers::expect_takeover;
use crate::patience::wait_for;
use crate::rig::{Cut, Server, sandbox};
use crate::risk::Mood;
use crate::run::{Aftermath, Options, Report, Run};
use anyhow::Result;
use std::time::{Duration, Instant};

/// Waits until a second's worth of verdicts has been seen, and then for the rest of `duration`.
fn expect_output(run: &Run, duration: Duration) -> Result<()> {
    let (began, goal) = (Instant::now(), run.verdict_count() + run.backlog() + run.options.rate());
    wait_for("output during the outage", || {
        run.hold(RUN_UP / 10).map(|()| (run.verdict_count() >= goal).then_some(()))
    })?;
    run.hold(duration.saturating_sub(began.elapsed()))
}

/// Has `outage` take members of a server down, and then starts them again.
fn down_and_up(
    run: &mut Run,
    (server, kind): (&Server, &str),
    what: &str,
    outage: impl FnOnce(&Run) -> Result<()>,
) -> Result<Aftermath> {
    run.strike(what, |run| {
        let outcome = outage(run);
        server.revive(kind)?;
        outcome.and_then(|()| run.engine.status())
    })
}

/// What every store must be able to do: be slow, and be out of reach with no word to either end.
fn slow_then_silent(run: &mut Run, site: &Site<'_>, server: &Server, kind: &str) -> Result<()> {
    let address = server.endpoints.split(':').next().unwrap_or_default().parse()?;
    expect_no_recovery(&run.stutter(&format!("{kind} is slow"), OUTAGE, || server.pause(kind))?)?;
    let cut = || Cut::between(&site.cluster.addresses(), &[address]);
    expect_no_recovery(&run.endure(&format!("{kind} is out of reach"), OUTAGE, cut)?)
}

pub fn one_broker(name: &str, options: Options) -> Result<Report> {
    let mut report = conduct(name, options, &[Kind::Kafka], |run, site| {
        let kafka = &*site.stores.kafka;
        expect_no_recovery(&down_and_up(run, (kafka, "kafka"), "SIGKILL to kafka-1", |run| {
            kafka.kill("kafka-1").and_then(|()| expect_output(run, OUTAGE))
        })?)?;
        for member in ["kafka-1", "kafka-2", "kafka-3"] {
            let what = format!("{member} is restarted in good order");
            expect_no_recovery(&down_and_up(run, (kafka, "kafka"), &what, |_| kafka.stop(member))?)?;
        }
        expect_no_recovery(&run.strike("SIGSTOP to kafka-2", |run| {
            let _pause = kafka.pause("kafka-2")?;
            expect_output(run, OUTAGE).and_then(|()| run.engine.status())
        })?)
    })?;
    report.list_faults();
    Ok(report)
}

pub fn kafka(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[Kind::Kafka], |run, site| {
        let kafka = &*site.stores.kafka;
        slow_then_silent(run, &site, kafka, "kafka")?;
        expect_no_recovery(&down_and_up(run, (kafka, "kafka"), "SIGKILL to every broker", |run| {
            kafka.kill("kafka").and_then(|()| run.hold(OUTAGE))
        })?)?;
        super::force_rollback(run)
    })
}

pub fn etcd(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[Kind::Etcd], |run, site| {
        let etcd = &*site.stores.etcd;
        slow_then_silent(run, &site, etcd, "etcd")?;
        for member in ["etcd-1", "etcd-2", "etcd-3"] {
            expect_no_recovery(&run.strike(&format!("SIGSTOP to {member}, until there is a checkpoint"), |run| {
                let _pause = etcd.pause(member)?;
                run.engine.await_checkpoint().and_then(|_| run.engine.await_checkpoint())
            })?)?;
        }
        let status = run.engine.await_settled()?;
        let victim = &status.holders_of("decide")?[..1];
        let aftermath = run.strike("SIGKILL to all of etcd, and then to a worker", |run| {
            etcd.kill("etcd")?;
            expect_output(run, OUTAGE / 2)?;
            run.engine.kill(victim)?;
            run.hold(OUTAGE / 2)?;
            etcd.revive("etcd")?;
            run.engine.await_dismissal(victim)
        })?;
        expect_takeover(&aftermath)
    })
}

/// This server forgets everything when it stops, so here it is only ever stalled or cut off.
pub fn s3(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[Kind::S3], |run, site| {
        slow_then_silent(run, &site, &site.stores.s3, "s3")?;
        run.engine.await_checkpoint()?;
        let cut = Cut::between(&site.cluster.addresses(), &[sandbox::S3])?;
        expect_output(run, OUTAGE / 2)?;
        let status = run.engine.await_settled()?;
        expect_no_rollback(&run.kill(&status.holders_of("merchant")?[..1])?)?;
        drop(cut);
        run.engine.await_checkpoint()?;
        super::force_rollback(run)
    })
}

pub fn risk(name: &str, options: Options) -> Result<Report> {
    let timeout = options.parameters.lookup_timeout;
    let mut report = conduct(name, options, &[], |run, site| {
        for mood in [Mood::Slow(timeout / 2), Mood::Slow(timeout * 2), Mood::Away] {
            expect_no_recovery(&run.strike(&format!("the risk service is {mood}"), |run| {
                run.risk.set_mood(mood)?;
                expect_output(run, OUTAGE)?;
                run.risk.set_mood(Mood::Normal).and_then(|()| run.engine.status())
            })?)?;
        }
        let workers: Vec<_> = site.cluster.workers().iter().map(|machine| machine.address).collect();
        let cut = || Cut::between(&workers, &[sandbox::CLIENTS]);
        expect_no_recovery(&run.endure("the risk service is out of reach", OUTAGE, cut)?)
    })?;
    report.expect(report.lookup_timeouts > 0, "the risk service was away, yet no lookup timed out");
    Ok(report)
}
