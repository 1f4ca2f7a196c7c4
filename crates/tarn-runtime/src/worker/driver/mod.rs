//! The protocol's [`Driver`] in a real process: each call goes to the part that does that work.

use super::Process;
use super::checkpoint::store_io::Upload;
use super::checkpoint::uploads::Uploads;
use super::checkpoint::{local_copies, rescale, snapshot_copy, store_io};
use super::inbox::Note;
use super::intake::Intake;
use super::metrics::gauges::Gauges;
use super::net::coordinator_client::CoordinatorClient;
use super::net::links::Links;
use super::net::sent_log_files::{Archive, Request};
use super::replica::Replica;
use super::replica::broadcast_cache::Mirrors;
use super::schedule::step_budget::ROUND_TIME;
use super::sink::{Call, Sink};
use super::task::TaskRunner;
use crate::job::Instance;
use crate::net::{FromWorker, Phase};
use crate::threads::{BackgroundTask, die};
use bytes::Bytes;
use futures::FutureExt;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::Position;
use tarn_protocol::message::{Body, Message, Piece, TaskMessage, ToStandby};
use tarn_protocol::worker::{Backpressure, Changed, Driver, Offer, StepResult};
use tarn_protocol::{Assignment, Reliance, Role, TaskId, Tick, TraceEvent, Waiver, Watermark, WorkerId};
use tarn_state::{Materializer, State};

pub(crate) struct WorkerDriver {
    pub process: Arc<Process>,
    /// Known from the first assignment on, and so before any role.
    pub instance: Option<Instance>,
    /// The latest that it has been shown.
    pub assignment: Arc<Assignment>,
    /// Those of its roles, and the states that were set aside when others ended.
    pub replicas: BTreeMap<Role, Replica>,
    pub mirrors: Mirrors,
    pub links: Links,
    pub coordinators: CoordinatorClient,
    pub intake: Intake,
    pub archive: Archive,
    pub gauges: Gauges,
    pub uploads: Uploads,
    pub ledger_writes: Vec<BackgroundTask>,
    /// Primaries that could not start in this round, and why. The inbox may be full, and this thread cannot wait for it.
    pub failed_starts: Vec<(Role, String)>,
    /// Whether this round may take live steps.
    pub is_step_time: bool,
    /// What this round has done, which decides when the next one starts.
    pub first_step_at: Option<Instant>,
    pub has_backlog: bool,
    /// Whether so many changes wait for a cut, as when the control store is away, that no more may be made.
    pub needs_cut: bool,
    /// Whether the disk has no room for more of its standbys' changes.
    pub lacks_room: bool,
    /// Whether the job takes no step until it has a checkpoint.
    pub stands_still: bool,
    /// Whether a checkpoint may be the last for a long time, and outlive the workers' disks.
    pub is_shutting_down: bool,
}

/// How much of a round one task's recovery may take, since the worker's links and other tasks wait for it.
const RECOVERY_TIME: Duration = Duration::from_millis(8);
/// The same for the rows that a returning standby needs.
const RESENDING_TIME: Duration = Duration::from_millis(2);
/// What a snapshot or an upload is spread over if it is awaited, as by a task that is unprotected meanwhile.
const HURRIED_TIME: Duration = Duration::from_millis(750);
/// The same if no record is being processed, so that there is nothing to give way to.
const STANDSTILL_TIME: Duration = Duration::from_millis(1);
const NOT_STARTED: &str = "the task's stages could not be started";

impl WorkerDriver {
    fn instance(&self) -> Instance {
        self.instance.clone().expect("roles come with an assignment")
    }

    /// What a snapshot or an upload is spread over.
    fn time_for(&self, is_awaited: bool, leisurely: Duration) -> Duration {
        match is_awaited {
            true if self.stands_still => STANDSTILL_TIME,
            true => HURRIED_TIME,
            false => leisurely,
        }
    }

    fn replica(&mut self, role: Role) -> &mut Replica {
        self.replicas.get_mut(&role).expect("the protocol speaks only of roles that it has begun")
    }

    fn at_work(&mut self, role: Role) -> Option<(&mut TaskRunner, &mut State)> {
        self.replica(role).at_work()
    }

    fn primary_of(&self, task: TaskId) -> Option<Role> {
        self.replicas.keys().rfind(|role| role.task == task).copied()
    }

    fn begin_standby(&mut self, standby: Role, replica: Replica) {
        let job = &self.process.job;
        let mirror = job.program.mirror(job.topology.locate(standby.task).0);
        self.replicas.insert(standby, Replica { mirror, ..replica });
    }

    /// Ends all that a role does, and gives what is left: its state, with the complete changes that are yet to be applied,
    /// and the rows that it had decoded.
    fn end(&mut self, role: Role) -> Option<Replica> {
        if let Some(replica) = self.replicas.get_mut(&role) {
            replica.end_loan();
            // A stop ends the role a moment after the stopping point's cut is complete.
            replica.apply_to_checkpoint(Instant::now() + RECOVERY_TIME);
            self.take_standbys_snapshots();
        }
        let replica = self.replicas.remove(&role)?;
        self.process.snapshots.release(role.task, None);
        self.archive.request(Request::Retire(role));
        let Replica { mut state, mut pending_changes, stale_bytes, running, loading, mirror, .. } = replica;
        if let Some(state) = state.as_mut().filter(|_| running.is_some()) {
            // The frames that it has read ahead for are now its successor's, and nobody wants its changes.
            state.pass(usize::MAX);
            state.cut(false);
        }
        pending_changes.forget_incomplete();
        let mirror = mirror.or_else(|| running.or(loading)?.into_mirror());
        Some(Replica { state, stale_bytes, mirror, ..Replica::with(pending_changes) })
    }

    /// Takes the snapshots that standbys have begun on reaching a checkpoint's cut.
    pub fn take_standbys_snapshots(&mut self) {
        for (role, replica) in &mut self.replicas {
            if let Some((tick, snapshot)) = replica.reached_checkpoint.take() {
                let id = local_copies::id_in(&self.assignment, tick, role.task);
                let keeping =
                    store_io::keep_locally(self.process.clone(), id, false, snapshot.ready().boxed().shared());
                self.uploads.start_keeping(role.task, BackgroundTask::start(&self.process.bulk, keeping));
            }
        }
    }

    /// Whether the disks are keeping up with this task.
    fn may_step(&mut self, role: Role) -> bool {
        let is_log_behind = self.archive.is_behind();
        let replica = self.replica(role);
        replica.running.is_some() && replica.offer_step(is_log_behind)
    }

    /// Does a slice of a new primary's start.
    fn try_to_start(&mut self, primary: Role) {
        if let Err(reason) = self.start_until(primary, Instant::now() + RECOVERY_TIME) {
            self.failed_starts.push((primary, reason));
        }
        let replica = &self.replicas[&primary];
        self.has_backlog |= replica.loading.is_some() || replica.is_mirror_behind() && replica.is_up_to_date();
    }

    /// Applies and decodes what the primary's standby self had left, and then has its stages load.
    fn start_until(&mut self, primary: Role, deadline: Instant) -> Result<(), String> {
        let replica = self.replicas.get_mut(&primary).expect("a primary starts once its state is here");
        replica.apply_until(deadline);
        if let Some(memo) = replica.memo.clone().filter(|_| replica.is_up_to_date())
            && self.mirrors.follow_until(primary.task, replica, &memo, deadline)
        {
            replica.memo = None;
            let (process, instance) = (self.process.clone(), self.instance());
            let replica = self.replica(primary);
            let mirror = replica.mirror.take();
            let state = replica.state.as_mut().expect("a primary starts once its state is here");
            let mut stages = TaskRunner::start(&process, &instance, primary, &memo, &replica.repairs, state)?;
            mirror.into_iter().for_each(|mirror| stages.use_mirror(mirror));
            replica.loading = Some(stages);
        }
        self.replica(primary).load_until(deadline)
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
        let (process, instance) = (self.process.clone(), self.instance());
        self.replica(role).sink.get_or_insert_with(|| Sink::start(&process, instance, role))
    }

    /// Sorts the bytes of a message into those of the job and those spent on recovery.
    fn count(&self, message: &Message, size_bytes: usize) {
        let counters = &self.process.counters;
        let (mut payload, mut decisions) = (0, 0);
        match message {
            Message::Task(task_message) if self.links.is_relaying(task_message) => {
                return counters.relayed_bytes.add(size_bytes);
            }
            Message::Task(TaskMessage { body: Body::Frames(frames), .. }) => {
                payload = frames.payloads.iter().map(Bytes::len).sum();
                decisions = frames.carried.as_ref().map_or(0, |steps| steps.size_bytes());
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
        counters.overhead_bytes.add(size_bytes.saturating_sub(payload + decisions));
    }
}

impl Driver for WorkerDriver {
    fn send(&mut self, to: WorkerId, message: Message) {
        let size_bytes = self.links.send(to, &message);
        self.count(&message, size_bytes);
    }

    fn mark(&mut self, task: TaskId, mark: TraceEvent) {
        let phase = match mark {
            TraceEvent::Fenced => return self.process.counters.refused_messages.add(1),
            TraceEvent::OverruledInLedger => return self.process.counters.refused_ledger_logs.add(1),
            TraceEvent::Resent => return self.process.counters.resends.add(1),
            TraceEvent::CheckFailed => return tracing::warn!("task {task} lost decisions that a consumer relies on"),
            TraceEvent::Returned => return self.process.counters.returned_standbys.add(1),
            TraceEvent::TooStale => {
                return tracing::info!("task {task}'s new standby is too stale, and copies the state");
            }
            TraceEvent::Settled => Phase::Gathered,
            TraceEvent::WentLive => Phase::Replayed,
            TraceEvent::FirstCommit => Phase::FirstCommit,
            _ => return,
        };
        tracing::debug!("task {task}: {phase:?}");
        self.primary_of(task)
            .into_iter()
            .for_each(|role| self.coordinators.mention(FromWorker::Reached(role.since, phase)));
    }

    fn note_commit_delay(&mut self, delay: Duration) {
        self.gauges.commit_delays.record(delay);
    }

    fn retire(&mut self, role: Role) {
        let Some(Replica { state, mirror, .. }) = self.end(role) else { return };
        self.mirrors.discard(mirror);
        if let Some(state) = state {
            self.uploads.let_go(&self.process.leftovers, role.task, state);
        }
    }

    fn set_aside(&mut self, role: Role) -> Option<Bytes> {
        let mut replica = self.end(role)?;
        self.mirrors.discard(replica.mirror.take());
        let keys = replica.state.as_mut().and_then(State::take_changed_keys);
        self.replicas.insert(role, replica);
        keys
    }

    fn reuse(&mut self, former: Role, standby: Role) {
        let replica = self.replicas.remove(&former).expect("it has been set aside");
        self.begin_standby(standby, Replica { is_joining: true, ..replica });
    }

    fn reuse_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        let id = local_copies::id_in(&self.assignment, checkpoint, standby.task);
        let work = store_io::reuse(self.process.clone(), standby, self.process.local.get(id));
        let background = BackgroundTask::start(&self.process.bulk, work);
        self.begin_standby(standby, Replica::new(&self.process, standby, background, true));
    }

    fn restore(&mut self, primary: Role, checkpoint: Tick, waiver: Option<&Waiver>) {
        let id = local_copies::id_in(&self.assignment, checkpoint, primary.task);
        let repairs = waiver.map(|waiver| waiver.repairs.clone());
        let restore = store_io::restore(self.process.clone(), self.instance(), primary, id, repairs.clone());
        let (background, repairs) = (BackgroundTask::start(&self.process.bulk, restore), repairs.unwrap_or_default());
        self.replicas.insert(primary, Replica { repairs, ..Replica::new(&self.process, primary, background, false) });
    }

    fn read_ledger(&mut self, primary: Role, page: usize) {
        let pages = self.replica(primary).ledger_pages.clone().expect("they came before the word of them");
        let process = self.process.clone();
        self.process.stores.spawn_blocking(move || store_io::read_ledger_page(&process, primary, &pages, page));
    }

    fn inherit(&mut self, primary: Role, former_job: &str, checkpoint: Tick, waiver: Option<&Waiver>) {
        let id = local_copies::id_in(&self.assignment, checkpoint, primary.task);
        let work = rescale::inherit(self.process.clone(), self.instance(), primary, former_job.into(), id);
        let background = BackgroundTask::start(&self.process.bulk, work);
        let repairs = waiver.map(|waiver| waiver.repairs.clone()).unwrap_or_default();
        self.replicas.insert(primary, Replica { repairs, ..Replica::new(&self.process, primary, background, false) });
    }

    fn promote(&mut self, standby: Role, primary: Role) {
        let mut replica = self.replicas.remove(&standby).expect("a promotable standby has its state");
        replica.end_loan();
        self.replicas.insert(primary, replica);
    }

    fn demote(&mut self, primary: Role, standby: Role) {
        let replica = self.end(primary).expect("a primary that trades has its state");
        self.replicas.insert(standby, replica);
    }

    fn start(&mut self, primary: Role, memo: Bytes) {
        self.replica(primary).memo = Some(memo);
        self.try_to_start(primary);
    }

    fn is_ready(&mut self, primary: Role) -> bool {
        self.try_to_start(primary);
        self.replica(primary).running.is_some()
    }

    fn wants_preview(&mut self, primary: Role) -> bool {
        self.at_work(primary).is_some_and(|(_, state)| state.can_read_ahead())
    }

    fn preview(&mut self, primary: Role, producer: TaskId, frame: &[u8]) {
        self.at_work(primary).into_iter().for_each(|(running, state)| running.read_ahead(state, producer, frame));
    }

    fn can_replay(&mut self, primary: Role, choices: &[u8]) -> bool {
        // Steps that were quick with a warm cache may be slow with a cold one.
        if self.at_work(primary).is_some_and(|(running, _)| running.has_replayed_for(RECOVERY_TIME)) {
            self.has_backlog = true;
            return false;
        }
        self.may_step(primary)
            && !self.archive.is_behind()
            && self
                .at_work(primary)
                .is_some_and(|(running, state)| state.ready_bytes(1) > 0 && running.can_replay(choices))
    }

    fn go_live(&mut self, primary: Role) {
        let replica = self.replica(primary);
        (replica.is_catching_up, replica.ledger_pages) = (true, None);
        replica.running.iter_mut().for_each(TaskRunner::go_live);
    }

    fn is_step_time(&self) -> bool {
        self.is_step_time
    }

    fn has_time(&mut self) -> bool {
        self.first_step_at.is_none_or(|at| at.elapsed() < ROUND_TIME)
    }

    fn unread_age(&mut self, primary: Role) -> Option<Duration> {
        self.at_work(primary)?.0.unread_age()
    }

    fn room_bytes(&mut self, primary: Role) -> usize {
        let may_step = self.may_step_live(primary);
        self.at_work(primary).filter(|_| may_step).map_or(0, |(running, state)| state.ready_bytes(running.room_bytes()))
    }

    fn choose(&mut self, primary: Role, offer: Offer) -> Option<Bytes> {
        if !offer.has_frames && !self.may_step_live(primary) {
            return None;
        }
        let running = self.at_work(primary)?.0;
        if let Some(reason) = running.obstacle_to_stopping(&offer) {
            // If the inbox is full, the next round says it again.
            self.process.inbox.offer(Note::Halt(primary, reason));
            return None;
        }
        let choices = running.choose(offer);
        if let Some(after) = running.take_checkpoint_request() {
            self.coordinators.mention(FromWorker::WantsCheckpoint(after));
        }
        choices
    }

    fn awaits_answers(&mut self, primary: Role) -> bool {
        self.at_work(primary).is_none_or(|(running, _)| running.awaits_answers())
    }

    fn run(&mut self, primary: Role, choices: &[u8], frames: &[(TaskId, Bytes)]) -> Result<StepResult, String> {
        self.first_step_at.get_or_insert_with(Instant::now);
        let (running, state) = self.replicas.get_mut(&primary).and_then(Replica::at_work).ok_or(NOT_STARTED)?;
        let (intake, links) = (&mut self.intake, &mut self.links);
        let answer_pings = RefCell::new(|| intake.answer_pings(links, self.process.me.id));
        let made = running.run(state, choices, frames, &|| answer_pings.borrow_mut()())?;
        let (is_live, was_full) = (running.is_live, running.was_full);
        self.has_backlog |= was_full;
        if is_live && !was_full && std::mem::take(&mut self.replica(primary).is_catching_up) {
            self.coordinators.mention(FromWorker::Reached(primary.since, Phase::CaughtUp));
        }
        Ok(made)
    }

    fn has_watermarks(&self, task: TaskId) -> bool {
        let job = &self.process.job;
        job.program.has_watermarks(job.topology.locate(task).0)
    }

    fn watermark(&mut self, primary: Role) -> Watermark {
        self.replica(primary).running.as_ref().and_then(TaskRunner::watermark).unwrap_or_default()
    }

    fn relied(&mut self, _: Role, choices: &[u8]) -> Reliance {
        TaskRunner::relied(choices)
    }

    fn blame(&mut self, primary: Role, logged: &[u8], replayed: &[u8]) -> String {
        self.at_work(primary).map_or(NOT_STARTED.to_owned(), |(running, _)| running.blame(logged, replayed))
    }

    fn check_state(&mut self, primary: Role, logged: &[u8], replayed: &[u8]) -> Result<(), String> {
        self.at_work(primary).ok_or(NOT_STARTED)?.0.check_state(logged, replayed)
    }

    fn cut(&mut self, primary: Role, wanted: bool) -> Result<Changed, String> {
        self.replica(primary).end_loan();
        let (running, state) = self.at_work(primary).ok_or(NOT_STARTED)?;
        running.cut(state, wanted)
    }

    fn early_changes(&mut self, primary: Role, room_bytes: usize) -> Vec<Bytes> {
        self.has_backlog |= self.replica(primary).resend_until(Instant::now() + RESENDING_TIME, room_bytes);
        self.at_work(primary).map_or(Vec::new(), |(_, state)| state.take_early_chunks())
    }

    fn keys_since(&mut self, primary: Role, checkpoint: Tick, limit_bytes: usize) -> Option<Bytes> {
        self.replica(primary).state.as_ref()?.keys_since(primary.task, checkpoint, limit_bytes)
    }

    fn resend_rows(&mut self, primary: Role, keys: Vec<Bytes>) {
        self.replica(primary).to_resend.add(keys);
    }

    fn is_resending_rows(&mut self, primary: Role) -> bool {
        !self.replica(primary).to_resend.is_done()
    }

    fn keep_snapshot(&mut self, primary: Role, cut: Tick, is_awaited: bool) {
        let time = self.time_for(is_awaited, self.process.job.settings.checkpoint_interval / 4);
        let state = self.replica(primary).state.as_mut().expect("it has just been cut");
        let snapshot = state.snapshot_of_cut(primary.task, cut, time);
        self.process.snapshots.keep(primary.task, cut, snapshot);
    }

    fn release_snapshot(&mut self, primary: Role, cut: Tick) {
        self.process.snapshots.release(primary.task, Some(cut));
    }

    fn upload(&mut self, primary: Role, checkpoint: Tick, part: Bytes, is_awaited: bool) {
        let kept = self.process.snapshots.get(primary.task, checkpoint).expect("it has just been kept");
        let time = self.time_for(is_awaited, self.process.job.settings.checkpoint_interval / 2);
        let (process, (name_base, base)) = (self.process.clone(), tokio::sync::oneshot::channel());
        let store = self.instance().checkpoints.of(primary.task).clone().with_counts(process.uploaded.clone());
        let (materializer, _) = self.replica(primary).materializing.get_or_insert_with(|| {
            let materializer = Materializer::default();
            (
                materializer.clone(),
                BackgroundTask::start(&process.bulk, store_io::materialize(store.clone(), materializer)),
            )
        });
        let materializer = materializer.clone();
        let id = local_copies::id_in(&self.assignment, checkpoint, primary.task);
        // The local copy comes first, so that it is on the disk before the checkpoint can complete and a stop end the process.
        let keeping = store_io::keep_locally(process.clone(), id, true, kept.clone());
        let store = if self.is_shutting_down { store.with_full_scrub() } else { store };
        let upload = Upload { primary, id, kept, part, base, materializer };
        let upload = keeping.then(move |()| store_io::upload(process, store.with_upload_time(time), upload));
        self.uploads.start(primary.task, BackgroundTask::start(&self.process.bulk, upload), name_base);
    }

    fn name_base(&mut self, task: TaskId, base: Tick) {
        self.uploads.name_base(task, base);
    }

    fn note_checkpoint(&mut self, complete: Tick) {
        let states = self.replicas.values_mut().filter_map(|replica| replica.state.as_mut());
        states.for_each(|state| state.forget_before(complete));
    }

    fn cancel_upload(&mut self, task: TaskId) {
        self.uploads.cancel(task);
    }

    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick) {
        let address = self.links.address(from).expect("a primary is a member").to_owned();
        let background = BackgroundTask::start(
            &self.process.bulk,
            snapshot_copy::copy(self.process.clone(), standby, from, address, cut),
        );
        self.begin_standby(standby, Replica::new(&self.process, standby, background, true));
    }

    fn hold(&mut self, standby: Role, chunk: Bytes) {
        let is_disk_full = self.process.disk_space.is_full();
        let replica = self.replica(standby);
        replica.overdraft_bytes = if is_disk_full { replica.overdraft_bytes + chunk.len() as u64 } else { 0 };
        replica.pending_changes.push(chunk).unwrap_or_else(|error| die(error));
    }

    fn apply(&mut self, standby: Role, size_bytes: usize) {
        self.replica(standby).pending_changes.complete(size_bytes as u64);
    }

    fn reach_checkpoint(&mut self, standby: Role, checkpoint: Tick, is_awaited: bool) {
        let time = self.time_for(is_awaited, self.process.job.settings.checkpoint_interval / 4);
        self.replica(standby).snapshot_when_applied(standby.task, checkpoint, time);
    }

    fn apply_to_stale(&mut self, standby: Role, chunk: Bytes) {
        let size_bytes = chunk.len();
        self.hold(standby, chunk);
        self.apply(standby, size_bytes);
        let replica = self.replica(standby);
        replica.stale_bytes = replica.pending_changes.complete_bytes();
    }

    fn forget(&mut self, standby: Role) {
        self.replica(standby).pending_changes.forget_incomplete();
    }

    fn is_behind(&mut self, standby: Role) -> bool {
        self.replicas[&standby].is_behind(&self.process.disk_space)
    }

    fn lacks_room(&self) -> bool {
        self.lacks_room
    }

    fn archive(&mut self, primary: Role, channel: usize, first: u64, frames: Vec<Bytes>) {
        self.archive.request(Request::Write { primary, channel, first, frames });
    }

    fn unarchive(&mut self, primary: Role, channel: usize, first: u64, limit_bytes: usize) {
        self.archive.request(Request::Read { primary, channel, first, limit_bytes });
    }

    fn trim_archive(&mut self, primary: Role, firsts: &[u64]) {
        self.archive.request(Request::Trim { primary, firsts: firsts.to_vec() });
    }

    fn archive_needs_cut(&self) -> bool {
        self.archive.needs_cut(self.process.disk_space.is_full())
    }

    fn write_ledger(&mut self, write: u64, entries: Vec<(TaskId, Bytes)>) {
        let size_bytes = entries.iter().map(|(_, entry)| entry.len()).sum();
        self.process.counters.decision_bytes_to_ledger.add(size_bytes);
        self.process.counters.decision_bytes.add(size_bytes);
        let writers = entries.iter().filter_map(|(task, _)| self.primary_of(*task)).collect();
        let work = store_io::write_ledger(self.process.clone(), self.instance(), write, entries, writers);
        self.ledger_writes.retain(|background| !background.is_finished());
        self.ledger_writes.push(BackgroundTask::start(&self.process.stores, work));
    }

    fn open_sink(&mut self, primary: Role) {
        self.sink(primary).call(Call::Open);
    }

    fn read_owner(&mut self, primary: Role) {
        self.sink(primary).call(Call::ReadOwner);
    }

    fn prepare_commit(&mut self, primary: Role) -> bool {
        self.sink(primary).prepare()
    }

    fn commit(&mut self, primary: Role, frames: Vec<Bytes>, count: u64, frontier: Tick) {
        self.process.counters.commits.add(1);
        self.sink(primary).call(Call::Commit(frames, Position { count, frontier }));
    }

    fn has_writer_failed(&mut self, primary: Role) -> bool {
        self.sink(primary).has_failed()
    }

    fn recorded_frames(&mut self, primary: Role) -> Option<u64> {
        self.sink(primary).recorded()
    }

    fn flush_sink(&mut self, primary: Role, count: u64, closes: bool) -> bool {
        self.sink(primary).call(Call::Flush { count, closes });
        true
    }
}
