//! Trying a store again until it answers.

use std::fmt::Display;
use std::time::{Duration, Instant};
use tarn_connectors::{Error, Result};

/// Waits that start short, since a takeover may be waiting, and stay short, so that a healed store is noticed.
pub(crate) struct Backoff {
    what: &'static str,
    delay: Duration,
    logged_at: Option<Instant>,
}

impl Backoff {
    const FIRST: Duration = Duration::from_millis(2);
    const LONGEST: Duration = Duration::from_millis(200);
    const LOG_INTERVAL: Duration = Duration::from_secs(5);

    /// `what` completes "cannot ...".
    pub fn new(what: &'static str) -> Backoff {
        Backoff { what, delay: Backoff::FIRST, logged_at: None }
    }

    pub fn wait(&mut self, error: impl Display) -> tokio::time::Sleep {
        if self.logged_at.is_none_or(|at| at.elapsed() >= Backoff::LOG_INTERVAL) {
            self.logged_at = Some(Instant::now());
            tracing::warn!("cannot {}, and will try again: {error:#}", self.what);
        }
        let delay = self.delay;
        self.delay = (delay * 2).min(Backoff::LONGEST);
        tokio::time::sleep(delay)
    }

    pub fn reset(&mut self) {
        self.delay = Backoff::FIRST;
    }
}

/// Calls until the answer is a success, or a reason to stop the job.
pub(crate) async fn persist<T, F: Future<Output = Result<T>>>(
    what: &'static str,
    mut call: impl FnMut() -> F,
) -> std::result::Result<T, String> {
    let mut backoff = Backoff::new(what);
    loop {
        match call().await {
            Ok(value) => return Ok(value),
            Err(Error::Fatal(reason)) => return Err(reason),
            Err(error) => backoff.wait(error).await,
        }
    }
}
