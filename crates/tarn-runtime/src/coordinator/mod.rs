//! The coordinator process.

use crate::program::Program;
use crate::settings::Settings;
use std::sync::Arc;

/// Runs a coordinator until it fails.
pub fn run(_settings: Settings, _program: Arc<dyn Program>) -> anyhow::Result<()> {
    anyhow::bail!("the coordinator is not built yet")
}
