//! Keeps each task's copies in as many zones as there are, so that the loss of a zone is one failure.
//!
//! Unlike the rule for hosts, this one gives way: a standby in its primary's zone is better than none. So a job of two
//! zones protects itself again within the zone that is left, and its standbys move out when the other returns.

use super::balance::move_standby;
use super::load::Load;
use crate::{Assignment, Member, Placement, TaskId, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// Each member's zone, by its place in the assignment.
pub(super) struct Zones {
    numbers: Vec<usize>,
    count: usize,
}

impl Zones {
    pub fn of(members: &[Member]) -> Zones {
        let mut known = BTreeMap::new();
        let labels = members.iter().map(|member| member.zone.as_ref().ok_or(&member.host));
        let numbers = labels.enumerate().map(|(index, label)| *known.entry(label).or_insert(index)).collect();
        Zones { numbers, count: known.len() }
    }
}

impl Load<'_> {
    pub(super) fn zone(&self, index: usize) -> usize {
        self.zones.numbers[index]
    }

    /// The zones of a task's copies, but for the copy on `leaving`.
    pub(super) fn zones_of(&self, placement: &Placement, leaving: Option<WorkerId>) -> BTreeSet<usize> {
        let staying = placement.workers().filter(|worker| Some(*worker) != leaving);
        staying.map(|worker| self.zone(self.index(worker))).collect()
    }

    /// Whether the task would be in no fewer zones if its copy moved from one member to another.
    pub fn keeps_zones(&self, placement: &Placement, from: usize, to: usize) -> bool {
        let others = || placement.workers().map(|worker| self.index(worker)).filter(|index| *index != from);
        let has_other_copy = |index| others().any(|other| self.zone(other) == self.zone(index));
        !has_other_copy(to) || has_other_copy(from)
    }

    /// Whether a new copy on the member at `index` would share a zone with another, though some zone has none.
    pub fn passes_over_zone(&self, placement: &Placement, index: usize) -> bool {
        let zones = self.zones_of(placement, None);
        zones.contains(&self.zone(index)) && zones.len() < self.zones.count
    }
}

/// Plans to move standbys that share a zone with another copy to zones that have none. Returns whether it planned any.
pub(super) fn plan(next: &mut Assignment, load: &mut Load) -> bool {
    // A zone's hosts return one after another, so the first is given only its share at a time.
    let mut allowances = vec![load.standbys.iter().sum::<usize>().div_ceil(load.len().max(1)); load.len()];
    let mut planned = false;
    for task in (0..next.tasks.len() as u32).map(TaskId) {
        let placement = &next.tasks[task.index()];
        let zones = load.zones_of(placement, None);
        if zones.len() >= load.zones.count.min(placement.workers().count()) {
            continue;
        }
        let mut latest_first = placement.standbys.iter().rev().map(|seat| seat.worker);
        let from = latest_first.find(|worker| load.zones_of(placement, Some(*worker)) == zones);
        let from = from.expect("two copies share a zone, and one of those is a standby");
        let Some(to) = load.best_for_copy(task, placement, Some(from), placement.standbys.len()) else { continue };
        let index = load.index(to);
        if !zones.contains(&load.zone(index)) && allowances[index] > 0 {
            move_standby(next, load, task, from, to);
            (allowances[index], planned) = (allowances[index] - 1, true);
        }
    }
    planned
}
