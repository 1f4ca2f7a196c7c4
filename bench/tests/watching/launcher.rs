//! One of the small example jobs under `tarn run`.

use crate::browser::Browser;
use crate::{ONE_AT_A_TIME, binaries};
use anyhow::{Result, ensure};
use parking_lot::MutexGuard;
use serde_json::Value;
use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};
use tarn_bench::patience::wait_for;
use tarn_bench::rig::Group;
use tempfile::TempDir;

pub const READER: &str = "the-token-that-only-reads";
pub const ADMIN: &str = "the-token-that-does-anything";

pub struct Launcher {
    pub url: String,
    _processes: Group,
    dir: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Launcher {
    /// `job` is a binary and its arguments.
    pub fn start(flags: &str, job: &[&str], variables: &[(&str, &str)]) -> Result<Launcher> {
        let (_turn, dir) = (ONE_AT_A_TIME.lock(), tempfile::tempdir()?);
        let mut command = Command::new(binaries().join("tarn"));
        command.args(["run", "--http=127.0.0.1:0", "--dir"]).arg(dir.path()).args(flags.split(' '));
        command.arg("--").arg(binaries().join(job[0])).args(&job[1..]).envs(variables.iter().copied());
        let _processes = Group::spawn(command.env("TARN_DISK_RESERVE", "1MiB").stdout(Stdio::null()))?;
        let url = wait_for("its address", || Ok(fs::read_to_string(dir.path().join("url")).ok()))?;
        Ok(Launcher { url: url.trim().to_owned(), _processes, dir, _turn })
    }

    pub fn visit(&self) -> Result<Browser> {
        let browser = Browser::start()?;
        browser.open(&self.url).map(|()| browser)
    }

    /// Runs a command on the job, and gives what that printed.
    pub fn tarn(&self, words: &[&str], input: &str) -> Result<String> {
        let mut command = Command::new(binaries().join("tarn"));
        command.args(words).envs([("TARN_URL", &self.url[..]), ("TARN_TOKEN", ADMIN)]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        child.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
        let output = child.wait_with_output()?;
        ensure!(output.status.success(), "tarn {words:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Each message has its number as its key.
    pub fn send(&self, stream: &str, values: impl IntoIterator<Item = Value>) -> Result<()> {
        let line = |(key, value)| format!("{{\"key\": {key}, \"value\": {value}}}\n");
        self.tarn(&["send", stream], &values.into_iter().enumerate().map(line).collect::<String>()).map(drop)
    }

    /// Takes a checkpoint, removes its parts, and kills every worker.
    pub fn lose_all_state(&self) -> Result<()> {
        self.tarn(&["checkpoint"], "")?;
        let workers = self.status()?["workers"].take();
        let pids = Vec::from_iter(workers.as_array().into_iter().flatten().map(|worker| worker["pid"].to_string()));
        // While they are paused, no other checkpoint can come.
        let script = r#"kill -STOP "$@" && rm -r checkpoints/*/*/parts/* && kill -KILL "$@""#;
        ensure!(Command::new("sh").args(["-c", script, "sh"]).args(pids).current_dir(&self.dir).status()?.success());
        Ok(())
    }

    pub fn status(&self) -> Result<Value> {
        Ok(self.tarn(&["status", "--json"], "")?.parse()?)
    }
}
