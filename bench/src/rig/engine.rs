//! One `tarn run`, and what can be done to it.

use super::options::{EngineOptions, Job};
use super::place::{Ports, log_file};
use super::process::{Group, Signal, send_signal};
use super::status::{Status, Worker};
use super::usage::{self, Cpu};
use super::wait_for;
use super::watch::{Watch, Watcher};
use anyhow::{Context, Result, bail, ensure};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// An assignment that has stood this long is taken to be settled.
const SETTLING: Duration = Duration::from_secs(1);

/// A launcher with its workers and coordinators. All are killed when this is dropped.
pub struct Engine {
    /// Where its HTTP is.
    pub url: String,
    options: EngineOptions,
    command: Command,
    launcher: Option<Group>,
    data: PathBuf,
    log: PathBuf,
    /// What launchers that were killed, and their children, had used.
    earlier_cpu: Cpu,
    watcher: Arc<Watcher>,
    _ports: Ports,
}

impl Engine {
    /// Starts `job`, with data and log in `folder`, and waits until it is well.
    pub fn start(options: &EngineOptions, job: &Job, folder: &Path) -> Result<Engine> {
        let (ports, data, log) = (Ports::claim()?, folder.join("data"), folder.join("engine.log"));
        let (address, tarn) = (format!("127.0.0.1:{}", ports.first), options.binary("tarn")?);
        let mut command = Command::new(if options.cpus.is_some() { Path::new("taskset") } else { &tarn });
        if let Some(cpus) = &options.cpus {
            command.args(["-c", cpus]).arg(&tarn);
        }
        command.args(["run", "--http", &address, "--dir"]).arg(&data);
        command.args(["--workers", &options.workers().to_string()]);
        command.args(["--parallelism", &options.parallelism().to_string()]);
        command.args(["--tolerate", &options.tolerate.to_string()]);
        command.args(["--checkpoint-interval", &format!("{}ms", options.checkpoint_interval.as_millis())]);
        command.args(&options.extra_flags).arg("--").arg(options.binary(job.binary)?).args(&job.arguments);
        command.stdin(Stdio::null()).stdout(log_file(&log)?).stderr(log_file(&log)?);

        let (url, options) = (format!("http://{address}"), options.clone());
        let (watcher, earlier_cpu) = (Watcher::start(&url), Cpu::default());
        let mut engine =
            Engine { url, options, command, launcher: None, data, log, earlier_cpu, watcher, _ports: ports };
        engine.launch()?;
        engine.await_well()?;
        Ok(engine)
    }

    /// Starts the launcher, on the same folder and port as before.
    pub fn launch(&mut self) -> Result<()> {
        let launcher = self.launcher.insert(Group::spawn(&mut self.command)?);
        self.watcher.watch.lock().launcher_pid = launcher.leader.id();
        Ok(())
    }

    /// Kills the launcher and all its children, with no time for any of them to react to another's death.
    pub fn kill_everything(&mut self) -> Result<()> {
        let pids = self.pids()?;
        self.earlier_cpu = self.cpu()?;
        for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
            pids.iter().for_each(|&pid| _ = send_signal(pid, signal));
        }
        self.launcher = None;
        wait_for("the engine's processes to end", || Ok(pids.iter().all(|&pid| usage::has_ended(pid)).then_some(())))
    }

    /// Kills some workers at the same moment.
    pub fn kill(&self, victims: &[&Worker]) -> Result<()> {
        self.signal_all(victims, Signal::SIGSTOP)?;
        self.signal_all(victims, Signal::SIGKILL)
    }

    /// Kills some workers at the same moment, and takes their disks with them.
    pub fn destroy(&self, victims: &[&Worker]) -> Result<()> {
        self.signal_all(victims, Signal::SIGSTOP)?;
        // The folders are moved away first, so that no restarted worker finds one or loses its new one.
        let lost = tempfile::tempdir_in(self.data.join(".."))?;
        for Worker { name, .. } in victims {
            fs::rename(self.data.join(name), lost.path().join(name))
                .with_context(|| format!("the folder of {name}"))?;
        }
        self.signal_all(victims, Signal::SIGKILL)
    }

    /// Sends a signal to a worker or a coordinator. A stale or wrong status cannot aim it at a stranger.
    pub fn signal(&self, pid: u32, signal: Signal) -> Result<()> {
        ensure!(usage::parent(pid) == Some(self.launcher_pid()?), "process {pid} is not a child of the launcher");
        send_signal(pid, signal)
    }

    fn signal_all(&self, workers: &[&Worker], signal: Signal) -> Result<()> {
        workers.iter().try_for_each(|worker| self.signal(worker.pid, signal))
    }

    /// The status, once it can be had.
    pub fn status(&self) -> Result<Status> {
        self.await_status("a status", |_| true)
    }

    /// Waits for a status that `is_wanted`. Fails at once if the launcher exits or, unless that is wanted, the job fails.
    pub fn await_status(&self, what: &str, mut is_wanted: impl FnMut(&Status) -> bool) -> Result<Status> {
        wait_for(what, || {
            let status = self.watcher.ask().ok().filter(&mut is_wanted);
            if status.is_none() {
                self.ensure_healthy()?;
            }
            Ok(status)
        })
        .with_context(|| {
            let Status { state, protected, epoch, workers, .. } = self.watch().status;
            format!("the job is {state:?} at epoch {epoch}, with {} workers and protected {protected}", workers.len())
        })
    }

    /// Waits until every task is live and has its standbys.
    pub fn await_protected(&self) -> Result<Status> {
        self.await_status("the job to be running and protected", |status| self.is_protected(status))
    }

    /// Waits until the job is protected, with all its workers and a spare coordinator up.
    pub fn await_well(&self) -> Result<Status> {
        self.await_status("the job to be running and protected, with every process up", |status| self.is_well(status))
    }

    /// Waits until the job is well and its assignment has stopped changing, so that a worker's role is what it seems.
    pub fn await_settled(&self) -> Result<Status> {
        let (mut epoch, mut since) = (None, Instant::now());
        self.await_status("the job to be well, with no more tasks to move", |status| {
            let is_copying = status.workers.iter().flat_map(|worker| &worker.tasks).any(|task| task.role == "joining");
            if epoch.replace(status.epoch) != Some(status.epoch) || is_copying {
                since = Instant::now();
            }
            self.is_well(status) && since.elapsed() >= SETTLING
        })
    }

    /// Waits until another checkpoint completes.
    pub fn await_checkpoint(&self) -> Result<Status> {
        let count = self.status()?.checkpoints;
        self.await_status("a checkpoint", |status| status.checkpoints > count)
    }

    /// Waits until the job has been reassigned, and none of `victims` has its old part in it.
    pub fn await_dismissal(&self, victims: &[&Worker]) -> Result<Status> {
        let is_unchanged = |now: &Worker, victim: &Worker| {
            now.pid == victim.pid && now.tasks.iter().any(|task| victim.tasks.contains(task))
        };
        self.await_status("the victims' tasks to be moved", |status| {
            let is_any_left = status.workers.iter().any(|now| victims.iter().any(|victim| is_unchanged(now, victim)));
            !status.workers.is_empty() && !is_any_left
        })
    }

    fn is_well(&self, status: &Status) -> bool {
        let is_whole = status.workers.len() == self.options.workers() as usize && status.coordinators.len() > 1;
        self.is_protected(status) && is_whole
    }

    fn is_protected(&self, status: &Status) -> bool {
        status.is_running() && (status.protected || self.options.tolerate == 0)
    }

    /// Fails if the job has failed or the launcher has exited.
    pub fn ensure_healthy(&self) -> Result<()> {
        let watch = self.watcher.watch.lock();
        if watch.status.has_failed() {
            bail!("the job has failed: {}", watch.status.error.as_deref().unwrap_or("it does not say why"));
        }
        ensure!(!usage::has_ended(watch.launcher_pid), "`tarn run` has exited; its log ends:\n{}", self.log_tail());
        Ok(())
    }

    /// All that has been noticed about it so far.
    pub fn watch(&self) -> Watch {
        self.watcher.watch.lock().clone()
    }

    /// The CPU time of every process that it has had.
    pub fn cpu(&self) -> Result<Cpu> {
        Ok(self.earlier_cpu + Cpu::of_launcher(self.launcher_pid()?)?)
    }

    /// The launcher's process id, and then its children's.
    pub fn pids(&self) -> Result<Vec<u32>> {
        let launcher = self.launcher_pid()?;
        Ok([launcher].into_iter().chain(usage::children(launcher).iter().map(|child| child.pid as u32)).collect())
    }

    /// Every TCP address on which any of its processes listens.
    pub fn listening_addresses(&self) -> Result<Vec<SocketAddr>> {
        usage::listening_addresses(&self.pids()?)
    }

    /// The first panic in each of its processes' logs.
    pub fn panics(&self) -> Vec<String> {
        let files = fs::read_dir(&self.data).into_iter().flatten().flatten().map(|entry| entry.path());
        let logs = files.filter(|path| path.extension().is_some_and(|it| it == "log")).chain([self.log.clone()]);
        let first_panic = |path: PathBuf| {
            let log = read_log(&path);
            let lines: Vec<_> = log.lines().skip_while(|line| !line.contains("panicked at")).take(2).collect();
            (!lines.is_empty()).then(|| format!("{}: {}", path.display(), lines.join(" ")))
        };
        logs.filter_map(first_panic).collect()
    }

    fn launcher_pid(&self) -> Result<u32> {
        Ok(self.launcher.as_ref().context("the launcher is down")?.leader.id())
    }

    fn log_tail(&self) -> String {
        let log = read_log(&self.log);
        log.lines().skip(log.lines().count().saturating_sub(10)).collect::<Vec<_>>().join("\n")
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        _ = self.kill_everything();
    }
}

fn read_log(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}
