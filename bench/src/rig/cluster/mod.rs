//! An engine whose processes are started one by one, each on a [`Machine`] of its own, as an operator would.

mod machine;
mod network;

pub use machine::Machine;
pub use network::Cut;

use super::options::{EngineOptions, Job};
use super::processes::Processes;
use super::sandbox::{CLIENTS, ETCD, KAFKA, S3};
use super::usage::Cpu;
use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

const COORDINATORS: u32 = 2;
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(20);
/// Machines boot this far apart, in any order.
const BOOT_INTERVAL: Duration = Duration::from_millis(50);

/// A job's machines. It can only be made in the [sandbox](super::sandbox).
pub struct Cluster {
    machines: Vec<Machine>,
    /// Why a process could not be restarted.
    error: Mutex<Option<String>>,
}

impl Cluster {
    /// Machines that are all off, with their disks and logs in `folder`.
    pub(super) fn new(options: &EngineOptions, job: &Job, folder: &Path) -> Result<Arc<Cluster>> {
        static SUBNETS: AtomicU8 = AtomicU8::new(1);
        let ([a, b, ..], subnet) = (CLIENTS.octets(), SUBNETS.fetch_add(1, Relaxed));
        let line = |(name, value): (&str, String)| match value.parse::<u32>() {
            Ok(number) => format!("{name} = {number}\n"),
            Err(_) => format!("{name} = {value:?}\n"),
        };
        std::fs::write(settings_file(folder), options.settings().map(line).concat())?;

        let workers = (1..=options.workers()).map(|number| format!("worker-{number}"));
        let names = workers.chain((1..=COORDINATORS).map(|number| format!("coordinator-{number}")));
        let machine = |(name, number)| Machine::new(name, Ipv4Addr::new(a, b, subnet, number), options, job, folder);
        let machines = names.zip(1..).map(machine).collect::<Result<_>>()?;
        let cluster = Arc::new(Cluster { machines, error: Mutex::default() });
        let weak = Arc::downgrade(&cluster);
        thread::spawn(move || {
            while let Some(cluster) = weak.upgrade() {
                if let Err(error) = cluster.machines.iter().try_for_each(Machine::supervise) {
                    *cluster.error.lock() = Some(format!("{error:#}"));
                }
                drop(cluster);
                thread::sleep(SUPERVISION_INTERVAL);
            }
        });
        Ok(cluster)
    }

    /// All of them, workers first.
    pub fn machines(&self) -> Vec<&Machine> {
        self.machines.iter().collect()
    }

    /// Those that run workers.
    pub fn workers(&self) -> Vec<&Machine> {
        self.machines.iter().filter(|machine| machine.is_worker()).collect()
    }

    /// The one that runs the process of this name.
    pub fn machine(&self, name: &str) -> Result<&Machine> {
        self.machines.iter().find(|machine| machine.name == name).with_context(|| format!("no machine is {name}"))
    }

    /// The addresses of its machines.
    pub fn addresses(&self) -> Vec<Ipv4Addr> {
        self.machines.iter().map(|machine| machine.address).collect()
    }

    /// Every address that its machines have dealings with, and their own.
    pub fn world(&self) -> Vec<Ipv4Addr> {
        [self.addresses(), vec![CLIENTS, KAFKA, ETCD, S3]].concat()
    }

    /// Cuts the power of these machines at one moment.
    pub fn power_off(&self, machines: &[&Machine]) -> Result<()> {
        machines.iter().for_each(|machine| machine.freeze());
        machines.iter().try_for_each(|machine| machine.power_off())
    }

    /// Boots every machine that is off.
    pub fn power_on(&self) -> Result<()> {
        let mut machines = self.machines();
        machines.shuffle(&mut rand::rng());
        for machine in machines.into_iter().filter(|machine| machine.pid().is_none()) {
            machine.power_on()?;
            thread::sleep(BOOT_INTERVAL);
        }
        Ok(())
    }
}

fn settings_file(folder: &Path) -> PathBuf {
    folder.join("tarn.toml")
}

impl Processes for Arc<Cluster> {
    fn urls(&self) -> Vec<String> {
        self.machines.iter().filter(|machine| !machine.is_worker()).map(Machine::url).collect()
    }

    fn start(&mut self) -> Result<()> {
        self.power_on()
    }

    fn kill_all(&mut self) -> Result<()> {
        self.power_off(&self.machines())
    }

    fn worker_folder(&self, name: &str) -> Result<PathBuf> {
        Ok(self.machine(name)?.folder())
    }

    fn launcher_pid(&self) -> Option<u32> {
        None
    }

    fn pids(&self) -> Result<Vec<u32>> {
        Ok(self.machines.iter().filter_map(Machine::pid).collect())
    }

    fn owns(&self, pid: u32) -> bool {
        self.machines.iter().any(|machine| machine.pid() == Some(pid))
    }

    fn ensure_supervised(&self) -> Result<()> {
        match &*self.error.lock() {
            Some(error) => bail!("a process could not be restarted: {error}"),
            None => Ok(()),
        }
    }

    fn cpu(&self) -> Result<Cpu> {
        Ok(Cpu { launcher_seconds: 0.0, others_seconds: self.machines.iter().map(Machine::cpu_seconds).sum() })
    }

    fn logs(&self) -> Vec<PathBuf> {
        self.machines.iter().map(|machine| machine.log.clone()).collect()
    }
}
