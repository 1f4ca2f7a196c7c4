//! An engine whose processes are started, and restarted, by `tarn run`, or by the script that does as much for Flink.

use super::options::{EngineOptions, Job};
use super::place::{Ports, log_file, read_log};
use super::process::{Group, Signal, send_signal};
use super::processes::Processes;
use super::usage::{self, Cpu};
use crate::patience::wait_for;
use anyhow::{Context, Result, ensure};
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

pub struct Launcher {
    words: Vec<OsString>,
    /// Further flags of `tarn run`.
    flags: Vec<String>,
    variables: Vec<(&'static str, String)>,
    group: Option<Group>,
    data: PathBuf,
    log: PathBuf,
    /// What launchers that were killed, and their children, had used.
    earlier_cpu: Cpu,
    ports: Ports,
}

impl Launcher {
    /// One that has not started yet, with data and log in `folder`.
    pub fn new(options: &EngineOptions, job: &Job, folder: &Path) -> Result<Launcher> {
        let (ports, log) = (Ports::claim()?, folder.join("engine.log"));
        let data = Launcher::data_folder(options, folder);
        let words = match options.flink {
            Some(state) => state.invocation(options, job, &data, ports.first)?,
            None => tarn_run(options, job, &data, ports.first)?,
        };
        Ok(Launcher {
            words,
            flags: Vec::new(),
            variables: options.variables.clone(),
            group: None,
            data,
            log,
            earlier_cpu: Cpu::default(),
            ports,
        })
    }

    pub fn data_folder(options: &EngineOptions, folder: &Path) -> PathBuf {
        options.data_parent.as_deref().unwrap_or(folder).join("data")
    }

    fn pid(&self) -> Result<u32> {
        Ok(self.group.as_ref().context("the launcher is down")?.leader.id())
    }

    fn log_tail(&self) -> String {
        let log = read_log(&self.log);
        log.lines().skip(log.lines().count().saturating_sub(10)).collect::<Vec<_>>().join("\n")
    }
}

fn tarn_run(options: &EngineOptions, job: &Job, data: &Path, port: u16) -> Result<Vec<OsString>> {
    let mut words = options.invocation("tarn")?;
    words.extend(["run".into(), format!("--http=127.0.0.1:{port}").into(), "--dir".into(), data.into()]);
    words.extend(options.settings().map(|(name, value)| format!("--{name}={value}").into()));
    words.extend(options.extra_flags.iter().map(OsString::from));
    words.extend(["--".into(), options.binary(job.binary)?.into()]);
    words.extend(job.arguments.iter().map(OsString::from));
    Ok(words)
}

impl Processes for Launcher {
    fn urls(&self) -> Vec<String> {
        vec![format!("http://127.0.0.1:{}", self.ports.first)]
    }

    fn start(&mut self) -> Result<()> {
        let mut command = Command::new(&self.words[0]);
        let job = self.words.iter().rposition(|word| word == "--").unwrap_or(self.words.len());
        command.args(&self.words[1..job]).args(&self.flags).args(&self.words[job..]).envs(self.variables.clone());
        command.stdin(Stdio::null()).stdout(log_file(&self.log)?).stderr(log_file(&self.log)?);
        self.group = Some(Group::spawn(&mut command)?);
        Ok(())
    }

    fn kill_all(&mut self) -> Result<()> {
        let pids = self.pids()?;
        self.earlier_cpu = self.cpu()?;
        for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
            pids.iter().for_each(|&pid| _ = send_signal(pid, signal));
        }
        self.group = None;
        wait_for("the engine's processes to end", || Ok(pids.iter().all(|&pid| usage::has_ended(pid)).then_some(())))
    }

    fn set_parallelism(&mut self, parallelism: u32) -> Result<()> {
        let flag = self.words.iter_mut().find(|word| word.to_string_lossy().starts_with("--parallelism="));
        *flag.context("this engine is not Tarn")? = format!("--parallelism={parallelism}").into();
        Ok(())
    }

    fn set_variant(&mut self, name: &str, flags: Vec<String>) -> Result<()> {
        let dir = self.words.iter().position(|word| word == "--dir").context("this engine is not Tarn")?;
        self.data.set_extension(name);
        (self.words[dir + 1], self.flags) = (self.data.clone().into(), flags);
        Ok(())
    }

    fn set_version(&mut self, version: u32) -> Result<Vec<OsString>> {
        self.words.retain(|word| !word.to_string_lossy().starts_with("--job-version="));
        self.words.push(format!("--job-version={version}").into());
        let job = self.words.iter().rposition(|word| word == "--").context("this engine is not Tarn")?;
        Ok([&["--dir".into(), self.data.clone().into()], &self.words[job..]].concat())
    }

    fn worker_folder(&self, name: &str) -> Result<PathBuf> {
        Ok(self.data.join(name))
    }

    fn launcher_pid(&self) -> Option<u32> {
        self.pid().ok()
    }

    fn pids(&self) -> Result<Vec<u32>> {
        let launcher = self.pid()?;
        Ok([launcher].into_iter().chain(usage::children(launcher).iter().map(|child| child.pid as u32)).collect())
    }

    fn owns(&self, pid: u32) -> bool {
        self.pid().is_ok_and(|launcher| usage::parent(pid) == Some(launcher))
    }

    fn ensure_supervised(&self) -> Result<()> {
        ensure!(!usage::has_ended(self.pid()?), "the launcher has exited; its log ends:\n{}", self.log_tail());
        Ok(())
    }

    fn cpu(&self) -> Result<Cpu> {
        Ok(self.earlier_cpu + Cpu::of_launcher(self.pid()?)?)
    }

    fn logs(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(&self.data).into_iter().flatten().flatten().map(|entry| entry.path());
        files
            .filter(|path| path.extension().is_some_and(|it| it == "log" || it == "old"))
            .chain([self.log.clone()])
            .collect()
    }
}
