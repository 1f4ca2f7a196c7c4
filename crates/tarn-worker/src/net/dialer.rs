//! Dialing a peer until a link has a connection.
//!
//! Two workers that first need each other in a takeover dial at the same moment. Each writes to the connection that it
//! accepts. If the other then gave up its own attempt, those messages would be lost, and the takeover would wait for a probe.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tarn_connectors::retry::Backoff;
use tarn_runtime::threads::BackgroundTask;
use tokio::runtime::Handle;

/// Dropping it ends even an attempt that has begun.
pub(super) struct Dialer {
    is_wanted: Arc<AtomicBool>,
    _attempts: BackgroundTask,
}

impl Dialer {
    /// Makes attempts, from `delay` on, until one succeeds.
    pub fn start<F>(runtime: &Handle, delay: Duration, mut attempt: impl FnMut() -> F + Send + 'static) -> Dialer
    where
        F: Future<Output = anyhow::Result<()>> + Send,
    {
        let is_wanted = Arc::new(AtomicBool::new(true));
        let is_still_wanted = is_wanted.clone();
        let attempts = async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let mut backoff = Backoff::new("link to a worker");
            while is_still_wanted.load(Relaxed)
                && let Err(error) = attempt().await
            {
                backoff.wait(error).await;
            }
        };
        Dialer { is_wanted, _attempts: BackgroundTask::start(runtime, attempts) }
    }

    /// Lets an attempt that has begun run to its end, and begins no other.
    pub fn wind_down(&mut self) {
        self.is_wanted.store(false, Relaxed);
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::{mpsc, oneshot};

    #[tokio::test]
    async fn a_dialer_that_is_wound_down_finishes_its_attempt_and_begins_no_other() {
        let (begin, mut begun) = mpsc::unbounded_channel();
        let mut dialer = Dialer::start(&Handle::current(), Duration::ZERO, move || {
            let (end, ended) = oneshot::channel();
            begin.send(end).unwrap();
            async { ended.await? }
        });
        let end = begun.recv().await.unwrap();
        dialer.wind_down();
        tokio::task::yield_now().await;
        assert!(end.send(Err(anyhow::anyhow!("refused"))).is_ok(), "the attempt was cut short");
        assert!(begun.recv().await.is_none());
    }
}
