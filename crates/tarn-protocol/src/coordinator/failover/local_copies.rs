//! Rule 9: a rollback puts each primary where its checkpoint is already on a disk, as far as that leaves them evenly spread.
//!
//! Safety does not depend on it: a worker that turns out to have no sound copy downloads one.

use crate::coordinator::Coordinator;
use crate::coordinator::placement::task_load::TaskLoads;
use crate::{Assignment, JobPhase, Member, Record, TaskId, Tick, Topology, WorkerId};
use std::collections::BTreeMap;

/// For each task, the workers that have its state as of the last checkpoint, and whether each had it as the primary.
/// If none has, they are those with another snapshot of the task, which may share most of its files.
pub(crate) struct Holders(Vec<Vec<(WorkerId, bool)>>);

impl Coordinator {
    /// What these workers last said of their disks.
    pub(crate) fn holders<'a>(&self, workers: impl IntoIterator<Item = &'a Member>) -> Holders {
        let Record { assignment, progress, .. } = &self.record;
        let (mut exact, mut holders): (BTreeMap<TaskId, Vec<_>>, BTreeMap<TaskId, Vec<_>>) = Default::default();
        // In the checkpoint of a job of another shape, the same numbers are other tasks.
        let (is_reshaping, mut heirs) = (progress.phase == JobPhase::Reshaping, BTreeMap::<_, Vec<_>>::new());
        for Member { id, .. } in workers.into_iter().filter(|_| progress.checkpoint != Tick::ZERO) {
            let report = self.contacts.get(*id).and_then(|contact| contact.report.as_ref());
            for copies in report.iter().flat_map(|it| &it.local).filter(|it| it.instance == assignment.instance) {
                for (task, was_primary) in &copies.tasks {
                    match copies.cut == progress.checkpoint {
                        true => exact.entry(*task).or_default().push((*id, *was_primary)),
                        false if is_reshaping && copies.cut.epoch >= assignment.reshaped => {
                            heirs.entry(*task).or_default().push((*id, false))
                        }
                        false => holders.entry(*task).or_default().push((*id, false)),
                    }
                }
            }
        }
        holders.extend(exact);
        let number =
            |task: TaskId| if is_reshaping { *self.lifecycle.forebears.get(task.index())? } else { Some(task) };
        let holders_of = |task| {
            number(task).and_then(|number| holders.get(&number)).or(heirs.get(&task)).cloned().unwrap_or_default()
        };
        Holders(self.topology.tasks().map(holders_of).collect())
    }
}

impl Holders {
    pub fn of(&self, task: TaskId) -> &[(WorkerId, bool)] {
        &self.0[task.index()]
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }

    /// Whether some tasks have a copy and others none.
    pub fn are_partial(&self) -> bool {
        !self.is_empty() && self.0.iter().any(Vec::is_empty)
    }

    /// Chooses among `runners` the primaries that `next` appoints. It is the rollback that follows `old`, or restores some
    /// of that one's tasks again.
    ///
    /// Primaries' own copies come first, as far as they are evenly spread. Any other copy is better than a download, up to
    /// twice a fair share, which is what a worker's primaries and standbys come to. A task that has no copy stays where an
    /// unfinished rollback may have been downloading it, or else goes where there is most room. A worker whose disk
    /// could not hold it beside its other primaries is the last choice.
    pub fn place(
        &self,
        old: &Record,
        next: &mut Assignment,
        topology: &Topology,
        loads: &TaskLoads,
        runners: &[Member],
    ) {
        let (mut deal, mut tasks) = (Deal::new(topology, loads, runners.len()), Vec::new());
        let index_of = |worker: WorkerId| runners.binary_search_by_key(&worker, |runner| runner.id).ok();
        for (task, placement) in next.placements() {
            match placement.incarnation == next.epoch {
                true => tasks.push(task),
                false => index_of(placement.primary).into_iter().for_each(|home| deal.give(task, home)),
            }
        }
        let mut rest = Vec::new();
        for &task in &tasks {
            let owners = self.of(task).iter().filter(|(_, was_primary)| *was_primary).filter_map(|it| index_of(it.0));
            let fair = owners.filter(|owner| deal.share_with(task, *owner) == Share::Fair);
            match fair.min_by_key(|owner| deal.crowding(task, *owner)) {
                Some(home) => deal.give(task, home),
                None => rest.push(task),
            }
        }
        rest.sort_by_key(|task| self.of(*task).is_empty());
        for task in rest {
            let former = old.assignment.tasks.get(task.index()).and_then(|it| old.assignment.member(it.primary));
            let downloader = former.filter(|_| !old.has_cut()).map(|member| &member.name);
            let cost = |index: &usize| {
                let (Member { id, name, .. }, share) = (&runners[*index], deal.share_with(task, *index));
                let has_copy = self.of(task).iter().any(|(holder, _)| holder == id);
                let distance = (!has_copy, !has_copy && downloader != Some(name));
                let held_bytes = deal.held_bytes[*index] + deal.footprint_bytes(task);
                let overflows = !has_copy && loads.disks.get(id).is_some_and(|disk| held_bytes > disk.room_bytes());
                (overflows, share == Share::Excessive, distance, share, deal.crowding(task, *index))
            };
            deal.give(task, (0..runners.len()).min_by_key(cost).expect("a rollback has a worker"));
        }
        for task in tasks {
            next.tasks[task.index()].primary = runners[deal.homes[task.index()].expect("it has been dealt")].id;
        }
    }
}

/// The primaries that have been dealt so far. Workers go by their places among the runners.
struct Deal<'a> {
    topology: &'a Topology,
    loads: &'a TaskLoads,
    /// The footprints of each worker's primaries.
    held_bytes: Vec<u64>,
    homes: Vec<Option<usize>>,
    totals: Vec<usize>,
    /// For each vertex, how many of its tasks each worker has.
    siblings: Vec<Vec<usize>>,
}

/// How a worker's primaries compare with an even spread, of the whole job or of one vertex.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Share {
    Fair,
    /// Up to twice as many.
    Large,
    Excessive,
}

impl<'a> Deal<'a> {
    fn new(topology: &'a Topology, loads: &'a TaskLoads, workers: usize) -> Deal<'a> {
        let (homes, totals) = (vec![None; topology.task_count()], vec![0; workers]);
        Deal {
            topology,
            loads,
            held_bytes: vec![0; workers],
            homes,
            siblings: vec![totals.clone(); topology.vertices().len()],
            totals,
        }
    }

    fn footprint_bytes(&self, task: TaskId) -> u64 {
        self.loads.footprints_bytes.get(task.index()).copied().unwrap_or(0)
    }

    fn give(&mut self, task: TaskId, worker: usize) {
        self.held_bytes[worker] += self.footprint_bytes(task);
        self.homes[task.index()] = Some(worker);
        self.totals[worker] += 1;
        self.siblings[self.topology.locate(task).0.0][worker] += 1;
    }

    /// The share that a worker would have if it were given `task` too.
    fn share_with(&self, task: TaskId, worker: usize) -> Share {
        let share = |held: usize, all: usize| match all.div_ceil(self.totals.len()) {
            fair if held < fair => Share::Fair,
            fair if held < 2 * fair => Share::Large,
            _ => Share::Excessive,
        };
        let vertex = self.topology.locate(task).0.0;
        let of_vertex = share(self.siblings[vertex][worker], self.topology.vertices()[vertex].parallelism as usize);
        of_vertex.max(share(self.totals[worker], self.homes.len()))
    }

    /// Ranks workers that are otherwise equal. The lowest is the best.
    fn crowding(&self, task: TaskId, worker: usize) -> (usize, bool, usize) {
        let partners_home = self.topology.partner(task).and_then(|partner| self.homes[partner.index()]);
        (self.siblings[self.topology.locate(task).0.0][worker], partners_home != Some(worker), self.totals[worker])
    }
}
