//! The [`Replication`] part of a [`Driver`](super::Driver).

use crate::{Halt, Role, Tick, WorkerId};
use bytes::Bytes;

/// Keeping a standby's state in step with its primary's, and passing a state from one role to the next.
pub trait Replication {
    /// A role has ended: drops its state, its snapshots and its archive, and gives up on its work. Only an
    /// [upload](super::Checkpointing::upload) goes on.
    fn retire(&mut self, role: Role);

    /// Rule 7: a standby's state now belongs to a primary, and the standby's role has ended.
    fn promote(&mut self, standby: Role, primary: Role);

    /// A primary's state, unchanged since its last cut, now belongs to a standby. The rest ends as if it were retired.
    fn demote(&mut self, primary: Role, standby: Role);

    /// Rule 5: records a cut. Changes since the last one are only given if they are `wanted`. An error stops the job.
    fn cut(&mut self, primary: Role, wanted: bool) -> Result<Changed, Halt>;

    /// The first chunks of the next cut's changes, if it would rather not keep them until then.
    fn early_changes(&mut self, primary: Role) -> Vec<Bytes>;

    /// Rule 11: gives a new standby the snapshot that its primary keeps, by fetching the files that this disk lacks. Ends in
    /// [`Event::CaughtUp`](super::Event::CaughtUp), once that and nearly all the changes given since are applied.
    ///
    /// `checkpoint` is the last complete one. A large standby may start without the rows that this has, and a thin one leaves them out.
    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick, checkpoint: Tick, is_thin: bool);

    /// Rule 11: all that a standby has been told to apply so far leads exactly to the cut of this checkpoint. It is to fetch
    /// the primary's snapshot in the same way, and put that in the place of those changes. Nothing waits for this, and it may
    /// be given up.
    fn follow_files(&mut self, standby: Role, from: WorkerId, checkpoint: Tick);

    /// Rule 11: all that a thin standby has been told to apply so far leads exactly to the cut of this checkpoint, which may
    /// never be complete.
    fn mark_checkpoint(&mut self, standby: Role, checkpoint: Tick);

    /// Rule 11: a standby is thin, or is from now on, and this is the last complete checkpoint. If that was marked, its list and
    /// its tails are to take the place of the changes up to its cut. Nothing waits for this.
    fn follow_checkpoint(&mut self, standby: Role, checkpoint: Tick);

    /// A standby is thin no longer, perhaps because it is about to be promoted. It is to fetch all that it lacks.
    fn fill(&mut self, standby: Role);

    /// Rule 6: the oldest checkpoint that is, or may be, read for a replica that lacks files. A replica begins with the one that
    /// it is given as it starts or becomes thin, and never goes back.
    fn counts_on(&self) -> Option<Tick>;

    /// Keeps a chunk of changes, which is never empty, for a cut that is not known to be complete.
    fn hold(&mut self, standby: Role, chunk: Bytes);

    /// Rule 6: the oldest `size_bytes` of held chunks are a complete cut's. Applies them in order, now or later.
    fn apply(&mut self, standby: Role, size_bytes: usize);

    /// Drops the other held chunks, since their primary has been replaced.
    fn forget(&mut self, standby: Role);

    /// Whether it has so much left to [`apply`](Replication::apply) that the primary must be held back.
    fn is_behind(&mut self, standby: Role) -> bool;

    /// Whether its disk has so little room that its standbys' primaries must take no live step. Cuts go on meanwhile.
    fn lacks_room(&self) -> bool;

    /// Whether a replica that is not thin has joined without some of its files, and has yet to get them, or to load those whose rows fit in memory.
    fn lacks_files(&self) -> bool;

    /// Whether one of those is a primary that has been restored, or has inherited its state.
    fn is_reading_checkpoint(&self) -> bool;
}

/// The driver's share of a cut.
#[derive(Debug, Default)]
pub struct Changed {
    /// Changes to keyed state, in chunks for [`Replication::hold`].
    pub chunks: Vec<Bytes>,
    /// The rest, for [`Stepping::start`](super::Stepping::start).
    pub meta: Bytes,
}
