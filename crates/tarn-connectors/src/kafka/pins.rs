//! What an instance of a job found when it first used each topic, kept so that all its processes agree for good.
//!
//! A topic's id tells it from a later one of the same name. Its number of partitions decides where keys and tasks go,
//! however many are added in that generation. Pins are only ever appended, and the first for an instance, a generation and a topic counts.
//! `renewal.rs` says when a job starts another generation, and `recreated.rs` how one pin of an output replaces another.

use super::client::{Client, Partition, ScanEnd, Scanned, Topic, TopicSettings};
use crate::{Error, JobIdentity, Message, Result};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tarn_protocol::{Epoch, TaskId};
use uuid::Uuid;

const KEY: &[u8] = b"pin";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pin {
    pub instance: u64,
    pub generation: Epoch,
    pub name: String,
    pub id: u128,
    pub partitions: u32,
    /// Whether each partition of its first half shared no broker with its counterpart in the second. For the ledger
    /// that decides where entries go, wherever the replicas are moved later.
    pub is_paired: bool,
    /// For an output that has been created again: the id in the pin that this one replaces. It counts only in place of that.
    pub replaces: Option<u128>,
    /// And the id that the job first knew by this name.
    pub first_id: Option<u128>,
    /// Whether it is the copy of an earlier pin, in a generation that does not write the topic.
    pub is_unwritten: bool,
    /// Where it was found, which tells who came first.
    #[serde(skip)]
    pub offset: u64,
}

impl Pin {
    /// This very topic, and no other of its name.
    pub fn topic(&self) -> Topic {
        Topic { id: Some(Uuid::from_u128(self.id)), ..Topic::named(&self.name) }
    }

    /// The pin of the topic to which a source's offsets belong. Only sinks go on in a topic that has been created again.
    pub fn for_reading(&self) -> Pin {
        Pin { id: self.first_id.unwrap_or(self.id), ..self.clone() }
    }

    /// The partition of one of Tarn's own topics that serves a task.
    pub fn partition_for(&self, task: TaskId) -> Partition {
        self.topic().partition(task.0 % self.partitions)
    }
}

/// The latest generation's pins, by instance and topic name.
pub type AllPins = BTreeMap<(u64, String), Pin>;

pub struct Pins {
    client: Arc<Client>,
    partition: Partition,
    instance: u64,
    pub generation: Epoch,
    /// Some of this instance's pins. Of this generation's, only that of an output which has been deleted can be out of date.
    known: RwLock<BTreeMap<String, Pin>>,
}

impl Pins {
    pub fn new(client: Arc<Client>, job: &JobIdentity, generation: Epoch) -> Pins {
        let partition = Topic::named(&format!("tarn-{}-pins", job.name)).partition(0);
        Pins { client, partition, instance: job.instance, generation, known: RwLock::default() }
    }

    pub fn topic(&self) -> &Topic {
        &self.partition.topic
    }

    /// Every instance's pins. If their topic is not there it is created, and so there are none.
    pub async fn all(&self) -> Result<AllPins> {
        self.client.ensure_topic(self.topic(), TopicSettings::Kept { partitions: 1 }).await?;
        self.load(ScanEnd::Acknowledged).await
    }

    /// Every instance's pins, but perhaps the very latest. It writes nothing.
    pub async fn peek(&self) -> Result<AllPins> {
        if self.client.describe(self.topic()).await?.is_none() {
            return Ok(AllPins::new());
        }
        self.load(ScanEnd::Visible).await
    }

    /// The pin of a topic that the job's claim covers.
    pub async fn get(&self, name: &str) -> Result<Pin> {
        self.get_since(name, self.generation).await
    }

    /// The same, for a topic that no generation since `oldest` can have replaced.
    pub async fn get_since(&self, name: &str, oldest: Epoch) -> Result<Pin> {
        self.find(name, oldest).await?.ok_or_else(|| {
            Error::Unavailable(format!("the job has not yet claimed topic {name:?}: {} does not list it", self.topic()))
        })
    }

    /// The topic's pin, which is made now if there is none.
    pub async fn get_or_pin(&self, name: &str) -> Result<Pin> {
        if let Some(pin) = self.find(name, self.generation).await? {
            return Ok(pin);
        }
        let layout = self.client.expect(&Topic::named(name)).await?;
        let (id, partitions) = (layout.id.as_u128(), layout.partitions());
        let (instance, generation) = (self.instance, self.generation);
        let is_paired = layout.is_paired();
        self.add(&Pin { instance, generation, name: name.to_owned(), id, partitions, is_paired, ..Pin::default() })
            .await?;
        // Another process may have got there first.
        self.load(ScanEnd::Acknowledged).await?;
        self.get(name).await
    }

    pub async fn add(&self, pin: &Pin) -> Result<()> {
        let value = postcard::to_stdvec(pin).expect("a pin is plain data");
        self.client.append_one(&self.partition, Message::new(Some(KEY), &value)).await.map(drop)
    }

    async fn find(&self, name: &str, oldest: Epoch) -> Result<Option<Pin>> {
        let look = || self.known.read().get(name).filter(|pin| pin.generation >= oldest).cloned();
        if let Some(pin) = look() {
            return Ok(Some(pin));
        }
        // Boxed because it is rare, and would make the future of every append several times larger.
        Box::pin(self.load(ScanEnd::Visible)).await?;
        Ok(look())
    }

    async fn load(&self, end: ScanEnd) -> Result<AllPins> {
        let note = |all: &mut AllPins, scanned: Scanned<'_>| {
            // The pins of stored formats up to 24 end up to four fields early.
            let pin =
                postcard::from_bytes::<Pin>(&[scanned.value, &[0; 4]].concat()).ok().filter(|pin| pin.partitions > 0);
            let pin = pin.ok_or_else(|| foreign(&self.partition, &scanned))?;
            let key = (pin.instance, pin.name.clone());
            // A run keeps its claims through all generations, and whoever has lost its record must find them.
            let is_future = pin.instance == self.instance
                && pin.generation > self.generation
                && !pin.name.ends_with(&format!("-{:016x}-claims", self.instance));
            let gives_way = |held: &Pin| {
                held.generation < pin.generation || held.generation == pin.generation && pin.replaces == Some(held.id)
            };
            if !is_future && all.get(&key).is_none_or(gives_way) {
                // A copy keeps its original's place.
                let offset = all.get(&key).filter(|held| held.id == pin.id).map_or(scanned.offset, |held| held.offset);
                all.insert(key, Pin { offset, ..pin });
            }
            Ok(())
        };
        let (all, _) = self.client.scan(&self.partition, end, note).await?;
        let mut known = self.known.write();
        for pin in all.values().filter(|pin| pin.instance == self.instance) {
            // An earlier scan may end later.
            if known.get(&pin.name).is_none_or(|held| (held.generation, held.offset) < (pin.generation, pin.offset)) {
                known.insert(pin.name.clone(), pin.clone());
            }
        }
        Ok(all)
    }
}

/// The error for a message in one of Tarn's topics that Tarn cannot have written.
pub fn foreign(partition: &Partition, scanned: &Scanned<'_>) -> Error {
    Error::fatal(format!("offset {} of {partition} holds a message that is not Tarn's", scanned.offset))
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_kafka_pins: Pin);
