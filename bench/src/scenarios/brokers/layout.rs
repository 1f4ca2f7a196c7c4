//! Where the replicas are. As in a large cluster, most partitions have none on the broker that is struck.

use crate::transport::Kafka;
use anyhow::{Context, Result};
use serde::Serialize;

pub const BROKERS: u32 = 6;
/// It is no controller.
pub const VICTIM: i32 = 5;
const OTHERS: [i32; 5] = [1, 2, 3, 4, 6];
/// One for each way that touches the victim, and two apart.
pub const PARTITIONS_MIN: u32 = 6;

/// What a partition's payments have to do with the victim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    InputLed,
    InputFollowed,
    OutputLed,
    OutputFollowed,
    Apart,
    /// Their sink's worker is killed. Its heir needs a transaction coordinator and the job's claims, wherever those are.
    ApartButTakenOver,
}

impl Way {
    pub fn of(partition: u32) -> Way {
        let touching = [Way::InputLed, Way::InputFollowed, Way::OutputLed, Way::OutputFollowed];
        touching.get(partition as usize).copied().unwrap_or(Way::Apart)
    }
}

/// The replicas of a partition's input and of its output, the leader first.
pub fn replicas(partition: u32) -> ([i32; 3], [i32; 3]) {
    let apart @ [first, second, _] = apart(partition);
    match Way::of(partition) {
        Way::InputLed => ([VICTIM, first, second], apart),
        Way::InputFollowed => ([first, second, VICTIM], apart),
        Way::OutputLed => (apart, [VICTIM, first, second]),
        Way::OutputFollowed => (apart, [first, second, VICTIM]),
        Way::Apart | Way::ApartButTakenOver => (apart, apart),
    }
}

pub fn apart(partition: u32) -> [i32; 3] {
    [0, 1, 2].map(|step| OTHERS[(partition as usize + step) % OTHERS.len()])
}

/// A consumer group whose offsets have a replica on the victim, or have none.
pub fn group(brokers: &str, touches_victim: bool) -> Result<char> {
    // As many as `scripts/servers` gives that topic.
    const PARTITIONS: u32 = 6;
    let kafka = Kafka::new(brokers, "");
    kafka.ask_about_a_group()?;
    let replicas = kafka.replicas("__consumer_offsets", PARTITIONS)?;
    // Java's hash of one letter is its code.
    let fits = |name: &char| replicas[(*name as u32 % PARTITIONS) as usize].contains(&VICTIM) == touches_victim;
    ('a'..='z').find(fits).context("no partition of the consumer offsets is placed as needed")
}
