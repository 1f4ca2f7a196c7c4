//! What can be set. Safety depends on none of it, as long as [`Finality`] changes only at a stopping point.

use crate::{TaskId, Topology};
use std::time::Duration;

/// The protocol's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// f: how many hosts may fail together, and so how many standbys each task has.
    pub tolerate: usize,
    /// How many workers there should be. A start or a rollback waits a little for that many.
    pub workers: usize,
    /// When a frame may carry decisions instead of waiting for the standbys.
    pub carry: Carry,
    /// What output waits for. Every worker must have the same, from one stopping point to the next.
    pub finality: Finality,
    /// From this many members on, frames go by way of relays instead of directly.
    pub relays_from: usize,
    /// From this many members on, ticks and reports go by way of a tree.
    pub tree_from: usize,
    /// The least time between ticks. The leader issues fewer while they are slow to become final.
    pub tick_interval: Duration,
    /// The time between cuts, which bounds a takeover's replay.
    pub cut_interval: Duration,
    /// The time between checkpoints, which bounds a rollback's replay.
    pub checkpoint_interval: Duration,
    /// Silence for this long is taken for a failure. The other timeouts are multiples of it.
    pub silence: Duration,
    /// Whether less is, down to two fifths of it, while heartbeats come on time.
    pub adapts_silence: bool,
    /// The longest that a worker goes without looking for new coordinators.
    pub discovery_interval: Duration,
    /// For how long a worker that was evicted alive stays a standby, unless another has too much to do.
    pub hand_back_after: Duration,
    /// A task whose rows take this much has one whole standby, and its others are thin. Without it, all are whole.
    pub thin_from_bytes: Option<u64>,
    /// How much each task may hold.
    pub limits: Limits,
    /// A safeguard to leave out, so that the simulator can show that it is needed. Nothing else sets this.
    pub without: Option<Safeguard>,
}

/// Rule 2's three settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carry {
    /// Carry what the standbys have not acknowledged, if that is at most this share of the frames' payload.
    Bounded {
        /// The budget.
        percent: u32,
    },
    /// Always wait for the standbys.
    Pessimistic,
    /// Carry the whole log to every consumer.
    Classic,
}

/// What must be durable before a sink commits a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finality {
    /// Every task's steps up to the frame's tick.
    Global,
    /// Only the steps that led to the frame. `journal/local-finality.md` has the amendments to the rules, and the argument.
    Local,
}

/// Bounds on one task's queues. A task that reaches one takes no live step, which pushes back to the source.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Frames received and not yet processed, shared out as credit among the task's inputs.
    pub input_bytes: usize,
    /// Output that waits for credit. During a takeover only the next limit holds, so that the rest of the job goes on.
    pub unsent_bytes: usize,
    /// Output that is not known to be consumed by a final step, or committed. A replay keeps to this too.
    pub unconsumed_bytes: usize,
    /// Consumed output that is kept in memory for a consumer's replay. More than this goes to the archive.
    pub kept_bytes: usize,
    /// Steps that the ledger or a standby has not confirmed.
    pub unconfirmed_steps: u64,
    /// The decisions that a whole worker holds until a cut completes, for its primaries and its standbys together.
    pub logs_bytes: usize,
    /// Cuts that a standby has not confirmed.
    pub unheld_bytes: usize,
    /// The size at which messages are split. A larger frame travels alone.
    pub message_bytes: usize,
    /// The size at which a sink's transactions are split, and a standby's answer to a fellow that has been promoted.
    pub commit_bytes: usize,
    /// How many overdue channels a whole worker probes in one sweep. The rest wait a few times as long.
    pub probes: usize,
}

/// The safeguards that the simulator takes away in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Safeguard {
    /// Rule 3: a tick is reported only once its steps are in the ledger.
    LedgerGate,
    /// Rule 2: a frame leaves only when its decisions will be on f other hosts.
    CarryOrWait,
    /// Rule 2: a standby takes the steps that follow an early frame only after the step that made it.
    StepsInOrder,
    /// Rules 2 and 4: the output of those steps waits until the step that made it is safe.
    DebtsFirst,
    /// Rule 8: a takeover stands only if it reproduces all that its consumers received.
    OrphanCheck,
    /// Rules 1 and 7: messages from a replaced incarnation are refused.
    Fence,
    /// Rule 4: a sink checks that it is still the owner after it has fenced.
    OwnerCheck,
    /// Rule 4: it checks again each time that it has opened anew.
    OwnerRecheck,
    /// Rule 4: a writer skips what each partition already has.
    SkipWritten,
    /// Rule 4: a partition is listed in the sink's bookmark before it is written.
    ListFirst,
    /// Rule 4: a bookmark names a tripwire before any batch bears it.
    NameWireFirst,
    /// Rule 4: a partition's floor is not raised while a batch is in flight.
    FloorBehindBatch,
    /// Rule 4: a stand-in raises no floor but by a batch of its own, and drops no partition from its bookmark.
    StandInKeepsFloors,
    /// Rule 4: an open puts a marker in every partition that the bookmark lists, and reads up to that. This and the next
    /// three are a connector's to keep, so the simulator takes them from its model of one.
    FenceListed,
    /// Rule 4: an open trips the wire that the bookmark names.
    TripAtOpen,
    /// Rule 4: a writer trips the wire of an unanswered batch before it sends that batch again.
    TripBeforeRepeat,
    /// Rule 9: a rollback's target counts a commit that only some partitions have.
    PartialTarget,
    /// Rule 5: a cut records the output that is not known to be consumed.
    InFlightTail,
    /// Rule 6: a checkpoint waits for the parts of primaries that have since been replaced.
    FormerParts,
    /// Rule 6: a part builds on an earlier checkpoint only once no other can complete between the two.
    KnownBase,
    /// Rule 11: a standby puts a checkpoint's files in the place of exactly the changes up to that cut.
    StandbyAtCut,
    /// Rule 6: no checkpoint is pruned while a thin standby counts on it.
    SpareThin,
    /// A job stops only at a cut at which nothing is in flight.
    RestBeforeStop,
    /// Rule 10: a new incarnation ends the log that it inherited with a seal.
    Seal,
    /// A watermark is reported only once its step is final and the frames before it are consumed.
    WatermarkWait,
    /// Rule 14: a call that may write waits for a sink's commit, and not only for the frontier.
    CallAfterCommit,
    /// Rule 2: a frame leaves its worker only once its step is in the ledger. From here to `SinkSeal`, finality is local.
    FrameAfterLedger,
    /// Rule 4: a sink commits a frame only once its step is in the ledger.
    CommitAfterLedger,
    /// Rule 4: and only once that step is on every standby.
    CommitAfterStandbys,
    /// Rule 4: the tick that it stores is at least its last frame's.
    CommitTick,
    /// Rule 14: a commit settles only the frontier, and not the sink's own tick.
    SettleFrontier,
    /// Rule 9: a rollback ends a log at the first step whose frames no producer's log makes.
    DropOrphans,
    /// Rule 10: a new primary shares its seal only once it has passed rule 8's check.
    CheckBeforeSeal,
    /// Rule 10: and only once its consumers have, and theirs.
    ConsumersCheckFirst,
    /// Rule 10: it takes no live step until the control store has named it after its seal was safe.
    OwnerAfterSeal,
    /// Rule 10: nor until the same holds for its consumers.
    ConsumersSealFirst,
    /// Rule 10: a reader leaves out the incarnations that a later seal has passed over.
    SealChain,
    /// Rule 12: a sink's log must reach the incarnation that made its last commit.
    SinkSeal,
    /// A stall is borne until it has cost as much as a takeover. From here on, what is at stake is only
    /// whom the leader evicts, and when.
    Price,
    /// More suspects than failures are tolerated get more time.
    Ration,
    /// A stall takes no task's last copy until the job has been held up for long.
    LastCopy,
    /// A link that has never been used gets time to be dialled.
    FirstContact,
    /// A worker that is starting may lose time, and be slow to reach a broker.
    Starting,
    /// A worker is charged only for stalling more than the median worker.
    MedianWorker,
    /// Late heartbeats lengthen the silence that counts as a failure.
    FollowDelays,
    /// A short silence counts only if the control store has been heard meanwhile.
    StoreWitness,
    /// One worker's return does not put off the verdict on another.
    SeparateSilences,
    /// One worker that hears a broker shows that it is not away.
    AnyWitness,
    /// A leader whose host had half of the workers is replaced after the least silence.
    QuickElection,
    /// A host that keeps failing waits for primaries.
    Probation,
}

impl Config {
    /// How long something may stay unacknowledged before the sender asks after it.
    pub(crate) fn probe_after(&self) -> Duration {
        self.silence / 2
    }

    /// The same if no relay lies between the two.
    pub(crate) fn probe_neighbour_after(&self) -> Duration {
        self.silence / 4
    }

    /// How long an acknowledgement that nobody is waiting for may be put off, and how often timers are looked at.
    pub(crate) fn sweep_interval(&self) -> Duration {
        self.silence / 8
    }

    /// The most that the time between ticks is stretched to. Workers take a silence without one for a lost leader.
    pub(crate) fn tick_interval_max(&self) -> Duration {
        self.tick_interval.max(self.silence / 8)
    }

    /// How often a worker sends every coordinator its report, whether or not that has changed.
    pub fn heartbeat_interval(&self) -> Duration {
        self.silence / 10
    }

    /// For how long a worker may start attempts at writes after the frontier has moved (rule 14).
    pub fn lease(&self) -> Duration {
        self.silence
    }

    /// How often every worker is sent a tick directly, when ticks go by way of a tree.
    pub(crate) fn broadcast_interval(&self) -> Duration {
        self.silence / 5
    }

    /// The shortest silence that is ever taken for a failure.
    pub(crate) fn least_silence(&self) -> Duration {
        self.heartbeat_interval() * 4
    }

    /// Whether finality is local, and this safeguard of it is kept.
    pub(crate) fn keeps_local(&self, safeguard: Safeguard) -> bool {
        self.finality == Finality::Local && self.keeps(safeguard)
    }

    pub(crate) fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }
}

impl Limits {
    /// How much of a log goes to the ledger in one write, or is on its way to one standby. A new primary has a whole
    /// log to send to both, which may be more than a store or a link will take.
    pub(crate) fn log_window_bytes(&self) -> usize {
        128 * self.message_bytes
    }

    /// How much of the unsent output may wait for consumers that are at work. A long queue carries a task through a stall,
    /// but makes a slower consumer no quicker. And every cut copies it to the standbys (`journal/short-queues.md`).
    pub(crate) fn surplus_bytes(&self) -> usize {
        self.unsent_bytes / 8
    }

    /// The credit of a channel, which is what it can carry in one round trip.
    ///
    /// Tasks of the same index get more. When records are already parted by the consumer's key, as an input's often
    /// are, that one channel carries them all.
    pub(crate) fn credit_bytes(&self, topology: &Topology, producer: TaskId, consumer: TaskId) -> usize {
        let is_straight = topology.locate(producer).1 == topology.locate(consumer).1;
        self.input_bytes / topology.input_count(consumer).clamp(1, if is_straight { 4 } else { 128 })
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            tolerate: 1,
            workers: 1,
            carry: Carry::Bounded { percent: 10 },
            finality: Finality::Global,
            relays_from: 40,
            tree_from: 40,
            tick_interval: Duration::from_millis(10),
            cut_interval: Duration::from_millis(200),
            checkpoint_interval: Duration::from_secs(30),
            silence: Duration::from_millis(500),
            adapts_silence: true,
            discovery_interval: Duration::from_secs(2),
            hand_back_after: Duration::from_mins(1),
            limits: Limits::default(),
            thin_from_bytes: None,
            without: None,
        }
    }
}

impl Default for Limits {
    fn default() -> Limits {
        const MIB: usize = 1 << 20;
        Limits {
            input_bytes: 2 * MIB,
            unsent_bytes: 4 * MIB,
            unconsumed_bytes: 256 * MIB,
            kept_bytes: 32 * MIB,
            unconfirmed_steps: 10_000,
            logs_bytes: 1024 * MIB,
            unheld_bytes: 64 * MIB,
            message_bytes: 64 << 10,
            commit_bytes: 8 * MIB,
            probes: 32,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Vertex, VertexId};

    #[test]
    fn a_wide_job_whose_input_is_already_parted_by_key_is_not_held_to_one_channels_share() {
        let vertex = |upstreams| Vertex { parallelism: 512, upstreams, sink: false };
        let topology = Topology::new(vec![vertex(vec![]), vertex(vec![VertexId(0)])]);
        let credit_kib = |producer| Limits::default().credit_bytes(&topology, TaskId(producer), TaskId(512 + 7)) >> 10;
        assert_eq!([6, 7, 8].map(credit_kib), [16, 512, 16]);
    }
}
