//! How roles are spread over the members, for choosing where the next one goes.

use super::groups;
use super::task_load::TaskLoads;
use super::zones::Zones;
use crate::message::Disk;
use crate::{Assignment, Placement, TaskId, Topology, VertexId, WorkerId};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A worker is heavy if it uses more than this share of its core, and this many times the average.
const HEAVY_WORK: f32 = 0.6;
const HEAVY_RATIO: f32 = 1.25;
const SHORT_OF_HEAVY: f32 = 0.9;
/// No host's failure should leave a worker with more than this share of its core to do, since it must also catch up.
pub(crate) const TAKEOVER_WORK_MAX: f32 = 0.85;
/// A standby is moved only to where it would stay this far below that, so that noise does not move it back.
const TAKEOVER_WORK_SLACK: f32 = 0.05;
/// A task this large takes a while to copy, and keeps away from workers that hold this much more than the average.
const LARGE_BYTES: u64 = 64 << 20;
const LADEN_PERCENT: u64 = 125;
/// A thin standby takes at most about this fraction of the disk that a whole one does.
const THIN_DIVISOR: u64 = 8;

/// Counts of roles, and measured work, by each member's place in the assignment.
pub(crate) struct Load<'a> {
    topology: &'a Topology,
    loads: &'a TaskLoads,
    /// In cores. It is zero until the tasks have been measured.
    pub work: Vec<f32>,
    pub heavy: f32,
    workers: Vec<WorkerId>,
    /// Members on one host have the same number here.
    hosts: Vec<usize>,
    pub(super) zones: Zones,
    groups: Option<Vec<usize>>,
    is_leaving: Vec<bool>,
    pub primaries: Vec<usize>,
    pub standbys: Vec<usize>,
    /// The size of all its copies' rows, and the size above which that is well over its share.
    pub held_bytes: Vec<u64>,
    laden_bytes: u64,
    /// For each task, the member that runs it, and those that have its standbys.
    homes: Vec<Option<usize>>,
    seats: Vec<Vec<usize>>,
    /// How many standbys the second member holds for the first.
    pairs: BTreeMap<(usize, usize), usize>,
    /// What a member holds standbys for, by the host of their primaries and then the member.
    covers: BTreeMap<(usize, usize), Cover>,
    /// For each vertex, how many copies of its tasks each member holds. Their sizes are unknown when a job
    /// starts, but will be alike.
    copies: BTreeMap<VertexId, Vec<usize>>,
}

/// The tasks that one member may have to take over if one host fails.
#[derive(Clone, Copy, Default)]
struct Cover {
    tasks: usize,
    work: f32,
}

impl Load<'_> {
    pub fn of<'a>(assignment: &Assignment, topology: &'a Topology, loads: &'a TaskLoads) -> Load<'a> {
        let members = &assignment.members;
        let mut numbers = BTreeMap::new();
        let mut load = Load {
            topology,
            loads,
            work: vec![0.0; members.len()],
            heavy: HEAVY_WORK,
            workers: members.iter().map(|member| member.id).collect(),
            hosts: members.iter().enumerate().map(|(i, member)| *numbers.entry(&member.host).or_insert(i)).collect(),
            zones: Zones::of(members),
            groups: groups::of(members),
            is_leaving: members.iter().map(|member| assignment.leaving.contains(&member.id)).collect(),
            primaries: vec![0; members.len()],
            standbys: vec![0; members.len()],
            held_bytes: vec![0; members.len()],
            laden_bytes: 0,
            homes: vec![None; assignment.tasks.len()],
            seats: vec![Vec::new(); assignment.tasks.len()],
            pairs: BTreeMap::new(),
            covers: BTreeMap::new(),
            copies: BTreeMap::new(),
        };
        for (task, placement) in assignment.placements() {
            // A primary that has just failed is no longer a member.
            if let Ok(primary) = load.workers.binary_search(&placement.primary) {
                load.add_primary(task, primary);
                load.add_copy(task, primary);
                placement.standbys.iter().for_each(|seat| load.add_standby(task, placement.primary, seat.worker));
            }
        }
        load.discount_thin(assignment);
        load.heavy = HEAVY_WORK.max(HEAVY_RATIO * load.work.iter().sum::<f32>() / load.len() as f32);
        load.laden_bytes = load.held_bytes.iter().sum::<u64>() / load.len().max(1) as u64 / 100 * LADEN_PERCENT;
        load
    }

    /// Any thin standby may be promoted, so the largest on each member counts as a whole one.
    fn discount_thin(&mut self, assignment: &Assignment) {
        let mut largest_bytes = vec![0; self.len()];
        for (task, placement) in assignment.placements().filter(|(_, it)| assignment.member(it.primary).is_some()) {
            for seat in placement.standbys.iter().filter(|seat| seat.is_thin) {
                let (index, size_bytes) = (self.index(seat.worker), self.footprint_bytes(task));
                let smaller_bytes = size_bytes.min(largest_bytes[index]);
                self.held_bytes[index] -= smaller_bytes - smaller_bytes / THIN_DIVISOR;
                largest_bytes[index] = size_bytes.max(largest_bytes[index]);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.workers.len()
    }

    pub fn worker(&self, index: usize) -> WorkerId {
        self.workers[index]
    }

    pub fn index(&self, worker: WorkerId) -> usize {
        self.workers.binary_search(&worker).expect("only members hold roles")
    }

    pub fn weight(&self, task: TaskId) -> f32 {
        self.loads.weight(task)
    }

    pub fn footprint_bytes(&self, task: TaskId) -> u64 {
        self.loads.footprints_bytes.get(task.index()).copied().unwrap_or(0)
    }

    pub fn disk(&self, index: usize) -> Option<Disk> {
        self.loads.disks.get(&self.workers[index]).copied()
    }

    /// Whether the member at `index` could hold a copy of `task` as well.
    pub fn has_disk_for(&self, task: TaskId, index: usize) -> bool {
        self.disk(index).is_none_or(|disk| disk.has_room_for(self.held_bytes[index] + self.footprint_bytes(task)))
    }

    /// Whether a large task would do better elsewhere, since the member at `index` holds more than its share already.
    fn is_laden_for(&self, task: TaskId, index: usize) -> bool {
        self.is_large(task) && self.held_bytes[index] > self.laden_bytes
    }

    pub fn is_large(&self, task: TaskId) -> bool {
        self.loads.sizes_bytes.get(task.index()) >= Some(&LARGE_BYTES)
    }

    /// Whether moving a copy of `task` would leave its vertex no less evenly spread.
    pub fn keeps_spread(&self, task: TaskId, from: usize, to: usize) -> bool {
        self.siblings(task, to) < self.siblings(task, from)
    }

    /// Whether primaries may be moved to the member at `index` for the sake of balance.
    pub fn is_trusted(&self, index: usize) -> bool {
        !self.loads.on_probation.contains(&self.workers[index])
    }

    /// Whether the member at `index` could run `task` as well and still keep up.
    pub fn could_promote(&self, task: TaskId, index: usize) -> bool {
        self.work[index] + self.weight(task) < 1.0
    }

    /// The work of the member at `index` if the task's host failed, and it took over this task and all others that it could.
    pub fn work_after_takeover(&self, task: TaskId, placement: &Placement, index: usize) -> f32 {
        let cover = self.covers.get(&(self.hosts[self.index(placement.primary)], index));
        let added = if self.seats[task.index()].contains(&index) { 0.0 } else { self.weight(task) };
        self.work[index] + cover.map_or(0.0, |cover| cover.work) + added
    }

    /// Whether the task's standby could overload the member at `index`.
    pub fn overloads(&self, task: TaskId, placement: &Placement, index: usize) -> bool {
        self.work_after_takeover(task, placement, index) > TAKEOVER_WORK_MAX
    }

    /// Whether it would be well clear of that.
    pub fn fits_easily(&self, task: TaskId, placement: &Placement, index: usize) -> bool {
        self.work_after_takeover(task, placement, index) <= TAKEOVER_WORK_MAX - TAKEOVER_WORK_SLACK
    }

    /// Whether moving the task's standby would leave standing what was done for the sake of measured work and sizes.
    ///
    /// Each move of `coordinator/placement/hot_tasks.rs` lowers the sum of all overloads. A move for any other reason may add no more to that sum
    /// than it takes off, so the two cannot undo each other for ever. Nor may it spread large copies less evenly,
    /// or leave the task in fewer zones.
    pub fn is_no_worse(&self, task: TaskId, placement: &Placement, from: usize, to: usize) -> bool {
        if self.is_large(task) && !self.keeps_spread(task, from, to) || !self.keeps_zones(placement, from, to) {
            return false;
        }
        let own_part_above =
            |limit: f32, index| (self.work_after_takeover(task, placement, index) - limit).min(self.weight(task));
        self.fits_easily(task, placement, to)
            || self.overloads(task, placement, from)
                && own_part_above(TAKEOVER_WORK_MAX - TAKEOVER_WORK_SLACK, to)
                    <= own_part_above(TAKEOVER_WORK_MAX, from)
                && (self.could_promote(task, to) || !self.could_promote(task, from))
    }

    /// Whether the member at `index` would stay clear of being heavy with this much more work.
    pub fn has_room(&self, index: usize, work: f32) -> bool {
        self.work[index] + work <= self.heavy * SHORT_OF_HEAVY
    }

    /// Ranks the members that a task could go to when its own is lost or leaves. The lowest is the best.
    pub fn cost_of_primary(&self, task: TaskId, index: usize) -> impl Ord + use<> {
        let runs_partner = self.topology.partner(task).is_some_and(|it| self.homes[it.index()] == Some(index));
        let is_overloaded = self.work[index] + self.weight(task) > TAKEOVER_WORK_MAX;
        (
            !self.could_promote(task, index),
            is_overloaded,
            !runs_partner,
            self.is_laden_for(task, index),
            self.primaries[index],
        )
    }

    /// The task's partner, if one member runs both.
    pub fn partner_beside(&self, task: TaskId) -> Option<TaskId> {
        self.topology.partner(task).filter(|partner| self.homes[partner.index()] == self.homes[task.index()])
    }

    pub fn add_primary(&mut self, task: TaskId, index: usize) {
        self.homes[task.index()] = Some(index);
        self.primaries[index] += 1;
        self.work[index] += self.weight(task);
    }

    pub fn move_primary(&mut self, task: TaskId, from: usize, to: usize) {
        self.primaries[from] -= 1;
        self.work[from] -= self.weight(task);
        if !self.seats[task.index()].contains(&to) {
            self.held_bytes[to] += self.footprint_bytes(task);
        }
        self.add_primary(task, to);
    }

    pub fn add_standby(&mut self, task: TaskId, primary: WorkerId, standby: WorkerId) {
        let pair = (self.index(primary), self.index(standby));
        self.standbys[pair.1] += 1;
        self.seats[task.index()].push(pair.1);
        *self.pairs.entry(pair).or_default() += 1;
        self.add_copy(task, pair.1);
        let weight = self.weight(task);
        let cover = self.covers.entry((self.hosts[pair.0], pair.1)).or_default();
        (cover.tasks, cover.work) = (cover.tasks + 1, cover.work + weight);
    }

    /// Notes that a standby is to be replaced. Its copy takes room until then, so it still counts among its siblings.
    pub fn remove_standby(&mut self, task: TaskId, primary: WorkerId, index: usize) {
        self.standbys[index] -= 1;
        let (host, weight) = (self.hosts[self.index(primary)], self.weight(task));
        let cover = self.covers.entry((host, index)).or_default();
        (cover.tasks, cover.work) = (cover.tasks.saturating_sub(1), cover.work - weight);
    }

    fn add_copy(&mut self, task: TaskId, index: usize) {
        self.held_bytes[index] += self.footprint_bytes(task);
        self.copies.entry(self.topology.locate(task).0).or_insert_with(|| vec![0; self.workers.len()])[index] += 1;
    }

    /// How many copies the member at `index` holds of the tasks of this one's vertex.
    pub fn siblings(&self, task: TaskId, index: usize) -> usize {
        self.copies.get(&self.topology.locate(task).0).map_or(0, |copies| copies[index])
    }

    /// Whether the member at `index` is on a host that has no copy of the task.
    pub fn is_apart_from(&self, placement: &Placement, index: usize) -> bool {
        placement.workers().all(|worker| self.hosts[self.index(worker)] != self.hosts[index])
    }

    /// Whether it could be given a new copy.
    pub fn is_free_for(&self, task: TaskId, placement: &Placement, index: usize) -> bool {
        self.is_apart_from(placement, index) && self.has_disk_for(task, index)
    }

    /// Whether the task's primary could move to the member at `index`.
    pub fn can_take(&self, task: TaskId, placement: &Placement, index: usize) -> bool {
        placement.seat(self.workers[index]).is_some()
            || self.is_free_for(task, placement, index)
                && self.keeps_zones(placement, self.index(placement.primary), index)
    }

    /// The best place for one more of the task's `tolerate` standbys.
    pub fn best_for_standby(&self, task: TaskId, placement: &Placement, tolerate: usize) -> Option<WorkerId> {
        self.best_for_copy(task, placement, placement.leaving(), tolerate)
    }

    /// The best place for a new copy, which replaces that on `leaving` if one is given. It is one with the disk for it, in a
    /// zone that has no other, and that no host's failure overloads.
    /// Partners share their standbys' workers, so that a takeover does not part them. Then the primary's group of hosts is
    /// preferred, as long as that leaves no worker with more than its share. Otherwise one worker's standbys are
    /// scattered, so that when it fails the replay, the extra load and the rebuilding are shared by many. But first each
    /// vertex is spread evenly: one of them may have nearly all the state, and a worker with twice its share of that
    /// would outgrow its memory.
    pub fn best_for_copy(
        &self,
        task: TaskId,
        placement: &Placement,
        leaving: Option<WorkerId>,
        tolerate: usize,
    ) -> Option<WorkerId> {
        let (partner, is_near) = (self.partner_beside(task), self.room_in_group(task, placement, tolerate));
        // A host cannot hold its own standbys, so one that has many still to place is given others' first.
        let mut unseated = vec![0; self.len()];
        let of_vertex = self.topology.tasks_of(self.topology.locate(task).0);
        let homes =
            of_vertex.filter(|it| self.seats[it.index()].len() < tolerate).filter_map(|it| self.homes[it.index()]);
        homes.for_each(|home| unseated[self.hosts[home]] += 1);
        self.choose_seat(task, placement, leaving, |index| {
            let joins_partner = partner.is_some_and(|partner| self.seats[partner.index()].contains(&index));
            let siblings = [task].into_iter().chain(partner).map(|task| self.siblings(task, index));
            (!joins_partner).then(|| {
                (
                    !is_near(index),
                    siblings.sum::<usize>(),
                    is_near(index).then_some(Reverse(unseated[self.hosts[index]])),
                )
            })
        })
    }

    /// The same for the standby on `from`, by counts of standbys and then by group.
    pub fn emptiest_for_standby(&self, task: TaskId, placement: &Placement, from: WorkerId) -> Option<WorkerId> {
        let fewest = self.standbys.iter().copied().min().unwrap_or(0);
        let primary = self.index(placement.primary);
        self.choose_seat(task, placement, Some(from), |index| {
            !(self.share_group(primary, index) && self.standbys[index] == fewest)
        })
    }

    /// The same, where the task's standby would [fit easily](Load::fits_easily).
    pub fn easy_for_standby(&self, task: TaskId, placement: &Placement, from: WorkerId) -> Option<WorkerId> {
        let primary = self.index(placement.primary);
        let cost = |i| (!self.fits_easily(task, placement, i), !self.share_group(primary, i), self.siblings(task, i));
        let is_better = |to| self.fits_easily(task, placement, to) && self.keeps_zones(placement, self.index(from), to);
        self.choose_seat(task, placement, Some(from), cost).filter(|worker| is_better(self.index(*worker)))
    }

    fn share_group(&self, one: usize, other: usize) -> bool {
        self.groups.as_ref().is_some_and(|groups| groups[one] == groups[other])
    }

    /// Tells whether a member is in the primary's group, and has less than its share of all standbys, of this vertex's
    /// copies, and of the standbys for the primary's host.
    fn room_in_group(&self, task: TaskId, placement: &Placement, tolerate: usize) -> impl Fn(usize) -> bool {
        let primary = self.index(placement.primary);
        let on_host = || (0..self.len()).filter(|index| self.hosts[*index] == self.hosts[primary]);
        let host_tasks: usize = on_host().map(|index| self.primaries[index]).sum();
        let host_share = (host_tasks * tolerate).div_ceil((self.len() - on_host().count()).max(1));
        let parallelism = self.topology.vertices()[self.topology.locate(task).0.0].parallelism as usize;
        let vertex_share = (parallelism * (tolerate + 1)).div_ceil(self.len());
        let share = (self.homes.len() * tolerate).div_ceil(self.len());
        let seats = 1 + usize::from(self.partner_beside(task).is_some());
        move |index| {
            self.share_group(primary, index)
                && self.standbys[index] + seats <= share
                && self.siblings(task, index) < vertex_share
                && self.covers.get(&(self.hosts[primary], index)).is_none_or(|cover| cover.tasks < host_share)
        }
    }

    fn choose_seat<C: Ord>(
        &self,
        task: TaskId,
        placement: &Placement,
        leaving: Option<WorkerId>,
        cost: impl Fn(usize) -> C,
    ) -> Option<WorkerId> {
        let primary = self.index(placement.primary);
        let taken: Vec<usize> = placement.workers().map(|worker| self.hosts[self.index(worker)]).collect();
        let mut shared = vec![0; self.len()];
        self.pairs.range((primary, 0)..(primary + 1, 0)).for_each(|((_, standby), count)| shared[*standby] = *count);
        let free =
            (1..self.len()).map(|step| (primary + step) % self.len()).filter(|i| !taken.contains(&self.hosts[*i]));
        let free = free.filter(|i| self.has_disk_for(task, *i));
        let strain = |i| (!self.could_promote(task, i), self.overloads(task, placement, i), self.is_laden_for(task, i));
        let crowding = |i: usize| (self.standbys[i] + 2 * shared[i], shared[i]);
        let zones = self.zones_of(placement, leaving);
        free.min_by_key(|i| (self.is_leaving[*i], zones.contains(&self.zone(*i)), strain(*i), cost(*i), crowding(*i)))
            .map(|i| self.workers[i])
    }
}
