//! Gateways that are processes of their own.

use crate::patience::wait_for;
use crate::rig::{Group, Ports, log_file};
use anyhow::Result;
use std::collections::VecDeque;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

pub struct Gateways {
    /// The job's binary, and what comes before it.
    words: Vec<OsString>,
    /// The flags that name the job's streams.
    streams: Vec<String>,
    log: PathBuf,
    /// The oldest first.
    running: VecDeque<(Group, Ports)>,
}

impl Gateways {
    pub fn start(count: usize, words: Vec<OsString>, streams: Vec<String>, folder: &Path) -> Result<Gateways> {
        let mut gateways = Gateways { words, streams, log: folder.join("gateways.log"), running: VecDeque::new() };
        (0..count).try_for_each(|_| gateways.add(Ports::claim()?))?;
        Ok(gateways)
    }

    pub fn urls(&self) -> impl Iterator<Item = String> {
        self.running.iter().map(|(_, ports)| url_of(ports))
    }

    /// Kills the oldest, and starts another at its address.
    pub fn replace_one(&mut self) -> Result<()> {
        let (process, ports) = self.running.pop_front().expect("there is a gateway");
        drop(process);
        self.add(ports)
    }

    fn add(&mut self, ports: Ports) -> Result<()> {
        let mut command = Command::new(&self.words[0]);
        command.args(&self.words[1..]).args(["gateway", &format!("--http=127.0.0.1:{}", ports.first)]);
        let process = Group::spawn(command.args(&self.streams).stdin(Stdio::null()).stderr(log_file(&self.log)?))?;
        wait_for("a gateway to be ready", || Ok(ureq::get(url_of(&ports) + "/readyz").call().ok()))?;
        self.running.push_back((process, ports));
        Ok(())
    }
}

fn url_of(ports: &Ports) -> String {
    format!("http://127.0.0.1:{}", ports.first)
}
