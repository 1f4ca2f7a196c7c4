//! A running job, and what can be done to it whoever starts its processes.

mod awaiting;

use super::cluster::Cluster;
use super::flink::{self, Interpreter};
use super::launcher::Launcher;
use super::options::{EngineOptions, Job};
use super::place::read_log;
use super::process::{Signal, send_signal};
use super::processes::Processes;
use super::quarters::Quarters;
use super::status::Worker;
use super::usage::{self, Cpu};
use super::watch::{Watch, Watcher};
use crate::patience::wait_for;
use anyhow::{Context, Result, bail, ensure};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

/// A job's workers and coordinators, under `tarn run` or on a [`Cluster`]. All are killed when this is dropped.
pub struct Engine {
    /// Where its HTTP is.
    pub url: String,
    options: EngineOptions,
    processes: Box<dyn Processes>,
    cluster: Option<Arc<Cluster>>,
    watcher: Arc<Watcher>,
}

impl Engine {
    /// Starts `job`, with data and logs in `folder`, and waits until it is well.
    pub fn start(options: &EngineOptions, job: &Job, folder: &Path) -> Result<Engine> {
        let cluster = options.is_cluster.then(|| Cluster::new(options, job, folder)).transpose()?;
        let processes: Box<dyn Processes> = match cluster.clone() {
            Some(cluster) => Box::new(cluster),
            None => Box::new(Launcher::new(options, job, folder)?),
        };
        let url = processes.urls().swap_remove(0);
        let watcher = match options.flink {
            Some(_) => Watcher::of_flink(&url, Interpreter::new(&Launcher::data_folder(options, folder))),
            None => Watcher::new(&processes.urls()),
        };
        let watcher = watcher.confining_to(options.worker_limit_bytes.map(Quarters::new).transpose()?).start();
        let mut engine = Engine { url, options: options.clone(), processes, cluster, watcher };
        engine.launch()?;
        if options.extra_flags.iter().any(|flag| flag.starts_with("--import=")) {
            engine.await_import()?;
        }
        engine.await_well()?;
        Ok(engine)
    }

    /// Its machines, unless it is under `tarn run`.
    pub fn cluster(&self) -> Result<Arc<Cluster>> {
        self.cluster.clone().context("this needs a cluster, and the job is under `tarn run`")
    }

    /// Starts everything, on the same folders and addresses as before.
    pub fn launch(&mut self) -> Result<()> {
        self.processes.start()?;
        self.watcher.watch.lock().launcher_pid = self.processes.launcher_pid();
        Ok(())
    }

    /// Waits for the launcher to exit.
    pub fn await_exit(&self) -> Result<()> {
        wait_for("`tarn run` to exit", || Ok(self.processes.ensure_supervised().err().map(drop)))
    }

    /// Waits for the launcher to exit, if it has not, and starts it again at this parallelism.
    pub fn relaunch(&mut self, parallelism: u32) -> Result<()> {
        self.await_exit()?;
        self.processes.set_parallelism(parallelism)?;
        self.launch()
    }

    /// Waits for the launcher to exit. From the next start on, gives `tarn run` these further flags, and a folder of its own unless `name` is empty.
    pub fn set_variant(&mut self, name: &str, flags: Vec<String>) -> Result<()> {
        self.await_exit()?;
        // Another job counts its epochs apart.
        self.watcher.watch.lock().status.epoch = 0;
        self.processes.set_variant(name, flags)
    }

    /// A path in the job's folder, beside those of its workers.
    pub fn place_for(&self, name: &str) -> Result<PathBuf> {
        self.processes.worker_folder(name)
    }

    /// Starts a `tarn` command that talks to the job.
    pub fn begin_command(&self, words: &str) -> Result<Child> {
        let mut command = Command::new(self.options.binary("tarn")?);
        command.args(words.split(' ')).args(["--url", &self.url]);
        Ok(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?)
    }

    /// Starts `tarn upgrade` to this version of Kestrel.
    pub fn begin_upgrade(&mut self, version: u32, parallelism: Option<u32>) -> Result<Child> {
        let mut command = Command::new(self.options.binary("tarn")?);
        command.args(["upgrade", "--url", &self.url]);
        if let Some(parallelism) = parallelism {
            self.processes.set_parallelism(parallelism)?;
            command.arg(format!("--parallelism={parallelism}"));
        }
        command.args(self.processes.set_version(version)?);
        Ok(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?)
    }

    /// Starts `tarn upgrade` to another parallelism, with the same code.
    pub fn begin_rescale(&mut self, parallelism: u32) -> Result<Child> {
        self.processes.set_parallelism(parallelism)?;
        self.begin_command(&format!("upgrade --parallelism={parallelism} --dir={}", self.place_for("")?.display()))
    }

    /// Waits for such a command to succeed.
    pub fn finish_command(&self, mut command: Child) -> Result<()> {
        wait_for("a command to end", || Ok(command.try_wait()?)).inspect_err(|_| _ = command.kill())?;
        let output = command.wait_with_output()?;
        ensure!(output.status.success(), "a command failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// Runs such a command.
    pub fn command(&self, words: &str) -> Result<()> {
        self.finish_command(self.begin_command(words)?)
    }

    /// Kills every process at one moment. On a cluster this is a power cut.
    pub fn kill_everything(&mut self) -> Result<()> {
        self.processes.kill_all()
    }

    /// Has an engine that commits only at checkpoints make them every second from now on.
    pub fn hurry(&self) {
        if self.options.flink.is_some() {
            flink::hurry(self.url.clone());
        }
    }

    /// Where a worker keeps its files.
    pub fn folder(&self, worker: &Worker) -> Result<PathBuf> {
        self.processes.worker_folder(&worker.name)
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
        let mut bins = Vec::new();
        for Worker { name, .. } in victims {
            let folder = self.processes.worker_folder(name)?;
            let bin = tempfile::tempdir_in(folder.parent().context("a worker's folder is inside another")?)?;
            fs::rename(&folder, bin.path().join(name)).with_context(|| format!("the folder of {name}"))?;
            bins.push(bin);
        }
        self.signal_all(victims, Signal::SIGKILL)
    }

    /// Sends a signal to a worker or a coordinator. A stale or wrong status cannot aim it at a stranger.
    pub fn signal(&self, pid: u32, signal: Signal) -> Result<()> {
        ensure!(self.processes.owns(pid), "process {pid} is not one of the engine's");
        send_signal(pid, signal)
    }

    fn signal_all(&self, workers: &[&Worker], signal: Signal) -> Result<()> {
        workers.iter().try_for_each(|worker| self.signal(worker.pid, signal))
    }

    /// Fails if the job has failed or the launcher has exited.
    pub fn ensure_healthy(&self) -> Result<()> {
        let watch = self.watcher.watch.lock();
        if watch.status.has_failed() {
            bail!("the job has failed: {}", watch.status.error.as_deref().unwrap_or("it does not say why"));
        }
        self.processes.ensure_supervised()
    }

    /// All that has been noticed about it so far.
    pub fn watch(&self) -> Watch {
        self.watcher.watch.lock().clone()
    }

    /// The CPU time of every process that it has had.
    pub fn cpu(&self) -> Result<Cpu> {
        self.processes.cpu()
    }

    /// The id of each of its processes.
    pub fn pids(&self) -> Result<Vec<u32>> {
        self.processes.pids()
    }

    /// Every TCP address on which any of its processes listens.
    pub fn listening_addresses(&self) -> Result<Vec<SocketAddr>> {
        usage::listening_addresses(&self.pids()?)
    }

    /// Each eviction with the leader's evidence, and each standstill of an event loop with what that waited for.
    pub fn stalls(&self) -> Vec<String> {
        self.lines_with(&["evicted in epoch", "the event loop has stood still"])
    }

    /// The bugs that its processes have logged themselves.
    pub fn logged_bugs(&self) -> Vec<String> {
        [self.panics(), self.lines_with(&["which is a bug in Tarn"])].concat()
    }

    fn lines_with(&self, phrases: &[&str]) -> Vec<String> {
        let lines_of = |path: PathBuf| {
            let log = read_log(&path);
            let found = log.lines().filter(|line| phrases.iter().any(|phrase| line.contains(phrase)));
            Vec::from_iter(found.map(|line| format!("{}: {line}", path.display())))
        };
        self.processes.logs().into_iter().flat_map(lines_of).collect()
    }

    /// The first panic in each of its processes' logs.
    fn panics(&self) -> Vec<String> {
        let first_panic = |path: PathBuf| {
            let log = read_log(&path);
            let lines: Vec<_> = log.lines().skip_while(|line| !line.contains("panicked at")).take(2).collect();
            (!lines.is_empty()).then(|| format!("{}: {}", path.display(), lines.join(" ")))
        };
        self.processes.logs().into_iter().filter_map(first_panic).collect()
    }

    /// How often its processes have logged these words.
    pub fn count_in_logs(&self, words: &str) -> usize {
        self.processes.logs().iter().map(|log| read_log(log).matches(words).count()).sum()
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        _ = self.kill_everything();
    }
}
