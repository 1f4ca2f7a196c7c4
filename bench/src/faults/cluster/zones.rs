//! Every worker of a zone fails at once, in a job that tolerates one failure.

use super::{conduct, expect_no_rollback};
use crate::rig::{Status, Worker};
use crate::run::{Direction, Options, Report, Run};
use anyhow::Result;
use std::collections::BTreeSet;

pub fn run(name: &str, mut options: Options) -> Result<Report> {
    options.engine.zones = 2;
    options.engine.workers.get_or_insert(6);
    conduct(name, options, &[], |run, site| {
        let status = await_copies_in_both(run)?;
        expect_no_rollback(&run.kill(&workers_of(&status, "0"))?)?;
        let status = await_copies_in_both(run)?;
        expect_no_rollback(&run.replace(&workers_of(&status, "1"))?)?;

        let status = await_copies_in_both(run)?;
        let victims = workers_of(&status, "0");
        let names = victims.iter().map(|worker| &worker.name).chain([&status.leader()?.name]);
        let inside = names.map(|name| Ok(site.cluster.machine(name)?.address)).collect::<Result<Vec<_>>>()?;
        let outside = Vec::from_iter(site.cluster.world().into_iter().filter(|address| !inside.contains(address)));
        expect_no_rollback(&run.strike(
            "a zone is cut off with the leader, until the other has protected itself",
            |run| {
                let cuts = inside.iter().map(|address| Direction::Both.cut(*address, &outside));
                let _cuts = cuts.collect::<Result<Vec<_>>>()?;
                let noticed = run.engine.await_dismissal(&victims)?;
                run.engine.await_status("a warning of the one zone", |status| {
                    status.protected && status.warnings.iter().any(|warning| warning.contains("every copy in zone 1"))
                })?;
                run.catch_up()?;
                Ok(noticed)
            },
        )?)?;
        let status = await_copies_in_both(run)?;
        expect_no_rollback(&run.cut_power(&workers_of(&status, "1"))?)
    })
}

fn workers_of<'a>(status: &'a Status, zone: &str) -> Vec<&'a Worker> {
    status.workers.iter().filter(|worker| worker.zone.as_deref() == Some(zone)).collect()
}

fn await_copies_in_both(run: &mut Run) -> Result<Status> {
    run.engine.await_status("every task to have a copy in each zone", |status| {
        let tasks_in = |zone| {
            let copies =
                workers_of(status, zone).into_iter().flat_map(|it| &it.tasks).filter(|it| it.role != "joining");
            BTreeSet::from_iter(copies.map(|task| (task.vertex, task.index)))
        };
        status.is_running() && status.protected && tasks_in("0") == tasks_in("1")
    })
}
