//! Fetches that readers share, and quotas.

use crate::conformance::streams::{claim_new, ledger_key};
use crate::servers::{assert_fatal, eventually};
use crate::{Job, read};
use futures::future::join_all;
use std::time::Duration;
use tarn_connectors::kafka::{Kafka, Options, usage};
use tarn_connectors::{Error, Input, Ledger, Reader};

/// Readers of these topics and partitions that have each read one message, and so have caught up.
async fn caught_up(job: &Job, kafka: &Kafka, partitions: &[(&str, u32)]) -> Vec<Box<dyn Reader>> {
    let mut readers = Vec::new();
    for (topic, index) in partitions {
        job.outsider.produce(topic, &["first:"], &["-p", &index.to_string()]);
        read(readers.push_mut(Input::read(kafka, topic, *index, 0)), 1).await;
    }
    readers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_that_share_fetches_each_get_their_own_messages_and_their_own_errors() {
    let job = Job::new().await;
    let [kept, doomed] = ["kept", "doomed"].map(|name| format!("{}-{name}", job.identity.name));
    job.outsider.create_topic(&kept, 3, &[("max.message.bytes", "9000000")]);
    job.outsider.create_topic(&doomed, 1, &[]);
    let kafka = job.claim().await;
    let mut readers = caught_up(&job, &kafka, &[(&kept, 0), (&kept, 1), (&kept, 2), (&doomed, 0)]).await;
    let mut of_doomed = readers.pop().unwrap();
    let failure = tokio::spawn(async move { of_doomed.next().await });
    // Two sources may read one topic.
    readers.push(Input::read(&kafka, &kept, 0, 1));

    // One message is more than a partition's share of a fetch.
    let line =
        |index: u32, round| format!("{index}:{round}{}", "x".repeat(usize::from((index, round) == (2, 3)) << 21));
    let reading = readers.into_iter().map(|mut reader| tokio::spawn(async move { read(&mut reader, 6).await }));
    let reading = Vec::from_iter(reading);
    for round in 0..6 {
        for index in 0..3 {
            let flags = ["-p", &index.to_string(), "-X", "message.max.bytes=9000000"];
            job.outsider.produce(&kept, &[line(index, round)], &flags);
        }
        if round == 1 {
            job.outsider.delete_topic(&doomed);
        }
    }
    for (index, found) in [0, 1, 2, 0].into_iter().zip(join_all(reading).await) {
        assert!(found.unwrap().into_iter().eq((0..6).map(|round| line(index, round))), "partition {index}");
    }
    assert_fatal(failure.await.unwrap(), "has been deleted");
}

#[tokio::test]
async fn the_ledger_is_written_while_the_thread_that_opened_the_other_connections_is_busy() {
    let job = Job { options: vec![("request.timeout.ms", "240000")], ..Job::new().await };
    let (kafka, entry) = (job.claim().await, [(ledger_key(0), "step".into())]);
    kafka.append(&entry).await.unwrap();
    let append = async || tokio::time::timeout(Duration::from_secs(120), kafka.append(&entry)).await;
    let write = || tokio::runtime::Runtime::new().unwrap().block_on(append());
    assert_eq!(std::thread::scope(|scope| scope.spawn(write).join().unwrap()), Ok(Ok(())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quota_is_honoured_and_named_in_a_warning() {
    let job = Job::new().await;
    let (name, topic) = (&job.identity.name, format!("{}-input", job.identity.name));
    let quotas = "producer_byte_rate=100000,consumer_byte_rate=100000";
    let whom = ["--entity-type", "clients", "--entity-name", name];
    job.outsider.alter("ConfigCommand", &[&["--alter", "--add-config", quotas][..], &whom].concat());
    let kafka = Kafka::new(Options::new(&job.brokers, [("client.id", &name[..])]).unwrap(), job.identity.clone());
    let kafka = kafka.unwrap();
    claim_new(&kafka).await.unwrap();
    let is_warned = |quota: &str| usage::warnings().iter().any(|warning| warning.contains(quota));

    // A broker allows ten seconds' worth at once, and then makes the client wait until it is within its quota again.
    let entry = |size_bytes| [(ledger_key(0), vec![0; size_bytes].into())];
    let throttled_at = eventually("writes are throttled", async || {
        let began = std::time::Instant::now();
        kafka.append(&entry(400_000)).await.ok()?;
        is_warned("producer_byte_rate").then_some(began)
    })
    .await;
    let asked_ms = usage::totals().find(|(name, _)| *name == "kafka_throttle_milliseconds").unwrap().1;
    kafka.append(&entry(1)).await.unwrap();
    assert!(throttled_at.elapsed() >= Duration::from_millis(asked_ms), "it did not wait for {asked_ms} ms");

    job.outsider.create_topic(&topic, 1, &[]);
    let lines = Vec::from_iter((0..1500).map(|index| format!("{index}:{index:01000}")));
    job.outsider.produce(&topic, &lines, &["-X", "batch.size=50000"]);
    assert!(read(&mut Input::read(&kafka, &topic, 0, 0), lines.len()).await == lines);
    assert!(is_warned("consumer_byte_rate"));

    // Throttling is counted for the whole process, so no test that is throttled may run beside this one.
    a_fetch_that_a_quota_leaves_empty_does_not_say_that_there_is_nothing_more().await;
}

async fn a_fetch_that_a_quota_leaves_empty_does_not_say_that_there_is_nothing_more() {
    let job = Job::new().await;
    let (name, topic) = (&job.identity.name, format!("{}-input", job.identity.name));
    let quota = ["--add-config", "consumer_byte_rate=100000", "--entity-type", "clients", "--entity-name", name];
    job.outsider.alter("ConfigCommand", &[&["--alter"][..], &quota].concat());
    job.outsider.create_topic(&topic, 2, &[]);
    let kafka = Kafka::new(Options::new(&job.brokers, [("client.id", &name[..])]).unwrap(), job.identity.clone());
    let kafka = kafka.unwrap();
    claim_new(&kafka).await.unwrap();
    let mut readers = caught_up(&job, &kafka, &[(&topic, 0), (&topic, 1)]).await;

    // The quota has room for either partition's messages, but not for both.
    let lines = Vec::from_iter((0..600).map(|index| format!("{index}:{index:01000}")));
    for index in ["0", "1"] {
        job.outsider.produce(&topic, &lines, &["-p", index, "-X", "batch.size=50000"]);
    }
    for reader in &mut readers {
        let mut count = 0;
        while count < lines.len() {
            match reader.poll().await {
                Err(Error::Unavailable(_)) => {}
                outcome => count += outcome.unwrap().expect("the partition has more").len(),
            }
        }
    }
}
