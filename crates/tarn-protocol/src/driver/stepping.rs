//! The [`Stepping`] part of a [`Driver`](super::Driver).

use crate::{Halt, Record, Reliance, Role, TaskId, Tick, Watermark, Watermarks};
use bytes::Bytes;
use std::time::Duration;

/// Running a primary's stages, live or in a replay.
pub trait Stepping {
    /// After a restore or a promotion, makes the task's stages from a cut's meta. It is empty when the job is new.
    fn start(&mut self, primary: Role, meta: Bytes);

    /// Whether it has [started](Stepping::start), which waits for the changes that its standby self had yet to apply.
    /// Until then it runs no step and records no cut.
    fn is_ready(&mut self, primary: Role) -> bool;

    /// Whether it would like to be [shown](Stepping::preview) more of the frames that a started task has yet to take.
    fn wants_preview(&mut self, primary: Role) -> bool;

    /// Shows the frame that steps will probably take after those shown before, so that its rows can be read meanwhile.
    fn preview(&mut self, primary: Role, producer: TaskId, frame: &[u8]);

    /// Whether a logged step could be run now. It could not if, say, its source messages are still being fetched,
    /// or the rows of any of its `frames`, which are the earliest that have been shown.
    fn can_replay(&mut self, primary: Role, decisions: &[u8], frames: usize) -> bool;

    /// Replay is over, so services may be called.
    fn go_live(&mut self, primary: Role, record: &Record);

    /// How many bytes of frames a live step could take now. One frame is given if this is not zero.
    fn room_bytes(&mut self, primary: Role) -> usize;

    /// Makes a live step's decisions, which must not be empty. Gives `None` if no frames are offered and there is
    /// nothing else to do. Otherwise [`run`](Stepping::run) follows at once.
    fn choose(&mut self, primary: Role, offer: Offer) -> Option<Bytes>;

    /// Whether any of a started task's records wait for the answer to a lookup, or it has a part in a merge. It is asked at
    /// each cut of a stopping job.
    fn awaits_answers(&mut self, primary: Role) -> bool;

    /// Rule 14: says that the calls which may write, and have been asked for since it last said, wait until `tick` is settled.
    /// Tells whether there are any.
    fn hold_calls(&mut self, primary: Role, tick: Tick) -> bool;

    /// Makes the calls that wait for `settled`, or for an earlier tick.
    fn release_calls(&mut self, primary: Role, settled: Tick);

    /// Runs a step, live or replayed, on frames that are each named by their producer. An error stops the job.
    fn run(&mut self, primary: Role, decisions: &[u8], frames: &[(TaskId, Bytes)]) -> Result<StepResult, Halt>;

    /// Whether any later task ever waits for this one's watermarks. It is asked before the task has started.
    fn has_watermarks(&self, task: TaskId) -> bool;

    /// The watermark of a started task's output as of its last step, if it [has any](Stepping::has_watermarks).
    fn watermark(&mut self, primary: Role) -> Watermark;

    /// Whether the task is a source whose idle partitions may have had records since its last step, or that may have a
    /// partition which no step has begun. It `is_held` if the protocol lets it take no step now.
    fn may_have_woken(&mut self, _primary: Role, _is_held: bool) -> bool {
        false
    }

    /// The watermark that a logged step acted on, or the default.
    fn relied(&mut self, primary: Role, decisions: &[u8]) -> Reliance;

    /// Rule 12: words for a replay whose output differs, given the witnesses that were logged and those just made.
    fn blame(&mut self, primary: Role, logged: &[u8], replayed: &[u8]) -> String;

    /// Rule 12: compares what a step [kept](StepResult::kept) with what its replay has. An error stops the job.
    fn check_state(&mut self, primary: Role, logged: &[u8], replayed: &[u8]) -> Result<(), Halt>;
}

/// What a live step is chosen from, beside what the driver knows.
#[derive(Clone, Copy, Debug)]
pub struct Offer<'a> {
    /// Whether it will be given frames.
    pub has_frames: bool,
    /// Whether any wait, even if it has no room for them.
    pub frames_wait: bool,
    /// Its frame and that frame's producer, if it has just one. It may then choose to [read only a part](StepResult::leaves_frame).
    pub lone_frame: Option<(TaskId, &'a Bytes)>,
    /// The task has consumed every frame that came before this. To act on it is a decision like any other.
    pub watermark: Option<Watermark>,
    /// Those of every vertex, or none. By these a source knows when to read.
    pub watermarks: &'a Watermarks,
    /// The tick that they came with, to be logged for [`Stepping::relied`].
    pub as_of: Option<Tick>,
    /// The tick that the step would have.
    pub tick: Tick,
    /// The last complete checkpoint, which holds every step of an earlier tick.
    pub checkpoint: Tick,
    /// If so it may read no input, and only frames and answers are a reason for it. Timers and watermarks are not,
    /// unless [`Stepping::awaits_answers`] says that the task is not at rest.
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
    /// What its checksum takes beside those frames, or in place of parts of them.
    pub stand_ins: crate::StandIns,
    /// A few bytes, to be logged, by which [`Stepping::blame`] can tell which stage differs.
    pub witnesses: Vec<u8>,
    /// A summary, to be logged, of what it did to state and timers, for [`Stepping::check_state`].
    pub kept: Vec<u8>,
    /// Whether the step had a single frame and did not read to its end. The next step that takes a frame of that producer
    /// is then given the same one, also after a takeover. The driver's meta must say how much of it has been read.
    pub leaves_frame: bool,
    /// How long the oldest message that it read had waited, as in [`Waits::unread`](super::Waits::unread).
    pub message_age: Option<Duration>,
    /// How long ago the earliest call was made, of those whose answers it took.
    pub answer_age: Option<Duration>,
}
