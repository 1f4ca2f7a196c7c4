//! The changes that a standby has been sent and has not applied: first those of complete cuts, then the rest.

use bytes::Bytes;
use std::collections::VecDeque;
use std::path::PathBuf;
use tarn_state::{Result, Spool};

pub(crate) struct PendingChanges {
    /// One for each primary that has sent any, oldest first, and how much of it is complete. Only the last one grows.
    feeds: VecDeque<(Spool, u64)>,
    feeds_begun: u64,
    last_cut_bytes: u64,
    dir: PathBuf,
    memory_bytes: usize,
}

impl PendingChanges {
    /// More than `memory_bytes` goes to disk, in folders named after `dir`.
    pub fn new(dir: PathBuf, memory_bytes: usize) -> PendingChanges {
        let mut pending_changes =
            PendingChanges { feeds: VecDeque::new(), feeds_begun: 0, last_cut_bytes: 0, dir, memory_bytes };
        pending_changes.forget_incomplete();
        pending_changes
    }

    fn feed(&mut self) -> &mut (Spool, u64) {
        self.feeds.back_mut().expect("the last feed is never removed")
    }

    pub fn push(&mut self, chunk: Bytes) -> Result<()> {
        self.feed().0.push(chunk)
    }

    /// The next `size_bytes` of chunks make up a complete cut.
    pub fn complete(&mut self, size_bytes: u64) {
        self.feed().1 += size_bytes;
        self.last_cut_bytes = size_bytes;
    }

    /// They are never read, however many they are.
    pub fn forget_incomplete(&mut self) {
        self.feeds.retain(|(_, complete_bytes)| *complete_bytes > 0);
        self.feeds_begun += 1;
        let dir = self.dir.with_extension(format!("unapplied-{}", self.feeds_begun));
        self.feeds.push_back((Spool::new(dir, self.memory_bytes), 0));
    }

    /// The oldest chunk of a complete cut.
    pub fn pop(&mut self) -> Result<Option<Bytes>> {
        let Some((spool, complete_bytes @ 1..)) = self.feeds.front_mut() else { return Ok(None) };
        let chunk = spool.pop()?.expect("only chunks that it was given are complete");
        *complete_bytes -= chunk.len() as u64;
        if *complete_bytes == 0 && self.feeds.len() > 1 {
            self.feeds.pop_front();
        }
        Ok(Some(chunk))
    }

    pub fn complete_bytes(&self) -> u64 {
        self.feeds.iter().map(|(_, complete_bytes)| complete_bytes).sum::<u64>()
    }

    /// What it has on disk that only another complete cut can free.
    pub fn stranded_bytes(&self) -> u64 {
        let stranded =
            |(spool, complete_bytes): &(Spool, u64)| spool.stored_bytes().min(spool.size_bytes() - complete_bytes);
        self.feeds.iter().map(stranded).sum()
    }

    /// What is left of the cuts before the last complete one. That one may be of any size, if cuts are far apart.
    pub fn overdue_bytes(&self) -> u64 {
        self.complete_bytes().saturating_sub(self.last_cut_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changes_that_are_on_disk_and_incomplete_are_stranded() {
        let dir = tempfile::tempdir().unwrap();
        let mut pending_changes = PendingChanges::new(dir.path().join("task"), 3);
        ["one", "two", "six"].into_iter().for_each(|chunk| pending_changes.push(chunk.into()).unwrap());
        for (completed_bytes, stranded_bytes) in [(0, 6), (6, 3), (3, 0)] {
            pending_changes.complete(completed_bytes);
            assert_eq!(pending_changes.stranded_bytes(), stranded_bytes);
        }
    }

    #[test]
    fn a_deposed_primarys_incomplete_changes_are_skipped_in_memory_and_on_disk() {
        for memory_bytes in [0, 5, 100] {
            let dir = tempfile::tempdir().unwrap();
            let mut pending_changes = PendingChanges::new(dir.path().join("task"), memory_bytes);
            for (chunks, complete_bytes) in [(["one", "two", "void"], 6), (["void"; 3], 0), (["six", "ten", "open"], 6)]
            {
                pending_changes.forget_incomplete();
                chunks.into_iter().for_each(|chunk| pending_changes.push(chunk.into()).unwrap());
                pending_changes.complete(complete_bytes);
            }
            assert_eq!(pending_changes.overdue_bytes(), 6);
            assert_eq!(
                Vec::from_iter(std::iter::from_fn(|| pending_changes.pop().unwrap())),
                ["one", "two", "six", "ten"]
            );
            pending_changes.complete(4);
            assert_eq!(pending_changes.pop().unwrap().unwrap(), "open");
        }
    }
}
