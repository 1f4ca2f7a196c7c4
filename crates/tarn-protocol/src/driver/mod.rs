//! What a worker needs from its surroundings: a network, its tasks' code and state, and the durable stores.
//!
//! No call may block. One that starts slow work says which [`Event`] ends it. The driver keeps trying until that work
//! succeeds or its role is retired, and calls [`Worker::halt`](crate::worker::Worker::halt) if it never can.

use crate::message::{LocalCopies, Message};
use crate::{Record, Reliance, Role, TaskId, Tick, TraceEvent, Waiver, Watermark, Watermarks, WorkerId};
use bytes::Bytes;
use std::time::Duration;

/// A worker's hands.
pub trait Driver {
    /// Sends a message, or loses it.
    fn send(&mut self, to: WorkerId, message: Message);

    /// Notes that something happened to a task.
    fn mark(&mut self, task: TaskId, mark: TraceEvent);

    /// Notes that a step's output has been committed, this long after the step.
    fn note_commit_delay(&mut self, _delay: Duration) {}

    /// A role has ended: drops its state, its snapshots and its archive, and gives up on its work. Only an
    /// [upload](Driver::upload) goes on.
    fn retire(&mut self, role: Role);

    /// Rule 11: as [`retire`](Driver::retire), but the state stays, with all that it was told to apply, until the role is
    /// retired or [reused](Driver::reuse). Gives the [keys](Changed::keys) that it has changed since its last cut, or
    /// `None` if they are not known or it has no state.
    fn set_aside(&mut self, role: Role) -> Option<Bytes>;

    /// The state that was set aside for the role `former` now belongs to a new standby. Ends in [`Event::CaughtUp`].
    fn reuse(&mut self, former: Role, standby: Role);

    /// As [`reuse`](Driver::reuse), for the state of a checkpoint of which it has a [local copy](Event::LocalCopies).
    /// It may end in [`Event::CopyUnusable`] instead.
    fn reuse_checkpoint(&mut self, standby: Role, checkpoint: Tick);

    /// Rule 9: loads a primary's part of a checkpoint, and reads its ledger. Ends in [`Event::Restored`].
    /// [`Tick::ZERO`] is the empty checkpoint. With a `waiver` the ledger is not needed, and the task must
    /// [start](Driver::start) with the waiver's repairs made to its memo.
    fn restore(&mut self, primary: Role, checkpoint: Tick, waiver: Option<&Waiver>);

    /// Reads a page of the ledger that was [restored](Event::Restored). The pages are kept until the primary
    /// [goes live](Driver::go_live), and it asks for one at a time. Ends in [`Event::LedgerRead`].
    fn read_ledger(&mut self, primary: Role, page: usize);

    /// Makes a primary's state out of its share of a stopping point, which the job described as `former_job` left.
    /// Ends in [`Event::Inherited`].
    /// A `waiver`'s repairs are made as in [`restore`](Driver::restore).
    fn inherit(&mut self, primary: Role, former_job: &str, checkpoint: Tick, waiver: Option<&Waiver>);

    /// Rule 7: a standby's state now belongs to a primary, and the standby's role has ended.
    fn promote(&mut self, standby: Role, primary: Role);

    /// A primary's state, unchanged since its last cut, now belongs to a standby. The rest ends as if it were retired.
    fn demote(&mut self, primary: Role, standby: Role);

    /// After a restore or a promotion, makes the task's stages from a cut's memo. It is empty when the job is new.
    fn start(&mut self, primary: Role, memo: Bytes);

    /// Whether it has [started](Driver::start), which waits for the changes that its standby self had yet to apply.
    /// Until then it runs no step and records no cut.
    fn is_ready(&mut self, primary: Role) -> bool;

    /// Whether it would like to be [shown](Driver::preview) more of the frames that a started task has yet to take.
    fn wants_preview(&mut self, _primary: Role) -> bool {
        false
    }

    /// Shows the frame that steps will probably take after those shown before, so that its rows can be read meanwhile.
    fn preview(&mut self, _primary: Role, _producer: TaskId, _frame: &[u8]) {}

    /// Whether a logged step could be run now. It could not if, say, its source messages are still being fetched.
    fn can_replay(&mut self, primary: Role, choices: &[u8]) -> bool;

    /// Replay is over, so services may be called.
    fn go_live(&mut self, primary: Role);

    /// Whether this round is one in which live steps may be taken at all.
    fn is_step_time(&self) -> bool {
        true
    }

    /// Whether this round has time for another task's steps. It must have, until some task has taken one.
    fn has_time(&mut self) -> bool {
        true
    }

    /// If a source has more to read than its last step could take, how long ago the next message was written.
    fn unread_age(&mut self, _primary: Role) -> Option<Duration> {
        None
    }

    /// How many bytes of frames a live step could take now. One frame is given if this is not zero.
    fn room_bytes(&mut self, primary: Role) -> usize;

    /// Makes a live step's decisions, which must not be empty. Gives `None` if no frames are offered and there is
    /// nothing else to do. Otherwise [`run`](Driver::run) follows at once.
    fn choose(&mut self, primary: Role, offer: Offer) -> Option<Bytes>;

    /// Whether any of a started task's records wait for the answer to a lookup.
    fn awaits_answers(&mut self, primary: Role) -> bool;

    /// Runs a step, live or replayed, on frames that are each named by their producer. An error stops the job.
    fn run(&mut self, primary: Role, choices: &[u8], frames: &[(TaskId, Bytes)]) -> Result<StepResult, String>;

    /// Whether any later task ever waits for this one's watermarks. It is asked before the task has started.
    fn has_watermarks(&self, task: TaskId) -> bool;

    /// The watermark of a started task's output as of its last step, if it [has any](Driver::has_watermarks).
    fn watermark(&mut self, primary: Role) -> Watermark;

    /// The watermark that a logged step acted on, or the default.
    fn relied(&mut self, primary: Role, choices: &[u8]) -> Reliance;

    /// Rule 12: words for a replay whose output differs, given the witnesses that were logged and those just made.
    fn blame(&mut self, primary: Role, logged: &[u8], replayed: &[u8]) -> String;

    /// Rule 12: compares what a step [kept](StepResult::kept) with what its replay has. An error stops the job.
    fn check_state(&mut self, _primary: Role, _logged: &[u8], _replayed: &[u8]) -> Result<(), String> {
        Ok(())
    }

    /// Rule 5: records a cut. Changes since the last one are only given if they are `wanted`. An error stops the job.
    fn cut(&mut self, primary: Role, wanted: bool) -> Result<Changed, String>;

    /// The first chunks of the next cut's changes, if it would rather not keep them until then. Rows that are
    /// [sent again](Driver::resend_rows) may add about `room_bytes` to them.
    fn early_changes(&mut self, primary: Role, room_bytes: usize) -> Vec<Bytes>;

    /// Rule 11: the [keys](Changed::keys) that have changed from the last complete checkpoint to the cut that has just been
    /// made, under whichever primaries, and perhaps more. `None` if they are not known, or take more than `limit_bytes`.
    fn keys_since(&mut self, primary: Role, checkpoint: Tick, limit_bytes: usize) -> Option<Bytes>;

    /// Rule 11: puts the rows of these [keys](Changed::keys) among the changes, whole, a few at a time. A key that has no
    /// row goes as a deletion.
    fn resend_rows(&mut self, primary: Role, keys: Vec<Bytes>);

    /// Whether some of those rows would not be in a cut that was recorded now.
    fn is_resending_rows(&mut self, primary: Role) -> bool;

    /// Keeps a snapshot of the state as of the cut just recorded, until it is released. Unless it `is_awaited`, it may
    /// be written slowly, and so may its upload.
    fn keep_snapshot(&mut self, primary: Role, cut: Tick, is_awaited: bool);

    /// No standby will ask for this snapshot any more. An upload that has begun goes on.
    fn release_snapshot(&mut self, primary: Role, cut: Tick);

    /// Uploads a kept snapshot and `part` once its [base](Driver::name_base) is named, giving up on the task's earlier
    /// upload. Ends in [`Event::Uploaded`], even if the role has ended by then.
    fn upload(&mut self, primary: Role, checkpoint: Tick, part: Bytes, is_awaited: bool);

    /// If the task's upload completes a checkpoint, the one before that is `base`. Its part may use that one's files.
    fn name_base(&mut self, task: TaskId, base: Tick);

    /// This checkpoint is complete, so no earlier one will be a base again.
    fn note_checkpoint(&mut self, _complete: Tick) {}

    /// Gives up on a task's upload.
    fn cancel_upload(&mut self, task: TaskId);

    /// Rule 11: gives a new standby the snapshot that its primary keeps. Ends in [`Event::CaughtUp`], once that and
    /// nearly all the changes given since are applied.
    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick);

    /// Keeps a chunk of changes, which is never empty, for a cut that is not known to be complete.
    fn hold(&mut self, standby: Role, chunk: Bytes);

    /// Rule 6: the oldest `size_bytes` of held chunks are a complete cut's. Applies them in order, now or later.
    fn apply(&mut self, standby: Role, size_bytes: usize);

    /// All that a standby has been told to apply so far leads exactly to the cut of this checkpoint. Its state is to be
    /// snapshotted there, before anything later is applied, and kept as a [local copy](Event::LocalCopies). Unless it
    /// `is_awaited`, it may be written slowly.
    fn reach_checkpoint(&mut self, standby: Role, checkpoint: Tick, is_awaited: bool);

    /// Applies a chunk to a [reused](Driver::reuse) state, now or later. It may change a part of a row that is stale or
    /// missing here, and such a row will come whole.
    fn apply_to_stale(&mut self, standby: Role, chunk: Bytes);

    /// Drops the other held chunks, since their primary has been replaced.
    fn forget(&mut self, standby: Role);

    /// Whether it has so much left to [`apply`](Driver::apply) that the primary must be held back.
    fn is_behind(&mut self, standby: Role) -> bool;

    /// Whether its disk has so little room that its standbys' primaries must take no live step. Cuts go on meanwhile.
    fn lacks_room(&self) -> bool;

    /// Stores a channel's next frames, numbered from `first`. Only a consumer's replay could ever need them.
    fn archive(&mut self, primary: Role, channel: usize, first: u64, frames: Vec<Bytes>);

    /// Reads one or more archived frames from `first` on, about `limit_bytes` in all. Ends in [`Event::Unarchived`].
    fn unarchive(&mut self, primary: Role, channel: usize, first: u64, limit_bytes: usize);

    /// No frame of a channel below its number in `firsts` will be read again.
    fn trim_archive(&mut self, primary: Role, firsts: &[u64]);

    /// Whether live steps wait for room that the archive takes, and gives back once a cut is complete.
    fn archive_needs_cut(&self) -> bool {
        false
    }

    /// Appends entries to the ledger. Ends in [`Event::InLedger`].
    fn write_ledger(&mut self, write: u64, entries: Vec<(TaskId, Bytes)>);

    /// Rule 4: fences a sink's earlier writers and reads its count. Ends in [`Event::SinkOpened`].
    fn open_sink(&mut self, primary: Role);

    /// Reads the control store. Ends in [`Event::OwnerRead`].
    fn read_owner(&mut self, primary: Role);

    /// Says that a commit will follow, and asks whether it could start at once. Its frames are chosen only then.
    fn prepare_commit(&mut self, _primary: Role) -> bool {
        true
    }

    /// Rule 4: tries, once, to commit frames with their new total `count` and the `frontier`.
    /// Ends in [`Event::Committed`] or [`Event::CommitFailed`].
    fn commit(&mut self, primary: Role, frames: Vec<Bytes>, count: u64, frontier: Tick);

    /// Whether a sink's writer has failed while it had nothing to commit. A [flush](Driver::flush_sink) would then fail.
    fn has_writer_failed(&mut self, _primary: Role) -> bool {
        false
    }

    /// How many of a sink's frames the next open will know to have been written, if that may be fewer than have been
    /// confirmed. Should the store lose any of the rest, the next writer needs them to mend that.
    fn recorded_frames(&mut self, _primary: Role) -> Option<u64> {
        None
    }

    /// Tells a writer whose partitions advance alone that it needs no more of the first `count` frames, and waits a
    /// little for those that it has not confirmed. If it `closes`, it records that it has written no others.
    /// Ends as a commit does, unless it returns false because the store takes each commit whole.
    fn flush_sink(&mut self, _primary: Role, _count: u64, _closes: bool) -> bool {
        false
    }
}

/// What a live step is chosen from, beside what the driver knows.
#[derive(Clone, Copy, Debug)]
pub struct Offer<'a> {
    /// Whether it will be given frames.
    pub has_frames: bool,
    /// Its frame and that frame's producer, if it has just one. It may then choose to [read only a part](StepResult::leaves_frame).
    pub lone_frame: Option<(TaskId, &'a Bytes)>,
    /// The task has consumed every frame that came before this. To act on it is a decision like any other.
    pub watermark: Option<Watermark>,
    /// Those of every vertex, or none. By these a source knows when to read.
    pub watermarks: &'a Watermarks,
    /// The tick that they came with, to be logged for [`Driver::relied`].
    pub as_of: Option<Tick>,
    /// The tick that the step would have.
    pub tick: Tick,
    /// The last complete checkpoint, which holds every step of an earlier tick.
    pub checkpoint: Tick,
    /// If so it may read no input, and only frames and answers are a reason for it. Timers and watermarks are not.
    pub is_stopping: bool,
}

/// A step's output.
#[derive(Debug, Default)]
pub struct StepResult {
    /// A frame for each channel that got any records, in ascending order of channel.
    pub frames: Vec<(usize, Bytes)>,
    /// A frame of messages to commit, or nothing.
    pub sink: Bytes,
    /// If that is too much for one transaction, the sizes of the frames that it is divided into, but for the last.
    pub sink_parts: Vec<usize>,
    /// A few bytes, to be logged, by which [`Driver::blame`] can tell which stage differs.
    pub witnesses: Vec<u8>,
    /// A summary, to be logged, of what it did to state and timers, for [`Driver::check_state`].
    pub kept: Vec<u8>,
    /// Whether the step had a single frame and did not read to its end. The next step that takes a frame of that producer
    /// is then given the same one, also after a takeover. The driver's memo must say how much of it has been read.
    pub leaves_frame: bool,
}

/// The driver's share of a cut.
#[derive(Debug, Default)]
pub struct Changed {
    /// Changes to keyed state, in chunks for [`Driver::hold`].
    pub chunks: Vec<Bytes>,
    /// The keys of those changes, wanted or not, in the driver's own format. `None` if there were too many to list.
    pub keys: Option<Bytes>,
    /// The rest, for [`Driver::start`].
    pub memo: Bytes,
}

/// The end of some slow work. One for a role that has been retired is ignored.
#[derive(Debug)]
pub enum Event {
    /// The state is loaded.
    Restored {
        /// Whose.
        primary: Role,
        /// What was uploaded beside the snapshot; `None` for the empty checkpoint.
        part: Option<Bytes>,
        /// The driver keeps the task's ledger entries in pages, in any order. For each, this is the lowest
        /// [first offset](crate::first_offset_in) of its entries.
        pages: Vec<u64>,
    },
    /// These are the entries in the page of the ledger that a primary asked for.
    LedgerRead(Role, Vec<Bytes>),
    /// The state is made, and this is the memo that goes with it.
    Inherited {
        /// The primary.
        primary: Role,
        /// What it starts from, beside its rows.
        memo: Bytes,
        /// Whether those are exactly the rows that the task of the same number had at the stopping point.
        is_unchanged: bool,
    },
    /// A checkpoint's part is in the object store.
    Uploaded(Role, Tick),
    /// A new standby is ready to be listed.
    CaughtUp(Role),
    /// A new standby's local copy of a checkpoint was damaged, so it will never catch up.
    CopyUnusable(Role),
    /// These are now the tasks whose [snapshots](Driver::copy_snapshot) it could copy cheaply, from old files.
    Leftovers(Vec<TaskId>),
    /// These are now the checkpoints' states that are on its disk. Each should stay for as long as the worker
    /// [needs it](crate::worker::Worker::needs_local_copy).
    LocalCopies(Vec<LocalCopies>),
    /// Frames have come back from the archive.
    Unarchived {
        /// Whose.
        primary: Role,
        /// Of which channel.
        channel: usize,
        /// The number of the first.
        first: u64,
        /// The frames; none if they were trimmed in the meantime.
        frames: Vec<Bytes>,
    },
    /// The ledger has confirmed the write with this number.
    InLedger(u64),
    /// A sink is open. The store has all of the frames before the range, and may have a part of each within it. The
    /// tick is the highest frontier that any of them was committed under.
    SinkOpened(Role, std::ops::Range<u64>, Tick),
    /// What the control store held at some moment after the sink asked.
    OwnerRead(Role, Record),
    /// The sink's writer can take more, and the store has all of this many frames.
    Committed(Role, u64),
    /// The sink's commit was fenced, or its outcome is unknown.
    CommitFailed(Role),
}
