//! Moves that answer measured load rather than counts: hot keys make some tasks far heavier than their siblings.

use super::balance::{move_standby, send_primary};
use super::load::{Load, TAKEOVER_WORK_MAX};
use crate::coordinator::Coordinator;
use crate::coordinator::leader::STEADY_SILENCES;
use crate::{Assignment, StandbySlot, TaskId, Time};

/// A move copies a task's state, so it must take at least this share of a core off the heavier of its two workers.
pub(crate) const GAIN_MIN: f32 = 0.05;

/// Plans to take one task off each worker that is too heavy, and to re-seat standbys so that no host's failure
/// overloads a worker. Returns whether it planned anything.
pub(crate) fn plan(next: &mut Assignment, load: &mut Load) -> bool {
    plan_primaries(next, load) || plan_standbys(next, load)
}

fn plan_primaries(next: &mut Assignment, load: &mut Load) -> bool {
    let mut planned = false;
    for from in (0..load.len()).filter(|from| load.work[*from] > load.heavy).collect::<Vec<_>>() {
        let own = next.placements().filter(|(_, task)| task.primary == load.worker(from) && task.moving.is_none());
        let options = own.filter_map(|(task, placement)| {
            let fits = |to: &usize| load.can_take(task, placement, *to) && load.is_trusted(*to);
            let to = (0..load.len()).filter(fits).min_by(|a, b| load.work[*a].total_cmp(&load.work[*b]))?;
            let weight = load.weight(task);
            Some((weight.min(load.work[from] - load.work[to] - weight), task, to))
        });
        let best: Option<(f32, TaskId, usize)> = options.max_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, task, to)) = best.filter(|(gain, ..)| *gain >= GAIN_MIN) {
            send_primary(&mut next.tasks[task.index()], load.worker(to));
            load.move_primary(task, from, to);
            planned = true;
        }
    }
    planned
}

/// Only a standby that would fit easily elsewhere is moved, so a job that is simply busy is left alone. The heaviest go
/// first, so that the fewest are copied.
fn plan_standbys(next: &mut Assignment, load: &mut Load) -> bool {
    let mut planned = false;
    let mut tasks: Vec<TaskId> = next.placements().map(|(task, _)| task).filter(|it| load.weight(*it) > 0.0).collect();
    tasks.sort_by(|a, b| load.weight(*b).total_cmp(&load.weight(*a)));
    for task in tasks {
        let placement = &next.tasks[task.index()];
        let swamped = placement.standbys.iter().find(|seat| load.overloads(task, placement, load.index(seat.worker)));
        if let Some((from, to)) =
            swamped.and_then(|seat| Some((seat.worker, load.easy_for_standby(task, placement, seat.worker)?)))
        {
            move_standby(next, load, task, from, to);
            planned = true;
        }
    }
    planned
}

/// A worker that one host's failure could leave with too little time to catch up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overload {
    /// The host.
    pub host: String,
    /// The worker's name.
    pub worker: String,
    /// How much of a core it would need.
    pub percent: u32,
}

impl Coordinator {
    /// The worst overload that is left once the job has been steady for long enough to move whatever can be moved.
    pub fn overload(&self, now: Time) -> Option<Overload> {
        let is_settled = now >= self.store.epoch_seen_at + self.config.silence * (STEADY_SILENCES + 2);
        let is_running = self.is_leader() && !self.record.progress.has_ended();
        let assignment = (is_settled && is_running).then_some(&self.record.assignment)?;
        worst_overload(assignment, &Load::of(assignment, &self.topology, &self.placer.loads))
    }
}

pub(crate) fn worst_overload(assignment: &Assignment, load: &Load) -> Option<Overload> {
    let seats = assignment.placements().flat_map(|(task, placement)| {
        let work = move |seat: &StandbySlot| load.work_after_takeover(task, placement, load.index(seat.worker));
        placement.standbys.iter().map(move |seat| (work(seat), placement.primary, seat.worker))
    });
    let (work, primary, standby) = seats.max_by(|a, b| a.0.total_cmp(&b.0)).filter(|it| it.0 > TAKEOVER_WORK_MAX)?;
    let (host, worker) = (assignment.member(primary)?.host.clone(), assignment.member(standby)?.name.clone());
    Some(Overload { host, worker, percent: (100.0 * work).round() as u32 })
}
