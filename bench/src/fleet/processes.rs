//! The roles that are other programs. They end when this process does, however it does.

use super::meter::Meter;
use super::plan::{Plan, Port, address_of};
use super::wire;
use crate::rig::{Group, log_file};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use std::env::current_exe;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

const RESTART_DELAY: Duration = Duration::from_millis(500);
const TRASH_INTERVAL: Duration = Duration::from_secs(2);
/// Has each worker log when its tasks end a phase of a recovery or of a checkpoint.
const PHASES_LOGGED: &str = "info,tarn_worker::driver=debug,tarn_worker::metrics=debug";
/// As `scripts/servers.d/minio.sh` has them.
const S3_KEYS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "tarn"), ("AWS_SECRET_ACCESS_KEY", "tarn-secret")];

/// This machine.
pub struct Machine {
    pub plan: Arc<Plan>,
    pub host: String,
    pub dir: PathBuf,
    pub logs: PathBuf,
    pub meter: Arc<Meter>,
    /// Held while a broker is harmed, so that a run which ends early does not leave it so.
    pub unmended: Mutex<()>,
}

impl Machine {
    /// Holds the folders of its workers and coordinators.
    pub fn engine_dir(&self) -> PathBuf {
        self.dir.join("engine").join(&self.plan.prefix)
    }

    /// The controllers' places come after the brokers'.
    pub fn kafka(&self, place: usize) -> Result<()> {
        let plan = &self.plan;
        let name = format!("kafka-{}", place + 1);
        let mut command = self.server(&name, &[&plan.kafka[..], &plan.controllers].concat(), Port::Kafka)?;
        command.args(["--heap", &plan.kafka_heap, "--controllers", &plan.controllers.len().to_string()]);
        command.args(plan.kafka_settings().iter().flat_map(|setting| ["--set", setting]));
        serve(&mut command, || self.watch_server(&name))
    }

    pub fn etcd(&self, place: usize) -> Result<()> {
        serve(&mut self.server(&format!("etcd-{}", place + 1), &self.plan.etcd, Port::Etcd)?, || Ok(()))
    }

    pub fn s3(&self) -> Result<()> {
        serve(&mut self.server("minio", std::slice::from_ref(&self.host), Port::S3)?, || {
            // MinIO first empties its trash after five minutes, whatever it is told, and a preload may fill a disk by then.
            let trash = self.dir.join("minio-1/data/.minio.sys/tmp/.trash");
            loop {
                for entry in fs::read_dir(&trash).into_iter().flatten().flatten() {
                    _ = fs::remove_dir_all(entry.path()).or_else(|_| fs::remove_file(entry.path()));
                }
                thread::sleep(TRASH_INTERVAL);
            }
        })
    }

    pub fn risk(&self) -> Result<()> {
        let address = format!("{}:{}", address_of(&self.host)?, self.plan.port(Port::Risk));
        self.supervise("risk", Command::new(current_exe()?).args(["risk", "--listen", &address]))
    }

    pub fn coordinator(&self, place: usize) -> Result<()> {
        // The job would make any topic that is missing, with its own number of partitions.
        wire::connect(self.plan.judge_address()?)?;
        let name = format!("coordinator-{}", place + 1);
        let http = format!("--http={}:{}", address_of(&self.host)?, self.plan.port(Port::Status));
        self.supervise(&name, self.kestrel("coordinator", &name, place)?.arg(http).args(self.import_flags()?))
    }

    pub fn worker(&self, place: usize) -> Result<()> {
        let name = format!("worker-{}", place + 1);
        self.meter.watch_folder(&name, self.engine_dir().join(&name));
        self.supervise(&name, &mut self.kestrel("worker", &name, place)?)
    }

    fn server(&self, server: &str, hosts: &[String], port: Port) -> Result<Command> {
        let addresses = hosts.iter().map(|host| Ok(address_of(host)?.to_string())).collect::<Result<Vec<_>>>()?;
        let mut command = Command::new("scripts/servers");
        command.args(["start", server, "--address", &addresses.join(","), "--port", &self.plan.port(port).to_string()]);
        command.arg("--dir").arg(&self.dir);
        Ok(command)
    }

    pub fn kestrel(&self, role: &str, name: &str, place: usize) -> Result<Command> {
        let plan = &self.plan;
        let bucket = |host| format!("http://{host}:{}/checkpoints", plan.port(Port::S3));
        let mut command = Command::new(plan.kestrel.clone().unwrap_or(current_exe()?.with_file_name("kestrel")));
        command.envs(S3_KEYS).args(plan.parameters.flags()).args([
            format!("--risk={}:{}", plan.risk[place % plan.risk.len()], plan.port(Port::Risk)),
            format!("--prefix={}", plan.prefix),
            role.to_owned(),
            "--insecure".to_owned(),
            format!("--name={name}"),
            format!("--host={}", self.host),
            format!("--dir={}", self.engine_dir().join(name).display()),
            format!("--listen={}:0", address_of(&self.host)?),
            format!("--workers={}", plan.workers.len()),
            format!("--parallelism={}", plan.parallelism()),
            format!("--kafka={}", plan.members(&plan.kafka, Port::Kafka)),
            format!("--etcd={}", plan.members(&plan.etcd, Port::Etcd)),
            format!("--checkpoints={}", plan.s3.iter().map(bucket).collect::<Vec<_>>().join(",")),
        ]);
        command.args(&plan.settings).envs(plan.record.then_some(("TARN_LOG", PHASES_LOGGED)));
        Ok(command)
    }

    /// Runs a program, and runs it again whenever it exits.
    fn supervise(&self, name: &str, command: &mut Command) -> Result<()> {
        let log = self.logs.join(format!("{name}.log"));
        command.stdin(Stdio::null()).stdout(log_file(&log)?).stderr(log_file(&log)?);
        loop {
            let mut group = Group::spawn(command)?;
            self.meter.watch(name, group.leader.id());
            let status = group.leader.wait()?;
            eprintln!("{name} ended with {status}, and is started again; see {}", log.display());
            drop(group);
            thread::sleep(RESTART_DELAY);
        }
    }
}

/// Runs `scripts/servers`, which leaves the server in its process group, and keeps that group for good.
fn serve(command: &mut Command, once_started: impl FnOnce() -> Result<()>) -> Result<()> {
    let mut group = Group::spawn(command.stdin(Stdio::null()).stdout(Stdio::null()))?;
    ensure!(group.leader.wait()?.success(), "{command:?} failed");
    once_started()?;
    loop {
        thread::park();
    }
}
