//! Chooses each store from the settings. Nothing here connects: that waits for the first call.

#[cfg_attr(not(feature = "kafka"), path = "stores/no_kafka.rs")]
mod kafka;
#[cfg_attr(not(feature = "postgres"), path = "stores/no_tables.rs")]
pub mod tables;

use crate::job::Job;
use crate::settings::Settings;
use anyhow::{Context, Result, bail};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::etcd::{self, Etcd};
use tarn_connectors::retry::Backoff;
use tarn_connectors::{Brokers, ClaimStore, ControlStore, Error, Input, JobIdentity, Ledger, MainSink, Output, local};
use tarn_plan::program::{Plan, Program};
use tarn_protocol::{Epoch, Topology};

const FIRST_ANSWER_PATIENCE: Duration = Duration::from_secs(1);

/// Greets a store, and says whether it answered.
pub type Greeter = Box<dyn Fn() -> futures::future::BoxFuture<'static, bool> + Send>;

/// The control store of the job called `job_name`. Call it inside the Tokio runtime.
pub fn control_store(settings: &Settings, job_name: &str) -> Result<Arc<dyn ControlStore>> {
    if settings.etcd.is_empty() {
        return local_control_store(settings, job_name);
    }
    Ok(Arc::new(Etcd::new(&settings.etcd.join(","), etcd::Access::from_environment(settings.workers), job_name)?))
}

/// Where a job's data goes in and comes out.
#[derive(Clone)]
pub struct Stores {
    /// Where sources read.
    pub input: Arc<dyn Input>,
    /// Where sinks write.
    pub output: Arc<dyn Output>,
    /// Where decision logs are kept.
    pub ledger: Arc<dyn Ledger>,
    /// Where the claims on the output are kept.
    pub claims: Claims,
    /// The cluster that they are in, if any.
    pub kafka: Option<Arc<dyn Brokers>>,
}

/// The claim in each store that a job commits to (rule 13).
#[derive(Clone, Default)]
pub struct Claims {
    /// None is needed where the streams are in the same store as the record, since the two are then copied together.
    pub streams: Option<Arc<dyn ClaimStore>>,
    /// If the job has tables.
    pub tables: Option<Arc<dyn ClaimStore>>,
}

impl Claims {
    /// Always in the same order, so that of two histories one gets them all.
    pub fn all(&self) -> Vec<&dyn ClaimStore> {
        self.streams.iter().chain(&self.tables).map(|store| &**store).collect()
    }
}

impl Stores {
    /// The stores of one instance of a job. Call it inside the Tokio runtime.
    pub fn new(
        settings: &Settings,
        plan: &Plan,
        job: JobIdentity,
        generation: Epoch,
        program: &dyn Program,
    ) -> Result<Stores> {
        let topology = plan.topology();
        let writers = topology.tasks().filter_map(|task| Some((task, program.letter_writer(topology.locate(task).0)?)));
        let stores = match &settings.kafka {
            Some(brokers) => kafka::stores(
                settings,
                brokers,
                job.clone(),
                generation,
                writers.collect(),
                main_sink(&topology, program),
                program.kafka_token_provider(),
            ),
            None => local_stores(settings, job.clone(), generation),
        }?;
        tables::add(stores, settings, plan, job, generation, program)
    }
}

/// A job's busiest output is usually the last on its records' way.
fn main_sink(topology: &Topology, program: &dyn Program) -> Option<MainSink> {
    let mut vertices = Vec::from_iter(topology.tasks().map(|task| topology.locate(task).0));
    vertices.dedup();
    vertices.into_iter().rev().find_map(|vertex| {
        let output = program.outline(vertex).outputs.into_iter().find(|output| !output.table)?.name;
        let tasks = Vec::from_iter(topology.tasks_of(vertex));
        Some(MainSink { output, first_task: tasks[0], parallelism: tasks.len() as u32 })
    })
}

/// The streams of the job called `job_name`, as its gateways use them. Call it inside the Tokio runtime.
pub(crate) fn exchange(
    settings: &Settings,
    job_name: &str,
    tokens: Option<tarn_connectors::TokenProvider>,
) -> Result<Arc<dyn tarn_connectors::Exchange>> {
    let job = JobIdentity { name: job_name.to_owned(), instance: 0, outputs: Vec::new(), tasks: 0, workers: 0 };
    match &settings.kafka {
        Some(brokers) => kafka::exchange(settings, brokers, job, tokens),
        None => Ok(Arc::new(local_client(settings, job)?)),
    }
}

/// Warns while no broker has ever answered, as when their address is wrong. Any other call to Kafka waits out an
/// election before it fails.
pub async fn warn_until_kafka_answers(job: &Job) {
    let Some((kafka, brokers)) =
        job.stores(0, Epoch::default()).ok().and_then(|it| it.kafka).zip(job.settings.kafka.as_ref())
    else {
        return;
    };
    let reach = async {
        while let Err(Error::Unavailable(_)) = kafka.reach().await {
            tokio::time::sleep(FIRST_ANSWER_PATIENCE).await;
        }
    };
    let warn = async {
        tokio::time::sleep(FIRST_ANSWER_PATIENCE).await;
        let mut backoff = Backoff::new("reach Kafka");
        loop {
            backoff.wait(format!("no broker at {brokers} has answered; check --kafka and --kafka-option")).await;
        }
    };
    tokio::select! {
        () = reach => {}
        () = warn => {}
    }
}

/// Refuses a job that needs a connector which its binary lacks, or whose settings for one are wrong.
pub(crate) fn check(settings: &Settings, program: &dyn Program, plan: &Plan) -> Result<()> {
    is_transactional(settings, program)?;
    tables::check(settings, plan)
}

#[cfg(not(all(feature = "kafka", feature = "postgres")))]
fn missing_feature(name: &str) -> anyhow::Error {
    anyhow::anyhow!("the job was built without {name}; run `cargo add tarn --features {name}`, and build it again")
}

/// Whether the job's sinks commit to Kafka in transactions. It fails if they must and do not.
pub(crate) fn is_transactional(settings: &Settings, program: &dyn Program) -> Result<bool> {
    let Some(brokers) = &settings.kafka else { return Ok(false) };
    let is_transactional = kafka::is_transactional(settings, brokers, program.kafka_token_provider())?;
    if let Some(stream) = program.timed_output().filter(|_| !is_transactional) {
        bail!(
            "the job writes event time as the timestamps of {stream:?}, and an old timestamp would make Kafka forget the \
             default sink's producer; add --kafka-option sink=transactional, or use sink in place of timed_sink"
        );
    }
    Ok(is_transactional)
}

/// The launcher's store, if it has the streams and is not the control store. Any call to it shows that it is in reach.
pub fn separate_log(settings: &Settings, job_name: &str) -> Result<Option<Arc<dyn ControlStore>>> {
    let is_separate = settings.kafka.is_none() && !settings.etcd.is_empty();
    is_separate.then(|| local_control_store(settings, job_name)).transpose()
}

fn local_control_store(settings: &Settings, job_name: &str) -> Result<Arc<dyn ControlStore>> {
    let address = settings.local.context("there is no control store; give --etcd, or start the job with `tarn run`")?;
    Ok(Arc::new(local::ControlClient::new(address, settings.security.transport()?, job_name)))
}

fn local_address(settings: &Settings) -> Result<SocketAddr> {
    settings.local.context("there are no streams; give --kafka, or start the job with `tarn run`")
}

/// A client of the embedded log.
pub fn local_client(settings: &Settings, job: JobIdentity) -> Result<local::Client> {
    Ok(local::Client::new(local_address(settings)?, settings.security.transport()?, job))
}

fn local_stores(settings: &Settings, job: JobIdentity, generation: Epoch) -> Result<Stores> {
    let address = local_address(settings)?;
    let mut claims = Claims::default();
    if !settings.etcd.is_empty() {
        let key = format!("{}/{:016x}/claim", job.name, job.instance);
        claims.streams = Some(Arc::new(local::ControlClient::new(address, settings.security.transport()?, &key)));
    }
    let client = Arc::new(local_client(settings, job)?.in_generation(generation));
    Ok(Stores { input: client.clone(), output: client.clone(), ledger: client, claims, kafka: None })
}
