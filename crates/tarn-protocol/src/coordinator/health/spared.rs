//! The last copies for whose sake the other ends of broken links have been evicted.
//!
//! Each such eviction ends the complaint, and so the wait for the last resort. If the last copy is the one that is cut off,
//! its peers would go and come back by turns for ever. So that wait counts from the first of them.

use super::{Fault, Finding, Health, Stall};
use crate::coordinator::failover::takeover::survives;
use crate::message::Trouble;
use crate::{Assignment, Record, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Spared(BTreeMap<WorkerId, Cost>);

/// The names of the peers that have gone in one worker's place, and when the first and the last did.
struct Cost {
    peers: BTreeSet<String>,
    first_at: Time,
    last_at: Time,
}

impl Health {
    /// Notes the broken links of the workers that are heard, and have been evicted since `old`. Spares do so too.
    pub(super) fn note_spared(&mut self, now: Time, old: &Assignment) {
        let evicted = old.members.iter().filter(|it| self.assignment.member(it.id).is_none());
        for peer in evicted.filter(|it| self.heartbeats.is_prompt(now, it.id)) {
            let is_apart =
                |id: &_| self.complaints.since(peer.id, *id).or(self.complaints.since(*id, peer.id)).is_some();
            for worker in self.assignment.members.iter().map(|member| member.id).filter(is_apart) {
                let cost =
                    self.spared.0.entry(worker).or_insert(Cost { peers: BTreeSet::new(), first_at: now, last_at: now });
                cost.peers.insert(peer.name.clone());
                cost.last_at = now;
            }
        }
        if self.assignment.rollback != old.rollback {
            self.spared.0.clear();
        }
    }

    /// Forgets those that have got their standbys, or have cost nobody a place since their peers were let in again.
    pub(super) fn review_spared(&mut self, now: Time, record: &Record) {
        let memory = self.policy.last_resort + self.policy.aftermath;
        self.spared.0.retain(|worker, cost| now < cost.last_at + memory && !survives(record, &[*worker]));
    }

    /// The last copy that should be given up, rather than one more peer for this stall.
    pub(super) fn spared_too_long(&self, now: Time, stall: &Stall) -> Option<Finding> {
        let ends = stall.troubles.iter().filter_map(|trouble| match *trouble {
            Trouble::Link { accuser, accused } => Some([accuser, accused]),
            Trouble::Deaf(_) => None,
        });
        // If the job has got on meanwhile, those evictions did help.
        let is_held_up = self.price.lag() >= self.policy.last_resort;
        ends.flatten().filter(|end| !stall.finding.workers.contains(end)).find_map(|worker| {
            let Cost { peers, first_at, .. } = self.spared.0.get(&worker)?;
            (is_held_up && peers.len() >= 2 && now >= *first_at + self.policy.last_resort).then(|| Finding {
                workers: vec![worker],
                fault: Fault::Unreachable,
                evidence: format!(
                    "{} peers have gone in its place in {} ms",
                    peers.len(),
                    (now - *first_at).as_millis()
                ),
                also_suspected: vec![worker],
            })
        })
    }
}
