//! Transactions that Kafka commits in some partitions and aborts in others. The test plays the deposed coordinator.

use crate::Job;
use crate::conformance::streams::{frame, position, role};
use crate::servers::{Servers, assert_fatal, eventually, settled};
use bytes::Bytes;
use std::ops::Range;
use std::time::Duration;
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{Error, Output, Position, Renewal, Writer};
use tarn_protocol::Epoch;

/// A job of one sink, whose every frame has a message for each of its two outputs.
struct Sink {
    job: Job,
    kafka: Kafka,
    writer: Box<dyn Writer>,
    /// The outputs, and then the positions. The sink uses partition 0 of each.
    topics: [String; 3],
}

impl Sink {
    /// One that has committed frame 0.
    async fn start(servers: &Servers) -> Sink {
        let mut job = Job::on(&servers.endpoints);
        // A torn transaction must stay open while other sinks are set up. The old coordinator would abort it after a minute.
        job.options.push(("transaction.timeout.ms", "900000"));
        (0..2).for_each(|stream| job.outsider.create_topic(job.output(stream), 1, &[]));
        let kafka = job.claim().await;
        let (mut writer, _) = eventually("the sink opens", async || kafka.open(role(0, 1)).await.ok()).await;
        writer.commit(&frames(0..1), position(1)).await.unwrap();
        let topics = [job.output(0).to_owned(), job.output(1).to_owned(), job.own_topic("positions")];
        Sink { job, kafka, writer, topics }
    }

    /// Writes the frames and stops short of asking for the commit. Then that happens in the chosen topics alone.
    async fn tear(&mut self, numbers: Range<u64>, committed: [bool; 3]) {
        let (outsider, frames) = (&self.job.outsider, frames(numbers.clone()));
        let is_settled = async || self.topics.iter().all(|topic| outsider.open_producer(topic).is_none()).then_some(());
        eventually("the last markers are written", is_settled).await;
        let mut commit = self.writer.commit(&frames, position(numbers.end));
        // The runtime has one thread, so each turn takes the commit no further than its next request.
        while outsider.open_producer(&self.topics[2]).is_none() {
            assert!(futures::poll!(&mut commit).is_pending());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        for (topic, _) in self.topics.iter().zip(committed).filter(|(_, is_committed)| *is_committed) {
            let producer = eventually("the messages are in", async || outsider.open_producer(topic)).await;
            outsider.write_commit_marker(topic, &producer);
        }
    }

    async fn reopen(&mut self) -> Position {
        let (writer, found) = eventually("the sink opens", async || self.kafka.open(role(0, 2)).await.ok()).await;
        self.writer = writer;
        found
    }

    /// Goes on from the position up to frame 9, a frame at a time, and checks the output.
    async fn finish(&mut self) {
        let found = self.reopen().await;
        for number in found.count..10 {
            self.writer.commit(&frames(number..number + 1), position(number + 1)).await.unwrap();
        }
        assert_eq!(self.reopen().await, position(10));
        for output in &self.topics[..2] {
            assert_eq!(self.job.outsider.consume(output, "%s").concat(), "0123456789", "{output}");
        }
    }
}

fn frames(numbers: Range<u64>) -> Vec<Bytes> {
    numbers.map(|number| (0..2).flat_map(|stream| frame(stream, b"key", [number.to_string()])).collect()).collect()
}

/// A broker that has restarted coordinates under a new epoch.
async fn change_coordinator(servers: &Servers) {
    servers.order("stop", "kafka").await;
    servers.order("start", "kafka").await;
}

#[tokio::test]
async fn however_a_transaction_is_torn_each_message_comes_out_once() {
    let servers = Servers::start("kafka", &["--heap", "512m"]);
    let mut sinks = Vec::new();
    for bits in 0..8 {
        let committed = [1, 2, 4].map(|bit| bits & bit != 0);
        let mut sink = Sink::start(&servers).await;
        sink.tear(1..4, committed).await;
        sinks.push((committed, sink));
    }
    change_coordinator(&servers).await;
    for (committed, sink) in &mut sinks {
        let expected = match committed {
            [false, false, _] => position(1),
            [true, true, _] => position(4),
            // A rollback must make frames 1 to 3 again just as they were, since readers have seen half of them.
            _ => Position { count: 1, ..position(4) },
        };
        assert_eq!(sink.reopen().await, expected, "{committed:?}");
        sink.finish().await;
    }
}

#[tokio::test]
async fn the_transaction_that_mends_a_torn_one_may_be_torn_the_other_way() {
    let servers = Servers::start("kafka", &["--heap", "512m"]);
    let mut sink = Sink::start(&servers).await;
    sink.tear(1..4, [true, false, true]).await;
    change_coordinator(&servers).await;
    assert_eq!(sink.reopen().await.count, 1);

    // This gives the first output nothing, and the frontier must still cover what that has.
    sink.writer.commit(&frames(1..2), position(2)).await.unwrap();
    assert_eq!(sink.reopen().await, Position { count: 2, ..position(4) });
    sink.tear(2..7, [false, true, false]).await;
    change_coordinator(&servers).await;
    assert_eq!(sink.reopen().await, Position { count: 2, ..position(7) });
    sink.finish().await;
}

#[tokio::test]
async fn deleted_evidence_stops_the_job_unless_the_doubt_was_settled_or_the_sink_only_quiet() {
    let servers = Servers::start("kafka", &["--heap", "512m"]);
    let start = || Sink::start(&servers);
    let (mut torn, mut emptied, mut judged, mut quiet) = (start().await, start().await, start().await, start().await);
    for sink in [&mut torn, &mut emptied, &mut judged] {
        sink.tear(1..4, [true, false, false]).await;
    }
    quiet.writer.commit(&frames(1..2), position(2)).await.unwrap();
    quiet.writer.flush(2, true).await.unwrap();
    quiet.writer.prepare().await;
    // Its position is committed, and nothing else tells it from a quiet sink's.
    let mut believed = start().await;
    believed.tear(1..4, [false, true, true]).await;
    change_coordinator(&servers).await;
    let verdict = judged.reopen().await;
    for sink in [&torn, &judged, &quiet, &believed] {
        sink.job.outsider.delete_before(&sink.topics[0], -1);
    }
    emptied.job.outsider.delete_topic(&emptied.topics[0]);
    emptied.job.outsider.create_topic(&emptied.topics[0], 1, &[]);
    emptied.job.outsider.produce(&emptied.topics[0], &["other:writer"; 10], &[]);

    assert_eq!([judged.reopen().await, quiet.reopen().await], [verdict, position(2)]);
    for sink in [torn, emptied, believed] {
        assert_fatal(sink.kafka.open(role(0, 2)).await, "nothing tells whether they were committed");
    }
}

#[tokio::test]
async fn a_writer_whose_coordinator_has_moved_asks_the_new_one_for_no_commit() {
    let servers = Servers::start("kafka", &["--count", "3", "--heap", "256m"]);
    let mut sink = Sink::start(&servers).await;
    let coordinator = sink.job.outsider.coordinator_of(&sink.job.own_topic("0"));
    servers.order("stop", &format!("kafka-{coordinator}")).await;
    let outcome = sink.writer.commit(&frames(1..2), position(2)).await;
    assert!(matches!(&outcome, Err(Error::Unavailable(text)) if text.contains("has moved")), "{outcome:?}");
    sink.finish().await;
}

#[tokio::test]
async fn transactions_are_refused_before_protocol_2_unless_they_are_trusted() {
    let servers = Servers::start("kafka", &["--heap", "256m"]);
    let job = Job::on(&servers.endpoints);
    job.outsider.alter("FeatureCommand", &["downgrade", "--feature", "transaction.version=1"]);
    let is_refused = async || job.process().reach().await.err().filter(|it| matches!(it, Error::Fatal(_)));
    assert_fatal(Err::<(), _>(eventually("the broker has heard", is_refused).await), "transaction.version 2");
    assert_fatal(job.process().claim(true).await, "use the default sink");
    for options in [vec![], vec![("sink", "transactional"), ("trust.transactions", "true")]] {
        Job { options, ..Job::on(&servers.endpoints) }.claim().await;
    }
}

/// The error with which a sink's open fails for good.
async fn refusal(kafka: &Kafka) -> String {
    match settled(async || kafka.open(role(0, 2)).await).await.err() {
        Some(Error::Fatal(halt)) => halt.message,
        other => panic!("expected a fatal error, but got {other:?}"),
    }
}

#[tokio::test]
async fn an_output_that_has_lost_the_end_of_an_aborted_transaction_stops_the_job_until_that_is_given_up() {
    let servers = Servers::start("kafka", &["--heap", "256m"]);
    let (mut whole, mut cut) = (Sink::start(&servers).await, Sink::start(&servers).await);
    eventually("frame 0 is out", async || cut.job.outsider.consume(&cut.topics[0], "%s").pop()).await;
    let kept_bytes = servers.size_of_log(&cut.topics[0]);
    for sink in [&mut whole, &mut cut] {
        sink.tear(1..4, [false; 3]).await;
    }
    change_coordinator(&servers).await;
    for sink in [&whole, &cut] {
        sink.job.outsider.abort_transaction(&sink.job.own_topic("0"));
    }
    servers.cut_logs(&[(&cut.topics[0], kept_bytes)]);

    assert_eq!(settled(async || whole.kafka.open(role(0, 2)).await).await.unwrap().1, position(1));
    let text = refusal(&cut.kafka).await;
    assert!(text.contains(&format!("{:?} has no marker", cut.topics[0])), "{text}");

    // This is what `tarn recover` does about a sink that cannot open.
    let waived = cut.job.process().in_generation(Epoch(3));
    let renewal = Renewal { replaces_missing: true, forgets_positions: true, ..Renewal::default() };
    settled(async || waived.renew(&renewal).await).await.unwrap();
    assert_eq!(settled(async || waived.open(role(0, 3)).await).await.unwrap().1, Position::default());
}

#[tokio::test]
async fn a_marker_that_the_positions_have_lost_is_blamed_on_no_release_that_would_have_been_refused() {
    let servers = Servers::start("kafka", &["--heap", "256m"]);
    let mut sink = Sink::start(&servers).await;
    sink.tear(1..4, [false; 3]).await;
    let kept_bytes = servers.size_of_log(&sink.topics[2]);
    sink.job.outsider.abort_transaction(&sink.job.own_topic("0"));
    servers.cut_logs(&[(&sink.topics[2], kept_bytes)]);

    let text = refusal(&sink.kafka).await;
    assert!(text.contains(&format!("{:?} has no marker", sink.topics[2])), "{text}");
    assert!(text.contains("has lost its end") && !text.contains("4.3"), "{text}");
    sink.job.options.push(("trust.transactions", "true"));
    let text = refusal(&sink.job.process()).await;
    assert!(text.contains("has lost its end") && text.contains("KAFKA-20734"), "{text}");
}
