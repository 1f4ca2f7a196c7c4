//! Whether the disk still finishes writes.
//!
//! While the state fits in memory only background work waits for the disk, so one that has stopped would end all
//! checkpoints and show in nothing else. The worker only says so: the leader knows whether others can take its place.
//!
//! A disk that also keeps a task from doing anything holds up output. The leader blames it only if other workers' disks are
//! far quicker, since all may have the same one. So while the job is late, every worker tries its disk at each review.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};
use tarn_protocol::message::DiskWait;
use tarn_runtime::threads;
use tarn_threads::Mutex;

const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// A disk that is only busy can take many seconds over a sync.
const PATIENCE_MIN: Duration = Duration::from_secs(20);
const PATIENCE_SILENCES: u32 = 10;

pub(crate) struct DiskProbe {
    wait: Arc<Mutex<Wait>>,
    silence: Duration,
    reviews_max: u32,
    /// Has the next write begin at once.
    hurry: SyncSender<()>,
}

/// What has happened since a write last ended.
#[derive(Default)]
struct Wait {
    /// A pause of the whole process adds none.
    reviews: u32,
    write_began_at: Option<Instant>,
    has_held_up: bool,
    /// When that write ended, and how long it had taken.
    last_write: Option<(Instant, Duration)>,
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
        let (hurry, hurried) = sync_channel(1);
        threads::spawn("disk-probe", move || {
            loop {
                let began_at = *shared.lock().write_began_at.insert(Instant::now());
                write();
                *shared.lock() = Wait { last_write: Some((Instant::now(), began_at.elapsed())), ..Wait::default() };
                if hurried.recv_timeout(WRITE_INTERVAL) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        })?;
        let reviews_max = PATIENCE_MIN.max(silence * PATIENCE_SILENCES).div_duration_f64(silence / 2) as u32;
        Ok(DiskProbe { wait, silence, reviews_max, hurry })
    }

    pub fn review(&self, is_job_late: bool) {
        self.wait.lock().reviews += 1;
        if is_job_late {
            let _ = self.hurry.try_send(());
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.wait.lock().reviews > self.reviews_max
    }

    /// Whether a task has waited for the write that is under way, and that write has taken a silence.
    pub fn has_held_task_up(&self) -> bool {
        let wait = self.wait.lock();
        wait.has_held_up && wait.write_began_at.is_some_and(|at| at.elapsed() >= self.silence)
    }

    /// What to tell the leader, given whether a task is now waiting for the disk.
    pub fn describe(&self, holds_task_up: bool) -> DiskWait {
        let mut wait = self.wait.lock();
        wait.has_held_up |= holds_task_up;
        let last = wait.last_write.map(|(ended_at, time)| (ended_at.elapsed(), time));
        DiskWait::new(holds_task_up, last, wait.write_began_at.map(|at| at.elapsed()), self.silence)
    }

    pub fn warning(&self) -> Option<String> {
        self.is_stuck()
            .then(|| "cannot save checkpoints, because its disk finishes no write; mend or replace it".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::thread;

    #[test]
    fn a_disk_is_stuck_from_twenty_seconds_into_a_write_until_that_ends() {
        let (finish, finished) = std::sync::mpsc::channel();
        let probe = DiskProbe::with(Duration::from_millis(500), move || _ = finished.recv()).unwrap();
        (0..80).for_each(|_| probe.review(false));
        assert!(!probe.is_stuck());
        probe.review(false);
        assert!(probe.is_stuck());
        finish.send(()).unwrap();
        while probe.is_stuck() {
            thread::yield_now();
        }
    }

    #[test]
    fn a_write_that_holds_a_task_up_is_told_of_as_it_goes_on_and_keeps_the_worker_out_until_it_ends() {
        let (silence, (finish, finished)) = (Duration::from_millis(50), std::sync::mpsc::channel::<()>());
        let probe = DiskProbe::with(silence, move || _ = finished.recv()).unwrap();
        while probe.describe(false).write_time < Some(silence) {
            thread::sleep(Duration::from_millis(10));
        }
        assert!(!probe.has_held_task_up());
        assert_eq!([true, false].map(|is_held| probe.describe(is_held).holds_task_up), [true, false]);
        assert!(probe.has_held_task_up());
        drop(finish);
        while probe.describe(false).write_time.is_none_or(|time| time >= silence) {
            probe.review(true);
            thread::yield_now();
        }
        assert!(!probe.has_held_task_up());
    }
}
