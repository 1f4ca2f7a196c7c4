//! Tripwires, which make a broker refuse a write however late it arrives, and whatever its partition has forgotten.
//!
//! A wire is two partitions that do not exist yet. A request *bears* it as two empty transactional batches for those
//! partitions, of two producer ids. The broker skips both, and appends the rest of the request. To *trip* the wire is to
//! create the partitions. From then on the broker sees two transactional producers in one request, and refuses all of it.
//!
//! That check is no documented feature of Kafka, so a broker is probed for it before it is sent a wire.

use super::controllers::Verdict;
use super::failure::{Attempt, Failure, check, only};
use super::metadata::Broker;
use super::topics::{IN_SYNC_MIN, in_sync_wanted, is_against_policy, with_setting};
use super::{Client, Partition, Topic};
use crate::kafka::records::{BatchBuilder, Stamp};
use crate::{Error, Result};
use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, MetadataRequest, MetadataResponse, ProduceRequest, ProduceResponse,
    TransactionalId,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// How a broker refuses a request that bears a tripped wire.
pub(super) const REFUSAL: ResponseError = ResponseError::InvalidProducerIdMapping;

/// A broker usually hears of new partitions within this time of the controller's answer. A takeover is waiting, so it is
/// asked more often than a call is repeated.
const NEWS_PATIENCE: Duration = Duration::from_millis(100);

/// What all the wires of one job have in common.
#[derive(PartialEq)]
pub struct Wiring {
    /// A request with transactional batches must name an id that its client may write with. No transaction uses this one.
    pub name: String,
    /// Two topics that exist and that the client may write. Wires' replicas are reckoned from the first's.
    pub topics: [Topic; 2],
}

/// Partitions `2 * index` and `2 * index + 1` of a topic. Tripping it also trips the topic's lower wires.
#[derive(Clone, PartialEq)]
pub struct Tripwire {
    pub wiring: Arc<Wiring>,
    pub topic: Topic,
    pub index: u32,
}

/// By broker, the wire that it was last seen to know as tripped, and when it was asked. Trips take turns at the lock.
#[derive(Default)]
pub(super) struct Trips(Mutex<HashMap<i32, Arc<LastTrip>>>);

type LastTrip = tokio::sync::Mutex<Option<(Tripwire, Instant)>>;

impl Wiring {
    pub(super) fn transactional_id(&self) -> TransactionalId {
        TransactionalId(self.name.clone().into())
    }

    /// A wire that is tripped already, and a batch for a topic that does not exist. Only a broker that refuses the whole
    /// request gives that batch the wire's error. No broker can append any of the three, since they are empty.
    pub(super) fn probe(&self) -> ProduceRequest {
        let [one, other] = &self.topics;
        let topics = [(one, Some(0)), (other, Some(1)), (&Topic::named(&self.name), None)];
        let topics = topics.map(|(topic, producer_id)| entry(topic, vec![empty_batch(0, producer_id)]));
        let request = ProduceRequest::default().with_transactional_id(Some(self.transactional_id()));
        request.with_acks(-1).with_topic_data(topics.into())
    }

    /// Judges a broker's answer to the probe.
    pub(super) fn vet(&self, response: &ProduceResponse, broker: &str) -> Attempt<()> {
        if error_codes(response, &Topic::named(&self.name)).any(|code| code == REFUSAL.code()) {
            return Ok(());
        }
        for code in self.topics.iter().flat_map(|topic| error_codes(response, topic)) {
            use ResponseError::*;
            // The probe has not reached the check.
            if let Some(UnknownTopicOrPartition | TopicAuthorizationFailed | TransactionalIdAuthorizationFailed) =
                ResponseError::try_from_code(code)
            {
                return check(code, format_args!("show that {broker} heeds tripwires, as the default sink needs"));
            }
        }
        // A passing error may have taken the place of its verdict.
        Err(Failure::suspect(unheeded(broker)))
    }
}

impl Tripwire {
    /// How many partitions its topic has once it is tripped.
    fn partitions(&self) -> i32 {
        2 * (self.index as i32 + 1)
    }

    /// Its part of a request.
    pub(super) fn entry(&self) -> TopicProduceData {
        entry(&self.topic, [0, 1].map(|half| empty_batch(2 * self.index as i32 + half, Some(half.into()))).into())
    }

    /// Checks that a leader which has accepted a batch did so because the wire is not tripped.
    pub(super) fn vet_acceptance(&self, response: &ProduceResponse, partition: &Partition) -> Attempt<()> {
        let codes = || error_codes(response, &self.topic);
        if codes().any(|code| code == ResponseError::UnknownTopicOrPartition.code()) {
            Ok(())
        } else if let Some(code) = codes().find(|code| *code == ResponseError::TopicAuthorizationFailed.code()) {
            check(code, format_args!("write to {}", self.topic))
        } else {
            Err(Failure::Final(Error::fatal(unheeded(&format!("the Kafka broker that leads {partition}")))))
        }
    }
}

fn unheeded(broker: &str) -> String {
    format!(
        "{broker} does not refuse a write that bears a tripped wire, so the default sink could write a late batch \
         twice; use --kafka-option sink=transactional, or Apache Kafka 3.8 or later"
    )
}

fn entry(topic: &Topic, batches: Vec<PartitionProduceData>) -> TopicProduceData {
    TopicProduceData::default().with_name(topic.name.clone()).with_partition_data(batches)
}

/// A batch of no messages. It is transactional if it has a producer.
fn empty_batch(partition: i32, producer_id: Option<i64>) -> PartitionProduceData {
    let stamp = |producer_id| Stamp { producer_id, producer_epoch: 0, first_sequence: 0, is_transactional: true };
    let batch = BatchBuilder::new().finish(producer_id.map(stamp), 0);
    PartitionProduceData::default().with_index(partition).with_records(Some(batch))
}

fn error_codes(response: &ProduceResponse, topic: &Topic) -> impl Iterator<Item = i16> {
    let topics = response.responses.iter().filter(|it| it.name == topic.name);
    topics.flat_map(|topic| &topic.partition_responses).map(|result| result.error_code)
}

impl Client {
    /// Fails for good if the broker that is asked does not heed tripwires.
    pub async fn vet_wiring(&self, wiring: &Wiring) -> Result<()> {
        self.retry(|| async { wiring.vet(&self.ask_any(&wiring.probe()).await?, "a Kafka broker") }).await
    }

    /// The index of a topic's lowest wire that some broker does not know as tripped.
    pub async fn lowest_wire(&self, topic: &Topic) -> Result<u32> {
        let request = asking_about(topic, MetadataRequest::default());
        self.retry(|| async { Ok(partitions_of(topic, &self.ask_any(&request).await?)?.div_ceil(2)) }).await
    }

    /// Returns once none of these partitions can accept a request that bears the wire, and tells whether this call
    /// created the wire's topic.
    ///
    /// It asks their leaders, and trips the wire only when one of those has answered. A trip makes every sink write a
    /// bookmark, which would wait for a failed broker that Kafka has not dropped yet.
    pub async fn trip(&self, wire: &Tripwire, partitions: &[Partition]) -> Result<bool> {
        let (began_at, has_created) = (Instant::now(), Mutex::new(false));
        // Brokers apply the cluster's changes in order, so any leader that is elected after a trip knows of it. The answer
        // that shows the trip also names the leaders of that time, so those are asked until none is new.
        let mut asked = BTreeMap::new();
        loop {
            let leaders = self.retry(|| self.trip_at_leaders(wire, partitions, began_at, &has_created)).await?;
            if leaders == asked {
                return Ok(has_created.into_inner());
            }
            asked = leaders;
        }
    }

    async fn trip_at_leaders(
        &self,
        wire: &Tripwire,
        partitions: &[Partition],
        since: Instant,
        has_created: &Mutex<bool>,
    ) -> Attempt<BTreeMap<i32, Broker>> {
        let mut leaders = BTreeMap::new();
        for partition in partitions {
            let broker = self.route(partition).await?.broker;
            leaders.insert(broker.id, broker);
        }
        let trips = try_join_all(leaders.values().map(|broker| self.trip_at(wire, broker, since, has_created)));
        // Without this, trips that queue behind one another for a silent broker would add up their timeouts.
        let silent = |_| Failure::Stale(format!("Kafka did not create partitions of {} in time", wire.topic));
        timeout(self.options.request_timeout, trips).await.map_err(silent)??;
        Ok(leaders)
    }

    /// Succeeds if the broker, asked at some time after `since`, knows the wire as tripped.
    async fn trip_at(
        &self,
        wire: &Tripwire,
        broker: &Broker,
        since: Instant,
        has_created: &Mutex<bool>,
    ) -> Attempt<()> {
        let seen = self.trips.0.lock().entry(broker.id).or_default().clone();
        let mut seen = seen.lock().await;
        let mut created_at: Option<Instant> = None;
        while !seen.as_ref().is_some_and(|(tripped, asked_at)| tripped == wire && *asked_at >= since) {
            if !self.is_member(broker) {
                return Err(Failure::Stale(format!("the Kafka broker {} has left the cluster", broker.address)));
            }
            let (asked_at, request) = (Instant::now(), asking_about(&wire.topic, self.metadata.read().request()));
            let response = self.send(broker, &request).await?;
            let partitions = partitions_of(&wire.topic, &response)?;
            if partitions / 2 > wire.index {
                self.metadata.write().update(response);
                *seen = Some((wire.clone(), asked_at));
            } else if let Some(waited) = created_at.map(|at| at.elapsed()) {
                if waited > NEWS_PATIENCE {
                    return Err(Failure::Stale(format!(
                        "{} has yet to hear of a trip of {}",
                        broker.address, wire.topic
                    )));
                }
                sleep(waited / 8).await;
            } else {
                let is_creator = self.create_partitions_of(wire, broker, partitions > 0).await?;
                *has_created.lock() |= is_creator;
                created_at = Some(Instant::now());
            }
        }
        Ok(())
    }

    /// Tells whether it created the topic.
    async fn create_partitions_of(&self, wire: &Tripwire, broker: &Broker, has_topic: bool) -> Attempt<bool> {
        let ask = |node| self.request_partitions(wire, node, has_topic);
        let ((code, message), count) = (self.ask_controller(broker, ask).await?, wire.partitions());
        match ResponseError::try_from_code(code) {
            None => Ok(!has_topic),
            // Another process has been quicker.
            Some(ResponseError::TopicAlreadyExists | ResponseError::InvalidPartitions) => Ok(false),
            // Whatever the cause, such as a limit on partitions, the job can go on once it is mended.
            Some(error) => Err(Failure::Stale(format!(
                "Kafka could not give {} {count} partitions, which fence a sink's late batches: {error} ({})",
                wire.topic,
                message.unwrap_or_default()
            ))),
        }
    }

    async fn request_partitions(&self, wire: &Tripwire, node: Broker, has_topic: bool) -> Attempt<Verdict> {
        let (name, count) = (&wire.topic.name, wire.partitions());
        let timeout_ms = self.options.request_timeout.as_millis() as i32;
        if has_topic {
            let topic = CreatePartitionsTopic::default().with_name(name.clone()).with_assignments(None);
            let request = CreatePartitionsRequest::default().with_topics(vec![topic.with_count(count)]);
            let result = only(self.send(&node, &request.with_timeout_ms(timeout_ms)).await?.results)?;
            return Ok((result.error_code, result.error_message));
        }
        let create = async |topic: CreatableTopic| {
            let topic = topic.with_name(name.clone()).with_num_partitions(count);
            let request = CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(timeout_ms);
            let result = only(self.send(&node, &request).await?.topics)?;
            Ok::<_, Failure>((result.error_code, result.error_message))
        };
        // Wires are tripped just when a broker has failed, and a cluster with ZooKeeper places replicas only on live
        // brokers. So they get no more than a bookmark needs in sync, unless a managed service insists.
        let replicas = self.existing_layout(&wire.wiring.topics[0]).await?.replicas(0).len();
        let few = CreatableTopic::default().with_replication_factor(in_sync_wanted(replicas) as i16);
        match create(with_setting(few, IN_SYNC_MIN, "1")).await? {
            (code, _) if is_against_policy(code) || code == ResponseError::InvalidReplicationFactor.code() => {
                create(CreatableTopic::default().with_replication_factor(replicas as i16)).await
            }
            answer => Ok(answer),
        }
    }

    /// The topics whose names begin so, with their ids. It asks for all the topics that the client may describe.
    pub async fn topics_beginning(&self, prefix: &str) -> Result<Vec<Topic>> {
        let request = MetadataRequest::default().with_topics(None).with_allow_auto_topic_creation(false);
        let topics = self.retry(|| self.ask_any(&request)).await?.topics.into_iter();
        let topics = topics.filter_map(|it| Some(Topic { name: it.name?, id: Some(it.topic_id) }));
        Ok(topics.filter(|topic| topic.name.starts_with(prefix)).collect())
    }
}

/// Topics of wires come and go, so the client's metadata does not follow them.
fn asking_about(topic: &Topic, mut request: MetadataRequest) -> MetadataRequest {
    request.topics.get_or_insert_default().push(MetadataRequestTopic::default().with_name(Some(topic.name.clone())));
    request.with_allow_auto_topic_creation(false)
}

fn partitions_of(topic: &Topic, response: &MetadataResponse) -> Attempt<u32> {
    let found = only(response.topics.iter().filter(|it| it.name.as_ref() == Some(&topic.name)))?;
    if found.error_code != ResponseError::UnknownTopicOrPartition.code() {
        check(found.error_code, format_args!("describe {topic}"))?;
    }
    Ok(found.partitions.len() as u32)
}
