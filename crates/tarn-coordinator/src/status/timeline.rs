//! What happened when in each recovery, by the leader's clock.

use crate::operations::resuming::explain_failure;
use std::collections::VecDeque;
use tarn_protocol::{Coordinator, Epoch, Record, Time};
use tarn_runtime::clock::Clock;
use tarn_runtime::net::Phase;
use tarn_runtime::status::{Milestone, Recovery};

const RECOVERIES_KEPT: usize = 32;

#[derive(Default)]
pub(crate) struct Timeline {
    entries: VecDeque<Entry>,
    /// When the swap that is under way was proposed, and why.
    proposal: (Time, Option<String>),
    /// Why that proposal evicts whom it does, and why the next will. It is logged only if the control store accepts it.
    evidence: Option<String>,
    next_evidence: Option<String>,
}

struct Entry {
    epoch: Epoch,
    began_at: Time,
    recovery: Recovery,
    is_flowing: bool,
    is_protected: bool,
}

impl Timeline {
    pub fn explain_next(&mut self, evidence: String) {
        self.next_evidence = Some(evidence);
    }

    pub fn proposed(&mut self, now: Time, cause: Option<String>) {
        self.evidence = self.next_evidence.take();
        self.proposal = (now, cause);
    }

    /// Whether the latest proposal answers a failure.
    pub fn proposes_recovery(&self) -> bool {
        self.proposal.1.is_some()
    }

    /// Begins an entry if the record that this leader has just stored gives any task a new primary.
    pub fn stored(&mut self, clock: &Clock, old: &Record, new: &Record) {
        if let Some(reason) = explain_failure(&new.progress).filter(|_| old.progress.halt.is_none()) {
            tracing::error!("the job has stopped: {reason}");
        }
        if new.progress.phase != old.progress.phase {
            tracing::info!("the job's phase is now {:?}", new.progress.phase);
        }
        let is_restoring = new.is_restoring() && new.assignment.rollback == old.assignment.rollback;
        let (old, new) = (&old.assignment, &new.assignment);
        let restores_again = is_restoring && new.tasks.iter().any(|task| task.incarnation > old.epoch);
        if new.leader != old.leader {
            tracing::info!("leading from epoch {}", new.epoch);
        }
        if let Some(evidence) = self.evidence.take_if(|_| new.epoch > old.epoch) {
            tracing::info!("evicted in epoch {}: {evidence}", new.epoch);
        }
        let (kind, otherwise) = match () {
            // A spare's bid may evict the workers that went silent with the leader.
            () if new.leader != old.leader && self.proposal.1.is_none() => return,
            () if new.rollbacks > old.rollbacks || restores_again => ("rollback", "a failure"),
            () if new.takeovers > old.takeovers => ("takeover", "a failure"),
            () if new.handovers > old.handovers && !old.leaving.is_empty() => ("handover", "a worker is leaving"),
            () if new.handovers > old.handovers => ("handover", "the load was uneven"),
            () => return,
        };
        let (now, (began_at, cause)) = (clock.now(), std::mem::take(&mut self.proposal));
        let recovery = Recovery {
            kind: kind.to_owned(),
            cause: cause.unwrap_or_else(|| otherwise.to_owned()),
            tasks: new.tasks.iter().filter(|task| task.incarnation == new.epoch).count() as u32,
            at_unix_ms: clock.unix_us() / 1000 - (now - began_at).as_millis() as u64,
            timeline: Vec::new(),
        };
        tracing::info!("{kind} of {} tasks in epoch {}: {}", recovery.tasks, new.epoch, recovery.cause);
        let mut entry = Entry { epoch: new.epoch, began_at, recovery, is_flowing: false, is_protected: false };
        entry.note(began_at, "detected");
        entry.note(now, "assigned");
        self.entries.drain(..self.entries.len().saturating_sub(RECOVERIES_KEPT - 1));
        self.entries.push_back(entry);
    }

    /// A phase ends when the last task that was appointed has finished it.
    pub fn reached(&mut self, now: Time, incarnation: Epoch, phase: Phase) {
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.epoch == incarnation) else { return };
        match phase {
            Phase::Gathered => entry.note(now, "gathered"),
            Phase::Replayed => entry.note(now, "replayed"),
            Phase::Sealed => entry.note(now, "sealed"),
            // A task that is seldom busy says these whenever it first is, which tells nothing of the recovery.
            Phase::FirstCommit if entry.has("first commit") => {}
            Phase::FirstCommit => entry.note(now, "first commit"),
            Phase::CaughtUp if entry.is_protected => {}
            Phase::CaughtUp => entry.note(now, "caught up"),
        }
    }

    pub fn watch(&mut self, now: Time, coordinator: &Coordinator, tolerate: usize) {
        if self.entries.back().is_none_or(|entry| entry.is_protected) || !coordinator.all_are_live() {
            return;
        }
        let is_promotable = coordinator.record().is_protected(tolerate);
        let is_protected = is_promotable && coordinator.workers_lacking_files().is_empty();
        for entry in self.entries.iter_mut().filter(|entry| !entry.is_protected) {
            if !std::mem::replace(&mut entry.is_flowing, true) {
                entry.note(now, "frontier moving");
            }
            entry.is_protected = is_protected;
            if tolerate == 0 {
                continue;
            }
            if is_protected {
                entry.note(now, "protected again");
                tracing::info!("protected again, {:.0?} after epoch {} began", now - entry.began_at, entry.epoch);
            } else if is_promotable && !entry.has("promotable") {
                entry.note(now, "promotable");
            }
        }
    }

    pub fn recoveries(&self) -> Vec<Recovery> {
        self.entries.iter().map(|entry| entry.recovery.clone()).collect()
    }
}

impl Entry {
    fn has(&self, event: &str) -> bool {
        self.recovery.timeline.iter().any(|milestone| milestone.event == event)
    }

    fn note(&mut self, now: Time, event: &str) {
        self.recovery.timeline.retain(|milestone| milestone.event != event);
        self.recovery
            .timeline
            .push(Milestone { event: event.to_owned(), ms: (now - self.began_at).as_millis() as u64 });
    }
}
