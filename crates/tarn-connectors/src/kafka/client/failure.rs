//! Why one attempt failed, and whether and when to make another.

use super::{Client, random_below};
use crate::kafka::usage::Total;
use crate::{Error, Result};
use futures::future::BoxFuture;
use kafka_protocol::ResponseError;
use std::fmt::Display;
use std::time::Duration;
use tarn_protocol::Halt;
use tokio::time::{Instant, sleep};

/// How long a call keeps trying. It covers the nine seconds that Kafka takes by default to replace a dead leader.
const PATIENCE: Duration = Duration::from_secs(12);
/// How long a [`Failure::Suspect`] must last to be believed.
pub const DOUBT: Duration = Duration::from_secs(3);
/// The timer rounds it up to the next millisecond.
const BACKOFF_MIN: Duration = Duration::from_micros(500);
/// While the brokers are quick, a new leader is noticed in about this time.
const BACKOFF_MAX: Duration = Duration::from_millis(100);
/// A request that has timed out is probably still in its broker's queue.
const BACKOFF_AFTER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub enum Failure {
    /// The coordinator is still finishing the last transaction, which takes two replicated writes.
    Busy,
    /// A broker is away, or no longer has that job. Another attempt with fresh metadata may work.
    Stale(String),
    /// Fatal if true, but a broker that is behind or has only just started could say it too.
    Suspect(Halt),
    /// Another attempt would not help.
    Final(Error),
}

impl Failure {
    pub fn suspect(halt: impl Into<Halt>) -> Failure {
        Failure::Suspect(halt.into())
    }
}

pub type Attempt<T> = std::result::Result<T, Failure>;

/// Sorts out a response's error code. `what` continues the words "Kafka could not".
pub fn check(code: i16, what: impl Display) -> Attempt<()> {
    use ResponseError::*;
    let Some(error) = ResponseError::try_from_code(code) else { return Ok(()) };
    let text = format!("Kafka could not {what}: {error}");
    Err(match error {
        ConcurrentTransactions => Failure::Busy,
        ProducerFenced | InvalidProducerEpoch => Failure::Final(Error::Fenced),
        TopicAuthorizationFailed
        | GroupAuthorizationFailed
        | ClusterAuthorizationFailed
        | TransactionalIdAuthorizationFailed => Failure::suspect(format!("{text}; grant the ACLs in docs/kafka.md")),
        InvalidReplicationFactor => {
            Failure::suspect(format!("{text}; start more brokers, or lower replication.factor"))
        }
        InvalidTransactionTimeout => {
            Failure::Final(Error::fatal(format!("{text}; lower kafka-option transaction.timeout.ms")))
        }
        InvalidTopicException
        | InvalidRecord
        | InvalidConfig
        | InvalidPartitions
        | PolicyViolation
        | UnsupportedVersion
        | UnsupportedForMessageFormat => Failure::Final(Error::fatal(text)),
        _ if error.is_retriable() => Failure::Stale(text),
        _ => Failure::Final(Error::Unavailable(text)),
    })
}

/// The one entry of a response to a request that asked about one thing.
pub fn only<T>(entries: impl IntoIterator<Item = T>) -> Attempt<T> {
    entries.into_iter().next().ok_or_else(|| Failure::Stale("a Kafka broker's answer left out what was asked".into()))
}

/// Paces the attempts of one call, and ends them.
pub struct Attempts {
    started_at: Instant,
    attempted_at: Instant,
    suspected_at: Option<Instant>,
}

impl Attempts {
    pub fn new() -> Attempts {
        Attempts { started_at: Instant::now(), attempted_at: Instant::now(), suspected_at: None }
    }

    /// Returns when it is time for another attempt, or with the call's error. It is boxed because it is rare, and would make
    /// every call's future several times larger.
    pub fn after<'a>(&'a mut self, failure: Failure, client: &'a Client) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.wait_after(failure, client))
    }

    async fn wait_after(&mut self, failure: Failure, client: &Client) -> Result<()> {
        let elapsed = self.started_at.elapsed();
        let suspected_at = self.suspected_at.take().unwrap_or_else(Instant::now);
        let is_busy = matches!(failure, Failure::Busy);
        match failure {
            Failure::Final(error) => return Err(error),
            Failure::Suspect(halt) if suspected_at.elapsed() > DOUBT => return Err(Error::Fatal(halt)),
            Failure::Suspect(halt) if elapsed > PATIENCE + DOUBT => return Err(Error::Unavailable(halt.message)),
            Failure::Stale(text) if elapsed > PATIENCE => return Err(Error::Unavailable(text)),
            Failure::Busy if elapsed > PATIENCE => {
                return Err(Error::Unavailable("Kafka is still finishing an earlier transaction".into()));
            }
            Failure::Busy => {}
            Failure::Suspect(_) => self.suspected_at = Some(suspected_at),
            Failure::Stale(text) => tracing::debug!("trying again: {text}"),
        }
        let backoff = self.backoff(client);
        sleep(backoff).await;
        // Metadata that was asked for since the failure will do, so calls that fail together share one request.
        if !is_busy && let Err(Failure::Stale(_)) = client.refresh_if_older(backoff).await {
            // What no broker is there to confirm is not believed.
            self.suspected_at = None;
        }
        Total::Retries.add(1);
        self.attempted_at = Instant::now();
        Ok(())
    }

    /// It is never much less than an append takes, so slow brokers are asked less often. The jitter keeps the calls
    /// that one event has failed from all coming back at once.
    fn backoff(&self, client: &Client) -> Duration {
        let least = match self.attempted_at.elapsed() >= client.options.request_timeout {
            true => BACKOFF_AFTER_TIMEOUT,
            false => (self.started_at.elapsed() / 4).clamp(BACKOFF_MIN, BACKOFF_MAX),
        };
        least.max(client.latency().mean) * (50 + random_below(100)) / 100
    }
}

impl Client {
    /// Makes attempts until one succeeds, or there is no point in another.
    pub(super) async fn retry<T, F: Future<Output = Attempt<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        let mut attempts = Attempts::new();
        loop {
            match attempt().await {
                Ok(value) => return Ok(value),
                Err(failure) => attempts.after(failure, self).await?,
            }
        }
    }
}
