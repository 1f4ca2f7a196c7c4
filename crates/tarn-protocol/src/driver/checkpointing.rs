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

    /// Gives up on a task's upload, or on looking for its part.
    fn cancel_upload(&mut self, task: TaskId);

    /// Rule 6: all that a standby has been told to apply so far leads exactly to the cut of the checkpoint that is being uploaded.
    /// It is to keep the means of making a snapshot of that cut, through later changes and a promotion.
    fn keep_reserve(&mut self, standby: Role);

    /// The task's reserve will not be uploaded.
    fn drop_reserve(&mut self, task: TaskId);

    /// Uploads the task's reserve and `part`, unless the store has the task's part by now, and stops looking for that. The former
    /// primary may still be uploading too. Ends in [`Event::Uploaded`](super::Event::Uploaded) or
    /// [`Event::ReserveLost`](super::Event::ReserveLost), even if the role has ended by then.
    fn upload_reserve(&mut self, heir: Role, checkpoint: Tick, base: Tick, part: Bytes);

    /// Looks for the task's part in the store, about once in a silence. Each look in vain gives
    /// [`Event::PartMissing`](super::Event::PartMissing), and it ends in [`Event::Uploaded`](super::Event::Uploaded).
    fn await_part(&mut self, heir: Role, checkpoint: Tick);
}
