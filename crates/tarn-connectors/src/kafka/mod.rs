//! Kafka as a job's input, output and ledger. `docs/kafka.md` is the user's guide.
//!
//! Streams are topics of the same names, and hold nothing but plain messages. Tarn keeps these topics of its own:
//!
//! | topic | holds |
//! | --- | --- |
//! | `tarn-JOB-pins` | Which topics each instance of the job uses, and how many partitions they had |
//! | `tarn-JOB-INSTANCE-claims` | Which copy of the instance's control store may write. Deleting it retires the instance |
//! | `tarn-JOB-INSTANCE-positions` | Each transactional sink's position, written in the transaction that reaches it |
//! | `tarn-JOB-INSTANCE-bookmarks` | Where to find each idempotent sink's position in its output |
//! | `tarn-JOB-INSTANCE-ledger` | Decision logs |
//! | `tarn-JOB-INSTANCE-wires-HOUR` | Nothing. Its partitions are the tripwires that idempotent sinks have tripped in that hour |

mod append;
mod beside;
mod claim;
mod claim_store;
mod client;
mod dealing;
mod durability;
mod exchange;
mod failover;
mod floors;
mod forgotten;
mod inheritance;
mod input;
mod inquest;
mod intent;
mod lag;
mod ledger;
mod limits;
mod options;
mod output;
mod pins;
mod positions;
mod reader;
mod receipts;
mod records;
mod recreated;
mod refused;
mod renewal;
mod retirement;
mod surplus;
mod tally;
pub mod usage;

pub use crate::Renewal;
pub use append::POSITION_HEADER;
pub use limits::BatchLimit;
pub use options::Options;
pub use records::Compression;

use crate::{Error, JobIdentity, MainSink, Result};
use client::Client;
use lag::Publisher;
use ledger::{APPENDS_AT_ONCE_MAX, Pairs};
use output::OPENS_AT_ONCE_MAX;
use pins::Pins;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::message::StoreReach;
use tarn_protocol::{Epoch, TaskId};
use tokio::sync::{OnceCell, Semaphore};

/// Leaves room for the rest of the name of one of Tarn's topics, which Kafka limits to 249 characters.
const JOB_NAME_BYTES_MAX: usize = 200;

/// One job's [`Input`](crate::Input), [`Output`](crate::Output) and [`Ledger`](crate::Ledger) in a Kafka cluster.
///
/// Nothing can be read or written until some process has made the job's [claim](crate::Output::claim).
#[derive(Clone)]
pub struct Kafka {
    client: Arc<Client>,
    job: JobIdentity,
    main_sink: Option<MainSink>,
    /// The consumer group under which `lag` publishes the offsets.
    group: String,
    lag: Arc<Publisher>,
    pins: Arc<Pins>,
    /// The ids of the outputs that have been [created again](recreated), and that this process has found to be the job's.
    won_outputs: Arc<parking_lot::Mutex<BTreeSet<u128>>>,
    appends: Arc<Semaphore>,
    pairs: Arc<OnceCell<Pairs>>,
    opens: Arc<Semaphore>,
    /// By task, the first frame of its last transaction that outlasted the timeout.
    overruns: Arc<parking_lot::Mutex<BTreeMap<TaskId, u64>>>,
    forgotten: Arc<forgotten::Forgotten>,
    refusals: Arc<refused::Refusals>,
    is_transactional: bool,
    trusts_tombstones: bool,
    accepts_slow_failover: bool,
    /// The epoch of the job's last waiver, which has given up whatever output Kafka had lost by then.
    last_waiver: Arc<parking_lot::Mutex<Epoch>>,
    /// How long an idempotent sink stays open, and when the settings behind that were read.
    lease_length: Arc<tokio::sync::Mutex<Option<(Duration, std::time::Instant)>>>,
}

impl Kafka {
    /// Connects only when it is first used.
    pub fn new(options: Options, job: JobIdentity) -> Result<Kafka> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if job.name.len() > JOB_NAME_BYTES_MAX || !job.name.bytes().all(allowed) {
            return Err(Error::fatal(format!(
                "the job's name {:?} cannot be part of a Kafka topic's; \
                 use at most {JOB_NAME_BYTES_MAX} letters, digits, dots, underscores and hyphens",
                job.name
            )));
        }
        let group = options.group_id.clone().unwrap_or_else(|| job.name.clone());
        let (is_transactional, (lease_length, last_waiver)) = (options.is_transactional, Default::default());
        let (trusts_tombstones, accepts_slow_failover) = (options.trusts_tombstones, options.accepts_slow_failover);
        let client = Arc::new(Client::new(options));
        let lag = Publisher::new(client.clone(), group.clone());
        let pins = Arc::new(Pins::new(client.clone(), &job, Epoch::default()));
        let (appends, opens) = (Semaphore::new(APPENDS_AT_ONCE_MAX), Semaphore::new(OPENS_AT_ONCE_MAX));
        Ok(Kafka {
            client,
            job,
            main_sink: None,
            group,
            lag,
            pins,
            won_outputs: Arc::default(),
            appends: appends.into(),
            pairs: Arc::default(),
            opens: opens.into(),
            overruns: Arc::default(),
            forgotten: Arc::default(),
            refusals: Arc::default(),
            is_transactional,
            trusts_tombstones,
            accepts_slow_failover,
            last_waiver,
            lease_length,
        })
    }

    /// Succeeds once any broker has answered.
    pub async fn reach(&self) -> Result<()> {
        self.client.reach().await
    }

    /// Whether this instance of the job has made its claim in this cluster. It creates nothing, and needs no partition
    /// to have a leader.
    pub async fn has_job(&self) -> Result<bool> {
        let ledger = client::Topic::named(&self.ledger_name(self.job.instance));
        Ok(self.client.describe_surely(&ledger).await?.is_some())
    }

    /// Tells, a few times in each `silence` and for ever, which brokers have answered this process within one.
    pub async fn watch_brokers(&self, silence: Duration, last: StoreReach, tell: impl FnMut(StoreReach)) {
        self.client.watch(silence, self.job.workers, last, tell).await
    }

    /// Keeps the fetches of readers that have caught up this far apart, or further while the brokers are slow. Readers
    /// should then not pause by themselves, since only those that come back together can share a request.
    pub fn set_fetch_interval(&self, least: Duration) {
        self.client.set_fetch_interval(least);
    }

    /// The name of a topic or a transactional id that belongs to one instance of the job.
    fn own_name(&self, instance: u64, what: impl std::fmt::Display) -> String {
        format!("tarn-{}-{instance:016x}-{what}", self.job.name)
    }

    fn bookmarks_name(&self, instance: u64) -> String {
        self.own_name(instance, "bookmarks")
    }

    fn claims_name(&self, instance: u64) -> String {
        self.own_name(instance, "claims")
    }

    fn ledger_name(&self, instance: u64) -> String {
        self.own_name(instance, "ledger")
    }

    fn positions_name(&self, instance: u64) -> String {
        self.own_name(instance, "positions")
    }
}

#[async_trait::async_trait]
impl crate::Brokers for Kafka {
    async fn reach(&self) -> Result<()> {
        Kafka::reach(self).await
    }

    async fn unix_us(&self) -> Result<u64> {
        self.ledger_unix_us().await
    }

    async fn has_job(&self) -> Result<bool> {
        Kafka::has_job(self).await
    }

    async fn topic_id(&self, name: &str) -> Result<Option<String>> {
        Ok(self.client.describe(&client::Topic::named(name)).await?.map(|layout| layout.id.to_string()))
    }

    async fn retire(&self) -> Result<()> {
        match self.pins.all().await?.get(&(self.job.instance, self.claims_name(self.job.instance))) {
            Some(pin) if self.exists(pin).await? => self.client.delete_topic(&pin.topic()).await,
            _ => Ok(()),
        }
    }

    async fn watch_brokers(&self, silence: Duration, last: StoreReach, tell: Box<dyn FnMut(StoreReach) + Send>) {
        Kafka::watch_brokers(self, silence, last, tell).await
    }

    fn set_fetch_interval(&self, interval: Duration) {
        Kafka::set_fetch_interval(self, interval);
    }

    fn set_fetch_times(&self, next: std::time::Instant, period: Duration) {
        self.client.set_fetch_times(next.into(), period);
    }

    fn set_last_waiver(&self, epoch: Epoch) {
        *self.last_waiver.lock() = epoch;
    }

    async fn renew(&self, renewal: &Renewal) -> Result<()> {
        Kafka::renew(self, renewal).await
    }

    async fn check_pins(&self) -> Result<()> {
        Kafka::check_pins(self).await
    }

    async fn find_claim(&self) -> Result<()> {
        Kafka::find_claim(self).await
    }

    async fn has_lost_positions(&self) -> Result<bool> {
        Kafka::has_lost_positions(self).await
    }

    async fn unsafe_topics(&self, inputs: &[String]) -> Result<Vec<String>> {
        Kafka::unsafe_topics(self, inputs).await
    }

    async fn slow_failover(&self) -> Result<Option<String>> {
        Kafka::slow_failover(self).await
    }
}
