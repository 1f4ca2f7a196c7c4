//! Whether the disk still finishes writes.
//!
//! While the state fits in memory only background work waits for the disk, so one that has stopped would end all
//! checkpoints and show in nothing else. The worker only says so: the leader knows whether others can take its place.
//!
//! A disk that also keeps a task from doing anything holds up output, so that is said far sooner. The leader believes it
//! only while other workers' disks answer promptly, since all may have the same one.

use crate::threads;
use parking_lot::Mutex;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};
use tarn_protocol::message::{Disk, LoadReport};

const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// A disk that is only busy can take many seconds over a sync.
const PATIENCE_MIN: Duration = Duration::from_secs(20);
const PATIENCE_SILENCES: u32 = 10;
/// A task is held up once it has done nothing through so many reviews, which is two silences.
const HELD_REVIEWS: u32 = 5;

pub(crate) struct DiskProbe {
    wait: Arc<Mutex<Wait>>,
    silence: Duration,
    reviews_max: u32,
    /// The same, if a task is held up. By then every worker that shares the disk has begun a write, and found it late.
    held_reviews_max: u32,
}

/// What has happened since a write last ended.
#[derive(Default)]
struct Wait {
    /// A pause of the whole process adds none.
    reviews: u32,
    write_began_at: Option<Instant>,
    has_held_up: bool,
}

impl DiskProbe {
    /// Starts to write a byte in `dir` now and then. It must be reviewed twice in each `silence`.
    pub fn start(dir: &Path, silence: Duration) -> io::Result<DiskProbe> {
        let path = dir.join("probe");
        DiskProbe::with(silence, move || {
            let file = File::options().write(true).create(true).truncate(false).open(&path);
            // An error is an answer too, and is left to the writes that matter.
            let _ = file.and_then(|file| file.write_all_at(&[0], 0).and_then(|()| file.sync_data()));
        })
    }

    fn with(silence: Duration, write: impl Fn() + Send + 'static) -> io::Result<DiskProbe> {
        let wait = Arc::<Mutex<Wait>>::default();
        let shared = wait.clone();
        threads::spawn("disk-probe", move || {
            loop {
                shared.lock().write_began_at = Some(Instant::now());
                write();
                *shared.lock() = Wait::default();
                thread::sleep(WRITE_INTERVAL);
            }
        })?;
        let reviews_in = |time: Duration| time.div_duration_f64(silence / 2) as u32;
        let reviews_max = reviews_in(PATIENCE_MIN.max(silence * PATIENCE_SILENCES));
        Ok(DiskProbe { wait, silence, reviews_max, held_reviews_max: reviews_in((WRITE_INTERVAL + silence) * 2) })
    }

    pub fn review(&self) {
        self.wait.lock().reviews += 1;
    }

    pub fn is_stuck(&self) -> bool {
        self.wait.lock().reviews > self.reviews_max
    }

    /// Adds the `disk` to a worker's account. `held_reviews` is the longest that one of its tasks has been waiting for it.
    pub fn complete(&self, mut effort: LoadReport, mut disk: Disk, held_reviews: u32, is_member: bool) -> LoadReport {
        let mut wait = self.wait.lock();
        let is_late = wait.write_began_at.is_some_and(|at| at.elapsed() > self.silence);
        if is_late && wait.reviews > self.held_reviews_max && held_reviews >= HELD_REVIEWS {
            (effort.lost_percent, wait.has_held_up) = (LoadReport::HELD_BY_DISK, true);
        }
        // An evicted worker has no task left to be held up, and would be let in again.
        disk.is_stuck |= wait.has_held_up && !is_member;
        LoadReport { disk: (!is_late || disk.is_full || disk.is_stuck).then_some(disk), ..effort }
    }

    pub fn warning(&self) -> Option<String> {
        self.is_stuck()
            .then(|| "cannot save checkpoints, because its disk finishes no write; mend or replace it".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_stuck_from_twenty_seconds_into_a_write_until_that_ends() {
        let (finish, finished) = std::sync::mpsc::channel();
        let probe = DiskProbe::with(Duration::from_millis(500), move || _ = finished.recv()).unwrap();
        (0..80).for_each(|_| probe.review());
        assert!(!probe.is_stuck());
        probe.review();
        assert!(probe.is_stuck());
        finish.send(()).unwrap();
        while probe.is_stuck() {
            thread::yield_now();
        }
    }

    #[test]
    fn a_disk_that_holds_a_task_up_is_told_of_after_three_seconds_without_a_write() {
        let (finish, finished) = std::sync::mpsc::channel::<()>();
        let probe = DiskProbe::with(Duration::from_millis(500), move || _ = finished.recv()).unwrap();
        let account = |held_reviews, is_member| {
            let disk = Disk { capacity_bytes: 1, is_full: false, is_stuck: false };
            let effort = probe.complete(LoadReport::default(), disk, held_reviews, is_member);
            (effort.lost_percent, effort.disk.map(|disk| disk.is_stuck))
        };
        while account(0, true) != (0, None) {
            thread::sleep(Duration::from_millis(10));
        }
        (0..12).for_each(|_| probe.review());
        assert_eq!(account(12, true), (0, None));
        probe.review();
        assert_eq!([account(4, true), account(0, false)], [(0, None); 2]);
        assert_eq!(account(5, true), (LoadReport::HELD_BY_DISK, None));
        assert_eq!(account(0, false), (0, Some(true)));
        drop(finish);
        while account(99, false) != (0, Some(false)) {
            thread::yield_now();
        }
    }
}
