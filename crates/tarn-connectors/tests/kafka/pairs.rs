//! The ledger on six brokers, where each task has two partitions.

use crate::Job;
use crate::conformance::streams::{claim_new, ledger_key};
use crate::servers::Servers;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{Ledger, MainSink};

/// Enough to reach every partition.
const TASKS: u32 = 4;

fn entry(task: u32, number: u32) -> Bytes {
    format!("{task} {number}").into()
}

/// Gives the longest wait.
async fn append(kafka: &Kafka, numbers: Range<u32>) -> Duration {
    let mut longest = Duration::ZERO;
    for number in numbers {
        let entries = Vec::from_iter((0..TASKS).map(|task| (ledger_key(task), entry(task, number))));
        let began = Instant::now();
        kafka.append(&entries).await.unwrap();
        longest = longest.max(began.elapsed());
    }
    longest
}

async fn read(kafka: &Kafka, task: u32) -> BTreeSet<Bytes> {
    BTreeSet::from_iter(kafka.read(ledger_key(task)).await.unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_are_confirmed_while_a_broker_is_frozen_or_dead_and_reads_and_trims_cover_both_partitions() {
    // Kafka never gives up on a broker here, so an append that waited for one would fail.
    let patient = ["--set", "broker.session.timeout.ms=900000", "--set", "replica.lag.time.max.ms=900000"];
    let servers = Servers::start_six("kafka", &[&["--heap", "256m"], &patient[..]].concat());
    let job = Job::on(&servers.endpoints);
    job.outsider.create_topic(job.output(1), 4, &[]);
    let sink = MainSink { output: job.output(1).to_owned(), first_task: tarn_protocol::TaskId(17), parallelism: 4 };
    let kafka = &job.process().with_main_sink(Some(sink));
    let append_timed = async |when: &str, numbers| println!("{when}: at most {:.1?}", append(kafka, numbers).await);
    claim_new(kafka).await.unwrap();
    // Starting six brokers takes too long for a test of its own.
    let replicas_of = |topic: &str| {
        let described = job.outsider.tool("TopicCommand", &["--describe", "--topic", topic]);
        Vec::from_iter(described.split('\t').filter(|field| field.starts_with("Replicas:")).map(str::to_owned))
    };
    let (output, mut bookmarks) = (replicas_of(job.output(1)), replicas_of(&job.own_topic("bookmarks")));
    bookmarks.rotate_left(17 % 4);
    assert!(output.len() == 4 && bookmarks == output, "bookmarks are at {bookmarks:?}, and output at {output:?}");

    append_timed("at first", 0..50).await;
    // Between them, these are on both sides of most pairs.
    for (broker, numbers) in [("kafka-4", 50..100), ("kafka-6", 100..150)] {
        servers.order("pause", broker).await;
        append_timed(&format!("{broker} frozen"), numbers).await;
        servers.order("resume", broker).await;
    }

    let reader = job.process();
    for task in 0..TASKS {
        assert_eq!(read(&reader, task).await, (0..150).map(|number| entry(task, number)).collect());
    }
    let mark = reader.mark().await.unwrap();
    assert_eq!(mark.0.len(), 2 * TASKS as usize);
    append(kafka, 150..151).await;
    reader.trim(&mark).await.unwrap();
    for task in 0..TASKS {
        let left = read(&reader, task).await;
        assert!(left.contains(&entry(task, 150)) && !left.contains(&entry(task, 25)), "{left:?}");
    }

    servers.order("kill", "kafka-5").await;
    append_timed("kafka-5 dead", 151..200).await;
}
