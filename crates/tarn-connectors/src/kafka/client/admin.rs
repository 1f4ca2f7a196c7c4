//! Deleting topics and old records, and recording and reading a consumer group's offsets.

use super::failure::{Failure, check, only};
use super::metadata::Coordinated;
use super::{Client, Partition, Topic};
use crate::Result;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::{
    DeleteRecordsRequest, DeleteTopicsRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest,
};

impl Client {
    /// Deletes a topic by its identity, so never another of its name.
    pub async fn delete_topic(&self, topic: &Topic) -> Result<()> {
        let wanted = DeleteTopicState::default().with_name(None).with_topic_id(topic.id.unwrap_or_default());
        let timeout_ms = self.options.request_timeout.as_millis() as i32;
        let request = DeleteTopicsRequest::default().with_topics(vec![wanted]).with_timeout_ms(timeout_ms);
        self.retry(|| async {
            match only(self.send(&self.controller()?, &request).await?.responses)?.error_code {
                code if code == ResponseError::UnknownTopicId.code() => Ok(()),
                code => check(code, format_args!("delete {topic}")),
            }
        })
        .await?;
        tracing::info!("deleted {topic} from Kafka");
        Ok(())
    }

    /// Deletes a partition's records below `offset`. It waits for the leader, and not for the other replicas.
    pub async fn delete_before(&self, partition: &Partition, offset: u64) -> Result<()> {
        let wanted = DeleteRecordsPartition::default().with_partition_index(partition.index).with_offset(offset as i64);
        let topic = DeleteRecordsTopic::default().with_name(partition.topic.name.clone()).with_partitions(vec![wanted]);
        let request = DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(0);
        self.retry(|| async {
            let response = self.send(&self.route(partition).await?.broker, &request).await?;
            let code = only(only(response.topics)?.partitions)?.error_code;
            match ResponseError::try_from_code(code) {
                Some(ResponseError::RequestTimedOut) => Ok(()),
                Some(ResponseError::OffsetOutOfRange) => {
                    Err(Failure::Stale(format!("the leader of {partition} has not yet reached offset {offset}")))
                }
                _ => check(code, format_args!("delete old records from {partition}")),
            }
        })
        .await
    }

    /// A group's next offset in each of a topic's first `count` partitions. It waits out a transaction that would move them.
    pub async fn committed_offsets(&self, group: &str, topic: &Topic, count: u32) -> Result<Vec<Option<u64>>> {
        let wanted = OffsetFetchRequestTopic::default().with_name(topic.name.clone());
        let request = OffsetFetchRequest::default()
            .with_group_id(GroupId(group.to_owned().into()))
            .with_topics(Some(vec![wanted.with_partition_indexes((0..count as i32).collect())]))
            .with_require_stable(true);
        let what = format!("tell the offsets of group {group:?} in {topic}");
        self.retry(|| async {
            let coordinator = self.coordinator(Coordinated::Group, &request.group_id).await?;
            let response = self.send(&coordinator, &request).await?;
            check(response.error_code, &what)?;
            let results = only(response.topics)?.partitions;
            let offset = |index| {
                let result = only(results.iter().filter(|result| result.partition_index == index))?;
                check(result.error_code, &what).map(|()| result.committed_offset.try_into().ok())
            };
            (0..count as i32).map(offset).collect()
        })
        .await
    }

    /// Records `(partition, next offset)` for a group that has no members.
    pub async fn commit_offsets(&self, group: &str, topic: &Topic, offsets: &[(u32, u64)]) -> Result<()> {
        let partition = |&(index, offset): &(u32, u64)| {
            let partition = OffsetCommitRequestPartition::default().with_partition_index(index as i32);
            partition.with_committed_offset(offset as i64)
        };
        let offsets = OffsetCommitRequestTopic::default()
            .with_name(topic.name.clone())
            .with_partitions(offsets.iter().map(partition).collect());
        let request = OffsetCommitRequest::default().with_group_id(GroupId(group.to_owned().into()));
        let request = request.with_topics(vec![offsets]);
        self.retry(|| async {
            let known = self.group_coordinator.lock().take();
            let coordinator = match known {
                Some(broker) => broker,
                None => self.coordinator(Coordinated::Group, &request.group_id).await?,
            };
            for result in self.send(&coordinator, &request).await?.topics.iter().flat_map(|topic| &topic.partitions) {
                check(result.error_code, format_args!("record offsets of {topic} for group {group:?}"))?;
            }
            *self.group_coordinator.lock() = Some(coordinator);
            Ok(())
        })
        .await
    }
}
