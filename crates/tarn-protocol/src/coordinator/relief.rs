//! Moves that answer measured load rather than counts: hot keys make some tasks far heavier than their siblings.

use super::balance::send_primary;
use super::load::Load;
use crate::{Assignment, Move, Seat, TaskId};

/// A move copies a task's state, so it must take at least this share of a core off the heavier of its two workers.
const GAIN_MIN: f32 = 0.05;

/// Plans to take one task off each worker that is too heavy, and to re-seat each standby whose promotion would swamp
/// its worker. Returns whether it planned anything.
pub(super) fn plan(next: &mut Assignment, load: &mut Load) -> bool {
    plan_primaries(next, load) || plan_standbys(next, load)
}

fn plan_primaries(next: &mut Assignment, load: &mut Load) -> bool {
    let mut planned = false;
    for from in (0..load.len()).filter(|from| load.work[*from] > load.heavy).collect::<Vec<_>>() {
        let own = next.placements().filter(|(_, task)| task.primary == load.worker(from) && task.moving.is_none());
        let options = own.filter_map(|(task, placement)| {
            let fits = |to: &usize| load.can_take(placement, *to) && load.is_trusted(*to);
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

/// Only a standby that would fit comfortably elsewhere is moved, so a job that is simply busy is left alone.
fn plan_standbys(next: &mut Assignment, load: &mut Load) -> bool {
    const COMFORTABLE: f32 = 0.75;
    let mut planned = false;
    for (task, placement) in (0..).map(TaskId).zip(&mut next.tasks) {
        let swamped = placement.standbys.iter().find(|seat| !load.could_promote(task, load.index(seat.worker)));
        let Some((from, to)) = swamped.and_then(|seat| Some((seat.worker, load.best_for_standby(task, placement)?)))
        else {
            continue;
        };
        if load.work[load.index(to)] + load.weight(task) <= COMFORTABLE {
            placement.moving = Some(Move::StandbyFrom(from));
            placement.standbys.push(Seat::joining(to, next.epoch));
            load.add_standby(task, placement.primary, to);
            planned = true;
        }
    }
    planned
}
