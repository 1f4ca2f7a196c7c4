//! Messages that reach a writer although their topic refuses them.

use crate::Job;
use crate::conformance::streams::{frame, position, role};
use crate::servers::settled;
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{LetterWriter, Message, Output, Result, Written};
use tarn_protocol::TaskId;

/// A letter goes to the second output, and has only its message's key.
fn with_letters(job: &Job) -> Kafka {
    let write: LetterWriter = Arc::new(|it, _, _| Some(frame(1, it.message.key.unwrap(), ["letter"]).to_vec()));
    job.process().with_dead_letters([(TaskId(0), write)].into())
}

async fn job_with(sink: &'static str, setting: (&'static str, &'static str)) -> Job {
    let job = Job { options: vec![("sink", sink)], ..Job::new().await };
    job.outsider.create_topic(job.output(0), 1, &[setting]);
    job.claim().await;
    job
}

/// Opens the sink, and writes those of the frames that it lacks.
async fn write(kafka: &Kafka, frames: &[Bytes]) -> Result<()> {
    let ((mut writer, at), count) = (kafka.open(role(0, 1)).await?, frames.len() as u64);
    writer.commit(&frames[at.count as usize..], position(count)).await?;
    writer.flush(count, true).await
}

fn keys(job: &Job, stream: usize) -> Vec<usize> {
    job.outsider.consume(job.output(stream), "%k").iter().map(|key| key.parse().unwrap()).collect()
}

/// Of 60 messages, every third is large.
fn frames() -> Vec<Bytes> {
    let message = |n: usize| frame(0, n.to_string().as_bytes(), [vec![b'x'; if n % 3 == 1 { 30_000 } else { 10 }]]);
    (0..12).map(|number| (5 * number..5 * number + 5).flat_map(message).collect()).collect()
}

/// Polls a writer only so often, as if its process died then. Tells whether it was done by then.
async fn die_after(polls: usize, work: impl Future<Output = Result<()>>) -> bool {
    let (mut work, mut left) = (std::pin::pin!(work), polls);
    let poll = |context: &mut std::task::Context<'_>| {
        left -= 1;
        if left == 0 {
            false.into()
        } else {
            work.as_mut().poll(context).map(|outcome| outcome.map(|()| true).unwrap())
        }
    };
    std::future::poll_fn(poll).await
}

#[tokio::test]
async fn each_refused_message_is_one_dead_letter_wherever_its_writers_die() {
    for sink in ["idempotent", "transactional"] {
        let (job, frames) = (job_with(sink, ("max.message.bytes", "20000")).await, frames());
        let (kafka, mut polls) = (with_letters(&job), 2);
        while !die_after(polls, settled(async || write(&kafka, &frames).await)).await {
            polls += 1 + polls / 16;
        }
        let (large, small): (Vec<_>, _) = (0..60).partition(|n| n % 3 == 1);
        let mut letters = keys(&job, 1);
        letters.sort();
        assert_eq!((keys(&job, 0), letters), (small, large), "{sink}");
    }
}

#[tokio::test]
async fn a_message_that_has_a_dead_letter_is_not_written_once_its_topic_would_take_it() {
    for sink in ["idempotent", "transactional"] {
        let (job, frames) = (job_with(sink, ("max.message.bytes", "20000")).await, [frames().concat().into()]);
        // Letters go to their partitions in order, and those for the last are refused in turn.
        let letter: LetterWriter = Arc::new(|it, _, _| {
            let key = it.message.key.unwrap();
            let size_bytes = if tarn_connectors::partition_of(key, 3) == 2 { 1_100_000 } else { 1 };
            Some(frame(1, key, [vec![0; size_bytes]]).to_vec())
        });
        let kafka = job.process().with_dead_letters([(TaskId(0), letter)].into());
        settled(async || write(&kafka, &frames).await).await.unwrap_err();
        let raise = format!("--alter --topic {} --add-config max.message.bytes=1000000", job.output(0));
        job.outsider.alter("ConfigCommand", &Vec::from_iter(raise.split(' ')));
        settled(async || write(&job.process(), &frames).await).await.unwrap();
        let (written, letters) = (keys(&job, 0), keys(&job, 1));
        assert!((1..20).contains(&letters.len()) && written.is_sorted(), "{sink}: {letters:?}");
        let mut all = [written, letters].concat();
        all.sort();
        assert_eq!(all, Vec::from_iter(0..60), "{sink}");
    }
}

#[tokio::test]
async fn a_message_that_has_grown_too_old_is_a_dead_letter() {
    let job = job_with("transactional", ("message.timestamp.before.max.ms", "3600000")).await;
    let (kafka, mut frame) = (with_letters(&job), Vec::new());
    for (key, hours) in [(b"2", 2), (b"0", 0)] {
        let time = std::time::UNIX_EPOCH.elapsed().unwrap() - Duration::from_hours(hours);
        let message = Message { timestamp_ms: Some(time.as_millis() as u64), ..Message::new(Some(key), b"") };
        Written { stream: 0, message }.append(&mut frame);
    }
    settled(async || write(&kafka, &[frame.clone().into()]).await).await.unwrap();
    assert_eq!([keys(&job, 0), keys(&job, 1)], [[0], [2]]);
}
