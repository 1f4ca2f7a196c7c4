//! Finding out that a leader has been replaced. One that is cut off from the others goes on saying that it has nothing new.

use super::{Client, Partition, Topic};
use crate::Result;
use kafka_protocol::messages::MetadataRequest;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// The quiet partitions that one fetch has served share one question.
const ANSWER_LIFE: Duration = Duration::from_millis(200);

/// By leader and topic: when another broker was last asked.
#[derive(Default)]
pub(super) struct SecondOpinions(Mutex<HashMap<(i32, Topic), Arc<AskedAt>>>);

type AskedAt = tokio::sync::Mutex<Option<Instant>>;

impl Client {
    /// Whether a broker other than the partition's leader knows of a later leader than that of this epoch.
    pub async fn has_leader_after(&self, partition: &Partition, epoch: i32) -> Result<bool> {
        let called_at = Instant::now();
        self.retry(|| async {
            let (leader, topic) = (self.route(partition).await?.broker.id, &partition.topic);
            let others = Vec::from_iter(self.brokers().into_iter().filter(|it| it.id != leader).map(|it| it.address));
            let last = self.second_opinions.0.lock().entry((leader, topic.clone())).or_default().clone();
            let mut last = last.lock().await;
            if !others.is_empty() && last.is_none_or(|at| at + ANSWER_LIFE <= called_at) {
                let wanted = MetadataRequestTopic::default().with_name(Some(topic.name.clone()));
                let request = MetadataRequest::default().with_topics(Some(vec![wanted]));
                let asked_at = Instant::now();
                let response = self.ask_among(others, &request.with_allow_auto_topic_creation(false)).await?;
                self.metadata.write().update(response);
                *last = Some(asked_at);
            }
            Ok(self.route(partition).await?.leader_epoch > epoch)
        })
        .await
    }
}
