//! Topics whose older messages are only in a remote tier, which a proxy in front of the shared broker stands in for.

use crate::conformance::streams::{frame, position, role};
use crate::servers::{assert_fatal, eventually, settled};
use crate::slow::{commit, key_in, read_frame, redirect, rewrite};
use crate::{Job, SHARED};
use bytes::Bytes;
use kafka_protocol::messages::*;
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tarn_connectors::{Input, InputPosition, Output, Writer};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

const PARTITIONS: u32 = 8;
/// None of Tarn's own topics has this partition. Its offset 0 is what the tier holds.
const TIERED: u32 = 7;
const EARLIEST_LOCAL: i64 = -4;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq)]
enum Tier {
    Unused,
    /// A fetch from it is never answered.
    Silent,
    /// A broker gives up on it, and answers with no records and no error.
    Slow,
    /// It holds another writer's batch in the place of the sink's.
    Overwritten,
}

struct Proxy {
    tier: Mutex<Tier>,
    /// How many fetches have needed the tier.
    reads: AtomicUsize,
}

impl Proxy {
    async fn start(sink: &'static str) -> (Arc<Proxy>, Job) {
        let job = Job::on(&SHARED.endpoints);
        job.outsider.create_topic(job.output(0), PARTITIONS as i32, &[]);
        let broker: SocketAddr = SHARED.endpoints.parse().unwrap();
        let listener = TcpListener::bind((broker.ip(), 0)).await.unwrap();
        let (address, proxy) =
            (listener.local_addr().unwrap(), Arc::new(Proxy { tier: Tier::Unused.into(), reads: 0.into() }));
        let serving = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(client, broker, address));
            }
        });
        (proxy, Job { brokers: address.to_string(), options: vec![("sink", sink)], ..job })
    }

    async fn serve(self: Arc<Proxy>, mut client: TcpStream, to: SocketAddr, own: SocketAddr) -> std::io::Result<()> {
        let mut broker = TcpStream::connect(to).await?;
        loop {
            let request = read_frame(&mut client).await?;
            broker.write_all(&request).await?;
            let mut response = read_frame(&mut broker).await?;
            redirect(&mut response, to, own);
            let (tier, version, mut needs_tier) = (*self.tier.lock(), request[7].into(), false);
            if tier != Tier::Unused && request[5] == ApiKey::Fetch as u8 {
                response = rewrite(response, version, |answer| needs_tier = read_tier(tier, answer));
            } else if tier != Tier::Unused && request.windows(8).any(|bytes| bytes == EARLIEST_LOCAL.to_be_bytes()) {
                response = rewrite(response, version, |answer: &mut ListOffsetsResponse| {
                    let partitions = answer.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
                    partitions.filter(|it| it.partition_index == TIERED as i32).for_each(|it| it.offset = 1);
                });
            }
            self.reads.fetch_add(needs_tier.into(), SeqCst);
            if needs_tier && tier == Tier::Silent {
                return read_frame(&mut client).await.map(drop);
            } else if needs_tier && tier == Tier::Slow {
                sleep(Duration::from_millis(500)).await;
            }
            client.write_all(&response).await?;
        }
    }
}

/// Tells whether the answer needed the tier.
fn read_tier(tier: Tier, answer: &mut FetchResponse) -> bool {
    let partitions = answer.responses.iter_mut().flat_map(|topic| &mut topic.partitions);
    let mut records = partitions.filter(|it| it.partition_index == TIERED as i32).filter_map(|it| it.records.as_mut());
    let Some(records) = records.find(|records| records.starts_with(&[0; 8])) else { return false };
    *records = match tier {
        // Another writer's batch has another producer id. The checksum covers that.
        Tier::Overwritten => {
            let mut batch = records[..12 + u32::from_be_bytes(records[8..12].try_into().unwrap()) as usize].to_vec();
            batch[43] ^= 1;
            let checksum = tarn_protocol::wire::checksum(&batch[21..]);
            batch[17..21].copy_from_slice(&checksum.to_be_bytes());
            batch.into()
        }
        _ => Bytes::new(),
    };
    true
}

async fn open(job: &Job) -> Box<dyn Writer> {
    let kafka = job.process();
    settled(async || kafka.open(role(0, 1)).await).await.unwrap().0
}

async fn write(writer: &mut Box<dyn Writer>, partition: u32, count: u64) {
    let frame = frame(0, &key_in(partition, PARTITIONS), [count.to_string()]);
    match writer.partial() {
        Some(_) => commit(writer, frame, count).await.unwrap(),
        None => writer.commit(&[frame], position(count)).await.unwrap(),
    }
}

/// Gives a job whose sink has written one message to the partition that is tiered, and has closed.
async fn job_with_old_output(sink: &'static str) -> (Arc<Proxy>, Job) {
    let (proxy, job) = Proxy::start(sink).await;
    job.claim().await;
    let mut writer = open(&job).await;
    write(&mut writer, TIERED, 1).await;
    writer.flush(1, true).await.unwrap();
    (proxy, job)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_takes_over_and_writes_while_the_tier_is_silent() {
    for sink in ["idempotent", "transactional"] {
        let (proxy, job) = job_with_old_output(sink).await;
        *proxy.tier.lock() = Tier::Silent;
        let mut writer = timeout(PATIENCE, open(&job)).await.unwrap();
        assert_eq!(proxy.reads.load(SeqCst), 0, "the {sink} sink read the tier as it opened");
        write(&mut writer, 0, 2).await;
        // The partition is quiet by then, so the next batch looks for the last.
        sleep(Duration::from_secs(3)).await;
        write(&mut writer, TIERED, 3).await;
        assert_eq!(job.outsider.consume(job.output(0), "%s").len(), 3);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_takes_over_while_the_tier_is_silent() {
    let (proxy, job) = job_with_old_output("idempotent").await;
    let (kafka, topic) = (job.process(), job.output(0));
    let landmark = settled(async || kafka.landmark_before(topic, TIERED, 1).await).await.unwrap();
    write(&mut open(&job).await, TIERED, 2).await;
    *proxy.tier.lock() = Tier::Silent;
    let mut reader = kafka.read_on(topic, TIERED, InputPosition { offset: 1, landmark });
    let batch = timeout(PATIENCE, reader.next()).await.unwrap().unwrap();
    assert_eq!(batch.message(0).value, b"2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_answer_with_no_records_is_not_taken_for_the_end_of_a_partition() {
    let (proxy, job) = Proxy::start("transactional").await;
    job.claim().await;
    // It dies before it has recorded that its transaction was committed, so its successor must search the output.
    write(&mut open(&job).await, TIERED, 1).await;
    *proxy.tier.lock() = Tier::Slow;
    let kafka = job.process();
    let recover = async {
        eventually("the search has been made again and again", async || (proxy.reads.load(SeqCst) > 16).then_some(()))
            .await;
        *proxy.tier.lock() = Tier::Unused;
    };
    let open = async { assert_eq!(settled(async || kafka.open(role(0, 2)).await).await.unwrap().1, position(1)) };
    tokio::join!(recover, open);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_that_is_missing_from_the_tier_is_noticed_once_the_sink_has_resumed() {
    for sink in ["idempotent", "transactional"] {
        let (proxy, job) = Proxy::start(sink).await;
        job.claim().await;
        let mut writer = open(&job).await;
        write(&mut writer, TIERED, 1).await;
        // The partition stays in the bookmark, so it is patrolled soon.
        match writer.recorded() {
            Some(mut recorded) => drop(recorded.wait_for(|count| *count == 1).await.unwrap()),
            None => writer.flush(1, true).await.unwrap(),
        }
        drop(writer);
        *proxy.tier.lock() = Tier::Overwritten;
        let mut writer = open(&job).await;
        write(&mut writer, 0, 2).await;
        timeout(PATIENCE, writer.await_failure()).await.unwrap();
        assert_fatal(writer.flush(2, false).await, "has lost messages that Kafka had confirmed");
    }
}
