//! Appending one idempotent batch, in a request that it shares with whatever else is on its way to the same broker.

use super::failure::{Attempt, Attempts, Failure, check, only};
use super::metadata::Broker;
use super::pool::Terms;
use super::tripwire::REFUSAL;
use super::{Client, Deadline, Partition, Topic, Tripwire};
use crate::{Error, Result};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::produce_response::TopicProduceResponse;
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

/// A worker's sinks all commit when the frontier moves, within a round of each other. Those that are ready go at once,
/// and those that follow within this time go together.
const REQUEST_SPACING: Duration = Duration::from_millis(2);
/// A broker answers once every partition of a request is replicated, or at the request's timeout. So one that is shared
/// has a short timeout.
const SHARED_TIMEOUT: Duration = Duration::from_millis(500);
const REQUEST_BYTES_FULL: usize = 8 << 20;
/// Long enough for Kafka to replace a failed broker, since giving up makes all of the sink's partitions wait.
pub const APPEND_PATIENCE: Duration = Duration::from_secs(30);

/// How the attempts to send a batch have ended.
pub enum Sent {
    /// With its offset, if Kafka told it.
    Appended(Option<u64>),
    /// The batch was refused for its wire.
    Tripped,
    /// A batch that bore a wire failed for this reason, and its partition may have taken it all the same.
    Failed(String),
    /// A batch that bore a wire was given up for this reason, and may still arrive.
    Unanswered(String),
}

/// A broker's response, or why there is none to a request with a wire that has left.
type Answer = std::result::Result<Arc<ProduceResponse>, String>;

/// By broker, the batches that wait for the next shared request.
#[derive(Default)]
pub(super) struct SharedRequests(Mutex<HashMap<i32, NextRequest>>);

#[derive(Default)]
struct NextRequest {
    last_at: Option<Instant>,
    waiting: Vec<Waiting>,
}

struct Waiting {
    partition: Partition,
    batch: Bytes,
    wire: Option<Tripwire>,
    deadline: Deadline,
    reply: oneshot::Sender<Attempt<Answer>>,
}

impl Client {
    /// Sends a batch of `count` messages until Kafka has it, which takes it once only. A batch that bears a wire is not
    /// sent again if its partition may have it, since that partition may forget. `may_send` is awaited before each
    /// attempt, and says by when that must be made.
    pub async fn append_once<F: Future<Output = Result<Deadline>>>(
        self: &Arc<Client>,
        partition: &Partition,
        batch: &Bytes,
        count: i32,
        wire: Option<&Tripwire>,
        may_send: impl Fn() -> F,
    ) -> Result<Sent> {
        let (began, mut attempts, mut is_repeat) = (Instant::now(), Attempts::new(), false);
        loop {
            let attempt = async {
                let deadline = may_send().await.map_err(Failure::Final)?;
                let broker = self.route(partition).await?.broker;
                // A repeat goes alone, so that a wait for its replicas holds up no other batch.
                let answer = match std::mem::replace(&mut is_repeat, wire.is_none()) {
                    false => self.share_request(broker, partition, batch, wire, deadline).await?,
                    true => self.send_batches(&broker, &[(partition, batch)], wire, deadline).await?,
                };
                match answer.map(|response| self.outcome(&response, partition, batch, count, wire)) {
                    Ok(Err(Failure::Stale(why))) if wire.is_some() => Ok(Sent::Failed(why)),
                    Ok(outcome) => outcome,
                    Err(why) => Ok(Sent::Unanswered(why)),
                }
            };
            let failure = match attempt.await {
                Ok(sent) => return Ok(sent),
                Err(failure) => failure,
            };
            let may_pass = matches!(failure, Failure::Stale(_)) && began.elapsed() < APPEND_PATIENCE;
            match attempts.after(failure, self).await {
                Err(Error::Unavailable(_)) if may_pass => attempts = Attempts::new(),
                outcome => outcome?,
            }
        }
    }

    async fn share_request(
        self: &Arc<Client>,
        broker: Broker,
        partition: &Partition,
        batch: &Bytes,
        wire: Option<&Tripwire>,
        deadline: Deadline,
    ) -> Attempt<Answer> {
        let (reply, response) = oneshot::channel();
        {
            let mut next_requests = self.shared_requests.0.lock();
            let next = next_requests.entry(broker.id).or_default();
            let (partition, batch, wire) = (partition.clone(), batch.clone(), wire.cloned());
            next.waiting.push(Waiting { partition, batch, wire, deadline, reply });
            if next.waiting.len() == 1 {
                let at = next.last_at.map(|last| last + REQUEST_SPACING).filter(|at| *at > Instant::now());
                tokio::spawn(self.clone().send_next(broker, at));
            }
        }
        response.await.unwrap_or_else(|_| Err(Failure::Stale("a request to Kafka was abandoned".into())))
    }

    async fn send_next(self: Arc<Client>, broker: Broker, at: Option<Instant>) {
        match at {
            Some(at) => sleep_until(at).await,
            // Every other sink that has been given a commit gets this far meanwhile.
            None => tokio::task::yield_now().await,
        }
        let empty = NextRequest { last_at: Some(Instant::now()), waiting: Vec::new() };
        let mut waiting = self.shared_requests.0.lock().insert(broker.id, empty).unwrap_or_default().waiting;
        waiting.retain(|waiting| !waiting.reply.is_closed());
        waiting.sort_by(|a, b| {
            (&a.partition.topic.name, a.partition.index).cmp(&(&b.partition.topic.name, b.partition.index))
        });
        // A request has one batch at most for each partition, and two sinks may write to the same. It has one wire.
        let mut requests: Vec<(Vec<Waiting>, usize)> = Vec::new();
        for next in waiting {
            let is_twin = |last: &Waiting| {
                (&last.partition.topic.name, last.partition.index) == (&next.partition.topic.name, next.partition.index)
            };
            let has_room = |(batches, size_bytes): &(Vec<Waiting>, usize)| {
                *size_bytes < REQUEST_BYTES_FULL
                    && batches.last().is_some_and(|last| last.wire == next.wire && !is_twin(last))
            };
            let (batches, size_bytes) = match requests.iter().position(has_room) {
                Some(place) => &mut requests[place],
                None => requests.push_mut(Default::default()),
            };
            *size_bytes += next.batch.len();
            batches.push(next);
        }
        let send = async |(batches, _): (Vec<Waiting>, usize)| {
            let sent = Vec::from_iter(batches.iter().map(|it| (&it.partition, &it.batch)));
            let deadline = batches.iter().map(|it| it.deadline).min().expect("a request has a batch");
            let response = self.send_batches(&broker, &sent, batches[0].wire.as_ref(), deadline).await;
            batches.into_iter().for_each(|waiting| drop(waiting.reply.send(response.clone())));
        };
        futures::future::join_all(requests.into_iter().map(send)).await;
    }

    /// Those of one topic must be next to each other.
    async fn send_batches(
        &self,
        broker: &Broker,
        batches: &[(&Partition, &Bytes)],
        wire: Option<&Tripwire>,
        deadline: Deadline,
    ) -> Attempt<Answer> {
        let data = |(partition, batch): &(&Partition, &Bytes)| {
            PartitionProduceData::default().with_index(partition.index).with_records(Some((*batch).clone()))
        };
        let topic = |same: &[(&Partition, &Bytes)]| {
            // A topic that has been created again knows of no fence, so the broker is told which one is meant, if it can be.
            let Topic { name, id } = same[0].0.topic.clone();
            let topic = TopicProduceData::default().with_name(name).with_topic_id(id.unwrap_or_default());
            topic.with_partition_data(same.iter().map(data).collect())
        };
        // The broker must give up before the client does, or a wait for a replica would cost a trip.
        let alone = self.options.request_timeout * 3 / 4;
        let timeout = if batches.len() > 1 { SHARED_TIMEOUT.min(alone) } else { alone };
        let topics = batches.chunk_by(|a, b| a.0.topic == b.0.topic).map(topic);
        let request = ProduceRequest::default()
            .with_transactional_id(wire.map(|wire| wire.wiring.transactional_id()))
            .with_acks(-1)
            .with_timeout_ms(timeout.as_millis() as i32)
            .with_topic_data(topics.chain(wire.map(Tripwire::entry)).collect());
        let terms = Terms { deadline, wiring: wire.map(|wire| &*wire.wiring), was_sent: false.into() };
        match self.send_by(broker, &request, Some(&terms)).await {
            Err(Failure::Stale(why)) if wire.is_some() && terms.was_sent.into_inner() => Ok(Err(why)),
            response => Ok(Ok(Arc::new(response?))),
        }
    }

    fn outcome(
        &self,
        response: &ProduceResponse,
        partition: &Partition,
        batch: &Bytes,
        count: i32,
        wire: Option<&Tripwire>,
    ) -> Attempt<Sent> {
        let is_meant = |topic: &&TopicProduceResponse| match topic.topic_id.is_nil() {
            true => topic.name == partition.topic.name,
            false => Some(topic.topic_id) == partition.topic.id,
        };
        let topic = only(response.responses.iter().filter(is_meant))?;
        let result = only(topic.partition_responses.iter().filter(|result| result.index == partition.index))?;
        match ResponseError::try_from_code(result.error_code) {
            Some(REFUSAL) if wire.is_some() => return Ok(Sent::Tripped),
            Some(ResponseError::DuplicateSequenceNumber) => return Ok(Sent::Appended(None)),
            Some(ResponseError::MessageTooLarge | ResponseError::RecordListTooLarge) => {
                return Err(Failure::Final(self.too_large(partition, batch.len(), count)));
            }
            // Either a stand-in and its predecessor have met, or the partition has lost the batch before this one. The next
            // open finds out which, and whether the sink still has that.
            Some(ResponseError::OutOfOrderSequenceNumber) => {
                let text = format!(
                    "{partition} has taken another writer's batch, or has lost messages that Kafka had confirmed"
                );
                return Err(Failure::Final(Error::Unavailable(text)));
            }
            _ => {}
        }
        let record_error = result.record_errors.first().and_then(|error| error.batch_index_error_message.as_ref());
        match record_error.or(result.error_message.as_ref()) {
            Some(detail) => check(result.error_code, format_args!("write to {partition} ({detail})"))?,
            None => check(result.error_code, format_args!("write to {partition}"))?,
        }
        wire.map_or(Ok(()), |wire| wire.vet_acceptance(response, partition))?;
        Ok(Sent::Appended(u64::try_from(result.base_offset).ok()))
    }
}
