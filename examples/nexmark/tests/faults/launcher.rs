//! The job under `tarn run`, seen over HTTP, or with its streams in Kafka.

use crate::servers::Broker;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const JOB: &str = env!("CARGO_BIN_EXE_nexmark-queries");
const FLAGS: &str = "--workers 3 --parallelism 2 --partitions 3 --checkpoint-interval 3s --http 127.0.0.1:0";
const PATIENCE: Duration = Duration::from_secs(120);

/// Dropping it stops the job.
pub struct Launcher {
    child: Child,
    url: String,
    dir: TempDir,
    kafka: Option<Broker>,
}

impl Launcher {
    pub fn start(kafka: Option<Broker>) -> Result<Launcher> {
        let (dir, mut command) = (tempfile::tempdir()?, Command::new(Path::new(JOB).with_file_name("tarn")));
        command.arg("run").args(FLAGS.split(' ')).arg("--dir").arg(dir.path()).args(["--", JOB]).stdout(Stdio::null());
        command.envs(kafka.iter().map(|kafka| ("TARN_KAFKA", &kafka.0.endpoints)));
        let child = command.spawn().context("cannot start the tarn command; build it first, with `make build`")?;
        let mut launcher = Launcher { child, url: String::new(), dir, kafka };
        let url = || Ok(std::fs::read_to_string(launcher.dir.path().join("url")).ok().filter(|url| !url.is_empty()));
        launcher.url = eventually("it serves", url)?.trim().to_owned();
        Ok(launcher)
    }

    fn get(&self, path: &str) -> Result<String> {
        Ok(ureq::get(format!("{}{path}", self.url)).call()?.body_mut().with_config().read_to_string()?)
    }

    /// Waits until the job is protected and its status is as `wanted`.
    pub fn wait_for(&self, what: &str, wanted: impl Fn(&Value) -> bool) -> Result<Value> {
        eventually(what, || {
            let status: Value = serde_json::from_str(&self.get("/status")?)?;
            ensure!(status["state"] != "failed", "the job failed: {}", status["error"]);
            ensure!(!status["warnings"].to_string().contains("not repeatable"), "false alarm: {}", status["warnings"]);
            Ok((status["state"] == "running" && status["protected"] == true && wanted(&status)).then_some(status))
        })
    }

    /// Appends JSON lines to the job's input.
    pub fn send(&self, lines: &str) -> Result<()> {
        let url = format!("{}/streams/events/messages", self.url);
        match &self.kafka {
            Some(kafka) => kafka.send("events", lines),
            None => drop(ureq::post(url).content_type("application/x-ndjson").send(lines)?),
        }
        Ok(())
    }

    /// The values that have been committed to `stream`.
    pub fn read(&self, stream: &str) -> Result<Vec<Value>> {
        if let Some(kafka) = &self.kafka {
            return Ok(kafka.read(stream));
        }
        let value = |line| Ok(serde_json::from_str::<Value>(line)?["value"].take());
        self.get(&format!("/streams/{stream}/messages"))?.lines().map(value).collect()
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        let _ = self.child.wait();
    }
}

/// Sends SIGKILL to a process that the status lists.
pub fn kill(process: &Value) -> Result<()> {
    let pid = process["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32)).context("the status has no pid")?;
    Ok(kill_process(pid, Signal::KILL)?)
}

pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let started = Instant::now();
    while started.elapsed() < PATIENCE {
        if let Some(found) = look()? {
            return Ok(found);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    bail!("gave up waiting until {what}")
}
