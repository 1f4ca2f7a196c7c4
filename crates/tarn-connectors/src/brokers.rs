//! What the runtime asks of a cluster of brokers, beside input, output and a ledger. So it builds without Kafka's client.

use crate::Result;
use async_trait::async_trait;
use std::time::{Duration, Instant};
use tarn_protocol::message::StoreReach;
use tarn_protocol::{Epoch, TaskId};

/// The cluster that holds a job's streams and ledger.
#[async_trait]
pub trait Brokers: Send + Sync {
    /// Succeeds if any broker answers.
    async fn reach(&self) -> Result<()>;

    /// The brokers' time, in microseconds since 1970.
    async fn unix_us(&self) -> Result<u64>;

    /// Whether this instance of the job has written to the cluster.
    async fn has_job(&self) -> Result<bool>;

    /// The id of the topic that has this name now, if any has.
    async fn topic_id(&self, name: &str) -> Result<Option<String>>;

    /// Removes this instance's claim, so that it can never go on and another may have its outputs.
    async fn retire(&self) -> Result<()>;

    /// Tells which brokers answer, until it is dropped. Those that were lost at the `last` hearing must answer first.
    async fn watch_brokers(&self, silence: Duration, last: StoreReach, tell: Box<dyn FnMut(StoreReach) + Send>);

    /// Sets the least time between small fetches.
    fn set_fetch_interval(&self, interval: Duration);

    /// Has small fetches made at `next` and at whole periods from it, until an interval is set again.
    fn set_fetch_times(&self, next: Instant, period: Duration);

    /// Says that the job has given up whatever output was lost before this epoch. Call it before any sink is opened.
    fn set_last_waiver(&self, epoch: Epoch);

    /// Carries the job's topics over to a new generation.
    async fn renew(&self, renewal: &Renewal) -> Result<()>;

    /// Fails, as for a store's loss, if the cluster no longer says which topics are the job's.
    async fn check_pins(&self) -> Result<()>;

    /// Fails if this is not the cluster that the job has used.
    async fn find_claim(&self) -> Result<()>;

    /// Whether the record of what the sinks have committed is gone.
    async fn has_lost_positions(&self) -> Result<bool>;

    /// A warning for each way in which the settings of `inputs`, the outputs or the job's own topics let one broker's
    /// failure lose messages. The words follow a process's name.
    async fn unsafe_topics(&self, inputs: &[String]) -> Result<Vec<String>>;

    /// A warning, in such words, if the brokers' settings have them wait long for one of their number that has failed.
    async fn slow_failover(&self) -> Result<Option<String>>;
}

/// The tasks that write a job's last output.
#[derive(Clone, Debug)]
pub struct MainSink {
    /// The stream that they write.
    pub output: String,
    /// The others follow it.
    pub first_task: TaskId,
    /// How many they are.
    pub parallelism: u32,
}

/// What a new generation leaves behind.
#[derive(Debug, Default)]
pub struct Renewal {
    /// Inputs in which the job keeps no offset, so that any topic of the name will do.
    pub forgotten_inputs: Vec<String>,
    /// Whether to create those of Tarn's own topics that are gone.
    pub replaces_missing: bool,
    /// Whether to start with no record of what the sinks have committed.
    pub forgets_positions: bool,
    /// Whether all earlier output is committed, so that keys may move to partitions that outputs have gained.
    pub widens_outputs: bool,
}
