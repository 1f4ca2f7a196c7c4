//! The job's processes. They are processes and not threads so that a Python job can use several cores.

use crate::{Order, Progress};
use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use tarn::backfill::wire::{Link, Profile, Request, Setup};
use tarn_plan::program::Plan;
use tarn_plan::release::Release;

pub(crate) struct Workers {
    pub all: Vec<Worker>,
    pub profile: Profile,
    pub plan: Plan,
    /// See [`Origin::state`](tarn_plan::savepoint::Origin::state).
    pub state: serde_json::Value,
    /// See [`Origin::own_code`](tarn_plan::savepoint::Origin::own_code).
    pub own_code: Option<u32>,
    pub instance: u64,
}

pub(crate) struct Worker {
    link: Link,
    process: Mutex<Child>,
}

impl Workers {
    pub fn start(
        order: &Order,
        job: &dyn Fn() -> Command,
        dir: &Path,
        now_us: u64,
        progress: &dyn Progress,
    ) -> Result<Workers> {
        // One comes first, so that a job which cannot start says so only once.
        let mut all = vec![Worker::spawn(job())?];
        let profile =
            all[0].greet().context("the job did not start; is that the command of a Tarn job of this release?")?;
        order.check_against(&profile, progress)?;
        for _ in 1..order.parallelism {
            all.push(Worker::spawn(job())?);
        }
        all[1..].iter().try_for_each(|worker| worker.greet().map(drop))?;
        let setup = Setup {
            parallelism: order.parallelism,
            number: 0,
            instance: fastrand::u64(..),
            memory_bytes: order.memory_bytes / 4 * 3 / u64::from(order.parallelism),
            now_us,
            clock_step_us: order.clock_step_us.max(1),
            dir: std::path::absolute(dir)?,
            zone: order.zone.clone(),
            key_columns: order.key_columns(&profile),
            stubs: order.stubs(&profile),
            changing: order.changing(&profile)?,
            untimed: order.untimed(&profile),
        };
        let plans: Vec<String> = ask_each(&all, (0..).map(|number| Request::Start(Setup { number, ..setup.clone() })))?;
        ensure!(
            plans.iter().all(|plan| *plan == plans[0]),
            "the job's processes describe different jobs; has it just changed?"
        );
        let (plan, state, own_code) = serde_json::from_str(&plans[0])?;
        Ok(Workers { all, profile, plan, state, own_code, instance: setup.instance })
    }

    /// Has each worker carry out one of `requests`, all at the same time.
    pub fn ask_each<T: DeserializeOwned>(&self, requests: impl Iterator<Item = Request>) -> Result<Vec<T>> {
        ask_each(&self.all, requests)
    }
}

fn ask_each<T: DeserializeOwned>(all: &[Worker], requests: impl Iterator<Item = Request>) -> Result<Vec<T>> {
    all.iter().zip(requests).try_for_each(|(worker, request)| worker.send(&request))?;
    all.iter().map(Worker::answer).collect()
}

impl Worker {
    fn spawn(mut command: Command) -> Result<Worker> {
        let (own, its) = UnixStream::pair()?;
        // Ctrl-C ends only the command, so that the workers are left to clean up.
        let process = command.stdin(OwnedFd::from(its)).process_group(0).spawn().with_context(|| {
            format!("cannot run {}; give the path of a built job after --", command.get_program().display())
        })?;
        Ok(Worker { link: Link(own), process: process.into() })
    }

    fn greet(&self) -> Result<Profile> {
        let release: Release = serde_json::from_str(&self.receive::<String>()?)?;
        ensure!(release == Release::this(), "it is of another release; use the `tarn` of the job's release");
        self.receive()
    }

    pub fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        self.send(request).and_then(|()| self.answer())
    }

    fn send(&self, request: &Request) -> Result<()> {
        self.link.send(request).map_err(|_| self.obituary())
    }

    fn answer<T: DeserializeOwned>(&self) -> Result<T> {
        self.receive::<Result<T, String>>()?.map_err(|reason| anyhow!(reason))
    }

    fn receive<T: DeserializeOwned>(&self) -> Result<T> {
        self.link.receive().map_err(|_| self.obituary())
    }

    fn obituary(&self) -> anyhow::Error {
        // If it still runs, this ends it.
        let _ = self.link.0.shutdown(std::net::Shutdown::Both);
        self.process
            .lock()
            .wait()
            .map_or_else(Into::into, |status| anyhow!("a process of the job has ended ({status})"))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let process = self.process.get_mut();
        let _ = process.kill().and_then(|()| process.wait());
    }
}
