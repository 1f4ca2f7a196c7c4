//! The default sink on a broker that is slow, but answers.

use crate::conformance::streams::{frame, ledger_key, position, role};
use crate::late::await_written;
use crate::servers::settled;
use crate::{Job, SHARED};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{ProduceResponse, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion};
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;
use tarn_connectors::{Ledger, Output, Result, Writer, partition_of};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// For how long a partition's next batch need not look for its last.
const TRUSTED_FOR: Duration = Duration::from_secs(3);
/// Only a sink that is stuck takes this long.
const PATIENCE: Duration = Duration::from_secs(240);
const PRODUCE: u8 = 0;
const FETCH: u8 = 1;
/// A request with this in it is never answered.
const UNANSWERED: &str = "unanswered value";
/// A request with this in it is answered as one whose replicas were too slow. Once each partition has had one, it is
/// never answered.
const TIMED_OUT: &str = "timed-out value";
const UNACKNOWLEDGED_PARTITIONS: u32 = 64;

#[derive(Clone, Copy)]
enum Pace {
    Prompt,
    /// Fetches are served one after another, and each takes this long.
    Queued(Duration),
    /// Every fetch and every write is answered this much later.
    Late(Duration),
    /// Each kilobyte of a write takes this long.
    Narrow(Duration),
}

/// Stands in for the shared broker, and holds back its answers.
struct Proxy {
    broker: SocketAddr,
    address: SocketAddr,
    pace: Mutex<Pace>,
    busy_until: Mutex<Instant>,
    /// How many connections are waiting for an answer that will not come.
    held: watch::Sender<usize>,
    /// How many connections are open.
    open: watch::Sender<usize>,
    /// When each fetch came, and what it asked for.
    fetches: watch::Sender<Vec<(Instant, Vec<u8>)>>,
    /// Whether the broker itself has been slow to answer. Kafka may then drop it for a while, and what was under way goes
    /// again, so the fetches show nothing.
    has_stalled: AtomicBool,
    /// How many batches have had the value that times out.
    timed_out: AtomicU32,
}

impl Proxy {
    /// Gives a job that goes through it, and whose outputs have so many partitions.
    async fn start(partitions: u32) -> (Arc<Proxy>, Job) {
        let job = Job::on(&SHARED.endpoints);
        (0..2).for_each(|stream| job.outsider.create_topic(job.output(stream), partitions as i32, &[]));
        let broker: SocketAddr = SHARED.endpoints.parse().unwrap();
        let listener = TcpListener::bind((broker.ip(), 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let (pace, busy_until) = (Pace::Prompt.into(), Instant::now().into());
        let (held, open, fetches, has_stalled, timed_out) = Default::default();
        let proxy = Arc::new(Proxy { broker, address, pace, busy_until, held, open, fetches, has_stalled, timed_out });
        let serving = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let serving = serving.clone();
                tokio::spawn(async move {
                    serving.open.send_modify(|count| *count += 1);
                    let _ = serving.clone().serve(client).await;
                    serving.open.send_modify(|count| *count -= 1);
                });
            }
        });
        (proxy, Job { brokers: address.to_string(), options: Vec::new(), ..job })
    }

    async fn serve(self: Arc<Proxy>, mut client: TcpStream) -> std::io::Result<()> {
        let mut broker = TcpStream::connect(self.broker).await?;
        loop {
            let request = read_frame(&mut client).await?;
            let count = |value: &str| request.windows(value.len()).filter(|bytes| *bytes == value.as_bytes()).count();
            let timed_out = self.timed_out.fetch_add(count(TIMED_OUT) as u32, Ordering::Relaxed);
            if count(UNANSWERED) > 0 || count(TIMED_OUT) > 0 && timed_out >= UNACKNOWLEDGED_PARTITIONS {
                self.held.send_modify(|count| *count += 1);
                let closed = tokio::io::copy(&mut client, &mut tokio::io::sink()).await;
                self.held.send_modify(|count| *count -= 1);
                return closed.map(drop);
            }
            if request[5] == FETCH {
                // What follows the request's size, kind, version and number.
                self.fetches.send_modify(|fetches| fetches.push((Instant::now(), request[12..].to_vec())));
            }
            let asked_at = Instant::now();
            broker.write_all(&request).await?;
            let mut response = read_frame(&mut broker).await?;
            self.has_stalled.fetch_or(asked_at.elapsed() >= TRUSTED_FOR, Ordering::Relaxed);
            redirect(&mut response, self.broker, self.address);
            if count(TIMED_OUT) > 0 {
                response = rewrite(response, request[7].into(), |answer: &mut ProduceResponse| {
                    let results = answer.responses.iter_mut().flat_map(|topic| &mut topic.partition_responses);
                    results.for_each(|result| result.error_code = ResponseError::RequestTimedOut.code());
                });
            }
            if let Some(due) = self.answer_at(request[5], request.len()) {
                sleep_until(due).await;
            }
            client.write_all(&response).await?;
        }
    }

    fn answer_at(&self, api_key: u8, size_bytes: usize) -> Option<Instant> {
        match (*self.pace.lock(), api_key) {
            (Pace::Queued(each), FETCH) => {
                let mut busy_until = self.busy_until.lock();
                *busy_until = Instant::now().max(*busy_until) + each;
                Some(*busy_until)
            }
            (Pace::Narrow(each), PRODUCE) => Some(Instant::now() + each * size_bytes as u32 / 1000),
            (Pace::Late(delay), FETCH | PRODUCE) => Some(Instant::now() + delay),
            _ => None,
        }
    }

    /// Returns once every partition is quiet, so that its next batch looks for its last.
    async fn slow_down(&self, pace: Pace) {
        *self.pace.lock() = pace;
        sleep(TRUSTED_FOR).await;
        self.fetches.send_modify(Vec::clear);
    }

    fn has_stalled(&self) -> bool {
        self.has_stalled.load(Ordering::Relaxed)
    }

    async fn await_fetches(&self, count: usize) -> Vec<(Instant, Vec<u8>)> {
        let mut fetches = self.fetches.subscribe();
        timeout(PATIENCE, fetches.wait_for(|fetches| fetches.len() >= count)).await.unwrap().unwrap().clone()
    }
}

/// Has a response name the proxy wherever it names the broker.
pub fn redirect(response: &mut [u8], broker: SocketAddr, proxy: SocketAddr) {
    let encode = |at: SocketAddr| [at.ip().to_string().as_bytes(), &u32::from(at.port()).to_be_bytes()].concat();
    let (theirs, ours) = (encode(broker), encode(proxy));
    while let Some(at) = response.windows(theirs.len()).position(|bytes| bytes == theirs) {
        response[at..][..ours.len()].copy_from_slice(&ours);
    }
}

/// Gives a response with a change made to it.
pub fn rewrite<R: Decodable + Encodable + HeaderVersion>(
    frame: Vec<u8>,
    version: i16,
    edit: impl FnOnce(&mut R),
) -> Vec<u8> {
    let (mut bytes, mut body) = (Bytes::from(frame).slice(4..), Vec::new());
    let header_version = R::header_version(version);
    ResponseHeader::decode(&mut bytes, header_version).unwrap().encode(&mut body, header_version).unwrap();
    let mut response = R::decode(&mut bytes, version).unwrap();
    edit(&mut response);
    response.encode(&mut body, version).unwrap();
    [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
}

pub async fn read_frame(stream: &mut TcpStream) -> std::io::Result<Vec<u8>> {
    let size_bytes = stream.read_u32().await?;
    let mut frame = size_bytes.to_be_bytes().to_vec();
    frame.resize(4 + size_bytes as usize, 0);
    stream.read_exact(&mut frame[4..]).await?;
    Ok(frame)
}

/// Commits frame number `count`, and waits until every partition has it.
pub async fn commit(writer: &mut Box<dyn Writer>, frame: Bytes, count: u64) -> Result<()> {
    writer.commit(&[frame], position(count)).await?;
    while writer.partial().unwrap().start < count {
        sleep(Duration::from_millis(20)).await;
        writer.flush(count, false).await?;
    }
    Ok(())
}

/// A frame that has this value once for each partition of the first output.
fn to_each_of(partitions: u32, value: &str) -> Bytes {
    (0..partitions).flat_map(|index| frame(0, &key_in(index, partitions), [value])).collect()
}

pub fn key_in(index: u32, partitions: u32) -> [u8; 4] {
    (0u32..).map(u32::to_be_bytes).find(|key| partition_of(key, partitions) == index).unwrap()
}

/// Has each sink write to every partition, and again once all are quiet and fetches have to queue.
async fn assert_quiet_partitions_are_written(sinks: u32, partitions: u32, each_fetch: Duration) {
    let (proxy, job) = Proxy::start(partitions).await;
    let kafka = job.claim().await;
    let values = |task, count| (0..partitions).map(move |index| (index, format!("{task} {count} {index}")));
    let spread = |task, count| {
        let frames = values(task, count).map(|(index, value)| frame(0, &key_in(index, partitions), [value]));
        Vec::from_iter(frames).concat().into()
    };
    let begin = async |task| {
        let (mut writer, _) = settled(async || kafka.open(role(task, 1)).await).await.unwrap();
        commit(&mut writer, spread(task, 1), 1).await.unwrap();
        writer
    };
    let mut writers = join_all((0..sinks).map(begin)).await;

    proxy.slow_down(Pace::Queued(each_fetch)).await;
    let commits = writers.iter_mut().zip(0..).map(|(writer, task)| commit(writer, spread(task, 2), 2));
    timeout(PATIENCE, try_join_all(commits)).await.unwrap().unwrap();

    let all = (0..sinks).flat_map(|task| values(task, 1).chain(values(task, 2))).map(|(_, value)| value);
    let (mut expected, mut found) = (Vec::from_iter(all), job.outsider.consume(job.output(0), "%s"));
    expected.sort();
    found.sort();
    assert_eq!(found, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sinks_with_many_quiet_partitions_do_not_ask_a_busy_broker_more_than_it_can_answer_in_time() {
    // A fetch for each sink and partition takes ten seconds in all.
    assert_quiet_partitions_are_written(16, 32, Duration::from_millis(20)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_whose_own_fetches_would_queue_for_seconds_still_writes_every_partition() {
    // A fetch for each partition takes ten seconds in all.
    assert_quiet_partitions_are_written(1, 64, Duration::from_millis(150)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_batches_of_quiet_partitions_are_looked_for_together() {
    const PARTITIONS: u32 = 64;
    let (proxy, job) = Proxy::start(PARTITIONS).await;
    let kafka = job.claim().await;
    let (mut writer, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
    commit(&mut writer, to_each_of(PARTITIONS, "before"), 1).await.unwrap();

    proxy.slow_down(Pace::Prompt).await;
    commit(&mut writer, to_each_of(PARTITIONS, "after"), 2).await.unwrap();
    let count = proxy.fetches.borrow().len();
    assert!((1..=16).contains(&count) || proxy.has_stalled(), "it took {count} fetches for {PARTITIONS} partitions");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_takeover_does_not_take_a_fetch_for_each_partition() {
    const PARTITIONS: u32 = 32;
    let (proxy, job) = Proxy::start(PARTITIONS).await;
    let kafka = job.claim().await;
    let (mut writer, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
    commit(&mut writer, to_each_of(PARTITIONS, "value"), 1).await.unwrap();
    drop(writer);

    proxy.fetches.send_modify(Vec::clear);
    settled(async || kafka.open(role(0, 2)).await).await.unwrap();
    let count = proxy.fetches.borrow().len();
    assert!(count < PARTITIONS as usize, "it took {count} fetches to take over {PARTITIONS} partitions");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_has_waited_long_for_the_one_before_is_not_looked_for_by_the_next() {
    let (proxy, job) = Proxy::start(1).await;
    let kafka = job.claim().await;
    let (mut writer, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
    commit(&mut writer, frame(0, b"key", ["before"]), 1).await.unwrap();

    proxy.slow_down(Pace::Late(TRUSTED_FOR + Duration::from_millis(100))).await;
    writer.commit(&[frame(0, b"key", ["waited"])], position(2)).await.unwrap();
    let (_, for_before) = proxy.await_fetches(1).await.pop().unwrap();
    sleep(TRUSTED_FOR - Duration::from_millis(500)).await;
    let hastened_at = Instant::now();
    *proxy.pace.lock() = Pace::Prompt;
    timeout(PATIENCE, commit(&mut writer, frame(0, b"key", ["next"]), 3)).await.unwrap().unwrap();

    // The batch that waited has left since then. Only on a slow machine may the next have had to look for it.
    let fetches = proxy.await_fetches(1).await;
    let is_needless = |(at, asked): &(Instant, Vec<u8>)| *asked != for_before && *at < hastened_at + TRUSTED_FOR;
    assert!(!fetches.iter().any(is_needless) || proxy.has_stalled(), "a batch that had just been accepted was fetched");
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["before", "waited", "next"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_whose_answers_all_take_seconds_writes_all_the_same_without_being_opened_again() {
    let (proxy, job) = Proxy::start(1).await;
    let kafka = job.claim().await;
    let (mut writer, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
    commit(&mut writer, frame(0, b"key", ["before"]), 1).await.unwrap();
    let written = || [0, 1].map(|stream| job.outsider.consume(job.output(stream), "%s").join(" "));

    // One batch waits for a fetch of the one before it. The other is its partition's first, and waits for a bookmark.
    proxy.slow_down(Pace::Late(TRUSTED_FOR + Duration::from_millis(100))).await;
    let both = [frame(0, b"key", ["after"]), frame(1, b"key", ["first"])].concat();
    timeout(PATIENCE, commit(&mut writer, both.into(), 2)).await.unwrap().unwrap();
    assert_eq!(written(), ["before after", "first"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backlog_that_would_fit_one_batch_is_written_in_slices_and_a_successor_finds_where_they_end() {
    const FRAMES: u64 = 900;
    let (_, job) = Proxy::start(1).await;
    let kafka = job.claim().await;
    let values = Vec::from_iter((0..FRAMES).map(|number| format!("{number:01000}")));
    let frames = Vec::from_iter(values.iter().map(|value| frame(0, b"key", [value])));
    for (incarnation, count) in [(1, FRAMES / 2), (2, FRAMES)] {
        let (mut writer, _) = settled(async || kafka.open(role(0, incarnation)).await).await.unwrap();
        let from = writer.partial().unwrap().start as usize;
        writer.commit(&frames[from..count as usize], position(count)).await.unwrap();
        await_written(&mut writer, count).await.unwrap();
    }
    assert!(job.outsider.consume(job.output(0), "%s") == values);
    let batches = job.outsider.consume(job.output(0), "[%h]").iter().filter(|headers| *headers != "[]").count();
    assert!(batches >= 4, "the two backlogs took {batches} batches");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_connections_that_a_burst_has_opened_are_closed_again() {
    const WARM: usize = 3;
    let (proxy, job) = Proxy::start(1).await;
    let (kafka, entry) = (job.claim().await, [(ledger_key(0), "step".into())]);
    try_join_all((0..8).map(|_| kafka.append(&entry))).await.unwrap();
    assert!(*proxy.open.borrow() > WARM);
    kafka.warm_up().await.unwrap();
    timeout(PATIENCE, proxy.open.subscribe().wait_for(|count| *count == WARM)).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_that_keeps_none_warm_closes_all_its_idle_connections() {
    let (proxy, job) = Proxy::start(1).await;
    let _coordinator = job.claim().await;
    assert!(*proxy.open.borrow() > 0);
    timeout(PATIENCE, proxy.open.subscribe().wait_for(|count| *count == 0)).await.unwrap().unwrap();
}

/// Commits a value that is never acknowledged to many partitions, until the sink has found it there or gives up.
async fn commit_with_few_connections(value: &str) -> Result<()> {
    const PARTITIONS: u32 = UNACKNOWLEDGED_PARTITIONS;
    const CONNECTIONS_MAX: usize = 16;
    let (proxy, job) = Proxy::start(PARTITIONS).await;
    let kafka = job.claim().await;
    let (mut writer, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();

    let mut held = proxy.held.subscribe();
    tokio::select! {
        count = async { *held.wait_for(|count| *count > CONNECTIONS_MAX).await.unwrap() } => {
            panic!("{count} connections were waiting at one broker")
        }
        ended = timeout(PATIENCE, commit(&mut writer, to_each_of(PARTITIONS, value), 1)) => ended.unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_that_a_broker_is_slow_to_answer_do_not_each_take_a_connection() {
    assert!(commit_with_few_connections(UNANSWERED).await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_whose_shared_request_timed_out_do_not_each_take_a_connection() {
    assert_eq!(commit_with_few_connections(TIMED_OUT).await, Ok(()));
}

#[tokio::test]
async fn the_output_of_one_step_is_committed_though_it_outlasts_a_transaction() {
    let (proxy, job) = Proxy::start(2).await;
    let job = Job { options: vec![("sink", "transactional"), ("transaction.timeout.ms", "5000")], ..job };
    let kafka = job.claim().await;
    let message = |n: u32| frame(0, &key_in(u32::from(n == 50), 2), [vec![b'x'; 50_000 + n as usize]]);
    // The broker looks for expired transactions every ten seconds, and this takes twenty.
    let frames = [(0..100).flat_map(message).collect()];
    *proxy.pace.lock() = Pace::Narrow(Duration::from_millis(4));
    for tries in 0.. {
        let (mut writer, at) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
        if at.count == 1 || writer.commit(&frames, position(1)).await.is_ok() {
            break;
        }
        assert!(tries < 3, "it is never committed");
    }
    let mut sizes = job.outsider.consume(job.output(0), "%S");
    sizes.sort();
    assert_eq!(sizes, Vec::from_iter((50_000..50_100).map(|size| size.to_string())));
}
