//! Asking a partition what it remembers of a producer.

use super::failure::{Attempt, check, only};
use super::gather::Gatherings;
use super::metadata::Broker;
use super::{Client, Partition};
use crate::Result;
use kafka_protocol::messages::DescribeProducersRequest;
use kafka_protocol::messages::describe_producers_request::TopicRequest;

/// A producer's last batch or marker in a partition.
#[derive(Clone, Copy)]
pub struct LastWrite {
    pub epoch: i32,
    pub timestamp_ms: i64,
}

pub(super) type GatheredProducers = Gatherings<i64, Option<LastWrite>>;

impl Client {
    pub async fn last_write(&self, partition: &Partition, producer_id: i64) -> Result<Option<LastWrite>> {
        self.retry(|| async {
            let broker = &self.route(partition).await?.broker;
            self.gathered_producers.ask(broker, partition, producer_id, |asked| self.last_writes(broker, asked)).await
        })
        .await
    }

    async fn last_writes(
        &self,
        broker: &Broker,
        asked: Vec<(Partition, i64)>,
    ) -> Attempt<Vec<Attempt<Option<LastWrite>>>> {
        let topic = |same: &[(Partition, i64)]| {
            let indexes = same.iter().map(|(partition, _)| partition.index).collect();
            TopicRequest::default().with_name(same[0].0.topic.name.clone()).with_partition_indexes(indexes)
        };
        let topics = asked.chunk_by(|a, b| a.0.topic == b.0.topic).map(topic).collect();
        let response = self.send(broker, &DescribeProducersRequest::default().with_topics(topics)).await?;
        let answer = |(partition, producer_id): &(Partition, i64)| {
            let topic = only(response.topics.iter().filter(|topic| topic.name == partition.topic.name))?;
            let result = only(topic.partitions.iter().filter(|result| result.partition_index == partition.index))?;
            check(result.error_code, format_args!("tell the producers of {partition}"))?;
            let state = result.active_producers.iter().find(|state| state.producer_id.0 == *producer_id);
            Ok(state.map(|state| LastWrite { epoch: state.producer_epoch, timestamp_ms: state.last_timestamp }))
        };
        Ok(asked.iter().map(answer).collect())
    }
}
