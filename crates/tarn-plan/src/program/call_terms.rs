//! Under which keys, and by what right, a task makes calls that may write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;

/// What a run of a job has decided about its writes. By default they are those of a new job that nothing can replace.
#[derive(Clone, Default)]
pub struct CallTerms {
    /// See [`Provenance::salts_names`](tarn_protocol::Provenance::salts_names).
    pub salts_names: bool,
    /// See [`Provenance::is_from_other_job`](tarn_protocol::Provenance::is_from_other_job).
    pub is_from_other_job: bool,
    /// In a shadow, the only lookups that may write.
    pub writers: Option<BTreeSet<String>>,
    /// The worker's, if the task runs in one.
    pub lease: Option<Arc<Lease>>,
}

/// Until when a worker may start an attempt at a write (rule 14).
///
/// The thread that calls compares the end with the clock, so calls cease even if the worker's event loop hangs.
pub struct Lease {
    length: Duration,
    end: watch::Sender<Instant>,
}

impl Lease {
    /// A lease that is not held yet, and that no renewal extends by more than `length`.
    pub fn new(length: Duration) -> Lease {
        Lease { length, end: watch::Sender::new(Instant::now()) }
    }

    /// For how long a worker that has been replaced may still start attempts.
    pub fn length(&self) -> Duration {
        self.length
    }

    /// Has it last until `end`.
    pub fn renew(&self, end: std::time::Instant) {
        self.end.send_if_modified(|known| std::mem::replace(known, end.into()) != end.into());
    }

    /// Whether an attempt may start now.
    pub fn is_held(&self) -> bool {
        Instant::now() < *self.end.borrow()
    }

    /// Waits until one may.
    pub async fn held(&self) {
        let _ = self.end.subscribe().wait_for(|end| Instant::now() < *end).await;
    }
}
