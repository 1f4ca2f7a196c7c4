//! The simulated processes, each of which drives one of the protocol's two machines.

mod appender;
mod coordinator;
mod driver;
pub(crate) mod files;
mod greetings;
mod processor;
mod worker;

pub(crate) use coordinator::CoordinatorNode;
pub(crate) use driver::Replica;
pub(crate) use worker::WorkerNode;

use crate::world::{Cargo, Node, World};
use tarn_protocol::message::Disk;
use tarn_protocol::{Time, WorkerId};

/// What every process has.
pub(crate) struct Process {
    /// Which of the cluster's workers, or coordinators, it is. A restarted process has the same slot.
    pub slot: usize,
    pub life: Life,
    pub is_starved: bool,
    /// A worker's primaries wait for its disk, and take no live step.
    pub is_congested: bool,
    /// When a worker began a write to its disk that has not ended.
    pub disk_stopped_at: Option<Time>,
    /// When a worker's last write ended, if it has not been trying its disk all the time.
    pub disk_idle_since: Option<Time>,
    /// What a worker says of its disk.
    pub disk: Option<Disk>,
    /// Of the job's code. Processes of different versions refuse each other.
    pub version: u64,
    /// What has arrived and not been handed over.
    pub inbox: Vec<(Node, Cargo)>,
    /// Its clock starts when it does.
    started_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Life {
    Running,
    Paused,
    Dead,
}

impl Process {
    fn start(world: &World, slot: usize) -> Process {
        let (version, started_at) = (world.version, world.now);
        let (is_starved, is_congested) = (false, false);
        Process {
            slot,
            life: Life::Running,
            is_starved,
            is_congested,
            disk_stopped_at: None,
            disk_idle_since: None,
            disk: None,
            version,
            inbox: Vec::new(),
            started_at,
        }
    }

    pub fn clock(&self, world: &World) -> Time {
        world.now - self.started_at
    }
}

/// The low half of a worker's id is its node's number.
pub(crate) fn node_of(worker: WorkerId) -> Node {
    Node::Worker(worker.0 as u32 as usize)
}
