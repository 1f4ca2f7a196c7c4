//! What the leader does at each poll: it answers failures, records progress, makes the changes that can wait, and ticks.

use super::failover::Verdict;
use super::finality::ticker::Ticker;
use super::placement::{balance, drain, overwork, standbys};
use super::{Action, Change, Coordinator};
use crate::message::{Beat, Order};
use crate::{Assignment, Config, Member, Placement, Progress, Record, Role, Tick, Time, WorkerId};
use std::sync::Arc;

/// How long an assignment must have stood before tasks are moved for the sake of their measured work.
pub(crate) const STEADY_SILENCES: u32 = 40;
/// How long a cut may be open before a full disk is taken to be the cause.
const STALLED_SILENCES: u32 = 4;

impl Coordinator {
    pub(crate) fn lead(&mut self, now: Time) {
        self.ticker.count_reports(now, &self.config, &self.contacts);
        let lag = self.age_of(now, self.ticker.lag.oldest);
        self.health.on_progress(now, self.ticker.have_all_reported(), lag, self.queued());
        self.health.weigh_stalls(now, &self.record);
        if !self.store.is_busy
            && let Some(change) = self.decide(now)
        {
            self.propose(now, change);
        }
        if self.ticker.beat(now, &self.config, &self.record, !self.store.is_busy)
            && self.health.heartbeats.may_tick(now)
        {
            let beat = self.last_beat(now);
            match self.ticker.audience(now, &self.config) {
                Some(heads) => self.actions.extend(heads.iter().map(|head| Action::Send(*head, beat.clone()))),
                None => self.actions.push_back(Action::Broadcast(beat)),
            }
        }
        if let Some(standing) = self.health.review_troubles(now) {
            self.actions.push_back(Action::Broadcast(Order::Troubles(self.me, standing)));
        }
        self.tidy();
        if self.ticker.mark_is_due(now, &self.config) {
            self.actions.push_back(Action::MarkLedger);
        }
    }

    /// What to store next, the most urgent first.
    fn decide(&mut self, now: Time) -> Option<Change> {
        let is_healthy = match self.judge_failures(now) {
            Verdict::Act(change) => return Some(change),
            verdict => matches!(verdict, Verdict::Healthy),
        };
        let mut progress = self.record.progress.clone();
        if !progress.has_ended() {
            progress.halt = self.reports().find_map(|(_, report)| report.halt.clone());
        }
        if progress.target.is_none() && !progress.has_ended() && !self.record.assignment.tasks.is_empty() {
            let is_waived = self.record.pending_waiver().is_some();
            let target =
                |highest: Tick| if is_waived { progress.checkpoint } else { highest.max(progress.least_target) };
            progress.target = self.fence_sinks().map(target);
            progress.started |= progress.target.is_some();
        }
        progress.none_final_from.take_if(|_| match self.record.is_restoring() {
            true => self.ticker.have_all_reported(),
            false => self.ticker.is_followed(&self.contacts),
        });
        // The sinks are fenced only once the output has been claimed.
        let fenced = progress.target.map(|_| self.record.assignment.rollback);
        progress.claimed = progress.claimed.max(self.failover.claimed).max(fenced.unwrap_or_default());
        if !progress.has_ended() {
            self.judge_uploads(now, &mut progress);
            self.ticker.note_complete_cut(now, &mut progress);
            self.steer(&mut progress);
        }
        let is_healthy = is_healthy && !progress.has_ended();
        let cut_completes = progress.cut != self.record.progress.cut;
        let is_idle = self.ticker.is_settled() && progress.cut.epoch == self.record.assignment.epoch;
        let may_plan = cut_completes || is_idle && now >= self.placer.planned_at + self.config.sweep_interval();
        let mut assignment = self.finish_trades(&progress);
        if is_healthy && (may_plan || self.is_stalled_for_newcomers(now)) {
            assignment = self.improve(now, assignment, cut_completes, progress.cut);
        }
        let changed = assignment.is_some() || progress != self.record.progress || self.should_renew(now);
        changed.then_some(Change { assignment: assignment.map(Arc::new), progress, cause: None })
    }

    /// The workers that could be made members. One that has been evicted must have read so. Only then has it made new
    /// connections, and does it offer its copies.
    fn newcomers(&self, now: Time) -> impl Iterator<Item = &Member> {
        let assignment = &self.record.assignment;
        let is_new = move |id| assignment.member(id).is_none() && self.contacts.report(id, assignment.epoch).is_some();
        // Only the leader is sent hearings, so a new one does not know at once who is cut off from a store.
        let has_hearings = now >= self.election.leader_seen_at + self.health.policy.witness_wait;
        self.available(now)
            .filter(move |member| has_hearings && is_new(member.id) && !self.health.is_still_lossy(now, member.id))
    }

    /// Plans wait for the open cut, but that may wait for a full disk, which only new members can relieve.
    fn is_stalled_for_newcomers(&self, now: Time) -> bool {
        self.ticker.has_awaited_cut(now, self.config.silence * STALLED_SILENCES)
            && self.placer.loads.disks.values().any(|disk| disk.is_full)
            && self.newcomers(now).next().is_some()
    }

    /// Rule 9: the highest frontier that any sink committed, read once none of them can commit again.
    fn fence_sinks(&mut self) -> Option<Tick> {
        let rollback = self.record.assignment.rollback;
        if self.failover.fencing.is_none_or(|(asked, _)| asked != rollback) {
            self.failover.fencing = Some((rollback, None));
            let sinks = self.topology.tasks().filter(|task| self.topology.is_sink(*task));
            let sinks = sinks.map(|task| Role { task, since: rollback }).collect();
            self.actions.push_back(Action::FenceSinks { rollback, sinks, is_new: !self.record.progress.started });
        }
        self.failover.fencing?.1
    }

    /// Once a cut of this epoch is complete, the primaries that are to trade have stopped. They stand still until it is
    /// done, so it does not wait for the job to be healthy.
    fn finish_trades(&self, progress: &Progress) -> Option<Assignment> {
        let Assignment { epoch, tasks, .. } = &*self.record.assignment;
        let is_due = !progress.has_ended() && progress.cut.epoch == *epoch && tasks.iter().any(Placement::is_trading);
        let mut next = is_due.then(|| self.next_assignment())?;
        balance::finish_trades(&mut next, progress.cut);
        Some(next)
    }

    /// The changes that can wait, gathered into one epoch with any that is `begun`: new members, new standbys, and moves.
    fn improve(&mut self, now: Time, begun: Option<Assignment>, cut_completes: bool, cut: Tick) -> Option<Assignment> {
        (self.placer.planned_at, self.placer.loads.on_probation) = (now, self.health.on_probation(now));
        // A primary's frames would wait seconds for a link that turns out to be closed.
        self.placer.loads.on_probation.extend(self.unlinked());
        self.placer.loads.disks.retain(|worker, _| self.health.heartbeats.knows(*worker));
        let Config { tolerate, workers, silence, .. } = self.config;
        let (epoch, quiet) = (self.record.assignment.epoch, now - self.store.epoch_seen_at);
        let (mut changed, mut next) = (begun.is_some(), begun.unwrap_or_else(|| self.next_assignment()));
        let newcomers = Vec::from_iter(self.newcomers(now).cloned());
        changed |= !newcomers.is_empty();
        next.members.extend(newcomers);
        next.members.sort_by_key(|member| member.id);
        let is_in_unrest = self.health.is_in_unrest(now);
        let is_pressed = !next.leaving.is_empty() || self.placer.loads.disks.values().any(|disk| disk.is_full);
        changed |= cut_completes && balance::finish(&mut next, tolerate, cut, is_pressed || !is_in_unrest);
        changed |= standbys::list(&mut next, &self.contacts, epoch, quiet >= silence);
        changed |= standbys::reuse_copies(
            &mut next,
            &self.topology,
            &self.placer.loads,
            &self.contacts,
            tolerate,
            &mut self.placer.reusing,
            |member| self.health.is_slow_again(&member.host),
        );
        self.reseat_newcomers(&mut next);
        changed |= drain::note(&mut next, &self.contacts, epoch);
        // A standby that lacks files would be a slow primary, so only a failure promotes it.
        let have_files = self.workers_lacking_files().is_empty();
        changed |= have_files && drain::advance(&mut next, &self.topology, &self.placer.loads, tolerate, cut);
        let is_protected =
            have_files && next.tasks.iter().all(|task| task.promotable(cut).count() == task.standbys.len());
        if !changed && have_files {
            changed = overwork::plan(&mut next, &self.health.overworked(), cut);
        }
        // Balancing copies state, and would take that time from the standbys that are missing.
        let may_balance = !changed && is_protected && self.record.is_protected(tolerate) && quiet >= silence * 2;
        let is_steady = quiet >= silence * STEADY_SILENCES;
        if may_balance {
            self.placer.displaced.review(now);
            let occasion = balance::Occasion { is_in_unrest, is_steady };
            changed = balance::plan(&mut next, &self.topology, &self.placer.loads, &self.placer.displaced, occasion);
        }
        let is_relieving = have_files && self.relieve_heirs(&mut next, cut);
        // A worker that is being restarted is the best home for the standbys that are missing, so it gets a moment.
        let may_fill = changed || next.members.len() >= workers || quiet >= silence;
        self.placer.loads.awaiting_thinning = self.tasks_awaiting_thinning();
        changed |= may_fill && standbys::fill(&mut next, &self.topology, &self.placer.loads, tolerate);
        changed |= is_relieving;
        self.thinning().mark_new(&mut next);
        changed |= self.thinning().fill_out(&mut next, !may_fill);
        // A standby that was made whole for a move must stay so until that move has been planned again.
        changed = changed || may_balance && is_steady && !is_in_unrest && self.thinning().thin_out(&mut next);
        let is_moving = !next.leaving.is_empty() || next.tasks.iter().any(|task| task.moving.is_some());
        let is_put_off = is_in_unrest
            || !self.placer.loads.on_probation.is_empty()
            || self.placer.displaced.is_rest_ending(now, silence);
        self.placer.settled_in = (may_balance && !changed && !is_moving && !is_put_off).then_some(epoch);
        changed.then_some(next)
    }

    /// Tells the sinks that are waiting as soon as the frontier moves, which is half a tick sooner than the next beat.
    /// Workers in a tree do not say whether they wait, since each change of that would be a report to the leader.
    pub(crate) fn hasten_commits(&mut self, now: Time) {
        if !self.ticker.could_move_frontier(&self.contacts) {
            return;
        }
        let before = self.ticker.frontier;
        self.ticker.count_reports(now, &self.config, &self.contacts);
        if self.ticker.frontier > before {
            let waiting = self.reports().filter(|(_, report)| report.awaits_frontier).map(|(worker, _)| worker);
            self.repeat_beat(now, waiting.collect());
        }
    }

    /// In the same way, tells the workers whose calls wait as soon as a sink has `settled` more.
    pub(crate) fn hasten_calls(&mut self, now: Time, settled: Tick) {
        if settled > self.ticker.settling.settled {
            self.ticker.settling.settled = settled;
            let waiting = self.reports().filter(|(_, report)| report.standing.settling.awaited > Tick::ZERO);
            self.repeat_beat(now, waiting.map(|(worker, _)| worker).collect());
        }
    }

    fn repeat_beat(&mut self, now: Time, mut workers: Vec<WorkerId>) {
        workers.extend(self.ticker.heads_to_hasten());
        let sends = Vec::from_iter(workers.into_iter().map(|worker| Action::Send(worker, self.last_beat(now))));
        self.actions.extend(sends);
    }

    fn last_beat(&self, now: Time) -> Order {
        let (Record { version, progress, .. }, Ticker { tick, frontier, .. }) = (&self.record, &self.ticker);
        let watermarks = self.ticker.watermarks();
        Order::Beat(Beat {
            leader: self.me,
            tick: *tick,
            frontier: *frontier,
            version: *version,
            progress: progress.clone(),
            watermarks,
            as_of: self.ticker.watermarks_as_of(),
            sent: self.ticker.clock.read(now),
            ends: self.ticker.clock.read(self.ticker.next_beat_at()),
            lag: self.ticker.lag,
            settling: self.ticker.settling,
        })
    }
}
