//! The view of the world that a worker lends to one of its roles for the length of a call.

use super::primary::Ends;
use super::routes::Links;
use super::uploads::Uploads;
use crate::driver::Driver;
use crate::lag::StampClock;
use crate::message::{Body, Message, TaskMessage};
use crate::{
    Assignment, Config, Lag, Placement, Progress, Record, Settling, Stamp, TaskId, Tick, Time, Topology, Watermarks,
    WorkerId,
};
use std::collections::{BTreeMap, VecDeque};

/// What all of a worker's roles share.
pub(crate) struct Shared {
    pub me: WorkerId,
    pub config: Config,
    pub topology: Topology,
    pub record: Record,
    /// The highest tick heard from the coordinator.
    pub heard: Tick,
    /// Steps at or below this are final.
    pub frontier: Tick,
    /// The highest frontier that a message has borne.
    pub peers_frontier: Tick,
    /// Those that came with `heard`, unless a rollback has begun since.
    pub watermarks: Watermarks,
    pub as_of: Option<Tick>,
    /// The clock and the whole job's lag, which come with each tick.
    pub clock: StampClock,
    pub lag: Lag,
    /// The whole job's, which comes with each tick too.
    pub settling: Settling,
    /// What its disk has of checkpoints.
    pub local: Vec<crate::message::LocalCopies>,
    /// Whether its primaries' logs had used up their share of [`logs_bytes`](crate::Limits::logs_bytes) as this round began.
    pub has_full_logs: bool,
}

impl Shared {
    pub fn highest_frontier(&self) -> Tick {
        self.frontier.max(self.peers_frontier)
    }

    /// Whether a takeover may be under way. A new epoch that appoints no primary looks the same, for a tick or two.
    pub fn is_taking_over(&self) -> bool {
        self.frontier.epoch < self.record.assignment.epoch && self.record.has_cut()
    }
}

/// Messages and parts of checkpoints on their way out.
#[derive(Default)]
pub(crate) struct Outgoing {
    /// Those for roles on this same worker.
    pub local: VecDeque<TaskMessage>,
    /// What each primary that has run on this worker last said of its log (rule 2).
    pub ends: BTreeMap<TaskId, Ends>,
    pub links: Links,
    pub uploads: Uploads,
    /// How many channels have been probed in this sweep.
    pub probes: usize,
}

pub(crate) struct Cx<'a> {
    pub now: Time,
    pub shared: &'a Shared,
    pub post: &'a mut Outgoing,
    pub driver: &'a mut dyn Driver,
}

impl<'a> Cx<'a> {
    pub fn config(&self) -> &'a Config {
        &self.shared.config
    }

    pub fn stamp(&self) -> Stamp {
        self.shared.clock.read(self.now)
    }

    pub fn assignment(&self) -> &'a Assignment {
        &self.shared.record.assignment
    }

    pub fn progress(&self) -> &'a Progress {
        &self.shared.record.progress
    }

    pub fn placement(&self, task: TaskId) -> &'a Placement {
        &self.assignment().tasks[task.index()]
    }

    pub fn send(&mut self, worker: WorkerId, from: TaskId, to: TaskId, body: Body) {
        let task_message =
            TaskMessage { epoch: self.assignment().epoch, frontier: self.shared.highest_frontier(), from, to, body };
        if worker == self.shared.me {
            self.post.local.push_back(task_message);
        } else {
            self.driver.send(worker, Message::Task(task_message));
        }
    }

    /// Sends to another task's primary.
    pub fn tell(&mut self, from: TaskId, to: TaskId, body: Body) {
        self.send(self.post.links.way_to(to).hop, from, to, body);
    }

    /// Notes that another task's primary is late with an answer, so that the way to it gets tested.
    pub fn doubt(&mut self, task: TaskId) {
        let worker = self.placement(task).primary;
        if worker != self.shared.me {
            self.post.links.doubt_way(self.now, worker);
        }
    }

    /// The same for another copy of the task, which is always spoken to directly.
    pub fn doubt_copy(&mut self, worker: WorkerId) {
        self.post.links.doubt_neighbour(self.now, worker);
    }
}
