//! Child processes that end when their owner does, however it does.

pub use nix::sys::signal::Signal;

use anyhow::{Context, Result, ensure};
use nix::unistd::Pid;
use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// Sends `signal` to one process.
pub fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    nix::sys::signal::kill(Pid::from_raw(pid as i32), signal).with_context(|| format!("cannot send {signal} to {pid}"))
}

/// Runs a command to its end, and returns what it printed.
pub fn execute(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Runs shell commands, up to the first that fails.
pub fn shell(script: &str) -> Result<()> {
    execute(Command::new("sh").args(["-ec", script])).map(drop)
}

/// A shell that cleans up when its input closes. That happens when this is dropped, and also when this process is
/// killed outright, which no destructor or signal handler could cover.
pub struct Undertaker(Child);

impl Undertaker {
    /// Arranges for `script` to be run, with `argument` as `$1`.
    pub fn hire(script: &str, argument: impl AsRef<OsStr>) -> Result<Undertaker> {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("read -r dismissal || {{ {script}; }}"), "tarn-bench-cleanup"]).arg(argument);
        // In a group of its own, it survives the Ctrl-C that it is there for.
        shell.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Undertaker(shell.spawn().context("cannot start sh")?))
    }

    /// Calls the clean-up off.
    pub fn dismiss(&mut self) {
        if let Some(mut input) = self.0.stdin.take() {
            _ = writeln!(input);
        }
    }
}

impl Drop for Undertaker {
    fn drop(&mut self) {
        // Waiting closes the shell's input first.
        _ = self.0.wait();
    }
}

/// A process in a group of its own. The whole group is killed when this is dropped.
pub struct Group {
    /// The process.
    pub leader: Child,
    undertaker: Option<Undertaker>,
}

impl Group {
    /// Starts it.
    pub fn spawn(command: &mut Command) -> Result<Group> {
        let leader = command.process_group(0).spawn().with_context(|| format!("cannot start {command:?}"))?;
        let undertaker = Undertaker::hire(r#"kill -KILL "-$1""#, leader.id().to_string())?;
        Ok(Group { leader, undertaker: Some(undertaker) })
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        drop(self.undertaker.take());
        _ = self.leader.wait();
    }
}
