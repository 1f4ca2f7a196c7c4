//! A temporary folder for copies of state, which goes however this process ends. No erasure would reach one that was left.
//!
//! A second process removes it. This one could not after a kill, and at an interrupt its other threads would still be writing there.

use anyhow::{Context, Result};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fs, io};
use tokio::signal::unix::{SignalKind, signal};

pub struct Scratch {
    dir: PathBuf,
    /// It runs [`remove_after_input`], and its input closes when this process ends.
    remover: Child,
}

impl Scratch {
    /// Its name starts with `prefix`.
    pub fn new(parent: &Path, prefix: &str) -> Result<Scratch> {
        let dir = fs::create_dir_all(parent).and_then(|()| tempfile::TempDir::with_prefix_in(prefix, parent));
        let dir = dir.with_context(|| format!("cannot make a temporary folder in {}", parent.display()))?;
        let mut command = Command::new(env::current_exe()?);
        // A terminal interrupts a whole process group.
        command.arg("remove-after-input").arg(dir.path()).stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        let remover = command.spawn().context("cannot start the process that removes the temporary folder")?;
        Ok(Scratch { dir: dir.keep(), remover })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // This closes its input first. It reports its own failure.
        let _ = self.remover.wait();
    }
}

pub fn remove_after_input(dir: &Path) -> Result<()> {
    // A service manager terminates all of a service's processes at once.
    let _ignored = signal(SignalKind::terminate())?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    loop {
        match fs::remove_dir_all(dir) {
            // A backfill's workers outlive their command for a moment.
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            outcome => {
                return outcome
                    .with_context(|| format!("cannot remove {}, which may have a job's state", dir.display()));
            }
        }
    }
}
