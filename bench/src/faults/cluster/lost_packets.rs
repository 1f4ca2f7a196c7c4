//! Machines that answer, but lose some of their packets.

use super::stores::Kind;
use super::{OUTAGE, conduct, expect_no_recovery};
use crate::faults::workers::expect_takeover_alone;
use crate::rig::{Cut, sandbox};
use crate::run::{Options, Report};
use anyhow::{Result, ensure};

const LOST_PERCENT: u32 = 25;

/// A worker loses packets on its way to Kafka, to the other machines, or to everything. Last, the leader does.
pub fn one_host(name: &str, options: Options) -> Result<Report> {
    let mut report = conduct(name, options, &[], |run, site| {
        let reaches =
            [("Kafka", vec![sandbox::KAFKA]), ("its peers", site.cluster.addresses()), ("all", site.cluster.world())];
        for stage in ["decode", "merchant", "decide"] {
            for (whom, others) in &reaches {
                let status = run.engine.await_settled()?;
                let victim = status.holders_of(stage)?[0];
                let address = site.cluster.machine(&victim.name)?.address;
                let aftermath = run.strike(&format!("{} loses packets to {whom}", victim.name), |run| {
                    let _cut = Cut::partly(LOST_PERCENT, &[address], others)?;
                    let noticed = run.engine.await_dismissal(&[victim])?;
                    run.catch_up()?;
                    Ok(noticed)
                })?;
                expect_takeover_alone(&aftermath, victim)?;
                let causes = aftermath.causes();
                ensure!(
                    causes.iter().all(|it| it.starts_with("handover") || it.contains(&victim.name)),
                    "another worker was blamed: {causes:?}"
                );
            }
        }
        let leader = run.engine.await_settled()?.leader()?.clone();
        let address = site.cluster.machine(&leader.name)?.address;
        expect_no_recovery(&run.strike(&format!("the leader, {}, loses packets", leader.name), |run| {
            let _cut = Cut::partly(LOST_PERCENT, &[address], &site.cluster.world())?;
            let noticed = run.engine.await_new_leader(&leader)?;
            run.catch_up()?;
            Ok(noticed)
        })?)
    })?;
    report.list_faults();
    Ok(report)
}

pub fn brokers(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[Kind::Kafka], |run, site| {
        run.engine.await_settled()?;
        let lose = || Cut::partly(LOST_PERCENT, &[sandbox::KAFKA], &site.cluster.addresses());
        expect_no_recovery(&run.endure("the brokers lose packets", OUTAGE, lose)?)
    })
}
