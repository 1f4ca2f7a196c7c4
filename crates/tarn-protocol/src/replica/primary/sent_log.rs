//! The frames that one channel, or a sink, has made and may still need.

use crate::cut::Tail;
use crate::{Stamp, Tick};
use bytes::Bytes;
use std::collections::VecDeque;

/// What a frame costs in memory beyond its records. Limits count it, so that tiny frames are bounded too.
pub(super) const FRAME_OVERHEAD_BYTES: usize = 64;

pub(super) struct Sent {
    pub payload: Bytes,
    /// The tick of the step that made it, and the length of the log with that step in it.
    pub tick: Tick,
    pub log_end: u64,
    pub origin: Stamp,
    pub guessed: Stamp,
    /// The size of all frames before it.
    start_bytes: usize,
}

pub(super) struct SentLog {
    first: u64,
    frames: VecDeque<Sent>,
    /// The size of all frames before the first, and up to the end. Kept here, they spare a look at any frame.
    first_bytes: usize,
    end_bytes: usize,
}

impl SentLog {
    /// A complete cut's frames are final and their decisions are safe, so they need neither tick nor offset.
    pub fn from_tail(tail: Tail) -> SentLog {
        let mut log = SentLog { first: tail.first, frames: VecDeque::new(), first_bytes: 0, end_bytes: 0 };
        tail.frames.into_iter().for_each(|payload| log.push(payload, Tick::ZERO, 0, [Stamp::NONE; 2]));
        assert_eq!(log.end(), tail.end, "a tail is whole before it is used");
        log
    }

    /// The frames from `first` on, leaving out the payloads of those below `known`.
    pub fn tail(&self, first: u64, known: u64) -> Tail {
        let first = self.clamp(first);
        Tail { first, end: self.end(), frames: self.from(first.max(known)).map(|sent| sent.payload.clone()).collect() }
    }

    pub fn first(&self) -> u64 {
        self.first
    }

    pub fn end(&self) -> u64 {
        self.first + self.frames.len() as u64
    }

    pub fn last_tick(&self) -> Tick {
        self.frames.back().map_or(Tick::ZERO, |sent| sent.tick)
    }

    pub fn push(&mut self, payload: Bytes, tick: Tick, log_end: u64, [origin, guessed]: [Stamp; 2]) {
        let start_bytes = self.end_bytes;
        self.end_bytes += payload.len() + FRAME_OVERHEAD_BYTES;
        self.frames.push_back(Sent { payload, tick, log_end, origin, guessed, start_bytes });
    }

    pub fn from(&self, number: u64) -> impl Iterator<Item = &Sent> {
        self.frames.range(self.index(number)..)
    }

    /// The size of the frames from `number` on.
    pub fn bytes_from(&self, number: u64) -> usize {
        match self.index(number) {
            0 => self.end_bytes - self.first_bytes,
            index => self.frames.get(index).map_or(0, |sent| self.end_bytes - sent.start_bytes),
        }
    }

    /// Removes the frames below `number`, whether or not the result is read.
    pub fn take_before(&mut self, number: u64) -> impl Iterator<Item = Bytes> {
        let count = self.index(number);
        self.first_bytes = self.end_bytes - self.bytes_from(number);
        self.first += count as u64;
        self.frames.drain(..count).map(|sent| sent.payload)
    }

    pub fn drop_before(&mut self, number: u64) {
        drop(self.take_before(number));
    }

    pub fn renumber_from_zero(&mut self) {
        self.first = 0;
    }

    fn clamp(&self, number: u64) -> u64 {
        number.clamp(self.first, self.end())
    }

    fn index(&self, number: u64) -> usize {
        (self.clamp(number) - self.first) as usize
    }
}
