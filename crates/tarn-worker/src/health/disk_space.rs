//! How much of its disk a worker takes, how much is left, and what it does as that runs out.
//!
//! When space is *short* it drops what is only a convenience. When the disk is *full* no more changes are made for it,
//! while there is still room to finish the cut, its merges and the next checkpoint.
//! The leader sees both coming, and places by them.

use crate::Process;
use crate::folder::{FREE_BYTES_MIN, free_bytes};
use anyhow::Result;
use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};
use tarn_protocol::message::Disk;
use tarn_runtime::threads;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Adding up the files is left alone for this many times as long as it took.
const REST_FACTOR: u32 = 200;
/// A merge rewrites about this fraction of a state before it frees anything.
const MERGED_DIVISOR: u64 = 32;
/// For spools and sent logs.
const RESERVE_BYTES_MIN: u64 = 4 * FREE_BYTES_MIN;

/// The last measurements, which a thread of their own takes, since a disk may stand still.
pub(crate) struct DiskSpace {
    used_bytes: AtomicU64,
    free_bytes: AtomicU64,
    /// What it could use, which is measured along with what it does use.
    capacity_bytes: AtomicU64,
    /// What merges will want for a while, and what rows in memory will.
    merging_bytes: AtomicU64,
    unwritten_bytes: AtomicU64,
}

impl DiskSpace {
    pub fn new(dir: &Path) -> Result<DiskSpace> {
        let (free_bytes, (used_bytes, merging_bytes, unwritten_bytes)) = (free_bytes(dir)?, Default::default());
        let capacity_bytes = free_bytes.into();
        Ok(DiskSpace { used_bytes, free_bytes: free_bytes.into(), capacity_bytes, merging_bytes, unwritten_bytes })
    }

    /// Tells it how much its states have on disk and in memory, and brings the counters up to date.
    pub fn review(&self, process: &Process, stored_bytes: u64, cached_bytes: u64) {
        self.merging_bytes.store(stored_bytes / MERGED_DIVISOR, Relaxed);
        self.unwritten_bytes.store(cached_bytes / 2, Relaxed);
        process.counters.disk_used_bytes.set(self.used_bytes.load(Relaxed));
        process.counters.disk_free_bytes.set(self.free_bytes.load(Relaxed));
    }

    fn reserve_bytes(&self) -> u64 {
        RESERVE_BYTES_MIN + self.merging_bytes.load(Relaxed) + self.unwritten_bytes.load(Relaxed)
    }

    /// How much more could be written before space is short. `None` if it is already.
    pub fn spare_bytes(&self) -> Option<u64> {
        self.free_bytes.load(Relaxed).checked_sub(2 * self.reserve_bytes())
    }

    /// How much more it would need in order to write so much, and keep its reserve.
    pub fn missing_bytes(&self, size_bytes: u64) -> u64 {
        (size_bytes + self.reserve_bytes()).saturating_sub(self.free_bytes.load(Relaxed))
    }

    pub fn is_short(&self) -> bool {
        self.spare_bytes().is_none()
    }

    /// If something else has taken the reserve too, waiting cannot help. The worker's next write then fails and ends
    /// it, and standbys take over.
    pub fn is_full(&self) -> bool {
        (FREE_BYTES_MIN..self.reserve_bytes()).contains(&self.free_bytes.load(Relaxed))
    }

    /// Whether its standbys' primaries must make no more changes. Those that wait for a cut get only half of the room above
    /// the reserve, since the rest of that cut must still fit, and so must the rows that they become.
    pub fn lacks_room(&self, stranded_bytes: u64) -> bool {
        self.is_full() || stranded_bytes > self.free_bytes.load(Relaxed).saturating_sub(self.reserve_bytes())
    }

    /// Whether so much of the reserve has gone that even changes that have been made must wait.
    pub fn is_overdrawn(&self) -> bool {
        self.is_full() && self.free_bytes.load(Relaxed) < self.reserve_bytes() / 2
    }

    /// For the leader, which allows for merges in each copy's size.
    pub fn account(&self, is_stuck: bool) -> Disk {
        let kept_bytes = RESERVE_BYTES_MIN + self.unwritten_bytes.load(Relaxed);
        Disk {
            capacity_bytes: self.capacity_bytes.load(Relaxed).saturating_sub(kept_bytes),
            is_full: self.is_full(),
            is_stuck,
        }
    }

    pub fn warning(&self) -> Option<String> {
        let trouble = match self.is_full() {
            true => "cannot take more changes, for lack of disk space",
            false => self.is_short().then_some("will soon run out of disk space")?,
        };
        Some(format!("{trouble}; free some, or add workers"))
    }
}

pub(crate) fn watch(process: Arc<Process>) -> Result<()> {
    let look = move || {
        let (space, dir, mut next_count) = (&process.disk_space, &process.job.settings.dir, Instant::now());
        loop {
            let began = Instant::now();
            let used_bytes = (began >= next_count).then(|| used_bytes(dir) + process.lending.lender.size_bytes());
            if let Ok(free_bytes) = free_bytes(dir) {
                space.free_bytes.store(free_bytes, Relaxed);
                if let Some(used_bytes) = used_bytes {
                    space.used_bytes.store(used_bytes, Relaxed);
                    space.capacity_bytes.store(used_bytes + free_bytes, Relaxed);
                    next_count = began + (began.elapsed() * REST_FACTOR).clamp(5 * LOOK_INTERVAL, 50 * LOOK_INTERVAL);
                }
            }
            thread::sleep(LOOK_INTERVAL);
        }
    };
    Ok(threads::spawn("disk-space", look)?)
}

/// As `du` counts, with each file once however many snapshots link to it.
fn used_bytes(dir: &Path) -> u64 {
    let (mut folders, mut blocks) = (vec![dir.to_owned()], HashMap::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let Ok(metadata) = entry.metadata() else { continue };
            blocks.insert(metadata.ino(), metadata.blocks());
            folders.extend(metadata.is_dir().then(|| entry.path()));
        }
    }
    blocks.values().sum::<u64>() * 512
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rewrite_needs_its_room_beside_the_reserve() {
        let space = DiskSpace::new(Path::new(".")).unwrap();
        space.free_bytes.store(RESERVE_BYTES_MIN + 100, Relaxed);
        assert_eq!([0, 100, 130].map(|size_bytes| space.missing_bytes(size_bytes)), [0, 0, 30]);
    }

    #[test]
    fn changes_that_wait_for_a_cut_leave_half_of_the_room_above_the_reserve() {
        let space = DiskSpace::new(Path::new(".")).unwrap();
        let lacks_room = |stranded_mib: &u64| {
            space.free_bytes.store(RESERVE_BYTES_MIN + ((400 - stranded_mib) << 20), Relaxed);
            space.lacks_room(stranded_mib << 20)
        };
        assert_eq!((0..400).find(lacks_room), Some(201));
    }
}
