//! Which other workers have stopped answering this one.
//!
//! The coordinator hears every worker, yet two of them may not hear each other, and a worker whose heartbeats flow may
//! be too stuck to work. Only its peers can tell. A link is tested only when something on it is overdue.

use super::Driver;
use crate::message::Message;
use crate::{Assignment, Time, WorkerId};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Links {
    /// Since when each doubted worker has been silent.
    doubted: BTreeMap<WorkerId, Time>,
}

impl Links {
    pub fn doubt(&mut self, now: Time, worker: WorkerId) {
        self.doubted.entry(worker).or_insert(now);
    }

    pub fn heard_from(&mut self, worker: WorkerId) {
        self.doubted.remove(&worker);
    }

    /// A worker that was itself stalled accuses nobody.
    pub fn forgive_all(&mut self) {
        self.doubted.clear();
    }

    pub fn forget_former_members(&mut self, assignment: &Assignment) {
        self.doubted.retain(|worker, _| assignment.member(*worker).is_some());
    }

    pub fn ping(&self, driver: &mut dyn Driver) {
        self.doubted.keys().for_each(|worker| driver.send(*worker, Message::Ping));
    }

    pub fn unreachable(&self, now: Time, silence: Duration) -> Vec<WorkerId> {
        self.doubted.iter().filter(|(_, since)| now >= **since + silence).map(|(worker, _)| *worker).collect()
    }
}
