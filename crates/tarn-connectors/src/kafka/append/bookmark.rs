//! What a sink stores now and then about its progress.

use super::wires::Wire;
use crate::kafka::receipts::Receipts;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tarn_protocol::append::Cursor;
use tarn_protocol::{Epoch, Tick};

/// A sink's entry in a compacted topic. Only its latest counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Bookmark {
    /// Frames are numbered afresh in each [generation](tarn_protocol::Assignment::generation).
    pub generation: Epoch,
    /// Whose batches to look for.
    pub producer_id: i64,
    /// How many frames every partition has.
    pub count: u64,
    pub frontier: Tick,
    /// No other partition has, or will be sent, a message of any later frame until another bookmark lists it.
    pub listed: Vec<Listing>,
    /// Of every partition that the sink has written, listed or not, and in whichever generation.
    pub receipts: Receipts,
    /// In order. No batch that may still arrive bears any other, or will until another bookmark names it.
    pub wires: Vec<Wire>,
    /// Stored after the rest.
    #[serde(skip)]
    pub set_aside: SetAside,
    /// Where it was found.
    #[serde(skip)]
    pub offset: u64,
}

/// The [refused](crate::kafka::refused) messages of frames that a bookmark does not count.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SetAside {
    /// Those whose dead letters are written.
    pub done: BTreeSet<Cursor>,
    /// Those whose letters are the sink's next batch. So they are done if any of its batches lies above a floor.
    pub next: Vec<Cursor>,
}

impl SetAside {
    pub fn settle(&mut self, is_written: bool) {
        self.done.extend(self.next.drain(..).filter(|_| is_written));
    }
}

/// One partition that the sink may be writing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Listing {
    pub topic: String,
    pub topic_id: u128,
    pub partition: u32,
    /// The partition has all its messages before `end`, and has no later ones below the offset `floor`.
    pub end: Cursor,
    pub floor: u64,
}

impl Bookmark {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, &self.set_aside)).expect("a bookmark is plain data")
    }

    pub fn decode(value: &[u8]) -> Option<Bookmark> {
        // A bookmark of format 19 ends three fields early, and one of up to 24 two.
        let (bookmark, set_aside) = postcard::from_bytes(&[value, &[0; 3]].concat()).ok()?;
        Some(Bookmark { set_aside, ..bookmark })
    }

    /// The lowest wire that a successor could use at this time of the brokers'.
    pub fn wire_after(&self, now_ms: i64) -> Wire {
        self.wires.iter().map(|wire| wire.next()).fold(Wire::first_at(now_ms), Wire::max)
    }

    /// How many frames any partition has a part of.
    pub fn frames_begun(&self) -> u64 {
        let with_letters = self.set_aside.done.last().map(|at| at.frame + 1);
        self.listed.iter().map(|listing| listing.end.frames_begun()).chain(with_letters).fold(self.count, u64::max)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_kafka_bookmarks: Bookmark);

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_kafka_set_aside: SetAside);

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn a_bookmark_of_format_19_names_no_wire() {
        let frontier = Tick { epoch: Epoch(4), span: 5, beat: 6 };
        let expected = Bookmark { generation: Epoch(1), producer_id: 1, count: 3, frontier, ..Bookmark::default() };
        assert_eq!(Bookmark::decode(&[1, 2, 3, 4, 5, 6, 0, 0]), Some(expected));
    }

    #[test]
    fn fuzz() {
        let example = Bookmark { wires: vec![Wire::first_at(1 << 40)], ..Bookmark::default() };
        Fuzz::new("bookmarks").value(&example).run(|input| {
            let check = |bookmark: &Bookmark| assert_eq!(Bookmark::decode(&bookmark.encode()).as_ref(), Some(bookmark));
            Bookmark::decode(input).inspect(check).is_some()
        });
    }
}
