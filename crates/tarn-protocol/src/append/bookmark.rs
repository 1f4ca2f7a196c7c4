//! How far a sink has come in a store whose partitions advance alone.

use crate::Tick;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A place in a sink's output: just before one message of one frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    /// The frame's number.
    pub frame: u64,
    /// The message's number within that frame.
    pub message: u64,
}

/// What a sink stores now and then about its progress. `P` names a partition, and `W` a tripwire.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bookmark<P, W> {
    /// How many frames every partition has.
    pub count: u64,
    /// The highest under which the sink has been given any frame.
    pub frontier: Tick,
    /// No other partition has, or will be sent, a message of any later frame until another bookmark lists it.
    pub listed: BTreeMap<P, Listing>,
    /// In order. No batch that may still arrive bears any other, or will until another bookmark names it.
    pub wires: Vec<W>,
}

/// How far one partition has come.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Listing {
    /// It has all its messages before this.
    pub end: Cursor,
    /// It has no later ones below this offset.
    pub floor: u64,
}

impl Cursor {
    /// How many frames have a message before it.
    pub fn frames_begun(self) -> u64 {
        self.frame + u64::from(self.message > 0)
    }
}

impl<P, W> Bookmark<P, W> {
    /// How many frames any partition has a part of.
    pub fn frames_begun(&self) -> u64 {
        self.listed.values().map(|listing| listing.end.frames_begun()).fold(self.count, u64::max)
    }
}
