//! A worker's connections to the coordinators, on a thread of their own so that heartbeats bypass every data queue.

use super::links::GIVE_UP_SILENCES;
use crate::admission;
use crate::clock::End;
use crate::job::Job;
use crate::net::{self, DialError, FromWorker, Notice, Purpose, ToWorker};
use crate::refusal::{Refusal, exit_refused};
use crate::retry::{Backoff, persist};
use crate::stores::warn_until_kafka_answers;
use crate::threads::{self, BackgroundTask};
use crate::worker::Process;
use crate::worker::health::store_probe;
use crate::worker::inbox::Note;
use anyhow::Result;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tarn_connectors::Brokers;
use tarn_connectors::transport::Socket;
use tarn_protocol::message::{Order, Report, Store, StoreReach};
use tarn_protocol::worker::Tally;
use tarn_protocol::{CoordinatorId, Record, Time, Worker, wire};
use tokio::io::{BufReader, ReadHalf, WriteHalf};
use tokio::runtime::Handle;
use tokio::sync::{Notify, broadcast, watch};
use tokio::time::{sleep, timeout};

const COUNTERS_INTERVAL: Duration = Duration::from_millis(500);
/// How often the notice board is read, from just after a coordinator was lost to when nothing has changed for long.
const NOTICES_INTERVALS: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(2)];

pub(crate) struct CoordinatorClient {
    outbox: Outbox,
    _errands: [BackgroundTask; 2],
    watching_brokers: Option<BackgroundTask>,
    watching_stores: Option<BackgroundTask>,
}

/// The latest of each kind. The leader is told both at once.
#[derive(Default)]
struct Hearings {
    of_kafka: StoreReach,
    of_others: StoreReach,
    tally: Tally,
}

impl Hearings {
    fn joined(&mut self) -> FromWorker {
        FromWorker::StoreReach(self.tally.complete(StoreReach([&self.of_kafka.0[..], &self.of_others.0].concat())))
    }
}

#[derive(Clone)]
struct Outbox {
    /// The latest report, and who leads.
    report: watch::Sender<(Report, CoordinatorId)>,
    /// News for the leader alone.
    news: broadcast::Sender<FromWorker>,
    /// Why this worker is about to end, for every coordinator.
    last_words: broadcast::Sender<FromWorker>,
    hearings: Arc<Mutex<Hearings>>,
}

impl CoordinatorClient {
    pub fn start(process: Arc<Process>) -> Result<CoordinatorClient> {
        let first = Report { orphaned: true, ..Report::default() };
        let report = watch::Sender::new((first, CoordinatorId::default()));
        let (news, last_words) = (broadcast::Sender::new(1024), broadcast::Sender::new(16));
        let (outbox, runtime) =
            (Outbox { report, news, last_words, hearings: Arc::default() }, threads::runtime("liaison")?);
        let finding = BackgroundTask::start(&runtime, find_coordinators(process.clone(), outbox.clone()));
        let checking = BackgroundTask::start(&process.stores, keep_checking_stores(process.clone()));
        crate::worker::health::watchdog::start(process, outbox.last_words.clone())?;
        Ok(CoordinatorClient { outbox, _errands: [finding, checking], watching_brokers: None, watching_stores: None })
    }

    pub fn report(&self, worker: &Worker, now: Time) {
        let latest = (worker.report(now), worker.record().assignment.leader);
        self.outbox.report.send_if_modified(|held| worker.is_news(&std::mem::replace(held, latest).0, &held.0));
    }

    /// From now on, tells the leader which brokers answer this worker.
    pub fn watch_brokers(&mut self, process: &Process, kafka: Arc<dyn Brokers>) {
        let (news, silence) = (self.outbox.news.clone(), process.job.settings.silence);
        let (last, hearings) = (self.outbox.hearings.lock().of_kafka.clone(), self.outbox.hearings.clone());
        let tell = Box::new(move |hearing| {
            let mut hearings = hearings.lock();
            hearings.of_kafka = hearing;
            let _ = news.send(hearings.joined());
        });
        // On the thread that reads the answers, so that a busy one is not taken for a silent broker.
        self.watching_brokers =
            Some(BackgroundTask::start(&process.stores, async move { kafka.watch_brokers(silence, last, tell).await }));
    }

    /// The same for the other stores. Only the first call counts, so that what has been lost stays so until it answers.
    pub fn watch_stores(&mut self, process: &Arc<Process>, instance: u64) -> Result<()> {
        if self.watching_stores.is_some() {
            return Ok(());
        }
        let (news, hearings) = (self.outbox.news.clone(), self.outbox.hearings.clone());
        let tell = move |hearing: StoreReach| {
            let mut hearings = hearings.lock();
            hearings.of_others = hearing;
            if !hearings.of_others.0.is_empty() {
                let _ = news.send(hearings.joined());
            }
        };
        let (greeters, watcher) = (store_probe::greeters(&process.job, instance)?, process.clone());
        let watch = async move { store_probe::watch(&watcher, greeters, tell).await };
        self.watching_stores = Some(BackgroundTask::start(&process.stores, watch));
        Ok(())
    }

    /// Tells the leader something that it can do without.
    pub fn mention(&self, news: FromWorker) {
        let _ = self.outbox.news.send(news);
    }
}

/// Keeps one connection to each coordinator on the notice board.
async fn find_coordinators(process: Arc<Process>, outbox: Outbox) {
    admission::check_worker(&process.job, &process.me).await.unwrap_or_else(|refusal| exit_refused(refusal));
    await_kafka(&process.job).await;
    let (lost, mut interval) = (Arc::new(Notify::new()), NOTICES_INTERVALS[0]);
    let mut known: HashMap<CoordinatorId, BackgroundTask> = HashMap::new();
    loop {
        // So a worker that has lost the control store is found out before it is given a sink, which it could not open.
        let notices = process.doubts.during(Store::Control, read_notices(&process.job)).await;
        // A store that has lost its notices is no reason to leave a coordinator that answers.
        if !notices.is_empty() {
            known.retain(|id, _| notices.iter().any(|notice| notice.id == *id));
        }
        for notice in notices {
            let (id, attend) = (notice.id, attend(process.clone(), outbox.clone(), notice, lost.clone()));
            known.entry(id).or_insert_with(|| BackgroundTask::start(&Handle::current(), attend));
        }
        interval = match timeout(interval, lost.notified()).await {
            Ok(()) => NOTICES_INTERVALS[0],
            Err(_) => interval.mul_f32(1.3).min(NOTICES_INTERVALS[1]),
        };
    }
}

async fn read_notices(job: &Job) -> Vec<Notice> {
    let mut backoff = Backoff::new("find the coordinators");
    loop {
        match job.control.notices().await {
            Ok(notices) => return Notice::decode_all(&notices),
            Err(error) => backoff.wait(error).await,
        }
    }
}

/// The leader learns which brokers a worker hears only once it has let it in, so one that hears none stays out of sight.
/// But a job that has never started is joined anyway: it has no output to hold up, and its status will say what is wrong.
async fn await_kafka(job: &Job) {
    let Some(kafka) = job.stores(0, Default::default()).ok().and_then(|stores| stores.kafka) else { return };
    let is_new = async {
        sleep(job.settings.silence).await;
        if persist("reach the control store", || job.preview_record()).await.is_ok_and(|record| record.progress.started)
        {
            std::future::pending().await
        }
    };
    // A refusal for good is met again by this worker's first task, which stops the job and says why.
    tokio::select! {
        _ = persist("join the job before a Kafka broker has answered", || kafka.reach()) => {}
        () = is_new => {}
        () = warn_until_kafka_answers(job) => {}
    }
}

async fn attempt_store_check(process: &Process) {
    process.job.store_check.attempt(&process.job).await.unwrap_or_else(|refusal| exit_refused(refusal))
}

async fn keep_checking_stores(process: Arc<Process>) {
    admission::await_login(&process.job).await.unwrap_or_else(|refusal| exit_refused(refusal));
    exit_refused(process.job.store_check.keep_up(&process.job).await)
}

/// Exits if this worker is the stranger. If the coordinator that refused it is, the job's workers must not leave.
async fn heed_refusal(job: &Job, why: String) {
    let record = admission::read_record(job).await.unwrap_or_else(|refusal| exit_refused(refusal));
    if record.version > 0 && record.assignment.job != job.description {
        exit_refused(Refusal(why));
    }
    match admission::conflict(job, &record) {
        Some(refusal) => exit_refused(refusal),
        None => tracing::warn!("cannot join a coordinator: {why}"),
    }
}

async fn attend(process: Arc<Process>, outbox: Outbox, coordinator: Notice, lost: Arc<Notify>) {
    let (Notice { id, name, address, .. }, mut pause) = (coordinator, NOTICES_INTERVALS[0]);
    loop {
        let purpose = Purpose::Control { to: id, from: process.me.clone(), identity: process.job.identity.clone() };
        match net::dial(&process.job, &address, purpose).await {
            Ok(stream) => {
                // The coordinator counts a worker only from its first report. A member has no time to lose.
                if outbox.report.borrow().1 == CoordinatorId::default() {
                    attempt_store_check(&process).await;
                }
                tracing::info!("connected to coordinator {name}");
                let Err(error) = converse(&process, &outbox, (id, &address), stream).await;
                tracing::warn!("lost coordinator {name}: {error:#}");
                process.inbox.offer(Note::CoordinatorReset(id));
                lost.notify_one();
                pause = NOTICES_INTERVALS[0];
            }
            Err(DialError::Incompatible(why)) => heed_refusal(&process.job, why).await,
            Err(DialError::Untrusted(error)) => tracing::warn!("cannot join coordinator {name}: {error:#}"),
            Err(error) => tracing::debug!("coordinator {name} does not answer: {error:#}"),
        }
        sleep(pause).await;
        pause = (pause * 2).min(process.job.settings.silence);
    }
}

enum Never {}

async fn converse(
    process: &Process,
    outbox: &Outbox,
    coordinator: (CoordinatorId, &str),
    mut stream: Socket,
) -> Result<Never> {
    let patience = process.job.settings.silence * GIVE_UP_SILENCES;
    net::give_up_after(&stream, patience)?;
    net::retransmit_promptly(&stream);
    timeout(patience, process.clock.exchange(&mut stream, End::Dialed)).await??;
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        ended = take_orders(process, outbox, coordinator, BufReader::new(reader)) => ended,
        ended = send_reports(process, outbox, coordinator.0, writer) => ended,
    }
}

/// On a connection of its own, where no order or report is in the way.
async fn compare_clocks(process: &Process, (to, address): (CoordinatorId, &str)) -> Result<()> {
    let mut stream = net::dial(&process.job, address, Purpose::Clock { to }).await?;
    let patience = process.job.settings.silence * GIVE_UP_SILENCES;
    timeout(patience, process.clock.exchange(&mut stream, End::Dialed)).await?.map(drop)
}

async fn take_orders(
    process: &Process,
    outbox: &Outbox,
    coordinator: (CoordinatorId, &str),
    mut reader: BufReader<ReadHalf<Socket>>,
) -> Result<Never> {
    let (mut last, mut was_new) = (Record::default(), false);
    loop {
        let order = match net::read(&mut reader, net::CONTROL_BYTES_MAX).await? {
            ToWorker::Order(Order::Witness(store)) => {
                process.doubts.on_asked(store);
                continue;
            }
            ToWorker::Order(Order::Alone(broker)) => {
                outbox.hearings.lock().tally.on_alone(process.clock.now(), process.job.settings.silence, broker);
                continue;
            }
            ToWorker::Order(order @ (Order::RollCall(_) | Order::Troubles(..))) => {
                process.inbox.offer(Note::Order(order));
                continue;
            }
            ToWorker::Order(order) => order,
            ToWorker::Amend(amendment) => Order::Assign(amendment.apply(&last.assignment)?),
            ToWorker::Ban(ban) => {
                *process.ban.lock() = ban;
                continue;
            }
            ToWorker::HoldInput(hold) => {
                *process.input_hold.lock() = Some((hold, std::time::Instant::now()));
                continue;
            }
            ToWorker::Clock(reading) => {
                // Later orders wait, since they may let a task step.
                if process.clock.glance(reading) {
                    compare_clocks(process, coordinator).await?;
                }
                continue;
            }
            ToWorker::Leave => {
                process.inbox.offer(Note::Leave { then_exit: false });
                continue;
            }
        };
        if let Order::Assign(record) = &order {
            last = record.clone();
        }
        if let Order::Beat(beat) = &order {
            process.activity.has_job_failed.store(beat.progress.halt.is_some(), Relaxed);
        }
        // A new job's workers join before it has written to any store, so they check theirs before their tasks start.
        let has_started = if let Order::Beat(beat) = &order { beat.progress.started } else { last.progress.started };
        if was_new && has_started {
            attempt_store_check(process).await;
        }
        was_new = !has_started;
        process.inbox.offer(Note::Order(order));
    }
}

/// The leader hears of every change. A spare gets only heartbeats and last words, until the leader goes quiet.
async fn send_reports(
    process: &Process,
    outbox: &Outbox,
    to: CoordinatorId,
    mut writer: WriteHalf<Socket>,
) -> Result<Never> {
    let (mut reports, mut news) = (outbox.report.subscribe(), outbox.news.subscribe());
    let mut last_words = outbox.last_words.subscribe();
    let heartbeat = process.job.config().heartbeat_interval();
    let mut counted_at = Instant::now();
    let (mut packets, mut mentioned) = (Vec::new(), None);
    let mut shown_origin_us = process.clock.machine_origin_us();
    if shown_origin_us.is_some() {
        tracing::info!("a coordinator has been shown this machine's clock, since the job has no time yet");
    }
    loop {
        // A machine that has just booted may be put right while the job waits for others.
        if let Some(by_us) = process.clock.jump_us(&mut shown_origin_us) {
            packets.extend_from_slice(&wire::encode(&FromWorker::ClockJumped(by_us)));
        }
        let (report, leader) = reports.borrow_and_update().clone();
        let silence = process.job.settings.silence;
        let report = report.after_standstill(process.activity.standstill(silence), silence);
        let was_orphaned = report.orphaned;
        let counters = (leader == to && counted_at.elapsed() >= COUNTERS_INTERVAL).then(|| {
            counted_at = Instant::now();
            [
                FromWorker::Counters(process.counters.by_name()),
                FromWorker::Warnings(process.warnings()),
                FromWorker::MachineTime(process.clock.machine_us()),
            ]
        });
        for said in
            [FromWorker::Report(report)].into_iter().chain(counters.into_iter().flatten()).chain(mentioned.take())
        {
            packets.extend_from_slice(&wire::encode(&said));
        }
        net::send(&mut writer, &packets).await?;
        packets.clear();
        let is_urgent = |(report, leader): &(Report, CoordinatorId)| *leader == to || report.orphaned != was_orphaned;
        let change = async { while reports.changed().await.is_ok() && !is_urgent(&reports.borrow()) {} };
        tokio::select! {
            _ = timeout(heartbeat, change) => {}
            said = news.recv(), if leader == to => mentioned = said.ok(),
            said = last_words.recv() => mentioned = said.ok(),
        }
        if leader != to {
            news = news.resubscribe();
        }
    }
}
