//! What steps know of the outputs' [`Limits`].
//!
//! A step sets aside a message that its stream can never accept, and a stream's owner may change the limits at any time.
//! So the limits are a decision: a live step logs them, and a replay goes by the log and not by the store.

use crate::Process;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::retry::Backoff;
use tarn_connectors::{Limits, Output};
use tarn_runtime::threads::BackgroundTask;
use tarn_threads::Mutex;

/// How often each worker asks, for every so many workers that the job has. A message that breaks a limit which its worker
/// has yet to hear of is left to the sink's writer, which must open again to set it aside.
const INTERVAL: Duration = Duration::from_millis(250);
const WORKERS_PER_INTERVAL: u32 = 25;

/// The store's last answer to this worker. It asks even while it has only standbys, so that no takeover waits for that.
#[derive(Default)]
pub(crate) struct LatestLimits {
    limits: Mutex<Option<Arc<[Limits]>>>,
    asking: Mutex<Option<BackgroundTask>>,
}

impl LatestLimits {
    /// From now on it asks this client of the store.
    pub fn follow(&self, process: &Arc<Process>, output: Arc<dyn Output>) {
        *self.asking.lock() = Some(BackgroundTask::start(&process.stores, keep_asking(process.clone(), output)));
    }
}

async fn keep_asking(process: Arc<Process>, output: Arc<dyn Output>) {
    let interval = INTERVAL * process.job.settings.workers.div_ceil(WORKERS_PER_INTERVAL);
    let mut backoff = Backoff::new("read the outputs' settings");
    loop {
        match output.limits().await {
            Ok(limits) => {
                if process.output_limits.limits.lock().replace(limits.into()).is_none() {
                    process.inbox.wake();
                }
                backoff.reset();
                tokio::time::sleep(interval).await;
            }
            Err(error) => backoff.wait(error).await,
        }
    }
}

/// The limits that one task's steps go by.
///
/// No cut holds them. Every replay starts at a cut, so the first step after each logs them again.
pub(crate) struct LoggedLimits {
    is_needed: bool,
    limits: Vec<Limits>,
    /// Whether a live step has logged them since the last cut.
    is_logged: bool,
}

impl LoggedLimits {
    pub fn new(is_sink: bool) -> LoggedLimits {
        LoggedLimits { is_needed: is_sink, limits: Vec::new(), is_logged: false }
    }

    /// Whether the task may take a live step. Limits that it has replayed may be long out of date.
    pub fn is_ready(&self, latest: &LatestLimits) -> bool {
        !self.is_needed || latest.limits.lock().is_some()
    }

    /// What a live step must log, if anything.
    pub fn choose(&mut self, latest: &LatestLimits) -> Option<Vec<Limits>> {
        let latest = latest.limits.lock().clone().filter(|_| self.is_needed)?;
        let was_logged = std::mem::replace(&mut self.is_logged, true);
        (!was_logged || *latest != self.limits).then(|| latest.to_vec())
    }

    /// The limits for a step that has logged this.
    pub fn for_step(&mut self, logged: Option<Vec<Limits>>) -> &[Limits] {
        if let Some(limits) = logged {
            self.limits = limits;
        }
        &self.limits
    }

    pub fn note_cut(&mut self) {
        self.is_logged = false;
    }
}
