//! The servers that a job needs beside the engine.

use super::place::{Ports, log_file};
use super::process::Group;
use crate::risk::Mood;
use anyhow::{Context, Result, ensure};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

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
    /// Starts one on a free port, with its log in `folder`.
    pub fn start(folder: &Path) -> Result<RiskService> {
        // Unlike the program's path, this still works after a rebuild has replaced the file.
        let mut command = Command::new("/proc/self/exe");
        command.args(["risk", "--listen", "127.0.0.1:0", "--moods-from-stdin"]);
        let (group, address) = start(&mut command, &folder.join("risk.log"))?;
        Ok(RiskService { address, group })
    }

    /// Makes it slow, away or normal again.
    pub fn set_mood(&mut self, mood: Mood) -> Result<()> {
        let input = self.group.leader.stdin.as_mut().context("its input is piped")?;
        writeln!(input, "{mood}").context("the risk service has died")
    }
}

/// One real Kafka broker, installed and started by `scripts/servers`.
pub struct KafkaServer {
    /// Its address.
    pub brokers: String,
    _group: Group,
    _ports: Ports,
}

impl KafkaServer {
    /// Starts one on free ports, with its data in `folder`.
    pub fn start(folder: &Path) -> Result<KafkaServer> {
        let ports = Ports::claim()?;
        let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../scripts/servers"));
        command.args(["start", "kafka", "--port", &ports.first.to_string(), "--dir"]).arg(folder.join("servers"));
        let (group, brokers) = start(&mut command, &folder.join("servers.log"))?;
        Ok(KafkaServer { brokers, _group: group, _ports: ports })
    }
}
