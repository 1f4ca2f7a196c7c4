//! The two answers to a failure: a takeover (rule 7), or else a rollback (rule 9).

use crate::coordinator::lifecycle::stopping::course_after_rollback;
use crate::coordinator::placement::load::Load;
use crate::coordinator::placement::pairs;
use crate::coordinator::placement::task_load::TaskLoads;
use crate::{
    Assignment, Epoch, JobPhase, Member, Placement, Progress, Record, StandbySlot, TaskId, Tick, Topology, WorkerId,
};

/// Whether every task would still have a primary or a promotable standby.
pub(crate) fn survives(record: &Record, failed: &[WorkerId]) -> bool {
    record.assignment.tasks.iter().all(|task| copies(record, task).any(|worker| !failed.contains(&worker)))
}

/// The workers of a task's primary and its promotable standbys.
pub(crate) fn copies(record: &Record, task: &Placement) -> impl Iterator<Item = WorkerId> {
    task.promotable(record.progress.cut).map(|seat| seat.worker).chain([task.primary])
}

/// The tasks that have one of their [`copies`] on these workers.
pub(crate) fn tasks_relying_on<'a>(record: &'a Record, workers: &[WorkerId]) -> impl Iterator<Item = &'a Placement> {
    record.assignment.tasks.iter().filter(move |task| copies(record, task).any(|worker| workers.contains(&worker)))
}

/// Drops the `failed` workers, which the job [`survives`], and promotes standbys in place of their primaries. A standby that is
/// thin, or on a worker that is `lacking_files`, is the last choice.
pub(crate) fn take_over(
    next: &mut Assignment,
    topology: &Topology,
    loads: &TaskLoads,
    failed: &[WorkerId],
    lacking_files: &[WorkerId],
    cut: Tick,
) {
    next.members.retain(|member| !failed.contains(&member.id));
    for placement in &mut next.tasks {
        placement.standbys.retain(|seat| !failed.contains(&seat.worker));
        // Plans were made for other members.
        placement.moving = None;
    }
    let (mut load, mut promoted) = (Load::of(next, topology, loads), false);
    for (task, placement) in
        (0..).map(TaskId).zip(&mut next.tasks).filter(|(_, placement)| failed.contains(&placement.primary))
    {
        let cost = |seat: &&StandbySlot| {
            (seat.is_thin, lacking_files.contains(&seat.worker), load.cost_of_primary(task, load.index(seat.worker)))
        };
        let chosen =
            load.index(placement.promotable(cut).min_by_key(cost).expect("the job survives this failure").worker);
        load.add_primary(task, chosen);
        promote(placement, load.worker(chosen), next.epoch, cut);
        promoted = true;
    }
    next.takeovers += u64::from(promoted);
}

/// Only the standbys that are known to hold the cut stay. The others were copying from a primary that is now gone.
pub(crate) fn promote(placement: &mut Placement, worker: WorkerId, epoch: Epoch, cut: Tick) {
    placement.standbys.retain(|seat| seat.worker != worker && seat.is_promotable(cut));
    appoint(placement, worker, epoch);
}

/// The primary has taken no step since `cut`, so it stays on as a standby.
pub(crate) fn trade(placement: &mut Placement, worker: WorkerId, epoch: Epoch, cut: Tick) {
    let former = StandbySlot::by_trade(placement.primary, cut.epoch);
    promote(placement, worker, epoch, cut);
    placement.standbys.push(former);
}

fn appoint(placement: &mut Placement, worker: WorkerId, epoch: Epoch) {
    const PREDECESSORS_MAX: usize = 8;
    if placement.predecessors.len() == PREDECESSORS_MAX {
        placement.predecessors.remove(0);
    }
    placement.predecessors.push(placement.incarnation);
    (placement.primary, placement.incarnation, placement.moving) = (worker, epoch, None);
}

/// Drops the predecessors under which no tick became final. No target of this history needs their seals. But if the control
/// store has been restored, the target may be of a lost history that used the same epochs.
pub(crate) fn forget_predecessors(next: &mut Assignment, none_final_from: Option<Epoch>) {
    let Some(first) = none_final_from else { return };
    next.tasks.iter_mut().for_each(|placement| placement.predecessors.retain(|incarnation| *incarnation < first));
}

/// Drops the `failed` workers from a restore, and gives their tasks new incarnations, which have yet to be placed.
pub(crate) fn restore_again(next: &mut Assignment, failed: &[WorkerId]) {
    next.members.retain(|member| !failed.contains(&member.id));
    for placement in next.tasks.iter_mut().filter(|placement| failed.contains(&placement.primary)) {
        appoint(placement, placement.primary, next.epoch);
    }
}

/// Gives every task a new incarnation among `members`, and voids every standby and cut.
pub(crate) fn roll_back(next: &mut Assignment, progress: &mut Progress, topology: &Topology, members: Vec<Member>) {
    let is_first = next.tasks.is_empty();
    let mut by_name: Vec<&Member> = members.iter().collect();
    by_name.sort_by_key(|member| (member.name.len(), &member.name));
    // Tasks are numbered vertex by vertex, so dealing them out in turn spreads each vertex evenly.
    next.tasks.resize_with(topology.task_count(), Placement::default);
    for (placement, member) in next.tasks.iter_mut().zip(by_name.iter().cycle()) {
        placement.standbys.clear();
        appoint(placement, member.id, next.epoch);
    }
    (next.members, next.rollback) = (members, next.epoch);
    pairs::arrange(next, topology, &mut Load::of(next, topology, &TaskLoads::default()));
    // To go on from a stopping point undoes nothing.
    next.is_resumed = progress.phase == JobPhase::Stopped || is_first;
    next.rollbacks += u64::from(progress.started && !next.is_resumed);
    let goes_on = progress.halt.is_none() && progress.phase.has_own_state();
    let last_cut = progress.least_target.max(progress.cut);
    progress.least_target = if goes_on && last_cut > progress.checkpoint { last_cut } else { Tick::ZERO };
    (progress.phase, progress.cancelled) = (course_after_rollback(progress), false);
    progress.none_final_from = Some(next.epoch);
    (progress.cut, progress.uploading, progress.target, progress.halt) = (progress.checkpoint, Tick::ZERO, None, None);
}
