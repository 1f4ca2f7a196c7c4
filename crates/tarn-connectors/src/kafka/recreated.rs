//! Outputs that their owner has emptied, by deleting them and creating them again.
//!
//! The job goes on in the new topic, but must first win it as it won the old one: by a pin that comes before any rival's.

use super::Kafka;
use super::client::Topic;
use super::pins::Pin;
use crate::{Error, Result};

impl Kafka {
    /// Makes sure that the output which the client knows by this name is the job's, and gives its id. A writer that deals
    /// keys to another number of `partitions` than the pin has must be opened again.
    pub(super) async fn own_output(&self, topic: &Topic, partitions: u32) -> Result<u128> {
        let (id, mut pin) = (self.client.topic_id(topic).await?.as_u128(), self.pins.get(&topic.name).await?);
        // The process that made a replacement may have found a rival ahead of it.
        if pin.id != id || pin.replaces.is_some() && !self.won_outputs.lock().contains(&id) {
            pin = Box::pin(self.pin_anew(&topic.name)).await?;
        }
        match pin.partitions == partitions {
            true => Ok(pin.id),
            false => {
                Err(Error::Unavailable(format!("{topic} has been created again, with {} partitions", pin.partitions)))
            }
        }
    }

    /// Pins the topic that has an output's name now, unless another process has. It is fatal if another run came first.
    pub(super) async fn pin_anew(&self, name: &str) -> Result<Pin> {
        let mut pins = self.pins.all().await?;
        let (former, layout) = (self.pins.get(name).await?, self.client.expect(&Topic::named(name)).await?);
        let (id, partitions) = (layout.id.as_u128(), layout.partitions());
        if former.id != id {
            self.refuse_rivals(&pins).await?;
            let (replaces, first_id) = (Some(former.id), Some(former.for_reading().id));
            self.pins.add(&Pin { id, partitions, replaces, first_id, ..former }).await?;
            pins = self.pins.all().await?;
        }
        self.refuse_rivals(&pins).await?;
        let pin = pins.remove(&(self.job.instance, name.to_owned())).filter(|pin| pin.id == id);
        let pin =
            pin.ok_or_else(|| Error::Unavailable(format!("the brokers do not yet agree which topic {name:?} is")))?;
        self.won_outputs.lock().insert(id);
        Ok(pin)
    }
}
