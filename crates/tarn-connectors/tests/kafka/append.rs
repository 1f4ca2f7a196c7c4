//! The sink that commits with idempotent appends, with its output read by a standard consumer at both isolation levels.

use crate::conformance::streams::{claim_new, frame, position, role, settle_and_reopen};
use crate::servers::{Servers, assert_fatal, eventually, settled};
use crate::{Job, SHARED};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{Error, Input, Output, Position, Result, Writer, partition_of};
use tarn_protocol::Epoch;
use tokio::task::JoinSet;
use tokio::time::sleep;

fn job_on(brokers: &str) -> Job {
    Job { options: Vec::new(), ..Job::on(brokers) }
}

fn key_in(partition: u32, partitions: u32) -> String {
    (0..).map(|key: u32| key.to_string()).find(|key| partition_of(key.as_bytes(), partitions) == partition).unwrap()
}

/// Commits frames, and waits until every partition has them.
async fn commit(writer: &mut Box<dyn Writer>, frames: &[Bytes], count: u64) -> Result<()> {
    writer.commit(frames, position(count)).await?;
    while writer.partial().unwrap().start < count {
        writer.flush(count, false).await?;
    }
    Ok(())
}

async fn open(kafka: &Kafka) -> (Box<dyn Writer>, Position) {
    eventually("the sink opens", async || passing(kafka.open(role(0, 1)).await)).await
}

fn passing<T>(outcome: Result<T>) -> Option<T> {
    outcome.inspect_err(|error| assert!(!matches!(error, Error::Fatal(_)), "{error}")).ok()
}

fn one(value: &str) -> [Bytes; 1] {
    [frame(0, b"key", [value])]
}

impl Job {
    fn read_both_ways(&self, format: &str) -> Vec<String> {
        let (mut committed, mut all) =
            (self.outsider.consume(self.output(0), format), self.outsider.consume_uncommitted(self.output(0), format));
        let in_order = committed.clone();
        committed.sort();
        all.sort();
        assert!(committed == all, "the isolation levels differ");
        in_order
    }
}

#[tokio::test]
async fn a_header_or_a_bookmark_settles_the_frontier() {
    let job = job_on(&SHARED.endpoints);
    settle_and_reopen(&job.claim().await, frame(0, b"key", ["only"])).await;
    assert_eq!(job.read_both_ways("%s"), ["only"]);
}

#[tokio::test]
async fn the_broker_refuses_a_zombie_in_partitions_that_it_has_written_and_in_those_that_it_has_not() {
    let job = job_on(&SHARED.endpoints);
    let kafka = job.claim().await;
    for (count, stream) in [(1, 0), (2, 1)] {
        let (mut zombie, _) = open(&kafka).await;
        commit(&mut zombie, &one(&format!("before {count}")), count).await.unwrap();
        let (successor, at) = open(&job.process()).await;
        assert_eq!((successor.partial().unwrap().end, at.frontier), (count, position(count).frontier));
        // Only INVALID_PRODUCER_EPOCH gives this, and the successor has written nothing yet.
        assert_eq!(commit(&mut zombie, &[frame(stream, b"key", ["zombie"])], count + 1).await, Err(Error::Fenced));
    }
    assert_eq!(job.read_both_ways("%s"), ["before 1", "before 2"]);
    assert!(job.outsider.consume_uncommitted(job.output(1), "%s").is_empty());
}

#[tokio::test]
async fn a_writer_renews_its_lease_and_goes_on_unless_the_sink_has_been_opened_since() {
    let job = job_on(&SHARED.endpoints);
    let (mut writer, _) = open(&job.claim().await).await;
    for count in 1..=3 {
        commit(&mut writer, &one(&count.to_string()), count).await.unwrap();
        eventually("the lease is renewed", async || passing(writer.renew().await)).await;
    }
    writer.flush(3, true).await.unwrap();
    assert_eq!(open(&job.process()).await.1, position(3));
    assert_eq!(settled(async || writer.renew().await).await, Err(Error::Fenced));
    assert_eq!(job.read_both_ways("%s"), ["1", "2", "3"]);
}

/// A sink keeps its frames until a bookmark counts them. At one bookmark a second, this would take a minute.
#[tokio::test]
async fn a_sink_with_little_memory_does_not_wait_for_the_bookmarks_timer() {
    let job = job_on(&SHARED.endpoints);
    let (mut writer, _) = open(&job.claim().await).await;
    let (frames, mut recorded) = (one(&"x".repeat(200 << 10)), writer.recorded().unwrap());
    let write = async {
        for count in 1..=60 {
            commit(&mut writer, &frames, count).await.unwrap();
            recorded.wait_for(|recorded| *recorded >= count).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(45), write).await.expect("each frame waited for the timer");
}

#[tokio::test]
async fn a_frame_that_was_written_in_part_is_finished_and_not_repeated() {
    let job = job_on(&SHARED.endpoints);
    let limit = |bytes| format!("max.message.bytes={bytes}");
    job.outsider.create_topic(job.output(0), 1, &[("max.message.bytes", "1100000")]);
    let kafka = job.claim().await;
    // They fill several batches, and the one in the middle fits none.
    let values =
        Vec::from_iter((0..7).map(|index| index.to_string().repeat(if index == 4 { 1_200_000 } else { 400_000 })));
    let frames = [frame(0, b"key", &values)];
    assert_fatal(commit(&mut open(&kafka).await.0, &frames, 1).await, "too large");

    job.outsider.alter("ConfigCommand", &["--alter", "--topic", job.output(0), "--add-config", &limit(2_000_000)]);
    let (mut writer, at) = open(&job.process()).await;
    assert_eq!((writer.partial(), at.frontier), (Some(0..1), position(1).frontier));
    commit(&mut writer, &frames, 1).await.unwrap();
    assert!(job.read_both_ways("%s") == values);
}

#[tokio::test]
async fn a_position_is_found_behind_other_writers_messages_and_under_every_codec() {
    for codec in ["none", "gzip", "snappy", "lz4", "zstd"] {
        let job = Job { options: vec![("compression.type", codec)], ..job_on(&SHARED.endpoints) };
        job.outsider.create_topic(job.output(0), 1, &[]);
        let kafka = job.claim().await;
        let values = Vec::from_iter((0..3000).map(|index| format!("{index:0100}")));
        let frames = Vec::from_iter(values.chunks(1000).map(|values| frame(0, b"key", values)));
        commit(&mut open(&kafka).await.0, &frames[..2], 2).await.unwrap();
        job.outsider.produce(job.output(0), &vec!["other:other"; 5000], &[]);

        let (mut writer, at) = open(&job.process()).await;
        commit(&mut writer, &frames[at.count as usize..], 3).await.unwrap();
        let read = job.read_both_ways("%s");
        assert!(read.iter().filter(|value| *value != "other").eq(&values), "{codec}");
        let segment = SHARED.dir.join(format!("kafka-1/data/{}-0/{:020}.log", job.output(0), 0));
        assert_eq!(segment.metadata().unwrap().len() > 300_000, codec == "none", "{codec}");
    }
}

#[tokio::test]
async fn output_that_is_gone_stops_an_open_unless_the_sink_had_closed_or_the_job_counts_afresh() {
    for closes in [true, false] {
        let job = job_on(&SHARED.endpoints);
        job.outsider.create_topic(job.output(0), 1, &[]);
        let kafka = job.claim().await;
        let (mut writer, _) = open(&kafka).await;
        commit(&mut writer, &one("one"), 1).await.unwrap();
        if closes {
            writer.flush(1, true).await.unwrap();
        }
        drop(writer);
        job.outsider.produce(job.output(0), &["other:other"], &[]);
        job.outsider.delete_before(job.output(0), 2);
        if closes {
            assert_eq!(open(&kafka).await.1, position(1));
            continue;
        }
        assert_fatal(kafka.open(role(0, 2)).await, "nothing tells what task 0 has committed");
        let renewed = job.process().in_generation(Epoch(5));
        renewed.renew(&Default::default()).await.unwrap();
        commit(&mut open(&renewed).await.0, &one("afresh"), 1).await.unwrap();
        assert_eq!(job.read_both_ways("%s"), ["afresh"]);
    }
}

#[tokio::test]
async fn an_output_whose_header_was_compacted_away_stops_an_open() {
    let job = job_on(&SHARED.endpoints);
    let eager = [("cleanup.policy", "compact"), ("segment.ms", "100"), ("min.cleanable.dirty.ratio", "0.01")];
    job.outsider.create_topic(job.output(0), 1, &eager);
    let kafka = job.claim().await;
    let frames = [[frame(0, b"kept", ["one"]), frame(0, b"key", ["two"])].concat().into()];
    commit(&mut open(&kafka).await.0, &frames, 1).await.unwrap();
    eventually("the message is compacted away", async || {
        job.outsider.produce(job.output(0), &["key:later"], &[]);
        (!job.outsider.consume(job.output(0), "%s").contains(&"two".to_owned())).then_some(())
    })
    .await;
    assert_fatal(kafka.open(role(0, 2)).await, "min.compaction.lag.ms");
}

/// Producers are forgotten after four seconds, and transactional ids after eight.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_short_expiries_a_zombie_is_kept_out_by_its_lease_and_its_batches_by_their_timestamps() {
    let settings = [
        "producer.id.expiration.ms=4000",
        "producer.id.expiration.check.interval.ms=200",
        "transactional.id.expiration.ms=8000",
        "transaction.remove.expired.transaction.cleanup.interval.ms=200",
    ];
    let servers =
        Servers::start("kafka", &[&["--heap", "256m"], &settings.map(|it| ["--set", it]).concat()[..]].concat());
    let unguarded = job_on(&servers.endpoints);
    unguarded.outsider.create_topic(unguarded.output(0), 1, &[]);
    assert_fatal(claim_new(&unguarded.process()).await, "set the topic's message.timestamp.before.max.ms to 1000");

    let job = job_on(&servers.endpoints);
    let kafka = job.claim().await;
    let write = async |value: &str, count| loop {
        let (mut writer, _) = open(&kafka).await;
        if passing(commit(&mut writer, &one(value), count).await).is_some() {
            return writer;
        }
    };
    write("one", 1).await;
    // One that had written would have found out by its next bookmark, while the fence still stood.
    let (mut zombie, _) = open(&kafka).await;
    write("two", 2).await;
    let is_forgotten = async || (!job.outsider.tool("TransactionsCommand", &["list"]).contains("tarn-")).then_some(());
    eventually("Kafka has forgotten the producer", is_forgotten).await;
    assert!(zombie.has_expired());
    let refusal = commit(&mut zombie, &one("zombie"), 2).await.unwrap_err().to_string();
    assert!(refusal.contains("open for too long"), "{refusal}");
    write("three", 3).await;
    assert_eq!(job.read_both_ways("%s"), ["one", "two", "three"]);

    // This batch is stamped within its lease, and then waits in a frozen broker's socket for longer than the expiry.
    let (mut written, frames) = (vec!["one", "two", "three"], one("late"));
    let hold_up_a_batch = async || {
        written.push("four");
        let count = written.len() as u64;
        let mut late = write("four", count).await;
        servers.order("pause", "kafka").await;
        let refuse = async {
            let refusal = commit(&mut late, &frames, count + 1).await.unwrap_err().to_string();
            // The lease is so short that the writer may give up by itself: while the broker is being frozen, or once it
            // has answered something that had to come before the batch. That shows nothing about timestamps.
            (!refusal.contains("open for too long")).then_some(refusal)
        };
        let thaw = async {
            sleep(Duration::from_secs(5)).await;
            servers.order("resume", "kafka").await;
        };
        tokio::join!(refuse, thaw).0
    };
    let refusal = eventually("a batch is sent within its lease", hold_up_a_batch).await;
    assert!(refusal.contains("imestamp"), "{refusal}");
    assert_eq!(job.read_both_ways("%s"), written);
}

const TASKS: usize = 3;
const PARTITIONS: u32 = 6;

/// Sinks that each write every partition, and are replaced several times a second without being told.
struct Churn {
    job: Job,
    keys: Vec<String>,
    owners: [AtomicU32; TASKS],
    confirmed: [AtomicU64; TASKS],
    is_stopping: AtomicBool,
    refusals: AtomicU64,
}

impl Churn {
    fn frame(&self, task: usize, number: u64) -> Bytes {
        self.in_each_partition([0, 1].map(|it| format!("{task} {}", 2 * number + it)))
    }

    /// A zombie's frames too. One for a single partition that is ahead of the others would be skipped there, and so be
    /// confirmed with nothing written. No successor counts on that in a job, but here they share `confirmed`.
    fn in_each_partition(&self, values: [String; 2]) -> Bytes {
        self.keys.iter().flat_map(|key| frame(0, key.as_bytes(), values.clone())).collect()
    }

    /// Does as a sink does. A zombie writes `zombie`, which is what another history's output would be to a reader.
    async fn own(
        self: Arc<Churn>,
        kafka: Arc<Kafka>,
        task: usize,
        incarnation: u32,
        successor_is_open: Arc<AtomicU32>,
    ) {
        let is_owner = || self.owners[task].load(SeqCst) == incarnation;
        while is_owner() {
            let Some((mut writer, at)) = passing(kafka.open(role(task as u32, incarnation)).await) else { continue };
            if !is_owner() {
                return;
            }
            successor_is_open.fetch_max(incarnation, SeqCst);
            let known = self.confirmed[task].load(SeqCst);
            assert!(writer.partial().unwrap().end >= known, "task {task}'s position went back");
            let mut count = at.count.max(known);
            loop {
                let is_done = self.is_stopping.load(SeqCst) && count >= writer.partial().unwrap().end;
                let outcome = if is_done {
                    writer.flush(count, false).await
                } else {
                    let is_zombie = successor_is_open.load(SeqCst) > incarnation;
                    let next = if is_zombie {
                        self.in_each_partition(["zombie"; 2].map(String::from))
                    } else {
                        self.frame(task, count)
                    };
                    count += 1;
                    writer.commit(&[next], position(count)).await
                };
                self.refusals.fetch_add((outcome == Err(Error::Fenced)).into(), SeqCst);
                let Some(()) = passing(outcome) else { break };
                let confirmed = writer.partial().unwrap().start;
                self.confirmed[task].fetch_max(confirmed, SeqCst);
                if is_done && confirmed == count {
                    return;
                }
                sleep(Duration::from_millis(10)).await;
            }
        }
    }

    /// Appoints a new owner whenever the last has confirmed something.
    async fn appoint(self: Arc<Churn>, task: usize) {
        let processes = [(); 2].map(|()| Arc::new(self.job.process()));
        let (mut owners, opened) = (JoinSet::new(), Arc::new(AtomicU32::new(0)));
        for incarnation in 1.. {
            let (before, is_last) = (self.confirmed[task].load(SeqCst), self.is_stopping.load(SeqCst));
            self.owners[task].store(incarnation, SeqCst);
            owners.spawn(self.clone().own(
                processes[incarnation as usize % 2].clone(),
                task,
                incarnation,
                opened.clone(),
            ));
            if is_last {
                break;
            }
            while self.confirmed[task].load(SeqCst) < before + 10 && !self.is_stopping.load(SeqCst) {
                sleep(Duration::from_millis(50)).await;
            }
        }
        owners.join_all().await;
    }

    async fn await_progress(&self, when: &str) {
        let before = self.confirmed.each_ref().map(|count| count.load(SeqCst));
        let has_moved =
            async || self.confirmed.iter().zip(before).all(|(now, then)| now.load(SeqCst) > then + 50).then_some(());
        eventually(&format!("every sink moves on {when}"), has_moved).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owners_change_all_the_time_while_brokers_die_freeze_and_lose_their_unreplicated_tails() {
    let quick = ["--set", "broker.session.timeout.ms=3000", "--set", "broker.heartbeat.interval.ms=500"];
    let servers = Servers::start("kafka", &[&["--count", "3", "--heap", "512m"], &quick[..]].concat());
    let job = job_on(&servers.endpoints);
    job.outsider.create_topic(job.output(0), PARTITIONS as i32, &[]);
    job.claim().await;
    let keys = Vec::from_iter((0..PARTITIONS).map(|partition| key_in(partition, PARTITIONS)));
    let (owners, confirmed, is_stopping, refusals) = Default::default();
    let churn = Arc::new(Churn { job, keys, owners, confirmed, is_stopping, refusals });
    let sinks = JoinSet::from_iter((0..TASKS).map(|task| churn.clone().appoint(task)));
    churn.await_progress("at first").await;
    for (broker, fault, cure) in [("kafka-1", "kill", "start"), ("kafka-2", "pause", "resume")] {
        churn.job.outsider.await_in_sync(&servers).await;
        servers.order(fault, broker).await;
        churn.await_progress(&format!("after the {fault} of {broker}")).await;
        servers.order(cure, broker).await;
    }
    // What the third takes while the others are frozen is never replicated, and is cut off when it returns.
    churn.job.outsider.await_in_sync(&servers).await;
    for (verb, broker) in [("pause", 1), ("pause", 2), ("kill", 3), ("resume", 1), ("resume", 2)] {
        servers.order(verb, &format!("kafka-{broker}")).await;
        sleep(Duration::from_millis(300)).await;
    }
    churn.await_progress("after a leader was killed").await;
    servers.order("start", "kafka-3").await;
    churn.await_progress("at last").await;
    churn.is_stopping.store(true, SeqCst);
    sinks.join_all().await;

    let mut counts: BTreeMap<(String, String), u64> = BTreeMap::new();
    for line in churn.job.read_both_ways("%p %s") {
        let [partition, task, number] = Vec::from_iter(line.split(' '))[..] else { panic!("a reader saw {line:?}") };
        let next = counts.entry((partition.into(), task.into())).or_default();
        assert_eq!(number, next.to_string(), "task {task} lost or doubled a message in partition {partition}");
        *next += 1;
    }
    assert_eq!(counts.len(), TASKS * PARTITIONS as usize);
    for ((_, task), count) in counts {
        assert_eq!(count, 2 * churn.confirmed[task.parse::<usize>().unwrap()].load(SeqCst));
    }
    assert!(churn.refusals.load(SeqCst) > 10, "the zombies hardly wrote");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_whose_broker_is_frozen_holds_up_no_other_partition_of_the_same_sink() {
    let servers =
        Servers::start("kafka", &["--count", "3", "--heap", "256m", "--set", "broker.session.timeout.ms=60000"]);
    let job = job_on(&servers.endpoints);
    // Both have the same leader, so they share requests, but only the second has a replica on the third broker.
    let placed =
        ["--create", "--topic", job.output(0), "--replica-assignment", "1:2,1:3", "--config", "min.insync.replicas=1"];
    job.outsider.tool("TopicCommand", &placed);
    let kafka = job.claim().await;
    let both = |count: u64| -> [Bytes; 1] {
        [[0, 1].iter().flat_map(|it| frame(0, key_in(*it, 2).as_bytes(), [count.to_string()])).collect()]
    };
    let (mut writer, _) = open(&kafka).await;
    commit(&mut writer, &both(1), 1).await.unwrap();
    let mut reader = kafka.read(job.output(0), 0, 0);

    servers.order("pause", "kafka-3").await;
    for count in 2..=20 {
        writer.commit(&both(count), position(count)).await.unwrap();
    }
    crate::read(&mut reader, 20).await;
    assert_eq!(writer.partial(), Some(1..20));
    servers.order("resume", "kafka-3").await;
    commit(&mut writer, &both(21), 21).await.unwrap();
    assert_eq!(job.read_both_ways("%s").len(), 42);
}

#[tokio::test]
#[ignore = "takes minutes"]
async fn a_zombie_stays_fenced_when_its_producer_has_used_up_its_epochs() {
    let job = job_on(&SHARED.endpoints);
    let kafka = job.claim().await;
    let transactional = Job { options: vec![("sink", "transactional")], ..job.clone() }.process();
    for _ in 0..31_995 {
        transactional.open(role(0, 1)).await.unwrap();
    }
    let values = Vec::from_iter((1..=10).map(|count| count.to_string()));
    let mut zombies = Vec::new();
    for (count, value) in (1..).zip(&values) {
        let (mut writer, _) = open(&kafka).await;
        for mut zombie in zombies.drain(..) {
            assert_eq!(commit(&mut zombie, &one("zombie"), count).await, Err(Error::Fenced));
        }
        commit(&mut writer, &one(value), count).await.unwrap();
        zombies.push(writer);
    }
    assert_eq!(job.read_both_ways("%s"), values);
}
