//! Spreads roles evenly again after a worker has come or gone, without ever leaving a task unprotected.
//!
//! A move first gives the task one standby more than it needs. Once all are promotable, one copy is let go: the old
//! standby, or the primary, by a takeover that no failure caused. A primary that is to go where its standby already is
//! trades places with it instead, which copies nothing.

use super::load::Load;
use super::returning::Displaced;
use super::task_load::TaskLoads;
use super::{disks, hot_tasks, pairs, zones};
use crate::coordinator::failover::takeover::{promote, trade};
use crate::{Assignment, Move, Placement, StandbySlot, TaskId, Tick, Topology, VertexId, WorkerId};
use std::collections::BTreeSet;

/// Each standby is a copy of state to make, so only a difference of this many is worth mending.
pub(crate) const STANDBY_SLACK: usize = 3;

/// How the job has been of late.
#[derive(Clone, Copy)]
pub(crate) struct Occasion {
    /// A store is in trouble, so only the moves for disks and zones are made.
    pub is_in_unrest: bool,
    /// The assignment has stood for long enough for its work to be measured.
    pub is_steady: bool,
}

/// Plans the moves that would relieve disks or part copies by zone, or else take `displaced` tasks home, or else even out primaries and join partners,
/// or failing that standbys, and if the job is steady, its work.
/// Returns whether it planned any.
pub(crate) fn plan(
    next: &mut Assignment,
    topology: &Topology,
    loads: &TaskLoads,
    displaced: &Displaced,
    Occasion { is_in_unrest, is_steady }: Occasion,
) -> bool {
    let mut load = Load::of(next, topology, loads);
    let is_moving = !next.leaving.is_empty() || next.tasks.iter().any(|placement| placement.moving.is_some());
    if is_moving {
        return false;
    }
    if disks::plan(next, &mut load) || zones::plan(next, &mut load) {
        return true;
    }
    if is_in_unrest {
        return false;
    }
    if displaced.plan(next, &mut load) {
        return next.tasks.iter().any(Placement::is_trading) || is_steady && hot_tasks::plan(next, &mut load);
    }
    plan_primaries(next, topology, &mut load);
    pairs::plan_primaries(next, topology, &mut load)
        || spread_large_standbys(next, &mut load)
        || plan_standbys(next, &mut load, true)
        || plan_standbys(next, &mut load, false)
        || pairs::plan_standbys(next, topology, &mut load)
        || is_steady && hot_tasks::plan(next, &mut load)
}

/// Tasks of one vertex cost about the same and those of different vertices do not, so it evens out each vertex first,
/// and then the totals by moves that keep each vertex even.
fn plan_primaries(next: &mut Assignment, topology: &Topology, load: &mut Load) {
    let mut counts = vec![vec![0usize; load.len()]; topology.vertices().len()];
    for (task, placement) in next.placements() {
        counts[topology.locate(task).0.0][load.index(placement.primary)] += 1;
    }
    // Partners are parted only if other tasks cannot make the totals even.
    let mut vertices = Vec::from_iter(0..counts.len());
    vertices.sort_by_key(|vertex| topology.tasks_of(VertexId(*vertex)).any(|task| topology.partner(task).is_some()));
    for totals_too in [false, true] {
        for &vertex in &vertices {
            loop {
                let siblings = &counts[vertex];
                let rank = |index: &usize| (siblings[*index], load.primaries[*index]);
                let trusted = (0..load.len()).filter(|index| load.is_trusted(*index));
                let (Some(from), Some(to)) = ((0..load.len()).max_by_key(rank), trusted.min_by_key(rank)) else {
                    return;
                };
                let is_more_even = |to: &usize| {
                    let evens_totals =
                        siblings[from] > siblings[*to] && load.primaries[from] >= load.primaries[*to] + 2;
                    siblings[from] >= siblings[*to] + 2 || totals_too && evens_totals
                };
                if !is_more_even(&to) {
                    break;
                }
                // A primary can enter its standby's zone only by a trade with that standby.
                let tasks = || topology.tasks_of(VertexId(vertex));
                let own = tasks().map(|task| &next.tasks[task.index()]).filter(|it| it.primary == load.worker(from));
                let in_zones = own.flat_map(|it| &it.standbys).map(|seat| load.index(seat.worker));
                let in_zones = in_zones.filter(|to| next.members[*to].zone.is_some() && load.is_trusted(*to));
                let mut traders = Vec::from_iter(in_zones.filter(is_more_even));
                traders.sort_by_key(rank);
                let choose = |to| Some((choose_task(next, load, tasks(), from, to)?, to));
                let Some((task, to)) = [to].into_iter().chain(traders).find_map(choose) else { break };
                let partner = load.partner_beside(task);
                // The totals will be dealt again once a probation ends, and parted partners cannot always be joined.
                if totals_too && partner.is_some() && !(0..load.len()).all(|index| load.is_trusted(index)) {
                    break;
                }
                let is_as_uneven = |partner: &TaskId| {
                    let counts = &counts[topology.locate(*partner).0.0];
                    counts[from] >= counts[to] + 2
                };
                let follower = choose_task(next, load, partner.filter(is_as_uneven).into_iter(), from, to);
                for task in [task].into_iter().chain(follower) {
                    let counts = &mut counts[topology.locate(task).0.0];
                    send_primary(&mut next.tasks[task.index()], load.worker(to));
                    (counts[from], counts[to]) = (counts[from] - 1, counts[to] + 1);
                    load.move_primary(task, from, to);
                }
            }
        }
    }
}

/// Which of `tasks` should go from one member to another, if any can.
fn choose_task(
    next: &Assignment,
    load: &Load,
    tasks: impl Iterator<Item = TaskId>,
    from: usize,
    to: usize,
) -> Option<TaskId> {
    let can_move = |task: &TaskId| {
        let (placement, after) = (&next.tasks[task.index()], load.work[to] + load.weight(*task));
        // Counts must not undo what was done for the sake of measured work.
        (load.has_room(to, load.weight(*task)) || after < load.work[from])
            && placement.primary == load.worker(from)
            && placement.moving.is_none()
            && load.can_take(*task, placement, to)
    };
    // A trade is best. Other things being equal, the task that was displaced last goes back.
    let merit = |placement: &Placement| (placement.seat(load.worker(to)).is_some(), placement.incarnation);
    tasks.filter(can_move).max_by_key(|task| merit(&next.tasks[task.index()]))
}

/// Plans the cheaper of the two moves that take a primary to `worker`.
pub(crate) fn send_primary(placement: &mut Placement, worker: WorkerId) {
    let has_copy = placement.seat(worker).is_some();
    placement.moving = Some(if has_copy { Move::TradeWith(worker) } else { Move::PrimaryTo(worker) });
}

/// Counts of standbys may be even while some workers have twice their share of the state, as after a start on half of the
/// workers. No worker gives up or takes on more than one copy at a time.
fn spread_large_standbys(next: &mut Assignment, load: &mut Load) -> bool {
    let mut busy = BTreeSet::new();
    for task in Vec::from_iter(next.placements().map(|(task, _)| task).filter(|task| load.is_large(*task))) {
        let placement = &next.tasks[task.index()];
        let seats = placement.standbys.iter().map(|seat| load.index(seat.worker)).filter(|it| !busy.contains(it));
        let Some(from) = seats.max_by_key(|from| load.siblings(task, *from)) else { continue };
        let is_better = |to: &usize| {
            load.siblings(task, *to) + 2 <= load.siblings(task, from)
                && !busy.contains(to)
                && load.is_trusted(*to)
                && load.is_free_for(task, placement, *to)
                && load.is_no_worse(task, placement, from, *to)
        };
        if let Some(to) = (0..load.len()).filter(is_better).min_by_key(|to| load.held_bytes[*to]) {
            move_standby(next, load, task, load.worker(from), load.worker(to));
            busy.extend([from, to]);
        }
    }
    !busy.is_empty()
}

/// Moves that also spread their vertex more evenly are tried first.
fn plan_standbys(next: &mut Assignment, load: &mut Load, must_spread_vertex: bool) -> bool {
    let mut planned = false;
    for task in (0..next.tasks.len() as u32).map(TaskId) {
        let Some(placement) = next.tasks.get(task.index()).filter(|it| it.moving.is_none()) else { continue };
        let busiest = placement.standbys.iter().map(|seat| seat.worker).max_by_key(|w| load.standbys[load.index(*w)]);
        let fewest = load.standbys.iter().copied().min().unwrap_or(0);
        let Some(from) = busiest.filter(|from| load.standbys[load.index(*from)] >= fewest + STANDBY_SLACK) else {
            continue;
        };
        let Some(to) = load.emptiest_for_standby(task, placement, from) else { continue };
        let from_index = load.index(from);
        if must_spread_vertex && !load.keeps_spread(task, from_index, load.index(to)) {
            continue;
        }
        let is_no_worse = load.is_no_worse(task, placement, from_index, load.index(to));
        if is_no_worse && load.standbys[from_index] >= load.standbys[load.index(to)] + STANDBY_SLACK {
            move_standby(next, load, task, from, to);
            let follows = |partner: &TaskId| {
                let (other, to) = (&next.tasks[partner.index()], load.index(to));
                let is_beside = other.moving.is_none() && other.seat(from).is_some();
                is_beside && load.is_free_for(*partner, other, to) && load.is_no_worse(*partner, other, from_index, to)
            };
            if let Some(partner) = load.partner_beside(task).filter(follows) {
                move_standby(next, load, partner, from, to);
            }
            planned = true;
        }
    }
    planned
}

/// Plans to replace the standby on `from` with one on `to`.
pub(crate) fn move_standby(next: &mut Assignment, load: &mut Load, task: TaskId, from: WorkerId, to: WorkerId) {
    let (placement, from_index) = (&mut next.tasks[task.index()], load.index(from));
    placement.moving = Some(Move::StandbyFrom(from));
    placement.standbys.push(StandbySlot::joining(to, next.epoch));
    load.remove_standby(task, placement.primary, from_index);
    load.add_standby(task, placement.primary, to);
}

/// Makes the trades, whose primaries have stopped at `cut`.
pub(crate) fn finish_trades(next: &mut Assignment, cut: Tick) {
    for placement in &mut next.tasks {
        if let Some(Move::TradeWith(worker)) = placement.moving {
            trade(placement, worker, next.epoch, cut);
        }
    }
    next.handovers += 1;
}

/// Makes the other moves that are ready, just as `cut` completes, when there is least to replay. Returns whether it made any.
pub(crate) fn finish(next: &mut Assignment, tolerate: usize, cut: Tick, may_hand_over: bool) -> bool {
    let (mut moved, mut handed_over) = (false, false);
    let is_allowed = |placement: &Placement| may_hand_over || !matches!(placement.moving, Some(Move::PrimaryTo(_)));
    for placement in next.tasks.iter_mut().filter(|it| it.promotable(cut).count() > tolerate && is_allowed(it)) {
        match placement.moving.take() {
            Some(Move::PrimaryTo(worker)) if placement.seat(worker).is_some_and(|seat| seat.is_promotable(cut)) => {
                promote(placement, worker, next.epoch, cut);
                handed_over = true;
            }
            Some(Move::StandbyFrom(worker)) => placement.standbys.retain(|seat| seat.worker != worker),
            // A move was called off, and left a standby too many.
            _ => placement.standbys.truncate(placement.standbys.len() - 1),
        }
        moved = true;
    }
    next.handovers += u64::from(handed_over);
    moved
}
