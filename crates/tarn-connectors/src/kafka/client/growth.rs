//! Asking whether a topic has gained a partition, at a cost that does not grow with the topic.

use super::failure::{Attempt, only};
use super::{Client, Partition};
use crate::Result;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::ListOffsetsRequest;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// Brokers take about as long to hear of a new partition. So the partitions that one fetch has served share one question.
const ANSWER_LIFE: Duration = Duration::from_millis(10);

/// By broker and partition: when that broker was last asked, and knew of no such partition.
#[derive(Default)]
pub(super) struct Absences(Mutex<HashMap<(i32, Partition), Arc<AskedAt>>>);

type AskedAt = tokio::sync::Mutex<Option<Instant>>;

impl Client {
    /// Whether the topic has partition `index`, by the word of the leader of `known`. A reader of that waits for no other broker.
    pub async fn has_sibling(&self, known: &Partition, index: u32) -> Result<bool> {
        let (called_at, wanted) = (Instant::now(), known.topic.partition(index));
        self.retry(|| self.try_has_sibling(known, &wanted, called_at)).await
    }

    async fn try_has_sibling(&self, known: &Partition, wanted: &Partition, called_at: Instant) -> Attempt<bool> {
        let broker = self.route(known).await?.broker;
        let absence = self.absences.0.lock().entry((broker.id, wanted.clone())).or_default().clone();
        let mut absent_at = absence.lock().await;
        if absent_at.is_some_and(|at| at + ANSWER_LIFE > called_at) {
            return Ok(false);
        }
        let partition = ListOffsetsPartition::default().with_partition_index(wanted.index).with_timestamp(-1);
        let topic = ListOffsetsTopic::default().with_name(wanted.topic.name.clone()).with_partitions(vec![partition]);
        let request = ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
        let asked_at = Instant::now();
        let answer = only(only(self.send(&broker, &request).await?.topics)?.partitions)?;
        let mut exists = answer.error_code != ResponseError::UnknownTopicOrPartition.code();
        // Any other error may have another cause.
        if exists {
            let request = self.metadata.read().request();
            let response = self.send(&broker, &request).await?;
            self.metadata.write().update(response);
            exists = self.existing_layout(&wanted.topic).await?.partitions() > wanted.index as u32;
        }
        *absent_at = (!exists).then_some(asked_at);
        Ok(exists)
    }
}
