//! The two logs that leave memory: decisions in the ledger, and sent frames in the archive.

use super::SimDriver;
use crate::world::{Call, Cargo, Reply};
use bytes::Bytes;
use tarn_protocol::worker::{Event, Logging};
use tarn_protocol::{Role, TaskId};

impl Logging for SimDriver<'_> {
    fn write_ledger(&mut self, write: u64, entries: Vec<(TaskId, Bytes)>) {
        self.world.call(self.me, Call::Append(write, entries));
    }

    fn read_after_seal(&mut self, primary: Role) {
        self.world.call(self.me, Call::ReadAfterSeal(primary));
    }

    fn read_ledger(&mut self, primary: Role, page: usize) {
        let replica = self.replica(primary);
        assert!(!replica.is_live, "a live task reads no ledger");
        let event = Event::LedgerRead(primary, page, replica.ledger_pages[page].clone());
        self.later(self.me, Cargo::Reply(Reply::Event(event)));
    }

    fn archive(&mut self, primary: Role, channel: usize, first: u64, frames: Vec<Bytes>) {
        let archive = &mut self.replica(primary).archive;
        let last = archive.range((channel, 0)..(channel + 1, 0)).next_back();
        assert!(last.is_none_or(|((_, last), _)| last + 1 == first), "a channel is archived in order");
        archive.extend((first..).map(|number| (channel, number)).zip(frames));
    }

    fn unarchive(&mut self, primary: Role, channel: usize, first: u64, limit_bytes: usize) {
        self.later(self.me, Cargo::Unarchive { primary, channel, first, limit_bytes });
    }

    fn trim_archive(&mut self, primary: Role, firsts: &[u64]) {
        self.replica(primary).archive.retain(|(channel, number), _| *number >= firsts[*channel]);
    }

    fn archive_needs_cut(&self) -> bool {
        self.replicas.values().map(|replica| replica.archive.len()).sum::<usize>() >= self.world.setup.archive_frames
    }
}
