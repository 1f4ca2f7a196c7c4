//! Carries out a sink's calls to the output and control stores, one at a time, as the protocol asks for them (rule 4).

pub(crate) mod limits;
pub(crate) mod samples;

use super::inbox::Note;
use super::{Process, ownership};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tarn_connectors::retry::{self, Backoff};
use tarn_connectors::{Error, Opener, Position, Writer};
use tarn_protocol::message::Store;
use tarn_protocol::worker::{Commit, Event};
use tarn_protocol::{Halt, Record, Role, Tick};
use tarn_runtime::continuity::former_sinks::check_inherited;
use tarn_runtime::job::Instance;
use tarn_runtime::threads::BackgroundTask;
use tarn_threads::Mutex;
use tokio::sync::{Notify, mpsc, watch};

/// Fewer appends than this for one commit of every sink are no load worth a warning.
const SPREAD_APPENDS_MIN: u32 = 256;

pub(crate) enum Call {
    Open,
    ReadOwner,
    Prepare,
    Commit(Commit),
    Flush { count: u64, closes: bool },
}

pub(crate) struct Sink {
    calls: mpsc::Sender<Call>,
    /// Whether the next commit has been asked to be prepared, and whether that is going on.
    has_prepared: bool,
    is_preparing: Arc<AtomicBool>,
    /// See [`Writer::prepares`].
    prepares: Arc<AtomicBool>,
    is_stand_in: Arc<AtomicBool>,
    has_failed: Arc<AtomicBool>,
    recorded: Recorded,
    _errand: BackgroundTask,
}

/// The last writer's [`Writer::recorded`].
type Recorded = Arc<Mutex<Option<watch::Receiver<u64>>>>;

impl Sink {
    pub fn start(process: &Arc<Process>, instance: Instance, role: Role) -> Sink {
        let ((calls, mut receiver), is_preparing) = (mpsc::channel(1), Arc::<AtomicBool>::default());
        let (has_failed, recorded) = (Arc::<AtomicBool>::default(), Recorded::default());
        let (prepares, is_stand_in) = (Arc::<AtomicBool>::default(), Arc::<AtomicBool>::default());
        let mut caller = Caller {
            process: process.clone(),
            instance,
            role,
            writer: None,
            owner_read: None,
            warning: None,
            backoff: Backoff::new("commit"),
            is_preparing: is_preparing.clone(),
            prepares: prepares.clone(),
            is_stand_in: is_stand_in.clone(),
            has_failed: has_failed.clone(),
            recorded: recorded.clone(),
        };
        let work = async move {
            while let Some(call) = caller.next_call(&mut receiver).await {
                match caller.make_watched(call).await {
                    Ok(Some(event)) => {
                        if let Event::Committed(_, confirmed, ..) = event {
                            caller.process.pending_metrics.with(|it| it.samples.confirm(role, confirmed));
                        }
                        caller.process.inbox.done(event)
                    }
                    Ok(None) => caller.process.inbox.wake(),
                    Err(reason) => caller.process.inbox.post(Note::Halt(role, reason)),
                }
            }
        };
        Sink {
            calls,
            has_prepared: false,
            is_preparing,
            prepares,
            is_stand_in,
            has_failed,
            recorded,
            _errand: BackgroundTask::start(&process.stores, work),
        }
    }

    /// Has the writer get ready for a commit, and says whether it is.
    pub fn prepare(&mut self) -> bool {
        if !self.has_prepared && self.prepares.load(Ordering::Acquire) {
            self.is_preparing.store(true, Ordering::Release);
            self.call(Call::Prepare);
        }
        !self.is_preparing.load(Ordering::Acquire)
    }

    /// See [`Writer::is_stand_in`].
    pub fn is_stand_in(&self) -> bool {
        self.is_stand_in.load(Ordering::Acquire)
    }

    /// Whether the writer has failed between calls.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Acquire)
    }

    /// See [`Writer::recorded`].
    pub fn recorded(&self) -> Option<u64> {
        self.recorded.lock().as_ref().map(|count| *count.borrow())
    }

    pub fn call(&mut self, call: Call) {
        self.has_prepared = matches!(call, Call::Prepare) || self.has_prepared && matches!(call, Call::Flush { .. });
        assert!(self.calls.try_send(call).is_ok(), "a sink makes one call at a time");
    }
}

struct Caller {
    process: Arc<Process>,
    instance: Instance,
    role: Role,
    writer: Option<Box<dyn Writer>>,
    /// The answer to the call that follows an open, which is read beside that.
    owner_read: Option<Record>,
    /// The status shows it while it is kept.
    warning: Option<Arc<str>>,
    backoff: Backoff,
    prepares: Arc<AtomicBool>,
    is_stand_in: Arc<AtomicBool>,
    is_preparing: Arc<AtomicBool>,
    has_failed: Arc<AtomicBool>,
    recorded: Recorded,
}

impl Caller {
    async fn next_call(&mut self, calls: &mut mpsc::Receiver<Call>) -> Option<Call> {
        if let Some(writer) = &mut self.writer {
            tokio::select! {
                call = calls.recv() => return call,
                () = writer.await_failure() => self.has_failed.store(true, Ordering::Release),
            }
        }
        let call = calls.recv().await;
        self.has_failed.store(false, Ordering::Release);
        call
    }

    /// Kafka's client keeps watch by itself.
    async fn make_watched(&mut self, call: Call) -> Result<Option<Event>, Halt> {
        if !self.writes_table() {
            return self.make(call).await;
        }
        self.process.clone().doubts.during(Store::Tables, self.make(call)).await
    }

    fn writes_table(&self) -> bool {
        self.process.job.writes_table(self.role.task)
    }

    async fn make(&mut self, call: Call) -> Result<Option<Event>, Halt> {
        let (role, owner_read) = (self.role, self.owner_read.take());
        match call {
            Call::Open => self.open().await.map(Some),
            Call::ReadOwner => match owner_read {
                Some(record) => Ok(Some(Event::OwnerRead(role, record))),
                None => Ok(Some(Event::OwnerRead(role, self.read_owner().await?))),
            },
            Call::Prepare => {
                self.writer().prepare().await;
                self.is_preparing.store(false, Ordering::Release);
                Ok(None)
            }
            Call::Commit(Commit { frames, count, frontier, settles }) => {
                // Opening again would take the control store, without which output must go on.
                if self.writer().has_expired() && self.writer().renew().await.is_err() {
                    self.writer = None;
                    return Ok(Some(Event::CommitFailed(role)));
                }
                self.process.pending_metrics.with(|it| it.samples.given(role, &frames, count));
                let outcome = self.writer().commit_and_settle(&frames, Position { count, frontier }, settles).await;
                let event = self.conclude(outcome, count).await?;
                if matches!(event, Event::Committed(_, confirmed, _) if confirmed == count) {
                    self.warn_if_spread();
                    self.warning = self.writer().trouble().map(retry::warn_while_kept);
                }
                Ok(Some(event))
            }
            Call::Flush { count, closes } => {
                let outcome = self.writer().flush(count, closes).await.map(|()| Tick::ZERO);
                self.conclude(outcome, count).await.map(Some)
            }
        }
    }

    fn writer(&mut self) -> &mut dyn Writer {
        self.writer.as_deref_mut().expect("a sink opens before it commits")
    }

    /// What to tell the protocol of a call after which the writer has been given `count` frames.
    async fn conclude(&mut self, outcome: tarn_connectors::Result<Tick>, count: u64) -> Result<Event, Halt> {
        match outcome {
            Ok(settled) => {
                self.backoff.reset();
                Ok(Event::Committed(self.role, self.writer().partial().map_or(count, |partial| partial.start), settled))
            }
            Err(Error::Fatal(reason)) => Err(reason),
            Err(error) => {
                self.process.counters.refused_commits.add(matches!(error, Error::Fenced).into());
                self.writer = None;
                self.backoff.wait(error).await;
                Ok(Event::CommitFailed(self.role))
            }
        }
    }

    /// Kafka's cost is in appends, and a commit makes one for each partition that it goes to.
    fn warn_if_spread(&self) {
        let job = &self.process.job;
        let sinks = job.plan.vertices[job.topology.locate(self.role.task).0.0].shape.parallelism;
        let Some((written, topic, partitions)) = self.writer.as_ref().and_then(|writer| writer.spread()) else {
            return;
        };
        if written * sinks >= SPREAD_APPENDS_MIN.max(4 * partitions) {
            retry::warn_for_good(format!(
                "must spread each commit over many partitions of topic {topic:?}, which multiplies the brokers' work; key the \
                 messages as the last key_by does, by text or by bytes such as a number's big-endian ones, and give the \
                 topic a multiple of {sinks} partitions"
            ));
        }
    }

    async fn open(&mut self) -> Result<Event, Halt> {
        let mut backoff = Backoff::new("open a sink");
        loop {
            let (output, numbered, reading) = (self.instance.stores.output.clone(), Notify::new(), self.read_owner());
            let (role, may_stand_in) = (self.role, !self.process.job.topology.settles(self.role.task));
            let open = async {
                let opened = output.open_for(role, Opener { numbered: &numbered, may_stand_in }).await?;
                numbered.notify_one();
                Ok(opened)
            };
            let read = async {
                numbered.notified().await;
                Ok(reading.await)
            };
            match tokio::try_join!(open, read) {
                Ok(((writer, position), owner_read)) => {
                    self.owner_read = Some(owner_read?);
                    self.check_inherited(position).await?;
                    self.prepares.store(writer.prepares(), Ordering::Release);
                    self.is_stand_in.store(writer.is_stand_in(), Ordering::Release);
                    *self.recorded.lock() = writer.recorded();
                    let found = self.writer.insert(writer).partial().unwrap_or(position.count..position.count);
                    return Ok(Event::SinkOpened(self.role, found, position.frontier));
                }
                Err(Error::Fatal(reason)) => return Err(reason),
                Err(error) => backoff.wait(error).await,
            }
            // Each try fences, so one that may have been replaced meanwhile must find out first.
            let record = self.read_owner().await?;
            if !record.assignment.is_primary(self.role) {
                return Ok(Event::OwnerRead(self.role, record));
            }
        }
    }

    /// In Kafka a sink inherits its forebear's receipts, and has checked those.
    async fn check_inherited(&mut self, position: Position) -> Result<(), Halt> {
        let (job, instance, sink) = (&self.process.job, &self.instance, (self.role.task, self.writes_table()));
        if !sink.1 && instance.stores.kafka.is_some() {
            return Ok(());
        }
        let check = || check_inherited(job, instance, sink, position);
        retry::persist("check what earlier versions of the job have committed", check).await
    }

    fn read_owner(&self) -> impl Future<Output = Result<Record, Halt>> + use<> {
        let claims = &self.instance.stores.claims;
        // Rule 13: a copy of the control store would name its own sinks as the owners just as well.
        let claim = if self.writes_table() { claims.tables.clone() } else { claims.streams.clone() };
        let (process, instance, role) = (self.process.clone(), self.instance.clone(), self.role);
        async move { ownership::read_record(&process, &instance, role, claim.as_deref()).await }
    }
}
