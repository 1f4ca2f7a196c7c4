//! The worker process.

use crate::program::Program;
use crate::settings::Settings;
use std::sync::Arc;

/// Runs a worker until it fails.
pub fn run(_settings: Settings, _program: Arc<dyn Program>) -> anyhow::Result<()> {
    anyhow::bail!("the worker is not built yet")
}
