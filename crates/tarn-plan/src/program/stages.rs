//! What the runtime may ask of one task's code, with a trait for each concern.

use super::{
    BroadcastCache, EventProgress, EventTime, Failure, Figures, FrequentKey, Legacy, Pace, Plan, StepInput, StepOutput,
};
use crate::edit::Change;
use crate::models::{Digest, Model};
use std::collections::BTreeSet;
use std::sync::Arc;
use tarn_connectors::Message;
use tarn_protocol::{VertexId, Watermark, Watermarks};
use tarn_state::State;

/// One primary's user code, with its timers and its unanswered lookups. It stays on the thread that made it.
///
/// The runtime calls `restore`, then `load_slice` until all is loaded, then `run` for each step of the inherited log, then
/// `go_live`, and from then on `run` and `cut` as it pleases. After an error it calls nothing more.
pub trait Stages: Restoring + Inheriting + Asking + Timekeeping + Framing + Counting {
    /// Takes one step. Given the same state and input, it must write the same bytes to `output`.
    fn run(&mut self, input: StepInput<'_>, state: &mut State, output: &mut StepOutput) -> Result<(), Failure>;

    /// Makes an operator's change, as the first part of the step that is run next. Gives, for each of its keys, whether
    /// the stage had anything to change. It calls `keep_alive` now and then, since it may have to look through all its timers.
    fn edit(
        &mut self,
        change: &Change,
        clock_us: u64,
        state: &mut State,
        keep_alive: &dyn Fn(),
    ) -> Result<Vec<bool>, Failure>;

    /// Gives, for each key of an erasure, whether the stage has anything to erase. It changes nothing, and needs no step.
    fn find(&mut self, erasure: &Change, state: &mut State, keep_alive: &dyn Fn()) -> Result<Vec<bool>, Failure>;

    /// Whether its steps can read [`StepInput::secret`].
    fn uses_secret(&self) -> bool;
}

/// A task's way to a cut, and back from one.
pub trait Restoring {
    /// Picks up from a cut: `meta` is what [`cut`](Restoring::cut) gave, or empty when the job is new.
    fn restore(&mut self, meta: &[u8], state: &mut State) -> Result<(), Failure>;

    /// Decodes a little more of what its stages keep in memory, so that the worker can attend to its peers in between.
    /// Returns whether all is loaded. A task that was restored from nothing has nothing to load.
    fn load_slice(&mut self, state: &mut State) -> Result<bool, Failure>;

    /// Straight after `restore`: takes over a cache that has followed to the same cut, and then has nothing to load.
    fn use_cache(&mut self, cache: Box<dyn BroadcastCache>);

    /// Gives up what it keeps decoded, if anything. It is the last call.
    fn take_cache(&mut self) -> Option<Box<dyn BroadcastCache>>;

    /// Rule 5: puts into `state` whatever belongs there and is not yet, and returns the rest of what it would need in
    /// order to go on from here. That meta is sent whole at every cut, so it should hold only what is in flight.
    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>, Failure>;
}

/// How a task goes on from those of a stopped job.
pub trait Inheriting {
    /// Whether it can [`adopt`](Inheriting::adopt) the state of a stopped job's task that left this meta.
    fn can_adopt(&self, former: &Plan, heirs: &BTreeSet<String>, meta: &[u8]) -> bool;

    /// A stopped task's `meta`, with the types in which the `others` of its vertex have stored the collections of `heirs`.
    fn with_types_of(&self, meta: &[u8], others: &[bytes::Bytes], heirs: &BTreeSet<String>)
    -> Result<Vec<u8>, Failure>;

    /// A stopped task's `meta`, with its stages [renamed](super::Program::rename).
    fn renamed(&self, meta: &[u8], renames: &super::Renames) -> Result<Vec<u8>, Failure>;

    /// Holds a checkpoint that other code has made, and that this is to replay from, against what no plan shows. Gives the
    /// meta to restore.
    fn vet_checkpoint(&mut self, legacy: Legacy<'_>) -> Result<Vec<u8>, Failure>;

    /// In place of `restore`: makes the state of the task that it replaces its own. That reads and writes next to no rows.
    /// If the vertex `is_rescaled`, it hides the keys that now belong to other tasks.
    fn adopt(&mut self, legacy: Legacy<'_>, is_rescaled: bool) -> Result<(), Failure>;

    /// Whether [`check_rows`](Inheriting::check_rows) would read any.
    fn has_rows_to_check(&self, former: &Plan, heirs: &BTreeSet<String>) -> bool;

    /// After `adopt`, if other logic made the state: finds the values that do not fit although the plan does. It may read every row.
    fn check_rows(&mut self, legacy: Legacy<'_>) -> Result<(), Failure>;

    /// Adds to `state` its share of what one task of a stopped job left. The runtime calls it off the worker's loop, on
    /// stages that have adopted a state or been restored from nothing, and keeps of those only what their next cut gives.
    fn inherit(&mut self, legacy: Legacy<'_>, state: &mut State) -> Result<(), Failure>;

    /// Comes after the last legacy, also for a task that has had none.
    fn end_inheriting(&mut self, former: &Plan, heirs: &BTreeSet<String>);

    /// Then it is given what [`Program::gaps_after`](super::Program::gaps_after) gave, if the job opens any.
    fn note_gaps(&mut self, gaps: &[u8]) -> Result<(), Failure>;

    /// Shows `put` each row of one task of a stopped job that other tasks of this vertex would inherit, until it answers
    /// false. A row comes with the index of its heir, or with none if all need it.
    fn deal(&self, legacy: Legacy<'_>, put: &mut dyn FnMut(Option<u32>, &[u8]) -> bool) -> Result<(), Failure>;

    /// As [`inherit`](Inheriting::inherit), from rows that another task has [dealt](Inheriting::deal). Each of `sections` is some
    /// rows, after whether they are for all. Those are put in the legacy's state, which starts empty.
    fn inherit_dealt(
        &mut self,
        legacy: Legacy<'_>,
        sections: &mut dyn Iterator<Item = (bool, bytes::Bytes)>,
        state: &mut State,
    ) -> Result<(), Failure>;
}

/// A task's dealings with services and schema registries, whose answers are logged.
pub trait Asking {
    /// Replay is over: start the lookups that are still unanswered. Until now no service may be called.
    fn go_live(&mut self);

    /// Says, before that, that its steps can be taken afresh, so that calls which may write must be held (rule 14). In a test
    /// run and a backfill this is never called. If it `may_repeat_calls`, even those of new steps may have been made before.
    fn expect_failures(&mut self, may_repeat_calls: bool);

    /// See [`Stepping::hold_calls`](tarn_protocol::worker::Stepping::hold_calls).
    fn hold_calls(&mut self, tick: tarn_protocol::Tick) -> bool;

    /// Makes the calls that are held until `settled`, or until an earlier tick.
    fn release_calls(&mut self, settled: tarn_protocol::Tick);

    /// Whether it can take more records. False while too many wait for lookups, which pushes back.
    fn has_room(&self) -> bool;

    /// Whether some lookup has more calls to make than it may have under way, in all or for one key.
    fn has_queued_calls(&self) -> bool;

    /// Whether any record waits for the answer to a lookup.
    fn awaits_answers(&self) -> bool;

    /// The clock of the step that made the earliest of the calls that are unanswered.
    fn earliest_call_us(&self) -> Option<u64>;

    /// Whether some lookup has been answered, or has timed out, since the last `take_answers`.
    fn has_answers(&self) -> bool;

    /// Those answers, compactly encoded for the decision log; empty if there are none. The next step is given them.
    fn take_answers(&mut self) -> Vec<u8>;

    /// The same, but the answers to lookups are left for a later step.
    fn take_schemas(&mut self) -> Vec<u8>;

    /// A version of a model that must be loaded before a logged step with these answers can be replayed.
    fn missing_model(&mut self, answers: &[u8]) -> Option<(Arc<Model>, Digest)>;

    /// Whether a timer that is due by then may lead to a call.
    fn has_timer_before_lookup(&self, clock_us: u64) -> bool;

    /// Whether it can take a live step at all. False while a sink waits for a schema registry.
    fn can_step(&self) -> bool;

    /// Why it cannot, if that is because the registry refuses a sink's schema.
    fn refusal(&self) -> Option<String>;

    /// Whether it is a source whose live steps may take only the messages that it [can decode](Asking::can_decode).
    fn screens_messages(&self) -> bool;

    /// Whether its format has what it needs in order to decode or reject a message. If not, it starts to fetch that, and
    /// the message's partition must wait. Call it before `take_answers`, which gives the step what has been fetched.
    fn can_decode(&mut self, message: Message<'_>) -> bool;
}

/// A task's timers and watermarks.
pub trait Timekeeping {
    /// Whether it, or any task after it, goes by event time. The answer never changes.
    fn event_time(&self) -> Option<EventTime>;

    /// The watermark of its output as of its last step, or `None` if no later task ever waits for one.
    fn watermark(&self) -> Option<Watermark>;

    /// How far its stages have come in event time, for the status. It is empty if they do not go by event time.
    fn event_progress(&self) -> EventProgress;

    /// For a source, the partitions that have had no message since they were [idle](super::Share::is_idle).
    fn dormant_partitions(&self) -> BTreeSet<u32>;

    /// What its next step is to be told in place of the watermark that it has `heard`, given every vertex's. That is lower
    /// while an input with a long lag is idle. The answer is a decision.
    fn restrain(&self, heard: Watermark, all: &Watermarks) -> Watermark;

    /// For each upstream whose watermark releases records on their way to `features`: the time through which all its tasks
    /// have sent those, given every vertex's watermark. The answer is a decision.
    fn release_marks(&self, all: &Watermarks) -> Vec<u64>;

    /// For a source that [goes by event time](Timekeeping::event_time): what it may read, given every vertex's watermark. The
    /// answer only guides decisions, so a replay does not ask.
    fn pace(&mut self, all: &Watermarks) -> Pace;

    /// For a source that [merges backlogs](EventTime::merges_backlogs): what its next step is to be told, given all its
    /// partitions. It is asked after [`pace`](Timekeeping::pace), and the answer is a decision.
    fn backlog(&mut self, unread: &[super::Unread], clock_us: u64) -> tarn_protocol::Backlog;

    /// Whether it holds records in order to merge them, or later tasks may be holding some for it, or it has released only
    /// some of a key's records that are due. It is not at rest meanwhile.
    fn is_merging(&self) -> bool;

    /// Whether a step would let any of those go on. It should take no more frames until they have.
    fn has_due_records(&self) -> bool;

    /// The memory that its timers take, beside their rows in state.
    fn timer_bytes(&self) -> usize;

    /// The earliest clock reading at which a step would fire a timer.
    fn next_timer_us(&self) -> Option<u64>;

    /// No timer may fire until [`Watermarks::loaded`] has reached this, since what it has inherited must wait for a table
    /// as its sources do. It is 0 from the first step that may fire any.
    fn awaited_turn(&self) -> u8;
}

/// What a task can tell of a frame without taking a step.
pub trait Framing {
    /// The keys of the rows that a step would probably resolve for this frame of [`StepInput::frames`]. Those that
    /// are not in the frame itself are kept in `made`, which starts empty.
    fn keys_of<'a>(&self, from: VertexId, frame: &'a [u8], made: &'a mut Vec<Vec<u8>>) -> Vec<&'a [u8]>;

    /// The frame with its records in the order in which a step processes them, unless they are so already.
    fn sorted(&self, from: VertexId, frame: &[u8]) -> Option<Vec<u8>>;

    /// The changes to broadcast state in what is left of a [sorted](Framing::sorted) frame. Each is a frame too.
    fn broadcasts<'a>(&self, from: VertexId, rest: &'a [u8]) -> Vec<&'a [u8]>;

    /// The length of the fewest whole records, at the start of what is left of a [sorted](Framing::sorted) frame, that
    /// have `least_bytes`. Those records are a frame too, and so is the rest.
    fn part_bytes(&self, from: VertexId, rest: &[u8], least_bytes: usize) -> usize;
}

/// What a task counts for those who watch the job.
pub trait Counting {
    /// What it has counted since the job was last reshaped. Each cut has these, so a replay counts nothing twice.
    fn figures(&self) -> Figures;

    /// The keys that most of its recent records had, commonest first. `now_us` is what a step's clock would read.
    fn frequent_keys(&self, now_us: u64) -> Vec<FrequentKey>;
}
