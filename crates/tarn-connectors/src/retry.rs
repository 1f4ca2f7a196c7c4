//! Trying a store again until it answers.

use crate::{Error, Result, certificates, etcd, kafka};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tarn_protocol::Halt;
use tarn_threads::CeilingMutex;

/// What this process has been retrying for a while. Each lasts as long as the [`Backoff`] that it belongs to keeps it.
static TROUBLES: CeilingMutex<Vec<Weak<str>>> = CeilingMutex::new(Vec::new());
const WARNINGS_MAX: usize = 4;

/// Those that only new code can mend.
static LASTING: Mutex<BTreeSet<Arc<str>>> = Mutex::new(BTreeSet::new());

/// Shows a trouble in the status, after this process's name, for as long as the result is kept.
pub fn warn_while_kept(warning: String) -> Arc<str> {
    let trouble = Arc::from(warning);
    TROUBLES.with(|troubles| {
        troubles.retain(|earlier| earlier.strong_count() > 0);
        troubles.push(Arc::downgrade(&trouble));
    });
    trouble
}

/// Logs a trouble once, and shows it in the status until this process ends.
pub fn warn_for_good(warning: String) {
    let mut lasting = LASTING.lock();
    if !lasting.contains(warning.as_str()) {
        tracing::warn!("{warning}");
        lasting.insert(warn_while_kept(warning));
    }
}

/// A few of those troubles, and any with certificates or quotas, for the status.
pub fn warnings() -> Vec<String> {
    let distinct: BTreeSet<Arc<str>> = TROUBLES.get().iter().filter_map(Weak::upgrade).collect();
    let retried = distinct.iter().take(WARNINGS_MAX).map(ToString::to_string);
    retried.chain(certificates::warnings()).chain(etcd::warning()).chain(kafka::usage::warnings()).collect()
}

/// Waits that start short, since a takeover may be waiting, and stay short, so that a healed store is noticed.
pub struct Backoff {
    what: &'static str,
    delay: Duration,
    logged_at: Option<Instant>,
    failing_since: Option<Instant>,
    trouble: Option<Arc<str>>,
}

impl Backoff {
    const FIRST: Duration = Duration::from_millis(2);
    const LONGEST: Duration = Duration::from_millis(200);
    const LOG_INTERVAL: Duration = Duration::from_secs(5);
    /// Anything shorter is what every recovery meets.
    const WARN_AFTER: Duration = Duration::from_secs(2);

    /// `what` completes "cannot ...".
    pub fn new(what: &'static str) -> Backoff {
        Backoff { what, delay: Backoff::FIRST, logged_at: None, failing_since: None, trouble: None }
    }

    /// Notes a failure, and gives the wait before the next try. Failures that go on are shown in the status.
    pub fn wait(&mut self, error: impl Display) -> tokio::time::Sleep {
        if self.logged_at.is_none_or(|at| at.elapsed() >= Backoff::LOG_INTERVAL) {
            self.logged_at = Some(Instant::now());
            tracing::warn!("cannot {}, and will try again: {error:#}", self.what);
        }
        if self.trouble.is_none()
            && self.failing_since.get_or_insert_with(Instant::now).elapsed() >= Backoff::WARN_AFTER
        {
            self.trouble = Some(warn_while_kept(format!("cannot {}: {error:#}", self.what)));
        }
        let delay = self.delay;
        self.delay = (delay * 2).min(Backoff::LONGEST);
        tokio::time::sleep(delay)
    }

    /// Whether the failures have gone on for so long that the status warns of them.
    pub fn is_warning(&self) -> bool {
        self.trouble.is_some()
    }

    /// Notes a success.
    pub fn reset(&mut self) {
        (self.delay, self.failing_since, self.trouble) = (Backoff::FIRST, None, None);
    }
}

/// Calls until the answer is a success, or a reason to stop the job.
pub async fn persist<T, F: Future<Output = Result<T>>>(
    what: &'static str,
    mut call: impl FnMut() -> F,
) -> std::result::Result<T, Halt> {
    // A store's client may try for a long time before it gives its first error, and that time counts too.
    let mut backoff = Backoff { failing_since: Some(Instant::now()), ..Backoff::new(what) };
    loop {
        match call().await {
            Ok(value) => return Ok(value),
            Err(Error::Fatal(reason)) => return Err(reason),
            Err(error) => backoff.wait(error).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_that_took_long_to_fail_is_shown_before_it_fails_again() {
        let is_shown = || TROUBLES.get().iter().filter_map(Weak::upgrade).any(|it| it.contains("reach the moon"));
        let mut attempts = 0..;
        let call = || {
            let is_first = attempts.next() == Some(0);
            async move {
                if !is_first {
                    return Ok(is_shown());
                }
                tokio::time::sleep(Backoff::WARN_AFTER).await;
                Err(Error::Unavailable("it is cloudy".into()))
            }
        };
        assert_eq!(persist("reach the moon", call).await, Ok(true));
    }
}
