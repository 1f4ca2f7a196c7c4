//! What an [`Engine`](super::Engine) needs of `tarn run` or of a cluster.

use super::usage::Cpu;
use anyhow::{Result, bail};
use std::ffi::OsString;
use std::path::PathBuf;

/// Whatever starts a job's processes, and restarts those that die.
pub(super) trait Processes: Send + Sync {
    /// Where the status may be had.
    fn urls(&self) -> Vec<String>;
    fn start(&mut self) -> Result<()>;
    /// Leaves no time for any process to react to another's death.
    fn kill_all(&mut self) -> Result<()>;
    /// For the next start.
    fn set_parallelism(&mut self, _parallelism: u32) -> Result<()> {
        bail!("only a job under `tarn run` can be given another parallelism")
    }
    /// From the next start on, gives `tarn run` these further flags, and a folder that has `name` as its extension.
    fn set_variant(&mut self, _name: &str, _flags: Vec<String>) -> Result<()> {
        bail!("only a job under `tarn run` can be started otherwise")
    }
    /// Has Kestrel be this version from the next start on, and gives the arguments of the `tarn upgrade` to it.
    fn set_version(&mut self, _version: u32) -> Result<Vec<OsString>> {
        bail!("only a job under `tarn run` can be upgraded")
    }
    fn worker_folder(&self, name: &str) -> Result<PathBuf>;
    fn launcher_pid(&self) -> Option<u32>;
    fn pids(&self) -> Result<Vec<u32>>;
    /// Whether `pid` is one of the workers or coordinators.
    fn owns(&self, pid: u32) -> bool;
    /// Fails if a process that died would no longer be restarted.
    fn ensure_supervised(&self) -> Result<()>;
    fn cpu(&self) -> Result<Cpu>;
    fn logs(&self) -> Vec<PathBuf>;
}
