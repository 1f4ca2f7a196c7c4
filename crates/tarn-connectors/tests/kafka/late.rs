//! A replaced writer's batch that reaches the broker late, since the writer was paused as it sent it or the network held it.

use crate::Job;
use crate::conformance::streams::{frame, position};
use crate::losses::write;
use crate::servers::{Servers, eventually};
use kafka_protocol::messages::ApiKey;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::spawn;

/// The first request that has these bytes is held back, and its repetitions are lost.
const HELD: &str = "held back";

/// A lone broker with two folders for logs, which clients reach through a proxy.
struct Network {
    servers: Servers,
    proxy: Arc<Proxy>,
}

#[derive(Default)]
struct Proxy {
    broker: OnceLock<String>,
    /// Has the broker speak of writes as those before 4.1 do.
    is_old: bool,
    /// The request, and the open connection on which the broker is to get it.
    held: Mutex<Option<(Vec<u8>, TcpStream)>>,
}

impl Proxy {
    fn serve(&self, mut client: TcpStream) -> io::Result<()> {
        let mut broker = TcpStream::connect(self.broker.wait())?;
        loop {
            let request = read_frame(&mut client)?;
            if request.windows(HELD.len()).any(|bytes| bytes == HELD.as_bytes()) {
                self.held.lock().unwrap().get_or_insert((request, broker));
                return Ok(());
            }
            broker.write_all(&request)?;
            let mut response = read_frame(&mut broker)?;
            // The first of the versions that a broker lists are those of writes.
            if self.is_old && request[4..8] == [0, ApiKey::ApiVersions as u8, 0, 3] {
                response[16] = response[16].min(12);
            }
            client.write_all(&response)?;
        }
    }
}

fn read_frame(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut size = [0; 4];
    stream.read_exact(&mut size)?;
    let mut frame = [&size[..], &vec![0; u32::from_be_bytes(size) as usize]].concat();
    stream.read_exact(&mut frame[4..]).map(|()| frame)
}

impl Network {
    fn start(proxy: Proxy) -> Network {
        let (listener, proxy) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(proxy));
        let advertised = format!("advertised.listeners=PLAINTEXT://{}", listener.local_addr().unwrap());
        let servers = Servers::start("kafka", &["--heap", "256m", "--set", "log.dirs=data,more", "--set", &advertised]);
        proxy.broker.set(servers.endpoints.clone()).unwrap();
        let serving = proxy.clone();
        spawn(move || {
            for (client, proxy) in listener.incoming().flatten().zip(std::iter::repeat(serving)) {
                spawn(move || proxy.serve(client));
            }
        });
        Network { servers, proxy }
    }

    /// Has a writer send frame 1, which is held back, and its successor write that frame and stop.
    async fn replace_a_writer(&self) -> Job {
        let job = Job { options: Vec::new(), ..Job::on(&self.servers.endpoints) };
        job.outsider.create_topic(job.output(0), 1, &[]);
        let (kafka, is_held) = (job.claim().await, || self.proxy.held.lock().unwrap().is_some());
        while !is_held() {
            let mut zombie = write(&kafka, 0..1, false).await;
            let _ = zombie.commit(&[frame(0, b"key", [HELD])], position(2)).await;
            tokio::select! {
                () = zombie.await_failure() => {}
                () = eventually("the batch is sent", async || is_held().then_some(())) => {}
            }
        }
        write(&job.process(), 0..2, true).await;
        assert_eq!(job.outsider.consume(job.output(0), "%s"), ["0", "1"]);
        job
    }

    /// Has a fresh replica, in the broker's other folder, take over the first output.
    async fn move_output(&self, job: &Job) {
        let replica = |folder: &PathBuf| folder.join(format!("{}-0", job.output(0)));
        let folders = ["data", "more"].map(|name| self.servers.dir.join("kafka-1").join(name).canonicalize().unwrap());
        let other = folders.iter().find(|folder| !replica(folder).exists()).unwrap();
        job.outsider.move_replica(job.output(0), other);
        eventually("the replica has moved", async || replica(other).exists().then_some(())).await;
    }

    /// Lets the request go on, and checks that the broker has refused it.
    fn assert_refused(&self, job: &Job, when: &str) {
        // This waits until the partition has a leader.
        job.outsider.produce(job.output(0), &["other:other"], &[]);
        let (request, mut broker) = self.proxy.held.lock().unwrap().take().unwrap();
        broker.write_all(&request).unwrap();
        read_frame(&mut broker).unwrap();
        let read = job.outsider.consume(job.output(0), "%s");
        assert!(!read.iter().any(|value| value == HELD), "the late batch was accepted once its partition was {when}");
    }
}

fn create_output_again(job: &Job) {
    job.outsider.delete_topic(job.output(0));
    job.outsider.create_topic(job.output(0), 1, &[]);
}

/// Kafka before 4.1 takes a topic only by its name, and fails this.
#[tokio::test]
async fn a_late_batch_is_refused_once_its_partition_is_moved_or_emptied_or_created_again() {
    let network = Network::start(Proxy::default());
    for change in ["moved", "emptied", "created again"] {
        let job = network.replace_a_writer().await;
        match change {
            "moved" => network.move_output(&job).await,
            "emptied" => job.outsider.delete_before(job.output(0), -1),
            _ => create_output_again(&job),
        }
        network.assert_refused(&job, change);
    }
}

/// Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.
mod known_issues {
    use super::*;

    /// kafka-4: a fresh replica learns of producers only from what is left of the log, and takes any that it does not know.
    #[tokio::test]
    #[should_panic(expected = "the late batch was accepted")]
    async fn a_late_batch_is_refused_by_a_fresh_replica_of_an_emptied_partition() {
        let network = Network::start(Proxy::default());
        let job = network.replace_a_writer().await;
        job.outsider.delete_before(job.output(0), -1);
        job.outsider.produce(job.output(0), &["other:other"], &[]);
        network.move_output(&job).await;
        network.assert_refused(&job, "emptied and moved");
    }

    /// kafka-32: such a broker cannot be told which of two topics of one name is meant.
    #[tokio::test]
    #[should_panic(expected = "the late batch was accepted")]
    async fn a_late_batch_is_refused_by_a_topic_that_was_created_again_before_kafka_4_1() {
        let network = Network::start(Proxy { is_old: true, ..Proxy::default() });
        let job = network.replace_a_writer().await;
        create_output_again(&job);
        network.assert_refused(&job, "created again");
    }
}
