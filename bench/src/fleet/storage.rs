//! What workers' states took of their disks, and what was moved between workers and the object store.

use super::usage::{Readings, Spread};
use crate::clock::{SECOND_US, Span};
use crate::rig::Status;
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};

const INTERVAL_US: u64 = SECOND_US / 2;
/// A worker's counter is about moving state if its name has one of these in it.
const MOVE_WORDS: [&str; 6] = ["upload", "download", "copied", "returned", "restored", "reused"];
const PRIMARY_BYTES: &str = "primary_bytes";
const MIB: f64 = (1 << 20) as f64;

/// What the workers' counters have said over time.
#[derive(Default)]
pub struct Storage {
    noted_us: u64,
    /// By worker, process and counter.
    last: HashMap<(String, u32, String), u64>,
    growths: Vec<Growth>,
    /// By worker: the size of its primaries, and when.
    primaries: BTreeMap<String, Vec<(u64, u64)>>,
}

struct Growth {
    at_us: u64,
    worker: String,
    counter: String,
    amount: u64,
}

/// The disks, and the state that was moved, during some time.
#[derive(Serialize)]
pub struct StorageReport {
    /// Over the workers that had primaries, of [`WorkerDisk::times_primaries`].
    pub disk_times_primaries: Spread,
    pub disk_by_worker: BTreeMap<String, WorkerDisk>,
    /// How much each counter of uploads, downloads and copies grew.
    pub moved: BTreeMap<String, Moved>,
}

/// One worker's folder.
#[derive(Serialize)]
pub struct WorkerDisk {
    /// The most that it took, as its machine measured it, with hard links counted once.
    pub most_mib: u64,
    /// The mean size of its primaries' rows, by its own account.
    pub primaries_mib: u64,
    /// The first over the second.
    pub times_primaries: Option<f64>,
}

/// One counter's growth.
#[derive(Default, Serialize)]
pub struct Moved {
    pub total: u64,
    /// Only the workers on which it grew.
    pub by_worker: BTreeMap<String, u64>,
}

impl Storage {
    pub fn note(&mut self, at_us: u64, status: &Status) {
        if at_us < self.noted_us + INTERVAL_US {
            return;
        }
        self.noted_us = at_us;
        for worker in &status.workers {
            let size = worker.counters.get(PRIMARY_BYTES).map(|size_bytes| (at_us, *size_bytes));
            self.primaries.entry(worker.name.clone()).or_default().extend(size);
            let moves = worker.counters.iter().filter(|(name, _)| MOVE_WORDS.iter().any(|word| name.contains(word)));
            for (counter, &count) in moves {
                let before = self.last.insert((worker.name.clone(), worker.pid, counter.clone()), count).unwrap_or(0);
                // A counter that fell is a new process's, which a fresh machine may give the same pid.
                let amount = count.checked_sub(before).unwrap_or(count);
                if amount > 0 {
                    self.growths.push(Growth { at_us, worker: worker.name.clone(), counter: counter.clone(), amount });
                }
            }
        }
    }

    pub fn report(&self, readings: &Readings, span: Span) -> StorageReport {
        let mut moved = BTreeMap::from_iter(self.last.keys().map(|(.., counter)| (counter.clone(), Moved::default())));
        for Growth { worker, counter, amount, .. } in self.growths.iter().filter(|it| span.contains(it.at_us)) {
            let moved = moved.entry(counter.clone()).or_default();
            moved.total += amount;
            *moved.by_worker.entry(worker.clone()).or_default() += amount;
        }
        let describe = |(worker, most_bytes): (String, u64)| {
            let sizes = self.primaries.get(&worker).into_iter().flatten().filter(|(at_us, _)| span.contains(*at_us));
            let mean_bytes = Spread::of(sizes.map(|(_, size_bytes)| *size_bytes as f64)).mean;
            let times_primaries = (mean_bytes >= MIB).then(|| (100.0 * most_bytes as f64 / mean_bytes).ceil() / 100.0);
            (
                worker,
                WorkerDisk { most_mib: most_bytes >> 20, primaries_mib: (mean_bytes / MIB) as u64, times_primaries },
            )
        };
        let disk_by_worker = BTreeMap::from_iter(readings.most_disk_bytes(span).into_iter().map(describe));
        let disk_times_primaries = Spread::of(disk_by_worker.values().filter_map(|disk| disk.times_primaries));
        StorageReport { disk_times_primaries, disk_by_worker, moved }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_download_is_put_down_to_its_worker_and_its_time_even_across_a_restart() {
        let mut storage = Storage::default();
        for (second, pid, count) in [(1, 7, 100), (2, 7, 130), (3, 8, 500)] {
            let worker = |name, pid, count| serde_json::json!({ "name": name, "pid": pid, "tasks": [], "counters": { "downloaded_bytes": count, "steps": 1 } });
            let status = serde_json::json!({ "workers": [worker("a", pid, count), worker("b", 1, 40)] });
            storage.note(second * SECOND_US, &serde_json::from_value(status).unwrap());
        }
        let moved =
            storage.report(&Readings::default(), Span { from_us: 2 * SECOND_US, until_us: 9 * SECOND_US }).moved;
        assert_eq!(Vec::from_iter(moved.keys()), ["downloaded_bytes"]);
        assert_eq!(moved["downloaded_bytes"].by_worker, [("a".to_owned(), 530)].into());
    }
}
