//! Setting up a job's topics, and checking that Kafka and the control store remember the same job.

use super::Kafka;
use super::client::{Topic, TopicSettings};
use super::pins::{AllPins, Pin};
use super::positions::Positions;
use crate::{Error, Result};
use futures::future::try_join_all;

/// A rollback reads a whole partition of the ledger for each task, and so reads the ledger about this many times.
const TASKS_PER_PARTITION: u32 = 8;
const OWN_PARTITIONS_MAX: u32 = 128;

impl Kafka {
    /// It may be repeated, and cut short at any point.
    pub(super) async fn claim_new(&self) -> Result<()> {
        let pins = self.pins.all().await?;
        for output in &self.job.outputs {
            self.refuse_if_written(output, &pins).await?;
        }
        let partitions = own_partitions(self.job.tasks, self.job.workers);
        let own = self.own_topics().map(|name| (name, TopicSettings::Kept { partitions }));
        let outputs = self.job.outputs.iter().map(|name| (name.clone(), TopicSettings::Default));
        try_join_all(outputs.chain(own).map(|(name, settings)| self.adopt(name, settings))).await?;
        if let Err(error) = self.delete_abandoned_ledgers(&pins).await {
            tracing::warn!("cannot delete the ledger of an earlier run: {error}");
        }
        Ok(())
    }

    /// An instance whose positions have been deleted can never go on, so nothing will read its ledger. Any other might:
    /// its control store may only be elsewhere.
    async fn delete_abandoned_ledgers(&self, pins: &AllPins) -> Result<()> {
        let others = pins.values().filter(|pin| pin.instance != self.job.instance);
        for ledger in others.filter(|pin| pin.name == self.ledger_name(pin.instance)) {
            let Some(positions) = pins.get(&(ledger.instance, self.positions_name(ledger.instance))) else { continue };
            if self.exists(ledger).await? && !self.exists(positions).await? {
                self.client.delete_topic(&ledger.topic()).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn claim_again(&self) -> Result<()> {
        let pins = self.pins.all().await?;
        for name in self.own_topics() {
            let pin = pins.get(&(self.job.instance, name)).ok_or_else(|| {
                Error::Fatal(format!(
                    "the control store knows job {:?} as instance {:016x}, but {} has no record of it, so nothing \
                     tells what it has committed; check that these are the right brokers, or start it afresh \
                     (see docs/kafka.md)",
                    self.job.name,
                    self.job.instance,
                    self.pins.topic()
                ))
            })?;
            self.client.expect(&pin.topic()).await?;
        }
        for output in &self.job.outputs {
            if !pins.contains_key(&(self.job.instance, output.clone())) {
                self.adopt(output.clone(), TopicSettings::Default).await?;
            }
        }
        Ok(())
    }

    fn own_topics(&self) -> [String; 2] {
        [self.ledger_name(self.job.instance), self.positions_name(self.job.instance)]
    }

    async fn adopt(&self, name: String, settings: TopicSettings) -> Result<Pin> {
        let topic = Topic::named(&name);
        self.client.ensure_topic(&topic, settings).await?;
        // An output is read only when Kafka has just failed, which would be a bad time to find an ACL missing.
        self.client.check_readable(&topic.partition(0)).await?;
        self.pins.get_or_pin(&name).await
    }

    /// Refuses an output that another instance had too, if that instance committed anything.
    async fn refuse_if_written(&self, output: &str, pins: &AllPins) -> Result<()> {
        let Some(layout) = self.client.describe_surely(&Topic::named(output)).await? else { return Ok(()) };
        let rivals = pins.values().filter(|pin| pin.id == layout.id.as_u128() && pin.instance != self.job.instance);
        for positions in rivals.filter_map(|pin| pins.get(&(pin.instance, self.positions_name(pin.instance)))) {
            if self.has_committed(positions).await? {
                return Err(Error::Fatal(format!(
                    "an earlier run of job {:?} has written to topic {output:?}, and this control store knows nothing \
                     of it, so starting now would write everything twice; use that run's control store or folder, \
                     or to start afresh on purpose, delete topic {:?} or give the job another name",
                    self.job.name, positions.name
                )));
            }
        }
        Ok(())
    }

    /// Whether the very topic that was pinned is still there.
    async fn exists(&self, pin: &Pin) -> Result<bool> {
        let found = self.client.describe_surely(&Topic::named(&pin.name)).await?;
        Ok(found.is_some_and(|layout| layout.id.as_u128() == pin.id))
    }

    async fn has_committed(&self, positions: &Pin) -> Result<bool> {
        if !self.exists(positions).await? {
            return Ok(false);
        }
        let topic = positions.topic();
        for index in 0..positions.partitions {
            if Positions::new(self.client.clone(), topic.partition(index)).any_committed().await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Tasks are dealt out in turn, to workers and to partitions alike. So if this number divides the workers', all of a
/// worker's tasks share a partition, and its write to the ledger is one request.
fn own_partitions(tasks: u32, workers: u32) -> u32 {
    let most = tasks.div_ceil(TASKS_PER_PARTITION).next_power_of_two().min(OWN_PARTITIONS_MAX);
    (most / 2 + 1..=most).rfind(|count| workers.is_multiple_of(*count)).unwrap_or(most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_worker_of_a_large_job_writes_to_one_partition_of_the_ledger() {
        assert_eq!([192, 600, 1000].map(|workers| own_partitions(3072, workers)), [96, 120, 125]);
        // With few workers that would make a rollback read too much.
        assert_eq!(own_partitions(3072, 8), OWN_PARTITIONS_MAX);
    }
}
