//! The two ends of a numbered flow that outlives any connection. Frames, steps and cuts all travel this way.
//!
//! Nothing is sent twice on a guess. A sender that has heard nothing new for a while sends a *probe*, an empty message
//! that says where it is. Only a receiver that sees a gap asks for a resend, so a slow link is never made slower.

use crate::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A receiver's word on a flow.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// It has everything below this number.
    pub received: u64,
    /// What was sent from there on is lost.
    pub resend: bool,
}

/// The sender's end.
#[derive(Debug, Default)]
pub(crate) struct Outflow {
    pub sent: u64,
    pub acked: u64,
    quiet_since: Option<Time>,
}

impl Outflow {
    pub fn starting_at(first: u64) -> Outflow {
        Outflow { sent: first, acked: first, quiet_since: None }
    }

    pub fn on_receipt(&mut self, receipt: Receipt) {
        // A receipt that says nothing new must not put off the probe: the request for a resend may have been lost.
        if receipt.received > self.acked || receipt.resend {
            self.quiet_since = None;
        }
        self.acked = self.acked.max(receipt.received);
        self.sent = if receipt.resend { self.acked } else { self.sent.max(self.acked) };
    }

    /// Nothing below `floor` is needed any more.
    pub fn on_floor(&mut self, floor: u64) {
        (self.sent, self.acked) = (self.sent.max(floor), self.acked.max(floor));
    }

    /// Called at each sweep, with whether anything is expected from the receiver. Says whether to probe now.
    pub fn probe_is_due(&mut self, now: Time, waiting: bool, patience: Duration) -> bool {
        if !waiting {
            self.quiet_since = None;
            return false;
        }
        let due = now >= *self.quiet_since.get_or_insert(now) + patience;
        if due {
            self.quiet_since = Some(now);
        }
        due
    }
}

/// The receiver's end.
#[derive(Debug, Default)]
pub(crate) struct Inflow {
    pub received: u64,
    /// Whether the present gap has been reported. Whatever was in flight behind it must not each cause a resend.
    gap_reported: bool,
    resend: bool,
}

impl Inflow {
    pub fn starting_at(received: u64) -> Inflow {
        Inflow { received, ..Inflow::default() }
    }

    /// Takes `count` items numbered from `first`. Gives how many of them are repeats, or `None` if they follow a gap.
    pub fn accept(&mut self, first: u64, count: usize) -> Option<usize> {
        if first > self.received {
            self.resend |= count == 0;
            self.refuse();
            return None;
        }
        let repeats = (self.received - first).min(count as u64);
        self.received += count as u64 - repeats;
        self.gap_reported = false;
        Some(repeats as usize)
    }

    /// Treats some items as if they had been lost.
    pub fn refuse(&mut self) {
        self.resend |= !std::mem::replace(&mut self.gap_reported, true);
    }

    pub fn wants_resend(&self) -> bool {
        self.resend
    }

    pub fn receipt(&mut self) -> Receipt {
        Receipt { received: self.received, resend: std::mem::take(&mut self.resend) }
    }
}

/// The first items whose sizes fit in `limit_bytes`, and always at least one.
pub(crate) fn take_bytes<T>(
    items: impl Iterator<Item = T>,
    limit_bytes: usize,
    size: impl Fn(&T) -> usize,
) -> impl Iterator<Item = T> {
    let mut total = 0;
    items.enumerate().map_while(move |(index, item)| {
        total += size(&item);
        (index == 0 || total <= limit_bytes).then_some(item)
    })
}
