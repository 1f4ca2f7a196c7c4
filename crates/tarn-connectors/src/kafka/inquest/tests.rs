//! An inquest against two made-up brokers, of which a deposed leader always answers first.

use super::*;
use crate::Position;
use crate::kafka::Options;
use crate::kafka::client::{Scanned, Topic};
use crate::kafka::intent::Intent;
use crate::kafka::tally::{Note, Reading};
use bytes::{Buf, Bytes, BytesMut};
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::find_coordinator_response::Coordinator;
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::metadata_response::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Encodable, HeaderVersion};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const HOST: &str = "127.0.0.1";
const TOPIC: &str = "out";
const TOPIC_ID: u128 = 9;
/// The transaction's. Its producer is then initialised with the next epoch.
const PRODUCER: (i64, i16) = (7, 5);

/// Each takes itself for the leader of the only partition, in the epoch that is its own number.
#[derive(Clone, Copy, PartialEq)]
enum Broker {
    /// Its copy of the partition is empty.
    Deposed,
    /// It has the marker, and is slow enough with metadata that the other is always heard first.
    Coordinator,
}

impl Broker {
    async fn listen(self, listener: TcpListener, ports: [i32; 2]) {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(self.serve(client, ports));
        }
    }

    async fn serve(self, mut client: TcpStream, ports: [i32; 2]) -> std::io::Result<()> {
        loop {
            let mut request = BytesMut::zeroed(client.read_u32().await? as usize);
            client.read_exact(&mut request).await?;
            let key = ApiKey::try_from(request.get_i16()).unwrap();
            let asked = Asked { version: request.get_i16(), correlation_id: request.get_i32() };
            if key == ApiKey::Metadata && self == Broker::Coordinator {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            client.write_all(&self.answer(key, asked, ports)).await?;
        }
    }

    fn answer(self, key: ApiKey, asked: Asked, ports: [i32; 2]) -> Vec<u8> {
        match key {
            ApiKey::ApiVersions => {
                let api = |key: ApiKey| ApiVersion::default().with_api_key(key as i16).with_max_version(i16::MAX);
                asked.reply(ApiVersionsResponse::default().with_api_keys(ApiKey::iter().map(api).collect()))
            }
            ApiKey::Metadata => asked.reply(self.metadata(ports)),
            ApiKey::FindCoordinator => {
                let found = Coordinator::default().with_node_id(BrokerId(1)).with_host(HOST.into()).with_port(ports[1]);
                asked.reply(FindCoordinatorResponse::default().with_coordinators(vec![found]))
            }
            ApiKey::InitProducerId => {
                let response = InitProducerIdResponse::default().with_producer_id(PRODUCER.0.into());
                asked.reply(response.with_producer_epoch(PRODUCER.1 + 1))
            }
            ApiKey::ListOffsets => {
                let end = ListOffsetsPartitionResponse::default().with_offset((self == Broker::Coordinator).into());
                let topic = ListOffsetsTopicResponse::default().with_name(Topic::named(TOPIC).name);
                asked.reply(ListOffsetsResponse::default().with_topics(vec![topic.with_partitions(vec![end])]))
            }
            ApiKey::Fetch => {
                let data = PartitionData::default().with_records((self == Broker::Coordinator).then(abort_marker));
                let topic = FetchableTopicResponse::default().with_topic_id(uuid::Uuid::from_u128(TOPIC_ID));
                let topic = topic.with_partitions(vec![data]);
                asked.reply(FetchResponse::default().with_responses(vec![topic]))
            }
            _ => panic!("an inquest has no use for {key:?}"),
        }
    }

    fn metadata(self, ports: [i32; 2]) -> MetadataResponse {
        let broker = |(id, port)| {
            MetadataResponseBroker::default().with_node_id(BrokerId(id)).with_host(HOST.into()).with_port(port)
        };
        let own = self as i32;
        let partition = MetadataResponsePartition::default().with_leader_id(BrokerId(own)).with_leader_epoch(own);
        let topic = MetadataResponseTopic::default()
            .with_name(Some(Topic::named(TOPIC).name))
            .with_topic_id(uuid::Uuid::from_u128(TOPIC_ID))
            .with_partitions(vec![partition]);
        MetadataResponse::default().with_brokers((0..).zip(ports).map(broker).collect()).with_topics(vec![topic])
    }
}

struct Asked {
    version: i16,
    correlation_id: i32,
}

impl Asked {
    fn reply<R: Encodable + HeaderVersion>(self, response: R) -> Vec<u8> {
        let (header, mut body) = (ResponseHeader::default().with_correlation_id(self.correlation_id), Vec::new());
        header.encode(&mut body, R::header_version(self.version)).unwrap();
        response.encode(&mut body, self.version).unwrap();
        [&(body.len() as u32).to_be_bytes()[..], &body].concat()
    }
}

fn abort_marker() -> Bytes {
    use kafka_protocol::records::*;
    let marker = Record {
        transactional: true,
        control: true,
        delete_horizon: false,
        partition_leader_epoch: 1,
        producer_id: PRODUCER.0,
        producer_epoch: PRODUCER.1 + 1,
        timestamp_type: TimestampType::Creation,
        offset: 0,
        sequence: NO_SEQUENCE,
        timestamp: 0,
        key: Some(vec![0; 4].into()),
        value: Some(vec![0; 6].into()),
        headers: Default::default(),
    };
    let (mut batch, options) = (BytesMut::new(), RecordEncodeOptions { version: 2, compression: Compression::None });
    RecordBatchEncoder::encode(&mut batch, [&marker], &options).unwrap();
    batch.freeze()
}

/// The transaction as the positions tell of it, once a new coordinator has aborted it there.
fn in_doubt(intent: Intent) -> Transaction {
    let ((producer_id, producer_epoch), mut reading) = (PRODUCER, Reading::default());
    let story = [(Kind::Transactional, Note::Intent(TaskId(0), intent).encode()), (Kind::Abort, vec![0; 6])];
    for (offset, (kind, value)) in (0..).zip(story) {
        reading.add(&Scanned { offset, kind, producer_id, producer_epoch, key: &[], value: &value }).unwrap();
    }
    reading.tally().0.remove(&TaskId(0)).unwrap()
}

#[tokio::test]
async fn a_marker_is_not_taken_for_lost_on_the_word_of_a_deposed_leader() {
    let listeners = [TcpListener::bind((HOST, 0)).await.unwrap(), TcpListener::bind((HOST, 0)).await.unwrap()];
    let ports = listeners.each_ref().map(|listener| i32::from(listener.local_addr().unwrap().port()));
    for (broker, listener) in [Broker::Deposed, Broker::Coordinator].into_iter().zip(listeners) {
        tokio::spawn(broker.listen(listener, ports));
    }
    // No request times out, however long the machine stands still.
    let options = Options::new(&format!("{HOST}:{}", ports[0]), [("request.timeout.ms", "900000")]).unwrap();
    let (client, partition) = (Arc::new(Client::new(options)), Topic::named(TOPIC).partition(0));
    assert_eq!(client.end_offset(&partition).await, Ok(0));

    let intent = Intent {
        position: Position { count: 1, ..Position::default() },
        floors: [(partition.clone(), 0)].into_iter().collect(),
        topic_ids: [(TOPIC.into(), TOPIC_ID)].into(),
        ..Intent::default()
    };
    let transaction = in_doubt(intent);
    let producer = Producer::init(client.clone(), "sink".into()).await.unwrap();
    assert_eq!(hold(&client, TaskId(0), &transaction, &producer).await, Ok(Progress::default()));

    client.reach().await.unwrap();
    assert_eq!(client.end_offset(&partition).await, Ok(1), "it has gone back to the deposed leader");
}
