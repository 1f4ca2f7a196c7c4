//! The [`Committing`] part of a [`Driver`](super::Driver).

use crate::{Role, Tick};
use bytes::Bytes;

/// Writing final output to its store.
pub trait Committing {
    /// Rule 4: fences a sink's earlier writers and reads its count. Ends in [`Event::SinkOpened`](super::Event::SinkOpened).
    fn open_sink(&mut self, primary: Role);

    /// Reads the control store. Ends in [`Event::OwnerRead`](super::Event::OwnerRead).
    fn read_owner(&mut self, primary: Role);

    /// Says that a commit will follow, and asks whether it could start at once. Its frames are chosen only then.
    fn prepare_commit(&mut self, primary: Role) -> bool;

    /// Rule 4: tries, once, to commit.
    /// Ends in [`Event::Committed`](super::Event::Committed) or [`Event::CommitFailed`](super::Event::CommitFailed).
    fn commit(&mut self, primary: Role, commit: Commit);

    /// Whether a sink's writer is a [stand-in](crate::append::Appender::is_stand_in), which can settle nothing.
    fn is_stand_in(&mut self, primary: Role) -> bool;

    /// Whether a sink's writer has failed while it had nothing to commit. A [flush](Committing::flush_sink) would then fail.
    fn has_writer_failed(&mut self, primary: Role) -> bool;

    /// How many of a sink's frames the next open will know to have been written, if that may be fewer than have been
    /// confirmed. Should the store lose any of the rest, the next writer needs them to mend that.
    fn recorded_frames(&mut self, primary: Role) -> Option<u64>;

    /// Tells a writer whose partitions advance alone that it needs no more of the first `count` frames, and waits a
    /// little for those that it has not confirmed. If it `closes`, it records that it has written no others.
    /// Ends as a commit does, unless it returns false because the store takes each commit whole.
    fn flush_sink(&mut self, primary: Role, count: u64, closes: bool) -> bool;
}

/// What a sink gives its store at once.
#[derive(Clone, Debug)]
pub struct Commit {
    /// There may be none, if it `settles` anything.
    pub frames: Vec<Bytes>,
    /// How many frames the store has with these.
    pub count: u64,
    /// Is stored with them, and a rollback replays through it (rule 9).
    pub frontier: Tick,
    /// Rule 14: unless this is zero, the store must be written even if it needs none of the frames. It is not above `frontier`.
    pub settles: Tick,
}
