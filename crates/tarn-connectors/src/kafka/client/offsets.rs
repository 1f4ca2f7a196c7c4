//! Asking where partitions begin and end.

use super::failure::{Attempt, check, only};
use super::gather::Gatherings;
use super::metadata::Broker;
use super::{Client, IN_SYNC_MIN, Partition, in_sync_wanted};
use crate::Result;
use futures::future::try_join_all;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_for_leader_epoch_request::{OffsetForLeaderPartition, OffsetForLeaderTopic};
use kafka_protocol::messages::{ListOffsetsRequest, OffsetForLeaderEpochRequest};
use std::collections::BTreeMap;
use std::time::Duration;

/// In place of a replica's id. A consumer is told only of what is replicated, and a debugger of the leader's whole log.
const CONSUMER: i32 = -1;
const DEBUGGER: i32 = -2;

/// The questions about single partitions that may share a request, each with the epoch of its partition's leader.
#[derive(Default)]
pub(super) struct GatheredOffsets {
    local_starts: Gatherings<i32, u64>,
    log_ends: Gatherings<i32, u64>,
}

/// A place in a partition.
#[derive(Clone, Copy)]
pub(super) enum End {
    Earliest,
    /// The first offset on the leader's own disk. Anything before it is in a remote tier, or has been deleted.
    EarliestLocal,
    Latest,
    /// The end of the leader's log, replicated or not.
    Appended,
    /// Where the oldest open transaction begins, or else `Latest`.
    Stable,
    /// The first message before `Stable` with this timestamp or a later one. If there is none, the answer is `u64::MAX`.
    Time(u64),
    /// The same before `Latest`.
    UncommittedTime(u64),
}

impl End {
    fn timestamp(self) -> i64 {
        match self {
            End::Earliest => -2,
            End::EarliestLocal => -4,
            End::Latest | End::Appended | End::Stable => -1,
            End::Time(time_ms) | End::UncommittedTime(time_ms) => time_ms.try_into().unwrap_or(i64::MAX),
        }
    }

    fn replica_id(self) -> i32 {
        if matches!(self, End::Appended) { DEBUGGER } else { CONSUMER }
    }

    fn isolation_level(self) -> i8 {
        matches!(self, End::Stable | End::Time(_)).into()
    }
}

/// A partition, and the epoch of its leader.
type Question<'a> = (&'a Partition, i32);

impl Client {
    pub async fn first_offset(&self, partition: &Partition) -> Result<u64> {
        self.retry(|| self.list_offset(partition, End::Earliest)).await
    }

    /// The offset after the last that is replicated, whether committed or not.
    pub async fn end_offset(&self, partition: &Partition) -> Result<u64> {
        self.retry(|| self.list_offset(partition, End::Latest)).await
    }

    /// Whether the leader can give this offset without asking a remote tier, unless it lies beyond the end.
    pub(super) async fn is_local(&self, partition: &Partition, offset: u64) -> Attempt<bool> {
        Ok(self.gathered_offset(&self.gathered_offsets.local_starts, partition, End::EarliestLocal).await? <= offset)
    }

    /// The offset after the last that the leader has appended, whether or not that is replicated.
    pub async fn log_end(&self, partition: &Partition) -> Result<u64> {
        self.retry(|| self.gathered_offset(&self.gathered_offsets.log_ends, partition, End::Appended)).await
    }

    /// Whether a partition that has nothing to read at `offset` has messages that are not replicated yet.
    pub async fn awaits_replicas(&self, partition: &Partition, offset: u64) -> Result<bool> {
        let _turn = self.await_turn(partition).await?;
        Ok(self.log_end(partition).await? > offset)
    }

    /// Whether a partition has too few replicas to take any message. It goes by metadata of up to this `age`.
    pub async fn lacks_replicas(&self, partition: &Partition, age: Duration) -> Result<bool> {
        let _turn = self.await_turn(partition).await?;
        self.retry(|| self.refresh_if_older(age)).await?;
        let (layout, index) = (self.retry(|| self.existing_layout(&partition.topic)).await?, partition.index as u32);
        let (in_sync, replicas) = (layout.in_sync(index), layout.replicas(index).len());
        if in_sync >= replicas {
            return Ok(false);
        }
        let settings = self.topic_settings(&partition.topic, &[IN_SYNC_MIN]).await?;
        let needed = settings.and_then(|settings| settings.get(IN_SYNC_MIN)?.parse().ok());
        Ok(in_sync < needed.unwrap_or(in_sync_wanted(replicas)))
    }

    /// Where the first leader after this epoch began, if the partition knows.
    pub async fn end_of_epoch(&self, partition: &Partition, epoch: i32) -> Result<Option<u64>> {
        self.retry(|| async {
            let route = self.route(partition).await?;
            let wanted = OffsetForLeaderPartition::default().with_partition(partition.index).with_leader_epoch(epoch);
            let topic = OffsetForLeaderTopic::default().with_topic(partition.topic.name.clone());
            let topic = topic.with_partitions(vec![wanted.with_current_leader_epoch(route.leader_epoch)]);
            let request = OffsetForLeaderEpochRequest::default().with_replica_id(CONSUMER.into());
            let response = self.send(&route.broker, &request.with_topics(vec![topic])).await?;
            let result = only(only(response.topics)?.partitions)?;
            check(result.error_code, format_args!("tell the leaders of {partition}"))?;
            Ok(result.end_offset.try_into().ok())
        })
        .await
    }

    async fn gathered_offset(
        &self,
        gatherings: &Gatherings<i32, u64>,
        partition: &Partition,
        end: End,
    ) -> Attempt<u64> {
        let route = self.route(partition).await?;
        let send = |asked: Vec<(Partition, i32)>| {
            let broker = &route.broker;
            async move {
                let questions = Vec::from_iter(asked.iter().map(|(partition, epoch)| (partition, *epoch)));
                self.answers(broker, &questions, end).await
            }
        };
        gatherings.ask(&route.broker, partition, route.leader_epoch, send).await
    }

    /// [`Client::end_offset`] for many, with one request to each leader. Those of one topic must be next to each other.
    pub async fn end_offsets<'a>(&self, partitions: &[&'a Partition]) -> Result<Vec<(&'a Partition, u64)>> {
        self.retry(|| self.list_offsets(partitions, End::Latest)).await
    }

    /// Where a consumer of committed messages would find the end of each of a topic's partitions.
    pub async fn stable_offsets(&self, partitions: &[Partition]) -> Result<Vec<u64>> {
        self.list_in_order(partitions, End::Stable).await
    }

    /// In each of a topic's partitions, the first offset with this timestamp or a later one, or else the stable end.
    pub async fn offsets_at(&self, partitions: &[Partition], time_ms: u64) -> Result<Vec<u64>> {
        // The ends come first, or a message that arrived between the two questions would be skipped.
        let ends = self.stable_offsets(partitions).await?;
        let found = self.list_in_order(partitions, End::Time(time_ms)).await?;
        Ok(found.into_iter().zip(ends).map(|(found, end)| if found == u64::MAX { end } else { found }).collect())
    }

    /// The first offset with this timestamp or a later one, committed or not, or else `u64::MAX`.
    pub async fn first_offset_since(&self, partition: &Partition, time_ms: u64) -> Result<u64> {
        self.retry(|| self.list_offset(partition, End::UncommittedTime(time_ms))).await
    }

    async fn list_in_order(&self, partitions: &[Partition], end: End) -> Result<Vec<u64>> {
        let partitions = Vec::from_iter(partitions);
        let mut offsets = self.retry(|| self.list_offsets(&partitions, end)).await?;
        offsets.sort_by_key(|(partition, _)| partition.index);
        Ok(offsets.into_iter().map(|(_, offset)| offset).collect())
    }

    pub(super) async fn list_offset(&self, partition: &Partition, end: End) -> Attempt<u64> {
        Ok(only(self.list_offsets(&[partition], end).await?)?.1)
    }

    async fn list_offsets<'a>(&self, partitions: &[&'a Partition], end: End) -> Attempt<Vec<(&'a Partition, u64)>> {
        let mut leaders: BTreeMap<i32, (Broker, Vec<Question<'a>>)> = BTreeMap::new();
        for partition in partitions {
            let route = self.route(partition).await?;
            leaders
                .entry(route.broker.id)
                .or_insert((route.broker, Vec::new()))
                .1
                .push((partition, route.leader_epoch));
        }
        let asked = Vec::from_iter(leaders.values().map(|(broker, questions)| self.ask_leader(broker, questions, end)));
        Ok(try_join_all(asked).await?.concat())
    }

    async fn ask_leader<'a>(
        &self,
        broker: &Broker,
        questions: &[Question<'a>],
        end: End,
    ) -> Attempt<Vec<(&'a Partition, u64)>> {
        let answers = self.answers(broker, questions, end).await?;
        questions.iter().zip(answers).map(|((partition, _), offset)| Ok((*partition, offset?))).collect()
    }

    async fn answers(&self, broker: &Broker, questions: &[Question<'_>], end: End) -> Attempt<Vec<Attempt<u64>>> {
        let wanted = |(partition, leader_epoch): &Question<'_>| {
            let wanted = ListOffsetsPartition::default().with_partition_index(partition.index);
            wanted.with_current_leader_epoch(*leader_epoch).with_timestamp(end.timestamp())
        };
        let topic = |questions: &[Question<'_>]| {
            let topic = ListOffsetsTopic::default().with_name(questions[0].0.topic.name.clone());
            topic.with_partitions(questions.iter().map(wanted).collect())
        };
        let topics = questions.chunk_by(|a, b| a.0.topic == b.0.topic).map(topic).collect();
        let request = ListOffsetsRequest::default().with_replica_id(end.replica_id().into()).with_topics(topics);
        let request = request.with_isolation_level(end.isolation_level());
        let response = self.send(broker, &request).await?;

        let answer = |&(partition, _): &Question<'_>| {
            let topic = only(response.topics.iter().filter(|topic| topic.name == partition.topic.name))?;
            let result = only(topic.partitions.iter().filter(|result| result.partition_index == partition.index))?;
            check(result.error_code, format_args!("tell the offsets of {partition}"))?;
            let none = match end {
                End::Time(_) | End::UncommittedTime(_) => Some(u64::MAX),
                // A broker from before remote tiers takes the question for one about a time.
                End::EarliestLocal => Some(0),
                _ => None,
            };
            only(u64::try_from(result.offset).ok().or(none))
        };
        Ok(questions.iter().map(answer).collect())
    }
}
