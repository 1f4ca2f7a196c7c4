//! The two ways in and out of a job: the embedded log's HTTP, and Kafka.

mod batch;
mod http;
mod kafka;

pub use batch::{Batch, Message};
pub use http::{Http, agent};
pub use kafka::{Kafka, Pipeline};

use anyhow::Result;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Appends to a job's inputs and reads its committed output. Both ride out a server that is away for a while.
pub trait Transport: Send + Sync {
    /// A writer to `stream`, with an identity of its own, that tries until `stop` is raised.
    fn writer(&self, stream: &str, stop: Stop) -> Result<Box<dyn Writer>>;

    /// How many partitions `stream` has.
    fn partitions(&self, stream: &str) -> Result<u32>;

    /// Shows a partition's committed messages to `see`, from the first on and as they come, until `stop` is raised.
    fn follow(&self, stream: &str, partition: u32, stop: &Stop, see: &mut dyn FnMut(&Batch)) -> Result<()>;

    /// Shows `see` all that a partition has committed so far, over a new connection.
    fn reread(&self, stream: &str, partition: u32, see: &mut dyn FnMut(&Batch)) -> Result<()>;
}

/// Appends to one stream.
pub trait Writer: Send {
    /// Returns once the whole batch is acknowledged. However often it had to try, each message is appended once, after
    /// those before it with the same key. After an error, each key has had none, some or all of its messages appended.
    fn append(&mut self, batch: &Batch) -> Result<()>;
}

/// Tells threads to give up. Clones are raised together.
#[derive(Clone, Debug, Default)]
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// Asks every holder to stop.
    pub fn raise(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Whether to stop.
    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
