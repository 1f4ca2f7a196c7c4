//! Waiting for something that should happen, but not for ever.

use anyhow::{Context, Result, ensure};
use std::time::{Duration, Instant};

/// How long anything is waited for. It is there to end a run that hangs, and is no test of speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Tries `probe` until it gives something. Fails if `probe` does, or after [`PATIENCE`], naming `what` was awaited.
pub fn wait_for<T>(what: &str, probe: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    wait_at_most(PATIENCE, what, probe)
}

/// As [`wait_for`], with another limit.
pub fn wait_at_most<T>(limit: Duration, what: &str, mut probe: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = probe().with_context(|| format!("while waiting for {what}"))? {
            return Ok(found);
        }
        ensure!(began.elapsed() < limit, "waited {} s in vain for {what}", limit.as_secs());
        std::thread::sleep(Duration::from_millis(20));
    }
}
