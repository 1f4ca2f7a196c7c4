//! `tarn run`: the launcher. It serves the store and HTTP, and keeps a job's processes running on this machine.

mod defaults;
mod folder;
mod intake;
mod job;
mod kept_code;
mod leader;
mod log;
mod narrator;
mod port;
mod retired;
mod shell;
pub mod sql;
mod supervisor;
mod upgrade;

pub use job::Job;
pub use leader::Leader;
pub use retired::remove_retired;
pub use shell::Shell;
pub use upgrade::{Order, Upgrades};

use crate::client::Client;
use crate::commands::counted;
use crate::http::{self, Api};
use anyhow::{Context, Result, anyhow, ensure};
use folder::Folder;
use intake::Intake;
use kept_code::KeptCode;
use narrator::say;
use std::ffi::OsString;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use supervisor::{Ending, Supervisor};
use tarn_connectors::local::{self, Limits, Retention, Store};
use tarn_plan::endpoint::Served;
use tarn_plan::program::Plan;
use tarn_runtime::gateway::{ForeignStreams, Gateway, PATH_PREFIX};
use tarn_runtime::settings::Given;
use tarn_runtime::status::JobState;
use tarn_runtime::{Description, Settings};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use upgrade::Running;

/// How much input may be on its way to the disk: four of the largest requests.
const QUEUE_BYTES: usize = 64 << 20;
/// Whoever stopped or cancelled the job gets this long to ask again whether it is done.
const CALLER_PATIENCE: Duration = Duration::from_secs(15);
/// Then the answer gets this long to reach them.
const LINGER: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

const RESUMABLE: &str = "ended; the same command resumes the job";
const CHANGEABLE: &str = "ended at a stopping point; the job may go on with new code or another --parallelism";

#[derive(clap::Args)]
#[command(mut_args(defaults::hide_if_ours))]
pub struct Options {
    #[command(flatten)]
    given: Given,
    /// Let the console kill workers, to show a recovery
    #[arg(long)]
    kill_button: bool,
    /// With --from: consent to repeat output without being asked
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    sql: sql::Argument,
    /// The job's binary, and its own arguments
    #[arg(last = true, required_unless_present = "sql", value_name = "JOB-BINARY")]
    job: Vec<OsString>,
}

/// The version of the job that is running.
#[derive(Clone)]
pub struct Deployment {
    pub plan: Arc<Plan>,
    pub endpoints: Vec<Served>,
    pub intake: Intake,
    /// How many workers its supervisor is to keep.
    pub workers: watch::Sender<u32>,
    pub ending: Ending,
}

impl Deployment {
    fn of(plan: Arc<Plan>, endpoints: Vec<Served>, intake: Intake, supervisor: &Supervisor) -> Deployment {
        Deployment { plan, endpoints, intake, workers: supervisor.wanted_workers(), ending: supervisor.ending() }
    }
}

pub async fn run(options: Options) -> Result<()> {
    let mut given = defaults::fill_in(options.given)?;
    let settings = given.resolve()?;
    tarn_runtime::set_up_process(&settings);

    // Whatever can be refused without touching the folder comes first.
    let (security, transport) = (settings.security.clone(), settings.security.transport()?);
    security.refuse_gateway_tls()?;
    let mut job = Job::new(options.sql.or(options.job))?;
    let Description { plan, mut endpoints, skipping_sources } = job.describe(&given).await?;
    let folder = Folder::lock(&settings.dir)?;
    ensure!(
        settings.checkpoints.is_some() || !folder.path().to_string_lossy().contains(','),
        "the path of --dir, {}, has a comma, which would split its checkpoints between two stores; choose another \
         --dir, or give --checkpoints",
        folder.path().display()
    );
    let address = settings.http.context("the launcher has no HTTP address")?;
    let http_listener =
        tarn_runtime::listen(address).with_context(|| format!("cannot serve on {address}; choose another --http"))?;
    let url = format!("http://{}", http_listener.local_addr()?);

    let is_resumed = folder.check(&plan.name, &settings)?;
    let store = Store::open(&folder.store(), limits(&settings))?;
    let store_listener = tarn_runtime::listen(([127, 0, 0, 1], 0).into())?;
    let local = store_listener.local_addr()?.to_string();
    given.set("local", &local);
    given.set_default("checkpoints", folder.checkpoints());
    tokio::spawn(local::serve(store_listener, transport, store.clone()));
    KeptCode::clear_all(folder.path());
    // An import that was killed has left a copy of the state, which no erasure would reach.
    let _ = std::fs::remove_dir_all(folder.path().join("check/import-0"));
    if settings.start.has_state() {
        given.set_default("tarn-command", std::env::current_exe()?);
        job.import_state(&given, folder.path(), options.yes).await?.lines().for_each(say);
    }
    // The folder remembers no parallelism that the job would refuse.
    if job.check(&given, folder.path()).await? || !is_resumed {
        folder.remember(&plan.name, &settings)?;
    }
    let foreign = ForeignStreams::after_import(&given.resolve()?, &plan.name).await?;
    foreign.mark(&mut endpoints);
    folder.announce(&url, &local)?;

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    introduce(&plan.name, &settings, is_resumed, &url);
    endpoints.iter().for_each(|served| say(format_args!("serving POST {url}{PATH_PREFIX}{}", served.name)));
    let gateway = Gateway::new(&given.resolve()?, &plan.name, None, true);
    let client = Client::plain(security.admin_token.as_ref());
    let supervisor = Supervisor::start(job.clone(), &given, client.clone(), folder.path(), settings.workers);
    let leader = Arc::new(Leader::new(supervisor.roster(), client.clone()));
    let intake = Intake::watch(&plan, &skipping_sources, leader.clone());
    let (deploying, deployment) = watch::channel(Deployment::of(plan.into(), endpoints, intake, &supervisor));
    if let Some(retention) = settings.retention() {
        tokio::spawn(keep_expiring(store.clone(), retention, deployment.clone()));
    }
    let (upgrades, Settings { tolerate, kafka, .. }, kill_button) = (Arc::default(), settings, options.kill_button);
    let (announcing, end) = watch::channel(None);
    let api = Api {
        dir: folder.path().into(),
        deployment,
        end,
        store: store.clone(),
        gateway,
        leader: leader.clone(),
        upgrades: Arc::clone(&upgrades),
        tolerate,
        kafka,
        kill_button,
    };
    let _server = http::Server::start(http_listener, api, security)?;
    let mut running = Running {
        job,
        given,
        client,
        supervisor,
        folder: &folder,
        leader,
        deployment: deploying,
        way_back: None,
        foreign,
    };
    let farewell = tokio::select! {
        _ = interrupt.recv() => Ok(RESUMABLE),
        _ = terminate.recv() => Ok(RESUMABLE),
        error = store.broken() => Err(anyhow!("{error}. It must be opened afresh, so the launcher has {RESUMABLE}")),
        farewell = look_after(&mut running, &upgrades, &announcing) => farewell,
    };
    running.supervisor.stop().await;
    farewell.map(say)
}

/// Returns when the job has ended. A stop that is part of an upgrade is no end, so meanwhile nobody looks for one.
async fn look_after(
    running: &mut Running<'_>,
    upgrades: &Upgrades,
    end: &watch::Sender<Option<JobState>>,
) -> Result<&'static str> {
    let leader = running.leader.clone();
    let mut ending = std::pin::pin!(see_to_the_end(&leader, running.deployment.subscribe(), end));
    loop {
        tokio::select! {
            farewell = &mut ending => return Ok(farewell),
            refusal = refusal_at_start(&mut running.supervisor, &leader) => return Err(anyhow!(refusal)),
            order = upgrades.next_order() => running.upgrade(upgrades, order).await,
        }
    }
}

async fn keep_expiring(store: Store, retention: Retention, deployment: watch::Receiver<Deployment>) {
    // A clock that jumps ahead must not make messages look old.
    let (started_at, started) = (SystemTime::now(), std::time::Instant::now());
    loop {
        let plan = deployment.borrow().plan.clone();
        // It fails only while the store cannot write, which the store reports itself.
        let _ = store
            .expire(retention, started_at + started.elapsed(), &Vec::from_iter(plan.inputs()), &plan.outputs)
            .await;
        tokio::time::sleep(EXPIRY_INTERVAL).await;
    }
}

async fn see_to_the_end(
    leader: &Leader,
    deployment: watch::Receiver<Deployment>,
    end: &watch::Sender<Option<JobState>>,
) -> &'static str {
    let state = narrator::follow(leader, |state| deployment.borrow().ending.note(state)).await;
    end.send_replace(Some(state));
    let ending = deployment.borrow().ending.clone();
    let _ = tokio::time::timeout(CALLER_PATIENCE, ending.told()).await;
    tokio::time::sleep(LINGER).await;
    if state == JobState::Stopped { CHANGEABLE } else { RESUMABLE }
}

/// Once the job runs, a process that is refused, perhaps because its binary was replaced, is no reason to end the rest.
async fn refusal_at_start(supervisor: &mut Supervisor, leader: &Leader) -> String {
    loop {
        let refusal = supervisor.next_refusal().await;
        if !leader.has_ever_led() {
            return refusal;
        }
    }
}

fn limits(settings: &Settings) -> Limits {
    Limits {
        partitions: settings.partitions.unwrap_or(settings.parallelism),
        backlog_messages: settings.backlog_limit,
        disk_reserve_bytes: settings.disk_reserve_bytes,
        queue_bytes: QUEUE_BYTES,
    }
}

fn introduce(job_name: &str, settings: &Settings, is_resumed: bool, url: &str) {
    let Settings { workers, parallelism, tolerate, dir, .. } = settings;
    let (verb, workers) = (if is_resumed { "resuming" } else { "starting" }, counted(*workers, "worker"));
    say(format_args!("{verb} {job_name} on {workers}, with parallelism {parallelism} and tolerate {tolerate}"));
    say(format_args!("data and logs are in {}; the console is at {url}; Ctrl-C stops", dir.display()));
    if settings.security.admin_token.is_none() && settings.http.is_some_and(|address| !address.ip().is_loopback()) {
        say(format_args!("warning: anyone who can reach {url} can read and write the job's streams"));
    }
}
