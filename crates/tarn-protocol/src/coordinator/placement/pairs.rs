//! Keeps each source task on the worker of its [partner](crate::Topology::partner), and their standbys together too.
//!
//! When the input is already partitioned by the first key, all of a source task's records go to that partner, and then
//! cross no network. When it is not, the two are as good neighbours as any. An even spread comes first: every move here
//! joins one more pair and leaves all counts as even as they were, so `balance.rs` never has cause to undo it.

use super::balance::{STANDBY_SLACK, move_standby, send_primary};
use super::load::Load;
use crate::{Assignment, Move, Placement, TaskId, Topology, WorkerId};
use std::collections::BTreeSet;

/// Rearranges primaries that have been dealt out and have not started.
pub(crate) fn arrange(next: &mut Assignment, topology: &Topology, load: &mut Load) {
    let homes = Layout::of(next, topology, load).joined(load, |_, _, _| true);
    next.tasks.iter_mut().zip(homes).for_each(|(placement, home)| placement.primary = load.worker(home));
}

/// Adds to the planned moves of primaries, or amends them. Returns whether any are planned then.
pub(crate) fn plan_primaries(next: &mut Assignment, topology: &Topology, load: &mut Load) -> bool {
    let can_go = |load: &Load, task: TaskId, to: usize| {
        let placement = &next.tasks[task.index()];
        placement.primary == load.worker(to) || load.can_take(task, placement, to) && load.is_trusted(to)
    };
    let homes = Layout::of(next, topology, load).joined(load, can_go);
    for (placement, home) in next.tasks.iter_mut().zip(homes) {
        placement.moving = None;
        if placement.primary != load.worker(home) {
            send_primary(placement, load.worker(home));
        }
    }
    next.tasks.iter().any(|placement| placement.moving.is_some())
}

/// Plans to move sources' standbys, which have little state to copy, to their partners'. If one cannot move, a small partner's
/// may. Returns whether it planned any.
pub(crate) fn plan_standbys(next: &mut Assignment, topology: &Topology, load: &mut Load) -> bool {
    let mut planned = false;
    let reversed =
        Vec::from_iter(topology.pairs().filter(|(_, it)| !load.is_large(*it)).map(|(source, it)| (it, source)));
    for (mover, partner) in topology.pairs().chain(reversed) {
        let (own, other) = (&next.tasks[mover.index()], &next.tasks[partner.index()]);
        let lone_seats = |of: &Placement, beside: &Placement| -> Vec<usize> {
            let lone = of.standbys.iter().filter(|seat| beside.seat(seat.worker).is_none());
            lone.map(|seat| load.index(seat.worker)).collect()
        };
        let stays_even = |from: usize, to: usize| {
            let after = |index| load.standbys[index] + usize::from(index == to) - usize::from(index == from);
            (0..load.len()).all(|i| after(to) < after(i) + STANDBY_SLACK && after(i) < after(from) + STANDBY_SLACK)
        };
        let from = lone_seats(own, other).into_iter().max_by_key(|from| load.standbys[*from]);
        let Some(from) = from.filter(|_| own.primary == other.primary && other.moving.is_none()) else { continue };
        let fits = |task: TaskId, from: usize, to: usize| {
            let placement = &next.tasks[task.index()];
            placement.moving.is_none()
                && load.is_free_for(task, placement, to)
                && load.could_promote(task, to)
                && load.is_no_worse(task, placement, from, to)
        };
        // The standby of a task that has no partner may go the other way, which leaves the counts as they are.
        let exchange = |to: usize| {
            let mut seated = topology.tasks().filter(|task| next.tasks[task.index()].seat(load.worker(to)).is_some());
            seated.find(|task| topology.partner(*task).is_none() && fits(*task, to, from)).map(|task| (to, Some(task)))
        };
        let places = || lone_seats(other, own).into_iter().filter(|to| fits(mover, from, *to));
        let alone = places().find(|to| stays_even(from, *to)).map(|to| (to, None));
        if let Some((to, exchanged)) = alone.or_else(|| places().find_map(exchange)) {
            let (from, to) = (load.worker(from), load.worker(to));
            move_standby(next, load, mover, from, to);
            exchanged.into_iter().for_each(|task| move_standby(next, load, task, to, from));
            planned = true;
        }
    }
    planned
}

/// Where the primaries will be once the planned moves are made. Members go by their places in the assignment.
struct Layout<'a> {
    topology: &'a Topology,
    homes: Vec<usize>,
    tasks: Vec<BTreeSet<TaskId>>,
    /// For each vertex, how many of its tasks each member has.
    counts: Vec<Vec<usize>>,
}

impl<'a> Layout<'a> {
    fn of(assignment: &Assignment, topology: &'a Topology, load: &Load) -> Layout<'a> {
        let homes: Vec<usize> = assignment.tasks.iter().map(|it| load.index(destination(it))).collect();
        let (mut tasks, mut counts) =
            (vec![BTreeSet::new(); load.len()], vec![vec![0; load.len()]; topology.vertices().len()]);
        for (task, home) in topology.tasks().zip(&homes) {
            tasks[*home].insert(task);
            counts[topology.locate(task).0.0][*home] += 1;
        }
        Layout { topology, homes, tasks, counts }
    }

    /// Joins all the pairs that it can, and gives each task's home.
    fn joined(mut self, load: &mut Load, can_go: impl Fn(&Load, TaskId, usize) -> bool) -> Vec<usize> {
        let mut has_joined = true;
        while std::mem::take(&mut has_joined) {
            // Sources have the least state to copy, so they are the first to move.
            for (mover, partner) in self.topology.pairs().chain(self.topology.pairs().map(|(a, b)| (b, a))) {
                let (from, to) = (self.homes[mover.index()], self.homes[partner.index()]);
                if from == to || !can_go(load, mover, to) {
                    continue;
                }
                let is_allowed = |other: &Option<TaskId>| {
                    // Pairs must not undo what was done for the sake of measured work.
                    let added = load.weight(mover) - other.map_or(0.0, |other| load.weight(other));
                    let has_room = added == 0.0 || load.has_room(if added > 0.0 { to } else { from }, added.abs());
                    has_room && other.is_none_or(|other| other != partner && can_go(load, other, from))
                };
                let exchange = self.exchanges(mover, from, to).find(is_allowed).map(|other| other.map(|it| (it, from)));
                let has_room = |task, index| load.weight(task) == 0.0 || load.has_room(index, load.weight(task));
                let is_open = |(other, home): &(TaskId, usize)| {
                    *other != partner && has_room(mover, to) && has_room(*other, *home) && can_go(load, *other, *home)
                };
                let Some(other) = exchange.or_else(|| self.detours(mover, from, to).find(is_open).map(Some)) else {
                    continue;
                };
                self.shift(load, mover, to);
                other.into_iter().for_each(|(other, home)| self.shift(load, other, home));
                has_joined = true;
            }
        }
        self.homes
    }

    /// What could go the other way when `mover` moves, so that counts stay even. It tries
    /// nothing, then another task of its vertex, and then any task that is not beside a partner.
    fn exchanges(&self, mover: TaskId, from: usize, to: usize) -> impl Iterator<Item = Option<TaskId>> {
        let vertex = |task: TaskId| self.topology.locate(task).0.0;
        let has_more = move |task, a: usize, b: usize| self.counts[vertex(task)][a] > self.counts[vertex(task)][b];
        let is_lone = move |task: &TaskId| self.topology.partner(*task).is_none_or(|it| self.homes[it.index()] != to);
        let lone = move || self.tasks[to].iter().copied().filter(is_lone);
        let is_spare = has_more(mover, from, to);
        let nothing = (is_spare && self.tasks[from].len() > self.tasks[to].len()).then_some(None);
        let siblings = lone().filter(move |other| vertex(*other) == vertex(mover));
        let others = lone().filter(move |other| is_spare && has_more(*other, to, from));
        nothing.into_iter().chain(siblings.chain(others).map(Some))
    }

    /// If no exchange will do, a third member may even the counts, by taking a task from `to` or giving one to `from`.
    /// These are such tasks, each with where it would go.
    fn detours(&self, mover: TaskId, from: usize, to: usize) -> impl Iterator<Item = (TaskId, usize)> {
        let count = |task: TaskId, index: usize| self.counts[self.topology.locate(task).0.0][index];
        let total = |index: usize| self.tasks[index].len();
        let is_spare = count(mover, from) > count(mover, to);
        let thirds = (0..self.tasks.len()).filter(move |third| is_spare && ![from, to].contains(third));
        let takers = thirds.clone().filter(move |third| total(*third) < total(from)).map(move |third| (to, third));
        let givers = thirds.filter(move |third| total(*third) > total(to)).map(move |third| (third, from));
        takers.chain(givers).flat_map(move |(old, new)| {
            let is_lone =
                move |task: TaskId| self.topology.partner(task).is_none_or(|it| self.homes[it.index()] != old);
            let is_free = move |task: &TaskId| is_lone(*task) && count(*task, old) > count(*task, new);
            self.tasks[old].iter().copied().filter(is_free).map(move |task| (task, new))
        })
    }

    fn shift(&mut self, load: &mut Load, task: TaskId, to: usize) {
        let from = std::mem::replace(&mut self.homes[task.index()], to);
        self.tasks[from].remove(&task);
        self.tasks[to].insert(task);
        let counts = &mut self.counts[self.topology.locate(task).0.0];
        (counts[from], counts[to]) = (counts[from] - 1, counts[to] + 1);
        load.move_primary(task, from, to);
    }
}

fn destination(placement: &Placement) -> WorkerId {
    match placement.moving {
        Some(Move::PrimaryTo(worker) | Move::TradeWith(worker)) => worker,
        Some(Move::StandbyFrom(_)) | None => placement.primary,
    }
}
