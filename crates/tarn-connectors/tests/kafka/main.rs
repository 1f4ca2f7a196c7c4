//! The Kafka connector, against real brokers. `TARN_KAFKA_VERSION` chooses which release of Kafka.

#[path = "../conformance/mod.rs"]
mod conformance;
#[path = "../servers/saboteur.rs"]
mod saboteur;
#[path = "../servers/mod.rs"]
mod servers;
#[path = "../servers/tokens.rs"]
mod tokens;

mod append;
mod deposed;
mod every_request;
mod faults;
mod input;
mod late;
mod limits;
mod losses;
mod measure;
mod output;
mod outsider;
mod overdue;
mod pairs;
mod refused;
mod replicas;
mod requests;
mod rivals;
mod security;
mod slow;
mod tiered;
mod topics;
mod torn;

use conformance::Clients;
use conformance::streams::claim_new;
use outsider::Outsider;
use servers::{Servers, unique};
use std::sync::{Arc, LazyLock};
use tarn_connectors::kafka::{Kafka, Options};
use tarn_connectors::{JobIdentity, Reader};

/// One broker for all the tests that do it no harm.
static SHARED: LazyLock<Servers> = LazyLock::new(|| {
    let settings = ["--set", "log.cleaner.backoff.ms=100", "--set", "connections.max.reauth.ms=1000"];
    Servers::start(
        "kafka",
        &[&["--secure", "--set", "num.partitions=3"], &settings[..], &tokens::BROKER_OPTIONS].concat(),
    )
});

/// A job that has never run, and the cluster that it is to run on.
#[derive(Clone)]
struct Job {
    identity: JobIdentity,
    brokers: String,
    outsider: Outsider,
    options: Vec<(&'static str, &'static str)>,
}

impl Job {
    fn on(brokers: &str) -> Job {
        let name = unique(&format!("job{}-", std::process::id()));
        let outputs = vec![format!("{name}-first"), format!("{name}-second")];
        let identity = JobIdentity { name, instance: 0xabc, outputs, tasks: 24, workers: 4 };
        Job {
            identity,
            brokers: brokers.to_owned(),
            outsider: Outsider::new(brokers),
            options: vec![("sink", "transactional")],
        }
    }

    async fn new() -> Job {
        Job::on(&SHARED.endpoints)
    }

    /// The connector, as one more process would have it.
    fn process(&self) -> Kafka {
        Kafka::new(Options::new(&self.brokers, self.options.clone()).unwrap(), self.identity.clone()).unwrap()
    }

    async fn claim(&self) -> Kafka {
        let kafka = self.process();
        claim_new(&kafka).await.unwrap();
        kafka
    }

    fn output(&self, stream: usize) -> &str {
        &self.identity.outputs[stream]
    }

    fn own_topic(&self, which: &str) -> String {
        format!("tarn-{}-{:016x}-{which}", self.identity.name, self.identity.instance)
    }
}

impl conformance::Streams for Job {
    fn job(&self) -> JobIdentity {
        self.identity.clone()
    }

    fn connect(&self, identity: JobIdentity) -> Clients {
        let kafka = Arc::new(Job { identity, ..self.clone() }.process());
        Clients { input: kafka.clone(), output: kafka.clone(), ledger: kafka }
    }
}

conformance::stream_tests!(Job::new);

/// The next `count` messages or more, as `KEY:VALUE`, with `NULL` for no key.
async fn read(reader: &mut Box<dyn Reader>, count: usize) -> Vec<String> {
    let mut found = Vec::new();
    while found.len() < count {
        let batch = tokio::time::timeout(std::time::Duration::from_secs(60), reader.next()).await.unwrap().unwrap();
        let text = |bytes| String::from_utf8_lossy(bytes);
        let messages = (0..batch.len()).map(|index| batch.message(index));
        found.extend(
            messages.map(|message| format!("{}:{}", text(message.key.unwrap_or(b"NULL")), text(message.value))),
        );
    }
    found
}
