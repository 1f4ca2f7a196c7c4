//! Faults: how one is struck and timed, and the common ones.

use super::{FaultReport, Run};
use crate::clock::{Span, millis, now_us};
use crate::rig::{Signal, Status, Worker};
use anyhow::Result;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// How long a slowed worker runs at a time, and how long it is slowed for at most.
const CRAWL_SLICE: Duration = Duration::from_millis(10);
pub(super) const CRAWL_MAX: Duration = Duration::from_secs(15);

/// What a fault did to the job.
pub struct Aftermath {
    /// Just before it struck.
    pub before: Status,
    /// As soon as the engine had noticed.
    pub noticed: Status,
    /// As soon as the job was running and protected again.
    pub after: Status,
}

impl Aftermath {
    /// How many takeovers it took.
    pub fn takeovers(&self) -> u64 {
        self.after.takeovers.saturating_sub(self.before.takeovers)
    }

    /// The kind and the cause of each recovery, in the words of whoever leads now.
    pub fn causes(&self) -> Vec<String> {
        let last_known_ms = self.before.recoveries.last().map_or(0, |recovery| recovery.at_unix_ms);
        let new = self.after.recoveries.iter().filter(|recovery| recovery.at_unix_ms > last_known_ms);
        new.map(|recovery| format!("{}: {}", recovery.kind, recovery.cause)).collect()
    }

    /// How many rollbacks it took.
    pub fn rollbacks(&self) -> u64 {
        self.after.rollbacks.saturating_sub(self.before.rollbacks)
    }
}

impl Run {
    /// Strikes a fault, which gets its own figures in the report. `injure` must wait for a status in which the engine has
    /// noticed, or one from before would pass for a recovery. Returns when the job is well and has caught up.
    pub fn strike(&mut self, what: &str, injure: impl FnOnce(&mut Run) -> Result<Status>) -> Result<Aftermath> {
        let before = self.engine.status()?;
        let checkpoint_age = self.checkpoint_age();
        self.say(what);
        let struck_us = now_us();
        self.faults.push(FaultReport::new(what, struck_us, checkpoint_age));
        self.disturb(|run| {
            let aftermath = Aftermath { before, noticed: injure(run)?, after: run.engine.await_protected()? };
            let protected_again_ms = millis(Span::since(struck_us).length_us());
            let (takeovers, rollbacks) = (aftermath.takeovers(), aftermath.rollbacks());
            run.say(format_args!(
                "protected again after {protected_again_ms} ms; takeovers {takeovers}, rollbacks {rollbacks}"
            ));
            if let Some(fault) = run.faults.iter_mut().find(|fault| fault.struck_us == struck_us) {
                fault.note_recovery(protected_again_ms, &aftermath);
            }
            run.engine.await_well()?;
            run.catch_up()?;
            Ok(aftermath)
        })
    }

    /// When each fault so far was struck.
    pub fn faults_us(&self) -> Vec<u64> {
        self.faults.iter().map(|fault| fault.struck_us).collect()
    }

    /// The time since the last checkpoint completed, or else since the job started.
    pub fn checkpoint_age(&self) -> Duration {
        Duration::from_micros(Span::since(self.engine.watch().checkpoint_us).length_us())
    }

    /// Sends SIGKILL to some workers at once.
    pub fn kill(&mut self, victims: &[&Worker]) -> Result<Aftermath> {
        self.strike(&format!("SIGKILL to {}", describe(victims)), |run| {
            run.engine.kill(victims)?;
            run.engine.await_dismissal(victims)
        })
    }

    /// Sends SIGKILL to some workers at once, and deletes their folders.
    pub fn destroy(&mut self, victims: &[&Worker]) -> Result<Aftermath> {
        self.strike(&format!("SIGKILL and a lost disk to {}", describe(victims)), |run| {
            run.engine.destroy(victims)?;
            run.engine.await_dismissal(victims)
        })
    }

    /// Stops a worker until others are running its tasks, and then wakes it, still believing them to be its own.
    pub fn pause(&mut self, victim: &Worker) -> Result<Aftermath> {
        self.pause_for(victim, Duration::ZERO)
    }

    /// The same, but for this long at least.
    pub fn pause_for(&mut self, victim: &Worker, least: Duration) -> Result<Aftermath> {
        self.strike(&format!("SIGSTOP, then SIGCONT, to {}", describe(&[victim])), |run| {
            run.engine.signal(victim.pid, Signal::SIGSTOP)?;
            let paused_at = Instant::now();
            let noticed = run.engine.await_dismissal(&[victim])?;
            run.engine.await_status("its tasks to be live elsewhere", Status::is_running)?;
            sleep(least.saturating_sub(paused_at.elapsed()));
            run.engine.signal(victim.pid, Signal::SIGCONT)?;
            Ok(noticed)
        })
    }

    /// Lets a worker run for a tenth of the time, in slices too short to pass for silence, until others have its tasks.
    /// If it is never evicted the fault ends by itself, and shows in the waits.
    pub fn slow_down(&mut self, victim: &Worker) -> Result<Aftermath> {
        self.strike(&format!("a tenth of its time to {}", describe(&[victim])), |run| {
            let began = Instant::now();
            while began.elapsed() < CRAWL_MAX && run.engine.watch().status.worker(&victim.name).is_ok() {
                run.engine.signal(victim.pid, Signal::SIGSTOP)?;
                sleep(9 * CRAWL_SLICE);
                run.engine.signal(victim.pid, Signal::SIGCONT)?;
                sleep(CRAWL_SLICE);
            }
            run.engine.status()
        })
    }

    /// Replaces Kestrel with this version of itself, perhaps at another parallelism.
    pub fn upgrade(&mut self, version: u32, parallelism: Option<u32>) -> Result<Aftermath> {
        let rescaling = parallelism.map(|count| format!(" at parallelism {count}")).unwrap_or_default();
        self.strike(&format!("tarn upgrade to version {version}{rescaling}"), |run| {
            let upgrading = run.engine.begin_upgrade(version, parallelism)?;
            run.engine.finish_command(upgrading)?;
            run.engine.status()
        })
    }

    /// Sends SIGKILL to the leading coordinator.
    pub fn kill_leader(&mut self) -> Result<Aftermath> {
        self.depose("SIGKILL to", Signal::SIGKILL)
    }

    /// Stops the leading coordinator until a spare leads, and then wakes it.
    pub fn pause_leader(&mut self) -> Result<Aftermath> {
        self.depose("SIGSTOP, then SIGCONT, to", Signal::SIGSTOP)
    }

    fn depose(&mut self, how: &str, signal: Signal) -> Result<Aftermath> {
        let leader = self.engine.status()?.leader()?.clone();
        self.strike(&format!("{how} the leader, {}", leader.name), |run| {
            run.engine.signal(leader.pid, signal)?;
            let noticed = run.engine.await_new_leader(&leader)?;
            if signal == Signal::SIGSTOP {
                run.engine.signal(leader.pid, Signal::SIGCONT)?;
            }
            Ok(noticed)
        })
    }

    /// Sends SIGKILL to every process, the launcher too, and starts the launcher again on the same folder.
    pub fn kill_everything(&mut self) -> Result<Aftermath> {
        self.strike("SIGKILL to everything, then a new start", |run| {
            run.engine.kill_everything()?;
            run.engine.launch()?;
            run.engine.status()
        })
    }
}

pub(super) fn describe(workers: &[&Worker]) -> String {
    let describe = |worker: &&Worker| {
        format!("{} (primaries {}, standbys {})", worker.name, worker.primaries().count(), worker.standbys().count())
    };
    workers.iter().map(describe).collect::<Vec<_>>().join(" and ")
}
