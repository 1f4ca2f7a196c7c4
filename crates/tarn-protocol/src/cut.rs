//! What a cut holds beside keyed state, and the pieces in which cuts travel to standbys.

use crate::flow::take_bytes;
use crate::{Epoch, Tick, wire};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// One task as of a cut's tick, less its keyed state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub tick: Tick,
    /// How many steps came before it, and who chose the last of them.
    pub offset: u64,
    pub by: Epoch,
    /// How many frames those steps took from each input.
    pub taken: Vec<u64>,
    /// One for each channel, and then one for the sink if there is one.
    pub tails: Vec<Tail>,
    /// The latest event time that a consumer could have taken from it as a watermark.
    pub promised_us: u64,
    /// What the driver needs in order to go on: source offsets, unanswered lookups and the like.
    pub memo: Bytes,
}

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
    fn follows(&self, older: Option<&Tail>) -> bool {
        let Some(own_first) = self.end.checked_sub(self.frames.len() as u64) else { return false };
        let has_the_rest = |older: &Tail| older.first <= self.first && self.first < own_first && older.end == own_first;
        own_first == self.first || older.is_some_and(has_the_rest)
    }
}

impl Cut {
    /// The cut in pieces of about `piece_bytes`.
    pub fn into_pieces(mut self, piece_bytes: usize) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for (index, Tail { frames, .. }) in self.tails.iter_mut().enumerate() {
            while !frames.is_empty() {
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

    /// Puts one together from its pieces: its encoding, and `frames` of its tails. It may leave out no frames but those
    /// that `previous` has, or will have once it is completed.
    pub fn assemble(bytes: &[u8], frames: Vec<(usize, Vec<Bytes>)>, previous: Option<&Cut>) -> Result<Cut, String> {
        let mut cut: Cut = wire::decode(bytes).map_err(|error| error.to_string())?;
        for (channel, frames) in frames {
            cut.tails.get_mut(channel).ok_or_else(|| format!("it has no channel {channel}"))?.frames.extend(frames);
        }
        let older = |channel| previous.and_then(|previous| previous.tails.get(channel));
        match cut.tails.iter().enumerate().find(|(channel, tail)| !tail.follows(older(*channel))) {
            Some((channel, _)) => Err(format!("cut {} skips frames of channel {channel}", cut.tick)),
            None => Ok(cut),
        }
    }

    /// Fills in the frames that were left out because `previous` had them.
    pub fn complete_from(&mut self, previous: Cut) {
        for (tail, mut older) in self.tails.iter_mut().zip(previous.tails) {
            let missing = (tail.end - tail.first) as usize - tail.frames.len();
            for _ in 0..missing {
                tail.frames.push_front(older.frames.pop_back().expect("the previous cut's tail is whole"));
            }
        }
    }
}

/// The driver's memo, out of the `part` that a task uploaded for a checkpoint.
pub fn memo_of_part(part: &[u8]) -> Result<Bytes, String> {
    Cut::assemble(part, Vec::new(), None).map(|cut| cut.memo)
}

/// An item in the flow of cuts from a primary to its standbys.
///
/// The flow never restarts, so an abandoned cut's changes simply come before the next one's (rule 6).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    /// Changes to keyed state, in the driver's own format.
    Changes(Bytes),
    /// The next frames of one of the coming cut's tails. They go as they are, which spares both ends two copies.
    Tail {
        /// Its place among the tails.
        index: usize,
        /// The frames.
        frames: Vec<Bytes>,
    },
    /// A slice of the encoded cut that the preceding pieces lead up to, without its tails' frames.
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
