//! What travels between processes and stores.

use super::partitions::{Answer, Found, Opening, Write};
use crate::nodes::files::Files;
use bytes::Bytes;
use tarn_protocol::message::{Body, LoadReport, Losses, Message, Order, Report, StoreReach, Tallies, TaskMessage};
use tarn_protocol::worker::Event;
use tarn_protocol::{Epoch, Record, Role, TaskId, Tick, Time};

/// A process or a store. Processes are numbered as they start, so a restarted one is another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    /// A worker.
    Worker(usize),
    /// A coordinator.
    Coordinator(usize),
    /// A store.
    Store(Store),
}

/// The durable stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum Store {
    /// Holds the record.
    Control,
    /// Holds decisions.
    Ledger,
    /// Holds committed output.
    Output,
    /// Holds the parts of checkpoints.
    Checkpoints,
}

/// Something on its way.
#[derive(Debug)]
pub struct Packet {
    /// Its sender.
    pub from: Node,
    /// Its receiver.
    pub to: Node,
    pub(crate) cargo: Cargo,
}

#[derive(Debug)]
pub(crate) enum Cargo {
    Message(Message),
    Report(Box<Report>),
    LoadReport(LoadReport),
    Tallies(Tallies),
    Losses(Losses),
    StoreReach(StoreReach),
    /// A question to a store, or its answer, that only shows the way to be open.
    Greeting,
    Order(Order),
    /// A spare's question, put at this time, whether the stores answer the leader. And the leader's word that they do.
    Question(Time),
    Answer(Time),
    /// The connection from the sender was reset.
    Reset,
    Call(Call),
    Reply(Reply),
    /// A new standby asks for its primary's snapshot.
    Fetch(Role, Tick),
    /// A standby that has a state asks for its primary's files of a checkpoint.
    Follow(Role, Tick),
    /// A worker has read a part of a checkpoint from its own disk, and can send it.
    Upload(TaskId, Tick),
    /// It is time for an heir to look for its task's part again.
    AwaitPart(Role, Tick),
    /// A worker's own disk gets round to reading the archive.
    Unarchive {
        primary: Role,
        channel: usize,
        first: u64,
        limit_bytes: usize,
    },
}

/// A request to a store.
#[derive(Clone, Debug)]
pub(crate) enum Call {
    Read,
    /// With the record that the sink has read during its open, if it has.
    ReadOwner(Role, Option<Box<Record>>),
    ReadAfterSeal(Role),
    Swap(Record),
    Append(u64, Vec<(TaskId, Bytes)>),
    ReadLedger(Role, Option<Bytes>),
    MarkLedger,
    TrimLedger(u64),
    Open(Role),
    /// Backs the record up, and goes on to this call.
    BackUp(Box<Call>),
    /// Greets the checkpoint store and then the output, for this spare's comparison.
    GreetCheckpoints(Node, Time),
    GreetOutput(Node, Time),
    /// Fences the last of `sinks`, and goes on to the others.
    Fence {
        rollback: Epoch,
        sinks: Vec<Role>,
        highest: Tick,
    },
    Commit {
        sink: Role,
        writer: u64,
        commit: tarn_protocol::worker::Commit,
    },
    /// These two go to an output store whose partitions advance alone.
    Opening(Opening),
    Write(Write),
    Upload {
        primary: Role,
        checkpoint: Tick,
        base: Tick,
        files: Files,
        part: Bytes,
    },
    /// An heir's look for its task's part.
    FindPart(Role, Tick),
    Download(Role, Tick),
    /// For a thin standby, or for what it has become.
    ReadPart(TaskId, Tick),
    Inspect(Tick),
    Prune(Tick),
}

#[derive(Debug)]
pub(crate) enum Reply {
    /// One that a worker's driver only passes on.
    Event(Event),
    Opened {
        frontier: Tick,
        sink: Role,
        writer: u64,
        count: u64,
    },
    OpenedPartitions(Role, Found),
    Answered {
        sink: Role,
        writer: u64,
        answer: Answer,
    },
    /// From a writer to itself: it has waited long enough for a commit or a flush.
    Waited {
        sink: Role,
        writer: u64,
        order: u64,
    },
    /// `None` if the part is not there.
    Downloaded(Role, Option<(Files, Bytes)>),
    /// A task's part of a checkpoint again, and its ledger entries in pages.
    LedgerRead(Role, Option<Bytes>, Vec<Vec<Bytes>>),
    /// `None` if the primary does not keep it.
    Fetched(Role, Tick, Option<Files>),
    Followed(Role, Tick, Files),
    PartRead(TaskId, Tick, Option<Files>),
    Stored(Option<Record>),
    /// One sink has been, and then all.
    SinkFenced,
    Fenced(Epoch, Tick),
    Marked(u64),
    Inspected(Tick),
    Greeted(Node, Time),
}

impl Node {
    /// Whether it is a worker.
    pub fn is_worker(self) -> bool {
        matches!(self, Node::Worker(_))
    }

    /// Whether it is a coordinator.
    pub fn is_coordinator(self) -> bool {
        matches!(self, Node::Coordinator(_))
    }

    /// Whether it is a store.
    pub fn is_store(self) -> bool {
        matches!(self, Node::Store(_))
    }
}

impl Packet {
    /// Whether it resets a connection.
    pub fn is_reset(&self) -> bool {
        matches!(self.cargo, Cargo::Reset)
    }

    /// The message that it holds, if it holds one.
    pub fn task_message(&self) -> Option<&TaskMessage> {
        if let Cargo::Message(Message::Task(task_message)) = &self.cargo { Some(task_message) } else { None }
    }

    /// The body of that message.
    pub fn body(&self) -> Option<&Body> {
        self.task_message().map(|task_message| &task_message.body)
    }

    /// Whether it asks the output store to fence a sink's earlier writers, on behalf of that sink.
    pub fn opens_sink(&self) -> bool {
        matches!(self.cargo, Cargo::Call(Call::Open(_)))
    }

    /// Whether it is a standby's request for the files of a checkpoint.
    pub fn follows_files(&self) -> bool {
        matches!(self.cargo, Cargo::Follow(..))
    }

    /// Whether it is a new standby's request for a snapshot.
    pub fn fetches_snapshot(&self) -> bool {
        matches!(self.cargo, Cargo::Fetch(..))
    }

    /// Whether it is a coordinator's look for a checkpoint's files.
    pub fn inspects_checkpoint(&self) -> bool {
        matches!(self.cargo, Cargo::Call(Call::Inspect(_)))
    }

    /// Whether it is a coordinator's greeting to a store, in a spare's comparison.
    pub fn compares_stores(&self) -> bool {
        matches!(self.cargo, Cargo::Call(Call::GreetCheckpoints(..) | Call::GreetOutput(..)))
    }

    /// Whether it tells a worker that a part of a checkpoint has been stored.
    pub fn confirms_upload(&self) -> bool {
        matches!(self.cargo, Cargo::Reply(Reply::Event(Event::Uploaded(..))))
    }

    /// Whether it is a write to the ledger.
    pub fn appends_to_ledger(&self) -> bool {
        matches!(self.cargo, Cargo::Call(Call::Append(..)))
    }

    /// The task whose ledger it reads, if it reads one.
    pub fn ledger_reader(&self) -> Option<TaskId> {
        if let Cargo::Call(Call::ReadLedger(primary, _)) = self.cargo { Some(primary.task) } else { None }
    }

    /// The size of the entries that it writes to the ledger.
    pub fn ledger_bytes(&self) -> usize {
        let Cargo::Call(Call::Append(_, entries)) = &self.cargo else { return 0 };
        entries.iter().map(|(_, entry)| entry.len()).sum()
    }

    /// The sink whose transaction, batch or bookmark it holds, if it holds one.
    pub fn committer(&self) -> Option<TaskId> {
        match &self.cargo {
            Cargo::Call(Call::Commit { sink, .. } | Call::Write(Write { sink, .. })) => Some(sink.task),
            _ => None,
        }
    }

    /// The partition of the output that it writes or fences, if it is for one alone.
    pub fn partition(&self) -> Option<u32> {
        match &self.cargo {
            Cargo::Call(Call::Write(write)) => write.content.partition(),
            Cargo::Call(Call::Opening(opening)) => opening.unfenced.last().copied(),
            _ => None,
        }
    }

    /// The order that it holds, if it holds one.
    pub fn order(&self) -> Option<&Order> {
        if let Cargo::Order(order) = &self.cargo { Some(order) } else { None }
    }
}

impl Call {
    pub fn store(&self) -> Store {
        match self {
            Call::Read | Call::ReadOwner(..) | Call::ReadAfterSeal(_) | Call::Swap(_) => Store::Control,
            Call::Append(..) | Call::ReadLedger(..) | Call::MarkLedger | Call::TrimLedger(_) => Store::Ledger,
            Call::Open(_)
            | Call::Fence { .. }
            | Call::Commit { .. }
            | Call::Opening(_)
            | Call::Write(_)
            | Call::GreetOutput(..) => Store::Output,
            Call::Upload { .. }
            | Call::FindPart(..)
            | Call::Download(..)
            | Call::Inspect(_)
            | Call::ReadPart(..)
            | Call::Prune(_)
            | Call::BackUp(_)
            | Call::GreetCheckpoints(..) => Store::Checkpoints,
        }
    }
}
