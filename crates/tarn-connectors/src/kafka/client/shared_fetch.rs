//! One fetch for all the partitions of a broker whose readers have caught up.
//!
//! Readers gather for a moment, their fetch goes out, and its answer releases them all, so they come back together.
//! A reader that comes while that fetch is held in a long poll starts another gathering, and so never waits for it.
//! Two groups become one as soon as they gather at the same time.

use super::Client;
use super::failure::{Attempt, Failure, check, only};
use super::fetch::{LONG_POLL_MS, QUIET_METADATA_AGE};
use super::metadata::{Broker, Route};
use crate::kafka::usage::Traffic;
use bytes::Bytes;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic, ForgottenTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use uuid::Uuid;

/// Time for the readers that one answer has released to come back.
const GATHERING_TIME: Duration = Duration::from_millis(1);
/// However slow the brokers are, they stretch the time between fetches no further.
const INTERVAL_MAX: Duration = Duration::from_millis(25);
const RESPONSE_BYTES_MAX: i32 = 8 << 20;

/// A topic's id, and a partition's index.
type Key = (Uuid, i32);
type Answer = Attempt<PartitionData>;

#[derive(Default)]
pub struct SharedFetches {
    brokers: Mutex<HashMap<Arc<str>, Gathering>>,
    schedule: Mutex<Schedule>,
}

/// When one broker's shared fetches may go.
#[derive(Clone, Copy, Default)]
struct Schedule {
    interval: Duration,
    /// If the readers take their input at set times, fetches go only at whole intervals from this.
    phase: Option<Instant>,
}

impl Schedule {
    /// For a fetch whose readers are `gathered_at` then, while writes take `latency`.
    fn due(self, gathered_at: Instant, last_sent_at: Option<Instant>, latency: Duration) -> Instant {
        let Some(last_sent_at) = last_sent_at else { return gathered_at };
        let Some(phase) = self.phase else {
            return gathered_at.max(last_sent_at + latency.min(INTERVAL_MAX).max(self.interval));
        };
        let within_interval = |time: Duration| Duration::from_nanos_u128(time.as_nanos() % self.interval.as_nanos());
        let until_next = match phase.checked_duration_since(last_sent_at) {
            Some(ahead) => within_interval(ahead),
            None => self.interval - within_interval(last_sent_at - phase),
        };
        // The phase may have moved a little since the last fetch, which must not bring the same time round again.
        let skipped = if until_next < self.interval / 4 { self.interval } else { Duration::ZERO };
        gathered_at.max(last_sent_at + until_next + skipped)
    }
}

#[derive(Default)]
struct Gathering {
    waiting: BTreeMap<Key, (FetchPartition, oneshot::Sender<Answer>)>,
    sent_at: Option<Instant>,
    /// Those that no request is using. The latest comes last.
    sessions: Vec<Session>,
}

impl Client {
    /// Keeps one broker's shared fetches this far apart, however quick the brokers are.
    pub fn set_fetch_interval(&self, least: Duration) {
        *self.shared_fetches.schedule.lock() = Schedule { interval: least, phase: None };
    }

    /// Has them go at `next`, and at whole periods from it. One that has missed its time goes at once.
    pub fn set_fetch_times(&self, next: Instant, period: Duration) {
        assert!(!period.is_zero(), "set times have a period");
        *self.shared_fetches.schedule.lock() = Schedule { interval: period, phase: Some(next) };
    }

    /// Joins the leader's next shared fetch, unless another reader of the same partition has.
    pub(super) fn join_fetch(
        self: &Arc<Client>,
        route: &Route,
        wanted: &FetchPartition,
    ) -> Option<impl Future<Output = Answer> + use<>> {
        let mut brokers = self.shared_fetches.brokers.lock();
        let gathering = brokers.entry(route.broker.address.clone()).or_default();
        let key = (route.topic_id, wanted.partition);
        if gathering.waiting.contains_key(&key) {
            return None;
        }
        if gathering.waiting.is_empty() {
            let schedule = *self.shared_fetches.schedule.lock();
            let due = schedule.due(Instant::now() + GATHERING_TIME, gathering.sent_at, self.latency().mean);
            tokio::spawn(self.clone().fetch_for_all(route.broker.clone(), due));
        }
        let (sender, answer) = oneshot::channel();
        gathering.waiting.insert(key, (wanted.clone(), sender));
        Some(async { answer.await.unwrap_or_else(|_| Err(Failure::Stale("a fetch was given up".into()))) })
    }

    async fn fetch_for_all(self: Arc<Client>, broker: Broker, due: Instant) {
        sleep_until(due).await;
        let (waiting, mut session) = {
            let mut brokers = self.shared_fetches.brokers.lock();
            let gathering = brokers.entry(broker.address.clone()).or_default();
            gathering.sent_at = Some(Instant::now());
            (std::mem::take(&mut gathering.waiting), gathering.sessions.pop().unwrap_or_default())
        };
        let split = |(key, (wanted, reader))| ((key, wanted), (key, reader));
        let (wanted, readers): (_, Vec<(Key, oneshot::Sender<Answer>)>) = waiting.into_iter().map(split).unzip();
        let response = self.send(&broker, &session.request(wanted)).await;
        // After a failure there is no telling what the session holds, so it is left for the broker to evict.
        let mut news = response.and_then(|response| {
            check(response.error_code, format_args!("read from {}", broker.address))?;
            // A broker empties an answer that would exceed a quota. That must not pass for having no news.
            let is_throttled = response.responses.is_empty() && response.throttle_time_ms > 0;
            let (session_id, mut news) = (response.session_id, by_partition(response));
            session.complete(&mut news);
            let mut brokers = self.shared_fetches.brokers.lock();
            brokers.entry(broker.address.clone()).or_default().sessions.extend(session.next(session_id));
            if is_throttled { Err(Failure::Stale(Traffic::Fetch.describe_throttle())) } else { Ok(news) }
        });
        let has_records = |data: &PartitionData| data.records.as_ref().is_some_and(|records| !records.is_empty());
        let is_quiet = news.as_ref().is_ok_and(|news| !news.values().any(has_records));
        for (key, reader) in readers {
            let answer = news.as_mut().map_err(|failure| failure.clone()).and_then(|news| only(news.remove(&key)));
            let _ = reader.send(answer);
        }
        if is_quiet {
            let _ = self.refresh_if_older(QUIET_METADATA_AGE).await;
        }
    }
}

fn by_partition(response: FetchResponse) -> HashMap<Key, PartitionData> {
    let mut news = HashMap::new();
    for topic in response.responses {
        news.extend(topic.partitions.into_iter().map(|data| ((topic.topic_id, data.partition_index), data)));
    }
    if news.len() > 1 {
        // Otherwise a slow reader would keep the others' records in memory, uncounted.
        let records = news.values_mut().filter_map(|data| data.records.as_mut());
        records.for_each(|records| *records = Bytes::copy_from_slice(records));
    }
    news
}

/// What a broker remembers of the last request (KIP-227). The default asks for a new session.
#[derive(Default)]
struct Session {
    id: i32,
    epoch: i32,
    partitions: BTreeMap<Key, FetchPartition>,
    /// Each partition's high watermark and last stable offset, as the broker last gave them.
    ends: HashMap<Key, (i64, i64)>,
}

impl Session {
    /// A request for exactly these partitions, which names only what has changed.
    fn request(&mut self, wanted: BTreeMap<Key, FetchPartition>) -> FetchRequest {
        let before = std::mem::replace(&mut self.partitions, wanted);
        let changed = Vec::from_iter(self.partitions.iter().filter(|(key, wanted)| before.get(key) != Some(wanted)));
        let topics = changed.chunk_by(|(a, _), (b, _)| a.0 == b.0).map(|same| {
            let partitions = same.iter().map(|(_, wanted)| (*wanted).clone()).collect();
            FetchTopic::default().with_topic_id(same[0].0.0).with_partitions(partitions)
        });
        let gone = Vec::from_iter(before.keys().filter(|key| !self.partitions.contains_key(key)));
        let forgotten = gone.chunk_by(|a, b| a.0 == b.0).map(|same| {
            ForgottenTopic::default().with_topic_id(same[0].0).with_partitions(same.iter().map(|key| key.1).collect())
        });
        FetchRequest::default()
            .with_max_wait_ms(LONG_POLL_MS)
            .with_min_bytes(1)
            .with_max_bytes(RESPONSE_BYTES_MAX)
            .with_isolation_level(super::fetch::Isolation::Committed as i8)
            .with_session_id(self.id)
            .with_session_epoch(self.epoch)
            .with_topics(topics.collect())
            .with_forgotten_topics_data(forgotten.collect())
    }

    /// Adds the partitions that the broker has left out because nothing about them has changed. Their readers still need
    /// to know whether a transaction is open there.
    fn complete(&mut self, news: &mut HashMap<Key, PartitionData>) {
        self.ends.retain(|key, _| self.partitions.contains_key(key));
        self.ends.extend(news.iter().map(|(key, data)| (*key, (data.high_watermark, data.last_stable_offset))));
        for (key, &(high_watermark, last_stable_offset)) in &self.ends {
            news.entry(*key).or_insert_with(|| {
                PartitionData::default().with_high_watermark(high_watermark).with_last_stable_offset(last_stable_offset)
            });
        }
    }

    /// The session for the next request, unless the broker has no room for one.
    fn next(self, id: i32) -> Option<Session> {
        let epoch = self.epoch.checked_add(1).unwrap_or(1);
        (id != 0).then_some(Session { id, epoch, ..self })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fetches_at_set_times_go_once_in_a_period_and_a_late_one_goes_at_once() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let schedule = Schedule { interval: ms(30), phase: Some(start + ms(100)) };
        // When the last was sent, when the readers are back, and when the next is due.
        for [sent, gathered, due] in [[70, 75, 100], [69, 75, 100], [161, 165, 190], [130, 170, 170], [170, 175, 190]] {
            assert_eq!(schedule.due(start + ms(gathered), Some(start + ms(sent)), ms(5)), start + ms(due), "{sent}");
        }
    }
}
