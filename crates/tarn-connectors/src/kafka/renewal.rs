//! Letting a job take to other topics of the same names.
//!
//! Every process caches the pins. A job that is reshaped, or goes on by a waiver, starts a new
//! *generation* of pins instead. Its leader copies the old ones into that, but for those which the operator gave up.

use super::Kafka;
use super::client::Topic;
use super::pins::{Pin, Pins};
use crate::Renewal;
use crate::{Error, Result};
use std::sync::Arc;
use tarn_protocol::{Epoch, Halt};

impl Kafka {
    /// The same stores, for [this generation](tarn_protocol::Assignment::generation) of the job.
    pub fn in_generation(self, generation: Epoch) -> Kafka {
        Kafka { pins: Arc::new(Pins::new(self.client.clone(), &self.job, generation)), ..self }
    }

    /// Starts this generation, before its first claim. It may be repeated, and cut short at any point.
    pub async fn renew(&self, renewal: &Renewal) -> Result<()> {
        let (instance, generation, own_topics) =
            (self.job.instance, self.pins.generation, self.own_topics(self.job.instance));
        let pins = self.pins.all().await?;
        for pin in pins.values().filter(|pin| pin.instance == instance && pin.generation < generation) {
            // Bookmarks stay, since they say which partitions to fence. A new generation reads nothing else in them.
            if renewal.forgets_positions && pin.name == self.positions_name(instance) {
                self.client.delete_topic(&pin.topic()).await?;
                // The broker that is asked next may not have heard yet.
                if self.exists(pin).await? {
                    return Err(Error::Unavailable(format!("Kafka has yet to delete {}", pin.topic())));
                }
            }
            let is_dropped = match own_topics.contains(&pin.name) {
                true => renewal.replaces_missing && !self.exists(pin).await?,
                // A topic that is an output too keeps its pin while it exists.
                false => renewal.forgotten_inputs.contains(&pin.name) && !self.exists(&pin.for_reading()).await?,
            };
            // An output may come back after its topic has been deleted. The claim then pins the new one.
            let topic = Topic::named(&pin.name);
            if self.job.outputs.contains(&pin.name) && self.client.describe(&topic).await?.is_none() {
                self.client.ensure_topic(&topic, self.output_settings().await?).await?;
            }
            if !is_dropped {
                let gained = if renewal.widens_outputs { self.gained_partitions(pin).await? } else { 0 };
                let (partitions, is_unwritten) = (pin.partitions + gained, !self.job.outputs.contains(&pin.name));
                self.pins.add(&Pin { generation, partitions, replaces: None, is_unwritten, ..pin.clone() }).await?;
            }
        }
        if renewal.replaces_missing {
            return self.adopt_own_topics().await;
        }
        // The claim would fail too, but for a reason that a job which is reshaping may not waive.
        for pin in pins.values().filter(|pin| pin.instance == instance && own_topics.contains(&pin.name)) {
            if !self.exists(pin).await? {
                let topic = pin.topic();
                return Err(Error::Fatal(Halt::store_loss(format!(
                    "{topic} has been deleted, or deleted and created again"
                ))));
            }
        }
        Ok(())
    }

    /// How many partitions have been added to an output since it was pinned. Other topics gain none.
    pub(super) async fn gained_partitions(&self, pin: &Pin) -> Result<u32> {
        if !self.job.outputs.contains(&pin.name) {
            return Ok(0);
        }
        let layout = self.client.describe(&Topic::named(&pin.name)).await?.filter(|it| it.id.as_u128() == pin.id);
        Ok(layout.map_or(0, |layout| layout.partitions().saturating_sub(pin.partitions)))
    }

    /// Fails if the pins of the job's own topics are gone. Without them not even its claim can be renewed.
    pub async fn check_pins(&self) -> Result<()> {
        let (instance, pins) = (self.job.instance, self.pins.all().await?);
        if self.own_topics(instance).into_iter().all(|name| pins.contains_key(&(instance, name))) {
            return Ok(());
        }
        Err(Error::Fatal(Halt::store_loss(format!(
            "{} has no record of the job; check that these are the right brokers",
            self.pins.topic()
        ))))
    }

    /// Makes sure that the job's claim can be read, even if its pins are gone. No waiver replaces the claim, since
    /// nothing else keeps two histories from one output.
    pub async fn find_claim(&self) -> Result<()> {
        let name = self.claims_name(self.job.instance);
        if self.client.describe_surely(&Topic::named(&name)).await?.is_none() {
            return Err(Error::fatal(format!(
                "Kafka has no topic {name:?}, so these are the wrong brokers, or this run of the job has been retired"
            )));
        }
        if !self.pins.all().await?.contains_key(&(self.job.instance, name.clone())) {
            self.pins.get_or_pin(&name).await?;
        }
        Ok(())
    }

    /// Whether the topic that says what the sinks have committed is gone, or nothing tells which topic that is.
    pub async fn has_lost_positions(&self) -> Result<bool> {
        match self.pins.all().await?.get(&(self.job.instance, self.progress_name())) {
            Some(pin) => Ok(!self.exists(pin).await?),
            None => Ok(true),
        }
    }
}
