//! The coordinator process. One thread runs all but its HTTP: it carries no data, and its work for each tick is small.

mod connections;
pub(crate) mod crash_loops;
mod discovery;
mod fencing;
mod input;
mod operations;
mod status;
mod store_io;
mod timekeeping;

use anyhow::{Result, bail, ensure};
use axum::http::StatusCode;
use connections::Line;
use crash_loops::CrashLoops;
use fencing::WantedFence;
use status::history::{HistoryView, RecentHistory};
use status::timeline::Timeline;
use status::view::View;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::etcd;
use tarn_plan::program::Program;
use tarn_protocol::coordinator::Action;
use tarn_protocol::message::Order;
use tarn_protocol::{Assignment, Coordinator, CoordinatorId, Epoch, Halt, Record, Stamp, Tick, Time, WorkerId};
use tarn_runtime::clock::Clock;
use tarn_runtime::continuity::deletions;
use tarn_runtime::job::{Instance, Job};
use tarn_runtime::net::{self, FromWorker, Notice};
use tarn_runtime::refusal::{Refusal, exit_refused};
use tarn_runtime::settings::Settings;
use tarn_runtime::threads::{self, BackgroundTask};
use tarn_runtime::{admission, migration, record_recovery};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, mpsc, oneshot, watch};

/// Connections wait when this many notes are unread.
const NOTES_MAX: usize = 4096;

/// What the coordinator's tasks share.
struct Process {
    job: Arc<Job>,
    me: Notice,
    clock: Clock,
    clock_lead: tarn_threads::Mutex<timekeeping::Leads>,
    /// Why the job may take no more steps by its time. That lasts as long as any of its processes.
    wrong_time: std::sync::OnceLock<String>,
    notes: mpsc::Sender<Note>,
    /// The notice board as last read.
    notices: watch::Sender<Vec<Notice>>,
    /// The latest record, while this coordinator leads.
    led: watch::Sender<Option<Record>>,
    /// For each input stream, where its partitions ended a moment ago.
    input_ends: tarn_threads::Mutex<BTreeMap<String, Vec<u64>>>,
    successors: operations::upgrade::Successors,
    savepoints: operations::savepoint::Savepoints,
    edits: operations::edit::Edits,
    models: operations::models::Models,
    /// The last checkpoint for which it has both trimmed the ledger and removed the older checkpoints.
    tidied: watch::Sender<Tick>,
    /// The generation whose sources' origins it has seen to be in the control store.
    origins_noted_in: tarn_threads::Mutex<Option<tarn_protocol::Epoch>>,
    sink_fenced: Notify,
    failing_swaps: store_io::FailingSwaps,
    queries: operations::query::Shared,
    tidying_warnings: store_io::TidyingWarnings,
    shown_totals: tarn_threads::Mutex<tarn_runtime::status::ShownTotals>,
}

/// Something that has happened in another task.
#[allow(clippy::large_enum_variant, reason = "nearly every note is a worker's report")]
enum Note {
    Joined(Line),
    /// From the worker's connection with this number.
    Said(WorkerId, u64, FromWorker),
    Left {
        worker: WorkerId,
        line: u64,
        reset: bool,
    },
    /// The answer to a read or a swap.
    Store(tarn_connectors::Result<Record>),
    SinkFenced,
    SinksFenced(Epoch, Result<Tick, Halt>),
    /// The output's claim has reached this epoch.
    Claimed(Epoch),
    LedgerMarked(Vec<u64>),
    /// With the warning, if the checkpoint is not whole.
    CheckpointInspected(Tick, Option<Arc<str>>),
    /// In the comparison of stores that began at this time.
    StoresAnswered(Time),
    LeaderAnswered(Time),
    Leads(Reply<()>),
    /// See [`Coordinator::want_checkpoint`].
    WantCheckpoint(Option<Tick>, Reply<Tick>),
    /// All that are connected, members or not.
    Workers(Reply<Vec<tarn_protocol::Member>>),
    View(Reply<View>),
    History(Reply<HistoryView>),
    Admin(operations::admin::Request, Reply<operations::admin::Outcome>),
    /// With the id of the waiver that the operator consents to, if any.
    Recover(Option<u64>, Reply<operations::recover::Case>),
}

/// Gets the answer if this is the leader, and otherwise who is, as far as it knows. A leader in doubt names itself.
type Reply<T> = oneshot::Sender<Result<T, CoordinatorId>>;

struct CoordinatorLoop {
    process: Arc<Process>,
    coordinator: Coordinator,
    lines: BTreeMap<WorkerId, Line>,
    /// The last assignment that was sent to them all.
    announced: Arc<Assignment>,
    timeline: Timeline,
    recent: RecentHistory,
    crash_loops: CrashLoops,
    instance: Option<Instance>,
    /// Where the object store's slow work is done.
    bulk: threads::Bulk,
    /// One call of each kind at a time.
    store_call: Option<BackgroundTask>,
    fencing: Option<BackgroundTask>,
    claiming: Option<BackgroundTask>,
    following_input: Option<BackgroundTask>,
    keeping_time: Option<BackgroundTask>,
    marking: Option<BackgroundTask>,
    inspecting: Option<BackgroundTask>,
    comparing: Option<BackgroundTask>,
    tidying: Option<BackgroundTask>,
    wanted_fence: Option<WantedFence>,
    /// Keeps in the status why the last checkpoint was given up.
    checkpoint_warning: Option<Arc<str>>,
    /// Why the output can never be claimed or its sinks fenced, until that is stored.
    halt: Option<(Epoch, Halt)>,
    /// The upgrade, by the epoch in which it was asked for, whose first checkpoint is complete.
    saved_ahead_for: Option<Epoch>,
}

/// Runs a coordinator until it fails or is sent SIGTERM. It has nothing to hand over: the workers see their connections
/// close and tell the spares, one of which takes the lead at once.
pub fn run(settings: Settings, program: Arc<dyn Program>) -> Result<()> {
    tarn_threads::become_event_loop();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut terminate, silence) = (signal(SignalKind::terminate())?, settings.silence);
        let dismissal = async {
            terminate.recv().await;
            // In a rolling restart the spare may have just started, and it bids for nothing in its first silence.
            let _ = tokio::time::timeout(silence, terminate.recv()).await;
        };
        tokio::select! {
            ended = serve(settings, program) => ended,
            () = dismissal => threads::exit("it was asked to"),
        }
    })
}

async fn serve(settings: Settings, program: Arc<dyn Program>) -> Result<()> {
    let job = Arc::new(Job::new(settings, program)?);
    let (settings, here) = (&job.settings, Handle::current());
    // Answers may be megabytes long, and ticks must not wait for them.
    let answering = threads::runtime("http")?;
    let listen_there = |address| {
        let _inside = answering.enter();
        if settings.http_is_reserved { net::listen_on_reserved(address) } else { net::listen(address) }
    };
    let listen = || anyhow::Ok((net::listen(settings.listen)?, settings.http.map(listen_there).transpose()?));
    let clock = Clock::start();
    // A record that cannot be read is refused while it awaits its turn, so that the running job hears why.
    let had_stopped =
        settings.upgrade && admission::read_record(&job).await.is_ok_and(|it| it.progress.awaits_successor());
    let is_successor =
        settings.upgrade && admission::upgrade::await_turn(&job, &clock, false, || async { Ok(None) }).await?;
    let mut _dismissing = None;
    if is_successor {
        let (job, old) = (job.clone(), admission::upgrade::list_processes(&job).await?);
        _dismissing = Some(BackgroundTask::start(&here, async move { admission::upgrade::dismiss(&job, &old).await }));
    }
    // A successor takes no port before its turn, even a free one: the old process may only be restarting.
    let (listener, web) = admission::upgrade::take_over(&job, listen).await?;
    let me = Notice {
        id: CoordinatorId(rand::random()),
        name: settings.name.clone(),
        address: settings.advertised(listener.local_addr()?),
        http: web.as_ref().map(|web| anyhow::Ok(status::http::advertised(settings, web.local_addr()?))).transpose()?,
        pid: std::process::id(),
        identity: job.identity.clone(),
        fingerprint: Some(job.fingerprint),
        renewals: 0,
    };
    job.store_check.identify(me.id);
    tracing::info!("coordinator {} is listening at {}", me.name, me.address);
    let (notes, mut inbox) = mpsc::channel(NOTES_MAX);
    let mut coordinator = Coordinator::new(me.id, job.description.clone(), job.config(), job.topology.clone())
        .with_identity(job.identity.to_stored(), job.build().version())
        .on_host(job.settings.host.clone())
        .in_zone(job.settings.zone.clone());
    let (clock, (notices, led, input_ends, successors, sink_fenced)) = (clock.restarted(), Default::default());
    let process = Arc::new(Process {
        savepoints: Default::default(),
        edits: Default::default(),
        models: Default::default(),
        tidied: Default::default(),
        failing_swaps: Default::default(),
        queries: Default::default(),
        tidying_warnings: Default::default(),
        shown_totals: Default::default(),
        job,
        me,
        clock,
        clock_lead: Default::default(),
        wrong_time: Default::default(),
        notes,
        notices,
        led,
        input_ends,
        origins_noted_in: Default::default(),
        successors,
        sink_fenced,
    });
    let _attending = BackgroundTask::start(&here, connections::serve(process.clone(), listener));
    let _serving = web.map(|web| BackgroundTask::start(&answering, status::http::serve(process.clone(), web)));
    let _warning = BackgroundTask::start(&here, warn_until_kafka_answers(process.clone()));
    // A successor has been vetted already, and the processes that it might meet are those that it is dismissing.
    if is_successor {
        // A job that has only just stopped for it has missed no deletion, and its output is waiting.
        let reload = match had_stopped {
            true => deletions::vet(&process.job, &admission::read_record(&process.job).await?).await?,
            false => None,
        };
        migration::migrate(&process.job).await?;
        if let Some(reload) = reload {
            reload.carry_out(&process.job).await?;
        }
        coordinator.succeed();
    } else {
        admit(&process, &mut inbox, &mut coordinator).await?;
    }
    let _checking = BackgroundTask::start(&here, keep_checking_stores(process.clone()));
    let _noting = BackgroundTask::start(&here, admission::rollout::note_turn(process.job.clone()));
    let _keeping_models = BackgroundTask::start(&answering, operations::models::keep(process.clone()));
    let _announcing = BackgroundTask::start(&here, discovery::tend(process.clone()));
    let mut leader_loop = CoordinatorLoop {
        process,
        coordinator,
        lines: BTreeMap::new(),
        announced: Arc::default(),
        timeline: Timeline::default(),
        recent: RecentHistory::default(),
        crash_loops: CrashLoops::default(),
        instance: None,
        bulk: threads::Bulk::new()?,
        store_call: None,
        fencing: None,
        claiming: None,
        following_input: None,
        keeping_time: None,
        marking: None,
        inspecting: None,
        comparing: None,
        tidying: None,
        wanted_fence: None,
        checkpoint_warning: None,
        halt: None,
        saved_ahead_for: None,
    };
    let mut alarm = Box::pin(tokio::time::sleep(std::time::Duration::ZERO));
    loop {
        let must_poll = tokio::select! {
            biased;
            () = &mut alarm => true,
            Some(note) = inbox.recv() => leader_loop.take(note)?,
        };
        if must_poll {
            // Whatever has already arrived counts in this decision.
            for _ in 0..inbox.len() {
                leader_loop.take(inbox.try_recv()?)?;
            }
            leader_loop.poll();
            alarm.as_mut().reset(leader_loop.process.clock.instant(leader_loop.coordinator.next_poll_at()).into());
        }
        while let Some(action) = leader_loop.coordinator.poll_action() {
            leader_loop.perform(action);
        }
    }
}

/// How soon a coordinator that etcd has turned away asks again.
const READMISSION_INTERVAL: Duration = Duration::from_secs(2);

/// Returns once this coordinator may take part in the job.
async fn admit(process: &Process, inbox: &mut mpsc::Receiver<Note>, coordinator: &mut Coordinator) -> Result<()> {
    let vet = async || {
        let news = admission::import::carry_out_unattended(&process.job).await?;
        news.iter().for_each(|news| tracing::info!("{news}"));
        record_recovery::vet(&process.job, &admission::read_record(&process.job).await?).await
    };
    let mut refused = None::<String>;
    loop {
        let answer = async {
            match &refused {
                Some(reason) => explain_refusal(inbox, reason.clone()).await,
                None => turn_away(inbox).await,
            }
        };
        let vetting = async {
            match &refused {
                // A right or a password can be put back, with no change to this process.
                Some(reason) if reason.contains(etcd::REFUSAL_END) => tokio::time::sleep(READMISSION_INTERVAL).await,
                Some(_) => std::future::pending().await,
                None => {}
            }
            vet().await
        };
        match tokio::select! { vetted = vetting => vetted, () = answer => Ok(()) } {
            Err(Refusal(reason)) if process.me.http.is_some() => {
                if refused.as_ref() != Some(&reason) {
                    tracing::error!("the job cannot start: {reason}");
                }
                refused = Some(reason);
            }
            vetted => break vetted?,
        }
    }
    let check_in = async {
        let (record, reload) = store_io::check_in(&process.job).await?;
        admission::check_coordinator(&process.job, &process.me).await?;
        migration::migrate(&process.job).await?;
        if let Some(reload) = reload {
            reload.carry_out(&process.job).await?;
        }
        anyhow::Ok(record)
    };
    tokio::select! {
        checked = check_in => {
            let record = checked?;
            coordinator.allow_replay(&record);
            if admission::upgrade::was_stopped_by_other_code(&process.job, &record) {
                coordinator.succeed();
            }
        }
        () = turn_away(inbox) => {}
    }
    Ok(())
}

async fn warn_until_kafka_answers(process: Arc<Process>) {
    tarn_runtime::stores::warn_until_kafka_answers(&process.job).await
}

async fn keep_checking_stores(process: Arc<Process>) {
    exit_refused(process.job.store_check.keep_up(&process.job).await)
}

/// The job cannot run, and this coordinator may store nothing. It stays up all the same, so that the status says why.
async fn explain_refusal(inbox: &mut mpsc::Receiver<Note>, reason: String) {
    loop {
        match inbox.recv().await.expect("the process holds a sender") {
            Note::View(reply) => drop(reply.send(Ok(View::of_refusal(reason.clone())))),
            Note::Admin(_, reply) => drop(reply.send(Ok(Err((StatusCode::CONFLICT, reason.clone()))))),
            Note::Recover(_, reply) => {
                drop(reply.send(Ok(operations::recover::Case::Settled(Err((StatusCode::CONFLICT, reason.clone()))))))
            }
            _ => {}
        }
    }
}

/// Drops every note, so that whoever asks for the status is told that this is no leader.
async fn turn_away(inbox: &mut mpsc::Receiver<Note>) {
    while inbox.recv().await.is_some() {}
}

impl CoordinatorLoop {
    /// Returns whether the note should be acted on before the next tick.
    fn take(&mut self, note: Note) -> Result<bool> {
        let now = self.process.clock.now();
        match note {
            Note::Joined(line) => drop(self.lines.insert(line.member.id, line)),
            Note::Said(worker, number, said) => {
                let Some(line) = self.lines.get_mut(&worker).filter(|line| line.number == number) else {
                    return Ok(false);
                };
                match said {
                    FromWorker::Report(report) => {
                        line.is_leaving = report.leaving;
                        self.coordinator.on_report(now, &line.member, report)
                    }
                    FromWorker::Warnings(warnings) => line.warnings = warnings,
                    FromWorker::LoadReport(effort) => self.coordinator.on_effort(now, worker, *effort),
                    FromWorker::StoreReach(hearing) => self.coordinator.on_hearing(now, worker, hearing),
                    FromWorker::Tallies(tallies) => self.coordinator.on_tallies(now, worker, tallies),
                    FromWorker::Losses(losses) => self.coordinator.on_losses(now, worker, losses),
                    FromWorker::Counters(counters) => line.measures.counters = Arc::new(counters),
                    FromWorker::Stages(report) => line.measures.stages = report,
                    FromWorker::Readings(mut readings) => {
                        self.recent.take_events(&self.process.clock, &line.member.name, &mut readings);
                        (line.measures.readings, line.measures.read_at) = (readings.into(), Some(now));
                    }
                    FromWorker::Reached(incarnation, phase) => self.timeline.reached(now, incarnation, phase),
                    FromWorker::WantsCheckpoint(after) => {
                        if self.coordinator.is_leader() {
                            self.coordinator.want_checkpoint(Some(after));
                        }
                    }
                    FromWorker::ClockJumped(by_us) => {
                        line.clock.jump(by_us);
                        tracing::info!("the clock of {} has been set by {:+} s", line.member.name, by_us / 1_000_000);
                    }
                    FromWorker::MachineTime(unix_us, moved) => {
                        moved.into_iter().for_each(|moved| self.process.clock.hear_of(moved));
                        timekeeping::vote(&self.process, &line.member.host, unix_us)
                    }
                    FromWorker::Lost { stage, offence } => self.crash_loops.note(&line.member, stage, offence),
                    FromWorker::EarlierDeath(note, age) => {
                        self.crash_loops.note_earlier(*note, age, &self.coordinator.record().assignment)
                    }
                    FromWorker::LostToThread { thread, offence } => {
                        self.crash_loops.note_thread(&line.member, thread, offence)
                    }
                }
            }
            Note::Left { worker, line, reset } => {
                if self.lines.get(&worker).is_some_and(|own| own.number == line) {
                    self.lines.remove(&worker);
                    if reset {
                        self.coordinator.on_reset(worker);
                        return Ok(true);
                    }
                }
            }
            Note::Store(Ok(record)) => {
                self.adopt(record)?;
                return Ok(true);
            }
            Note::Store(Err(tarn_connectors::Error::Fatal(reason))) => bail!(Refusal::from(reason)),
            Note::Store(Err(_)) => self.coordinator.on_store(now, None),
            Note::SinkFenced => {
                self.coordinator.on_sink_fenced(now);
                self.process.sink_fenced.notify_waiters();
            }
            Note::SinksFenced(rollback, Ok(highest)) => self.coordinator.on_sinks_fenced(rollback, highest),
            Note::SinksFenced(rollback, Err(reason)) => self.halt = Some((rollback, reason)),
            Note::Claimed(epoch) => self.coordinator.on_claimed(epoch),
            Note::LedgerMarked(mark) => self.coordinator.on_ledger_marked(mark),
            Note::CheckpointInspected(checkpoint, warning) => {
                self.coordinator.on_checkpoint_inspected(now, checkpoint, warning.is_none());
                self.checkpoint_warning = warning;
                return Ok(true);
            }
            Note::StoresAnswered(asked_at) => self.coordinator.on_stores_answered(now, asked_at),
            Note::LeaderAnswered(asked_at) => self.coordinator.on_leader_answered(asked_at),
            Note::Leads(reply) => drop(reply.send(self.as_leader(|| ()))),
            Note::WantCheckpoint(after, reply) => {
                _ = reply.send(self.as_leader(|| ()).map(|()| self.coordinator.want_checkpoint(after)));
            }
            Note::Workers(reply) => {
                drop(reply.send(self.as_leader(|| self.lines.values().map(|line| line.member.clone()).collect())))
            }
            Note::View(reply) => drop(reply.send(self.as_leader(|| self.view()))),
            Note::History(reply) => drop(reply.send(self.as_leader(|| self.recent.history(&self.process.clock)))),
            Note::Recover(consent, reply) => drop(reply.send(self.as_leader(|| self.case_for_recovery(consent)))),
            Note::Admin(request, reply) => drop(reply.send(self.as_leader(|| ()).map(|()| self.administer(request)))),
        }
        Ok(false)
    }

    fn as_leader<T>(&self, answer: impl FnOnce() -> T) -> Result<T, CoordinatorId> {
        let leads = self.coordinator.is_leader() && !self.coordinator.doubts_lead(self.process.clock.now());
        leads.then(answer).ok_or(self.coordinator.record().assignment.leader)
    }

    fn adopt(&mut self, record: Record) -> Result<()> {
        if record.assignment.reshaped != self.coordinator.record().assignment.reshaped {
            self.name_forebears(&record);
        }
        let (Process { job, clock, .. }, old) = (&*self.process, self.coordinator.record().clone());
        let is_same_run = old.version == 0 || record.assignment.instance == old.assignment.instance;
        ensure!(
            is_same_run && record.version >= old.version,
            "the control store has lost this job's record: it was at version {}, and is now at {}",
            old.version,
            record.version
        );
        job.check_against(&record)?;
        admission::refuse_return_in_upgrade(job, &record)?;
        // A job of other logic had no process left when this one started. It has one now, or has taken over since.
        // But a successor has to expect that the stopped job's spare takes the lead just before it is dismissed.
        let is_expected = job.settings.upgrade && record.progress.awaits_successor();
        if old.version > 0 && record.version > old.version && !is_expected {
            admission::conflict(job, &record).map_or(Ok(()), Err)?;
        }
        let (was, is) = (&old.assignment, &record.assignment);
        if old.version > 0 && was.leader != is.leader && was.rollback != is.rollback {
            // It has slept through what may have been a restart of the whole job.
            job.store_check.doubt();
        }
        let generation = record.assignment.generation();
        if record.version > 0 && self.instance.as_ref().is_none_or(|old| old.generation != generation) {
            // A mark of one ledger must not trim its replacement.
            (self.instance, self.marking) = (Some(job.instance_of(&record.assignment)?), None);
        }
        if record.version > old.version {
            self.crash_loops.follow(&old, &record);
        }
        self.coordinator.on_store(clock.now(), Some(record));
        ensure!(!self.coordinator.is_shut_out(), Refusal("another version of the job has taken over".into()));
        if self.coordinator.is_leader() {
            self.timeline.stored(clock, &old, self.coordinator.record());
        } else {
            // A deposed leader's fences would only get in the new one's way.
            (self.fencing, self.checkpoint_warning) = (None, None);
        }
        // A checkpoint that a rollback has undone must not be backed up afterwards.
        self.inspecting.take_if(|_| !self.coordinator.awaits_inspection());
        self.comparing.take_if(|_| !self.coordinator.awaits_comparison());
        self.follow_with_claim();
        Ok(())
    }

    /// A rollback makes the first claim. From then on the leader renews it, until the job ends.
    fn follow_with_claim(&mut self) {
        let led = self.coordinator.is_leader().then(|| self.coordinator.record().clone());
        let is_running = led.as_ref().is_some_and(|led| led.progress.target.is_some() && !led.progress.has_ended());
        self.process.led.send_if_modified(|held| {
            let version = |record: &Option<Record>| record.as_ref().map(|record| record.version);
            version(&std::mem::replace(held, led)) != version(held)
        });
        match self.instance.as_ref().filter(|_| is_running) {
            Some(instance) => {
                let renew = || fencing::claiming::keep_renewing(self.process.clone(), instance.clone());
                self.claiming.get_or_insert_with(|| BackgroundTask::start(&Handle::current(), renew()));
                let follow = || input::follow(self.process.clone(), instance.clone());
                self.following_input.get_or_insert_with(|| BackgroundTask::start(&Handle::current(), follow()));
                let keep_time = || timekeeping::keep_up(self.process.clone(), instance.clone());
                self.keeping_time.get_or_insert_with(|| BackgroundTask::start(&Handle::current(), keep_time()));
            }
            None => (self.claiming, self.following_input, self.keeping_time) = (None, None, None),
        }
    }

    fn poll(&mut self) {
        let now = self.process.clock.now();
        self.coordinator.set_clock(now, Stamp(self.process.clock.unix_us() / 1000));
        if let Some((rollback, reason)) = &self.halt {
            self.coordinator.halt(now, *rollback, reason.clone());
        }
        if let Some(reason) = self.process.wrong_time.get() {
            self.coordinator.halt(now, self.coordinator.record().assignment.rollback, reason.clone().into());
        }
        if self.coordinator.record().progress.has_ended() {
            // Whatever runs next may be other code.
            self.crash_loops = CrashLoops::default();
        }
        if self.coordinator.is_leader() {
            let Record { assignment, progress, .. } = self.coordinator.record();
            self.crash_loops.watch(Instant::now(), assignment, self.coordinator.frontier());
            if !progress.has_ended() {
                self.crash_loops.keep(&*self.process.job.control, &self.process.clock, assignment);
            }
            // Before any assignment that would have a worker run the stage.
            self.lines.values_mut().for_each(|line| line.tell_ban(self.crash_loops.ban()));
        } else {
            self.crash_loops.lift_ban();
        }
        if self.process.clock.chosen_at_us().is_none() && self.leads_all_of_a_running_job() {
            // The leader that chose a time died before it had told anyone. The next rollback reports any dispute.
            let _ = self.choose_time();
        }
        self.fence_once_clocks_agree();
        self.coordinator.poll(now);
        self.timeline.watch(now, &self.coordinator, self.process.job.settings.tolerate as usize);
        self.recent.watch(now, &self.process.clock, &self.coordinator, &self.process.me.name);
    }

    fn leads_all_of_a_running_job(&self) -> bool {
        let Record { assignment, progress, .. } = self.coordinator.record();
        let is_running = self.coordinator.is_leader() && progress.target.is_some() && !progress.has_ended();
        is_running && assignment.members.iter().all(|member| self.lines.contains_key(&member.id))
    }

    fn choose_time(&self) -> Result<(), String> {
        let others = self.lines.values().map(|line| (&line.member.host[..], line.clock));
        self.process.clock.choose(&self.process.job.settings.host, others)
    }

    fn perform(&mut self, action: Action) {
        let (process, here) = (self.process.clone(), Handle::current());
        let instance = || self.instance.clone().expect("it acts only once it has read a record");
        let is_idle = |background: &Option<BackgroundTask>| background.as_ref().is_none_or(BackgroundTask::is_finished);
        match action {
            Action::Broadcast(order) => {
                connections::send(self.lines.values_mut(), &order, &self.announced);
                if let Order::Assign(record) = order {
                    self.announced = record.assignment;
                }
            }
            Action::Send(worker, order) => {
                connections::send(self.lines.get_mut(&worker).into_iter(), &order, &self.announced)
            }
            Action::ExplainEviction(evidence) => self.timeline.explain_next(evidence),
            Action::Read => self.store_call = Some(BackgroundTask::start(&here, store_io::read(process))),
            Action::Swap { record, new_epoch, cause } => {
                self.timeline.proposed(process.clock.now(), cause);
                self.store_call = Some(BackgroundTask::start(&here, store_io::swap(process, record, new_epoch)));
            }
            Action::FenceSinks { rollback, sinks, is_new } => {
                self.wanted_fence = Some(WantedFence { rollback, sinks, is_new, warning: None });
                self.fence_once_clocks_agree();
            }
            Action::MarkLedger if is_idle(&self.marking) => {
                self.marking = Some(BackgroundTask::start(&here, store_io::mark(process, instance())));
            }
            Action::InspectCheckpoint(checkpoint) => {
                let inspect = store_io::inspect(process, instance(), checkpoint, self.coordinator.record().clone());
                self.inspecting = Some(self.bulk.start(inspect));
            }
            Action::CompareStores { asked_at } => {
                let Assignment { leader, instance, .. } = *self.coordinator.record().assignment;
                self.comparing = Some(BackgroundTask::start(
                    &here,
                    fencing::store_probe::compare(process, leader, instance, asked_at),
                ));
            }
            Action::Tidy { checkpoint, mark } if is_idle(&self.tidying) => {
                let tidy =
                    store_io::tidy(process, instance(), checkpoint, mark, self.coordinator.record().progress.phase);
                self.tidying = Some(self.bulk.start(tidy));
            }
            // The next one does this one's work too.
            Action::MarkLedger | Action::Tidy { .. } => {}
        }
    }
}
