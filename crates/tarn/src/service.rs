//! What a job provides in order to ask the outside world, with [`Stream::lookup`](crate::Stream::lookup).

use crate::Error;
use crate::encoding::Data;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

/// Something outside the job that answers requests. One value serves all of a worker's tasks.
///
/// Making one must not connect to anything: a coordinator makes it too, and never calls it.
pub trait Service: Send + Sync + 'static {
    /// What is asked. It is never stored, but a replay is given the original's answer, and so must ask the same. That
    /// is compared by what it serializes: leave a part out with `#[serde(skip)]` only if no answer depends on it.
    type Request: Serialize + Send + Sync + 'static;
    /// What comes back. It goes into the decision log, so keep it small: one of over 60 MiB fails its record. A refusal
    /// that trying again would not change belongs here too, and not among the errors.
    type Answer: Data + Send;

    /// Makes one attempt, on a Tokio runtime. After an error, the call is tried again until its timeout, when the
    /// future is dropped.
    fn call(&self, request: &Self::Request, id: CallId) -> impl Future<Output = Result<Self::Answer, Error>> + Send;

    /// Whether a call with this request changes nothing, so that it does no harm to repeat it under another id. Such a call
    /// never [waits for its id to be settled](CallId).
    fn only_reads(&self, _request: &Self::Request) -> bool {
        false
    }

    /// Whether this answer may mean only that an earlier attempt with the same id is still being worked on. Where there may
    /// have been one, the call is tried again while its timeout allows, and this answer counts only if it stays the same.
    fn may_mean_busy(&self, _answer: &Self::Answer) -> bool {
        false
    }

    /// Called inside the Tokio runtime when a worker starts. Start connecting here, and a takeover need not wait for it.
    fn warm_up(&self) {}

    /// The answer that `tarn backfill --stub STAGE=JSON` gives in place of each call.
    fn stub(&self, json: &str) -> Result<Self::Answer, Error> {
        Ok(crate::format::from_json(json.as_bytes())?)
    }
}

/// An idempotency key: the same for every call about one record, and different for any other record, stage or job.
///
/// It comes from the stream, partition, offset and contents of the record's message, and from the way that the record took from there.
/// So no error, takeover or rollback changes it, even when the step that made the first call is lost, and the record
/// then gets another key.
///
/// Such a step is taken afresh, though. A request that holds a clock reading, a random word or state may then differ
/// from the one that first had its id.
///
/// A record that a stage emits is known by the record or timer that the stage was handling, and a step that is taken afresh
/// may choose another. So after a stage with state or a `flat_map`, a call is made only once a cut has its step, which takes
/// up to `cut-interval` and a commit. One that [only reads](Service::only_reads) is made at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId(pub u128);

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

/// How one record's lookup ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome<A> {
    /// The record needed no call.
    NotAsked,
    /// The service answered.
    Answered(A),
    /// The whole timeout passed without an answer, or every attempt that was allowed failed.
    TimedOut,
}

/// A service, with the limits on calling it. They apply to each task by itself.
#[must_use]
pub struct Lookup<S> {
    pub(crate) service: Arc<S>,
    pub(crate) limits: Limits,
}

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub timeout: Duration,
    pub concurrency: usize,
    pub waiting_max: usize,
    pub attempts_max: u32,
    pub backoff_first: Duration,
    pub backoff_max: Duration,
}

impl<S> Clone for Lookup<S> {
    fn clone(&self) -> Self {
        Lookup { service: self.service.clone(), limits: self.limits }
    }
}

impl<S: Service> Lookup<S> {
    /// Calls `service` within the default limits.
    pub fn new(service: S) -> Self {
        let limits = Limits {
            timeout: Duration::from_secs(10),
            concurrency: 1024,
            waiting_max: 16_384,
            attempts_max: u32::MAX,
            backoff_first: Duration::from_millis(5),
            backoff_max: Duration::from_millis(500),
        };
        Lookup { service: Arc::new(service), limits }
    }

    /// How long a call may take, from its first attempt. The default is 10 s.
    ///
    /// A call that is made again after a takeover, a rollback or a restart gets the whole of it again.
    pub fn timeout(mut self, timeout: Duration) -> Self {
        self.limits.timeout = timeout;
        self
    }

    /// How many calls may be under way at once. The default is 1,024.
    pub fn concurrency(mut self, calls: usize) -> Self {
        self.limits.concurrency = calls;
        self
    }

    /// How many records may be waiting, for a call or behind one, before the task stops taking more. The default is
    /// 16,384.
    pub fn waiting_max(mut self, records: usize) -> Self {
        self.limits.waiting_max = records;
        self
    }

    /// How many times a call may be tried. The count starts again at a takeover. By default only the timeout ends it.
    pub fn attempts_max(mut self, attempts: u32) -> Self {
        self.limits.attempts_max = attempts;
        self
    }

    /// The pause after a call's first error, which doubles after each further one up to `max`. The defaults are 5 ms
    /// and 500 ms.
    pub fn backoff(mut self, first: Duration, max: Duration) -> Self {
        (self.limits.backoff_first, self.limits.backoff_max) = (first, max);
        self
    }

    pub(crate) fn mistake(&self) -> Option<String> {
        let Limits { timeout, concurrency, waiting_max, attempts_max, backoff_first, backoff_max } = self.limits;
        let limits = [
            ("timeout", timeout.is_zero()),
            ("concurrency", concurrency == 0),
            ("waiting_max", waiting_max == 0),
            ("attempts_max", attempts_max == 0),
            ("backoff", backoff_first.min(backoff_max).is_zero()),
        ];
        limits.iter().find(|(_, is_zero)| *is_zero).map(|(limit, _)| format!("the lookup's {limit} is 0, so raise it"))
    }
}
