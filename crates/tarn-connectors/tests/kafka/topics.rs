//! The topics that a job creates, and its warnings about those that it finds.

use crate::Job;
use crate::conformance::streams::{claim_new, commit, ledger_key, role};
use crate::losses::write;
use crate::servers::{Servers, assert_fatal, script, settled};
use bytes::Bytes;
use tarn_connectors::{Ledger, MainSink, Output};

#[tokio::test]
async fn outputs_are_created_as_safe_as_the_ledger_and_unsafe_topics_are_named() {
    // These are Kafka's own defaults.
    let defaults = ["--set", "default.replication.factor=1", "--set", "min.insync.replicas=1"];
    let servers = Servers::start("kafka", &[&["--count", "3", "--heap", "256m"], &defaults[..]].concat());
    for sink in ["idempotent", "transactional"] {
        let job = Job { options: vec![("sink", sink)], ..Job::on(&servers.endpoints) };
        let kafka = job.claim().await;
        let described = job.outsider.tool("TopicCommand", &["--describe", "--topic", job.output(0)]);
        assert!(
            described.contains("ReplicationFactor: 3") && described.contains("min.insync.replicas=2"),
            "{described}"
        );
        assert_eq!(kafka.unsafe_topics(&["missing".to_owned()]).await, Ok(Vec::new()));
    }

    let mut job = Job::on(&servers.endpoints);
    let warning = job.process().slow_failover().await.unwrap().expect("the brokers have their long timeouts");
    assert!(
        warning.contains("broker.session.timeout.ms=9000 (advised: 1500), replica.lag.time.max.ms=30000"),
        "{warning}"
    );
    job.options = vec![("accept.slow.failover", "true")];
    assert_eq!(job.process().slow_failover().await, Ok(None));
    assert_eq!(Job::new().await.process().slow_failover().await, Ok(None), "nothing replaces a lone broker");

    // A job that was first started with one broker of the three has such topics too.
    let mut job = Job { options: vec![("replication.factor", "1")], ..Job::on(&servers.endpoints) };
    job.outsider.create_replicated("lone", 1, 1, &[]);
    job.outsider.create_replicated("hasty", 1, 3, &[]);
    let unclean = [("min.insync.replicas", "2"), ("unclean.leader.election.enable", "true")];
    job.outsider.create_replicated(job.output(0), 1, 3, &unclean);
    let inputs = ["lone", "hasty"].map(str::to_owned);
    let warnings = job.claim().await.unsafe_topics(&inputs).await.unwrap();
    assert!(warnings.iter().all(|warning| !warning.contains("fewer than")), "the user asked for one: {warnings:?}");

    job.options.clear();
    let warnings = job.process().unsafe_topics(&inputs).await.unwrap();
    let expected = [
        format!("{:?}, \"lone\" have fewer than 3 replicas", job.output(1)),
        format!("{:?}, \"tarn-{}-pins\" have fewer than 3 replicas", job.own_topic("ledger"), job.identity.name),
        "topic \"hasty\" has min.insync.replicas=1".to_owned(),
        format!("topic {:?} has unclean.leader.election.enable=true", job.output(0)),
    ];
    assert_eq!(warnings.len(), expected.len(), "{warnings:?}");
    warnings.iter().zip(expected).for_each(|(warning, words)| assert!(warning.contains(&words), "{warning}"));
}

#[tokio::test]
async fn topics_are_created_with_as_much_as_a_managed_service_allows() {
    let policy = "create.topic.policy.class.name=ManagedPolicy";
    // With one replica, two brokers are enough for a ledger whose replicas Tarn places.
    let settings = ["--set", policy, "--set", "default.replication.factor=1", "--set", "min.insync.replicas=1"];
    let servers = Servers::start("kafka", &[&["--count", "2", "--heap", "256m"], &settings[..]].concat());
    let mut job = Job { options: vec![("replication.factor", "1")], ..Job::on(&servers.endpoints) };
    let kafka = job.claim().await;
    let entry = Bytes::from(vec![7; 3 << 20]);
    kafka.append(&[(ledger_key(0), entry.clone())]).await.unwrap();
    assert!(Ledger::read(&kafka, ledger_key(0)).await.unwrap() == [entry]);
    commit(&mut settled(async || kafka.open(role(0, 1)).await).await.unwrap().0, "value", 1).await.unwrap();
    let described = job.outsider.tool("TopicCommand", &["--describe", "--topic", &job.own_topic("bookmarks")]);
    let kept = ["cleanup.policy=compact", "retention.ms=-1", "max.message.bytes=8388608", "segment.bytes=67108864"];
    assert!(kept.iter().all(|setting| described.contains(setting)), "{described}");

    job.identity.name = "forbidden".to_owned();
    assert_fatal(claim_new(&job.process()).await, "this name is not allowed");
}

/// A cluster with ZooKeeper places replicas only on live brokers. One without does the same once a broker is unregistered.
#[tokio::test]
async fn a_sink_is_taken_over_while_too_few_brokers_are_left_for_a_topic_of_three_replicas() {
    let policy = "create.topic.policy.class.name=ManagedPolicy";
    let servers = Servers::start("kafka", &["--count", "3", "--heap", "256m", "--set", policy]);
    let job = Job { options: Vec::new(), ..Job::on(&servers.endpoints) };
    let mut managed = job.clone();
    managed.identity.name = "threefold".to_owned();
    managed.identity.outputs = vec!["managed".to_owned()];
    for job in [&job, &managed] {
        drop(write(&job.claim().await, 0..1, false).await);
    }
    let take_over = async |job: &Job| {
        write(&job.process(), 0..2, true).await;
        assert_eq!(job.outsider.consume(job.output(0), "%s"), ["0", "1"]);
    };
    // Where the policy allows no fewer than three replicas, wires get those.
    take_over(&managed).await;

    servers.order("stop", "kafka-3").await;
    script(&["tool", "ClusterTool", "unregister", "--bootstrap-server", &servers.endpoints, "--id", "3"]);
    take_over(&job).await;
}

#[tokio::test]
async fn a_topic_with_one_replica_syncs_before_it_acknowledges() {
    let job = Job::new().await;
    job.claim().await;
    for topic in [job.output(0), &job.own_topic("ledger")] {
        let described = job.outsider.tool("TopicCommand", &["--describe", "--topic", topic]);
        assert!(described.contains("flush.messages=1"), "{described}");
    }
}

#[tokio::test]
async fn a_new_version_creates_an_output_whose_topic_has_been_deleted() {
    let job = Job::new().await;
    job.claim().await;
    job.outsider.tool("TopicCommand", &["--delete", "--topic", job.output(0)]);
    let kafka = job.process().in_generation(tarn_protocol::Epoch(1));
    settled(async || kafka.renew(&Default::default()).await).await.unwrap();
    settled(async || kafka.claim(false).await).await.unwrap();
    write(&kafka, 0..1, true).await;
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["0"]);
}

#[tokio::test]
async fn bookmarks_are_created_though_the_output_lists_a_broker_that_has_been_unregistered() {
    let settings = ["--set", "default.replication.factor=2", "--set", "min.insync.replicas=1"];
    let servers = Servers::start_six("kafka", &[&["--heap", "256m"], &settings[..]].concat());
    let job = Job { options: vec![("replication.factor", "2")], ..Job::on(&servers.endpoints) };
    job.outsider.tool("TopicCommand", &["--create", "--topic", job.output(0), "--replica-assignment", "1:2,2:6"]);
    servers.order("stop", "kafka-6").await;
    script(&["tool", "ClusterTool", "unregister", "--bootstrap-server", &servers.endpoints, "--id", "6"]);
    let sink = MainSink { output: job.output(0).to_owned(), first_task: tarn_protocol::TaskId(0), parallelism: 2 };
    claim_new(&job.process().with_main_sink(Some(sink))).await.unwrap();
    assert_eq!(job.outsider.count_partitions(&job.own_topic("bookmarks")), 2);
}
