//! Everything that workers and coordinators say to each other. Any of it may be lost, repeated or late.

use crate::{
    CoordinatorId, Epoch, Halt, Lag, Progress, Record, Reliance, Role, Settling, Stamp, TaskId, Tick, Watermarks,
    WorkerId,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

pub use crate::cut::Piece;
pub use crate::flow::Receipt;
pub use crate::log::{Fragments, Inventory, Step, Steps};

/// From one worker to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Between two roles.
    Task(TaskMessage),
    /// Something has gone unacknowledged: is this path alive?
    Ping(Path),
    /// It is.
    Pong(Path),
    /// From the head of a row: a tick or a frontier from the coordinator.
    Beat(Box<Beat>),
    /// To the head of a row: the sender's standing in this epoch.
    ProgressReport(Epoch, ProgressReport),
    /// The sender has been asked to leave, and no leader has recorded that.
    Leaving,
    /// The receiver's messages are of an epoch whose assignment the leader has not given the sender.
    AskForRecord,
    /// The answer: the latest record that the sender has read.
    Record(Box<Record>),
}

/// The way from one worker to another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Path {
    /// Where it starts.
    pub from: WorkerId,
    /// Where it ends.
    pub to: WorkerId,
    /// Whether it leads through a relay.
    pub relayed: bool,
}

/// From a role of one task to a role of the same or another task.
///
/// The epoch names the incarnations at both ends: they are those of that epoch's assignment. So a message between
/// primaries says all that a relay needs to know.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskMessage {
    /// The sender's epoch.
    pub epoch: Epoch,
    /// The sender's frontier. So whoever holds a step knows the frontier that made room for it, even if the leader is gone.
    pub frontier: Tick,
    /// The sender's task.
    pub from: TaskId,
    /// The receiver's task.
    pub to: TaskId,
    /// What it says, which also tells which end is a standby, if either.
    pub body: Body,
}

/// What a message says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// To a consumer: a channel's next frames. With none, it is a probe.
    Frames(Frames),
    /// To a producer: how far the consumer is.
    Ack(Ack),
    /// To a consumer, from a new incarnation: hand over what you hold (rule 7).
    Ask,
    /// To a producer that asked.
    Answer {
        /// The steps that were carried to the consumer.
        carried: Fragments,
        /// How many frames it has received or its log consumes, whichever is more.
        needs: u64,
    },
    /// To a consumer whose replay waits for more: the log that the producer has restored makes only so many frames (rule 9).
    NoMoreThan(u64),
    /// From a primary to one of its standbys.
    ToStandby(ToStandby),
    /// From a standby to its primary.
    FromStandby(FromStandby),
    /// Between the two ends of a channel, about the cut with this tick.
    AtCut(Tick, AtCut),
}

/// Rule 5: how a producer learns where a long tail really starts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AtCut {
    /// To a consumer: say how many frames you have taken by the cut, once you have recorded it.
    Ask,
    /// To the producer that asked.
    Taken(u64),
}

impl Body {
    /// Whether it shows that its sender is hearing from its receiver. A replay that lends credit beyond what it has
    /// received keeps saying so unprompted.
    pub(crate) fn is_answer(&self) -> bool {
        match self {
            Body::Ack(ack) => ack.credited <= ack.receipt.received,
            Body::FromStandby(FromStandby::Joins) => false,
            Body::Answer { .. } | Body::FromStandby(_) => true,
            Body::Frames(_) | Body::Ask | Body::NoMoreThan(_) | Body::AtCut(..) | Body::ToStandby(_) => false,
        }
    }
}

/// Consecutive frames of one channel. A frame is what one step put in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frames {
    /// The number of the first.
    pub first: u64,
    /// Their records. There is nearly always just one frame.
    pub payloads: SmallVec<[Bytes; 1]>,
    /// The tick of the step that made the last.
    pub tick: Tick,
    /// When the oldest input behind them could first have been read.
    pub origin: Stamp,
    /// An earlier time that stands for the origins which were lost on their way. It is [only shown](Lag::guessed).
    pub guessed: Option<Stamp>,
    /// Decisions for the consumer to keep until they are final (rule 2).
    pub carried: Option<Steps>,
    /// If they are early, the length of the producer's log with the step that made the last (rule 2). Early frames never
    /// leave their worker.
    #[serde(skip)]
    pub unsafe_end: Option<u64>,
}

/// How far a consumer is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ack {
    /// What has arrived.
    pub receipt: Receipt,
    /// Frames below this no longer count against the channel's credit.
    pub credited: u64,
    /// What final steps have consumed (rule 5).
    pub consumed: u64,
    /// After a rollback, the highest watermark that the steps in its ledger acted on (rule 12).
    pub relied: Reliance,
    /// Until it is live, a tick below which it has replayed every step.
    pub replaying_at: Option<Tick>,
    /// How far its seal has come.
    pub seal: SealStage,
}

/// Rule 10: how far a new primary has come in fencing the ledger. Under global finality it begins at the last stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SealStage {
    /// It or a later task has yet to pass rule 8's check, so the seal may hide steps that committed output came from.
    #[default]
    Withheld,
    /// The seal is on its way to the ledger and the standbys.
    Shared,
    /// Every takeover and every rollback will find the seal.
    Established,
}

/// What a primary tells a standby. A flow's `floor` is where it starts for a standby that has seen none of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToStandby {
    /// More of the log. With no steps, it is a probe.
    Steps {
        /// Nothing below this offset is needed.
        floor: u64,
        /// The steps.
        steps: Steps,
        /// The standby takes them only if its worker holds so much of these primaries' logs (rule 2).
        after: Vec<(Role, u64)>,
    },
    /// More of the flow of cuts. With no pieces, it is a probe.
    Pieces {
        /// Nothing below this number is needed.
        floor: u64,
        /// The number of the first.
        first: u64,
        /// The pieces.
        pieces: Vec<Piece>,
    },
    /// From a fellow that has been promoted: hand over what your log has beyond this (rule 7).
    Ask(Inventory),
}

/// What a standby tells its primary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromStandby {
    /// It has been seated, and asks to be fed.
    Joins,
    /// How much of the log it holds.
    Steps(Receipt),
    /// How much of the flow of cuts it holds.
    Pieces {
        /// What it has confirmed.
        receipt: Receipt,
        /// Its disk has room only for the changes that have been made, so the primary must make no more.
        lacks_room: bool,
    },
    /// For a fellow that asked.
    Answer {
        /// Steps that the fellow lacks.
        steps: Fragments,
        /// If not, the fellow must ask again.
        is_all: bool,
    },
}

/// From a worker to the coordinators: one report for all its tasks, which is also its heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The epoch of the assignment that it follows. The next fields speak of its roles in that one.
    pub epoch: Epoch,
    /// The leader in that assignment. A control store that has been restored uses epochs again, under other leaders.
    pub leader: CoordinatorId,
    /// How far its primaries have come.
    pub standing: ProgressReport,
    /// If it is the head of a row, how far those of the rest of the row have.
    pub row: Option<ProgressReport>,
    /// One of its primaries has taken a step since the last complete cut, or needs a cut for a new standby.
    pub has_changes: bool,
    /// A primary takes no step for lack of room that a cut would free: in the logs, the archive or a standby's disk.
    pub needs_cut: bool,
    /// One of its sinks has output that only a higher frontier can release.
    pub awaits_frontier: bool,
    /// Its joining standbys that have nearly caught up.
    pub caught_up: Vec<Role>,
    /// The tasks of which it has files but no replica, which would spare a new standby there some of the copying.
    pub spare_copies: Vec<TaskId>,
    /// Some of its replicas have yet to get all their files.
    pub lacks_files: bool,
    /// One of those is a primary that was restored, and so has yet to find out whether all its objects are sound.
    pub is_reading_checkpoint: bool,
    /// If it has a replica that lacks files, or a standby that may come to: the oldest checkpoint that it may read.
    pub counts_on: Option<Tick>,
    /// It has yet to upload a part of the checkpoint that is being uploaded.
    pub is_uploading: bool,
    /// One of its primaries was appointed after that checkpoint's cut, and waits for a part that the store lacks and that it does not upload.
    pub misses_part: bool,
    /// The snapshots that its disk has, which a rollback need not download.
    pub local: Vec<LocalCopies>,
    /// A takeover failed rule 8's check, so the job must roll back.
    pub lost_decisions: bool,
    /// Why the job must stop, if it must.
    pub halt: Option<Halt>,
    /// Members that have stopped answering it.
    pub unreachable: Vec<WorkerId>,
    /// Unless this is turning, the rest of the report is as old as the last round.
    pub event_loop: LoopState,
    /// Whether it waits for its disk.
    pub disk: DiskWait,
    /// Some worker that it greets, as a [newcomer](crate::Grid::newcomers) does its neighbours, has yet to answer it.
    pub lacks_links: bool,
    /// It hears no leader. Spare coordinators act on this.
    pub orphaned: bool,
    /// It has not heard the leader for the least silence, which is enough if a spare has other evidence.
    pub misses_leader: bool,
    /// It asks to be relieved of its roles, and to be given no others.
    pub leaving: bool,
    /// It has been a member, so it is no sign that anybody has restarted the job.
    pub has_served: bool,
    /// The members whose links to it have been reset within the last silence.
    pub severed: Vec<WorkerId>,
}

impl Report {
    /// What a heartbeat says in place of this report once the worker's event loop has stood still for so long.
    pub fn after_standstill(self, time: Duration, silence: Duration) -> Report {
        let event_loop = match () {
            () if time >= silence => LoopState::Stuck,
            () if time >= silence / 5 => LoopState::Busy,
            () => LoopState::Turning,
        };
        Report { event_loop, ..self }
    }
}

/// How a worker's event loop is getting on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoopState {
    /// It answers its peers.
    #[default]
    Turning,
    /// It has stood still for less than a silence. One record may take that long, and would on a standby too.
    Busy,
    /// It has for longer.
    Stuck,
}

/// Whether a worker waits for its disk, and whether that is the disk's fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskWait {
    /// Some task can take no step until this disk has done more.
    pub holds_task_up: bool,
    /// How long a small write has just taken, or has taken so far. `None` if that says nothing of the disk as it is now.
    pub write_time: Option<Duration>,
}

impl DiskWait {
    /// Takes how long ago the `last` write ended and how long it took, and how long the next has been `under_way`.
    ///
    /// A quick write speaks against a worker that waits for the same disk. So it must cease to count before that wait has
    /// cost a takeover, and a write that has only just begun does not count as quick.
    pub fn new(
        holds_task_up: bool,
        last: Option<(Duration, Duration)>,
        under_way: Option<Duration>,
        silence: Duration,
    ) -> DiskWait {
        let last = last.filter(|(age, _)| *age < silence * 3 / 5).map(|(_, time)| time);
        DiskWait {
            holds_task_up,
            write_time: last.max(under_way.filter(|time| last.is_some() || *time >= silence / 4)),
        }
    }
}

/// The tasks whose state as of one cut is on a worker's own disk (rule 9).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalCopies {
    /// Of the job that made it. A worker that has just started does not know whether that is the present one.
    pub instance: u64,
    /// That of a checkpoint or of a new standby's first snapshot. It need not be complete.
    pub cut: Tick,
    /// Each task, and whether the copy was its primary's.
    pub tasks: Vec<(TaskId, bool)>,
}

/// One of the servers that keep the job's input, output and ledger, or another store, which counts as one broker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Broker {
    /// Whichever answers. A worker that has never reached one knows none by number.
    Any,
    /// The one that has this number in its cluster.
    Numbered(i32),
    /// A store that is not in that cluster.
    Other(Store),
}

/// A store that workers use too seldom to vouch for it unasked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Store {
    /// It has the record and the notice board.
    Control,
    /// The database that sinks write.
    Tables,
    /// The object store, or all of them together.
    Checkpoints,
    /// The launcher's store, where it has the streams and is not the control store too.
    Log,
}

impl Store {
    /// How many times longer than usual everything about this store is waited for. Checkpoints hold no output up, and
    /// their store is sound even if it takes seconds.
    pub fn slowness(self) -> u32 {
        if self == Store::Checkpoints { 8 } else { 1 }
    }
}

/// Whether a worker can reach a broker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// It has just answered.
    Good,
    /// An answer is late.
    Unknown,
    /// It has been asked for a silence, in vain.
    Lost,
    /// Said beside `Lost`: for so long, leaders have found that others hear it.
    LostAloneFor(Duration),
}

/// From a worker to the leader, a few times in each silence: which brokers answer it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreReach(pub Vec<(Broker, Reach)>);

/// The other end of one of a worker's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Peer {
    /// Another worker.
    Worker(WorkerId),
    /// A coordinator.
    Coordinator(CoordinatorId),
    /// A broker, by a hash of its address.
    Broker(u64),
}

/// From a worker to every coordinator, in each heartbeat interval while it has any: when its connections to each peer have
/// waited for a lost packet. Each bit is one interval, and the lowest is the latest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Losses(pub Vec<(Peer, u32)>);

impl Losses {
    /// For how many intervals a loss is told of. That is two silences.
    pub const INTERVALS: u32 = 20;

    /// Begins the next interval, in which the connections to these peers are waiting.
    pub fn advance(&mut self, waiting: impl IntoIterator<Item = Peer>) {
        let mut all = BTreeMap::from_iter(self.after(1));
        waiting.into_iter().for_each(|peer| *all.entry(peer).or_default() |= 1);
        self.0 = Vec::from_iter(all);
    }

    /// What is left after so many intervals without a loss.
    pub(crate) fn after(&self, intervals: u32) -> impl Iterator<Item = (Peer, u32)> {
        let age = move |bits: u32| bits.unbounded_shl(intervals) % (1 << Losses::INTERVALS);
        self.0.iter().map(move |(peer, bits)| (*peer, age(*bits))).filter(|(_, bits)| *bits != 0)
    }
}

/// What holds the job up, and can be ended only by giving up a task's last copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trouble {
    /// This member hears no leader.
    Deaf(WorkerId),
    /// One member gets no answer from another.
    Link {
        /// The one that says so.
        accuser: WorkerId,
        /// The other.
        accused: WorkerId,
    },
}

/// From a worker to the leader, beside each [`LoadReport`]: for how long leaders have told it of each trouble that stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tallies(pub Vec<(Trouble, Duration)>);

/// What holds for every one of some primaries. The default vouches for nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProgressReport {
    /// The highest tick that they report (rule 3), or [`Tick::ZERO`].
    pub tick: Tick,
    /// The latest cut that their standbys hold.
    pub cut_held: Tick,
    /// The checkpoint that is being uploaded, once their parts of it are stored, and their workers have none left to upload.
    pub uploaded: Tick,
    /// The latest cut at which they were stopping, and had nothing in flight.
    pub rested: Tick,
    /// Their watermarks. Unless `tick` is of the present epoch, some may be missing.
    pub watermarks: Watermarks,
    /// How late they were as they reported `tick`, or since.
    pub lag: Lag,
    /// What any of their calls waits for, and what any of their sinks has settled (rule 14).
    pub settling: Settling,
}

impl ProgressReport {
    /// What holds for two sets of primaries together.
    pub(crate) fn lower(mut self, other: ProgressReport) -> ProgressReport {
        self.watermarks.merge(&other.watermarks);
        self.lag = self.lag.worse(other.lag);
        self.combine(other, Tick::min)
    }

    /// The better of two accounts of the same primaries in the same epoch. Neither ever becomes untrue.
    pub(crate) fn higher(self, other: ProgressReport) -> ProgressReport {
        if other.tick > self.tick { other.combine(self, Tick::max) } else { self.combine(other, Tick::max) }
    }

    fn combine(self, other: ProgressReport, pick: fn(Tick, Tick) -> Tick) -> ProgressReport {
        ProgressReport {
            tick: pick(self.tick, other.tick),
            cut_held: pick(self.cut_held, other.cut_held),
            uploaded: pick(self.uploaded, other.uploaded),
            rested: pick(self.rested, other.rested),
            watermarks: self.watermarks,
            lag: self.lag,
            settling: self.settling.merge(other.settling),
        }
    }
}

/// From a worker to the leader, about twice in a silence: how it has spent its time since it last said.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The share in which it had work to do, but was held up by the processor, a disk or a pause.
    pub lost_percent: u8,
    /// Input is waiting for one of its sources.
    pub is_behind: bool,
    /// The thousandths of a core that each primary cost.
    pub tasks: Vec<(TaskId, u16)>,
    /// The bytes in each primary's rows.
    pub sizes: Vec<(TaskId, u64)>,
    /// The bytes that a copy of each primary takes on a disk, with its stale rows.
    pub footprints: Vec<(TaskId, u64)>,
    /// Its disk, if that has a limit. A disk that is late with a write is left out, unless it is full or stuck.
    pub disk: Option<Disk>,
}

/// A worker's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    /// What its copies of tasks may take: what it uses and what is free, less what it keeps in hand.
    pub capacity_bytes: u64,
    /// So little is free that it takes no more changes, which holds up the job.
    pub is_full: bool,
    /// It has long finished no write, which holds up every checkpoint.
    pub is_stuck: bool,
}

/// From the leading coordinator to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// A record that the control store has accepted.
    Assign(Record),
    /// The next tick, or the last one again with a higher frontier.
    Beat(Beat),
    /// Another worker misses this store. The driver passes that to its [`StoreWatch`](crate::worker::StoreWatch).
    Witness(Store),
    /// Others hear this broker, which the worker has lost. The driver passes that to its [`Tally`](crate::worker::Tally).
    Alone(Broker),
    /// By this leader's word, these troubles still stand, and any others have ended.
    Troubles(CoordinatorId, Vec<Trouble>),
}

/// A tick, and the news that travels with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Beat {
    /// Who issued it.
    pub leader: CoordinatorId,
    /// The tick.
    pub tick: Tick,
    /// Steps at or below this are final.
    pub frontier: Tick,
    /// The version of the record that `progress` is from.
    pub version: u64,
    /// As the control store has it.
    pub progress: Progress,
    /// Those of all tasks, or none.
    pub watermarks: Watermarks,
    /// If there are any, a tick that each task had reported with its watermark.
    pub as_of: Option<Tick>,
    /// When it was sent.
    pub sent: Stamp,
    /// When the next tick is due.
    pub ends: Stamp,
    /// How late the whole job is.
    pub lag: Lag,
    /// The whole job's (rule 14).
    pub settling: Settling,
}
