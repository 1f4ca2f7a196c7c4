//! How roles are spread over the members, for choosing where the next one goes.

use super::effort::Efforts;
use crate::{Assignment, Placement, TaskId, Topology, VertexId, WorkerId};
use std::collections::BTreeMap;

/// A worker is heavy if it uses more than this share of its core, and this many times the average.
const HEAVY_WORK: f32 = 0.6;
const HEAVY_RATIO: f32 = 1.25;
const SHORT_OF_HEAVY: f32 = 0.9;

/// Counts of roles, and measured work, by each member's place in the assignment.
pub(super) struct Load<'a> {
    topology: &'a Topology,
    efforts: &'a Efforts,
    /// In cores. It is zero until the tasks have been measured.
    pub work: Vec<f32>,
    pub heavy: f32,
    workers: Vec<WorkerId>,
    /// Members on one host have the same number here.
    hosts: Vec<usize>,
    is_leaving: Vec<bool>,
    pub primaries: Vec<usize>,
    pub standbys: Vec<usize>,
    /// For each task, the member that runs it, and those that have its standbys.
    homes: Vec<Option<usize>>,
    seats: Vec<Vec<usize>>,
    /// How many standbys the second member holds for the first.
    pairs: BTreeMap<(usize, usize), usize>,
    /// For each vertex, how many copies of its tasks each member holds. Sizes of state are not reported, but those
    /// of one vertex's tasks are alike.
    copies: BTreeMap<VertexId, Vec<usize>>,
}

impl Load<'_> {
    pub fn of<'a>(assignment: &Assignment, topology: &'a Topology, efforts: &'a Efforts) -> Load<'a> {
        let members = &assignment.members;
        let mut numbers = BTreeMap::new();
        let mut load = Load {
            topology,
            efforts,
            work: vec![0.0; members.len()],
            heavy: HEAVY_WORK,
            workers: members.iter().map(|member| member.id).collect(),
            hosts: members.iter().enumerate().map(|(i, member)| *numbers.entry(&member.host).or_insert(i)).collect(),
            is_leaving: members.iter().map(|member| assignment.leaving.contains(&member.id)).collect(),
            primaries: vec![0; members.len()],
            standbys: vec![0; members.len()],
            homes: vec![None; assignment.tasks.len()],
            seats: vec![Vec::new(); assignment.tasks.len()],
            pairs: BTreeMap::new(),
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
        load.heavy = HEAVY_WORK.max(HEAVY_RATIO * load.work.iter().sum::<f32>() / load.len() as f32);
        load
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
        self.efforts.weight(task)
    }

    /// Whether primaries may be moved to the member at `index` for the sake of balance.
    pub fn is_trusted(&self, index: usize) -> bool {
        !self.efforts.on_probation.contains(&self.workers[index])
    }

    /// Whether the member at `index` could run `task` as well and still keep up.
    pub fn could_promote(&self, task: TaskId, index: usize) -> bool {
        self.work[index] + self.weight(task) < 1.0
    }

    /// Whether the member at `index` would stay clear of being heavy with this much more work.
    pub fn has_room(&self, index: usize, work: f32) -> bool {
        self.work[index] + work <= self.heavy * SHORT_OF_HEAVY
    }

    /// Ranks the members that a task could go to when its own is lost or leaves. The lowest is the best.
    pub fn cost_of_primary(&self, task: TaskId, index: usize) -> impl Ord + use<> {
        let runs_partner = self.topology.partner(task).is_some_and(|it| self.homes[it.index()] == Some(index));
        (!self.could_promote(task, index), !runs_partner, self.primaries[index])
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
        self.add_primary(task, to);
    }

    pub fn add_standby(&mut self, task: TaskId, primary: WorkerId, standby: WorkerId) {
        let pair = (self.index(primary), self.index(standby));
        self.standbys[pair.1] += 1;
        self.seats[task.index()].push(pair.1);
        *self.pairs.entry(pair).or_default() += 1;
        self.add_copy(task, pair.1);
    }

    fn add_copy(&mut self, task: TaskId, index: usize) {
        self.copies.entry(self.topology.locate(task).0).or_insert_with(|| vec![0; self.workers.len()])[index] += 1;
    }

    /// How many copies the member at `index` holds of the tasks of this one's vertex.
    pub fn siblings(&self, task: TaskId, index: usize) -> usize {
        self.copies.get(&self.topology.locate(task).0).map_or(0, |copies| copies[index])
    }

    /// Whether the member at `index` is on a host that has no copy of the task.
    pub fn is_free_for(&self, placement: &Placement, index: usize) -> bool {
        placement.workers().all(|worker| self.hosts[self.index(worker)] != self.hosts[index])
    }

    /// Whether the task's primary could move to the member at `index`.
    pub fn can_take(&self, placement: &Placement, index: usize) -> bool {
        placement.seat(self.workers[index]).is_some() || self.is_free_for(placement, index)
    }

    /// The best place for one more standby. One worker's standbys are scattered, so that when it fails the replay, the
    /// extra load and the rebuilding are shared by many. But first each vertex is spread evenly: one of them may have
    /// nearly all the state, and a worker with twice its share of that would outgrow its memory. Partners
    /// share their standbys' workers, so that a takeover does not part them.
    pub fn best_for_standby(&self, task: TaskId, placement: &Placement) -> Option<WorkerId> {
        let partner = self.partner_beside(task);
        self.choose_seat(task, placement, |index| match partner {
            Some(partner) if self.seats[partner.index()].contains(&index) => 0,
            Some(partner) => 1 + self.siblings(task, index) + self.siblings(partner, index),
            None => self.siblings(task, index),
        })
    }

    /// The same, by counts of standbys alone.
    pub fn emptiest_for_standby(&self, task: TaskId, placement: &Placement) -> Option<WorkerId> {
        self.choose_seat(task, placement, |_| 0)
    }

    fn choose_seat(&self, task: TaskId, placement: &Placement, cost: impl Fn(usize) -> usize) -> Option<WorkerId> {
        let primary = self.index(placement.primary);
        let taken: Vec<usize> = placement.workers().map(|worker| self.hosts[self.index(worker)]).collect();
        let mut shared = vec![0; self.len()];
        self.pairs.range((primary, 0)..(primary + 1, 0)).for_each(|((_, standby), count)| shared[*standby] = *count);
        let free =
            (1..self.len()).map(|step| (primary + step) % self.len()).filter(|i| !taken.contains(&self.hosts[*i]));
        let crowding = |i: usize| (self.standbys[i] + 2 * shared[i], shared[i]);
        free.min_by_key(|i| (self.is_leaving[*i], !self.could_promote(task, *i), cost(*i), crowding(*i)))
            .map(|i| self.workers[i])
    }
}
