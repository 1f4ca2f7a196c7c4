//! The [`Replication`] part of a [`Driver`](super::Driver).

use crate::{Role, Tick, WorkerId};
use bytes::Bytes;

/// Keeping a standby's state in step with its primary's, and passing a state from one role to the next.
pub trait Replication {
    /// A role has ended: drops its state, its snapshots and its archive, and gives up on its work. Only an
    /// [upload](super::Checkpointing::upload) goes on.
    fn retire(&mut self, role: Role);

    /// Rule 11: as [`retire`](Replication::retire), but the state stays, with all that it was told to apply, until the role is
    /// retired or [reused](Replication::reuse). Gives the [keys](Changed::keys) that it has changed since its last cut, or
    /// `None` if they are not known or it has no state.
    fn set_aside(&mut self, role: Role) -> Option<Bytes>;

    /// The state that was set aside for the role `former` now belongs to a new standby. Ends in [`Event::CaughtUp`](super::Event::CaughtUp).
    fn reuse(&mut self, former: Role, standby: Role);

    /// As [`reuse`](Replication::reuse), for the state of a checkpoint of which it has a [local copy](super::Event::LocalCopies).
    /// It may end in [`Event::CopyUnusable`](super::Event::CopyUnusable) instead.
    fn reuse_checkpoint(&mut self, standby: Role, checkpoint: Tick);

    /// Rule 7: a standby's state now belongs to a primary, and the standby's role has ended.
    fn promote(&mut self, standby: Role, primary: Role);

    /// A primary's state, unchanged since its last cut, now belongs to a standby. The rest ends as if it were retired.
    fn demote(&mut self, primary: Role, standby: Role);

    /// Rule 5: records a cut. Changes since the last one are only given if they are `wanted`. An error stops the job.
    fn cut(&mut self, primary: Role, wanted: bool) -> Result<Changed, String>;

    /// The first chunks of the next cut's changes, if it would rather not keep them until then. Rows that are
    /// [sent again](Replication::resend_rows) may add about `room_bytes` to them.
    fn early_changes(&mut self, primary: Role, room_bytes: usize) -> Vec<Bytes>;

    /// Rule 11: the [keys](Changed::keys) that have changed from the last complete checkpoint to the cut that has just been
    /// made, under whichever primaries, and perhaps more. `None` if they are not known, or take more than `limit_bytes`.
    fn keys_since(&mut self, primary: Role, checkpoint: Tick, limit_bytes: usize) -> Option<Bytes>;

    /// Rule 11: puts the rows of these [keys](Changed::keys) among the changes, whole, a few at a time. A key that has no
    /// row goes as a deletion.
    /// Returns false, and sends none, if a whole copy would cost less.
    fn resend_rows(&mut self, primary: Role, keys: Vec<Bytes>) -> bool;

    /// Whether some of those rows would not be in a cut that was recorded now.
    fn is_resending_rows(&mut self, primary: Role) -> bool;

    /// Rule 11: gives a new standby the snapshot that its primary keeps. Ends in [`Event::CaughtUp`](super::Event::CaughtUp), once that and
    /// nearly all the changes given since are applied.
    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick);

    /// Keeps a chunk of changes, which is never empty, for a cut that is not known to be complete.
    fn hold(&mut self, standby: Role, chunk: Bytes);

    /// Rule 6: the oldest `size_bytes` of held chunks are a complete cut's. Applies them in order, now or later.
    fn apply(&mut self, standby: Role, size_bytes: usize);

    /// Applies a chunk to a [reused](Replication::reuse) state, now or later. It may change a part of a row that is stale or
    /// missing here, and such a row will come whole.
    fn apply_to_stale(&mut self, standby: Role, chunk: Bytes);

    /// Drops the other held chunks, since their primary has been replaced.
    fn forget(&mut self, standby: Role);

    /// Whether it has so much left to [`apply`](Replication::apply) that the primary must be held back.
    fn is_behind(&mut self, standby: Role) -> bool;

    /// Whether its disk has so little room that its standbys' primaries must take no live step. Cuts go on meanwhile.
    fn lacks_room(&self) -> bool;
}

/// The driver's share of a cut.
#[derive(Debug, Default)]
pub struct Changed {
    /// Changes to keyed state, in chunks for [`Replication::hold`].
    pub chunks: Vec<Bytes>,
    /// The keys of those changes, wanted or not, in the driver's own format. `None` if there were too many to list.
    pub keys: Option<Bytes>,
    /// The rest, for [`Stepping::start`](super::Stepping::start).
    pub memo: Bytes,
}
