//! Which brokers there are, and which of them leads each partition or coordinates each group and transaction.

use super::Client;
use super::failure::{Attempt, Failure, check, only};
use super::placement::Seat;
use crate::{Error, Result};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::{BrokerId, FindCoordinatorRequest, MetadataRequest, MetadataResponse, TopicName};
use kafka_protocol::protocol::StrBytes;
use std::collections::HashMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use uuid::Uuid;

/// A topic by name, and perhaps by identity too.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Topic {
    pub name: TopicName,
    /// If this is set, it is fatal for the topic to be deleted, even if another takes its name.
    pub id: Option<Uuid>,
}

impl Topic {
    pub fn named(name: &str) -> Topic {
        Topic { name: TopicName(name.to_owned().into()), id: None }
    }

    pub fn partition(&self, index: u32) -> Partition {
        Partition { topic: self.clone(), index: index as i32 }
    }

    fn missing(&self) -> Failure {
        match self.id {
            Some(_) => Failure::suspect(format!(
                "{self} has been deleted, or deleted and created again, since this job began to use it"
            )),
            None => Failure::Stale(format!("{self} does not exist in Kafka; create it")),
        }
    }
}

impl fmt::Display for Topic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "topic {:?}", self.name.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Partition {
    pub topic: Topic,
    pub index: i32,
}

impl Partition {
    /// The same partition, of no other topic than the one with this id.
    pub fn with_topic_id(self, id: u128) -> Partition {
        Partition { topic: Topic { id: Some(Uuid::from_u128(id)), ..self.topic }, ..self }
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "partition {} of {}", self.index, self.topic)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Broker {
    pub id: i32,
    pub address: Arc<str>,
}

impl Broker {
    fn new(id: i32, host: &str, port: i32) -> Broker {
        let address = if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
        Broker { id, address: address.into() }
    }
}

/// Where a request about a partition goes, and what lets the broker tell whether that is still right.
pub(super) struct Route {
    pub broker: Broker,
    pub leader_epoch: i32,
    /// The broker has led without a break since this epoch, or longer.
    pub first_epoch: i32,
    pub topic_id: Uuid,
}

/// What is known of a topic that exists.
pub struct Layout {
    pub id: Uuid,
    leaders: Vec<Leader>,
    replicas: Vec<Vec<BrokerId>>,
    in_sync: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Leader {
    id: i32,
    epoch: i32,
    /// It has been seen to lead in every epoch from this one on.
    first_epoch: i32,
}

impl Leader {
    /// Kafka also raises the epoch when a follower is removed. But in an epoch that was not seen, another broker may have
    /// led, and this one have copied that one's log.
    fn after(self, known: Leader) -> Leader {
        let has_stayed = self.id == known.id && self.epoch <= known.epoch.saturating_add(1);
        Leader { first_epoch: if has_stayed { known.first_epoch } else { self.epoch }, ..self }
    }
}

impl Layout {
    pub fn partitions(&self) -> u32 {
        self.leaders.len() as u32
    }

    /// The brokers that should have a partition, the preferred leader first.
    pub fn replicas(&self, index: u32) -> &[BrokerId] {
        self.replicas.get(index as usize).map_or(&[], Vec::as_slice)
    }

    /// How many of them are in sync.
    pub fn in_sync(&self, index: u32) -> usize {
        self.in_sync.get(index as usize).copied().unwrap_or(0)
    }

    /// Whether each partition of the first half shares no broker with its counterpart in the second.
    pub fn is_paired(&self) -> bool {
        let (ones, others) = self.replicas.split_at(self.replicas.len() / 2);
        let is_apart = |(one, other): (&Vec<_>, &Vec<_>)| !one.iter().any(|broker| other.contains(broker));
        ones.len() == others.len() && ones.iter().zip(others).all(is_apart)
    }

    /// The broker that answered may be behind the one that answered before, so the later of each fact is kept.
    fn new(mut topic: MetadataResponseTopic, before: Option<&Layout>) -> Layout {
        let id = topic.topic_id;
        let mut leaders = before.filter(|before| before.id == id).map_or(Vec::new(), |before| before.leaders.clone());
        topic.partitions.sort_by_key(|partition| partition.partition_index);
        for (index, partition) in topic.partitions.iter().enumerate() {
            let (id, epoch) = (partition.leader_id.0, partition.leader_epoch);
            let leader = Leader { id, epoch, first_epoch: epoch };
            match leaders.get_mut(index) {
                Some(known) if known.epoch <= leader.epoch => *known = leader.after(*known),
                Some(_) => {}
                None => leaders.push(leader),
            }
        }
        Layout {
            id,
            leaders,
            in_sync: topic.partitions.iter().map(|partition| partition.isr_nodes.len()).collect(),
            replicas: topic.partitions.into_iter().map(|partition| partition.replica_nodes).collect(),
        }
    }
}

/// A broker that leaves again within this time never really came back.
const SAME_DEPARTURE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Metadata {
    brokers: Vec<Broker>,
    seats: Vec<Seat>,
    /// How many times a broker has been missing from an answer that was in the one before.
    departures: u64,
    /// When each last was. One that has been dropped may still answer and list itself, and so seem to leave again and again.
    departed_at: HashMap<i32, Instant>,
    controller_id: i32,
    pub(super) cluster_id: Option<StrBytes>,
    /// Every topic that has been asked about, with the last answer: `Ok(None)` if it does not exist.
    topics: HashMap<TopicName, Option<Attempt<Option<Arc<Layout>>>>>,
}

impl Metadata {
    pub(super) fn request(&self) -> MetadataRequest {
        let wanted = |name: &TopicName| MetadataRequestTopic::default().with_name(Some(name.clone()));
        let topics = self.topics.keys().map(wanted).collect();
        MetadataRequest::default().with_topics(Some(topics)).with_allow_auto_topic_creation(false)
    }

    pub(super) fn update(&mut self, response: MetadataResponse) {
        let brokers = response.brokers.iter().map(|each| Broker::new(each.node_id.0, &each.host, each.port)).collect();
        let before = std::mem::replace(&mut self.brokers, brokers);
        for broker in before.iter().filter(|broker| !self.brokers.contains(broker)) {
            let last = self.departed_at.insert(broker.id, Instant::now());
            self.departures += u64::from(last.is_none_or(|at| at.elapsed() >= SAME_DEPARTURE));
        }
        self.seats =
            response.brokers.iter().map(|each| (each.node_id.0, each.rack.as_deref().map(Into::into))).collect();
        (self.controller_id, self.cluster_id) = (response.controller_id.0, response.cluster_id);
        for topic in response.topics {
            let Some(name) = topic.name.clone() else { continue };
            let Some(known) = self.topics.get_mut(&name) else { continue };
            let before = known.take().and_then(|before| before.ok()).flatten();
            *known = Some(if topic.error_code == ResponseError::UnknownTopicOrPartition.code() {
                Ok(None)
            } else {
                check(topic.error_code, format_args!("describe topic {:?}", name.as_str()))
                    .map(|()| Some(Arc::new(Layout::new(topic, before.as_deref()))))
            });
        }
    }

    fn broker(&self, id: i32) -> Option<Broker> {
        self.brokers.iter().find(|broker| broker.id == id).cloned()
    }
}

/// What a coordinator coordinates.
#[derive(Clone, Copy)]
pub(super) enum Coordinated {
    Group = 0,
    Transaction = 1,
}

impl Client {
    /// The topic as it is now, or `None` if the broker that was asked knows of none by that name.
    pub async fn describe(&self, topic: &Topic) -> Result<Option<Arc<Layout>>> {
        self.metadata.write().topics.entry(topic.name.clone()).or_default();
        self.retry(|| async {
            self.refresh().await?;
            self.layout(topic).await
        })
        .await
    }

    /// Like [`Client::describe`], for a topic that should exist. Brokers get time to hear of a new one.
    pub async fn expect(&self, topic: &Topic) -> Result<Arc<Layout>> {
        self.describe(topic).await?;
        self.retry(|| self.existing_layout(topic)).await
    }

    /// The id that the topic had at the last refresh.
    pub async fn topic_id(&self, topic: &Topic) -> Result<Uuid> {
        Ok(self.retry(|| self.existing_layout(topic)).await?.id)
    }

    /// How many partitions the topic had at the last refresh.
    pub async fn known_partitions(&self, topic: &Topic) -> Result<u32> {
        Ok(self.retry(|| self.existing_layout(topic)).await?.partitions())
    }

    /// The epoch that the partition's leader had at the last refresh.
    pub async fn leader_epoch(&self, partition: &Partition) -> Result<i32> {
        Ok(self.retry(|| self.route(partition)).await?.leader_epoch)
    }

    /// The epochs up to that one in which the same broker is known to have led.
    pub async fn tenure(&self, partition: &Partition) -> Result<RangeInclusive<i32>> {
        self.retry(|| self.route(partition)).await.map(|route| route.first_epoch..=route.leader_epoch)
    }

    /// Learns what the partition's leader knows. Any other broker may be behind that.
    pub async fn refresh_from_leader(&self, partition: &Partition) -> Result<()> {
        let request = self.metadata.read().request();
        let response = self.retry(|| async { self.send(&self.route(partition).await?.broker, &request).await }).await?;
        self.metadata.write().update(response);
        Ok(())
    }

    /// Succeeds once any broker has answered.
    pub async fn reach(&self) -> Result<()> {
        self.retry(|| self.refresh()).await
    }

    /// Fetches metadata that is newer than this call. Calls that overlap share a request.
    pub(super) async fn refresh(&self) -> Attempt<()> {
        self.refresh_if_older(Duration::ZERO).await
    }

    pub(super) async fn refresh_if_older(&self, age: Duration) -> Attempt<()> {
        let called_at = Instant::now();
        let refresh = async {
            let mut refreshed_at = self.refreshed_at.lock().await;
            if refreshed_at.is_some_and(|at| at + age > called_at) {
                return Ok(());
            }
            let started_at = Instant::now();
            let request = self.metadata.read().request();
            let response = self.ask_any(&request).await?;
            self.metadata.write().update(response);
            *refreshed_at = Some(started_at);
            Ok(())
        };
        // Without this, callers that queue behind one another for silent brokers would add up their timeouts.
        let silent = |_| Failure::Stale(format!("no Kafka broker answers at {}", self.options.bootstrap.join(",")));
        tokio::time::timeout(self.options.request_timeout, Box::pin(refresh)).await.map_err(silent)?
    }

    /// The brokers that were alive at the last refresh.
    pub(super) fn brokers(&self) -> Vec<Broker> {
        self.metadata.read().brokers.clone()
    }

    /// How many they are.
    pub fn broker_count(&self) -> usize {
        self.metadata.read().brokers.len()
    }

    /// Their racks.
    pub(super) fn seats(&self) -> Vec<Seat> {
        self.metadata.read().seats.clone()
    }

    pub(super) fn is_member(&self, broker: &Broker) -> bool {
        self.metadata.read().brokers.iter().any(|live| live.id == broker.id)
    }

    pub(super) fn departures(&self) -> u64 {
        self.metadata.read().departures
    }

    pub(super) fn controller(&self) -> Attempt<Broker> {
        let metadata = self.metadata.read();
        metadata.broker(metadata.controller_id).ok_or_else(|| Failure::Stale("Kafka has no controller".into()))
    }

    pub(super) async fn route(&self, partition: &Partition) -> Attempt<Route> {
        let layout = self.existing_layout(&partition.topic).await?;
        let leader = layout.leaders.get(partition.index as usize).ok_or_else(|| {
            Failure::Stale(format!("there is no {partition}, which has {} in all; add more", layout.partitions()))
        })?;
        let broker = self.metadata.read().broker(leader.id);
        let broker = broker.ok_or_else(|| Failure::Stale(format!("{partition} has no leader")))?;
        Ok(Route { broker, leader_epoch: leader.epoch, first_epoch: leader.first_epoch, topic_id: layout.id })
    }

    pub(super) async fn coordinator(&self, kind: Coordinated, key: &StrBytes) -> Attempt<Broker> {
        let request = FindCoordinatorRequest::default().with_key_type(kind as i8);
        let found = only(self.ask_any(&request.with_coordinator_keys(vec![key.clone()])).await?.coordinators)?;
        check(found.error_code, format_args!("find the coordinator of {key:?}"))?;
        Ok(Broker::new(found.node_id.0, &found.host, found.port))
    }

    pub(super) async fn existing_layout(&self, topic: &Topic) -> Attempt<Arc<Layout>> {
        let layout = self.layout(topic).await?;
        layout.filter(|layout| topic.id.is_none_or(|id| id == layout.id)).ok_or_else(|| topic.missing())
    }

    async fn layout(&self, topic: &Topic) -> Attempt<Option<Arc<Layout>>> {
        let known = || self.metadata.read().topics.get(&topic.name).cloned().flatten();
        // Nothing else would ask again after an error that ends a call at once.
        if let Some(answer) = known().filter(|it| !matches!(it, Err(Failure::Final(_)))) {
            return answer;
        }
        self.metadata.write().topics.entry(topic.name.clone()).or_default();
        self.refresh().await?;
        known().unwrap_or_else(|| Err(Failure::Final(Error::Unavailable(format!("Kafka did not describe {topic}")))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenure_goes_on_only_through_epochs_in_which_the_same_broker_was_seen_to_lead() {
        let first_epoch = |seen: &[(i32, i32)]| {
            let leaders = seen.iter().map(|&(id, epoch)| Leader { id, epoch, first_epoch: epoch });
            leaders.reduce(|known, next| next.after(known)).unwrap().first_epoch
        };
        assert_eq!(first_epoch(&[(1, 4), (1, 4), (1, 5), (1, 6)]), 4);
        assert_eq!(first_epoch(&[(1, 4), (1, 6)]), 6);
        assert_eq!(first_epoch(&[(1, 4), (2, 5)]), 5);
        assert_eq!(first_epoch(&[(1, 4), (-1, 5), (1, 6)]), 6);
    }
}
