//! Requests whose answers are overdue. No request times out here, so only its own judgement of each gets the client on.

use crate::conformance::streams::{frame, ledger_key, role};
use crate::late::trips;
use crate::servers::{eventually, settled};
use crate::slow::{commit, read_frame, redirect};
use crate::{Job, SHARED, read};
use kafka_protocol::messages::ApiKey;
use parking_lot::Mutex;
use socket2::{SockFilter, SockRef};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{Input, Ledger, Output};
use tarn_protocol::message::{Broker, Reach, StoreReach};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

/// Only a client that is stuck takes this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// A request or an answer that has this meets the mishap.
const MARK: &str = "marked";

/// What becomes of a connection in place of one answer.
#[derive(Clone, Copy)]
enum Mishap {
    /// The broker has closed it, and says so only when it is sent something more.
    Forgotten,
    /// Every packet is dropped from then on.
    Cut,
    /// It stays open, and nothing is answered.
    Swallowed,
    /// The broker answers nobody until it is thawed.
    Frozen,
}

struct Proxy {
    broker: SocketAddr,
    address: SocketAddr,
    mishap: Mutex<Option<Mishap>>,
    is_frozen: watch::Sender<bool>,
    /// The marked write of a frozen broker is answered only once this is set.
    may_confirm: watch::Sender<bool>,
    /// Whether every write is answered only once it has been prodded.
    awaits_prods: AtomicBool,
    /// How many fetches have been answered.
    fetches: watch::Sender<u32>,
}

impl Proxy {
    async fn start(mishap: Mishap) -> (Arc<Proxy>, Job) {
        let job = Job::on(&SHARED.endpoints);
        (0..2).for_each(|stream| job.outsider.create_topic(job.output(stream), 1, &[]));
        let broker: SocketAddr = SHARED.endpoints.parse().unwrap();
        let listener = TcpListener::bind((broker.ip(), 0)).await.unwrap();
        let (address, (is_frozen, may_confirm, awaits_prods, fetches)) =
            (listener.local_addr().unwrap(), Default::default());
        let proxy = Arc::new(Proxy {
            broker,
            address,
            mishap: Some(mishap).into(),
            is_frozen,
            may_confirm,
            awaits_prods,
            fetches,
        });
        let serving = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(client));
            }
        });
        (proxy, Job { brokers: address.to_string(), options: vec![("request.timeout.ms", "240000")], ..job })
    }

    async fn serve(self: Arc<Proxy>, mut client: TcpStream) -> std::io::Result<()> {
        let mut broker = TcpStream::connect(self.broker).await?;
        loop {
            let request = read_frame(&mut client).await?;
            broker.write_all(&request).await?;
            let mut response = read_frame(&mut broker).await?;
            let has_mark = |frame: &[u8]| frame.windows(MARK.len()).any(|bytes| bytes == MARK.as_bytes());
            let mishap = self.mishap.lock().take_if(|_| has_mark(&request) || has_mark(&response));
            match mishap {
                None => {}
                Some(Mishap::Forgotten) => return client.read_u8().await.map(drop),
                Some(Mishap::Cut) => {
                    const RETURN: u16 = 6;
                    SockRef::from(&client).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)])?;
                    return std::future::pending().await;
                }
                Some(Mishap::Swallowed) => return std::future::pending().await,
                Some(Mishap::Frozen) => {
                    self.is_frozen.send_replace(true);
                    self.may_confirm.subscribe().wait_for(|may| *may).await.unwrap();
                }
            }
            self.is_frozen.subscribe().wait_for(|is_frozen| !is_frozen).await.unwrap();
            if request[5] == ApiKey::Produce as u8 && self.awaits_prods.load(Relaxed) {
                client.peek(&mut [0]).await?;
            }
            redirect(&mut response, self.broker, self.address);
            client.write_all(&response).await?;
            self.fetches.send_modify(|count| *count += u32::from(request[5] == ApiKey::Fetch as u8));
        }
    }

    fn has_struck(&self) -> bool {
        self.mishap.lock().is_none()
    }
}

/// Has it greet its broker as a worker does, and gives what it says of that.
fn watch_broker(kafka: &Kafka) -> watch::Receiver<Option<Reach>> {
    let (kafka, (teller, reach)) = (kafka.clone(), watch::channel(None));
    let tell = move |all: StoreReach| {
        teller.send_replace(all.0.iter().find(|(broker, _)| *broker != Broker::Any).map(|(_, reach)| *reach));
    };
    tokio::spawn(async move { kafka.watch_brokers(Duration::from_millis(250), StoreReach::default(), tell).await });
    reach
}

/// Keeps fetches of another partition going. Each is held for half a second.
fn read_beside(job: &Job, kafka: &Kafka) {
    let mut reader = Input::read(kafka, job.output(1), 0, 0);
    tokio::spawn(async move {
        loop {
            let _ = reader.poll().await;
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fetch_whose_connection_is_forgotten_or_cut_or_swallows_it_is_made_again() {
    for mishap in [Mishap::Forgotten, Mishap::Cut, Mishap::Swallowed] {
        let (proxy, job) = Proxy::start(mishap).await;
        let kafka = job.claim().await;
        job.outsider.produce(job.output(0), &["key:first"], &[]);
        let mut reader = Input::read(&kafka, job.output(0), 0, 0);
        assert_eq!(read(&mut reader, 1).await, ["key:first"]);
        match mishap {
            Mishap::Swallowed => read_beside(&job, &kafka),
            _ => drop(watch_broker(&kafka)),
        }
        job.outsider.produce(job.output(0), &[format!("key:{MARK}")], &[]);
        assert_eq!(read(&mut reader, 1).await, [format!("key:{MARK}")]);
        assert!(proxy.has_struck());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_whose_connection_is_forgotten_or_cut_is_given_up_and_output_is_there_once() {
    for mishap in [Mishap::Forgotten, Mishap::Cut] {
        let (proxy, job) = Proxy::start(mishap).await;
        let kafka = job.claim().await;
        watch_broker(&kafka);
        timeout(PATIENCE, kafka.append(&[(ledger_key(0), MARK.into())])).await.unwrap().unwrap();
        assert!(proxy.mishap.lock().replace(mishap).is_none());

        let (mut writer, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
        timeout(PATIENCE, commit(&mut writer, frame(0, b"key", [MARK]), 1)).await.unwrap().unwrap();
        assert!(proxy.has_struck());
        assert_eq!(job.outsider.consume(job.output(0), "%s"), [MARK]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_is_kept_while_its_broker_freezes_and_answers_again() {
    let (proxy, job) = Proxy::start(Mishap::Frozen).await;
    let kafka = job.claim().await;
    let mut reach = watch_broker(&kafka);
    let (mut writer, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
    let stutter = async {
        eventually("the broker freezes", async || proxy.has_struck().then_some(())).await;
        reach.wait_for(|reach| *reach == Some(Reach::Lost)).await.unwrap();
        proxy.is_frozen.send_replace(false);
        reach.wait_for(|reach| *reach == Some(Reach::Good)).await.unwrap();
        // The write's replicas are still catching up, while later requests are answered.
        read_beside(&job, &kafka);
        let before = *proxy.fetches.borrow();
        proxy.fetches.subscribe().wait_for(|count| *count > before + 4).await.unwrap();
        proxy.may_confirm.send_replace(true);
    };
    let both = async { tokio::join!(commit(&mut writer, frame(0, b"key", [MARK]), 1), stutter) };
    timeout(PATIENCE, both).await.unwrap().0.unwrap();

    // A connection that has been prodded serves again.
    commit(&mut writer, frame(0, b"key", ["next"]), 2).await.unwrap();
    assert_eq!(job.outsider.consume(job.output(0), "%s"), [MARK, "next"]);
    assert_eq!(trips(&job), [], "a write was given up");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_writes_though_every_write_is_prodded_and_so_is_the_probe_of_its_broker() {
    let (proxy, job) = Proxy::start(Mishap::Swallowed).await;
    let kafka = job.claim().await;
    proxy.awaits_prods.store(true, Relaxed);
    let (mut writer, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
    for count in 1..=2 {
        timeout(PATIENCE, commit(&mut writer, frame(0, b"key", [count.to_string()]), count)).await.unwrap().unwrap();
    }
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["1", "2"]);
}
