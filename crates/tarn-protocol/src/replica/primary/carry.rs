//! Rule 2: a frame leaves when the decisions that made it will be on f other hosts on arrival. Only a frame for a task
//! with the same worker and the same standbys may leave [early](super::debts).
//!
//! Under local finality those decisions must be in the ledger too. So all that led to a frame is durable when it arrives.

use super::Primary;
use super::standbys::Standbys;
use crate::log::{Log, Steps};
use crate::replica::Cx;
use crate::{Carry, Config, Epoch, Placement, Safeguard, TaskId, WorkerId};
use smallvec::SmallVec;

/// The rule, as it stands for one task at one moment.
pub(super) struct Rule<'a> {
    log: &'a Log,
    /// How much of the log each listed standby has acknowledged, the slowest first.
    acked: SmallVec<[(u64, WorkerId); 3]>,
    /// Frames made beyond so much of the log leave this worker by no means.
    gate: u64,
    placement: &'a Placement,
}

/// What may be done with some frames.
pub(super) enum Verdict {
    Go(Option<Steps>),
    Wait,
}

impl Primary {
    /// See [`Rule::gate`].
    pub(super) fn gate(&self, config: &Config) -> u64 {
        let free_end = if config.keeps(Safeguard::DebtsFirst) { self.debts.free_end() } else { u64::MAX };
        if config.keeps_local(Safeguard::FrameAfterLedger) { free_end.min(self.in_ledger) } else { free_end }
    }
}

impl<'a> Rule<'a> {
    pub fn new<'c: 'a>(cx: &Cx<'c>, task: TaskId, log: &'a Log, standbys: &Standbys, gate: u64) -> Rule<'a> {
        let mut acked: SmallVec<_> = standbys.steps_acked().collect();
        acked.sort_unstable();
        if !cx.config().keeps(Safeguard::CarryOrWait) {
            acked.clear();
        }
        Rule { log, acked, gate, placement: cx.placement(task) }
    }

    /// How much of the log is safe. Frames made within it need nothing carried.
    pub fn stable(&self) -> u64 {
        self.safe_but_for(0)
    }

    /// How much of the log every standby has acknowledged.
    pub fn on_standbys(&self) -> u64 {
        self.acked.first().map_or(u64::MAX, |(acked, _)| *acked)
    }

    /// How much would be safe, but for so many of the slowest standbys.
    fn safe_but_for(&self, slowest: usize) -> u64 {
        self.acked.get(slowest).map_or(self.gate, |(acked, _)| self.gate.min(*acked))
    }

    /// Changes whenever frames that had to wait might no longer.
    pub fn version(&self, cx: &Cx) -> (Epoch, u64, u64) {
        (cx.assignment().epoch, self.safe_but_for(0), self.safe_but_for(1))
    }

    /// Whether frames for `consumer` may leave early. A handover would part the two primaries without any failure.
    pub fn shares_fate_with(&self, cx: &Cx, consumer: TaskId) -> bool {
        let (own, other) = (self.placement, cx.placement(consumer));
        let lists_all = |a: &Placement, b: &Placement| b.listed().all(|worker| a.listed().any(|own| own == worker));
        other.primary == cx.shared.me
            && !(own.is_handing_over() || other.is_handing_over())
            && lists_all(own, other)
            && lists_all(other, own)
    }

    /// Whether frames of this size could carry even one more step. In a wide job they seldom can, and this is quick to tell.
    pub fn may_afford(&self, cx: &Cx, carried_end: u64, payload_bytes: usize) -> bool {
        let Carry::Bounded { percent } = cx.config().carry else { return true };
        let next = self.log.get(carried_end.max(self.stable()));
        next.is_some_and(|step| step.size_bytes() <= payload_bytes * percent as usize / 100)
    }

    /// How much of the log would be safe if it were carried to `consumer`.
    pub fn reach(&self, cx: &Cx, consumer: TaskId) -> u64 {
        let placement = cx.placement(consumer);
        // A handover drops a copy on purpose, and must not use up one of the f failures that are tolerated.
        if cx.config().carry == Carry::Pessimistic || self.placement.is_handing_over() || placement.is_handing_over() {
            return self.stable();
        }
        // The consumer can stand in for the slowest standby alone, and only from a host and a zone that have no other copy.
        let mut others = self.acked.iter().skip(1).map(|(_, worker)| *worker).chain([cx.shared.me]);
        if others.any(|worker| cx.assignment().may_fail_together(worker, placement.primary)) {
            return self.stable();
        }
        self.safe_but_for(1)
    }

    /// Judges frames within reach, made by the log up to `log_end`, for a consumer that has been carried it up to
    /// `carried_end`.
    pub fn judge(&self, cx: &Cx, carried_end: u64, log_end: u64, payload_bytes: usize) -> Verdict {
        let (from, budget_bytes) = match cx.config().carry {
            Carry::Classic if cx.config().keeps(Safeguard::CarryOrWait) => (carried_end, usize::MAX),
            Carry::Bounded { percent } => (carried_end.max(self.stable()), payload_bytes * percent as usize / 100),
            Carry::Classic | Carry::Pessimistic => (self.stable(), 0),
        };
        let mut carried_bytes = 0;
        for step in self.log.range(from, log_end) {
            carried_bytes += step.size_bytes();
            if carried_bytes > budget_bytes {
                return Verdict::Wait;
            }
        }
        Verdict::Go((carried_bytes > 0).then(|| self.log.copy(from, log_end)))
    }
}
