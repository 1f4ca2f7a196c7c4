//! Shutting out the earlier runs of a job, before a new one writes to their outputs.
//!
//! Nothing shows that a run has ended: it may only be cut off, with writes on their way. So it first loses its claim, which
//! a sink reads between its open and its first write. Then all its sinks are fenced, as a rollback would fence them.

use super::Kafka;
use super::client::{ScanEnd, Topic};
use super::output::OPENS_PER_BROKER;
use super::pins::{AllPins, Pin};
use crate::{Error, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use tarn_protocol::TaskId;

impl Kafka {
    /// Fences the instances that have had one of this job's outputs, and gives them. Call it once no rival is left to refuse.
    pub(super) async fn shut_out_rivals(&self, pins: &AllPins) -> Result<BTreeSet<u64>> {
        let mut fenced = BTreeSet::new();
        for (output, claims) in self.rivals(pins) {
            if self.exists(claims).await? {
                // It has given this output up, or it came second to the topic and so has never written to it.
                if output.is_unwritten || self.exists(output).await? {
                    continue;
                }
                self.revoke(claims).await?;
            }
            if fenced.insert(claims.instance) {
                self.fence_run(claims.instance, pins).await?;
            }
        }
        Ok(fenced)
    }

    async fn revoke(&self, claims: &Pin) -> Result<()> {
        let partition = claims.topic().partition(0);
        loop {
            let claim = self.claim_in(&partition, ScanEnd::Acknowledged).await?;
            let is_lost = claim.version > 0 && claim.value.is_empty();
            if is_lost || self.swap_claim_in(&partition, claim.version, Bytes::new()).await? {
                return Ok(());
            }
        }
    }

    /// Returns once Kafka refuses every write of an instance that has lost its claim.
    async fn fence_run(&self, instance: u64, pins: &AllPins) -> Result<()> {
        let Some(bookmarks) = pins.get(&(instance, self.bookmarks_name(instance))) else { return Ok(()) };
        // Tarn deletes them only after a fence.
        if !self.exists(bookmarks).await? {
            return Ok(());
        }
        // Only Kafka knows all the sinks that the run has had. An id that moves between brokers can slip through one listing.
        let (prefix, mut fenced, mut wires) = (self.own_name(instance, ""), BTreeSet::new(), BTreeSet::new());
        for _ in 0..2 {
            let ids = self.client.transactional_ids().await?;
            let tasks = ids.iter().filter_map(|id| id.strip_prefix(&prefix)?.parse().ok().map(TaskId));
            let fences = Vec::from_iter(tasks.filter(|it| fenced.insert(*it)).map(|it| self.fence_sink(bookmarks, it)));
            match stream::iter(fences).buffer_unordered(OPENS_PER_BROKER).try_concat().await {
                Err(Error::Fenced) => return Err(Error::Unavailable("an earlier run is still opening sinks".into())),
                named => wires.extend(named?),
            }
        }
        // An output that has been created again has no marker, and its leaders have not been asked about the wires.
        let mut partitions = Vec::new();
        for topic in self.job.outputs.iter().map(|name| Topic::named(name)) {
            let count = self.client.describe(&topic).await?.map_or(0, |layout| layout.partitions());
            partitions.extend((0..count).map(|index| topic.partition(index)));
        }
        for wire in wires {
            self.wires(instance).trip(wire, &partitions).await?;
        }
        Ok(())
    }

    /// An instance whose claims have been deleted can never go on, so nothing will read its other topics. Any other
    /// might: its control store may only be elsewhere. Wires stay for as long as a late batch could bear them.
    pub(super) async fn delete_abandoned_topics(&self, pins: &AllPins, fenced: &BTreeSet<u64>) -> Result<()> {
        let is_others_claims =
            |pin: &&Pin| pin.instance != self.job.instance && pin.name == self.claims_name(pin.instance);
        for claims @ &Pin { instance, .. } in Vec::from_iter(pins.values().filter(is_others_claims)) {
            if self.exists(claims).await? {
                continue;
            }
            if !fenced.contains(&instance) {
                self.fence_run(instance, pins).await?;
            }
            for name in self.own_topics(instance) {
                if let Some(pin) = pins.get(&(instance, name))
                    && self.exists(pin).await?
                {
                    self.client.delete_topic(&pin.topic()).await?;
                }
            }
            self.wires(instance).delete_outlived_at(self.ledger_unix_us().await? / 1000).await?;
        }
        Ok(())
    }
}
