//! Asking where partitions begin and end.

use super::failure::{Attempt, check, only};
use super::metadata::Broker;
use super::{Client, Partition};
use crate::Result;
use futures::future::try_join_all;
use kafka_protocol::messages::ListOffsetsRequest;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use std::collections::BTreeMap;

/// The two ends of a partition, as the timestamps that stand for them.
#[derive(Clone, Copy)]
pub(super) enum End {
    Earliest = -2,
    Latest = -1,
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

    /// [`Client::end_offset`] for many, with one request to each leader. Those of one topic must be next to each other.
    pub async fn end_offsets<'a>(&self, partitions: &[&'a Partition]) -> Result<Vec<(&'a Partition, u64)>> {
        self.retry(|| self.list_offsets(partitions, End::Latest)).await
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
        let wanted = |(partition, leader_epoch): &Question<'_>| {
            let wanted = ListOffsetsPartition::default().with_partition_index(partition.index);
            wanted.with_current_leader_epoch(*leader_epoch).with_timestamp(end as i64)
        };
        let topic = |questions: &[Question<'_>]| {
            let topic = ListOffsetsTopic::default().with_name(questions[0].0.topic.name.clone());
            topic.with_partitions(questions.iter().map(wanted).collect())
        };
        let topics = questions.chunk_by(|a, b| a.0.topic == b.0.topic).map(topic).collect();
        let request = ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(topics);
        let response = self.send(broker, &request).await?;

        let answer = |&(partition, _): &Question<'a>| {
            let topic = only(response.topics.iter().filter(|topic| topic.name == partition.topic.name))?;
            let result = only(topic.partitions.iter().filter(|result| result.partition_index == partition.index))?;
            check(result.error_code, format_args!("tell the offsets of {partition}"))?;
            Ok((partition, only(u64::try_from(result.offset))?))
        };
        questions.iter().map(answer).collect()
    }
}
