//! Rule 2: a frame leaves when the decisions that made it will be on f other hosts on arrival.

use super::standbys::Standbys;
use crate::log::{Log, Steps};
use crate::replica::Cx;
use crate::{Carry, Epoch, Safeguard, TaskId, WorkerId};

/// The rule, as it stands for one task at one moment.
pub(super) struct Rule<'a> {
    log: &'a Log,
    /// How much of the log each listed standby has acknowledged, the slowest first.
    acked: Vec<(u64, WorkerId)>,
    handing_over: bool,
}

/// What may be done with some frames.
pub(super) enum Verdict {
    Go(Option<Steps>),
    Wait,
}

impl<'a> Rule<'a> {
    pub fn new(cx: &Cx, task: TaskId, log: &'a Log, standbys: &Standbys) -> Rule<'a> {
        let mut acked: Vec<_> = standbys.steps_acked().collect();
        acked.sort_unstable();
        if !cx.config().keeps(Safeguard::CarryOrWait) {
            acked.clear();
        }
        Rule { log, acked, handing_over: cx.placement(task).is_handing_over() }
    }

    /// How much of the log every standby has. Frames made within it need nothing carried.
    pub fn stable(&self) -> u64 {
        self.acked.first().map_or(u64::MAX, |(acked, _)| *acked)
    }

    /// Changes whenever frames that had to wait might no longer.
    pub fn version(&self, cx: &Cx) -> (Epoch, u64) {
        (cx.assignment().epoch, self.acked.iter().map(|(acked, _)| acked).sum())
    }

    /// How much of the log would be safe if it were carried to `consumer`.
    pub fn reach(&self, cx: &Cx, consumer: TaskId) -> u64 {
        let placement = cx.placement(consumer);
        // A handover drops a copy on purpose, and must not use up one of the f failures that are tolerated.
        if cx.config().carry == Carry::Pessimistic || self.handing_over || placement.is_handing_over() {
            return self.stable();
        }
        // The consumer can stand in for the slowest standby alone, and only from a host that has no other copy.
        let mut others = self.acked.iter().skip(1).map(|(_, worker)| *worker).chain([cx.shared.me]);
        if others.any(|worker| cx.assignment().share_host(worker, placement.primary)) {
            return self.stable();
        }
        self.acked.get(1).map_or(u64::MAX, |(acked, _)| *acked)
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
