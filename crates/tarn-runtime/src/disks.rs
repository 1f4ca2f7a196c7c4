//! The disks that have ever had any of the job's state, so that an erasure can name those which it has not reached.
//!
//! The record forgets a worker that has gone. So each posts its disk on a board of its own, when it is first given a task.

use crate::settings::Settings;
use serde::{Deserialize, Serialize};
use std::fmt;
use tarn_connectors::{ControlStore, Result};

/// What tells one worker's folder from any other. It outlasts the process, whose name may not.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub dir: String,
    /// The machine's name and the worker's `host`, since machines may share either. It is `None` under `tarn run`, whose
    /// folders are wherever the launcher is.
    pub machine: Option<(String, String)>,
}

#[derive(Serialize, Deserialize)]
pub struct Disk {
    pub place: Place,
    /// The name of the last worker to use it.
    pub worker: String,
    /// It stands for all that a run with another control store has left.
    pub is_earlier_run: bool,
}

impl Disk {
    pub fn of(settings: &Settings) -> Disk {
        let dir = settings.dir.canonicalize().as_ref().unwrap_or(&settings.dir).display().to_string();
        let machine = (!settings.exit_with_stdin).then(|| (crate::settings::machine_name(), settings.host.clone()));
        Disk { place: Place { dir, machine }, worker: settings.name.clone(), is_earlier_run: false }
    }

    pub fn of_earlier_run(job: &str, instance: u64) -> Disk {
        let place = Place { dir: format!("{job}/{instance:016x}"), machine: None };
        Disk { place, worker: "earlier-run".into(), is_earlier_run: true }
    }

    fn key(&self) -> String {
        serde_json::to_string(&self.place).expect("it holds only text")
    }
}

impl fmt::Display for Disk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Disk { place: Place { dir, machine }, worker, is_earlier_run } = self;
        match machine {
            _ if *is_earlier_run => {
                write!(f, "{worker} (before the job moved: its checkpoints under {dir}, and its workers' folders)")
            }
            Some((machine, host)) => write!(f, "{worker} ({dir} on {machine}, of host {host})"),
            None => write!(f, "{worker} ({dir})"),
        }
    }
}

/// The board. It is shared by every run of the job, since a disk keeps an earlier run's files too.
pub struct Disks(Box<dyn ControlStore>);

impl Disks {
    pub fn new(control: &dyn ControlStore) -> Disks {
        Disks(control.subrecord("disks"))
    }

    pub async fn add(&self, disk: &Disk) -> Result<()> {
        self.0.announce(&disk.key(), serde_json::to_vec(disk).expect("it holds only text").into()).await
    }

    pub async fn remove(&self, disk: &Disk) -> Result<()> {
        self.0.withdraw(&disk.key()).await
    }

    pub async fn list(&self) -> Result<Vec<Disk>> {
        let damaged = |error| tarn_connectors::Error::fatal(format!("the list of workers' disks is damaged: {error}"));
        self.0.notices().await?.iter().map(|notice| serde_json::from_slice(notice).map_err(damaged)).collect()
    }
}

/// A worker keeps this file in its folder locked.
pub const WORKER_LOCK_FILE: &str = "worker.lock";
