//! What a cut holds beside keyed state, and the pieces in which cuts travel to standbys.

use crate::flow::take_bytes;
use crate::{Epoch, Reliance, TaskId, Tick, Topology, wire};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A tail with fewer bytes than this is encoded with its cut, since a piece of its own would cost more than copying it.
const INLINE_TAIL_BYTES: usize = 1 << 10;

/// One task as of a cut's tick, less its keyed state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cut<Counts = Vec<u64>, Tails = Vec<Tail>> {
    pub tick: Tick,
    /// How many steps came before it, and who chose the last of them.
    pub offset: u64,
    pub by: Epoch,
    /// How many frames those steps took from each input.
    pub taken: Counts,
    /// One for each channel, and then one for the sink if there is one.
    pub tails: Tails,
    pub promised: Promised,
    /// What the driver needs in order to go on: source offsets, unanswered lookups and the like.
    pub meta: Bytes,
}

/// What a task's consumers may have taken from it as a watermark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Promised {
    pub highest_us: u64,
    /// The tick of the step that last woke it, if it has been idle, and [`Tick::MAX`] while it is.
    pub idle_until: Option<Tick>,
}

impl Promised {
    /// Until the task had reported the step that woke it, its consumers were free to go on to any time.
    pub fn covers(self, relied: Reliance) -> bool {
        relied.time_us <= self.highest_us || relied.as_of < self.idle_until
    }
}

/// A cut as standbys are sent it. It lists, by place, only the counts and tails that may differ from the previous one's,
/// so that a channel on which nothing has happened costs nothing. A standby's first lists them all.
pub(crate) type Revision = Cut<Vec<(usize, u64)>, Vec<(usize, Tail)>>;

/// The frames from `first` up to `end` of one channel: those not known to be consumed, or committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tail {
    pub first: u64,
    pub end: u64,
    /// The last of them. On the way to a standby it leaves out those that the previous cut had, so that a backlog
    /// is not copied over and over just when the task is busiest.
    pub frames: VecDeque<Bytes>,
}

impl Tail {
    pub fn size_bytes(&self) -> usize {
        self.frames.iter().map(Bytes::len).sum()
    }

    /// Makes it start at `first`, if that is a later place within it, and gives whether it was.
    pub fn drop_before(&mut self, first: u64) -> bool {
        let is_shorter = self.first < first && first <= self.end;
        if is_shorter {
            self.first = first;
            self.frames.drain(..self.frames.len().saturating_sub((self.end - first) as usize));
        }
        is_shorter
    }

    fn is_whole(&self) -> bool {
        self.end.checked_sub(self.first) == Some(self.frames.len() as u64)
    }

    /// Whether `older` has the frames that it leaves out.
    fn follows(&self, older: &Tail) -> bool {
        let has_the_rest = |own_first| older.first <= self.first && self.first < own_first && older.end == own_first;
        self.end.checked_sub(self.frames.len() as u64).is_some_and(has_the_rest)
    }
}

impl Cut {
    /// One that has a place for each of a task's inputs and tails, and nothing in them.
    pub fn blank(topology: &Topology, task: TaskId) -> Cut {
        let tails = topology.consumers(task).len() + usize::from(topology.is_sink(task));
        Cut { taken: vec![0; topology.input_count(task)], tails: vec![Tail::default(); tails], ..Cut::default() }
    }

    /// Reads a checkpoint's part.
    pub fn decode(part: &[u8]) -> Result<Cut, String> {
        let cut: Cut = wire::decode(part).map_err(|error| error.to_string())?;
        match cut.tails.iter().position(|tail| !tail.is_whole()) {
            Some(channel) => Err(format!("cut {} skips frames of channel {channel}", cut.tick)),
            None => Ok(cut),
        }
    }

    /// Checks that `next` will fit once the `pending` revisions have been made, the oldest first.
    pub fn check<'a>(
        &'a self,
        pending: impl DoubleEndedIterator<Item = &'a Revision> + Clone,
        next: &Revision,
    ) -> Result<(), String> {
        if !are_places(&next.taken, self.taken.len()) || !are_places(&next.tails, self.tails.len()) {
            return Err(format!("cut {} lists channels that the task does not have", next.tick));
        }
        let older = |place| pending.clone().rev().find_map(|it| it.tail(place)).unwrap_or(&self.tails[place]);
        match next.tails.iter().find(|(place, tail)| !tail.is_whole() && !tail.follows(older(*place))) {
            Some((channel, _)) => Err(format!("cut {} skips frames of channel {channel}", next.tick)),
            None => Ok(()),
        }
    }

    /// Becomes the next cut, which has passed the [check](Cut::check).
    pub fn revise(&mut self, Cut { tick, offset, by, taken, tails, promised, meta }: Revision) {
        (self.tick, self.offset, self.by, self.promised, self.meta) = (tick, offset, by, promised, meta);
        taken.into_iter().for_each(|(input, count)| self.taken[input] = count);
        for (place, mut tail) in tails {
            let older = &mut self.tails[place];
            while !tail.is_whole() {
                tail.frames.push_front(older.frames.pop_back().expect("the previous cut's tail is whole"));
            }
            *older = tail;
        }
    }
}

impl Revision {
    /// In pieces of about `piece_bytes`.
    pub fn into_pieces(mut self, piece_bytes: usize) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for (index, (_, tail)) in self.tails.iter_mut().enumerate() {
            let (is_long, frames) = (tail.size_bytes() >= INLINE_TAIL_BYTES.min(piece_bytes), &mut tail.frames);
            while is_long && !frames.is_empty() {
                let count = take_bytes(frames.iter(), piece_bytes, |frame| frame.len()).count();
                pieces.push(Piece::Tail { index, frames: frames.drain(..count).collect() });
            }
        }
        let mut bytes = wire::encode(&self);
        while !bytes.is_empty() {
            pieces.push(Piece::Cut { bytes: bytes.split_to(bytes.len().min(piece_bytes)), last: bytes.is_empty() });
        }
        pieces
    }

    /// Puts one together from its pieces: its encoding, and `frames` of its tails.
    pub fn assemble(bytes: &[u8], frames: Vec<(usize, Vec<Bytes>)>) -> Result<Revision, String> {
        let mut revision: Revision = wire::decode(bytes).map_err(|error| error.to_string())?;
        for (index, frames) in frames {
            let (_, tail) = revision.tails.get_mut(index).ok_or_else(|| format!("it has no tail {index}"))?;
            tail.frames.extend(frames);
        }
        Ok(revision)
    }

    /// Whether it leaves nothing of `cut` as it was.
    pub fn replaces(&self, cut: &Cut) -> bool {
        self.taken.len() == cut.taken.len() && self.tails.len() == cut.tails.len()
    }

    fn tail(&self, place: usize) -> Option<&Tail> {
        self.tails.binary_search_by_key(&place, |(place, _)| *place).ok().map(|index| &self.tails[index].1)
    }
}

/// Whether the listed places rise, and are all below `count`.
fn are_places<T>(listed: &[(usize, T)], count: usize) -> bool {
    listed.iter().map(|(place, _)| *place).chain([count]).is_sorted_by(|a, b| a < b)
}

/// The driver's meta, out of the `part` that a task uploaded for a checkpoint.
pub fn meta_of_part(part: &[u8]) -> Result<Bytes, String> {
    Cut::decode(part).map(|cut| cut.meta)
}

/// An item in the flow of cuts from a primary to its standbys.
///
/// The flow never restarts, so an abandoned cut's changes simply come before the next one's (rule 6).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    /// Changes to keyed state, in the driver's own format.
    Changes(Bytes),
    /// The next frames of one of the coming cut's longer tails. They go as they are, which spares both ends two copies.
    Tail {
        /// Its place among the tails that the cut lists.
        index: usize,
        /// The frames.
        frames: Vec<Bytes>,
    },
    /// A slice of the encoded cut that the preceding pieces lead up to, without the frames that they held.
    Cut {
        /// The slice.
        bytes: Bytes,
        /// Whether it ends the cut.
        last: bool,
    },
}

impl Piece {
    /// The size of its contents.
    pub fn size_bytes(&self) -> usize {
        match self {
            Piece::Changes(bytes) | Piece::Cut { bytes, .. } => bytes.len(),
            Piece::Tail { frames, .. } => frames.iter().map(Bytes::len).sum(),
        }
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_cut: Cut);
