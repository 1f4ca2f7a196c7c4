//! How long a writer may trust that a successor's fence would still keep it out.
//!
//! A partition forgets a producer some time after its last batch or marker. A fence comes after the open of the writer
//! that it fences. So a writer that stops well within that time of its own open is always still remembered.
//!
//! A process can be paused between looking at its clock and writing. But by then it has its connection, which the
//! broker closes once it has been idle for some minutes. If the brokers could forget sooner than that, the topic must
//! refuse old timestamps: a batch's comes from that same look at the clock.

use crate::kafka::client::{Client, Deadline, Topic};
use crate::{Error, Result};
use std::time::{Duration, Instant};

const LEASE_MAX: Duration = Duration::from_secs(3600);
/// Kafka's default for `connections.max.idle.ms`.
const USUAL_IDLE_LIMIT: Duration = Duration::from_secs(600);
/// Retention makes a partition forget only if its brokers restart too, so it is no reason to open more often than this.
const RETENTION_COUNTED_MIN: Duration = Duration::from_secs(60);
/// Kafka's default for `producer.id.expiration.ms`.
const USUAL_EXPIRY: Duration = Duration::from_secs(86_400);

const BROKER_EXPIRIES: [&str; 2] = ["producer.id.expiration.ms", "transactional.id.expiration.ms"];
const IDLE_LIMIT: &str = "connections.max.idle.ms";
const RETENTION: &str = "retention.ms";
const TIMESTAMP_TYPE: &str = "message.timestamp.type";
const AGE_LIMIT: &str = "message.timestamp.before.max.ms";

/// How long the brokers remember a producer that has fallen silent.
#[derive(Clone, Copy)]
pub(in crate::kafka) struct Expiries {
    pub shortest: Duration,
    /// How long they keep a silent connection, unless that is for ever.
    idle_limit: Option<Duration>,
}

impl Expiries {
    pub async fn read(client: &Client) -> Result<Expiries> {
        let Some(mut settings) = client.broker_settings(&[&BROKER_EXPIRIES[..], &[IDLE_LIMIT]].concat()).await? else {
            tracing::warn!(
                "Kafka does not let this job read its brokers' settings, so their expiries are taken to be the usual"
            );
            return Ok(Expiries { shortest: USUAL_EXPIRY, idle_limit: Some(USUAL_IDLE_LIMIT) });
        };
        let idle_limit = settings.remove(IDLE_LIMIT).map_or(Some(USUAL_IDLE_LIMIT), |ms| duration(&ms));
        let shortest = settings.values().filter_map(|ms| duration(ms)).min().unwrap_or(USUAL_EXPIRY);
        Ok(Expiries { shortest, idle_limit })
    }

    /// The oldest timestamp that a topic of Tarn's making accepts.
    pub fn age_limit(self) -> Duration {
        LEASE_MAX.min(self.shortest / 4)
    }

    /// How long after its writer's lease began a batch may still reach a broker, with some slack.
    pub fn batch_lifetime(self) -> Duration {
        2 * LEASE_MAX + 2 * self.idle_limit.unwrap_or(USUAL_EXPIRY).min(USUAL_EXPIRY)
    }

    /// How long a writer of these topics may take new frames. It refuses topics that cannot be written safely.
    pub async fn lease_for(self, client: &Client, topics: &[Topic]) -> Result<Duration> {
        let mut lease = self.age_limit();
        for topic in topics {
            let settings =
                client.topic_settings(topic, &[RETENTION, TIMESTAMP_TYPE, AGE_LIMIT]).await?.unwrap_or_default();
            let setting = |name: &str| settings.get(name).map(String::as_str);
            let age_limit =
                setting(AGE_LIMIT).and_then(duration).filter(|_| setting(TIMESTAMP_TYPE) == Some("CreateTime"));
            if [self.idle_limit, age_limit].iter().flatten().all(|limit| *limit > self.shortest / 2) {
                return Err(Error::fatal(format!(
                    "Kafka forgets a producer after {}, so a worker that was paused for longer could write to {topic} \
                     after it had been replaced; raise the brokers' {} and {} to twice their {IDLE_LIMIT}, set the topic's \
                     {AGE_LIMIT} to {} and its {TIMESTAMP_TYPE} to CreateTime, or use --kafka-option sink=transactional",
                    humantime::format_duration(self.shortest),
                    BROKER_EXPIRIES[0],
                    BROKER_EXPIRIES[1],
                    self.age_limit().as_millis()
                )));
            }
            if let Some(retention) = setting(RETENTION).and_then(duration) {
                lease = lease.min(retention.max(RETENTION_COUNTED_MIN) / 4);
            }
        }
        Ok(lease)
    }
}

/// Kafka writes -1 for no limit.
fn duration(milliseconds: &str) -> Option<Duration> {
    milliseconds.parse().ok().map(Duration::from_millis)
}

/// One writer's lease, and the clock that stamps its batches.
#[derive(Clone, Copy)]
pub(super) struct Lease {
    pub length: Duration,
    began_at: Instant,
    /// When it may take no more frames, and when it may send no more batches.
    expires: Deadline,
    ends: Deadline,
    /// The brokers' time at `began_at`, or a little later.
    began_ms: i64,
}

impl Lease {
    /// Call it before the writer takes its epoch, or has the coordinator confirm it.
    pub fn begin(length: Duration) -> Lease {
        // Sinks that were opened together need not all open again together.
        let spread = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ()) % 256;
        let length = length - length / 1024 * spread as u32;
        let (expires, ends) = (Deadline::after(length), Deadline::after(2 * length));
        Lease { length, began_at: Instant::now(), expires, ends, began_ms: 0 }
    }

    /// Takes the brokers' time from a marker that has just been written.
    pub fn with_broker_time(self, now_ms: i64) -> Lease {
        Lease { began_ms: now_ms - self.began_at.elapsed().as_millis() as i64, ..self }
    }

    /// Whether the writer may take no new frames.
    pub fn has_expired(&self) -> bool {
        self.expires.has_passed()
    }

    /// The brokers' time.
    pub fn now_ms(&self) -> i64 {
        self.began_ms + self.began_at.elapsed().as_millis() as i64
    }

    /// The timestamp for a batch that is sent now.
    pub fn timestamp_ms(&self) -> Result<i64> {
        let timestamp_ms = self.now_ms();
        self.deadline().map(|_| timestamp_ms)
    }

    /// By when a batch must have its connection. A writer has as long again as its lease to finish what it has taken.
    pub fn deadline(&self) -> Result<Deadline> {
        match self.ends.has_passed() {
            false => Ok(self.ends),
            true => Err(Error::Unavailable("the sink has been open for too long, and must be opened again".into())),
        }
    }
}
