//! A worker's connections to the coordinators. A thread of their own makes them and sends heartbeats, past every data queue.

use super::control_line::ControlLine;
use super::links::GIVE_UP_SILENCES;
use super::orders::{Errand, Orders};
use super::sockets;
use crate::Process;
use crate::health::{loss_meter, store_probe};
use crate::inbox::Note;
use crate::ownership::hold_input_without_record;
use anyhow::Result;
use mio::{Events, Poll, Registry, Token};
use std::collections::HashMap;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tarn_connectors::Brokers;
use tarn_connectors::lost_packets::Watched;
use tarn_connectors::retry::{Backoff, persist};
use tarn_connectors::transport::Socket;
use tarn_protocol::message::{Peer, Report, Store, StoreReach};
use tarn_protocol::worker::Tally;
use tarn_protocol::{CoordinatorId, Time, Worker};
use tarn_runtime::admission;
use tarn_runtime::clock::End;
use tarn_runtime::job::Job;
use tarn_runtime::net::{self, DialError, FromWorker, Notice, Purpose};
use tarn_runtime::polling::Polling;
use tarn_runtime::refusal::{Refusal, exit_refused};
use tarn_runtime::stores::warn_until_kafka_answers;
use tarn_runtime::threads::{self, BackgroundTask};
use tarn_threads::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, broadcast, watch};
use tokio::time::{sleep, sleep_until, timeout};

const COUNTERS_INTERVAL: Duration = Duration::from_millis(500);
/// How often the notice board is read just after a coordinator was lost.
const NOTICES_INTERVAL_MIN: Duration = Duration::from_millis(20);

pub(crate) struct CoordinatorClient {
    outbox: Outbox,
    poll: Poll,
    events: Events,
    /// Until when its reports ask for each new frontier, and how long that outlasts the need.
    awaits_frontier_until: Time,
    heartbeat_interval: Duration,
    _errands: Vec<BackgroundTask>,
    watching_brokers: Option<BackgroundTask>,
    watching_stores: Option<BackgroundTask>,
}

/// The latest of each kind. The leader is told both at once.
#[derive(Default)]
struct Hearings {
    of_kafka: StoreReach,
    of_others: StoreReach,
    tally: Arc<Mutex<Tally>>,
}

impl Hearings {
    fn joined(&mut self) -> FromWorker {
        FromWorker::StoreReach(
            self.tally.lock().complete(StoreReach([&self.of_kafka.0[..], &self.of_others.0].concat())),
        )
    }
}

/// A line lasts as long as the conversation on it.
type Lines = Vec<(CoordinatorId, Token, Weak<ControlLine>)>;

#[derive(Clone)]
struct Outbox {
    report: Arc<Mutex<Report>>,
    /// The latest report's leader.
    leader: watch::Sender<CoordinatorId>,
    lines: Arc<Mutex<Lines>>,
    /// The event loop's.
    sockets: Arc<Registry>,
    /// News for the leader alone.
    news: broadcast::Sender<FromWorker>,
    /// For every coordinator: its losses of packets, and why it is about to end.
    for_all: broadcast::Sender<FromWorker>,
    hearings: Arc<Mutex<Hearings>>,
}

impl CoordinatorClient {
    /// One that speaks to nobody.
    pub fn new(process: &Process) -> Result<CoordinatorClient> {
        let poll = Poll::new()?;
        // Heartbeats can begin before the event loop has, and a rollback places its tasks as soon as the last worker has spoken.
        let first = Report { orphaned: true, local: process.local.whole(), ..Report::default() };
        let outbox = Outbox {
            report: Arc::new(Mutex::new(first)),
            leader: watch::Sender::default(),
            lines: Arc::default(),
            sockets: Arc::new(poll.registry().try_clone()?),
            news: broadcast::Sender::new(1024),
            for_all: broadcast::Sender::new(16),
            hearings: Arc::default(),
        };
        Ok(CoordinatorClient {
            outbox,
            poll,
            events: Events::with_capacity(16),
            awaits_frontier_until: Time::ZERO,
            heartbeat_interval: process.job.config().heartbeat_interval(),
            _errands: Vec::new(),
            watching_brokers: None,
            watching_stores: None,
        })
    }

    pub fn start(process: Arc<Process>) -> Result<CoordinatorClient> {
        let client = CoordinatorClient::new(&process)?;
        let (runtime, outbox, heartbeat_interval) =
            (threads::runtime("liaison")?, &client.outbox, client.heartbeat_interval);
        let finding = BackgroundTask::start(&runtime, find_coordinators(process.clone(), outbox.clone()));
        let checking = BackgroundTask::start(&process.stores, keep_checking_stores(process.clone()));
        let report = outbox.report.clone();
        let is_leaderless = move || report.lock().orphaned;
        let holding = BackgroundTask::start(&process.stores, hold_input_without_record(process.clone(), is_leaderless));
        let (report, for_all) = (outbox.report.clone(), outbox.for_all.clone());
        let (reported, tell) =
            (move || report.lock().standing.tick, move |it| _ = for_all.send(FromWorker::Losses(it)));
        let measuring = BackgroundTask::start(&runtime, loss_meter::measure(heartbeat_interval, reported, tell));
        crate::health::watchdog::start(process, outbox.for_all.clone())?;
        Ok(CoordinatorClient { _errands: vec![finding, checking, holding, measuring], ..client })
    }

    /// It is readable when any coordinator has said something.
    pub fn sockets(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }

    /// Puts the orders that have arrived in the inbox.
    pub fn read_orders(&mut self) {
        sockets::take_events(&mut self.poll, &mut self.events);
        for event in &self.events {
            let lines = self.outbox.lines.lock();
            let ready = lines.iter().filter(|(_, token, _)| *token == event.token());
            ready
                .filter_map(|(.., line)| line.upgrade())
                .for_each(|line| line.tend(event.is_read_closed() || event.is_error()));
        }
    }

    /// The leader hears of every change. A spare gets only heartbeats and last words, until the leader goes quiet.
    pub fn report(&mut self, worker: &Worker, now: Time) {
        let mut report = worker.report(now);
        // A sink waits in every tick, and to say when it begins and ends would be two more reports each time.
        if report.awaits_frontier {
            self.awaits_frontier_until = now + self.heartbeat_interval;
        }
        report.awaits_frontier = now < self.awaits_frontier_until;
        let last = std::mem::replace(&mut *self.outbox.report.lock(), report.clone());
        if !worker.is_news(&last, &report) {
            return;
        }
        if report.leader != last.leader {
            self.outbox.leader.send_replace(report.leader);
        }
        let lines = self.outbox.lines.lock();
        let told = lines.iter().filter(|(id, ..)| *id == report.leader || report.orphaned != last.orphaned);
        for line in told.filter_map(|(.., line)| line.upgrade()) {
            line.send(|| [FromWorker::Report(report.clone())]);
        }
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
    let intervals = [NOTICES_INTERVAL_MIN, process.job.config().discovery_interval];
    let (lost, mut polling) = (Arc::new(Notify::new()), Polling::new(process.job.settings.workers, intervals, 1.3));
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
        if timeout(polling.interval(), lost.notified()).await.is_ok() {
            sleep(polling.restart()).await;
        }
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
    let (Notice { id, name, address, .. }, mut pause) = (coordinator, NOTICES_INTERVAL_MIN);
    loop {
        let purpose = Purpose::Control { to: id, from: process.me.clone(), identity: process.job.identity.clone() };
        match net::dial(&process.job, &address, purpose).await {
            Ok(stream) => {
                // The coordinator counts a worker only from its first report. A member has no time to lose.
                if *outbox.leader.borrow() == CoordinatorId::default() {
                    attempt_store_check(&process).await;
                }
                tracing::info!("connected to coordinator {name}");
                let Err(error) = converse(&process, &outbox, (id, &address), stream).await;
                tracing::warn!("lost coordinator {name}: {error:#}");
                process.inbox.offer(Note::CoordinatorReset(id));
                lost.notify_one();
                pause = NOTICES_INTERVAL_MIN;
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
    process: &Arc<Process>,
    outbox: &Outbox,
    coordinator: (CoordinatorId, &str),
    mut stream: Socket,
) -> Result<Never> {
    let patience = process.job.settings.silence * GIVE_UP_SILENCES;
    net::give_up_after(&stream, patience)?;
    net::retransmit_promptly(&stream);
    timeout(patience, process.clock.exchange(&mut stream, End::Dialed)).await??;
    let stream = stream.hand_over()?;
    let socket = stream.tcp().as_raw_fd();
    let token = Token(socket as usize);
    let mut orders = Orders::new(process.clone(), outbox.hearings.lock().tally.clone());
    let line = Arc::new(ControlLine::new(stream, Box::new(move |told| orders.take(told))));
    let _watched = Watched::new(&socket, Peer::Coordinator(coordinator.0));
    {
        let mut lines = outbox.lines.lock();
        lines.retain(|(.., line)| line.strong_count() > 0);
        lines.push((coordinator.0, token, Arc::downgrade(&line)));
    }
    sockets::watch(&outbox.sockets, socket, token)?;
    tokio::select! {
        ended = run_errands(process, coordinator, &line) => ended,
        never = send_heartbeats(process, outbox, coordinator.0, &line) => Ok(never),
    }
}

/// On a connection of its own, where no order or report is in the way.
async fn compare_clocks(process: &Process, (to, address): (CoordinatorId, &str)) -> Result<()> {
    let mut stream = net::dial(&process.job, address, Purpose::Clock { to }).await?;
    let patience = process.job.settings.silence * GIVE_UP_SILENCES;
    timeout(patience, process.clock.exchange(&mut stream, End::Dialed)).await?.map(drop)
}

async fn run_errands(process: &Process, coordinator: (CoordinatorId, &str), line: &ControlLine) -> Result<Never> {
    loop {
        match line.next_errand().await? {
            Errand::CompareClocks => compare_clocks(process, coordinator).await?,
            Errand::CheckStores(order) => {
                attempt_store_check(process).await;
                process.inbox.offer(Note::Order(*order));
            }
        }
        line.end_errand();
    }
}

/// Repeats the latest report whenever the line has been quiet for a heartbeat interval, and with any other news.
async fn send_heartbeats(process: &Process, outbox: &Outbox, to: CoordinatorId, line: &ControlLine) -> Never {
    let (mut leaders, mut news) = (outbox.leader.subscribe(), outbox.news.subscribe());
    let mut for_all = outbox.for_all.subscribe();
    let heartbeat = process.job.config().heartbeat_interval();
    let mut counted_at = Instant::now();
    let mut mentioned = None;
    let mut shown_origin_us = process.clock.machine_origin_us();
    if shown_origin_us.is_some() {
        tracing::info!("a coordinator has been shown this machine's clock, since the job has no time yet");
    }
    loop {
        // A machine that has just booted may be put right while the job waits for others.
        let jump = process.clock.jump_us(&mut shown_origin_us).map(FromWorker::ClockJumped);
        let leader = *leaders.borrow_and_update();
        let counters = (leader == to && counted_at.elapsed() >= COUNTERS_INTERVAL).then(|| {
            counted_at = Instant::now();
            [
                FromWorker::Counters(process.counters.by_name()),
                FromWorker::Warnings(process.warnings()),
                FromWorker::MachineTime(process.clock.machine_us(), process.clock.moved()),
            ]
        });
        line.send(|| {
            let report = outbox.report.lock().clone();
            let silence = process.job.settings.silence;
            let report = report.after_standstill(process.activity.standstill(silence), silence);
            let rest = counters.into_iter().flatten().chain(mentioned.take());
            jump.into_iter().chain([FromWorker::Report(report)]).chain(rest)
        });
        line.tend(false);
        let quiet = async {
            // The event loop's own reports are heartbeats too.
            while line.sent_at().elapsed() < heartbeat && (leader != to || counted_at.elapsed() < COUNTERS_INTERVAL) {
                sleep_until((line.sent_at() + heartbeat).into()).await;
            }
        };
        tokio::select! {
            () = quiet => {}
            _ = leaders.changed() => {}
            said = news.recv(), if leader == to => mentioned = said.ok(),
            said = for_all.recv() => mentioned = said.ok(),
        }
        if leader != to {
            news = news.resubscribe();
        }
    }
}
