//! Reading what other producers wrote, and what administrators do to it.

use crate::conformance::streams::{commit, position, role};
use crate::output::leave_transaction_open;
use crate::servers::{assert_fatal, eventually};
use crate::{Job, read};
use std::time::Duration;
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{Error, Input, Output, StartingOffsets};

/// A job, and an input of one partition.
async fn start(configs: &[(&'static str, &'static str)]) -> (Job, Kafka, String) {
    let job = Job::new().await;
    let topic = format!("{}-input", job.identity.name);
    job.outsider.create_topic(&topic, 1, configs);
    let kafka = job.claim().await;
    (job, kafka, topic)
}

#[tokio::test]
async fn every_codec_is_read_whether_the_producer_or_the_broker_compressed() {
    let lines: Vec<_> = (0..4000).map(|index| format!("{index}:{index:0500}")).collect();
    let (job, kafka, mixed) = start(&[]).await;
    let codecs = ["none", "gzip", "snappy", "lz4", "zstd"];
    for (codec, lines) in codecs.iter().zip(lines.chunks(800)) {
        job.outsider.produce(&mixed, lines, &["-z", codec, "-H", "header=ignored"]);
    }
    assert!(read(&mut kafka.read(&mixed, 0, 0), lines.len()).await == lines);

    for codec in &codecs[1..] {
        let topic = format!("{mixed}-{codec}");
        job.outsider.create_topic(&topic, 1, &[("compression.type", codec)]);
        job.outsider.produce(&topic, &lines, &[]);
        assert!(read(&mut kafka.read(&topic, 0, 7), lines.len() - 7).await == lines[7..], "{codec}");
    }
}

#[tokio::test]
async fn a_null_key_stays_null_and_a_huge_message_fits() {
    let (job, kafka, topic) = start(&[("max.message.bytes", "9000000")]).await;
    let huge = format!("huge:{}", "x".repeat(5_000_000));
    job.outsider.produce(&topic, &[":value", "key:", &huge], &["-X", "message.max.bytes=9000000"]);
    assert!(read(&mut kafka.read(&topic, 0, 0), 3).await == ["NULL:value", "key:", &huge]);
}

#[tokio::test]
async fn timestamps_are_the_producers_or_the_brokers_as_the_topic_says() {
    for kind in ["CreateTime", "LogAppendTime"] {
        let (job, kafka, topic) = start(&[("message.timestamp.type", kind)]).await;
        job.outsider.produce(&topic, &Vec::from_iter((0..20_000).map(|index| format!("{index}:"))), &["-z", "lz4"]);
        let (mut reader, mut found) = (kafka.read(&topic, 0, 0), Vec::new());
        while found.len() < 20_000 {
            let batch = reader.next().await.unwrap();
            let messages = (0..batch.len()).map(|index| batch.message(index)).filter(|message| message.is_tombstone);
            found.extend(messages.map(|message| message.timestamp_ms.unwrap().to_string()));
        }
        assert!(found == job.outsider.consume(&topic, "%T"), "{kind}");
    }
}

#[tokio::test]
async fn a_source_never_starts_in_the_middle_of_an_open_transaction() {
    let job = Job::new().await;
    job.outsider.create_topic(job.output(0), 1, &[]);
    let kafka = job.claim().await;
    job.outsider.produce(job.output(0), &["before:it"], &[]);
    leave_transaction_open(&kafka, role(0, 1)).await;
    for start in [StartingOffsets::Latest, StartingOffsets::Timestamp(u64::MAX)] {
        assert_eq!(kafka.starting_offsets(job.output(0), &start).await, Ok(vec![Some(1)]));
    }
    assert_eq!(kafka.starting_offsets(job.output(0), &StartingOffsets::group("nobody")).await, Ok(vec![None]));
    kafka.publish_offsets(job.output(0), &[(0, 1000)]).await.unwrap();
    let beyond = kafka.starting_offsets(job.output(0), &StartingOffsets::group(&job.identity.name)).await;
    assert_fatal(beyond, "is at offset 1000");
}

#[tokio::test]
async fn open_transactions_are_waited_for_and_aborted_ones_are_skipped() {
    let job = Job::new().await;
    job.outsider.create_topic(job.output(0), 1, &[]);
    let kafka = job.claim().await;
    let (mut bystander, _) = kafka.open(role(1, 1)).await.unwrap();
    let mut reader = kafka.read(job.output(0), 0, 0);
    for round in 0..3 {
        leave_transaction_open(&kafka, role(0, round)).await;
        commit(&mut bystander, "between", 1).await.unwrap();
        while let Ok(batch) = tokio::time::timeout(Duration::from_millis(200), reader.next()).await {
            assert!(batch.unwrap().is_empty());
        }
        let (mut writer, _) = kafka.open(role(0, round)).await.unwrap();
        commit(&mut writer, "after", 1).await.unwrap();
        assert_eq!(read(&mut reader, 2).await, ["key:between", "key:after"]);
    }
    assert_eq!(read(&mut kafka.read(job.output(0), 0, 0), 6).await, ["key:between", "key:after"].repeat(3));
    assert_eq!(kafka.open(role(0, 9)).await.unwrap().1, position(1));
}

#[tokio::test]
async fn a_reader_says_for_as_long_as_it_is_so_that_a_transaction_holds_its_partition() {
    let job = Job::new().await;
    job.outsider.create_topic(job.output(0), 1, &[]);
    let kafka = job.claim().await;
    let mut reader = kafka.read(job.output(0), 0, 0);
    assert!(reader.poll().await.unwrap().is_none() && !reader.is_held_by_transaction());

    leave_transaction_open(&kafka, role(0, 1)).await;
    // After the first answer, the broker leaves the partition out of its session's answers.
    for _ in 0..3 {
        assert!(reader.poll().await.unwrap().is_none() && reader.is_held_by_transaction());
    }

    kafka.open(role(0, 2)).await.unwrap();
    assert!(reader.next().await.unwrap().is_empty() && !reader.is_held_by_transaction());
    assert!(reader.poll().await.unwrap().is_none() && !reader.is_held_by_transaction());
}

#[tokio::test]
async fn gaps_that_compaction_left_are_skipped() {
    let configs = [("cleanup.policy", "compact"), ("segment.ms", "1"), ("min.cleanable.dirty.ratio", "0")];
    let (job, kafka, topic) = start(&configs).await;
    job.outsider.produce(&topic, &["a:1", "b:1", "c:1", "a:2", "c:2"], &[]);
    job.outsider.produce(&topic, &["c:3"], &[]);
    job.outsider.produce(&topic, &["last:"], &[]);
    let is_compacted = async || (job.outsider.consume(&topic, "%o") == ["1", "3", "5", "6"]).then_some(());
    eventually("the topic is compacted", is_compacted).await;
    assert_eq!(read(&mut kafka.read(&topic, 0, 0), 4).await, ["b:1", "a:2", "c:3", "last:"]);
    assert_eq!(read(&mut kafka.read(&topic, 0, 4), 2).await, ["c:3", "last:"]);
}

#[tokio::test]
async fn a_missing_topic_is_waited_for_and_added_partitions_are_read() {
    let (job, kafka, topic) = start(&[]).await;
    let missing = kafka.partitions("no-such-topic").await;
    assert!(matches!(&missing, Err(Error::Unavailable(text)) if text.contains("no-such-topic")), "{missing:?}");

    job.outsider.produce(&topic, &["old:0"], &[]);
    assert_eq!(read(&mut kafka.read(&topic, 0, 0), 1).await, ["old:0"]);
    job.outsider.grow_topic(&topic, 3);
    job.outsider.produce(&topic, &["new:2"], &["-p", "2"]);
    assert_eq!(read(&mut kafka.read(&topic, 2, 0), 1).await, ["new:2"]);
    assert_eq!(kafka.partitions(&topic).await, Ok(3));
}

#[tokio::test]
async fn input_that_retention_deleted_stops_the_job() {
    let (job, kafka, topic) = start(&[]).await;
    job.outsider.produce(&topic, &["a:0", "a:1", "a:2"], &[]);
    job.outsider.delete_before(&topic, 2);
    assert_eq!(kafka.first_offset(&topic, 0).await, Ok(2));
    assert_eq!(read(&mut kafka.read(&topic, 0, 2), 1).await, ["a:2"]);
    assert_fatal(kafka.read(&topic, 0, 1).next().await, "retention has deleted everything before 2");
}

#[tokio::test]
async fn a_topic_that_was_created_again_stops_the_job_even_after_a_restart() {
    let (job, kafka, topic) = start(&[]).await;
    job.outsider.produce(&topic, &["old:0"], &[]);
    let mut reader = kafka.read(&topic, 0, 0);
    read(&mut reader, 1).await;
    job.outsider.delete_topic(&topic);
    job.outsider.create_topic(&topic, 1, &[]);
    job.outsider.produce(&topic, &["new:0", "new:1", "new:2"], &[]);

    let mut restarted = job.process().read(&topic, 0, 1);
    for outcome in <[_; 2]>::from(tokio::join!(reader.next(), restarted.next())) {
        assert_fatal(outcome, "created again");
    }
}

#[tokio::test]
async fn the_usual_lag_tool_sees_published_offsets() {
    let (job, kafka, topic) = start(&[]).await;
    job.outsider.produce(&topic, &["a:0", "a:1", "a:2", "a:3", "a:4"], &[]);
    eventually("offsets are published", async || kafka.publish_offsets(&topic, &[(0, 3)]).await.ok()).await;
    let table =
        job.outsider.tool("consumer.group.ConsumerGroupCommand", &["--describe", "--group", &job.identity.name]);
    let row: Vec<_> = table.lines().find(|line| line.contains(&topic)).unwrap().split_whitespace().collect();
    assert_eq!(row[2..6], ["0", "3", "5", "2"], "{table}");
}

#[tokio::test]
async fn a_start_at_a_time_goes_by_messages_and_not_by_the_markers_of_their_transactions() {
    let job = Job::new().await;
    job.outsider.create_topic(job.output(0), 1, &[("retention.ms", "-1")]);
    let kafka = job.claim().await;
    let (mut writer, _) = kafka.open(role(0, 1)).await.unwrap();
    for time_ms in 1..=4 {
        let (mut frame, message) = (Vec::new(), tarn_connectors::Message::new(None, b"value"));
        let message = tarn_connectors::Message { timestamp_ms: Some(time_ms), ..message };
        tarn_connectors::Written { stream: 0, message }.append(&mut frame);
        writer.commit(&[frame.into()], crate::conformance::streams::position(time_ms)).await.unwrap();
    }
    assert_eq!(kafka.starting_offsets(job.output(0), &StartingOffsets::Timestamp(3)).await, Ok(vec![Some(4)]));
}

#[tokio::test]
async fn an_input_that_is_created_again_between_its_pin_and_its_first_read_is_refused() {
    let (job, kafka, topic) = start(&[]).await;
    kafka.pin(&topic).await.unwrap();
    job.outsider.delete_topic(&topic);
    job.outsider.create_topic(&topic, 1, &[]);
    assert_fatal(job.process().read(&topic, 0, 0).poll().await, "has been deleted");
}

#[tokio::test]
async fn a_start_at_a_past_time_skips_older_messages_behind_an_open_transaction() {
    let job = Job::new().await;
    job.outsider.create_topic(job.output(0), 1, &[]);
    let kafka = job.claim().await;
    crate::output::leave_transaction_open(&kafka, role(0, 1)).await;
    job.outsider.produce(job.output(0), &["k:old"], &[]);
    let start = StartingOffsets::Timestamp(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 1);
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    job.outsider.produce(job.output(0), &["k:new"], &[]);
    let abort = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        crate::servers::settled(async || kafka.open(role(0, 2)).await).await
    };
    assert_eq!(tokio::try_join!(kafka.starting_offsets(job.output(0), &start), abort).unwrap().0, [Some(2)]);
}
