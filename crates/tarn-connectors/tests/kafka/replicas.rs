//! Reading a partition whose replicas are away, or have been compacted each in its own time.

use crate::Job;
use crate::servers::{Servers, eventually, settled};
use std::time::Duration;
use tarn_connectors::{Continuity, Input, InputPosition};

#[tokio::test]
async fn a_partition_that_waits_for_a_follower_is_not_said_to_be_quiet() {
    let servers = Servers::start("kafka", &["--count", "3", "--heap", "256m"]);
    let job = Job::on(&servers.endpoints);
    let kafka = job.claim().await;
    let mut readers = Vec::new();
    for (topic, in_sync) in [("lenient", 1), ("strict", 2)] {
        let shape = format!("--create --topic {topic} --replica-assignment 1:3 --config min.insync.replicas={in_sync}");
        job.outsider.tool("TopicCommand", &Vec::from_iter(shape.split(' ')));
        let reader = readers.push_mut(kafka.read(topic, 0, 0));
        reader.confirm_quiet(Duration::ZERO);
        assert!(settled(async || reader.poll().await).await.unwrap().is_none());
    }
    servers.order("kill", "kafka-3").await;
    job.outsider.produce("lenient", &["key:value"], &["-X", "acks=1"]);
    let answer = eventually("the follower is dropped", async || readers[0].poll().await.ok()).await;
    assert!(answer.is_some(), "a message was waiting to be copied");
    let is_held =
        async || readers[1].poll().await.err().filter(|it| it.to_string().contains("waiting for its replicas"));
    eventually("the partition that can take no message says so", is_held).await;
}

#[tokio::test]
async fn a_message_that_waits_for_a_follower_is_seen_however_lately_the_replicas_were_counted() {
    let servers = Servers::start("kafka", &["--count", "3", "--heap", "256m"]);
    let job = Job::on(&servers.endpoints);
    let kafka = job.claim().await;
    let shape = "--create --topic idle --replica-assignment 1:3 --config min.insync.replicas=1";
    job.outsider.tool("TopicCommand", &Vec::from_iter(shape.split(' ')));
    let mut reader = kafka.read("idle", 0, 0);
    reader.confirm_quiet(Duration::from_secs(600));
    assert!(settled(async || reader.poll().await).await.unwrap().is_none());
    servers.order("kill", "kafka-3").await;
    job.outsider.produce("idle", &["key:value"], &["-X", "acks=1"]);
    let answer = eventually("the follower is dropped", async || reader.poll().await.ok()).await;
    assert!(answer.is_some(), "a message was waiting to be copied");
}

#[tokio::test]
async fn a_reader_goes_on_in_a_new_replica_that_never_saw_the_epoch_which_it_read_last() {
    let servers = Servers::start("kafka", &["--count", "3", "--heap", "256m", "--set", "log.cleaner.backoff.ms=100"]);
    let job = Job::on(&servers.endpoints);
    let (kafka, outsider) = (job.claim().await, &job.outsider);
    let shape = "--create --topic rates --replica-assignment 1 --config min.insync.replicas=1 --config segment.ms=1 \
                 --config cleanup.policy=compact --config min.cleanable.dirty.ratio=0";
    outsider.tool("TopicCommand", &Vec::from_iter(shape.split(' ')));
    let move_to = async |broker: u32| {
        let plan = servers.dir.join("plan.json");
        let partitions = serde_json::json!([{"topic": "rates", "partition": 0, "replicas": [broker]}]);
        std::fs::write(&plan, serde_json::json!({"version": 1, "partitions": partitions}).to_string()).unwrap();
        outsider.tool(
            "reassign.ReassignPartitionsCommand",
            &["--execute", "--reassignment-json-file", plan.to_str().unwrap()],
        );
        let has_moved = || {
            outsider.tool("TopicCommand", &["--describe", "--topic", "rates"]).contains(&format!("Leader: {broker}"))
        };
        eventually("the partition has moved", async || has_moved().then_some(())).await;
    };
    outsider.produce("rates", &["DKK:1"], &[]);
    move_to(2).await;
    outsider.produce("rates", &["EUR:2"], &[]);
    let at = InputPosition {
        offset: 2,
        landmark: settled(async || kafka.landmark_before("rates", 0, 2).await).await.unwrap(),
    };
    move_to(3).await;
    eventually("the message is compacted", async || {
        outsider.produce("rates", &["EUR:3"], &[]);
        (!outsider.consume("rates", "%s").contains(&"2".into())).then_some(())
    })
    .await;
    move_to(1).await;
    let mut reader = kafka.read_on("rates", 0, at);
    assert_eq!(settled(async || reader.next().await).await.unwrap().message(0).value, b"3");
    assert_eq!(settled(async || kafka.continuity("rates", 0, at).await).await, Ok(Continuity::Unbroken));
}
