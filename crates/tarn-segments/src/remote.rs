//! Asking for the bytes of segments that are not on the local disk.

use crate::error::Result;
use crate::list::Name;
use crate::segment::Segment;
use bytes::Bytes;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

/// Serves the segments that are not on the local disk yet.
pub trait Remote: Send + Sync {
    /// Starts fetching the ranges side by side. Their bytes go to `reply` in the same order, on any thread. `is_awaited` says
    /// that a thread can do nothing until then.
    fn fetch(&self, ranges: Vec<RemoteRange>, is_awaited: bool, reply: Reply);

    /// Says that input is piling up behind its answers, for as long as the result is kept.
    fn note_backlog(&self) -> Backlogged {
        Box::new(())
    }
}

/// See [`Remote::note_backlog`].
pub type Backlogged = Box<dyn Send + Sync>;

/// Takes what a [`Remote`] has fetched. It does not block.
pub type Reply = Box<dyn FnOnce(Result<Vec<Bytes>>) + Send>;

/// Some bytes of a segment, and how to tell whether a copy of them is right.
#[derive(Clone, Debug)]
pub struct RemoteRange {
    /// The file, which may have come by now.
    pub segment: Arc<Segment>,
    /// Where the bytes are in it.
    pub range: Range<u64>,
    pub(crate) contents: Contents,
}

#[derive(Clone, Debug)]
pub(crate) enum Contents {
    /// Whole blocks of these lengths.
    Blocks(Vec<usize>),
    Tail,
    /// Any stretch. Only the checksum of the whole file covers it.
    Unchecked,
}

impl RemoteRange {
    /// Whether `bytes` have the range's length and match its checksums.
    pub fn accepts(&self, mut bytes: &[u8]) -> bool {
        let mut offset = self.range.start;
        bytes.len() as u64 == self.range.end - offset
            && match &self.contents {
                Contents::Blocks(lengths) => lengths.iter().all(|&length| {
                    let start = offset;
                    offset += length as u64;
                    bytes.split_off(..length).is_some_and(|block| self.segment.checked(start, block).is_some())
                }),
                Contents::Tail => self.segment.is_tail(bytes),
                Contents::Unchecked => true,
            }
    }
}

/// Blocks that have come from a [`Remote`], for [`View::read_at_hand`](crate::View::read_at_hand).
#[derive(Default)]
pub struct Fetched(HashMap<(Name, u64), Bytes>);

impl Fetched {
    /// Takes a remote's answers to `ranges`.
    pub fn add(&mut self, ranges: &[RemoteRange], answers: Vec<Bytes>) {
        self.0.extend(ranges.iter().map(|it| (it.segment.info().name, it.range.start)).zip(answers));
    }

    pub(crate) fn get(&self, segment: &Segment, offset: u64) -> Option<&[u8]> {
        self.0.get(&(segment.info().name, offset)).map(|bytes| &bytes[..])
    }
}
