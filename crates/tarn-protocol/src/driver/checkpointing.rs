//! The [`Checkpointing`] part of a [`Driver`](super::Driver).

use crate::background::Chore;
use crate::{Role, TaskId, Tick, Waiver};
use bytes::Bytes;

/// Writing a task's part of a checkpoint, and starting from one.
pub trait Checkpointing {
    /// Rule 9: loads a primary's part of a checkpoint, and reads its ledger. Ends in [`Event::Restored`](super::Event::Restored).
    /// [`Tick::ZERO`] is the empty checkpoint. With a `waiver` the ledger is not needed, and the task must
    /// [start](super::Stepping::start) with the waiver's repairs made to its meta.
    fn restore(&mut self, primary: Role, checkpoint: Tick, waiver: Option<&Waiver>);

    /// Makes a primary's state out of its share of a stopping point, which the job described as `former_job` left.
    /// Ends in [`Event::Inherited`](super::Event::Inherited).
    /// A `waiver`'s repairs are made as in [`restore`](Checkpointing::restore).
    fn inherit(&mut self, primary: Role, former_job: &str, checkpoint: Tick, waiver: Option<&Waiver>);

    /// Keeps a snapshot of the state as of the cut just recorded, until it is released. Writing it is part of `chore`.
    fn keep_snapshot(&mut self, primary: Role, cut: Tick, chore: Chore);

    /// No standby will ask for this snapshot any more. An upload that has begun goes on.
    fn release_snapshot(&mut self, primary: Role, cut: Tick);

    /// Uploads a kept snapshot and `part` once its [base](Checkpointing::name_base) is named, giving up on the task's earlier
    /// upload. Ends in [`Event::Uploaded`](super::Event::Uploaded), even if the role has ended by then.
    fn upload(&mut self, primary: Role, checkpoint: Tick, part: Bytes);

    /// If the task's upload completes a checkpoint, the one before that is `base`. Its part may use that one's files.
    fn name_base(&mut self, task: TaskId, base: Tick);

    /// Gives up on a task's upload.
    fn cancel_upload(&mut self, task: TaskId);
}
