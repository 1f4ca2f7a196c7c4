//! `tarn tail --kafka`. It joins no group and writes nothing, so it needs only the right to read the topic.

use super::{Options, Wanted};
use crate::http::Place;
use crate::lines;
use anyhow::{Result, anyhow, ensure};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use std::io::{self, Write};
use std::ops::Range;
use std::time::{Duration, Instant};
use tarn_connectors::kafka::{self, Kafka};
use tarn_connectors::{Batch, Error, Exchange, Input, JobIdentity, Message, Reader, StartingOffsets};

/// How long a partition may be out of reach, as it is while its leader changes.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often it looks for partitions that have been added.
const RECOUNT_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn run(brokers: &str, options: &Options, wanted: &Wanted) -> Result<()> {
    let Options { stream: topic, partition, from, no_follow, kafka_options, .. } = options;
    tarn_runtime::settings::check_kafka(brokers, kafka_options)?;
    let given = kafka_options.iter().map(|option| (option.key.as_str(), option.value.as_str()));
    let nobody = JobIdentity { name: "tail".into(), instance: 0, outputs: Vec::new(), tasks: 0, workers: 0 };
    let kafka = Kafka::new(kafka::Options::with_token_provider(brokers, given, None)?, nobody)?;
    let held = held_in(&kafka, topic).await?;

    let (from, count) = (from.parse::<Place>().map_err(|why| anyhow!(why))?, held.len() as u32);
    ensure!(partition.is_none_or(|it| it < count), "topic {topic:?} has {count} partitions, numbered from 0");
    let has_offset = matches!(from, Place::Offset(1..));
    ensure!(
        partition.is_some() || count == 1 || !has_offset,
        "each partition has its own offsets; say which partition to read"
    );
    let read = async |partition: u32, Range { start, end }: Range<u64>, from: Place| {
        let mut offset = match from {
            Place::Start => start,
            Place::Offset(offset) => offset,
            Place::End => end,
        };
        ensure!(
            (start..=end).contains(&offset),
            "partition {partition} of {topic:?} has the offsets from {start} to {end}, and not {offset}"
        );
        let mut reader = kafka.follow(topic, partition, offset);
        while !no_follow || offset < end {
            match poll(&mut *reader).await? {
                Some(batch) => {
                    print(partition, &batch, options, wanted)?;
                    offset = batch.end();
                }
                // Compaction may have removed the last messages.
                None if *no_follow && !reader.is_behind() => break,
                None => {}
            }
        }
        anyhow::Ok(())
    };
    let chosen = (0..).zip(held).filter(|(own, _)| partition.is_none_or(|it| it == *own));
    let (mut readers, mut count) =
        (FuturesUnordered::from_iter(chosen.map(|(own, held)| read(own, held, from))), count);
    let grown = async |count: u32| loop {
        tokio::time::sleep(RECOUNT_INTERVAL).await;
        // The readers say so if the brokers stay away.
        match held_in(&kafka, topic).await {
            Ok(held) if held.len() as u32 > count => break held,
            _ => {}
        }
    };
    loop {
        tokio::select! {
            done = async { while readers.try_next().await?.is_some() {} Ok(()) } => return done,
            held = grown(count), if !no_follow && partition.is_none() => {
                let added = (0..).zip(&held).skip(count as usize);
                readers.extend(added.map(|(own, held)| read(own, held.clone(), Place::Start)));
                count = held.len() as u32;
            }
        }
    }
}

/// The offsets that each partition has.
async fn held_in(kafka: &Kafka, topic: &str) -> Result<Vec<Range<u64>>> {
    let starts = kafka.starting_offsets(topic, &StartingOffsets::Earliest).await?;
    let ends = kafka.starting_offsets(topic, &StartingOffsets::Latest).await?;
    Ok(starts.into_iter().flatten().zip(ends.into_iter().flatten()).map(|(start, end)| start..end).collect())
}

async fn poll(reader: &mut dyn Reader) -> Result<Option<Batch>> {
    let started = Instant::now();
    loop {
        match reader.poll().await {
            Err(Error::Unavailable(_)) if started.elapsed() < PATIENCE => tokio::time::sleep(RETRY_INTERVAL).await,
            outcome => return Ok(outcome?),
        }
    }
}

fn print(partition: u32, batch: &Batch, shown: &Options, wanted: &Wanted) -> io::Result<()> {
    let mut text = Vec::new();
    for index in (0..batch.len()).filter(|index| wanted.has(batch.message(*index).key)) {
        let (offset, message) = (batch.offset(index), batch.message(index));
        if batch.is_truncated(index) {
            eprintln!("warning: the message at offset {offset} of partition {partition} is too large to show");
            continue;
        }
        let timestamp_ms = message.timestamp_ms.filter(|_| shown.timestamps);
        lines::write(&mut text, partition, offset, Message { timestamp_ms, ..message }, shown.words);
    }
    io::stdout().write_all(&text)
}
