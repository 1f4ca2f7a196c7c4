//! Cases in which workers die, pause or lose their disks.

use super::RUN_UP;
use super::local::FilesHeld;
use crate::rig::{Status, Worker};
use crate::run::{Aftermath, Options, Report, Run};
use anyhow::{Context, Result, ensure};
use std::time::Duration;

/// With one task for each stage and more workers than tasks, each victim has one role and no other.
pub fn kill_each_role(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(7);
    options.engine.parallelism.get_or_insert(1);
    Run::conduct(name, &options, |run| {
        for role in run.engine.status()?.roles() {
            let status = run.engine.await_settled()?;
            let victim = status.workers.iter().find(|worker| worker.runs(&role)).context("a role has no worker")?;
            expect_takeover_alone(&run.kill(&[victim])?, victim)?;
        }
        let status = run.engine.await_settled()?;
        let with_standbys = status.workers.iter().filter(|worker| worker.standbys().count() > 0);
        let victim = with_standbys.min_by_key(|worker| worker.primaries().count()).context("there are no standbys")?;
        expect_takeover_alone(&run.kill(&[victim])?, victim)
    })
}

/// Has a worker that was evicted alive get its primaries back before the next fault, and not only after a minute.
pub fn handing_back_at_once(mut options: Options) -> Options {
    options.engine.variables.push(("TARN_HAND_BACK_AFTER", "1ms".to_owned()));
    options
}

pub fn pause_each(name: &str, options: Options) -> Result<Report> {
    Run::conduct(name, &handing_back_at_once(options), |run| {
        for Worker { name, .. } in run.engine.status()?.workers {
            let status = run.engine.await_settled()?;
            let victim = status.worker(&name)?;
            expect_takeover_alone(&run.pause(victim)?, victim)?;
        }
        Ok(())
    })
}

/// The state has spilled, and snapshots are too slow to be of use, so only a copy that returns can protect the job. Each
/// then gets its primaries back, and the checker sees what it holds.
pub fn pause_and_return(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(3);
    (options.parameters.profile_bytes, options.shape.cards, options.preload) = (2048, 50_000, Some(10_000));
    options.engine.extra_flags.extend(["--memory=96MiB", "--rebuild-rate=100KiB/s"].map(str::to_owned));
    Run::conduct(name, &handing_back_at_once(options), |run| {
        for Worker { name, .. } in run.engine.status()?.workers {
            let status = run.engine.await_settled()?;
            let (victim, before) = (status.worker(&name)?, status.worker(&name)?.counter("returned_standbys"));
            expect_takeover_alone(&run.pause(victim)?, victim)?;
            let has_returned = |it: &Worker| it.counter("returned_standbys") > before;
            run.engine
                .await_status("its copies to have returned", |status| status.worker(&name).is_ok_and(has_returned))?;
        }
        run.engine.await_settled()?;
        run.engine.await_checkpoint()?;
        run.hold(RUN_UP)
    })
}

/// The state has spilled, and each worker in turn must return with the files of every task, and be sent only what is new.
/// Each then gets its primaries back, and the checker sees what it holds.
pub fn pause_and_count(name: &str, mut options: Options) -> Result<Report> {
    // No other worker can take a standby meanwhile, so all that is copied is for the one that returns.
    options.engine.workers = Some(options.engine.tolerate + 1);
    (options.parameters.profile_bytes, options.shape.cards, options.preload) = (2048, 50_000, Some(10_000));
    options.engine.extra_flags.push("--memory=96MiB".to_owned());
    Run::conduct(name, &handing_back_at_once(options), |run| {
        for Worker { name, .. } in run.engine.status()?.workers {
            let (status, files) = FilesHeld::await_copies(run)?;
            let (victim, before) = (status.worker(&name)?, status.worker(&name)?.counter("returned_standbys"));
            expect_takeover_alone(&run.pause(victim)?, victim)?;
            let has_returned =
                |it: &Worker| it.counter("returned_standbys") >= before + status.primaries().count() as u64;
            run.engine
                .await_status("its copies to have returned", |status| status.worker(&name).is_ok_and(has_returned))?;
            run.engine.await_settled()?;
            files.expect_only_news_sent(run, 1)?;
        }
        run.engine.await_settled()?;
        run.engine.await_checkpoint()?;
        run.hold(RUN_UP)
    })
}

/// The first loss may well come before any checkpoint, and the second comes after one.
pub fn lose_both_copies(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(4);
    Run::conduct(name, &options, |run| {
        for stage in ["merchant", "score"] {
            let status = run.engine.await_well()?;
            let rollbacks = run.destroy(&status.holders_of(stage)?)?.rollbacks();
            ensure!(rollbacks > 0, "every copy of a {stage:?} task was destroyed, yet the job did not roll back");
            run.engine.await_checkpoint()?;
            run.hold(RUN_UP)?;
        }
        Ok(())
    })
}

pub fn tolerate_0(name: &str, mut options: Options) -> Result<Report> {
    options.engine.tolerate = 0;
    Run::conduct(name, &options, |run| {
        for stage in ["lookup", "score"] {
            let status = run.engine.await_settled()?;
            let rollbacks = run.kill(&status.holders_of(stage)?[..1])?.rollbacks();
            ensure!(rollbacks > 0, "a {stage:?} task with no standby died, yet the job did not roll back");
            run.engine.await_checkpoint()?;
        }
        Ok(())
    })
}

pub fn tolerate_2(name: &str, options: Options) -> Result<Report> {
    kill_as_many_as_tolerated(name, options, 2)
}

pub fn tolerate_3(name: &str, options: Options) -> Result<Report> {
    kill_as_many_as_tolerated(name, options, 3)
}

/// The two worst choices of victims: all copies of a task but one, and a run of neighbours, each of which may hold the
/// only other copy of decisions made before it.
fn kill_as_many_as_tolerated(name: &str, mut options: Options, tolerate: usize) -> Result<Report> {
    options.engine.tolerate = tolerate as u32;
    options.engine.workers.get_or_insert(tolerate as u32 + 3);
    options.engine.parallelism.get_or_insert(1);
    Run::conduct(name, &options, |run| {
        let status = run.engine.await_settled()?;
        let holders = status.holders_of("merchant")?;
        ensure!(holders.len() > tolerate, "a task has {} copies, where tolerate is {tolerate}", holders.len());
        expect_takeover(&run.kill(&holders[..tolerate])?)?;

        let status = run.engine.await_settled()?;
        let mut neighbours: Vec<&Worker> = Vec::new();
        for stage in ["lookup", "merchant", "terminal", "score", "stamp"] {
            let primary = status.holders_of(stage)?[0];
            if neighbours.len() < tolerate && neighbours.iter().all(|other| other.pid != primary.pid) {
                neighbours.push(primary);
            }
        }
        expect_takeover(&run.kill(&neighbours)?)
    })
}

/// The delays are meant to fall in the takeover, in the rebuilding of standbys, and around the victim's return. This is
/// more than the job tolerates, so it may roll back.
pub fn kill_during_recovery(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(5);
    Run::conduct(name, &options, |run| {
        for delay in [2, 10, 30, 100, 250, 500].map(Duration::from_millis) {
            let status = run.engine.await_settled()?;
            let holders = status.holders_of("merchant")?;
            ensure!(holders.len() > 1, "this case needs standbys");
            run.strike(&format!("SIGKILL to a primary, and to its standby {delay:?} later"), |run| {
                run.engine.kill(&holders[..1])?;
                run.hold(delay)?;
                run.engine.kill(&holders[1..2])?;
                run.engine.await_dismissal(&holders[..2])
            })?;
        }
        Ok(())
    })
}

pub fn kill_through_kafka(name: &str, mut options: Options) -> Result<Report> {
    options.kafka.get_or_insert(None);
    Run::conduct(name, &options, |run| {
        let status = run.engine.await_settled()?;
        expect_takeover(&run.kill(&status.holders_of("score")?[..1])?)?;
        let status = run.engine.await_settled()?;
        expect_takeover(&run.pause(status.holders_of("score")?[0])?)
    })
}

pub fn expect_takeover(aftermath: &Aftermath) -> Result<()> {
    let (takeovers, rollbacks) = (aftermath.takeovers(), aftermath.rollbacks());
    ensure!(takeovers > 0 && rollbacks == 0, "expected a takeover and no rollback, but had {:?}", aftermath.causes());
    Ok(())
}

/// The victim's tasks go to their standbys, and every other task and worker carries on as it was.
pub fn expect_takeover_alone(aftermath: &Aftermath, victim: &Worker) -> Result<()> {
    let Aftermath { before, noticed, after } = aftermath;
    if victim.primaries().count() > 0 {
        expect_takeover(aftermath)?;
    }
    ensure!(aftermath.rollbacks() == 0, "losing {} made the job roll back", victim.name);
    for worker in before.workers.iter().filter(|worker| worker.name != victim.name) {
        ensure!(
            after.worker(&worker.name)?.pid == worker.pid,
            "{} was restarted along with {}",
            worker.name,
            victim.name
        );
    }
    expect_only_victims_tasks_moved(before, noticed, victim)
}

/// This looks at the takeover itself. By the time that the job is protected again, handovers may have moved other tasks
/// to the restarted worker.
fn expect_only_victims_tasks_moved(before: &Status, noticed: &Status, victim: &Worker) -> Result<()> {
    for (worker, task) in before.primaries() {
        let (now_on, now) =
            noticed.primaries().find(|(_, it)| it.is(task)).with_context(|| format!("{task} is gone"))?;
        let (was, is) = (task.incarnation, now.incarnation);
        if worker.name == victim.name {
            ensure!(is > was, "{task} was taken over, but its incarnation went from {was} to {is}");
        } else {
            let is_handed_over = noticed.handovers > before.handovers && now_on.name == victim.name;
            ensure!(
                is == was || is_handed_over,
                "{task} was not on {}, yet went from incarnation {was} to {is}",
                victim.name
            );
        }
    }
    Ok(())
}
