//! Following a partition through a broker's failure as promptly as Kafka allows. librdkafka would add its own second or minute.

use super::Kafka;
use super::line::Line;
use crate::transport::{Batch, Stop};
use anyhow::{Context, Result, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{FetchRequest, FindCoordinatorRequest, MetadataRequest, MetadataResponse, TopicName};
use kafka_protocol::records::RecordBatchDecoder;
use std::cell::RefCell;
use std::thread::sleep;
use std::time::{Duration, Instant};

const FETCH_VERSION: i16 = 12;
const METADATA_VERSION: i16 = 9;
const FIND_COORDINATOR_VERSION: i16 = 3;
const FETCH_BYTES_MAX: i32 = 8 << 20;
/// Well under the time after which a [`Line`] has doubts.
const LONG_POLL_MS: i32 = 200;

impl Kafka {
    /// Shows `see` a partition's messages from the first on, committed or not, with one fetch in each `pace` at most.
    /// Only the first of the brokers is asked who leads, so that one must be spared.
    pub fn follow_promptly(
        &self,
        (stream, partition): (&str, u32),
        pace: Duration,
        stop: &Stop,
        see: &mut dyn FnMut(&Batch),
    ) -> Result<()> {
        let (topic, informant) = (TopicName(self.topic(stream).into()), RefCell::new(self.first_broker()?));
        let find_leader = || {
            let response = metadata(&mut informant.borrow_mut(), Some(&topic)).ok()?;
            let found = response.topics.first()?.partitions.iter().find(|it| it.partition_index == partition as i32)?;
            response.brokers.iter().find(|it| it.node_id == found.leader_id).map(|it| (it.host.to_string(), it.port))
        };
        let (mut offset, mut batch, mut leader) = (0, Batch::default(), None);
        while !stop.is_raised() {
            let began = Instant::now();
            leader = leader.or_else(|| find_leader().map(|it| (Line::new(&it.0, it.1 as u16), it)));
            if let Some((line, address)) = &mut leader {
                let wanted = FetchPartition::default().with_partition(partition as i32).with_fetch_offset(offset);
                let wanted = vec![wanted.with_partition_max_bytes(FETCH_BYTES_MAX)];
                let request = FetchRequest::default()
                    .with_max_wait_ms(LONG_POLL_MS)
                    .with_min_bytes(1)
                    .with_topics(vec![FetchTopic::default().with_topic(topic.clone()).with_partitions(wanted)]);
                let response = line.call(&request, FETCH_VERSION, || find_leader().as_ref() == Some(address));
                match response.ok().and_then(|mut it| it.responses.pop()?.partitions.pop()) {
                    Some(data) if data.error_code == 0 => {
                        let mut bytes = data.records.unwrap_or_default();
                        batch.clear();
                        // The last batch may be cut short. One that is damaged never passes, and so shows as missing.
                        while let Ok(set) = RecordBatchDecoder::decode(&mut bytes) {
                            for record in set.records.into_iter().skip_while(move |record| record.offset < offset) {
                                offset = record.offset + 1;
                                if !record.control {
                                    batch.push(record.key.as_deref(), record.value.as_deref().unwrap_or_default());
                                }
                            }
                        }
                        if !batch.is_empty() {
                            see(&batch);
                        }
                    }
                    data => {
                        let error = data.and_then(|data| ResponseError::try_from_code(data.error_code));
                        ensure!(
                            error.is_none_or(|it| it.is_retriable()),
                            "cannot read {stream}/{partition}: {error:?}"
                        );
                        leader = None;
                    }
                }
            }
            sleep(pace.saturating_sub(began.elapsed()));
        }
        Ok(())
    }

    /// Whether every partition of every topic has its preferred leader, and all its replicas in sync.
    pub fn is_whole(&self) -> Result<bool> {
        let topics = metadata(&mut self.first_broker()?, None)?.topics;
        let mut partitions = topics.iter().flat_map(|topic| &topic.partitions);
        Ok(partitions
            .all(|it| it.replica_nodes.first() == Some(&it.leader_id) && it.isr_nodes.len() == it.replica_nodes.len()))
    }

    /// Has Kafka create the topic for consumer groups' offsets, which it does when it is first asked about a group.
    pub fn ask_about_a_group(&self) -> Result<()> {
        let request = FindCoordinatorRequest::default().with_key("any".into());
        self.first_broker()?.call(&request, FIND_COORDINATOR_VERSION, || true).map(drop)
    }

    fn first_broker(&self) -> Result<Line> {
        let (host, port) = self.brokers.split(',').next().and_then(|it| it.rsplit_once(':')).context("no broker")?;
        Ok(Line::new(host, port.parse()?))
    }
}

/// Of one topic, or of all.
fn metadata(line: &mut Line, topic: Option<&TopicName>) -> Result<MetadataResponse> {
    let topics = topic.map(|name| vec![MetadataRequestTopic::default().with_name(Some(name.clone()))]);
    let request = MetadataRequest::default().with_topics(topics).with_allow_auto_topic_creation(false);
    line.call(&request, METADATA_VERSION, || true)
}
