//! Carries out a sink's calls to the output and control stores, one at a time, as the protocol asks for them (rule 4).

use super::Process;
use super::inbox::Note;
use crate::history;
use crate::job::Instance;
use crate::retry::{Backoff, persist};
use crate::threads::Errand;
use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tarn_connectors::{Error, Position, Writer};
use tarn_protocol::Role;
use tarn_protocol::worker::Event;
use tokio::sync::mpsc;

pub(super) enum Call {
    Open,
    ReadOwner,
    Prepare,
    Commit(Vec<Bytes>, Position),
}

pub(super) struct Sink {
    calls: mpsc::Sender<Call>,
    /// Whether the next commit has been asked to be prepared, and whether that is going on.
    has_prepared: bool,
    is_preparing: Arc<AtomicBool>,
    _errand: Errand,
}

impl Sink {
    pub fn start(process: &Arc<Process>, instance: Instance, role: Role) -> Sink {
        let ((calls, mut receiver), is_preparing) = (mpsc::channel(1), Arc::<AtomicBool>::default());
        let mut caller = Caller {
            process: process.clone(),
            instance,
            role,
            writer: None,
            backoff: Backoff::new("commit"),
            is_preparing: is_preparing.clone(),
        };
        let work = async move {
            while let Some(call) = receiver.recv().await {
                match caller.make(call).await {
                    Ok(Some(event)) => caller.process.inbox.done(event),
                    Ok(None) => caller.process.inbox.wake(),
                    Err(reason) => caller.process.inbox.post(Note::Halt(role, reason)),
                }
            }
        };
        Sink { calls, has_prepared: false, is_preparing, _errand: Errand::start(&process.stores, work) }
    }

    /// Has the writer get ready for a commit, and says whether it is.
    pub fn prepare(&mut self) -> bool {
        if !self.has_prepared {
            self.is_preparing.store(true, Ordering::Release);
            self.call(Call::Prepare);
        }
        !self.is_preparing.load(Ordering::Acquire)
    }

    pub fn call(&mut self, call: Call) {
        self.has_prepared = matches!(call, Call::Prepare);
        assert!(self.calls.try_send(call).is_ok(), "a sink makes one call at a time");
    }
}

struct Caller {
    process: Arc<Process>,
    instance: Instance,
    role: Role,
    writer: Option<Box<dyn Writer>>,
    backoff: Backoff,
    is_preparing: Arc<AtomicBool>,
}

impl Caller {
    async fn make(&mut self, call: Call) -> Result<Option<Event>, String> {
        let role = self.role;
        match call {
            Call::Open => self.open().await.map(Some),
            Call::ReadOwner => Ok(Some(Event::OwnerRead(role, self.read_owner().await?))),
            Call::Prepare => {
                self.writer.as_mut().expect("a sink opens before it commits").prepare().await;
                self.is_preparing.store(false, Ordering::Release);
                Ok(None)
            }
            Call::Commit(frames, position) => {
                match self.writer.as_mut().expect("a sink opens before it commits").commit(&frames, position).await {
                    Ok(()) => {
                        self.backoff.reset();
                        self.process.tray.lock().committed(frames);
                        Ok(Some(Event::Committed(role)))
                    }
                    Err(Error::Fatal(reason)) => Err(reason),
                    Err(error) => {
                        self.process.counters.refused_commits.add(matches!(error, Error::Fenced).into());
                        self.writer = None;
                        self.backoff.wait(error).await;
                        Ok(Some(Event::CommitFailed(role)))
                    }
                }
            }
        }
    }

    async fn open(&mut self) -> Result<Event, String> {
        let mut backoff = Backoff::new("open a sink");
        loop {
            match self.instance.stores.output.open(self.role).await {
                Ok((writer, position)) => {
                    self.writer = Some(writer);
                    return Ok(Event::SinkOpened(self.role, position.count, position.frontier));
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

    async fn read_owner(&mut self) -> Result<tarn_protocol::Record, String> {
        let job = &self.process.job;
        let (claims, vertex) = (&self.instance.stores.claims, job.topology.locate(self.role.task).0);
        // Rule 13: a copy of the control store would name its own sinks as the owners just as well.
        let record = match if job.plan.vertices[vertex.0].table.is_some() { &claims.tables } else { &claims.streams } {
            Some(store) => persist("check who owns a sink", || history::read_rightful_record(job, &**store)).await?,
            None => persist("read the control store", || job.read_record()).await?,
        };
        // An emptied store would otherwise look like one that has no news.
        if record.assignment.instance != self.instance.id || record.assignment.epoch < self.role.since {
            return Err("the control store has lost this job's record; restore it, or start the job afresh".to_owned());
        }
        Ok(record)
    }
}
