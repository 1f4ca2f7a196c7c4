//! The protocol's [`Driver`] in a real process: each call goes to the part that does that work.

mod checkpointing;
mod committing;
mod logging;
mod replication;
mod scheduling;
mod stepping;

use super::Process;
use super::checkpoint::uploads::Uploads;
use super::intake::{Intake, stay_in_touch};
use super::metrics::gauges::Gauges;
use super::net::coordinator_client::CoordinatorClient;
use super::net::links::Links;
use super::net::sent_log_files::{Archive, Request};
use super::pacing::Pacing;
use super::replica::broadcast_cache::BroadcastCaches;
use super::replica::{Replica, Startup};
use super::restore::keeper::Keeper;
use super::sink::Sink;
use super::task::TaskRunner;
use crate::schedule::{Scheduler, Work};
use bytes::Bytes;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_protocol::message::{Body, Message, Piece, TaskMessage, ToStandby};
use tarn_protocol::worker::{Backpressure, Driver};
use tarn_protocol::{Assignment, Epoch, Halt, Role, TaskId, Tick, TraceEvent, WorkerId};
use tarn_runtime::job::Instance;
use tarn_runtime::net::{FromWorker, Phase};
use tarn_state::{SnapshotId, State, View};

pub(crate) struct WorkerDriver {
    pub process: Arc<Process>,
    /// Known from the first assignment on, and so before any role.
    pub instance: Option<Instance>,
    /// The latest that it has been shown.
    pub assignment: Arc<Assignment>,
    /// Those of its roles.
    pub replicas: BTreeMap<Role, Replica>,
    pub caches: BroadcastCaches,
    /// Of the states that a rollback has ended, where their tasks are about to be restored here.
    pub tails: BTreeMap<TaskId, Arc<View>>,
    pub pacing: Pacing,
    pub scheduler: Scheduler,
    pub links: Links,
    pub coordinators: CoordinatorClient,
    pub intake: Intake,
    pub archive: Archive,
    pub gauges: Gauges,
    pub uploads: Uploads,
    /// Primaries that could not start in this round, and why. The inbox may be full, and this thread cannot wait for it.
    pub failed_starts: Vec<(Role, Halt)>,
    /// Whether so many changes wait for a cut, as when the control store is away, that no more may be made.
    pub needs_cut: bool,
    /// Whether the disk has no room for more of its standbys' changes.
    pub lacks_room: bool,
    /// Whether the round has delivered all its messages. Until then, any that were read and kept could be overtaken.
    pub is_polling: bool,
    /// Whether output waits for a checkpoint: a stopping point, or the first after one.
    pub awaits_checkpoint: bool,
    /// Whether an operator has asked that the stopping point be read back from the store.
    pub is_verifying_stop: bool,
}

const NOT_STARTED: &str = "the task's stages could not be started";

impl WorkerDriver {
    fn instance(&self) -> Instance {
        self.instance.clone().expect("roles come with an assignment")
    }

    fn replica(&mut self, role: Role) -> &mut Replica {
        self.replicas.get_mut(&role).expect("the protocol speaks only of roles that it has begun")
    }

    fn at_work(&mut self, role: Role) -> Option<(&mut TaskRunner, &mut State)> {
        self.replica(role).at_work()
    }

    fn primary_of(&self, task: TaskId) -> Option<Role> {
        let (role, _) = self.replicas.range(..=Role { task, since: Epoch(u32::MAX) }).next_back()?;
        (role.task == task).then_some(*role)
    }

    fn snapshot_id(&self, role: Role, cut: Tick) -> SnapshotId {
        SnapshotId { instance: self.assignment.instance, tick: cut, task: role.task }
    }

    /// For a new replica. `checkpoint` is the last complete one.
    fn keeper(&self, role: Role, checkpoint: Tick) -> Keeper {
        let store = self.instance().checkpoints.of(role.task).clone();
        Keeper::begin(&self.process, role, self.snapshot_id(role, checkpoint), store)
    }

    /// Ends all that a role does, and gives what is left: its state, with the complete changes that are yet to be applied,
    /// the rows that it had decoded, and the keeper of any files that it lacks.
    fn end(&mut self, role: Role) -> Option<Replica> {
        let mut replica = self.replicas.remove(&role)?;
        replica.end_loan();
        self.process.snapshots.release_all(role.task);
        self.archive.request(Request::Retire(role));
        let Replica { mut state, mut pending_changes, startup, cache, keeper, _loading_state, .. } = replica;
        if let Some(state) = state.as_mut().filter(|_| startup.is_running()) {
            // The frames that it has read ahead for are now its successor's, and nobody wants its changes.
            state.pass(usize::MAX);
            state.cut(false);
        }
        pending_changes.forget_incomplete();
        let cache = cache.or_else(|| startup.into_runner()?.into_cache());
        Some(Replica { state, cache, keeper, _loading_state, ..Replica::with(pending_changes) })
    }

    /// Whether the disks are keeping up with this task.
    fn may_step(&mut self, role: Role) -> bool {
        let replica = self.replica(role);
        replica.startup.is_running() && replica.may_step()
    }

    /// Does a slice of a new primary's start.
    fn try_to_start(&mut self, primary: Role) {
        if let Err(reason) = self.start_until(primary, self.scheduler.deadline(Work::Recover)) {
            self.failed_starts.push((primary, reason));
        }
        let replica = &self.replicas[&primary];
        self.pacing.note_backlog(
            matches!(replica.startup, Startup::Loading(_))
                && replica.state.as_ref().is_some_and(State::can_reach_files)
                || replica.is_cache_behind() && replica.is_readable(),
        );
    }

    /// Applies and decodes what the primary's standby self had left, and then has its stages load.
    fn start_until(&mut self, primary: Role, deadline: Instant) -> Result<(), Halt> {
        let replica = self.replicas.get_mut(&primary).expect("a primary starts once its state is here");
        replica.apply_until(deadline);
        let meta = if let Startup::Applying(meta) = &replica.startup { Some(meta.clone()) } else { None };
        if let Some(meta) = meta.filter(|_| replica.can_start())
            && self.caches.follow_until(primary.task, replica, &meta, deadline)
        {
            replica.startup = Startup::Passive;
            let (process, instance) = (self.process.clone(), self.instance());
            self.in_touch(primary, |replica| {
                let cache = replica.cache.take();
                let state = replica.state.as_mut().expect("a primary starts once its state is here");
                let mut stages = TaskRunner::start(&process, &instance, primary, &meta, &replica.repairs, state)?;
                cache.into_iter().for_each(|cache| stages.use_cache(cache));
                replica.startup = Startup::Loading(stages);
                Ok::<(), Halt>(())
            })?;
        }
        self.in_touch(primary, |replica| replica.load_until(deadline))
    }

    /// For work that may read rows. See [`stay_in_touch`].
    fn in_touch<T>(&mut self, role: Role, work: impl FnOnce(&mut Replica) -> T) -> T {
        let WorkerDriver { replicas, intake, links, process, is_polling, .. } = self;
        let replica = replicas.get_mut(&role).expect("the protocol speaks only of roles that it has begun");
        let answer_pings = RefCell::new(|| is_polling.then(|| intake.answer_pings(links, process.me.id)));
        stay_in_touch(process, &|| _ = answer_pings.borrow_mut()(), || work(replica))
    }

    /// Only a cut makes this room, so a replay, which takes none, does not wait for it.
    fn may_step_live(&mut self, role: Role) -> bool {
        self.may_step(role) && self.backpressure().is_none()
    }

    /// What keeps all of this worker's primaries from taking live steps.
    pub fn backpressure(&self) -> Option<Backpressure> {
        if self.archive.is_full() || self.process.disk_space.is_full() {
            Some(Backpressure::Disk)
        } else {
            self.needs_cut.then_some(Backpressure::Cuts)
        }
    }

    fn sink(&mut self, role: Role) -> &mut Sink {
        if self.replica(role).sink.is_none() {
            self.replica(role).sink = Some(Sink::start(&self.process, self.instance(), role));
        }
        self.replica(role).sink.as_mut().expect("it has just been started")
    }

    /// Counts the records, state and decisions in a message, and returns their size. The rest of it is overhead.
    fn count_contents(&self, message: &Message) -> usize {
        let counters = &self.process.counters;
        let (mut payload, mut decisions) = (0, 0);
        match message {
            Message::Task(TaskMessage { body: Body::Frames(frames), .. }) => {
                payload = frames.payloads.iter().map(Bytes::len).sum();
                let Some(carried) = &frames.carried else { return payload };
                decisions = carried.size_bytes();
                counters.decision_bytes_carried.add(decisions);
            }
            Message::Task(TaskMessage { body: Body::ToStandby(ToStandby::Steps { steps, .. }), .. }) => {
                decisions = steps.size_bytes();
                counters.decision_bytes_to_standbys.add(decisions);
            }
            Message::Task(TaskMessage { body: Body::ToStandby(ToStandby::Pieces { pieces, .. }), .. }) => {
                payload = pieces.iter().map(Piece::size_bytes).sum();
                counters.state_bytes.add(payload);
            }
            _ => {}
        }
        counters.decision_bytes.add(decisions);
        payload + decisions
    }
}

impl Driver for WorkerDriver {
    fn send(&mut self, to: WorkerId, message: Message) {
        let contents_bytes = self.count_contents(&message);
        self.process.counters.overhead_bytes.add(self.links.send(to, message).saturating_sub(contents_bytes));
    }

    fn relay(&mut self, to: WorkerId, task_message: TaskMessage) {
        self.process.counters.relayed_bytes.add(self.links.relay(to, Message::Task(task_message)));
    }

    fn mark(&mut self, task: TaskId, mark: TraceEvent) {
        let phase = match mark {
            TraceEvent::Fenced => return self.process.counters.refused_messages.add(1),
            TraceEvent::OverruledInLedger => return self.process.counters.refused_ledger_logs.add(1),
            TraceEvent::Resent => return self.process.counters.resends.add(1),
            TraceEvent::CheckFailed => return tracing::warn!("task {task} lost decisions that a consumer relies on"),
            TraceEvent::Settled => Phase::Gathered,
            TraceEvent::WentLive => Phase::Replayed,
            TraceEvent::SealEstablished => Phase::Sealed,
            TraceEvent::FirstCommit => Phase::FirstCommit,
            _ => return,
        };
        tracing::debug!("task {task}: {phase:?}");
        self.primary_of(task)
            .into_iter()
            .for_each(|role| self.coordinators.mention(FromWorker::Reached(role.since, phase)));
    }

    fn note_commit(&mut self, delay: Duration, whole_wait: Option<Duration>) {
        whole_wait.into_iter().for_each(|wait| self.gauges.latencies.record(wait));
        self.gauges.commit_delays.record(delay);
    }
}
