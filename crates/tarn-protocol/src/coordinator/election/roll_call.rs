//! Whether a reset is the worker's failure, or that of the leader's own host.
//!
//! A firewall that rejects what a host sends resets its connections one after another. A leader there that evicted each
//! worker at once would leave tasks' last copies on its own failing host. So if that host has members too, the leader
//! first calls the roll, and any answer from another host shows that it can still reach them. With no answer it waits a
//! little, so that a spare can act first.

use crate::coordinator::health::{Fault, Finding};
use crate::coordinator::{Action, Coordinator};
use crate::message::{Order, Report, RollCall};
use crate::{Epoch, Member, Time, WorkerId};

/// A roll that is being called.
#[derive(Clone, Copy)]
pub(crate) struct Calling {
    epoch: Epoch,
    first_at: Time,
    last_at: Time,
}

impl Coordinator {
    /// Whether these evictions must wait. It has to be asked at each judgement, so that no old answer counts.
    pub(crate) fn awaits_roll_call(&mut self, now: Time, findings: &[Finding]) -> bool {
        let epoch = self.record.assignment.epoch;
        let earlier = self.election.calling.take().filter(|calling| calling.epoch == epoch);
        if !self.may_be_own_fault(now, findings) {
            return false;
        }
        let calling = self.election.calling.insert(earlier.unwrap_or(Calling { epoch, first_at: now, last_at: now }));
        let is_answer = |call: RollCall| call.leader == self.me && call.at >= calling.first_at;
        let is_witness = |(member, report): (&Member, &Report)| {
            self.host.as_ref() != Some(&member.host) && report.roll_call.is_some_and(is_answer)
        };
        if self.contacts.all().any(is_witness) {
            return false;
        }
        if earlier.is_none() || now >= calling.last_at + self.config.heartbeat_interval() {
            calling.last_at = now;
            self.actions.push_back(Action::Broadcast(Order::RollCall(RollCall { leader: self.me, at: now })));
        }
        true
    }

    /// Whether a worker of another host has just been reset, while this host has members that would take its place.
    fn may_be_own_fault(&self, now: Time, findings: &[Finding]) -> bool {
        let assignment = &self.record.assignment;
        let is_here = |member: &Member| self.host.as_ref() == Some(&member.host);
        let is_doubtful = |worker: &WorkerId| {
            assignment.member(*worker).is_some_and(|member| !is_here(member))
                && !self.health.heartbeats.has_been_silent(now, *worker, self.health.policy.settling)
        };
        let mut reset = findings.iter().filter(|it| it.fault == Fault::Reset).flat_map(|it| &it.workers);
        reset.any(is_doubtful) && assignment.members.iter().any(is_here)
    }
}
