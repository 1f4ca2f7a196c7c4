//! Kafka's transactions: add the partitions, append to them, and end.
//!
//! Adding must wait for the last transaction's markers, which makes it the slowest of the three. A producer that keeps
//! writing to the same partitions can do it before it has the messages.

use super::connection::Api;
use super::failure::{Attempt, Failure, check};
use super::metadata::{Broker, Coordinated};
use super::{Appended, Client, Outbox, Partition};
use crate::kafka::records::Stamp;
use crate::{Error, Result};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::{
    AddPartitionsToTxnRequest, EndTxnRequest, InitProducerIdRequest, ListTransactionsRequest, ProducerId,
    TransactionalId,
};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// The timer would make a shorter sleep far longer.
const SLEEP_MIN: Duration = Duration::from_millis(2);
const BUSY_TIME_MAX: Duration = Duration::from_millis(20);

/// The holder of a transactional id, until someone else initialises it.
pub struct Producer {
    coordinator: Coordinator,
    id: ProducerId,
    epoch: i16,
    /// The next sequence number of each partition that has been written in this epoch.
    sequences: HashMap<Partition, i32>,
    /// The partitions of the last transaction, whether the one before had the same, and whether the next has them yet.
    last: Vec<Partition>,
    is_steady: bool,
    has_begun: bool,
    /// Before this, the coordinator is all but sure to answer that it is busy.
    busy_until: Instant,
}

impl Producer {
    /// Fences earlier holders of the id. It returns only once the markers of their last transaction are in every
    /// partition, because until then the coordinator answers that it is busy.
    pub async fn init(client: Arc<Client>, transactional_id: String) -> Result<Producer> {
        let of = TransactionalId(transactional_id.into());
        let mut coordinator = Coordinator { client, of, at: Mutex::default(), bound_to: None };
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(coordinator.of.clone()))
            .with_transaction_timeout_ms(coordinator.client.options.transaction_timeout_ms);
        let attempt = || async {
            let response = coordinator.send(&request).await?;
            coordinator.check(response.error_code, "take over").map(|()| response)
        };
        let response = coordinator.client.retry(attempt).await?;
        coordinator.bound_to = coordinator.at.get_mut().as_ref().map(|broker| broker.id);
        Ok(Producer {
            coordinator,
            id: response.producer_id,
            epoch: response.producer_epoch,
            sequences: HashMap::new(),
            last: Vec::new(),
            is_steady: false,
            has_begun: false,
            busy_until: Instant::now(),
        })
    }

    /// Lets it follow its coordinator to another broker, which is safe if it never commits.
    pub fn unbind(&mut self) {
        self.coordinator.bound_to = None;
    }

    /// Has the client learn of the leaders that took the markers which `init` waited for, or of later ones. Any broker but
    /// the coordinator may be behind, and name a deposed leader that never got them.
    pub async fn learn_leaders(&self) -> Result<()> {
        let client = &self.coordinator.client;
        let request = client.metadata.read().request();
        let response = client.retry(|| self.coordinator.send(&request)).await?;
        client.metadata.write().update(response);
        Ok(())
    }

    /// Its producer id and epoch.
    pub fn identity(&self) -> (i64, i16) {
        (self.id.0, self.epoch)
    }

    /// Adds the partitions that the next commit will probably write to, if there is any telling. That commit must come
    /// within the transaction timeout, or it finds itself fenced.
    pub async fn begin(&mut self) -> Result<()> {
        if self.is_steady && !self.has_begun {
            self.add_partitions(&self.last).await?;
            self.has_begun = true;
        }
        Ok(())
    }

    /// Puts these partitions in the transaction, unless [`Producer::begin`] has guessed them.
    pub async fn include(&mut self, partitions: Vec<Partition>) -> Result<()> {
        self.is_steady = partitions == self.last;
        if !(std::mem::take(&mut self.has_begun) && self.is_steady) {
            self.add_partitions(&partitions).await?;
        }
        self.last = partitions;
        Ok(())
    }

    /// Commits the messages, whose partitions must have been included, and tells where each one's last batch was put.
    /// After an error the producer must not be used again.
    ///
    /// `last_check` runs once all is written. If it fails, the transaction stays open.
    pub async fn commit<F: Future<Output = Result<()>>>(
        &mut self,
        outbox: Outbox<'_>,
        last_check: impl FnOnce(&[(Partition, Appended)]) -> F,
    ) -> Result<Vec<(Partition, Appended)>> {
        let parcels = outbox.seal(|partition, count| Some(self.stamp(partition, count)));
        let appended = self.coordinator.client.produce(Some(&self.coordinator.of), parcels).await?;
        last_check(&appended).await?;
        let ending_at = Instant::now();
        self.end().await?;
        // Ending took one replicated write, and two more follow it.
        self.busy_until = Instant::now() + ending_at.elapsed().min(BUSY_TIME_MAX);
        Ok(appended)
    }

    /// Aborts an empty transaction, whose markers tell these partitions of this producer's epoch. Kafka answers before it
    /// has written them. Those of one topic must be next to each other.
    pub async fn abort_in(&self, partitions: &[Partition]) -> Result<()> {
        self.add_partitions(partitions).await?;
        let request = self.end_request().with_committed(false);
        let attempt = || async { self.coordinator.check(self.coordinator.send(&request).await?.error_code, "abort") };
        self.coordinator.client.retry(attempt).await
    }

    fn end_request(&self) -> EndTxnRequest {
        let request = EndTxnRequest::default().with_transactional_id(self.coordinator.of.clone());
        request.with_producer_id(self.id).with_producer_epoch(self.epoch)
    }

    fn stamp(&mut self, partition: &Partition, count: i32) -> Stamp {
        let next = self.sequences.entry(partition.clone()).or_default();
        let first_sequence = std::mem::replace(next, next.wrapping_add(count) & i32::MAX);
        Stamp { producer_id: self.id.0, producer_epoch: self.epoch, first_sequence, is_transactional: true }
    }

    /// Protocol 2 would have each leader do this, but a leader that finds the coordinator busy, with the last
    /// transaction or with another leader, waits 20 ms. This is one write for all partitions, retried after 1 ms.
    async fn add_partitions(&self, partitions: &[Partition]) -> Result<()> {
        if self.busy_until >= Instant::now() + SLEEP_MIN {
            sleep_until(self.busy_until).await;
        }
        let topic = |partitions: &[Partition]| {
            let topic = AddPartitionsToTxnTopic::default().with_name(partitions[0].topic.name.clone());
            topic.with_partitions(partitions.iter().map(|partition| partition.index).collect())
        };
        let topics = partitions.chunk_by(|a, b| a.topic == b.topic).map(topic);
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(self.coordinator.of.clone())
            .with_v3_and_below_producer_id(self.id)
            .with_v3_and_below_producer_epoch(self.epoch)
            .with_v3_and_below_topics(topics.collect());
        let attempt = || async {
            for topic in self.coordinator.send(&request).await?.results_by_topic_v3_and_below {
                let codes = topic.results_by_partition.iter().map(|result| result.partition_error_code);
                // When one partition is refused, the others are all "not attempted".
                for code in codes.filter(|code| *code != ResponseError::OperationNotAttempted.code()) {
                    self.coordinator.check(code, format_args!("add topic {:?} to", topic.name.as_str()))?;
                }
            }
            Ok(())
        };
        self.coordinator.client.retry(attempt).await
    }

    async fn end(&mut self) -> Result<()> {
        let request = self.end_request().with_committed(true);
        let attempt = || async {
            // A request that went unanswered may yet arrive, and under protocol 1 it would then commit the first half
            // of a later transaction (KAFKA-17754). So there is none in this epoch.
            let response = self.coordinator.send(&request).await.map_err(|failure| match failure {
                Failure::Stale(text) => Failure::Final(Error::Unavailable(format!("a commit is in doubt: {text}"))),
                failure => failure,
            })?;
            self.coordinator.check(response.error_code, "commit").map(|()| response)
        };
        let response = self.coordinator.client.retry(attempt).await?;
        // Under protocol 2 every transaction has an epoch of its own, and when they run out there is a new id.
        if response.producer_id.0 >= 0 {
            (self.id, self.epoch) = (response.producer_id, response.producer_epoch);
            self.sequences.clear();
        }
        Ok(())
    }
}

impl Client {
    /// The ids that the coordinators remember, and that this client may describe.
    pub async fn transactional_ids(&self) -> Result<Vec<String>> {
        self.retry(|| async {
            self.refresh().await?;
            let mut ids = Vec::new();
            for broker in self.brokers() {
                let response = self.send(&broker, &ListTransactionsRequest::default()).await?;
                check(response.error_code, "list its transactional ids")?;
                ids.extend(response.transaction_states.iter().map(|it| it.transactional_id.to_string()));
            }
            Ok(ids)
        })
        .await
    }

    /// Whether it would use a release of Kafka that leaves markers out. A transactional sink otherwise refuses those.
    pub fn may_drop_markers(&self) -> bool {
        self.options.trusts_transactions || !self.options.is_transactional
    }
}

/// The broker in charge of a transactional id, looked up again whenever it seems to have moved.
struct Coordinator {
    client: Arc<Client>,
    of: TransactionalId,
    at: Mutex<Option<Broker>>,
    /// The broker that gave out the producer's epoch. If another were to confirm a commit, this one might come back
    /// with an abort that it never replicated, and tear a transaction whose frames are gone.
    bound_to: Option<i32>,
}

impl Coordinator {
    async fn send<R: Api>(&self, request: &R) -> Attempt<R::Response> {
        let known = self.at.lock().take().filter(|broker| self.client.is_member(broker));
        let broker = match known {
            Some(broker) => broker,
            None => self.client.coordinator(Coordinated::Transaction, &self.of).await?,
        };
        if self.bound_to.is_some_and(|id| id != broker.id) {
            let text = format!("transaction {:?} has moved to another Kafka broker", self.of.as_str());
            return Err(Failure::Final(Error::Unavailable(text)));
        }
        let response = self.client.send(&broker, request).await?;
        *self.at.lock() = Some(broker);
        Ok(response)
    }

    fn check(&self, code: i16, what: impl std::fmt::Display) -> Attempt<()> {
        let outcome = check(code, format_args!("{what} transaction {:?}", self.of.as_str()));
        if let Err(Failure::Stale(_)) = outcome {
            *self.at.lock() = None;
        }
        outcome
    }
}
