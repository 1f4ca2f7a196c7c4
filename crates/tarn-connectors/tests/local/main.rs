//! The launcher's store, on a real disk and through real sockets.

mod appends;
#[path = "../conformance/mod.rs"]
mod conformance;
mod connections;
mod durability;
mod restores;
mod retention;
#[path = "../servers/saboteur.rs"]
mod saboteur;

use conformance::{Clients, Controls, Streams};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::local::{self, Admission, Appended, Client, ControlClient, Limits, Receipt, Refusal, Store};
use tarn_connectors::transport::Transport;
use tarn_connectors::{ControlStore, JobIdentity, Message};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinHandle;

conformance::stream_tests!(Served::start);
conformance::control_tests!(Served::start);

const LIMITS: Limits =
    Limits { partitions: 3, backlog_messages: u64::MAX, disk_reserve_bytes: 0, queue_bytes: 1 << 20 };

struct Served {
    store: Store,
    server: JoinHandle<Infallible>,
    place: Place,
}

/// What outlives a server.
struct Place {
    dir: TempDir,
    address: SocketAddr,
    /// Keeps other tests from being given the port while no server listens on it.
    _reservation: TcpSocket,
}

impl Served {
    async fn start() -> Served {
        Served::with(LIMITS).await
    }

    async fn with(limits: Limits) -> Served {
        let reservation = TcpSocket::new_v4().unwrap();
        reservation.set_reuseaddr(true).unwrap();
        reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = reservation.local_addr().unwrap();
        Place { dir: TempDir::new().unwrap(), address, _reservation: reservation }.serve(limits).await
    }

    async fn stop(self) -> Place {
        self.server.abort();
        self.server.await.unwrap_err();
        drop(self.store);
        // The server's calls hold the store, and so its lock, until the runtime gets round to dropping them.
        while Store::open(self.place.dir.path(), LIMITS).is_err_and(|error| error.to_string().contains("LOCK")) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        self.place
    }

    fn clients(&self) -> Clients {
        Streams::connect(self, self.job())
    }

    /// Appends keyless messages to the stream `in`.
    async fn append(&self, values: &[&[u8]], receipt: Option<(&str, u64)>) -> Result<Appended, Refusal> {
        self.append_to("in", values, receipt).await
    }

    async fn append_to(
        &self,
        stream: &str,
        values: &[&[u8]],
        receipt: Option<(&str, u64)>,
    ) -> Result<Appended, Refusal> {
        let mut packed = Vec::new();
        values.iter().for_each(|value| local::packed::append(&mut packed, Message::new(None, value)));
        let receipt = receipt.map(|(client, sequence)| Receipt::new(client, sequence, &packed));
        self.store.append(self.store.stream(stream).await?, &packed, receipt, Admission::default()).await
    }

    async fn appended(&self) -> u64 {
        self.store.stream("in").await.unwrap().ends().iter().sum()
    }
}

impl Place {
    async fn serve(self, limits: Limits) -> Served {
        let store = Store::open(self.dir.path(), limits).unwrap();
        let server =
            tokio::spawn(local::serve(TcpListener::bind(self.address).await.unwrap(), Transport::PLAIN, store.clone()));
        Served { store, server, place: self }
    }
}

impl Streams for Served {
    fn job(&self) -> JobIdentity {
        JobIdentity {
            name: "job".into(),
            instance: 42,
            outputs: vec!["out".into(), "side".into()],
            tasks: 3,
            workers: 1,
        }
    }

    fn connect(&self, job: JobIdentity) -> Clients {
        let client = Arc::new(Client::new(self.place.address, Transport::PLAIN, job));
        Clients { input: client.clone(), output: client.clone(), ledger: client }
    }
}

impl Controls for Served {
    fn connect(&self) -> Arc<dyn ControlStore> {
        Arc::new(ControlClient::new(self.place.address, Transport::PLAIN, "job"))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_fault_at_any_request_is_overcome() {
    let served = Served::start().await;
    served.clients().output.claim(true).await.unwrap();
    let scenario = async |number: u32, proxy| {
        let client = Arc::new(Client::new(proxy, Transport::PLAIN, served.job()));
        let clients = Clients { input: client.clone(), output: client.clone(), ledger: client };
        conformance::persistence::write_and_read(clients, "out", number).await;
        conformance::persistence::swap_and_announce(&ControlClient::new(
            proxy,
            Transport::PLAIN,
            &format!("job{number}"),
        ))
        .await
    };
    saboteur::Target::at(&served.place.address.to_string()).sweep([], scenario).await;
}
