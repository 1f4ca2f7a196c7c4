//! Runs of one job that follow each other on one output, which their owner also empties by creating it again.

use crate::Job;
use crate::conformance::streams::{claim_new, frame, position, role};
use crate::late::await_written;
use crate::servers::{assert_fatal, settled};
use bytes::Bytes;
use std::collections::BTreeSet;
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{ClaimStore, Output, Result, Writer, partition_of};
use tarn_protocol::Epoch;

const KEYS: u32 = 20;

/// Writes each key once, as the frame that makes this `count`.
async fn commit(writer: &mut Box<dyn Writer>, count: u64) -> Result<()> {
    let frame: Bytes = (0..KEYS).flat_map(|key| frame(0, key.to_string().as_bytes(), ["value"])).collect();
    writer.commit(&[frame], position(count)).await?;
    if writer.partial().is_some() {
        await_written(writer, count).await?;
    }
    writer.flush(count, true).await
}

struct Run {
    job: Job,
    kafka: Kafka,
    task: u32,
    writer: Box<dyn Writer>,
    count: u64,
}

impl Run {
    /// Its one sink may have a higher number than any task of the next run.
    async fn start(job: &Job, random: &mut fastrand::Rng) -> Result<Run> {
        let (mut job, task) = (job.clone(), random.u32(..40));
        (job.identity.instance, job.identity.tasks) = (random.u64(..), task + 1);
        job.options = vec![("sink", if random.bool() { "idempotent" } else { "transactional" })];
        let kafka = job.process();
        claim_new(&kafka).await?;
        let (writer, _) = settled(async || kafka.open(role(task, 1)).await).await?;
        Ok(Run { job, kafka, task, writer, count: 0 })
    }

    async fn write(&mut self) {
        self.count += 1;
        if commit(&mut self.writer, self.count).await.is_err() {
            let again = async || {
                let (mut writer, at) = self.kafka.open(role(self.task, 1)).await?;
                if at.count < self.count {
                    commit(&mut writer, self.count).await?;
                }
                Ok(writer)
            };
            self.writer = settled(again).await.unwrap();
        }
    }
}

async fn check(seed: u64) {
    let (mut random, mut job) = (fastrand::Rng::with_seed(seed), Job::new().await);
    job.identity.outputs.truncate(1);
    let (outsider, output) = (&job.outsider, job.output(0));
    let create_again = |partitions: u32| {
        outsider.delete_topic(output);
        outsider.create_topic(output, partitions as i32, &[]);
        (partitions, 0)
    };
    let (mut run, mut partitions, mut frames) = (Run::start(&job, &mut random).await.unwrap(), 3, 0);
    let mut acts = ["retire", "supersede", "empty", "empty during a stop"];
    random.shuffle(&mut acts);
    for act in acts {
        match act {
            "retire" => outsider.delete_topic(&run.job.own_topic("claims")),
            _ => (partitions, frames) = create_again(random.u32(1..6)),
        }
        match act {
            "empty" => settled(async || run.kafka.reach().await).await.unwrap(),
            "empty during a stop" => settled(async || run.kafka.claim(false).await).await.unwrap(),
            _ => {
                let mut former = std::mem::replace(&mut run, Run::start(&job, &mut random).await.unwrap());
                assert!(commit(&mut former.writer, former.count + 1).await.is_err(), "seed {seed}: {act}");
            }
        }
        run.write().await;
        frames += 1;
        assert_fatal(Run::start(&job, &mut random).await, "another run");
        let written = outsider.consume(output, "%k %p");
        assert_eq!(written.len() as u32, frames * KEYS, "seed {seed}: {act}");
        let places = (0..KEYS).map(|key| format!("{key} {}", partition_of(key.to_string().as_bytes(), partitions)));
        assert_eq!(BTreeSet::from_iter(written), places.collect(), "seed {seed}: {act}");
    }
}

#[test]
fn only_the_latest_run_can_write_and_it_keeps_the_output_and_uses_all_of_it_however_often_that_is_created_again() {
    std::thread::scope(|scope| {
        for seed in 0..4 {
            scope.spawn(move || tokio::runtime::Runtime::new().unwrap().block_on(check(seed)));
        }
    });
}

#[tokio::test]
async fn a_run_that_has_given_an_output_up_keeps_its_claim_when_another_takes_that() {
    let (mut random, mut job) = (fastrand::Rng::with_seed(0), Job::new().await);
    let later = job.identity.outputs.split_off(1);
    let mut moved = Run::start(&job, &mut random).await.unwrap().job;
    moved.identity.outputs = later;
    let kafka = moved.process().in_generation(Epoch(2));
    settled(async || kafka.renew(&Default::default()).await).await.unwrap();
    settled(async || kafka.claim(false).await).await.unwrap();
    let claim = settled(async || kafka.read_claim().await).await.unwrap();

    job.outsider.delete_topic(job.output(0));
    job.outsider.create_topic(job.output(0), 1, &[]);
    Run::start(&job, &mut random).await.unwrap().write().await;
    assert!(settled(async || kafka.read_claim().await).await.unwrap() == claim, "it has been revoked");
}

#[tokio::test]
async fn the_claim_of_a_run_that_began_in_a_later_generation_is_found_without_its_record() {
    let job = Job::new().await;
    claim_new(&job.process().in_generation(Epoch(5))).await.unwrap();
    settled(async || job.process().read_claim().await).await.unwrap();
}
