//! A broker that comes back without the ends of its logs, and then takes other messages at the same offsets. And what
//! must not be taken for that.

use crate::conformance::streams::{frame, position, role};
use crate::output::leave_transaction_open;
use crate::servers::{Servers, assert_fatal, eventually, script, settled};
use crate::{Job, SHARED};
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{Brokers, Continuity, Exchange, Input, InputPosition, Message, Output, Result, Writer};
use tarn_protocol::Epoch;

fn lone_broker() -> Servers {
    Servers::start("kafka", &["--heap", "256m", "--set", "num.partitions=1"])
}

async fn read_up_to(kafka: &Kafka, topic: &str, offset: u64) -> InputPosition {
    let (mut reader, mut at) = (kafka.read(topic, 0, 0), InputPosition::starting_at(0));
    while at.offset < offset {
        let batch = settled(async || reader.next().await).await.unwrap();
        at.landmark.pass(&batch, batch.len());
        at.offset = batch.end();
    }
    at
}

#[tokio::test]
async fn a_new_reader_goes_on_only_where_it_finds_what_the_last_one_read() {
    let servers = lone_broker();
    let job = Job::on(&servers.endpoints);
    let (kafka, mut positions, mut kept_bytes) = (job.claim().await, Vec::new(), 0);
    for topic in ["whole", "trimmed", "cut"] {
        job.outsider.create_topic(topic, 1, &[]);
        job.outsider.produce(topic, &["key:0"], &[]);
        kept_bytes = servers.size_of_log(topic);
        job.outsider.produce(topic, &["key:1", "key:2"], &[]);
        positions.push(read_up_to(&kafka, topic, 3).await);
    }
    let [whole, trimmed, cut] = positions[..] else { unreachable!() };
    assert_eq!(settled(async || kafka.landmark_before("cut", 0, 3).await).await, Ok(cut.landmark));
    job.outsider.delete_before("trimmed", 3);
    // In one leader epoch, as on a lone Kafka 3 broker, only the message tells two logs apart.
    assert_eq!(settled(async || kafka.continuity("cut", 0, whole).await).await, Ok(Continuity::Overwritten));
    job.outsider.produce("cut", &["key:3"], &[]);
    assert_fatal(
        settled(async || kafka.read_on("cut", 0, whole).next().await).await,
        "has lost its messages from 2 on",
    );

    servers.cut_logs(&[("cut", kept_bytes)]);
    for (topic, at) in [("whole", whole), ("trimmed", trimmed)] {
        job.outsider.produce(topic, &["key:3"], &[]);
        assert_eq!(settled(async || kafka.read_on(topic, 0, at).next().await).await.unwrap().offset(0), 3);
        assert_eq!(settled(async || kafka.continuity(topic, 0, at).await).await, Ok(Continuity::Unbroken));
    }
    job.outsider.produce("cut", &["other:1", "other:2", "other:3"], &[]);
    assert_fatal(settled(async || kafka.read_on("cut", 0, cut).next().await).await, "has lost its messages from");
    assert_ne!(settled(async || kafka.continuity("cut", 0, cut).await).await.unwrap(), Continuity::Unbroken);
}

const LOST: &str = "has lost messages that Kafka had confirmed";

/// A job of one sink, whose frames each have their number as their one message.
struct Sink {
    job: Job,
    writer: Box<dyn Writer>,
    /// The size of its output after frame 0.
    kept_bytes: u64,
}

impl Sink {
    /// One that has written frames 0 and 1.
    async fn start(servers: &Servers, kind: &'static str) -> Sink {
        let job = Job { options: vec![("sink", kind)], ..Job::on(&servers.endpoints) };
        let mut writer = write(&job.claim().await, 0..1, true).await;
        eventually("the frame is out", async || job.outsider.consume(job.output(0), "%s").pop()).await;
        let kept_bytes = servers.size_of_log(job.output(0));
        writer = match commit(&mut writer, 1, false).await {
            Ok(()) => writer,
            Err(_) => write(&job.process(), 0..2, false).await,
        };
        Sink { job, writer, kept_bytes }
    }

    async fn close(&mut self) {
        if self.writer.flush(2, true).await.is_err() {
            self.writer = write(&self.job.process(), 0..2, true).await;
        }
    }

    fn refill(&self) {
        self.job.outsider.produce(self.job.output(0), &["other:other"; 20], &[]);
    }
}

async fn commit(writer: &mut Box<dyn Writer>, number: u64, closes: bool) -> Result<()> {
    writer.commit(&[frame(0, b"key", [number.to_string()])], position(number + 1)).await?;
    while writer.partial().is_some_and(|partial| partial.start <= number) {
        writer.flush(number + 1, false).await?;
    }
    writer.flush(number + 1, closes).await
}

/// Does as a sink does that still has these frames.
pub async fn write(kafka: &Kafka, frames: std::ops::Range<u64>, closes: bool) -> Box<dyn Writer> {
    let attempt = async || {
        let (mut writer, at) = kafka.open(role(0, 1)).await?;
        assert!(at.count >= frames.start, "frame {} is needed again", at.count);
        for number in at.count..frames.end {
            commit(&mut writer, number, false).await?;
        }
        writer.flush(frames.end, closes).await.map(|()| writer)
    };
    settled(attempt).await.unwrap()
}

async fn renewed(job: &Job, generation: u32) -> Kafka {
    let kafka = job.process().in_generation(Epoch(generation));
    settled(async || kafka.renew(&Default::default()).await).await.unwrap();
    kafka
}

#[tokio::test]
async fn lost_output_is_noticed_by_an_idle_sink_and_after_a_stop_or_an_upgrade_though_others_have_filled_its_place() {
    let servers = lone_broker();
    let mut sinks = Vec::new();
    for kind in ["idempotent", "transactional"] {
        let (mut idle, mut stopped) = (Sink::start(&servers, kind).await, Sink::start(&servers, kind).await);
        idle.close().await;
        stopped.close().await;
        sinks.push((idle, stopped));
    }
    let crashed = Sink::start(&servers, "transactional").await;
    // This one's partition is still listed, so it looks soon.
    let listed = &mut sinks[0].0;
    listed.writer = write(&listed.job.process(), 2..3, false).await;
    listed.writer.recorded().unwrap().wait_for(|count| *count == 3).await.unwrap();
    let all = || sinks.iter().flat_map(|(idle, stopped)| [idle, stopped]).chain([&crashed]);
    servers.cut_logs(&Vec::from_iter(all().map(|sink| (sink.job.output(0), sink.kept_bytes))));
    all().for_each(Sink::refill);

    assert_fatal(settled(async || crashed.job.process().open(role(0, 2)).await).await, LOST);
    // The idempotent sink may repeat a look that Kafka was too slow to answer only after a minute.
    for ((idle, stopped), patience_s) in sinks.iter_mut().zip([180, 60]) {
        tokio::time::timeout(std::time::Duration::from_secs(patience_s), idle.writer.await_failure()).await.unwrap();
        for job in [&idle.job, &stopped.job] {
            assert_fatal(settled(async || job.process().open(role(0, 2)).await).await, LOST);
        }
        let upgraded = renewed(&stopped.job, 5).await;
        assert_fatal(settled(async || upgraded.open(role(0, 5)).await).await, LOST);
    }
    let waived = renewed(&sinks[0].1.job, 6).await;
    waived.set_last_waiver(Epoch(6));
    settled(async || waived.open(role(0, 6)).await).await.unwrap();
}

#[tokio::test]
async fn lost_output_that_no_bookmark_counts_is_kept_by_the_sink_and_written_again() {
    let servers = lone_broker();
    let job = Job { options: Vec::new(), ..Job::on(&servers.endpoints) };
    let kafka = job.claim().await;
    write(&kafka, 0..1, true).await;
    // A bookmark may come at any moment, so this goes on until the writer has died between two.
    let (mut count, mut kept_bytes) = (1, 0);
    let recorded = loop {
        let mut writer = write(&kafka, 0..count + 1, false).await;
        count += 1;
        kept_bytes = kept_bytes.max(servers.size_of_log(job.output(0)));
        if commit(&mut writer, count, false).await.is_ok() {
            count += 1;
            let recorded = *writer.recorded().unwrap().borrow();
            drop(writer);
            if settled(async || kafka.open(role(0, 1)).await).await.unwrap().1.count < count {
                break recorded;
            }
        }
    };
    servers.cut_logs(&[(job.output(0), kept_bytes)]);

    write(&job.process(), recorded..count, true).await;
    assert_eq!(job.outsider.consume(job.output(0), "%s"), Vec::from_iter((0..count).map(|it| it.to_string())));
}

/// The topics are the user's, and refuse no timestamp.
#[tokio::test]
async fn a_zombie_stays_fenced_when_its_partition_is_emptied_and_the_broker_restarts() {
    let servers = lone_broker();
    let job = Job { options: Vec::new(), ..Job::on(&servers.endpoints) };
    job.outsider.create_topic(job.output(0), 1, &[("message.timestamp.type", "LogAppendTime")]);
    let mut zombie = write(&job.claim().await, 0..1, false).await;
    zombie.recorded().unwrap().wait_for(|count| *count == 1).await.unwrap();

    // The runtime has one thread, so the zombie is paused until the broker is back.
    let (successor, paused_at) = (job.clone(), std::time::Instant::now());
    let take_over = async move || drop(write(&successor.process(), 1..2, true).await);
    std::thread::spawn(move || tokio::runtime::Runtime::new().unwrap().block_on(take_over())).join().unwrap();
    job.outsider.delete_before(job.output(0), -1);
    script(&["restart", "kafka", "--dir", servers.dir.to_str().unwrap()]);
    job.outsider.produce(job.output(0), &["other:other"], &[]);
    std::thread::sleep(std::time::Duration::from_secs(3).saturating_sub(paused_at.elapsed()));

    assert!(commit(&mut zombie, 1, false).await.is_err());
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["other"]);
}

const EAGER_COMPACTION: [(&str, &str); 4] = [
    ("cleanup.policy", "compact,delete"),
    ("segment.ms", "1"),
    ("min.cleanable.dirty.ratio", "0"),
    ("delete.retention.ms", "0"),
];

/// Has another producer write the sinks' key until nothing else is left in the first output.
async fn compact_away(job: &Job) {
    eventually("the output is compacted", async || {
        job.outsider.produce(job.output(0), &["key:other"], &[]);
        job.outsider.consume_uncommitted(job.output(0), "%s").iter().all(|value| value == "other").then_some(())
    })
    .await;
}

#[tokio::test]
async fn output_that_was_compacted_or_deleted_or_whose_topic_was_created_again_is_not_taken_for_lost() {
    for kind in ["idempotent", "transactional"] {
        let job = Job { options: vec![("sink", kind)], ..Job::on(&SHARED.endpoints) };
        job.outsider.create_topic(job.output(0), 1, &EAGER_COMPACTION);
        write(&job.claim().await, 0..1, true).await;
        compact_away(&job).await;
        write(&job.process(), 1..2, true).await;
        job.outsider.delete_before(job.output(0), -1);
        write(&job.process(), 2..3, true).await;
        job.outsider.delete_topic(job.output(0));
        job.outsider.create_topic(job.output(0), 1, &[]);
        job.outsider.produce(job.output(0), &["other:other"; 50], &[]);
        write(&job.process(), 3..4, true).await;
        write(&job.process(), 4..5, true).await;
        assert_eq!(job.outsider.consume(job.output(0), "%s")[50..], ["3", "4"]);
    }
}

/// A sink's first transaction is in doubt if it is aborted, since no marker before it names a coordinator.
#[tokio::test]
async fn an_abort_marker_that_compaction_has_emptied_still_shows_that_a_partition_got_no_messages() {
    let job = Job { options: vec![("sink", "transactional")], ..Job::on(&SHARED.endpoints) };
    let (outsider, output) = (&job.outsider, job.output(0));
    outsider.create_topic(output, 1, &[&EAGER_COMPACTION[..], &[("max.message.bytes", "1000")]].concat());
    let kafka = job.claim().await;
    let too_large = [frame(0, b"key", [[0; 2000]])];
    let refused = async || kafka.open(role(0, 1)).await?.0.commit(&too_large, position(1)).await;
    assert_fatal(settled(refused).await, "too large");
    eventually("the intent is in", async || outsider.open_producer(&job.own_topic("positions"))).await;
    outsider.abort_transaction(&job.own_topic("0"));
    eventually("the marker is emptied", async || {
        outsider.produce(output, &["key:other"], &[]);
        outsider.begins_with_an_empty_batch(output).then_some(())
    })
    .await;
    assert_eq!(settled(async || kafka.open(role(0, 2)).await).await.unwrap().1.count, 0);
}

#[tokio::test]
async fn a_reader_goes_on_from_any_offset_among_markers_and_aborted_messages_also_once_they_are_compacted() {
    let job = Job::new().await;
    let topic = job.output(0);
    job.outsider.create_topic(topic, 1, &EAGER_COMPACTION);
    let kafka = job.claim().await;
    for number in 0..2 {
        write(&kafka, number..number + 1, false).await;
        leave_transaction_open(&kafka, role(0, 1)).await;
    }
    write(&kafka, 2..3, true).await;
    let end = settled(async || kafka.end_offsets(topic).await).await.unwrap()[0];
    let mut positions = vec![read_up_to(&kafka, topic, end).await];
    for offset in 0..=end {
        let landmark = settled(async || kafka.landmark_before(topic, 0, offset).await).await.unwrap();
        positions.push(InputPosition { offset, landmark });
    }
    job.outsider.produce(topic, &["key:other"], &[]);
    let go_on = async || {
        for at in positions.iter().copied() {
            settled(async || kafka.read_on(topic, 0, at).next().await).await.unwrap();
            assert_eq!(settled(async || kafka.continuity(topic, 0, at).await).await, Ok(Continuity::Unbroken));
        }
    };
    go_on().await;
    compact_away(&job).await;
    go_on().await;
}

#[tokio::test]
async fn lost_output_is_noticed_though_compaction_has_removed_what_took_its_place() {
    let servers = Servers::start(
        "kafka",
        &["--heap", "256m", "--set", "num.partitions=1", "--set", "log.cleaner.backoff.ms=100"],
    );
    let mut sinks = Vec::new();
    for kind in ["idempotent", "transactional"] {
        let mut sink = Sink::start(&servers, kind).await;
        sink.close().await;
        sinks.push((sink.job, sink.kept_bytes));
    }
    servers.cut_logs(&Vec::from_iter(sinks.iter().map(|(job, kept_bytes)| (job.output(0), *kept_bytes))));
    for (job, _) in &sinks {
        let (outsider, output) = (&job.outsider, job.output(0));
        outsider.produce(output, &["other:filler"; 20], &[]);
        let eager = "cleanup.policy=compact,segment.ms=1,min.cleanable.dirty.ratio=0";
        outsider.alter("ConfigCommand", &["--alter", "--topic", output, "--add-config", eager]);
        eventually("the place is compacted", async || {
            outsider.produce(output, &["other:other"], &[]);
            (!outsider.consume_uncommitted(output, "%s").contains(&"filler".into())).then_some(())
        })
        .await;
        assert_fatal(settled(async || job.process().open(role(0, 2)).await).await, LOST);
    }
}

#[tokio::test]
async fn a_sink_reads_bookmarks_that_the_broker_has_compressed() {
    let job = Job { options: Vec::new(), ..Job::new().await };
    let (kafka, bookmarks) = (job.claim().await, job.own_topic("bookmarks"));
    job.outsider.alter("ConfigCommand", &["--alter", "--topic", &bookmarks, "--add-config", "compression.type=lz4"]);
    write(&kafka, 0..1, true).await;
    write(&kafka, 1..2, true).await;
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["0", "1"]);
}

/// Two topics stand for two replicas, of which only one has been compacted.
#[tokio::test]
async fn a_message_that_only_the_former_leader_had_compacted_is_not_taken_for_another_log() {
    let job = Job::new().await;
    let [compacted, whole] = [0, 1].map(|stream| job.output(stream));
    job.outsider.create_topic(compacted, 1, &EAGER_COMPACTION);
    job.outsider.create_topic(whole, 1, &[]);
    let (kafka, timestamp_ms) = (job.claim().await, Some(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64));
    let batch = [b"row", b"key"].map(|key| Message { timestamp_ms, ..Message::new(Some(key), key) });
    for topic in [compacted, whole] {
        Exchange::send(&kafka, topic, &batch).await.unwrap();
    }
    eventually("the batch's end is compacted", async || {
        job.outsider.produce(compacted, &["key:other"], &[]);
        (!job.outsider.consume(compacted, "%s").contains(&"key".into())).then_some(())
    })
    .await;
    let mut at = InputPosition::starting_at(2);
    at.landmark.pass(&settled(async || kafka.read(compacted, 0, 0).next().await).await.unwrap(), 1);
    assert_eq!(settled(async || kafka.continuity(whole, 0, at).await).await, Ok(Continuity::Unbroken));
}

#[tokio::test]
async fn a_sink_notices_that_its_own_topic_has_lost_its_end_and_not_that_it_has_only_changed_leaders() {
    lose_the_ends_of_own_topics(lone_broker(), std::time::Duration::ZERO, true).await;
}

#[tokio::test]
async fn so_it_does_once_the_outputs_have_forgotten_its_producer() {
    let cleaning = "producer.id.expiration.check.interval.ms=200";
    lose_them_and_wait_for(["producer.id.expiration.ms=16000", cleaning], true).await;
}

/// With no record left and a new producer id, nothing tells which batches were the sink's.
#[tokio::test]
async fn a_sink_that_has_lost_all_its_records_and_its_transactional_id_starts_afresh() {
    let cleaning = "transaction.remove.expired.transaction.cleanup.interval.ms=200";
    lose_them_and_wait_for(["transactional.id.expiration.ms=16000", cleaning], false).await;
}

async fn lose_them_and_wait_for(expiry: [&str; 2], keeps_ids: bool) {
    let servers = Servers::start("kafka", expiry.map(|setting| ["--set", setting]).as_flattened());
    lose_the_ends_of_own_topics(servers, std::time::Duration::from_secs(18), keeps_ids).await;
}

async fn lose_the_ends_of_own_topics(servers: Servers, downtime: std::time::Duration, keeps_ids: bool) {
    let (mut jobs, mut cuts) = (Vec::new(), Vec::new());
    for (kind, own) in [("idempotent", "bookmarks"), ("transactional", "positions")] {
        for frames_kept in 0..=2 {
            let mut job = Job { options: vec![("sink", kind)], ..Job::on(&servers.endpoints) };
            job.identity.tasks = 1;
            let kafka = job.claim().await;
            // A job writes its ledger before any output.
            tarn_connectors::Brokers::unix_us(&kafka).await.unwrap();
            // Each frame goes to a partition that the sink has not written before.
            for number in 0..2 {
                if number == frames_kept {
                    cuts.push((job.own_topic(own), servers.size_of_log(&job.own_topic(own))));
                }
                let write = async || {
                    let (mut writer, at) = kafka.open(role(0, 1)).await?;
                    if at.count == number {
                        writer.commit(&[frame(number as u16, b"key", ["value"])], position(number + 1)).await?;
                    }
                    writer.flush(number + 1, true).await
                };
                settled(write).await.unwrap();
            }
            jobs.push((job, frames_kept));
        }
    }
    servers.cut_logs(&Vec::from_iter(cuts.iter().map(|(topic, size_bytes)| (&topic[..], *size_bytes))));
    tokio::time::sleep(downtime).await;
    for (job, frames_kept) in jobs {
        let found = settled(async || job.process().open(role(0, 1)).await).await.map(|(_, at)| at.count);
        match frames_kept {
            2 => assert_eq!(found, Ok(2)),
            0 if !keeps_ids => assert_eq!(found, Ok(0)),
            _ => assert_fatal(found, "has lost its end"),
        }
    }
}
