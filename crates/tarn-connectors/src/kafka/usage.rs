//! What this process has asked of Kafka, for the status and the metrics. It covers all the process's clients.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// A quota throttles in bursts, and its warning should not come and go with them.
const WARNING_LINGER: Duration = Duration::from_secs(10);

macro_rules! totals {
    ($(#[doc = $doc:literal] $total:ident: $name:literal,)*) => {
        #[derive(Clone, Copy, PartialEq, Eq)]
        pub(super) enum Total { $(#[doc = $doc] $total,)* }

        /// Each total's name and meaning.
        pub const TOTALS: &[(&str, &str)] = &[$(($name, $doc),)*];
    };
}

totals! {
    /// Produce requests for the ledger.
    LedgerRequests: "kafka_ledger_requests",
    /// Other produce requests, nearly all of them for output.
    OutputRequests: "kafka_output_requests",
    /// Fetch requests.
    FetchRequests: "kafka_fetch_requests",
    /// Metadata requests.
    MetadataRequests: "kafka_metadata_requests",
    /// Requests for where partitions begin or end.
    ListOffsetsRequests: "kafka_list_offsets_requests",
    /// Requests that publish the sources' offsets.
    OffsetCommitRequests: "kafka_offset_commit_requests",
    /// Requests to transaction coordinators.
    TransactionRequests: "kafka_transaction_requests",
    /// All other requests: handshakes, signs of life, finding coordinators and administration.
    OtherRequests: "kafka_other_requests",
    /// Connections that were opened to brokers.
    Connections: "kafka_connections",
    /// Attempts that were made again after a failure.
    Retries: "kafka_retries",
    /// How long brokers have asked this process to wait, because of a quota.
    ThrottleMilliseconds: "kafka_throttle_milliseconds",
    /// Ledger writes that were confirmed.
    LedgerWrites: "kafka_ledger_writes",
    /// The time that those writes took, added up.
    LedgerWriteMicroseconds: "kafka_ledger_write_microseconds",
    /// Those of them that took over 100 ms.
    SlowLedgerWrites: "kafka_slow_ledger_writes",
}

static VALUES: [AtomicU64; TOTALS.len()] = [const { AtomicU64::new(0) }; TOTALS.len()];
/// Until when each kind of request has been throttled.
static THROTTLED: Mutex<BTreeMap<Traffic, Instant>> = Mutex::new(BTreeMap::new());
static LACK_OF_TOKEN: Mutex<Weak<String>> = Mutex::new(Weak::new());

impl Total {
    pub fn add(self, amount: u64) {
        VALUES[self as usize].fetch_add(amount, Relaxed);
    }
}

/// The kinds of request that a broker throttles separately.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Traffic {
    Produce,
    Fetch,
    /// Creating and deleting topics and partitions.
    Mutation,
    Other,
}

impl Traffic {
    pub fn note_throttle(self, time: Duration) {
        Total::ThrottleMilliseconds.add(time.as_millis() as u64);
        let (until, mut throttled) = (Instant::now() + time, THROTTLED.lock());
        throttled.entry(self).and_modify(|known| *known = until.max(*known)).or_insert(until);
    }

    pub fn describe_throttle(self) -> String {
        let (requests, quotas) = match self {
            Traffic::Produce => ("writes", "producer_byte_rate or request_percentage"),
            Traffic::Fetch => ("fetches", "consumer_byte_rate or request_percentage"),
            Traffic::Mutation => ("requests for new partitions", "controller_mutation_rate or request_percentage"),
            Traffic::Other => ("requests", "request_percentage"),
        };
        format!("the job's {requests} are being throttled by a Kafka quota; raise {quotas} for its user or client.id")
    }
}

/// Each of [`TOTALS`] by name, or nothing if this process has never connected to Kafka.
pub fn totals() -> impl Iterator<Item = (&'static str, u64)> {
    let is_used = VALUES[Total::Connections as usize].load(Relaxed) > 0;
    TOTALS.iter().zip(&VALUES).filter(move |_| is_used).map(|((name, _), value)| (*name, value.load(Relaxed)))
}

/// Shows why a client has no token that is still good, for as long as the result is kept.
pub(super) fn note_lack_of_token(why: String) -> Arc<String> {
    let why = Arc::new(why);
    *LACK_OF_TOKEN.lock() = Arc::downgrade(&why);
    why
}

/// The quotas or the lack of a token that are holding this process back, in words that follow its name.
pub fn warnings() -> Vec<String> {
    let mut throttled = THROTTLED.lock();
    throttled.retain(|_, until| until.elapsed() < WARNING_LINGER);
    let quotas = throttled.keys().map(|traffic| format!("cannot go at full speed: {}", traffic.describe_throttle()));
    quotas.chain(LACK_OF_TOKEN.lock().upgrade().map(|why| why.to_string())).collect()
}
