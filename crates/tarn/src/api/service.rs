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

    /// Whether a call with this request changes nothing. Such a call is made at once. Any other waits until no failure can
    /// change it and its key's earlier calls have ended, and after a stage with state it [needs a name](crate::Stream::lookup_with_id).
    fn only_reads(&self, request: &Self::Request) -> bool;

    /// Whether every call [only reads](Self::only_reads), if that is known without a request.
    #[doc(hidden)]
    fn never_writes(&self) -> bool {
        false
    }

    /// What a binding for another language knows of its service before any request.
    #[doc(hidden)]
    fn id_use(&self) -> IdUse {
        IdUse::ByRequest
    }

    /// One permit for each call that the whole process may have under way, if each takes one of its open files.
    #[doc(hidden)]
    fn connections(&self) -> Option<&tokio::sync::Semaphore> {
        None
    }

    /// Whether this answer may mean only that an earlier attempt with the same id is still being worked on. Where there may
    /// have been one, the call is tried again, and this answer counts only if it still comes a whole timeout after that attempt.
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

/// Which of a service's calls write under their ids.
#[doc(hidden)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IdUse {
    Never,
    ByRequest,
    InEveryCall,
}

/// An idempotency key: the same for every call about one record, and different for any other record, stage or job.
///
/// It comes from the stream, partition, offset and contents of the record's message, or else from
/// [the name that you give the call](crate::Stream::lookup_with_id).
///
/// A call that may write is made only once a sink has committed past its step, which takes about as long as any output. So no
/// takeover or rollback changes its id or its record. One that [only reads](Service::only_reads) is made at once, and after a
/// failure may be made again with another request or id.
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
    /// A call that is made again after a takeover, a rollback or a restart gets the whole of it again. So does one
    /// that has had to [wait out an earlier attempt](Service::may_mean_busy).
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
    /// 16,384. It also stops once they take 16 MiB, or a 32nd of the worker's memory if that is less. Answers may take
    /// as much again, and no call starts while a typical one would not fit.
    pub fn waiting_max(mut self, records: usize) -> Self {
        self.limits.waiting_max = records;
        self
    }

    /// How many of a call's attempts may fail. The count starts again at a takeover. By default only the timeout ends it.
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
