//! A worker that wakes after its takeover, with writes of every kind on their way and nobody to tell it the news.

use super::{Site, conduct};
use crate::faults::RUN_UP;
use crate::faults::workers::expect_takeover;
use crate::rig::sandbox::{ETCD, KAFKA};
use crate::rig::{Cut, Signal, Status, Worker};
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};
use std::time::Duration;

/// Long enough for many steps, and too short for anyone to be taken for dead.
const BLINK: Duration = Duration::from_millis(100);
/// Long enough for TCP to send again what was held up.
const HAUNTING: Duration = Duration::from_secs(4);
/// Whether a commit, or a ledger write that no standby has, is on its way at the very moment of the cut is up to chance.
const ATTEMPTS_MAX: usize = 5;

/// No checkpoint comes in the meantime, so the rollback reads all that the zombie wrote to the ledger.
pub fn run(name: &str, mut options: Options) -> Result<Report> {
    options.engine.checkpoint_interval = Duration::from_secs(3600);
    conduct(name, options, &[], |run, site| {
        let mut attempts = 1;
        while !(is_refused(run, &site)? && is_overruled(run)?) {
            ensure!(attempts < ATTEMPTS_MAX, "none of {attempts} zombies had a commit, a message and a log refused");
            attempts += 1;
        }
        let [commits, messages, logs] =
            ["refused_commits", "refused_messages", "refused_ledger_logs"].map(|name| run.engine.watch().counter(name));
        run.note(format!("zombies: {attempts}; refused: {commits} commits, {messages} messages, {logs} logs"));
        Ok(())
    })
}

/// Rolls the job back. Returns whether that met a zombie's steps in the ledger.
fn is_overruled(run: &mut Run) -> Result<bool> {
    run.kill_everything()?;
    run.engine.await_settled()?;
    Ok(run.engine.watch().counter("refused_ledger_logs") > 0)
}

/// Makes a zombie of a sink's worker. Returns whether it had both a commit and a message refused.
fn is_refused(run: &mut Run, site: &Site<'_>) -> Result<bool> {
    let before = run.engine.await_settled()?;
    let victim = before.holders_of("decide")?[0];
    let refused_by_others = |status: &Status| -> u64 {
        status.workers.iter().filter(|it| it.name != victim.name).map(|it| it.counter("refused_messages")).sum()
    };
    let asleep = haunt(run, site, victim)?;
    let after = run.engine.await_settled()?;
    let commits = after.worker(&victim.name)?.counter("refused_commits");
    Ok(commits > victim.counter("refused_commits") && refused_by_others(&after) > refused_by_others(&asleep))
}

/// Cuts hold the victim's commits and ledger writes in its sockets, and keep its last steps from its standbys. When its
/// successors are at work it gets Kafka and the other workers back, and only then those who could tell it why.
/// Returns the status from just before it woke.
fn haunt(run: &mut Run, site: &Site<'_>, victim: &Worker) -> Result<Status> {
    let address = [site.cluster.machine(&victim.name)?.address];
    let (workers, coordinators): (Vec<_>, Vec<_>) = site.cluster.machines().into_iter().partition(|it| it.is_worker());
    let workers = Vec::from_iter(workers.iter().map(|machine| machine.address));
    let authorities = Vec::from_iter(coordinators.iter().map(|machine| machine.address).chain([ETCD]));
    let aftermath = run.strike(&format!("{} is paused with writes on their way", victim.name), |run| {
        let from_kafka = Cut::one_way(&address, &[KAFKA])?;
        let from_workers = Cut::between(&address, &workers)?;
        run.hold(BLINK)?;
        run.engine.signal(victim.pid, Signal::SIGSTOP)?;
        let _from_authorities = Cut::between(&address, &authorities)?;
        run.engine.await_dismissal(&[victim])?;
        run.catch_up()?;
        run.hold(RUN_UP)?;
        let asleep = run.engine.status()?;
        drop((from_kafka, from_workers));
        run.engine.signal(victim.pid, Signal::SIGCONT)?;
        run.hold(HAUNTING)?;
        Ok(asleep)
    })?;
    expect_takeover(&aftermath)?;
    Ok(aftermath.noticed)
}
