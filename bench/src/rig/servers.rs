//! The servers that a job needs beside the engine.

use super::place::{Folder, Ports, log_file};
use super::process::{Group, Signal, execute, send_signal};
use crate::risk::Mood;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::io::{BufRead, BufReader, Write};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

pub(super) const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../scripts/servers");

/// Starts a server that prints its address once it is ready.
fn start(command: &mut Command, log: &Path) -> Result<(Group, String)> {
    let mut group = Group::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log_file(log)?))?;
    let mut address = String::new();
    BufReader::new(group.leader.stdout.take().context("its output is piped")?).read_line(&mut address)?;
    ensure!(!address.is_empty(), "{command:?} failed:\n{}", std::fs::read_to_string(log)?);
    Ok((group, address.trim().to_owned()))
}

/// `tarn-bench risk`, as a process.
pub struct RiskService {
    /// Where it listens.
    pub address: String,
    group: Group,
}

impl RiskService {
    /// Starts one on a free port of `host`, with its log in `folder`. `program` is `tarn-bench`, if this one is not.
    pub fn start(program: Option<&Path>, host: Ipv4Addr, folder: &Path) -> Result<RiskService> {
        // Unlike the program's path, this still works after a rebuild has replaced the file.
        let mut command = Command::new(program.unwrap_or(Path::new("/proc/self/exe")));
        command.args(["risk", "--listen", &format!("{host}:0"), "--moods-from-stdin"]);
        let (group, address) = start(&mut command, &folder.join("risk.log"))?;
        Ok(RiskService { address, group })
    }

    /// Makes it slow, away or normal again.
    pub fn set_mood(&mut self, mood: Mood) -> Result<()> {
        let input = self.group.leader.stdin.as_mut().context("its input is piped")?;
        writeln!(input, "{mood}").context("the risk service has died")
    }
}

/// Real Kafka, etcd or S3, installed and run by `scripts/servers`. A *member* is named as `kafka-2`, or all as `kafka`.
pub struct Server {
    /// Its members' addresses, with commas between.
    pub endpoints: String,
    /// Members stay in the group of the script that started them.
    groups: Mutex<Vec<Group>>,
    folder: Folder,
    _ports: Ports,
}

/// Keeps members of a [`Server`] stopped, until dropped.
pub struct Pause<'a>(&'a Server, &'a str);

impl Server {
    /// Starts `count` members of a `kind` on free ports of `host`, with their data in a new folder inside `parent`.
    pub fn start(kind: &str, count: u32, host: Ipv4Addr, parent: &Path) -> Result<Server> {
        Server::start_with(kind, count, &host.to_string(), parent, &[])
    }

    /// The same on one address or one for each, with commas between, and with more of the script's `options`.
    pub fn start_with(kind: &str, count: u32, addresses: &str, parent: &Path, options: &[&str]) -> Result<Server> {
        let (ports, folder) = (Ports::claim()?, Folder::create(parent)?);
        let mut command = script("start", kind, folder.path());
        command.args(["--port", &ports.first.to_string(), "--count", &count.to_string()]);
        command.args(["--address", addresses]).args(options);
        if kind == "kafka" {
            // By default retention takes minutes to act.
            command.args(["--set", "log.retention.check.interval.ms=1000", "--set", "log.initial.task.delay.ms=1000"]);
        }
        let (group, endpoints) = start(&mut command, &folder.path().join("script.log"))?;
        Ok(Server { endpoints, groups: Mutex::new(vec![group]), folder, _ports: ports })
    }

    /// Sends SIGKILL.
    pub fn kill(&self, member: &str) -> Result<()> {
        self.order("kill", member)
    }

    /// Shuts down in good order.
    pub fn stop(&self, member: &str) -> Result<()> {
        self.order("stop", member)
    }

    /// Starts whichever members are down, and waits until all answer.
    pub fn revive(&self, kind: &str) -> Result<()> {
        let (group, _) = start(&mut script("start", kind, self.folder.path()), &self.folder.path().join("script.log"))?;
        self.groups.lock().push(group);
        Ok(())
    }

    /// Sends SIGSTOP.
    pub fn pause<'a>(&'a self, member: &'a str) -> Result<Pause<'a>> {
        self.order("pause", member).map(|()| Pause(self, member))
    }

    /// Signals one member at once, where the script would take a tenth of a second.
    pub fn signal(&self, member: &str, signal: Signal) -> Result<()> {
        send_signal(std::fs::read_to_string(self.folder.path().join(member).join("pid"))?.trim().parse()?, signal)
    }

    /// Where one member keeps its data.
    pub fn data(&self, member: &str) -> PathBuf {
        self.folder.path().join(member).join("data")
    }

    /// Runs one of Kafka's own tools against these brokers, and returns what it printed.
    pub fn kafka_tool(&self, class: &str, arguments: &[&str]) -> Result<String> {
        execute(Command::new(SCRIPT).args(["tool", class, "--bootstrap-server", &self.endpoints]).args(arguments))
    }

    fn order(&self, verb: &str, member: &str) -> Result<()> {
        execute(&mut script(verb, member, self.folder.path())).map(drop)
    }
}

fn script(verb: &str, member: &str, folder: &Path) -> Command {
    let mut command = Command::new(SCRIPT);
    command.args([verb, member, "--dir"]).arg(folder);
    command
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        _ = self.0.order("resume", self.1);
    }
}
