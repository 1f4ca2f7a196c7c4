//! One machine: a cable, a disk, a clock and one of the job's processes, which is restarted whenever it dies.

use super::network::Cable;
use crate::rig::disk::Disk;
use crate::rig::options::{EngineOptions, Job};
use crate::rig::place::{log_file, read_log};
use crate::rig::process::{Group, Signal, send_signal};
use crate::rig::usage;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const PORT: u16 = 7000;
const HTTP_PORT: u16 = 7070;
const RESTART_DELAY: Duration = Duration::from_millis(200);

/// A machine with a worker or a coordinator on it. It is off until [`Machine::power_on`].
pub struct Machine {
    /// Also the name and the host label of its process.
    pub name: String,
    /// Its only address.
    pub address: Ipv4Addr,
    /// Its only disk.
    pub disk: Disk,
    /// Logs are kept off its disk, so that they outlast it.
    pub(super) log: PathBuf,
    /// Where libfaketime reads how wrong the clock is.
    clock_file: PathBuf,
    works: Mutex<Works>,
}

struct Works {
    command: Command,
    /// `None` while the machine is off.
    cable: Option<Cable>,
    process: Option<Group>,
    restart_at: Instant,
    /// What its dead processes had used.
    earlier_cpu_seconds: f64,
}

impl Machine {
    pub(super) fn new(
        name: String,
        address: Ipv4Addr,
        options: &EngineOptions,
        job: &Job,
        folder: &Path,
    ) -> Result<Machine> {
        let file = |extension| folder.join(format!("{name}.{extension}"));
        let (disk, log, clock_file) = (Disk::create(file("disk"))?, file("log"), file("clock"));
        let command = Cable::invocation(address);
        let works = Works { command, cable: None, process: None, restart_at: Instant::now(), earlier_cpu_seconds: 0.0 };
        let machine = Machine { name, address, disk, log, clock_file, works: Mutex::new(works) };
        machine.set_clock(0)?;
        machine.configure(&mut machine.works.lock().command, options, job, folder)?;
        Ok(machine)
    }

    /// What all processes share is in the file, who this one is comes in variables, and where it is in flags.
    fn configure(&self, command: &mut Command, options: &EngineOptions, job: &Job, folder: &Path) -> Result<()> {
        if options.has_false_clocks {
            let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
            command.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", &self.clock_file);
            command.env("FAKETIME_CACHE_DURATION", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        }
        command.env("TARN_CONFIG", super::settings_file(folder)).envs(options.variables.clone());
        command.env("TARN_INSECURE", "true").env("TARN_NAME", &self.name).env("TARN_HOST", &self.name);
        command.envs(self.address.octets()[3].checked_rem(options.zones).map(|zone| ("TARN_ZONE", zone.to_string())));
        command.args(options.invocation(job.binary)?).args(&job.arguments);
        if self.is_worker() {
            command.arg("worker");
        } else {
            command.arg("coordinator").arg(format!("--http=0.0.0.0:{HTTP_PORT}"));
        }
        command.arg(format!("--listen=0.0.0.0:{PORT}")).arg(format!("--advertise={}", self.address));
        command.arg("--dir").arg(self.folder()).args(&options.extra_flags);
        command.stdin(Stdio::null()).stdout(log_file(&self.log)?).stderr(log_file(&self.log)?);
        Ok(())
    }

    /// Whether its process is a worker, and not a coordinator.
    pub fn is_worker(&self) -> bool {
        self.name.starts_with("worker")
    }

    pub(super) fn url(&self) -> String {
        format!("http://{}:{HTTP_PORT}", self.address)
    }

    pub(super) fn folder(&self) -> PathBuf {
        self.disk.path().join("tarn")
    }

    /// Its process, if that is alive.
    pub fn pid(&self) -> Option<u32> {
        self.works.lock().process.as_ref().map(|process| process.leader.id()).filter(|&pid| !usage::has_ended(pid))
    }

    /// All that its processes have logged.
    pub fn read_log(&self) -> String {
        read_log(&self.log)
    }

    /// A command that runs `program` there.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Cable::invocation(self.address);
        command.arg(program);
        command
    }

    /// Sets its time of day wrong by this much, within a second. Its monotonic clock is untouched.
    pub fn set_clock(&self, error_seconds: i64) -> Result<()> {
        let staged = self.clock_file.with_extension("staged");
        fs::write(&staged, format!("{error_seconds:+}\n"))?;
        Ok(fs::rename(staged, &self.clock_file)?)
    }

    /// Boots it.
    pub fn power_on(&self) -> Result<()> {
        let mut works = self.works.lock();
        if works.cable.is_none() {
            works.cable = Some(Cable::plug_in(self.address)?);
            works.spawn()?;
        }
        Ok(())
    }

    /// The first half of a power cut, which is quick, so that many machines can have it at one moment.
    pub(super) fn freeze(&self) {
        self.pid().into_iter().for_each(|pid| _ = send_signal(pid, Signal::SIGSTOP));
    }

    /// Nobody is told: the cable goes before the process does. The disk keeps only what had reached it.
    pub(super) fn power_off(&self) -> Result<()> {
        let mut works = self.works.lock();
        if works.cable.take().is_none() {
            return Ok(());
        }
        let lost = self.disk.lose_power();
        works.bury();
        lost.and_then(|()| self.disk.remount())
    }

    /// Restarts its process, a moment after that has died.
    pub(super) fn supervise(&self) -> Result<()> {
        let Some(mut works) = self.works.try_lock().filter(|works| works.cable.is_some()) else { return Ok(()) };
        match &works.process {
            Some(process) if usage::has_ended(process.leader.id()) => works.bury(),
            None if Instant::now() >= works.restart_at => works.spawn().with_context(|| self.name.clone())?,
            _ => {}
        }
        Ok(())
    }

    pub(super) fn cpu_seconds(&self) -> f64 {
        self.works.lock().cpu_seconds()
    }
}

impl Works {
    fn spawn(&mut self) -> Result<()> {
        self.process = Some(Group::spawn(&mut self.command)?);
        Ok(())
    }

    fn bury(&mut self) {
        self.earlier_cpu_seconds = self.cpu_seconds();
        (self.process, self.restart_at) = (None, Instant::now() + RESTART_DELAY);
    }

    fn cpu_seconds(&self) -> f64 {
        self.earlier_cpu_seconds + self.process.as_ref().map_or(0.0, |process| usage::cpu_seconds(process.leader.id()))
    }
}
