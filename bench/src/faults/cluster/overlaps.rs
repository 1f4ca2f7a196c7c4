//! Two failures at once, or one during the recovery from another.

use super::{Site, conduct, expect_no_rollback, one_role_each, with_flags};
use crate::faults::RUN_UP;
use crate::faults::local::await_copies;
use crate::rig::sandbox::{KAFKA, S3};
use crate::rig::{Cut, Signal, Status, Worker};
use crate::run::{Aftermath, Options, Report, Run};
use anyhow::{Context, Result, bail, ensure};
use std::time::Duration;

/// One stage of each task on a payment's way.
const ROAD: [&str; 5] = ["decode", "lookup", "merchant", "terminal", "decide"];
/// Long enough for many steps, and too short for anyone to be taken for dead.
const BLINK: Duration = Duration::from_millis(100);
/// What a new primary logs when its check fails (rule 8).
const LOST_DECISIONS: &str = "lost decisions that a consumer relies on";

/// How two neighbours fail.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    /// All that they had sent still arrives.
    Kill,
    PowerCut,
    /// The first has just been cut from one standby, so that the second holds the only other copy of its decisions.
    PowerCutWhileCarrying,
}

/// Strikes each pair of neighbours with each blow, and has `judge` look at the outcome.
fn strike_neighbours(
    run: &mut Run,
    site: &Site<'_>,
    judge: impl Fn(&Run, &Aftermath, Blow, bool) -> Result<()>,
) -> Result<()> {
    for blow in [Blow::Kill, Blow::PowerCut, Blow::PowerCutWhileCarrying] {
        for [first, second] in ROAD.array_windows() {
            let status = run.engine.await_settled()?;
            let (holders, consumer) = (status.holders_of(first)?, status.holders_of(second)?[0]);
            let victims = [holders[0], consumer];
            ensure!(holders[0].name != consumer.name, "{first:?} and {second:?} share a worker, though some are idle");
            let aftermath = match blow {
                Blow::Kill => run.kill(&victims)?,
                Blow::PowerCut => run.cut_power(&victims)?,
                Blow::PowerCutWhileCarrying => cut_power_while_carrying(run, site, victims, holders[1])?,
            };
            judge(run, &aftermath, blow, hold_every_copy(&status, &victims))
                .with_context(|| format!("{blow:?} to {first:?} and {second:?}"))?;
        }
    }
    Ok(())
}

fn cut_power_while_carrying(
    run: &mut Run,
    site: &Site<'_>,
    victims: [&Worker; 2],
    standby: &Worker,
) -> Result<Aftermath> {
    let machine = |worker: &Worker| site.cluster.machine(&worker.name);
    let (machines, standby) = ([machine(victims[0])?, machine(victims[1])?], machine(standby)?);
    run.strike(&format!("a power cut to {} and {}, with decisions carried", victims[0].name, victims[1].name), |run| {
        let cut = Cut::one_way(&[machines[0].address], &[standby.address])?;
        run.hold(BLINK)?;
        site.cluster.power_off(&machines)?;
        drop(cut);
        let noticed = run.engine.await_dismissal(&victims)?;
        site.cluster.power_on()?;
        Ok(noticed)
    })
}

/// Whether some task has no copy but on the victims.
fn hold_every_copy(status: &Status, victims: &[&Worker]) -> bool {
    let survivors = || status.workers.iter().filter(|worker| victims.iter().all(|victim| victim.name != worker.name));
    status.primaries().any(|(_, task)| !survivors().flat_map(|worker| &worker.tasks).any(|copy| copy.is(task)))
}

fn expect_rollback_if_and_only_if(aftermath: &Aftermath, lost_every_copy: bool) -> Result<()> {
    if lost_every_copy {
        ensure!(aftermath.rollbacks() > 0, "a task lost every copy, yet the job did not roll back");
        return Ok(());
    }
    expect_no_rollback(aftermath)
}

/// From outside, decisions are known to be safe only after a kill. Otherwise a rollback must come with a failed check.
pub fn neighbours_1(name: &str, options: Options) -> Result<Report> {
    conduct(name, one_role_each(options), &[], |run, site| {
        let failed_checks = std::cell::Cell::new(0);
        strike_neighbours(run, &site, |run, aftermath, blow, lost_every_copy| {
            let count = run.engine.count_in_logs(LOST_DECISIONS);
            let lost_decisions = failed_checks.replace(count) < count;
            ensure!(!lost_decisions || blow != Blow::Kill, "decisions were lost, though all that was sent arrived");
            expect_rollback_if_and_only_if(aftermath, lost_every_copy || lost_decisions)
        })
    })
}

/// The standby wakes to find both its primary's last steps and the assignment that replaces that primary. Cuts are rare, so
/// that their pieces do not fill its socket meanwhile.
pub fn neighbours_unread(name: &str, options: Options) -> Result<Report> {
    conduct(
        name,
        with_flags(one_role_each(options), &["--silence=3s", "--detection=constant", "--cut-interval=5s"]),
        &[],
        |run, _| {
            for [first, second] in ROAD.array_windows() {
                let status = run.engine.await_settled()?;
                let (holders, consumer) = (status.holders_of(first)?, status.holders_of(second)?[0]);
                let (victims, standby) = ([holders[0], consumer], holders[1]);
                if hold_every_copy(&status, &victims) {
                    continue;
                }
                let aftermath =
                    run.strike(&format!("SIGKILL to {first:?} and {second:?}, with a standby paused"), |run| {
                        run.engine.signal(standby.pid, Signal::SIGSTOP)?;
                        run.hold(BLINK)?;
                        run.engine.kill(&victims)?;
                        let noticed = run.engine.await_dismissal(&victims)?;
                        run.engine.signal(standby.pid, Signal::SIGCONT)?;
                        Ok(noticed)
                    })?;
                return expect_no_rollback(&aftermath);
            }
            bail!("each pair of neighbours holds every copy of some task")
        },
    )
}

/// No frame leaves before its decisions are on a standby, so none can be lost with a neighbour.
pub fn neighbours_waiting(name: &str, options: Options) -> Result<Report> {
    conduct(name, with_flags(one_role_each(options), &["--carry=pessimistic"]), &[], |run, site| {
        strike_neighbours(run, &site, |_, aftermath, _, lost| expect_rollback_if_and_only_if(aftermath, lost))
    })
}

pub fn neighbours_2(name: &str, mut options: Options) -> Result<Report> {
    options.engine.tolerate = 2;
    conduct(name, one_role_each(options), &[], |run, site| {
        strike_neighbours(run, &site, |_, aftermath, _, _| expect_no_rollback(aftermath))
    })
}

/// Without the ledger a new primary can report nothing, so a cut from Kafka holds its takeover open. Then comes the
/// death of that primary, of its consumer, of its producer, or of the leader.
pub fn during_takeover(name: &str, mut options: Options) -> Result<Report> {
    options.engine.tolerate = 2;
    conduct(name, one_role_each(options), &[], |run, site| {
        for second in [Some("merchant"), Some("terminal"), Some("lookup"), None] {
            let status = run.engine.await_settled()?;
            let first = status.holders_of("merchant")?[0];
            let aftermath = run.strike(&format!("SIGKILL to {}, and in mid-takeover another", first.name), |run| {
                let _cut = Cut::between(&site.cluster.addresses(), &[KAFKA])?;
                run.engine.kill(&[first])?;
                let noticed = run.engine.await_dismissal(&[first])?;
                ensure!(noticed.state == "recovering", "the job is {:?}, in mid-takeover", noticed.state);
                kill_one_more(run, &noticed, second)
            })?;
            expect_no_rollback(&aftermath)?;
        }
        Ok(())
    })
}

/// Kills the primary of `stage`, or else the leader, and waits until that has been noticed.
fn kill_one_more(run: &Run, status: &Status, stage: Option<&str>) -> Result<Status> {
    let Some(stage) = stage else {
        run.engine.signal(status.leader()?.pid, Signal::SIGKILL)?;
        return run.engine.await_new_leader(status.leader()?);
    };
    let victim = &status.holders_of(stage)?[..1];
    run.engine.kill(victim)?;
    run.engine.await_dismissal(victim)
}

/// A low rebuild rate keeps the copy going for seconds. While it does, the task has no other copy than its primary's.
///
/// A worker that has the task's last checkpoint would be sent only changed rows, in a moment. So only the present
/// holders may have it, and the first victim loses its disk.
pub fn during_rebuild(name: &str, options: Options) -> Result<Report> {
    conduct(name, with_flags(one_role_each(options), &["--rebuild-rate=2MiB/s"]), &[], |run, _| {
        run.hold(3 * RUN_UP)?;
        for (copy, needs_rollback) in [(1, false), (0, true)] {
            let status = await_copies(run)?;
            let first = status.holders_of("velocity")?[0];
            let mut lost_every_copy = needs_rollback;
            let aftermath = run.strike(&format!("the loss of {}, and in mid-rebuild another", first.name), |run| {
                run.engine.destroy(&[first])?;
                run.engine.await_dismissal(&[first])?;
                let is_copying = |status: &Status| joining_stages(status).eq(["velocity"]) && status.is_running();
                let status = run.engine.await_status("only the largest state to be left to copy", is_copying)?;
                let victim = [status.holders_of("velocity")?[copy]];
                lost_every_copy |= hold_every_copy(&status, &victim);
                run.engine.kill(&victim)?;
                run.engine.await_dismissal(&victim)
            })?;
            expect_rollback_if_and_only_if(&aftermath, lost_every_copy)?;
        }
        Ok(())
    })
}

/// The first stage of each task that is being copied.
fn joining_stages(status: &Status) -> impl Iterator<Item = &str> {
    let tasks = status.workers.iter().flat_map(|worker| &worker.tasks);
    tasks.filter(|task| task.role == "joining").map(|task| task.stages[0].as_str())
}

/// A cut from Kafka holds the rollback open before its sinks are fenced, and one from the object store after that.
pub fn during_rollback(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        run.engine.await_checkpoint()?;
        for (store, second) in [(KAFKA, Some("decide")), (KAFKA, None), (S3, Some("decide")), (S3, None)] {
            let status = run.engine.await_settled()?;
            run.strike("the loss of a task, and in mid-rollback one more SIGKILL", |run| {
                let _cut = Cut::between(&site.cluster.addresses(), &[store])?;
                run.engine.destroy(&status.holders_of("merchant")?)?;
                run.engine.await_status("a rollback", |now| now.rollbacks > status.rollbacks)?;
                run.hold(RUN_UP)?;
                let noticed = run.engine.status()?;
                ensure!(noticed.state == "rolling-back", "the job is {:?}, in mid-rollback", noticed.state);
                kill_one_more(run, &noticed, second)
            })?;
        }
        Ok(())
    })
}
