//! The worker process.
//!
//! One thread runs the protocol, every primary's steps and every link, in rounds (`event_loop.rs`), so a record crosses no
//! thread between its source and its sink. Whatever can wait or block is done beside it, and ends in a note in its
//! inbox. To use more cores, run more workers with the same host label.

mod checkpoint;
mod driver;
mod event_loop;
mod folder;
mod health;
mod inbox;
mod intake;
mod ledger;
mod lending;
pub(crate) mod metrics;
mod models;
mod net;
mod ownership;
mod pacing;
mod prefault;
mod replica;
mod restore;
mod schedule;
#[cfg(test)]
mod seeded;
mod sink;
mod source;
mod task;

use anyhow::Result;
use std::path::PathBuf;
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Once};
use std::time::Duration;
use tarn_connectors::retry;
use tarn_plan::program::Program;
use tarn_protocol::{Member, WorkerId};
use tarn_runtime::admission::upgrade;
use tarn_runtime::clock::Clock;
use tarn_runtime::death_note::DeathNotes;
use tarn_runtime::disks::{Disk, Disks};
use tarn_runtime::job::Job;
use tarn_runtime::monitor::counters::Counters;
use tarn_runtime::settings::Settings;
use tarn_runtime::threads;
use tarn_state::Pool;
use tarn_threads::{CeilingMutex, Mutex};
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Huge pages that are partly used, and freed pages that the allocator keeps, cost over a hundred megabytes. A smaller
/// budget cannot spare that, and pays in page faults instead.
const FRUGAL_BELOW_BYTES: u64 = 1 << 30;

/// What all of a worker's threads share.
pub(crate) struct Process {
    job: Job,
    me: Member,
    clock: Clock,
    /// Where roles keep all but their state. It starts empty.
    dir: PathBuf,
    disk_space: health::disk_space::DiskSpace,
    disk_probe: health::disk_probe::DiskProbe,
    disk_listed: Once,
    pool: Pool,
    models: Arc<models::Library>,
    read_ahead: Arc<source::read_ahead::ReadAhead>,
    inbox: inbox::Inbox,
    counters: Counters,
    pending_metrics: CeilingMutex<metrics::gauges::PendingMetrics>,
    health: Mutex<metrics::http::Health>,
    /// The least time between a source's small fetches, which follows the pacer.
    fetch_interval: Mutex<Duration>,
    /// When it last heard of a takeover, of any task.
    taken_over_at: Mutex<std::time::Instant>,
    lease: Arc<tarn_plan::program::Lease>,
    output_limits: sink::limits::LatestLimits,
    /// The stage that the leader has told it not to run.
    ban: Mutex<Option<tarn_runtime::net::Ban>>,
    /// The last hold that the leader asked for, and when.
    input_hold: Mutex<Option<(tarn_runtime::net::InputHold, std::time::Instant)>>,
    /// The version of the job's record in the last beat.
    record_version: std::sync::atomic::AtomicU64,
    checkpointed: tokio::sync::watch::Sender<restore::Checkpointed>,
    activity: health::watchdog::Activity,
    death_notes: DeathNotes,
    doubts: health::store_probe::Doubts,
    snapshots: restore::snapshot_copy::Snapshots,
    uploaded_bytes: Arc<std::sync::atomic::AtomicU64>,
    ledger_scans: ledger::scans::Scans,
    lending: Arc<lending::Lending>,
    local: Arc<restore::local_copies::LocalCopies>,
    stored_files: Arc<tarn_state::StoredFiles>,
    /// A thread for each kind of waiting, so that none is held up by another: input and output; the ledger; the job's
    /// own lookups; the downloads and uploads that the job waits for; and other checkpoints. Heartbeats have a sixth.
    stores: Handle,
    ledger: Handle,
    lookups: Handle,
    transfers: Handle,
    bulk: threads::Bulk,
}

impl Process {
    fn new(
        job: Job,
        me: Member,
        clock: Clock,
        dir: PathBuf,
        models: Arc<models::Library>,
        (stores, lookups, bulk): (Handle, Handle, threads::Bulk),
    ) -> Result<(Process, Receiver<inbox::Note>)> {
        let transfers = threads::runtime("transfers")?;
        let (inbox, notes) = inbox::Inbox::new()?;
        let process = Process {
            disk_space: health::disk_space::DiskSpace::new(&dir)?,
            disk_probe: health::disk_probe::DiskProbe::start(&dir, job.settings.silence)?,
            disk_listed: Once::new(),
            pool: Pool::new(job.state_memory_bytes())?.with_page_cache(job.page_cache_bytes()),
            read_ahead: source::read_ahead::ReadAhead::new(job.read_ahead_bytes()),
            local: Arc::new(restore::local_copies::LocalCopies::find(
                job.settings.dir.join(restore::local_copies::FOLDER),
                job.program.sieves(),
            )),
            stored_files: tarn_state::StoredFiles::new(transfers.clone()).into(),
            lending: lending::Lending::new(job.usable_memory_bytes()).into(),
            doubts: health::store_probe::Doubts::default(),
            snapshots: restore::snapshot_copy::Snapshots::new(job.settings.rebuild_bytes_per_second),
            uploaded_bytes: Arc::default(),
            ledger_scans: Default::default(),
            counters: Counters::default(),
            pending_metrics: CeilingMutex::default(),
            health: Mutex::default(),
            fetch_interval: Mutex::new(job.settings.flush_interval),
            taken_over_at: Mutex::new(std::time::Instant::now()),
            lease: tarn_plan::program::Lease::new(job.config().lease()).into(),
            output_limits: Default::default(),
            ban: Mutex::default(),
            death_notes: DeathNotes::find(&job.settings.dir),
            input_hold: Mutex::default(),
            record_version: Default::default(),
            checkpointed: Default::default(),
            activity: health::watchdog::Activity::default(),
            clock: clock.restarted(),
            stores,
            ledger: threads::ledger_runtime()?,
            job,
            me,
            dir,
            models,
            inbox,
            lookups,
            transfers,
            bulk,
        };
        Ok((process, notes))
    }

    /// Tells its files where to read those that are missing.
    fn share(self) -> Arc<Process> {
        self.local.folder.set_remote(self.stored_files.clone());
        self.stored_files.set_holders(self.lending.clone());
        Arc::new(self)
    }

    /// Adds its disk to those that an erasure must reach.
    fn list_disk(&self) {
        self.disk_listed.call_once(|| {
            let (disks, disk) = (Disks::new(&*self.job.control), Disk::of(&self.job.settings));
            self.stores.spawn(async move {
                if let Err(reason) = retry::persist("list its disk in the control store", || disks.add(&disk)).await {
                    threads::die(reason)
                }
            });
        });
    }

    fn warnings(&self) -> Vec<String> {
        self.disk_space.warning().into_iter().chain(self.disk_probe.warning()).chain(retry::warnings()).collect()
    }
}

/// Runs a worker until it fails, or has been sent SIGTERM and has handed over its tasks.
pub fn run(settings: Settings, program: Arc<dyn Program>) -> Result<()> {
    if settings.memory_bytes < FRUGAL_BELOW_BYTES {
        // If it is refused, the worker only takes more memory.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    let (stores, lookups, bulk) = (threads::runtime("stores")?, threads::lookups_runtime()?, threads::Bulk::new()?);
    let _inside = stores.enter();
    let job = Job::new(settings, program.clone())?;
    lookups.block_on(async { program.warm_up() });
    let models = models::Library::new(&job)?;
    stores.block_on(models.preload(&job))?;
    let clock = Clock::start();
    if job.settings.upgrade {
        stores.block_on(upgrade::await_turn(&job, &clock, true, || models.preload(&job)))?;
    }
    let settings = &job.settings;
    let (dir, _lock) = stores.block_on(upgrade::take_over(&job, || folder::claim(&settings.dir)))?;
    let listener = stores.block_on(upgrade::take_over(&job, || tarn_runtime::net::listen(settings.listen)))?;
    let me = Member {
        id: WorkerId(rand::random()),
        name: settings.name.clone(),
        host: settings.host.clone(),
        zone: settings.zone.clone(),
        address: settings.advertised(listener.local_addr()?),
        pid: std::process::id(),
    };
    tracing::info!("worker {} on host {} is listening at {}", me.name, me.host, me.address);
    let (process, notes) = Process::new(job, me, clock, dir, models, (stores.clone(), lookups, bulk))?;
    let process = process.share();
    let local = process.local.clone();
    threads::before_dying(move |_| local.warn_successor());
    let woken = process.clone();
    process.pool.wake_with(move || woken.inbox.wake());
    prefault::start(process.clone())?;
    health::disk_space::watch(process.clone())?;
    let _listening = threads::BackgroundTask::start(&stores, net::listener::serve(process.clone(), listener));
    let serve = || process.job.settings.http.map(|address| metrics::http::start(process.clone(), address)).transpose();
    let _serving = stores.block_on(upgrade::take_over(&process.job, serve))?;
    let coordinators = net::coordinator_client::CoordinatorClient::start(process.clone())?;
    let _heeding = threads::BackgroundTask::start(&stores, heed(process.clone(), signal(SignalKind::terminate())?));
    tarn_threads::become_event_loop();
    event_loop::run(process, notes, coordinators)
}

async fn heed(process: Arc<Process>, mut terminate: Signal) {
    terminate.recv().await;
    tracing::info!("handing over its tasks before it exits; another SIGTERM ends it at once");
    process.inbox.post(inbox::Note::Leave { then_exit: true });
    terminate.recv().await;
    threads::exit("it was asked to, twice");
}
