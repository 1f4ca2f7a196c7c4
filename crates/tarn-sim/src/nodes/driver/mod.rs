//! A simulated worker's hands. They panic at any call that [`Driver`]'s documentation does not allow.

mod checkpointing;
mod committing;
mod logging;
mod replication;
mod scheduling;
mod stepping;
mod thin;

use super::appender::Appender;
use super::files::{Files, Name};
use super::node_of;
use crate::calls::Calls;
use crate::event_time::EventTime;
use crate::job::{self, Rows, Stages};
use crate::world::{Call, Cargo, Due, Node, Packet, Reply, World};
use crate::{FailureKind, Moment};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tarn_protocol::message::{Body, Message};
use tarn_protocol::worker::{Driver, Event};
use tarn_protocol::{Record, Role, TaskId, Tick, TraceEvent, WorkerId, first_offset_in, meta_at_rest};

const CHANGED_HEIR_PERMILLE: u32 = 300;

/// How many bytes of frames a step takes, unless the driver balks.
pub(super) const ROOM_BYTES: usize = 1000;
/// What the protocol counts for a frame beside its records.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// What a worker's memory and disk hold for each of its roles.
pub(crate) type Holdings = BTreeMap<Role, Replica>;

#[derive(Default)]
pub(crate) struct Replica {
    /// A standby's state, or a primary's until it starts. `None` while it is being fetched.
    pub rows: Option<Rows>,
    held: VecDeque<Bytes>,
    pending_changes: Vec<Bytes>,
    is_ready: bool,
    pub stages: Option<Stages>,
    pub event_time: Option<EventTime>,
    pub is_live: bool,
    /// How much output it held at the last heartbeat, if a limit held for that then.
    pub output_bytes: Option<usize>,
    /// Those of its last snapshot.
    files: Files,
    pub snapshots: BTreeMap<Tick, Files>,
    /// The checkpoint whose files a standby is fetching, and the rows that it had at that cut.
    following: Option<(Tick, Rows)>,
    /// Its rows at the cut of the checkpoint that is being uploaded, if it was a standby then.
    reserve: Option<Rows>,
    /// Until it has all its files, if it is or was a thin standby.
    thin: Option<thin::Thin>,
    /// The checkpoint that a new standby may read, until it has its files.
    joins_at: Option<Tick>,
    /// By channel and number.
    pub archive: BTreeMap<(usize, u64), Bytes>,
    ledger_pages: Vec<Vec<Bytes>>,
    is_inheriting: bool,
    /// The checkpoint that it restores.
    restored: Tick,
    /// What its sink read during its last open, until the protocol asks for that.
    owner_read: Option<Box<Record>>,
    writer: Option<u64>,
    /// In its place, if the output store has no transactions.
    appender: Option<Appender>,
}

impl Replica {
    pub fn calls(&mut self) -> Option<&mut Calls> {
        self.stages.as_mut()?.calls.as_mut()
    }

    pub fn has_waiting_calls(&self) -> bool {
        self.stages.iter().flat_map(|stages| &stages.calls).any(Calls::are_waiting)
    }

    fn apply(&mut self, chunk: &[u8]) {
        job::apply(self.rows.as_mut().expect("changes are applied only once the rows are here"), chunk);
    }
}

/// A part that is being sent to the object store, which it reaches only if its worker lives for long enough.
pub(crate) struct Upload {
    checkpoint: Tick,
    contents: Option<(Role, Files, Bytes)>,
    base: Tick,
}

/// The snapshots on a worker's disk, and whether each was a primary's.
pub(crate) type LocalCheckpoints = BTreeMap<(Tick, TaskId), (Files, bool)>;

pub(super) struct SimDriver<'a> {
    pub me: Node,
    pub version: u64,
    pub world: &'a mut World,
    pub replicas: &'a mut Holdings,
    pub local: &'a mut LocalCheckpoints,
    pub uploads: &'a mut BTreeMap<TaskId, Upload>,
    pub has_stepped: bool,
    /// How many records this round's steps have dealt with.
    pub records: u32,
    pub is_congested: bool,
    pub is_disk_full: bool,
}

impl SimDriver<'_> {
    /// Takes the next part of some slow work. Gives the event that ends it, or why it never can end.
    pub fn carry_on(&mut self, from: Node, cargo: Cargo) -> Result<Option<Event>, (Role, String)> {
        match cargo {
            Cargo::Fetch(standby, cut) => {
                let mut of_task = self.replicas.iter().filter(|(role, _)| role.task == standby.task);
                let files = of_task.find_map(|(_, replica)| replica.snapshots.get(&cut)).cloned();
                self.world.reply(self.me, from, Reply::Fetched(standby, cut, files));
                Ok(None)
            }
            Cargo::Follow(standby, checkpoint) => {
                if let Some((files, _)) = self.local.get(&(checkpoint, standby.task)) {
                    self.world.reply(self.me, from, Reply::Followed(standby, checkpoint, files.clone()));
                }
                Ok(None)
            }
            Cargo::Upload(task, checkpoint) => {
                let upload = self.uploads.get_mut(&task).filter(|upload| upload.checkpoint == checkpoint);
                if let Some(Upload { contents, base, .. }) = upload
                    && let Some((primary, files, part)) = contents.take()
                {
                    self.world.call(self.me, Call::Upload { primary, checkpoint, base: *base, files, part });
                }
                Ok(None)
            }
            Cargo::AwaitPart(heir, checkpoint) => {
                if self.uploads.get(&heir.task).is_some_and(|upload| upload.checkpoint == checkpoint) {
                    self.world.call(self.me, Call::FindPart(heir, checkpoint));
                }
                Ok(None)
            }
            Cargo::Unarchive { primary, channel, first, limit_bytes } => {
                let archive = self.replicas.get(&primary).map(|replica| &replica.archive);
                let (mut frames, mut size_bytes) = (Vec::new(), 0);
                while let Some(frame) = archive.and_then(|archive| archive.get(&(channel, first + frames.len() as u64)))
                    && size_bytes < limit_bytes
                {
                    size_bytes += frame.len();
                    frames.push(frame.clone());
                }
                Ok(Some(Event::Unarchived { primary, channel, first, frames }))
            }
            Cargo::Reply(Reply::Downloaded(primary, None)) => Err((primary, "its checkpoint is gone".to_owned())),
            Cargo::Reply(Reply::Downloaded(primary, Some((files, part))))
                if self.replicas.get(&primary).is_some_and(|replica| replica.is_inheriting) =>
            {
                self.open_checkpoint(primary, files);
                let meta = meta_at_rest(&part).map_err(|reason| (primary, reason))?;
                // As when keys change owner, a new version may start with rows that the stopping point does not have.
                let is_changed = self.world.chance(CHANGED_HEIR_PERMILLE);
                if let Some(rows) = self.replica(primary).rows.as_mut().filter(|_| is_changed) {
                    rows.insert(u32::MAX - primary.since.0, Default::default());
                }
                Ok(Some(Event::Inherited { primary, meta }))
            }
            Cargo::Reply(reply) => Ok(self.take_reply(from, reply)),
            cargo => unreachable!("a worker was sent {cargo:?}"),
        }
    }

    fn take_reply(&mut self, from: Node, reply: Reply) -> Option<Event> {
        match reply {
            Reply::Event(Event::Uploaded(primary, checkpoint)) => {
                let is_wanted = self.uploads.get(&primary.task)?.checkpoint == checkpoint;
                is_wanted.then_some(Event::Uploaded(primary, checkpoint))
            }
            Reply::Event(Event::PartMissing(heir, checkpoint)) => {
                let again = Packet { from: self.me, to: self.me, cargo: Cargo::AwaitPart(heir, checkpoint) };
                self.world.schedule(self.world.setup.config.silence, Due::Arrival(again));
                Some(Event::PartMissing(heir, checkpoint))
            }
            Reply::Event(event) => Some(event),
            Reply::Opened { sink, writer, count, frontier } => {
                self.replicas.get_mut(&sink)?.writer = Some(writer);
                Some(Event::SinkOpened(sink, count..count, frontier))
            }
            Reply::OpenedPartitions(sink, found) => {
                let (_, bookmark) = &found.bookmark;
                let event = Event::SinkOpened(sink, bookmark.count..bookmark.frames_begun(), bookmark.frontier);
                let replica = self.replicas.get_mut(&sink)?;
                replica.owner_read = Some(found.owner_read.clone());
                replica.appender = Some(Appender::new(self.world, self.me, sink, found));
                Some(event)
            }
            Reply::Answered { sink, writer, answer } => {
                appender(self.replicas, sink, writer)?.on_answer(self.world, answer)
            }
            Reply::Waited { sink, writer, order } => {
                appender(self.replicas, sink, writer)?.on_waited(self.world, order)
            }
            Reply::Downloaded(primary, Some((files, part))) => {
                self.replicas.contains_key(&primary).then(|| self.open_checkpoint(primary, files))?;
                self.world.call(self.me, Call::ReadLedger(primary, Some(part)));
                None
            }
            Reply::LedgerRead(primary, part, pages) => {
                let firsts = pages.iter().filter_map(|page| page.iter().map(|entry| first_offset_in(entry)).min());
                let event = Event::Restored { primary, part, pages: firsts.collect() };
                self.replicas.get_mut(&primary)?.ledger_pages = pages;
                Some(event)
            }
            Reply::Followed(standby, cut, files) => {
                let (_, rows) =
                    self.replicas.get_mut(&standby)?.following.take_if(|(checkpoint, _)| *checkpoint == cut)?;
                assert!(files.rows() == rows, "a checkpoint's files take the place of just the changes that they hold");
                self.take_files(standby, cut, files, false);
                self.world.note(Moment::FollowedFiles, Some(standby.task));
                None
            }
            Reply::PartRead(task, checkpoint, files) => {
                self.take_part(task, checkpoint, files);
                None
            }
            Reply::Fetched(standby, ..) if !self.replicas.contains_key(&standby) => None,
            Reply::Fetched(standby, cut, None) => {
                self.later(from, Cargo::Fetch(standby, cut));
                None
            }
            Reply::Fetched(standby, cut, Some(files)) => {
                let has_any = files.bases().any(|name| self.has_file(name));
                self.world.note(if has_any { Moment::KeptFiles } else { Moment::CopiedWhole }, Some(standby.task));
                *self.world.traffic.whole_copies.entry(self.me).or_default() += usize::from(!has_any);
                let replica = self.replica(standby);
                (replica.rows, replica.joins_at) = (Some(files.rows()), None);
                std::mem::take(&mut replica.pending_changes).iter().for_each(|chunk| replica.apply(chunk));
                self.take_files(standby, cut, files, false);
                Some(Event::CaughtUp(standby))
            }
            reply => unreachable!("a worker was told {reply:?}"),
        }
    }

    fn later(&mut self, to: Node, cargo: Cargo) {
        let delay = self.world.up_to(self.world.setup.store_latency * 4);
        self.world.schedule(delay, Due::Arrival(Packet { from: self.me, to, cargo }));
    }

    fn replica(&mut self, role: Role) -> &mut Replica {
        self.replicas.get_mut(&role).expect("a role is used only between its start and its retirement")
    }

    fn stages(&mut self, primary: Role) -> &mut Stages {
        let replica = self.replica(primary);
        replica.stages.as_mut().filter(|_| replica.is_ready).expect("a primary runs only once it is ready")
    }

    fn begin(&mut self, role: Role, replica: Replica) {
        assert!(self.replicas.insert(role, replica).is_none(), "a role starts once");
    }

    /// Makes `files`, which hold the state at `cut`, a replica's own, and a local copy if it has them all.
    fn take_files(&mut self, role: Role, cut: Tick, files: Files, is_primarys: bool) {
        if self.replica(role).thin.is_none() {
            self.local.insert((cut, role.task), (files.clone(), is_primarys));
        }
        self.replica(role).files = files;
    }

    fn has_file(&self, name: Name) -> bool {
        self.local.values().any(|(files, _)| files.names().any(|own| own == name))
    }

    fn open_checkpoint(&mut self, primary: Role, files: Files) {
        if files.names().all(|name| self.has_file(name)) {
            self.world.note(Moment::RestoredLocally, Some(primary.task));
        }
        self.replica(primary).rows = Some(files.rows());
        let checkpoint = self.replica(primary).restored;
        self.take_files(primary, checkpoint, files, true);
    }

    fn check_split(&mut self, what: &str, frames: &[Bytes], limit_bytes: usize) {
        let size_bytes: usize = frames.iter().map(Bytes::len).sum();
        if frames.len() > 1 && size_bytes > limit_bytes {
            self.world.fail(FailureKind::Untidy.because(format!("{what} of {size_bytes} bytes was not split")));
        }
    }
}

/// The writer that an answer is for, unless it has been dropped.
fn appender(replicas: &mut Holdings, sink: Role, writer: u64) -> Option<&mut Appender> {
    replicas.get_mut(&sink)?.appender.as_mut().filter(|appender| appender.writer == writer)
}

impl Driver for SimDriver<'_> {
    fn send(&mut self, to: WorkerId, message: Message) {
        // Frames from the archive have no tick, and are only about the size that was asked for.
        if let Message::Task(task_message) = &message
            && let Body::Frames(frames) = &task_message.body
            && frames.tick != Tick::ZERO
        {
            self.check_split("a message", &frames.payloads, self.world.setup.config.limits.message_bytes);
        }
        self.world.send(self.me, node_of(to), Cargo::Message(message));
    }

    fn relay(&mut self, to: WorkerId, task_message: tarn_protocol::message::TaskMessage) {
        Driver::send(self, to, Message::Task(task_message));
    }

    fn mark(&mut self, task: TaskId, mark: TraceEvent) {
        self.world.note(Moment::Worker(mark), Some(task));
    }

    fn note_commit(&mut self, delay: Duration, whole_wait: Option<Duration>) {
        self.world.traffic.whole_waits.extend(whole_wait);
        self.world.traffic.commit_delays.push(delay);
    }
}
