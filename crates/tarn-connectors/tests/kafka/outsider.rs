//! What other people do to a cluster. It shares no code with the connector: messages go through kcat (librdkafka).

use crate::servers::{Servers, run, script, unique};
use bytes::Bytes;
use kafka_protocol::messages::alter_replica_log_dirs_request::{AlterReplicaLogDir, AlterReplicaLogDirTopic};
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::describe_producers_request::TopicRequest;
use kafka_protocol::messages::describe_producers_response::ProducerState;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::write_txn_markers_request::{WritableTxnMarker, WritableTxnMarkerTopic};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use std::collections::BTreeSet;
use std::io::{Read, Seek, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

#[derive(Clone)]
pub struct Outsider {
    brokers: String,
}

impl Outsider {
    pub fn new(brokers: &str) -> Outsider {
        script(&["install", "kcat"]);
        // A broker that is up may not have heard of the others yet, and a job places its replicas by what one lists.
        for broker in brokers.split(',') {
            let (alone, request) = (Outsider { brokers: broker.to_owned() }, MetadataRequest::default());
            await_that("each broker knows the others", || {
                alone.call(request.clone(), 9).brokers.len() >= brokers.split(',').count()
            });
        }
        Outsider { brokers: brokers.to_owned() }
    }

    /// Writes `KEY:VALUE` lines to partition 0. An empty key or value is a null one.
    pub fn produce(&self, topic: &str, lines: &[impl AsRef<str>], flags: &[&str]) {
        let mut file = tempfile::tempfile().unwrap();
        lines.iter().for_each(|line| writeln!(file, "{}", line.as_ref()).unwrap());
        file.rewind().unwrap();
        run(self.kcat(topic).args(["-P", "-p", "0", "-K:", "-Z"]).args(flags).stdin(file));
    }

    /// Every committed message, each as one line in kcat's `format`.
    pub fn consume(&self, topic: &str, format: &str) -> Vec<String> {
        self.consume_at("isolation.level=read_committed", topic, format)
    }

    pub fn consume_uncommitted(&self, topic: &str, format: &str) -> Vec<String> {
        self.consume_at("isolation.level=read_uncommitted", topic, format)
    }

    fn consume_at(&self, isolation: &str, topic: &str, format: &str) -> Vec<String> {
        self.await_markers();
        let flags = ["-C", "-e", "-X", isolation, "-X", "check.crcs=true", "-f"];
        run(self.kcat(topic).args(flags).arg(format!("{format}\n"))).lines().map(str::to_owned).collect()
    }

    /// Waits until the transactions that a lone broker has ended so far have their markers. It confirms a commit sooner,
    /// and until then a consumer takes the start of that transaction for the end of the partition.
    fn await_markers(&self) {
        let ending = || {
            let states = ["PrepareCommit", "PrepareAbort"].map(StrBytes::from).into();
            let listed = self.call(ListTransactionsRequest::default().with_state_filters(states), 0).transaction_states;
            Vec::from_iter(listed.into_iter().map(|transaction| transaction.transactional_id))
        };
        let mut awaited = if self.brokers.contains(',') { Vec::new() } else { ending() };
        await_that("the markers are written", || {
            awaited.retain(|id| ending().contains(id));
            awaited.is_empty()
        });
    }

    /// Runs one of Kafka's own tools.
    pub fn tool(&self, class: &str, arguments: &[&str]) -> String {
        script(&[&["tool", class, "--bootstrap-server", &self.brokers], arguments].concat())
    }

    /// Changes a setting, a quota or an ACL with one of those tools, and waits until the broker has applied the change.
    ///
    /// A tool returns once the controller has it. A broker applies changes in order, and so seconds later if it is making
    /// other tests' topics. It lists a batch's topics before it applies that batch's settings, so one marker is not enough.
    pub fn alter(&self, class: &str, arguments: &[&str]) {
        self.tool(class, arguments);
        for _ in 0..2 {
            self.create_topic(&unique("marker"), 1, &[]);
        }
    }

    pub fn create_topic(&self, topic: &str, partitions: i32, configs: &[(&'static str, &'static str)]) {
        self.create_replicated(topic, partitions, -1, configs);
    }

    pub fn create_replicated(
        &self,
        topic: &str,
        partitions: i32,
        replicas: i16,
        configs: &[(&'static str, &'static str)],
    ) {
        let config = |&(name, value): &(&'static str, &'static str)| {
            CreatableTopicConfig::default().with_name(name.into()).with_value(Some(value.into()))
        };
        let creatable = CreatableTopic::default()
            .with_name(name(topic))
            .with_num_partitions(partitions)
            .with_replication_factor(replicas)
            .with_configs(configs.iter().map(config).collect());
        assert_eq!(self.call(CreateTopicsRequest::default().with_topics(vec![creatable]), 5).topics[0].error_code, 0);
        self.await_partitions(topic, partitions as usize);
    }

    pub fn grow_topic(&self, topic: &str, partitions: i32) {
        let grown =
            CreatePartitionsTopic::default().with_name(name(topic)).with_count(partitions).with_assignments(None);
        let request = CreatePartitionsRequest::default().with_topics(vec![grown]).with_timeout_ms(30_000);
        assert_eq!(self.call(request, 2).results[0].error_code, 0);
        self.await_partitions(topic, partitions as usize);
    }

    pub fn delete_topic(&self, topic: &str) {
        let request = DeleteTopicsRequest::default().with_topic_names(vec![name(topic)]).with_timeout_ms(30_000);
        assert_eq!(self.call(request, 4).responses[0].error_code, 0);
        self.await_partitions(topic, 0);
    }

    /// Deletes from partition 0, as retention would.
    pub fn delete_before(&self, topic: &str, offset: i64) {
        let partition = DeleteRecordsPartition::default().with_offset(offset);
        let topic = DeleteRecordsTopic::default().with_name(name(topic)).with_partitions(vec![partition]);
        let request = DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(30_000);
        assert_eq!(self.call(request, 2).topics[0].partitions[0].error_code, 0);
    }

    /// Has a lone broker begin to move partition 0 to another of its folders.
    pub fn move_replica(&self, topic: &str, folder: &Path) {
        let topic = AlterReplicaLogDirTopic::default().with_name(name(topic)).with_partitions(vec![0]);
        let folder = AlterReplicaLogDir::default().with_path(folder.display().to_string().into());
        let request = AlterReplicaLogDirsRequest::default().with_dirs(vec![folder.with_topics(vec![topic])]);
        assert_eq!(self.call(request, 2).results[0].partitions[0].error_code, 0);
    }

    /// The number of the broker that coordinates a transactional id.
    pub fn coordinator_of(&self, id: &str) -> i32 {
        self.call(FindCoordinatorRequest::default().with_key_type(1).with_key(name(id).0), 3).node_id.0
    }

    /// The producer whose transaction is open in partition 0, if any.
    pub fn open_producer(&self, topic: &str) -> Option<ProducerState> {
        let topic = TopicRequest::default().with_name(name(topic)).with_partition_indexes(vec![0]);
        let mut response = self.call(DescribeProducersRequest::default().with_topics(vec![topic]), 0);
        let producers = response.topics.remove(0).partitions.remove(0).active_producers;
        producers.into_iter().find(|producer| producer.current_txn_start_offset >= 0)
    }

    /// Whether compaction has left the first batch of partition 0 with no record.
    pub fn begins_with_an_empty_batch(&self, topic: &str) -> bool {
        const RECORD_COUNT: std::ops::Range<usize> = 57..61;
        let partition = FetchPartition::default().with_partition_max_bytes(1);
        let topic = FetchTopic::default().with_topic(name(topic)).with_partitions(vec![partition]);
        let mut response = self.call(FetchRequest::default().with_topics(vec![topic]), 11);
        let batches = response.responses.remove(0).partitions.remove(0).records.unwrap_or_default();
        batches.get(RECORD_COUNT) == Some(&[0; 4][..])
    }

    /// Has a lone broker abort this id's open transaction, as it would at its timeout, and waits for all the markers.
    pub fn abort_transaction(&self, id: &str) {
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(name(id).0.into()))
            .with_transaction_timeout_ms(60_000);
        await_that("the transaction has ended", || self.call(request.clone(), 4).error_code == 0);
    }

    /// Commits that transaction in partition 0 alone, in the name of the coordinator that last wrote a marker there.
    pub fn write_commit_marker(&self, topic: &str, producer: &ProducerState) {
        let topic = WritableTxnMarkerTopic::default().with_name(name(topic)).with_partition_indexes(vec![0]);
        let marker = WritableTxnMarker::default()
            .with_producer_id(producer.producer_id)
            .with_producer_epoch(producer.producer_epoch as i16 + 1)
            .with_coordinator_epoch(producer.coordinator_epoch)
            .with_transaction_result(true)
            .with_topics(vec![topic]);
        let response = self.call(WriteTxnMarkersRequest::default().with_markers(vec![marker]), 1);
        assert_eq!(response.markers[0].topics[0].partitions[0].error_code, 0);
    }

    /// Waits until every broker is up, and then until every partition has all its replicas in sync.
    pub async fn await_in_sync(&self, servers: &Servers) {
        let pids = || [1, 2, 3].map(|it| std::fs::read_to_string(servers.dir.join(format!("kafka-{it}/pid"))).unwrap());
        let launched = pids();
        servers.order("start", "kafka").await;
        assert_eq!(pids(), launched, "a broker has died by itself");
        crate::servers::eventually("all replicas are in sync", async || {
            let listing = Command::new("kcat").args(["-L", "-m", "1", "-b", &self.brokers]).output().unwrap().stdout;
            let listing = String::from_utf8(listing).unwrap();
            let mut lists = listing.lines().filter_map(|line| line.split_once("replicas: ")?.1.split_once(", isrs: "));
            let is_whole = |(replicas, in_sync): (&str, &str)| {
                BTreeSet::from_iter(replicas.split(',')) == BTreeSet::from_iter(in_sync.split(','))
            };
            (listing.contains("3 brokers") && listing.contains("isrs: ") && lists.all(is_whole)).then_some(())
        })
        .await;
    }

    /// A topic that does not exist has none.
    pub fn count_partitions(&self, topic: &str) -> usize {
        let topics = self.call(MetadataRequest::default().with_topics(None), 9).topics;
        topics.iter().find(|each| each.name == Some(name(topic))).map_or(0, |topic| topic.partitions.len())
    }

    fn await_partitions(&self, topic: &str, count: usize) {
        await_that("the broker knows the partitions", || self.count_partitions(topic) == count);
    }

    fn kcat(&self, topic: &str) -> Command {
        let mut command = Command::new("kcat");
        command.args(["-q", "-b", &self.brokers, "-t", topic]);
        command
    }

    fn call<R: Request>(&self, request: R, version: i16) -> R::Response {
        let mut frame = Vec::new();
        let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
        header.encode(&mut frame, R::header_version(version)).unwrap();
        request.encode(&mut frame, version).unwrap();
        let mut stream = TcpStream::connect(self.brokers.split(',').next().unwrap()).unwrap();
        stream.write_all(&[&(frame.len() as u32).to_be_bytes(), &frame[..]].concat()).unwrap();

        let mut size = [0; 4];
        stream.read_exact(&mut size).unwrap();
        let mut response = vec![0; u32::from_be_bytes(size) as usize];
        stream.read_exact(&mut response).unwrap();
        let mut response = Bytes::from(response);
        ResponseHeader::decode(&mut response, R::Response::header_version(version)).unwrap();
        R::Response::decode(&mut response, version).unwrap()
    }
}

fn await_that(what: &str, mut is_so: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(300), "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn name(topic: &str) -> TopicName {
    TopicName(StrBytes::from(topic.to_owned()))
}
