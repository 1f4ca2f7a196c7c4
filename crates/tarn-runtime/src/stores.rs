//! Chooses each store from the settings. Nothing here connects: that waits for the first call.

use crate::settings::Settings;
use anyhow::{Result, bail};
use std::sync::Arc;
use tarn_connectors::{ControlStore, Input, JobIdentity, Ledger, Output};

/// The control store of the job called `job_name`. Call it inside the Tokio runtime.
pub fn control_store(settings: &Settings, job_name: &str) -> Result<Arc<dyn ControlStore>> {
    local_control_store(settings, job_name)
}

/// Where a job's data goes in and comes out.
#[derive(Clone)]
pub struct Stores {
    /// Where sources read.
    pub input: Arc<dyn Input>,
    /// Where sinks write.
    pub output: Arc<dyn Output>,
    /// Where decision logs are kept.
    pub ledger: Arc<dyn Ledger>,
}

impl Stores {
    /// The stores of one instance of a job. Call it inside the Tokio runtime.
    pub fn new(settings: &Settings, job: JobIdentity) -> Result<Stores> {
        local_stores(settings, job)
    }
}

fn local_control_store(_settings: &Settings, _job_name: &str) -> Result<Arc<dyn ControlStore>> {
    bail!("the launcher's store is not built yet")
}

fn local_stores(_settings: &Settings, _job: JobIdentity) -> Result<Stores> {
    bail!("the launcher's store is not built yet")
}
