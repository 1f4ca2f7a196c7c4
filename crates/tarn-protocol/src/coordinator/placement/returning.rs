//! Rule 11: a worker that returns gets back the roles that it had, since it has copies of those tasks and of no others.
//!
//! As it joins it is seated for each of them, in place of the standby that was made meanwhile. Then it trades places with
//! the primaries that replaced its own. That is the spread from before the failure, so nothing else has to move.
//!
//! So for as long as the worker may return, the others are not evened out among themselves: those copies would be wasted.
//!
//! The trade is a second takeover, and what stalled a worker that is still alive may well do so again. So such a worker first
//! *rests* as a standby, unless another has too much to do meanwhile.

use super::balance::{move_standby, send_primary};
use super::load::Load;
use crate::coordinator::Coordinator;
use crate::{Assignment, Config, Member, Placement, TaskId, Time, WorkerId};
use std::collections::BTreeMap;
use std::time::Duration;

/// In silences: for how long a worker is expected back. By default that is a minute, and time to rejoin.
const EXPECTED_FOR: u32 = 140;
/// In silences: how much of a rest is left when the job ceases to count as settled.
const NOTICE_OF_TRADE: u32 = 20;

/// The tasks that were taken over lately. It is learned from the stored assignments, so a spare knows of them too.
#[derive(Default)]
pub(crate) struct Displaced(BTreeMap<TaskId, Home>);

struct Home {
    /// The worker's name, which outlasts a restart.
    name: String,
    /// The process that had the task, and when its rest will end if it has come back.
    worker: WorkerId,
    rests_until: Option<Time>,
    /// How many members there were with it.
    members: usize,
    until: Time,
}

impl Displaced {
    pub fn follow(&mut self, now: Time, config: &Config, old: &Assignment, new: &Assignment) {
        if old.rollback != new.rollback || new.tasks.is_empty() {
            return self.0.clear();
        }
        let is_home = |task: TaskId, home: &Home| {
            new.member(new.tasks[task.index()].primary).is_some_and(|it| it.name == home.name)
        };
        self.0.retain(|task, home| now < home.until && !is_home(*task, home));
        let Config { silence, hand_back_after, .. } = *config;
        for home in self.0.values_mut() {
            match (old.member(home.worker), new.member(home.worker)) {
                (None, Some(_)) => {
                    home.rests_until = Some(now + hand_back_after);
                    home.until = now + hand_back_after + silence * EXPECTED_FOR;
                }
                (_, None) => home.rests_until = None,
                (Some(_), Some(_)) => {}
            }
        }
        let has_failed = |worker| new.member(worker).is_none() && !old.leaving.contains(&worker);
        for (task, placement) in old.placements().filter(|(_, placement)| has_failed(placement.primary)) {
            let Some(member) = old.member(placement.primary) else { continue };
            self.0.entry(task).or_insert(Home {
                name: member.name.clone(),
                worker: member.id,
                rests_until: None,
                members: old.members.len(),
                until: now + silence * EXPECTED_FOR,
            });
        }
    }

    /// Ends the rests and the waits that are over.
    pub fn review(&mut self, now: Time) {
        self.0.retain(|_, home| now < home.until);
        self.0.values_mut().for_each(|home| _ = home.rests_until.take_if(|until| now >= *until));
    }

    /// Whether some task will soon go home.
    pub fn is_rest_ending(&self, now: Time, silence: Duration) -> bool {
        self.0.values().filter_map(|home| home.rests_until).any(|until| now + silence * NOTICE_OF_TRADE >= until)
    }

    /// Whether a worker runs a task that was taken over lately.
    pub fn has_heir(&self, assignment: &Assignment, worker: WorkerId) -> bool {
        self.0.keys().any(|task| assignment.tasks[task.index()].primary == worker)
    }

    /// Plans the trades that take tasks home. Returns whether any task is going home, or may yet.
    pub fn plan(&self, next: &mut Assignment, load: &mut Load) -> bool {
        let by_name = BTreeMap::from_iter(next.members.iter().map(|member| (&member.name, member.id)));
        // Copies are not worth a worker that cannot keep up.
        let can_wait = load.work.iter().all(|work| *work <= load.heavy);
        let mut is_pending = false;
        for (task, home) in &self.0 {
            let placement = &mut next.tasks[task.index()];
            match by_name.get(&home.name) {
                // Another worker may have come in its stead.
                None => is_pending |= can_wait && next.members.len() < home.members,
                Some(worker) if placement.seat(*worker).is_none() => {}
                Some(worker) if !load.is_trusted(load.index(*worker)) => is_pending |= can_wait,
                Some(_) if can_wait && home.rests_until.is_some() => is_pending = true,
                Some(worker) => {
                    send_primary(placement, *worker);
                    is_pending = true;
                }
            }
        }
        is_pending
    }
}

impl Coordinator {
    /// Seats each new member of `next` for the tasks that it has copies of and that have all their standbys, in place of
    /// the latest. Only new members are, since any move leaves a copy behind.
    pub(crate) fn reseat_newcomers(&self, next: &mut Assignment) {
        let trusted = next.members.iter().filter(|it| !self.health.is_slow_again(&it.host));
        let newcomers = trusted.filter(|it| self.record.assignment.member(it.id).is_none());
        let offers = newcomers.flat_map(|it| self.spare_copies_of(it).iter().map(|task| (it.id, *task)));
        let mut load = None;
        for (worker, task) in Vec::from_iter(offers) {
            let is_still = |it: &&Placement| it.moving.is_none() && it.standbys.len() == self.config.tolerate;
            let Some(placement) = next.tasks.get(task.index()).filter(is_still) else { continue };
            let Some(latest) = placement.standbys.iter().max_by_key(|seat| seat.since).copied() else { continue };
            let load = load.get_or_insert_with(|| Load::of(next, &self.topology, &self.placer.loads));
            // It may have files of far more tasks than its share.
            let roles = |worker| load.primaries[load.index(worker)] + load.standbys[load.index(worker)];
            let is_home = |home: &Home| next.member(worker).is_some_and(|it| it.name == home.name);
            let is_due =
                roles(worker) <= roles(latest.worker) || self.placer.displaced.0.get(&task).is_some_and(is_home);
            let (from, to) = (load.index(latest.worker), load.index(worker));
            if is_due && load.is_free_for(task, placement, to) && load.keeps_zones(placement, from, to) {
                move_standby(next, load, task, latest.worker, worker);
            }
        }
    }

    fn spare_copies_of(&self, worker: &Member) -> &[TaskId] {
        self.contacts.report(worker.id, self.record.assignment.epoch).map_or(&[], |report| &report.spare_copies)
    }
}
