//! The deaths that count towards failing the job, as the control store keeps them for the next leader.
//!
//! They are in a subrecord that only leaders read, so a build which knows nothing of it is not disturbed. Nothing waits for
//! it to be read or written, and it is not backed up: a count that is lost only has the job fail later. A stale one could
//! fail a sound job, so each says what it is true of, and counts for nothing once that is in doubt.

use super::rollbacks::Streak;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn_connectors::retry::persist;
use tarn_connectors::{ControlStore, Error, Result, Stored};
use tarn_protocol::{Epoch, wire};
use tarn_runtime::death_note::Strike;
use tarn_runtime::net::Ban;
use tarn_runtime::threads::BackgroundTask;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

/// What two leaders must have in common for the counts of one to mean anything to the other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    /// The binary and arguments, as the record has them. Any others may have been fixed.
    pub identity: String,
    pub generation: Epoch,
    /// When the job's time was chosen, as it is anew once all processes have been restarted. Two times cannot be compared.
    pub time_chosen_at_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Deaths {
    pub run: Run,
    /// Of the record as it then was.
    pub epoch: Epoch,
    pub rollback: Epoch,
    /// By the job's time.
    pub at_us: u64,
    /// Each with its stage, and the age that it then had.
    pub strikes: Vec<(String, Duration, Strike)>,
    pub streak: Streak,
    pub ban: Option<Ban>,
}

/// One leader's dealings with the subrecord. It reads that once, and then writes whatever is the latest.
pub(crate) struct Keeper {
    found: oneshot::Receiver<Option<Deaths>>,
    latest: watch::Sender<Option<Deaths>>,
    _errand: BackgroundTask,
}

impl Keeper {
    pub fn start(control: &dyn ControlStore, instance: u64) -> Keeper {
        let store = control.subrecord(&format!("deaths/{instance:016x}"));
        let ((tell, found), (latest, mut unwritten)) = (oneshot::channel(), watch::channel(None));
        let keep = async move {
            let stored = persist("read the count of lost workers", || store.read()).await;
            let _ = tell.send(stored.ok().as_ref().and_then(decode));
            while unwritten.changed().await.is_ok() {
                if let Err(reason) = persist("store the count of lost workers", || write(&*store, &unwritten)).await {
                    tracing::warn!("cannot store the count of lost workers: {reason}");
                }
            }
        };
        Keeper { found, latest, _errand: BackgroundTask::start(&Handle::current(), keep) }
    }

    /// Gives what the subrecord held, if anything, the first time that it is asked after that has been read.
    pub fn take_found(&mut self) -> Option<Option<Deaths>> {
        self.found.try_recv().ok()
    }

    pub fn store(&self, deaths: Deaths) {
        self.latest.send_replace(Some(deaths));
    }
}

/// Another build's may have another shape, and would not count in any case.
fn decode(stored: &Stored) -> Option<Deaths> {
    wire::decode(&stored.progress).ok()
}

async fn write(store: &dyn ControlStore, latest: &watch::Receiver<Option<Deaths>>) -> Result<()> {
    let stored = store.read().await?;
    let Some(deaths) = latest.borrow().clone() else { return Ok(()) };
    let is_deposed = decode(&stored).is_some_and(|other| other.run == deaths.run && other.epoch > deaths.epoch);
    if is_deposed || store.swap(stored.version, None, wire::encode(&deaths)).await? {
        return Ok(());
    }
    Err(Error::Unavailable("another coordinator has stored its own meanwhile".into()))
}
