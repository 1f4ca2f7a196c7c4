//! One `tarn run`, and what can be done to it.

use super::place::{Ports, log_file};
use super::process::{Group, Signal, send_signal};
use super::status::{Status, Worker};
use super::usage::{self, Cpu};
use super::wait_for;
use super::watch::{Watch, Watcher};
use anyhow::{Context, Result, bail, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

/// How to start the engine.
#[derive(Clone, Debug, clap::Args)]
pub struct EngineOptions {
    /// How many workers [default: by the number of cores, and at least 3]
    #[arg(long)]
    pub workers: Option<u32>,
    /// How many tasks each stage has [default: as many as workers]
    #[arg(long)]
    pub parallelism: Option<u32>,
    /// How many workers may fail together
    #[arg(long, default_value_t = 1)]
    pub tolerate: u32,
    /// The time between durable checkpoints
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub checkpoint_interval: Duration,
    /// Keep the engine on these CPUs, such as 0-7; use taskset on this command to keep the clients off them
    #[arg(long)]
    pub cpus: Option<String>,
    /// Where `tarn` and the job's binary are [default: beside this program]
    #[arg(long)]
    pub bin_dir: Option<PathBuf>,
    /// More flags for `tarn run`
    #[arg(last = true, value_name = "TARN-RUN-FLAGS")]
    pub extra_flags: Vec<String>,
}

impl EngineOptions {
    /// The cores that the engine can count on: those that it was given, or half of those that it shares with the clients.
    pub fn cores(&self) -> u32 {
        let count = |range: &str| match range.split_once('-') {
            Some((first, last)) => last.parse::<u32>().ok()?.checked_sub(first.parse().ok()?).map(|span| span + 1),
            None => Some(1),
        };
        let shared = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32).div_ceil(2);
        self.cpus.as_ref().and_then(|cpus| cpus.split(',').map(count).sum()).unwrap_or(shared)
    }

    /// `--workers`, or its default, which leaves room for a task's standbys after as many failures as are tolerated.
    pub fn workers(&self) -> u32 {
        self.workers.unwrap_or(self.cores().clamp(3, 8).max(2 * self.tolerate + 1))
    }

    /// `--parallelism`, or its default.
    pub fn parallelism(&self) -> u32 {
        self.parallelism.unwrap_or(self.workers())
    }

    fn binary(&self, name: &str) -> Result<PathBuf> {
        let beside_this = std::env::current_exe()?.with_file_name(name);
        let path = self.bin_dir.as_ref().map_or(beside_this, |folder| folder.join(name));
        ensure!(path.is_file(), "there is no {}; run `make build`, or pass --bin-dir", path.display());
        Ok(path)
    }
}

/// What the engine is to run.
pub struct Job {
    /// The name of its binary.
    pub binary: &'static str,
    /// The job's own arguments.
    pub arguments: Vec<String>,
}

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
        self.await_status("the job to be running and protected, with every process up", |status| {
            let is_whole = status.workers.len() == self.options.workers() as usize && status.coordinators.len() > 1;
            self.is_protected(status) && is_whole
        })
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

    /// The first panic in its log, with the line after it.
    pub fn first_panic(&self) -> Option<String> {
        let log = self.read_log();
        let lines: Vec<_> = log.lines().skip_while(|line| !line.contains("panicked at")).take(2).collect();
        (!lines.is_empty()).then(|| lines.join(" "))
    }

    fn launcher_pid(&self) -> Result<u32> {
        Ok(self.launcher.as_ref().context("the launcher is down")?.leader.id())
    }

    fn read_log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    fn log_tail(&self) -> String {
        let log = self.read_log();
        log.lines().skip(log.lines().count().saturating_sub(10)).collect::<Vec<_>>().join("\n")
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        _ = self.kill_everything();
    }
}
