//! The [`Logging`] part of a [`Driver`](super::Driver).

use crate::{Role, TaskId};
use bytes::Bytes;

/// The two logs that leave memory: decisions in the ledger, and sent frames in the archive.
pub trait Logging {
    /// Appends entries to the ledger. Ends in [`Event::InLedger`](super::Event::InLedger).
    fn write_ledger(&mut self, write: u64, entries: Vec<(TaskId, Bytes)>);

    /// Rule 10: reads the control store for a primary whose seal is safe. Ends in [`Event::ReadAfterSeal`](super::Event::ReadAfterSeal).
    fn read_after_seal(&mut self, primary: Role);

    /// Reads a page of the ledger that was [restored](super::Event::Restored). The pages are kept until the primary
    /// [goes live](super::Stepping::go_live), and may come in any order. Ends in [`Event::LedgerRead`](super::Event::LedgerRead).
    fn read_ledger(&mut self, primary: Role, page: usize);

    /// Stores a channel's next frames, numbered from `first`. Only a consumer's replay could ever need them.
    fn archive(&mut self, primary: Role, channel: usize, first: u64, frames: Vec<Bytes>);

    /// Reads one or more archived frames from `first` on, about `limit_bytes` in all. Ends in [`Event::Unarchived`](super::Event::Unarchived).
    fn unarchive(&mut self, primary: Role, channel: usize, first: u64, limit_bytes: usize);

    /// No frame of a channel below its number in `firsts` will be read again.
    fn trim_archive(&mut self, primary: Role, firsts: &[u64]);

    /// Whether live steps wait for room that the archive takes, and gives back once a cut is complete.
    fn archive_needs_cut(&self) -> bool;
}
