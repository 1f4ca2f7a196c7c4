//! Relieves a worker that has taken over more than it can keep up with.
//!
//! Other moves wait until the job is protected. But this worker must make the copies that would protect it, and has no time
//! for them. So it trades places at once with the standbys that are ready, which copies nothing.

use super::hot_tasks::GAIN_MIN;
use super::load::Load;
use crate::coordinator::Coordinator;
use crate::{Assignment, Move, Placement, TaskId, Tick, WorkerId};

/// A trade holds up output for about this long, so a shorter queue is better worked off.
const QUEUED_MS_MIN: u32 = 300;
/// In a job that is behind everywhere, a worker with less than this many times the average has nothing to gain.
const WORK_RATIO_MIN: f32 = 1.15;

impl Coordinator {
    /// Plans those trades, at the complete `cut`. Returns whether it planned any.
    pub(crate) fn relieve_heirs(&self, next: &mut Assignment, cut: Tick) -> bool {
        let late = self.reports().filter(|(_, report)| report.standing.lag.queued_ms >= QUEUED_MS_MIN);
        let heirs = late.map(|(worker, _)| worker).filter(|worker| self.placer.displaced.has_heir(next, *worker));
        let heirs = Vec::from_iter(heirs);
        !heirs.is_empty() && plan(next, &mut Load::of(next, &self.topology, &self.placer.loads), &heirs, cut)
    }
}

fn plan(next: &mut Assignment, load: &mut Load, heirs: &[WorkerId], cut: Tick) -> bool {
    let (mut planned, work_max) = (false, WORK_RATIO_MIN * load.work.iter().sum::<f32>() / load.len() as f32);
    for heir in heirs {
        let from = load.index(*heir);
        while load.work[from] > work_max
            && let Some((tasks, to)) = best_trade(next, load, from, cut)
        {
            for task in tasks {
                next.tasks[task.index()].moving = Some(Move::TradeWith(load.worker(to)));
                load.move_primary(task, from, to);
            }
            planned = true;
        }
    }
    planned
}

/// The task, with its partner, and the standby that would leave the busier of their two workers with the least.
fn best_trade(next: &Assignment, load: &Load, from: usize, cut: Tick) -> Option<(Vec<TaskId>, usize)> {
    // A trade would end the copying to a standby that is still joining.
    let is_ready = |it: &Placement| it.moving.is_none() && it.promotable(cut).count() == it.standbys.len();
    let own = next.placements().filter(|(_, placement)| placement.primary == load.worker(from));
    let options = own.flat_map(|(task, placement)| placement.whole_standbys().map(move |seat| (task, seat.worker)));
    let trades = options.filter_map(|(task, worker)| {
        let (tasks, to) = (Vec::from_iter([task].into_iter().chain(load.partner_beside(task))), load.index(worker));
        let can_go = tasks
            .iter()
            .map(|it| &next.tasks[it.index()])
            .all(|it| is_ready(it) && it.seat(worker).is_some_and(|seat| !seat.is_thin));
        let weight: f32 = tasks.iter().map(|task| load.weight(*task)).sum();
        let gain = weight.min(load.work[from] - load.work[to] - weight);
        (can_go && gain >= GAIN_MIN && !next.leaving.contains(&worker)).then_some((gain, tasks, to))
    });
    trades.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, tasks, to)| (tasks, to))
}
