//! One endpoint's way to the job and back: it appends requests in batches, and hands each reply to those who wait for it.

mod stamper;

use super::backlog::Backlog;
use crate::status::{Delays, RECENT};
use bytes::Bytes;
use parking_lot::Mutex;
use stamper::Stamper;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tarn_connectors::retry::{Backoff, persist};
use tarn_connectors::{Batch, Error, Exchange, Headers, Message, Reader};
use tarn_plan::endpoint::Served;
use tarn_plan::endpoint::messages::{
    Digest, Identity, Label, MADE_HEADER, MISSED_HEADER, Missed, REPLY_HEADER, SENT_HEADER, Verdict,
};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::task::JoinSet;

/// For the bodies that are arriving, or on their way to the store.
const ROOM_BYTES: usize = 64 << 20;
/// The least time between appends. Each costs the store a sync, and wakes every source.
const APPEND_INTERVAL: Duration = Duration::from_millis(1);
/// How often it looks for partitions that the streams have gained.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub struct Line {
    shared: Arc<Shared>,
    pub room: Arc<Semaphore>,
    /// Dropping it ends them.
    _tasks: JoinSet<()>,
}

struct Shared {
    exchange: Arc<dyn Exchange>,
    job: String,
    requests: String,
    replies: String,
    traffic: Mutex<Traffic>,
    has_unsent: Notify,
    /// Until the replies are followed, no request is appended, since its reply might be missed.
    is_following: watch::Sender<bool>,
}

struct Traffic {
    /// Each with its stamp.
    unsent: Vec<(Request, u64)>,
    stamper: Stamper,
    /// Set once those are in the store.
    are_stored: Arc<AtomicBool>,
    /// By what they asked, and a number that tells concurrent retries apart.
    callers: BTreeMap<(Digest, u64), Caller>,
    numbers_given: u64,
    backlog: Backlog,
    /// The deadline of the latest request, by which answers count as late.
    deadline: Duration,
    tally: Tally,
    /// What the job has yet to be told, and when that last grew.
    missed: Option<(Missed, Instant)>,
}

struct Caller {
    sent_us: u64,
    reply: oneshot::Sender<(Verdict, Bytes)>,
}

impl Traffic {
    /// The job would take old news for recent, so it is not told of that.
    fn untold(&self) -> Option<Missed> {
        self.missed.filter(|(_, at)| at.elapsed() < RECENT).map(|(missed, _)| missed)
    }
}

pub struct Request {
    pub identity: Identity,
    pub body: Vec<u8>,
    /// Its part of [`Line::room`].
    pub _room: OwnedSemaphorePermit,
}

/// What an endpoint's metrics are made of.
#[derive(Clone, Default)]
pub struct Tally {
    /// How many requests have ended in each way.
    pub outcomes: BTreeMap<&'static str, u64>,
    /// How long they took.
    pub delays: Delays,
    pub waiting: usize,
}

impl Tally {
    pub const OUTCOMES: [&str; 7] = ["answered", "repeated", "fallback", "invalid", "conflict", "stale", "overloaded"];
}

/// A caller's place among those who wait. The request goes to the job even if this is dropped.
pub struct Call<'a> {
    shared: &'a Shared,
    key: (Digest, u64),
    is_stored: Arc<AtomicBool>,
    /// Otherwise the job may take it for stale, however soon it was stored.
    has_jobs_time: bool,
    pub reply: oneshot::Receiver<(Verdict, Bytes)>,
}

impl Call<'_> {
    /// Whether the store has confirmed the request, and the job is sure to take it.
    pub fn is_stored(&self) -> bool {
        self.has_jobs_time && self.is_stored.load(Relaxed)
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.shared.traffic.lock().callers.remove(&self.key);
    }
}

impl Line {
    pub fn open(exchange: Arc<dyn Exchange>, job: &str, served: &Served, has_jobs_clock: bool) -> Line {
        let stamper = Stamper::new(has_jobs_clock);
        let (unsent, are_stored, callers, numbers_given, tally) = Default::default();
        let (backlog, deadline) = (Backlog::new(Instant::now()), served.deadline);
        let shared = Arc::new(Shared {
            exchange,
            job: job.to_owned(),
            requests: served.requests.clone(),
            replies: served.replies.clone(),
            traffic: Mutex::new(Traffic {
                unsent,
                stamper,
                are_stored,
                callers,
                numbers_given,
                backlog,
                deadline,
                tally,
                missed: None,
            }),
            has_unsent: Notify::new(),
            is_following: watch::Sender::new(false),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(shared.clone().send_requests());
        tasks.spawn(shared.clone().follow_replies());
        Line { shared, room: Arc::new(Semaphore::new(ROOM_BYTES)), _tasks: tasks }
    }

    /// Sends a request to the job, or says why there is no room for it now.
    pub fn call(&self, request: Request, deadline: Duration, callers_max: usize) -> Result<Call<'_>, &'static str> {
        let (digest, mut traffic) = (request.identity.digest, self.shared.traffic.lock());
        if traffic.callers.len() >= callers_max {
            return Err("too many callers are waiting at this gateway; try again shortly, or add gateways");
        }
        if !traffic.backlog.admit(digest, deadline, Instant::now()) {
            return Err("the job gets more requests than it can answer in time; try again shortly, or add workers");
        }
        (traffic.numbers_given, traffic.deadline) = (traffic.numbers_given + 1, deadline);
        let (key, (caller, reply)) = ((digest, traffic.numbers_given), oneshot::channel());
        traffic.stamper.watch(digest, Instant::now());
        let sent_us = traffic.stamper.now_us();
        traffic.callers.insert(key, Caller { sent_us, reply: caller });
        traffic.unsent.push((request, sent_us));
        if traffic.unsent.len() == 1 {
            self.shared.has_unsent.notify_one();
        }
        Ok(Call {
            shared: &self.shared,
            key,
            is_stored: traffic.are_stored.clone(),
            has_jobs_time: traffic.stamper.has_jobs_time,
            reply,
        })
    }

    pub fn is_ready(&self) -> bool {
        *self.shared.is_following.borrow()
    }

    pub fn count(&self, outcome: &'static str, took: Duration) {
        let traffic = &mut *self.shared.traffic.lock();
        *traffic.tally.outcomes.entry(outcome).or_default() += 1;
        traffic.tally.delays.record(took);
        let mut missed = traffic.untold().unwrap_or_default();
        match outcome {
            "fallback" => missed.fallbacks += 1,
            "overloaded" => missed.overloaded += 1,
            _ => return,
        }
        traffic.missed = Some((missed, Instant::now()));
    }

    pub fn untold(&self) -> Option<Missed> {
        self.shared.traffic.lock().untold()
    }

    pub fn tally(&self) -> Tally {
        let traffic = self.shared.traffic.lock();
        Tally { waiting: traffic.callers.len(), ..traffic.tally.clone() }
    }
}

impl Shared {
    /// All the requests that come during one append share the next.
    async fn send_requests(self: Arc<Shared>) {
        let _ = self.is_following.subscribe().wait_for(|is_following| *is_following).await;
        loop {
            self.has_unsent.notified().await;
            let pause = tokio::time::sleep(APPEND_INTERVAL);
            let (requests, are_stored, mut untold) = {
                let traffic = &mut *self.traffic.lock();
                let untold = traffic.untold();
                traffic.missed = None;
                (std::mem::take(&mut traffic.unsent), std::mem::take(&mut traffic.are_stored), untold)
            };
            let headers = Vec::from_iter(requests.iter().map(|(_, sent_us)| {
                let mut headers = Vec::new();
                Headers::append(&mut headers, SENT_HEADER, Some(sent_us.to_string().as_bytes()));
                if let Some(missed) = untold.take() {
                    Headers::append(&mut headers, MISSED_HEADER, Some(missed.to_string().as_bytes()));
                }
                headers
            }));
            let messages = Vec::from_iter(requests.iter().zip(&headers).map(|((request, sent_us), headers)| {
                let Identity { id, key, .. } = &request.identity;
                let (timestamp_ms, headers) = (Some(sent_us / 1000), Headers::from_encoded(headers));
                (key.as_bytes(), Message { timestamp_ms, headers, ..Message::new(Some(id.as_bytes()), &request.body) })
            }));
            match persist("append requests", || self.exchange.send_grouped(&self.requests, &messages)).await {
                Ok(()) => are_stored.store(true, Relaxed),
                Err(why) => {
                    tracing::error!("{} requests cannot be appended, and get the fallback: {why}", messages.len())
                }
            }
            pause.await;
        }
    }

    /// Keeps a reader on each partition of the replies.
    async fn follow_replies(self: Arc<Shared>) {
        let (mut readers, mut backoff) = (JoinSet::new(), Backoff::new("find an endpoint's streams"));
        loop {
            let find = async {
                self.exchange.create(&self.requests).await?;
                self.exchange.latest_offsets(&self.replies).await
            };
            let latest = match find.await {
                Ok(latest) => latest,
                Err(error) => {
                    backoff.wait(error).await;
                    continue;
                }
            };
            backoff.reset();
            let known = readers.len();
            for (partition, latest) in (0..).zip(latest).skip(known) {
                // A partition that is new since the last look may have replies for those who are waiting.
                let reader = self.exchange.follow(&self.replies, partition, if known == 0 { latest } else { 0 });
                readers.spawn(self.clone().read_replies(reader));
            }
            self.is_following.send_replace(true);
            if let Ok(Some(ended)) = tokio::time::timeout(REFRESH_INTERVAL, readers.join_next()).await {
                // The stream may have been made anew. Whoever misses a reply by this gets it on a retry.
                readers.shutdown().await;
                backoff.wait(ended.unwrap_or_else(|panic| panic.to_string())).await;
            }
        }
    }

    /// Returns why the reader cannot go on.
    async fn read_replies(self: Arc<Shared>, mut reader: Box<dyn Reader>) -> String {
        let mut backoff = Backoff::new("read replies");
        loop {
            match reader.poll().await {
                Ok(batch) => {
                    backoff.reset();
                    batch.inspect(|batch| self.deliver(batch));
                }
                Err(Error::Fatal(halt)) => return halt.message,
                Err(error) => backoff.wait(error).await,
            }
        }
    }

    fn deliver(&self, batch: &Batch) {
        let now = Instant::now();
        for message in (0..batch.len()).map(|index| batch.message(index)) {
            let label = message.headers.get(REPLY_HEADER).and_then(Label::parse);
            let Some(Label { digest, verdict, .. }) = label.filter(|label| label.job == self.job) else { continue };
            let traffic = &mut *self.traffic.lock();
            match verdict {
                Verdict::Answered => traffic.backlog.note_answer(digest, traffic.deadline, now),
                _ => traffic.backlog.note_shortcut(digest),
            }
            let time_in = |header| str::from_utf8(message.headers.get(header)?).ok()?.parse::<u64>().ok();
            time_in(MADE_HEADER).into_iter().for_each(|job_us| traffic.stamper.hear(digest, job_us, now));
            // Each other try of a request that is refused gets a reply of its own.
            let refused_us = time_in(SENT_HEADER);
            let is_meant = |_: &_, caller: &mut Caller| refused_us.is_none_or(|sent_us| sent_us == caller.sent_us);
            for (_, caller) in traffic.callers.extract_if((digest, 0)..=(digest, u64::MAX), is_meant) {
                // The caller may be hanging up just now.
                let _ = caller.reply.send((verdict, Bytes::copy_from_slice(message.value)));
            }
        }
    }
}
