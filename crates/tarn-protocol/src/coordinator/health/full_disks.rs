//! Which workers hold the job up with a disk that is full or stuck, while the others have room to do without them.

use super::{Fault, Health, Stall};
use crate::message::{Disk, LoadReport};
use crate::{Assignment, Time, WorkerId};
use std::collections::BTreeMap;

/// What each member last said of its disk.
#[derive(Default)]
pub(super) struct Disks(BTreeMap<WorkerId, Account>);

struct Account {
    disk: Disk,
    primary_bytes: u64,
    unusable_since: Option<Time>,
    /// When it last said that a disk which had been stuck no longer is.
    unstuck_at: Time,
    given_at: Time,
    /// Whether the others had room for the job when it gave this account. If they have found room since, it may have too.
    was_dispensable: bool,
}

impl Disks {
    pub fn on_effort(&mut self, now: Time, worker: WorkerId, effort: &LoadReport, tolerate: usize) {
        let Some(disk) = effort.disk else { return };
        let last = self.0.get(&worker);
        let unusable_since = (!disk.is_usable()).then(|| last.and_then(|it| it.unusable_since).unwrap_or(now));
        let unstuck_at =
            last.map_or(Time::ZERO, |it| if it.disk.is_stuck && !disk.is_stuck { now } else { it.unstuck_at });
        let primary_bytes = effort.footprints.iter().map(|(_, size_bytes)| *size_bytes).fold(0, u64::saturating_add);
        let mut account =
            Account { disk, primary_bytes, unusable_since, unstuck_at, given_at: now, was_dispensable: false };
        self.0.remove(&worker);
        account.was_dispensable = !disk.is_usable() && {
            let (state_bytes, room_bytes) = self.state_and_room_bytes();
            state_bytes.saturating_add(primary_bytes) < room_bytes / (tolerate as u64 + 1)
        };
        self.0.insert(worker, account);
    }

    /// The size of all primaries' rows, and the room on the disks that are usable.
    fn state_and_room_bytes(&self) -> (u64, u64) {
        let usable = self.0.values().filter(|it| it.disk.is_usable());
        let room_bytes = usable.map(|it| it.disk.room_bytes()).fold(0, u64::saturating_add);
        (self.0.values().map(|it| it.primary_bytes).fold(0, u64::saturating_add), room_bytes)
    }

    pub fn is_unusable(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|account| account.unusable_since.is_some())
    }

    pub fn is_any_full(&self) -> bool {
        self.0.values().any(|account| account.disk.is_full)
    }

    pub fn follow(&mut self, assignment: &Assignment) {
        self.0.retain(|worker, _| assignment.member(*worker).is_some());
    }
}

impl Health {
    /// If the rest have no room for all the job's copies, an eviction would only cost standbys and fill the next disk.
    pub(super) fn stalls_by_full_disks(&self, now: Time) -> impl Iterator<Item = Stall> {
        let Disks(accounts) = &self.disks;
        accounts.iter().filter_map(move |(worker, account)| {
            let since = account.unusable_since.filter(|since| account.given_at > *since && account.was_dispensable)?;
            let (state_bytes, room_bytes) = self.disks.state_and_room_bytes();
            // One that holds nothing holds nothing up.
            let has_roles = self.assignment.tasks.iter().any(|task| task.workers().any(|it| it == *worker));
            if !has_roles || state_bytes >= room_bytes / (self.policy.tolerate as u64 + 1) {
                return None;
            }
            // Workers that share a disk find it stuck, and then sound again, some seconds apart. Only checkpoints wait.
            let changed_at = accounts.values().map(|it| it.unstuck_at).fold(since, Time::max);
            let (fault, trouble, due) = match account.disk.is_stuck {
                true => (Fault::DiskStuck, "stuck", changed_at + self.policy.aftermath),
                false => (Fault::DiskFull, "full", since),
            };
            let evidence =
                format!("its disk is {trouble}; the job has {state_bytes} bytes, and others room for {room_bytes}");
            Some(Stall::of(self.assignment.member(*worker).filter(|_| now >= due)?, fault, evidence))
        })
    }
}
