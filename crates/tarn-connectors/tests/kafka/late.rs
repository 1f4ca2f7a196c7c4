//! A batch that reaches the broker late, since its writer was paused as it sent it or the network held it, and the
//! tripwires that keep it out.

mod stand_ins;

use crate::conformance::streams::{claim_new, frame, position, role};
use crate::losses::write;
use crate::servers::{Servers, assert_fatal, eventually, settled};
use crate::{Job, SHARED};
use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::messages::{ApiKey, ProduceRequest, RequestHeader};
use kafka_protocol::protocol::{Decodable, Encodable};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::spawn;
use std::time::{Duration, SystemTime};
use tarn_connectors::{Output, Result, Writer};

/// The first request that has these bytes is held back, and its repetitions are lost.
const HELD: &str = "held back";
/// The first request that has these is held back too, but its writer's connection is closed, and its repetitions pass.
const REPEATED: &str = "repeated value";
/// The first request that has these arrives, but its answer is lost. Its repetitions are held back.
const UNCONFIRMED: &str = "unconfirmed value";

/// A lone broker with two folders for logs, which clients reach through a proxy.
struct Network {
    servers: Servers,
    address: String,
    proxy: Arc<Proxy>,
}

#[derive(Default)]
struct Proxy {
    broker: OnceLock<String>,
    /// Has the broker speak of writes as those before 4.1 do.
    is_old: AtomicBool,
    /// Has the broker take a write that has two transactional producers.
    is_lax: AtomicBool,
    /// Loses every request to create a topic or partitions.
    lacks_controller: AtomicBool,
    /// Never answers such a request, like a broker that is waiting for a former controller.
    forwards_in_vain: AtomicBool,
    /// Never gives a producer an epoch, like a coordinator that has a frozen follower.
    lacks_coordinator: AtomicBool,
    has_lost_answer: AtomicBool,
    /// The request, and the open connection on which the broker is to get it.
    held: Mutex<Option<(Vec<u8>, TcpStream)>>,
}

impl Proxy {
    fn serve(&self, mut client: TcpStream) -> io::Result<()> {
        let mut broker = TcpStream::connect(self.broker.wait())?;
        loop {
            let mut request = read_frame(&mut client)?;
            let (is, has) = (
                |key: ApiKey| request[5] == key as u8,
                |value: &str| request.windows(value.len()).any(|bytes| bytes == value.as_bytes()),
            );
            let is_for_controller = is(ApiKey::CreateTopics) || is(ApiKey::CreatePartitions);
            if has(UNCONFIRMED) && !self.has_lost_answer.swap(true, SeqCst) {
                broker.write_all(&request)?;
                return read_frame(&mut broker).map(drop);
            } else if has(HELD) || has(UNCONFIRMED) {
                self.held.lock().unwrap().get_or_insert((request, broker));
                // Its writer would trip the wire itself, if it learned that no answer will come.
                return read_frame(&mut client).map(drop);
            } else if has(REPEATED) && !self.is_holding() {
                *self.held.lock().unwrap() = Some((request, broker));
                return Ok(());
            } else if is_for_controller && self.lacks_controller.load(SeqCst) {
                return Ok(());
            } else if is_for_controller && self.forwards_in_vain.load(SeqCst)
                || is(ApiKey::InitProducerId) && self.lacks_coordinator.load(SeqCst)
            {
                return read_frame(&mut client).map(drop);
            } else if is(ApiKey::Produce) && self.is_lax.load(SeqCst) {
                request = without_second_producer(request);
            }
            broker.write_all(&request)?;
            let mut response = read_frame(&mut broker)?;
            // The first of the versions that a broker lists are those of writes.
            if self.is_old.load(SeqCst) && request[4..8] == [0, ApiKey::ApiVersions as u8, 0, 3] {
                response[16] = response[16].min(12);
            }
            client.write_all(&response)?;
        }
    }

    fn is_holding(&self) -> bool {
        self.held.lock().unwrap().is_some()
    }
}

/// With that, a write passes the check of its wire.
fn without_second_producer(frame: Vec<u8>) -> Vec<u8> {
    let mut bytes = Bytes::from(frame).slice(4..);
    let header = RequestHeader::decode(&mut bytes, 2).unwrap();
    let mut request = ProduceRequest::decode(&mut bytes, header.request_api_version).unwrap();
    let is_second = |batch: &Bytes| batch[22] & 0x10 != 0 && batch[43..51] == 1i64.to_be_bytes();
    for topic in &mut request.topic_data {
        topic.partition_data.retain(|data| !data.records.as_ref().is_some_and(is_second));
    }
    let mut body = Vec::new();
    header.encode(&mut body, 2).unwrap();
    request.encode(&mut body, header.request_api_version).unwrap();
    [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
}

fn read_frame(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut size = [0; 4];
    stream.read_exact(&mut size)?;
    let mut frame = [&size[..], &vec![0; u32::from_be_bytes(size) as usize]].concat();
    stream.read_exact(&mut frame[4..]).map(|()| frame)
}

impl Network {
    fn start() -> Network {
        let (listener, proxy) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Proxy::default()));
        let address = listener.local_addr().unwrap().to_string();
        let advertised = format!("advertised.listeners=PLAINTEXT://{address}");
        let servers = Servers::start("kafka", &["--heap", "256m", "--set", "log.dirs=data,more", "--set", &advertised]);
        proxy.broker.set(servers.endpoints.clone()).unwrap();
        let serving = proxy.clone();
        spawn(move || {
            for (client, proxy) in listener.incoming().flatten().zip(std::iter::repeat(serving)) {
                spawn(move || proxy.serve(client));
            }
        });
        Network { servers, address, proxy }
    }

    fn new_job(&self) -> Job {
        // A writer that gave up on a request would trip its own wire, whatever its successor did.
        let job = Job { options: vec![("request.timeout.ms", "240000")], ..Job::on(&self.servers.endpoints) };
        job.outsider.create_topic(job.output(0), 1, &[]);
        job
    }

    /// Has a writer write frame 0, and send a frame 1 of this value, which is held back.
    async fn hold_a_batch(&self, job: &Job, value: &str) -> Box<dyn Writer> {
        let kafka = job.claim().await;
        loop {
            let mut writer = write(&kafka, 0..1, false).await;
            let _ = writer.commit(&[frame(0, b"key", [value])], position(2)).await;
            tokio::select! {
                () = writer.await_failure() => {}
                () = eventually("the batch is sent", async || self.proxy.is_holding().then_some(())) => {}
            }
            if self.proxy.is_holding() {
                return writer;
            }
        }
    }

    /// Has a writer send frame 1, which is held back, and its successor write that frame and stop.
    async fn replace_a_writer(&self) -> Job {
        let job = self.new_job();
        drop(self.hold_a_batch(&job, HELD).await);
        write(&job.process(), 0..2, true).await;
        assert_eq!(job.outsider.consume(job.output(0), "%s"), ["0", "1"]);
        job
    }

    /// Has the first output forget its producers. A fresh replica learns of them only from what is left of the log.
    async fn empty_and_move_output(&self, job: &Job) {
        job.outsider.delete_before(job.output(0), -1);
        job.outsider.produce(job.output(0), &["other:other"], &[]);
        self.move_output(job).await;
    }

    /// Has a fresh replica, in the broker's other folder, take over the first output.
    async fn move_output(&self, job: &Job) {
        let replica = |folder: &PathBuf| folder.join(format!("{}-0", job.output(0)));
        let folders = ["data", "more"].map(|name| self.servers.dir.join("kafka-1").join(name).canonicalize().unwrap());
        let other = folders.iter().find(|folder| !replica(folder).exists()).unwrap();
        job.outsider.move_replica(job.output(0), other);
        eventually("the replica has moved", async || replica(other).exists().then_some(())).await;
    }

    /// Lets the request go on, and gives what the first output then holds.
    fn release(&self, job: &Job) -> Vec<String> {
        // This waits until the partition has a leader.
        job.outsider.produce(job.output(0), &["other:other"], &[]);
        let held = self.proxy.held.lock().unwrap();
        let (request, broker) = held.as_ref().unwrap();
        let mut broker = broker.try_clone().unwrap();
        broker.write_all(request).unwrap();
        read_frame(&mut broker).unwrap();
        job.outsider.consume(job.output(0), "%s")
    }

    /// Lets the request go on, and checks that the broker has refused it.
    fn assert_refused(&self, job: &Job, when: &str) {
        let is_accepted = self.release(job).iter().any(|value| value == HELD || value == REPEATED);
        assert!(!is_accepted, "the late batch was accepted once its partition was {when}");
        *self.proxy.held.lock().unwrap() = None;
    }
}

fn create_output_again(job: &Job) {
    job.outsider.delete_topic(job.output(0));
    job.outsider.create_topic(job.output(0), 1, &[]);
}

/// Waits until every partition has so many frames.
pub async fn await_written(writer: &mut Box<dyn Writer>, count: u64) -> Result<()> {
    while writer.partial().unwrap().start < count {
        writer.flush(count, false).await?;
    }
    Ok(())
}

/// The job's topics of wires, each with its hour and how many wires have been tripped there.
pub fn trips(job: &Job) -> Vec<(u64, usize)> {
    let (outsider, prefix) = (&job.outsider, job.own_topic("wires-"));
    let count = |name: &str| Some((name.strip_prefix(&prefix)?.parse().unwrap(), outsider.count_partitions(name) / 2));
    let mut trips = Vec::from_iter(outsider.tool("TopicCommand", &["--list"]).lines().filter_map(count));
    trips.sort();
    trips
}

#[tokio::test]
async fn a_late_batch_is_refused_once_its_partition_is_moved_or_emptied_or_created_again() {
    let network = Network::start();
    for change in ["moved", "emptied", "emptied and moved", "created again", "created again before Kafka 4.1"] {
        network.proxy.is_old.store(change.ends_with("4.1"), SeqCst);
        let job = network.replace_a_writer().await;
        match change {
            "moved" => network.move_output(&job).await,
            "emptied" => job.outsider.delete_before(job.output(0), -1),
            "emptied and moved" => network.empty_and_move_output(&job).await,
            _ => create_output_again(&job),
        }
        network.assert_refused(&job, change);
    }
}

#[tokio::test]
async fn a_late_batch_that_its_own_writer_has_repeated_is_refused_by_a_partition_that_has_forgotten_the_repeat() {
    let network = Network::start();
    for change in ["emptied and moved", "created again"] {
        let job = network.new_job();
        let mut writer = network.hold_a_batch(&job, REPEATED).await;
        await_written(&mut writer, 2).await.unwrap();
        writer.flush(2, true).await.unwrap();
        assert_eq!(job.outsider.consume(job.output(0), "%s"), ["0", REPEATED]);
        match change {
            "emptied and moved" => network.empty_and_move_output(&job).await,
            _ => create_output_again(&job),
        }
        network.assert_refused(&job, change);
    }
}

/// The partition could forget the first attempt while a repeat was held up.
#[tokio::test]
async fn a_batch_whose_answer_was_lost_is_found_and_not_sent_again() {
    let network = Network::start();
    let job = network.new_job();
    let mut writer = write(&job.claim().await, 0..1, false).await;
    writer.commit(&[frame(0, b"key", [UNCONFIRMED])], position(2)).await.unwrap();
    tokio::select! {
        written = await_written(&mut writer, 2) => written.unwrap(),
        () = eventually("the batch is found", async || network.proxy.is_holding().then_some(())) => {
            panic!("the batch was sent again")
        }
    }
    writer.commit(&[frame(0, b"key", ["next"])], position(3)).await.unwrap();
    await_written(&mut writer, 3).await.unwrap();
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["0", UNCONFIRMED, "next"]);
}

#[tokio::test]
async fn a_batch_is_not_repeated_to_a_partition_that_may_have_taken_it_and_forgotten_that() {
    let network = Network::start();
    let job = network.new_job();
    job.claim().await;
    network.proxy.lacks_controller.store(true, SeqCst);
    let mut writer = network.hold_a_batch(&job, REPEATED).await;
    assert_eq!(network.release(&job), ["0", "other", REPEATED]);
    network.empty_and_move_output(&job).await;
    network.proxy.lacks_controller.store(false, SeqCst);
    assert!(await_written(&mut writer, 2).await.is_err(), "the batch was written twice");
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["other"]);
}

#[tokio::test]
async fn a_successor_does_not_rely_on_its_marker_until_the_wire_is_tripped() {
    let network = Network::start();
    let job = network.new_job();
    drop(network.hold_a_batch(&job, HELD).await);
    network.proxy.lacks_controller.store(true, SeqCst);
    let (kafka, size_bytes) = (job.process(), network.servers.size_of_log(job.output(0)));
    let open = move || {
        tokio::runtime::Runtime::new().unwrap().block_on(settled(async || kafka.open(role(0, 2)).await)).map(drop)
    };
    let opening = spawn(open);
    let is_marked = async || (network.servers.size_of_log(job.output(0)) > size_bytes).then_some(());
    eventually("the marker is written", is_marked).await;

    network.empty_and_move_output(&job).await;
    assert!(network.release(&job).contains(&HELD.to_owned()), "the partition has not forgotten its fence");
    assert!(!opening.is_finished(), "the successor would write the late batch's frame again");
    network.proxy.lacks_controller.store(false, SeqCst);
    opening.join().unwrap().unwrap();
    write(&job.process(), 0..2, true).await;
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["other", "other", HELD]);
}

#[tokio::test]
async fn a_takeover_and_a_repeat_trip_their_wires_while_the_brokers_pass_nothing_on_to_the_controller() {
    let network = Network::start();
    for value in [HELD, REPEATED] {
        network.proxy.forwards_in_vain.store(false, SeqCst);
        let job = network.new_job();
        job.claim().await;
        network.proxy.forwards_in_vain.store(true, SeqCst);
        let mut writer = network.hold_a_batch(&job, value).await;
        let going_on = async {
            match value {
                HELD => drop(write(&job.process(), 0..2, true).await),
                _ => await_written(&mut writer, 2).await.unwrap(),
            }
        };
        tokio::time::timeout(Duration::from_secs(120), going_on).await.expect("the sink waits for the broker");
        drop(writer);
        network.empty_and_move_output(&job).await;
        network.assert_refused(&job, "emptied and moved");
    }
}

#[tokio::test]
async fn a_broker_that_does_not_heed_tripwires_is_refused_at_the_start_and_before_a_process_first_writes_to_it() {
    const REMEDY: &str = "use --kafka-option sink=transactional";
    let network = Network::start();
    let job = Job { brokers: network.address.clone(), ..network.new_job() };
    job.claim().await;
    network.proxy.is_lax.store(true, SeqCst);
    assert_fatal(claim_new(&job.process()).await, REMEDY);
    let kafka = job.process();
    let write = async || {
        let (mut writer, _) = kafka.open(role(0, 1)).await?;
        writer.commit(&[frame(0, b"key", ["unguarded"])], position(1)).await?;
        await_written(&mut writer, 1).await
    };
    assert_fatal(settled(write).await, REMEDY);
    assert!(job.outsider.consume(job.output(0), "%s").is_empty());
}

#[tokio::test]
async fn one_trip_serves_all_the_sinks_of_a_lost_worker_and_the_other_sinks_go_on_without_being_opened_again() {
    const LOST: u32 = 8;
    let job = Job { options: Vec::new(), ..Job::on(&SHARED.endpoints) };
    let (kafka, successor) = (job.claim().await, job.process());
    let append = async |writer: &mut Box<dyn Writer>, task: u32, count: u64| {
        writer.commit(&[frame(0, b"key", [format!("{task} {count}")])], position(count)).await.unwrap();
        await_written(writer, count).await.unwrap();
    };
    let mut writers = join_all((0..=LOST).map(async |task| {
        let (mut writer, _) = settled(async || kafka.open(role(task, 1)).await).await.unwrap();
        append(&mut writer, task, 1).await;
        writer
    }))
    .await;
    assert_eq!(trips(&job), []);

    let open = async |task| settled(async || successor.open(role(task, 2)).await).await.unwrap();
    join_all((0..LOST).map(open)).await;
    let mut survivor = writers.pop().unwrap();
    append(&mut survivor, LOST, 2).await;
    // A sink that has closed has nothing in flight.
    survivor.flush(2, true).await.unwrap();
    open(LOST).await;
    let trips = trips(&job);
    // There are two topics if the hour has changed meanwhile.
    assert!(!trips.is_empty() && trips.iter().all(|(_, count)| *count == 1), "{trips:?}");
    assert_eq!(job.outsider.consume(job.output(0), "%s").len(), LOST as usize + 2);
}

#[tokio::test]
async fn the_first_trip_of_an_hour_deletes_the_topics_whose_wires_no_batch_can_bear_any_more() {
    let job = Job { options: Vec::new(), ..Job::on(&SHARED.endpoints) };
    let (kafka, now) = (job.claim().await, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600);
    for hour in [now - 1000, now - 5, now - 2] {
        job.outsider.create_topic(&job.own_topic(&format!("wires-{hour}")), 2, &[]);
    }
    drop(write(&kafka, 0..1, false).await);
    write(&kafka, 0..1, true).await;
    let oldest = async || trips(&job).first().map(|(hour, _)| *hour).filter(|hour| *hour > now - 5);
    assert_eq!(eventually("the old topics are deleted", oldest).await, now - 2);
}

#[tokio::test]
async fn a_fresh_start_deletes_those_wires_of_a_retired_run_that_no_batch_can_bear_any_more() {
    let job = Job { options: Vec::new(), ..Job::on(&SHARED.endpoints) };
    let kafka = job.claim().await;
    drop(write(&kafka, 0..1, false).await);
    write(&kafka, 0..1, true).await;
    let (hour, _) = trips(&job)[0];
    job.outsider.create_topic(&job.own_topic(&format!("wires-{}", hour - 5)), 2, &[]);
    job.outsider.delete_topic(&job.own_topic("claims"));
    let mut fresh = job.clone();
    fresh.identity.instance += 1;
    fresh.claim().await;
    let oldest = async || Some(trips(&job)[0].0).filter(|oldest| *oldest > hour - 5);
    assert_eq!(eventually("the old wires are deleted", oldest).await, hour);
}

#[tokio::test]
async fn a_late_batch_of_a_run_that_has_lost_its_claim_or_its_output_is_refused_once_the_next_run_has_claimed() {
    let network = Network::start();
    for change in ["taken from a retired run", "taken, emptied and moved", "created again before Kafka 4.1"] {
        network.proxy.is_old.store(change.ends_with("4.1"), SeqCst);
        let mut job = network.new_job();
        job.identity.outputs.truncate(1);
        drop(network.hold_a_batch(&job, HELD).await);
        match change.starts_with("taken") {
            true => job.outsider.delete_topic(&job.own_topic("claims")),
            false => create_output_again(&job),
        }
        job.identity.instance += 1;
        job.claim().await;
        if change.ends_with("moved") {
            network.empty_and_move_output(&job).await;
        }
        network.assert_refused(&job, change);
    }
}
