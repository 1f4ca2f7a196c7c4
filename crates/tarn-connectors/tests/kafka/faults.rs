//! Brokers that stop, die and freeze under load.

use crate::conformance::streams::{commit, frame, ledger_key, position, role};
use crate::servers::{Servers, assert_fatal, eventually, run, settled};
use crate::{Job, read};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{Error, Input, Ledger, Output, Result, partition_of};
use tokio::task::JoinSet;

const TASKS: u32 = 4;
const PARTITIONS: u32 = 6;

/// Tasks that each count upwards: in the ledger, and in every partition of the output, which is read back.
struct Load {
    job: Job,
    kafka: Kafka,
    /// One for each partition.
    keys: Vec<String>,
    stopping: AtomicBool,
    committed: [AtomicU64; TASKS as usize],
    appended: [AtomicU64; TASKS as usize],
    /// How many messages each partition's reader has been given.
    followed: [AtomicU64; PARTITIONS as usize],
}

impl Load {
    async fn start(job: Job) -> (Arc<Load>, JoinSet<()>, JoinSet<()>) {
        job.outsider.create_topic(job.output(0), PARTITIONS as i32, &[]);
        let key_in = |partition| {
            (0..).map(|key: u32| key.to_string()).find(|key| partition_of(key.as_bytes(), PARTITIONS) == partition)
        };
        let keys = (0..PARTITIONS).filter_map(key_in).collect();
        let (stopping, committed, appended, followed) = Default::default();
        let load = Arc::new(Load { kafka: job.claim().await, job, keys, stopping, committed, appended, followed });
        let (mut writers, mut readers) = (JoinSet::new(), JoinSet::new());
        for task in 0..TASKS {
            writers.spawn(load.clone().commit(task));
            writers.spawn(load.clone().append(task));
        }
        for partition in 0..PARTITIONS {
            readers.spawn(load.clone().follow(partition));
        }
        (load, writers, readers)
    }

    /// As a sink does: after any failure it opens again, and goes on from the position.
    async fn commit(self: Arc<Load>, task: u32) {
        let committed = &self.committed[task as usize];
        loop {
            let Some((mut writer, at)) = passing(self.kafka.open(role(task, 1)).await) else { continue };
            assert!(at.count >= committed.swap(at.count, SeqCst), "task {task}'s position went back");
            for count in at.count.. {
                if self.stopping.load(SeqCst) {
                    return;
                }
                let value = [format!("{task} {count}")];
                let frames = [self.keys.iter().flat_map(|key| frame(0, key.as_bytes(), &value)).collect()];
                let Some(()) = passing(writer.commit(&frames, position(count + 1)).await) else { break };
                committed.store(count + 1, SeqCst);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }

    async fn append(self: Arc<Load>, task: u32) {
        let appended = &self.appended[task as usize];
        while !self.stopping.load(SeqCst) {
            let entry = Bytes::from(appended.load(SeqCst).to_string());
            if passing(self.kafka.append(&[(ledger_key(task), entry)]).await).is_some() {
                appended.fetch_add(1, SeqCst);
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn follow(self: Arc<Load>, partition: u32) {
        let mut reader = Input::read(&self.kafka, self.job.output(0), partition, 0);
        let mut counts = Counts::default();
        loop {
            let Some(batch) = passing(reader.next().await) else { continue };
            (0..batch.len()).for_each(|index| counts.expect(str::from_utf8(batch.message(index).value).unwrap()));
            self.followed[partition as usize].fetch_add(batch.len() as u64, SeqCst);
        }
    }

    /// Waits until every writer and reader has moved on.
    async fn await_progress(&self, when: &str) {
        let counters =
            || self.committed.iter().chain(&self.appended).chain(&self.followed).map(|each| each.load(SeqCst));
        let before: Vec<_> = counters().collect();
        let has_moved = async || counters().zip(&before).all(|(now, before)| now > before + 20).then_some(());
        eventually(&format!("everything moves on {when}"), has_moved).await;
    }

    async fn check_ledger(&self) {
        let reader = self.job.process();
        for task in 0..TASKS {
            let confirmed = self.appended[task as usize].load(SeqCst);
            let entries =
                eventually("the ledger is read", async || passing(Ledger::read(&reader, ledger_key(task)).await)).await;
            let entries = BTreeSet::from_iter(entries);
            assert!((0..confirmed).all(|count| entries.contains(count.to_string().as_bytes())), "task {task}");
        }
    }

    async fn finish(&self, writers: JoinSet<()>, mut readers: JoinSet<()>) {
        self.stopping.store(true, SeqCst);
        writers.join_all().await;
        let committed = self.committed.each_ref().map(|count| count.load(SeqCst));
        let has_all = |followed: &AtomicU64| followed.load(SeqCst) == committed.iter().sum::<u64>();
        eventually("the readers have everything", async || self.followed.iter().all(has_all).then_some(())).await;
        assert!(readers.try_join_next().is_none(), "a reader failed");

        let mut seen: BTreeMap<String, Counts> = BTreeMap::new();
        for line in self.job.outsider.consume(self.job.output(0), "%p:%s") {
            let (partition, value) = line.split_once(':').unwrap();
            seen.entry(partition.to_owned()).or_default().expect(value);
        }
        assert_eq!(Vec::from_iter(seen.into_values().map(|counts| counts.0)), [committed; PARTITIONS as usize]);
    }
}

/// The next count of each task.
#[derive(Default)]
struct Counts([u64; TASKS as usize]);

impl Counts {
    fn expect(&mut self, value: &str) {
        let (task, count) = value.split_once(' ').unwrap();
        let next = &mut self.0[task.parse::<usize>().unwrap()];
        assert_eq!(count, next.to_string(), "task {task} lost or doubled a message");
        *next += 1;
    }
}

/// No fault here destroys anything, so no error may be fatal.
fn passing<T>(outcome: Result<T>) -> Option<T> {
    outcome.inspect_err(|error| assert!(!matches!(error, Error::Fatal(_)), "{error}")).ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_lost_or_doubled_while_each_of_three_brokers_fails_in_its_own_way() {
    let quick = ["--set", "broker.session.timeout.ms=3000", "--set", "broker.heartbeat.interval.ms=500"];
    let servers = Servers::start("kafka", &[&["--count", "3", "--heap", "512m"], &quick[..]].concat());
    let (load, writers, readers) = Load::start(Job::on(&servers.endpoints)).await;
    load.await_progress("at first").await;
    for (broker, fault, cure) in
        [("kafka-1", "kill", "start"), ("kafka-2", "pause", "resume"), ("kafka-3", "stop", "start")]
    {
        load.job.outsider.await_in_sync(&servers).await;
        servers.order(fault, broker).await;
        let struck_at = Instant::now();
        load.check_ledger().await;
        load.await_progress(&format!("after the {fault} of {broker}")).await;
        println!("everything had moved on {:.1?} after the {fault} of {broker}", struck_at.elapsed());
        servers.order(cure, broker).await;
    }
    load.finish(writers, readers).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_broker_may_be_killed_but_one_that_comes_back_with_less_input_stops_the_job() {
    let servers = Servers::start("kafka", &["--heap", "512m", "--set", "broker.session.timeout.ms=3000"]);
    let job = Job::on(&servers.endpoints);
    let (load, writers, readers) = Load::start(job.clone()).await;
    job.outsider.create_topic("input", 1, &[]);
    job.outsider.produce("input", &["kept:0"], &[]);
    let segment = servers.dir.join("kafka-1/data/input-0/00000000000000000000.log");
    let kept_bytes = segment.metadata().unwrap().len();
    job.outsider.produce("input", &["lost:1"], &[]);
    let mut reader = Input::read(&load.kafka, "input", 0, 0);
    read(&mut reader, 2).await;

    load.await_progress("at first").await;
    servers.order("kill", "kafka").await;
    run(Command::new("truncate").arg(format!("--size={kept_bytes}")).arg(&segment));
    servers.order("start", "kafka").await;
    load.await_progress("after the restart").await;
    load.check_ledger().await;
    load.finish(writers, readers).await;

    assert_fatal(Input::read(&load.kafka, "input", 0, 2).next().await, "has lost its messages from 1 on");
    // Once other messages have taken those offsets, the reader's own is in range again.
    job.outsider.produce("input", &["other:1", "other:2"], &[]);
    assert_fatal(reader.next().await, "has lost its messages from 1 on");
}

/// Kafka 4.3 and 4.4 fail this, by KAFKA-20734.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_that_is_aborted_while_its_partition_has_no_leader_stays_aborted() {
    let servers = Servers::start("kafka", &["--count", "3", "--heap", "256m"]);
    let options = vec![("sink", "transactional"), ("trust.transactions", "true")];
    let job = Job { options, ..Job::on(&servers.endpoints) };
    job.outsider.tool("TopicCommand", &["--create", "--topic", job.output(0), "--replica-assignment", "3"]);
    job.outsider.create_topic(job.output(1), 1, &[("max.message.bytes", "1000")]);
    let kafka = job.claim().await;
    let open = async || eventually("the sink opens", async || passing(kafka.open(role(0, 1)).await)).await.0;
    let half_too_large = [frame(0, b"key", ["aborted"]), frame(1, b"key", [[0; 2000]])];
    assert_fatal(open().await.commit(&half_too_large, position(1)).await, "too large");

    servers.order("stop", "kafka-3").await;
    // The sink tries all the while, but cannot open before the broker is up, so its minute begins only then.
    // Only a start of all the members waits for that.
    let is_up = AtomicBool::new(false);
    let restart = async {
        servers.order("start", "kafka").await;
        is_up.store(true, SeqCst);
    };
    let reopen = async {
        while !is_up.load(SeqCst) {
            if let Some((writer, _)) = passing(kafka.open(role(0, 1)).await) {
                return writer;
            }
        }
        open().await
    };
    let (mut writer, ()) = tokio::join!(reopen, restart);
    while passing(commit(&mut writer, "committed", 1).await).is_none() {
        writer = open().await;
    }
    let is_there = async || Some(job.outsider.consume(job.output(0), "%s")).filter(|found| !found.is_empty());
    assert_eq!(eventually("the commit is read", is_there).await, ["committed"]);
}

#[tokio::test]
async fn a_sink_that_was_quiet_until_kafka_forgot_its_transactional_id_keeps_its_position() {
    let forgetful =
        ["transactional.id.expiration.ms=500", "transaction.remove.expired.transaction.cleanup.interval.ms=100"];
    let servers = Servers::start("kafka", &["--heap", "256m", "--set", forgetful[0], "--set", forgetful[1]]);
    let job = Job::on(&servers.endpoints);
    let kafka = job.claim().await;
    let first_commit = async || {
        let (mut writer, _) = passing(kafka.open(role(0, 1)).await)?;
        passing(writer.commit(&[], position(1)).await).map(|()| writer)
    };
    let mut writer = eventually("a commit is made", first_commit).await;
    let is_forgotten = async || (!job.outsider.tool("TransactionsCommand", &["list"]).contains("tarn-")).then_some(());
    eventually("the id has expired", is_forgotten).await;

    assert!(matches!(commit(&mut writer, "late", 2).await, Err(Error::Unavailable(_) | Error::Fenced)));
    assert_eq!(settled(async || kafka.open(role(0, 1)).await).await.unwrap().1, position(1));
}
