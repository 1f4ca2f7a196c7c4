//! For how long this worker has been alone in missing a broker.
//!
//! Only a leader can tell that, since it compares the hearings. But leaders stall and are replaced, so the worker keeps the
//! count. The count stands still while no leader says so, as when the broker is away for all, and ends when the broker answers.

use crate::Time;
use crate::message::{Broker, Reach, StoreReach};
use std::collections::BTreeMap;
use std::time::Duration;

/// For each broker that is lost: the time so far, and when a leader last said so.
#[derive(Default)]
pub struct Tally(BTreeMap<Broker, (Duration, Option<Time>)>);

impl Tally {
    /// Takes an [`Order::Alone`](crate::message::Order::Alone). One vouches for a `silence` at most.
    pub fn on_alone(&mut self, now: Time, silence: Duration, broker: Broker) {
        if let Some((total, told_at)) = self.0.get_mut(&broker) {
            *total += told_at.replace(now).map_or(Duration::ZERO, |at| now.saturating_sub(at).min(silence));
        }
    }

    /// Takes each of the worker's hearings, and adds the counts.
    pub fn complete(&mut self, StoreReach(mut brokers): StoreReach) -> StoreReach {
        let lost = brokers.iter().filter(|(_, reach)| *reach == Reach::Lost).map(|(broker, _)| *broker);
        self.0 = lost.map(|broker| (broker, self.0.get(&broker).copied().unwrap_or_default())).collect();
        let counted = self.0.iter().filter(|(_, (total, _))| !total.is_zero());
        brokers.extend(counted.map(|(broker, (total, _))| (*broker, Reach::LostAloneFor(*total))));
        StoreReach(brokers)
    }
}
