//! The design's small words, each with a type of its own.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A reading of one process's monotonic clock. Readings are never compared between processes.
pub type Time = std::time::Duration;

/// A worker, drawn at random when it starts: a restarted worker is a new worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub u64);

/// A coordinator, drawn at random when it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CoordinatorId(pub u64);

/// Counts changes of the assignment. A role's *incarnation* is the epoch at which it was appointed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    /// The epoch after this one.
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

/// One partition of a run of fused stages, numbered across the whole job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId(pub u32);

impl TaskId {
    /// The task's place in a list of all tasks.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// One appointment of a primary or a standby. No two appointments on a worker are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Role {
    /// The task that is served.
    pub task: TaskId,
    /// When it was appointed; for a primary, its incarnation.
    pub since: Epoch,
}

/// The coordinator's logical time. Ticks compare by epoch, then span, then beat.
///
/// A *span* is the stretch between two cuts. Beat 0 is never issued: it names the cut that opens the span. So any
/// tick tells a task which cut it must have recorded first, and the coordinator starts a cut by opening a span.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tick {
    /// The epoch in which it was issued.
    pub epoch: Epoch,
    /// Starts at 0 in each epoch. An odd span opens with a checkpoint, and any other but 0 with a plain cut.
    pub span: u32,
    /// Starts at 1 in each span.
    pub beat: u32,
}

impl Tick {
    /// Below every tick that is issued. As a cut or a checkpoint, it is the empty state in which a job starts.
    pub const ZERO: Tick = Tick { epoch: Epoch(0), span: 0, beat: 0 };
    /// Above every tick that is issued.
    pub const MAX: Tick = Tick { epoch: Epoch(u32::MAX), span: u32::MAX, beat: u32::MAX };

    /// Below every tick issued in `epoch`, and above those of earlier epochs.
    pub fn start_of(epoch: Epoch) -> Tick {
        Tick { epoch, span: 0, beat: 0 }
    }

    /// Reads a tick as it is displayed.
    pub fn parse(text: &str) -> Option<Tick> {
        let numbers: Vec<u32> = text.split('.').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let [epoch, span, beat] = numbers.try_into().ok()?;
        Some(Tick { epoch: Epoch(epoch), span, beat })
    }

    /// The tick just below this one. There is none below the start of an epoch, or below a cut.
    pub fn before(self) -> Option<Tick> {
        Some(Tick { beat: self.beat.checked_sub(1)?, ..self })
    }

    /// The cut that opens this tick's span, if there is one.
    pub fn cut(self) -> Option<Tick> {
        (self.span > 0).then_some(Tick { beat: 0, ..self })
    }

    /// Whether the cut that opens this tick's span also goes to the object store.
    pub fn is_checkpoint(self) -> bool {
        self.span % 2 == 1
    }

    /// The first tick of a later span, which opens with a checkpoint or with a plain cut.
    pub fn next_span(self, checkpoint: bool) -> Tick {
        let next = Tick { span: self.span + 1, beat: 1, ..self };
        if next.is_checkpoint() == checkpoint { next } else { Tick { span: next.span + 1, ..next } }
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for TaskId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Tick {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.epoch, self.span, self.beat)
    }
}
