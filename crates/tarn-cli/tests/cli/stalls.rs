//! Measures how long a job may have been held up, so that a limit on time can bind on a quiet machine and spare a busy one.
//!
//! A stall is a time in which the kernel kept a thread of the job waiting for a core, had a process frozen or its event
//! loop waiting for the disk, or was as late with this watcher's own sleep or small write. The job's own threads can cause
//! any of these, so a stall is no proof that the job is sound, and no reason to run a failed test again.

use crate::harness::*;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A look takes some time on any machine.
const NOISE: Duration = Duration::from_millis(10);
/// No shorter stall explains a change of leader.
const ALARMING: Duration = Duration::from_millis(50);
/// How far from such a change its stall may be.
const NEAR: Duration = Duration::from_secs(2);

/// The stalls of a launcher and its processes, from now until this is dropped.
pub struct Stalls {
    began: Instant,
    all: Arc<Mutex<Vec<Stall>>>,
}

/// What one look has found.
struct Stall {
    /// As long as the waits of all threads together, since one may have held up the next.
    span: Range<SystemTime>,
    longest: Duration,
}

#[derive(Default)]
struct Waits {
    sum: Duration,
    /// Of the threads that have not chosen to give way.
    longest: Duration,
}

impl Stalls {
    pub fn of(launcher: &Launcher) -> Stalls {
        let (pid, all) = (launcher.child.id(), Arc::<Mutex<Vec<_>>>::default());
        let (kept, mut probe) = (Arc::downgrade(&all), tempfile::tempfile().unwrap());
        let (began, mut booked) = (Instant::now(), BTreeMap::new());
        Waits::default().add(pid, &mut booked);
        std::thread::spawn(move || {
            let mut looked_at = began;
            while let Some(all) = kept.upgrade() {
                std::thread::sleep(LOOK_INTERVAL);
                probe.write_all(b".").and_then(|()| probe.sync_data()).unwrap();
                let mut waits = Waits::default();
                waits.add(pid, &mut booked);
                let (last, now) = (std::mem::replace(&mut looked_at, Instant::now()), SystemTime::now());
                let late = (looked_at - last).saturating_sub(LOOK_INTERVAL + NOISE);
                let longest = waits.longest.max(late);
                let length = (waits.sum + late).min(looked_at - last).max(longest);
                all.lock().unwrap().push(Stall { span: now - length..now, longest });
            }
        });
        Stalls { began, all }
    }

    /// For how long the job may have been held up.
    pub fn total(&self) -> Duration {
        let (mut total, mut counted_from) = (Duration::ZERO, SystemTime::now());
        for Stall { span, .. } in self.all.lock().unwrap().iter().rev() {
            total += span.end.min(counted_from).duration_since(span.start).unwrap_or_default();
            counted_from = counted_from.min(span.start);
        }
        total
    }

    /// Fails if the job has had the machine for longer than `limit`.
    #[track_caller]
    pub fn assert_within(&self, limit: Duration, what: &str) {
        let elapsed = self.began.elapsed();
        if elapsed.saturating_sub(self.total()) > limit {
            self.catch_up();
            let stalled = self.total();
            assert!(elapsed.saturating_sub(stalled) <= limit, "{what} after {elapsed:?}, with stalls of {stalled:?}");
        }
    }

    /// Waits until all stalls so far are known. The kernel books a wait only when it is over.
    pub fn catch_up(&self) {
        let due = SystemTime::now() + NEAR;
        eventually("the stalls are known", || {
            self.all.lock().unwrap().last().filter(|it| it.span.end >= due).map(drop)
        });
    }

    /// How often the job in `dir` has had its leader replaced in a stall.
    pub fn leaders_deposed(&self, dir: &TempDir) -> u32 {
        let (changes, all) = (leader_changes(dir), self.all.lock().unwrap());
        let explains = |Stall { span, longest }: &Stall, at: SystemTime| {
            *longest >= ALARMING && span.start <= at + NEAR && at <= span.end + NEAR
        };
        changes.into_iter().filter(|at| all.iter().any(|stall| explains(stall, *at))).count() as u32
    }
}

impl Drop for Stalls {
    fn drop(&mut self) {
        println!("of {:.1?}, stalls took up to {:.1?}", self.began.elapsed(), self.total());
    }
}

impl Waits {
    /// Adds those of a process and its descendants that are not `booked` yet.
    fn add(&mut self, pid: u32, booked: &mut BTreeMap<PathBuf, u64>) {
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let read = |name: &str| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            let nanos: u64 = read("schedstat").split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0);
            let mut wait = Duration::from_nanos(nanos.saturating_sub(booked.insert(thread.path(), nanos).unwrap_or(0)));
            let is_first = thread.file_name() == *pid.to_string();
            if is_first || wait > self.longest.max(NOISE) {
                let stat = read("stat");
                let fields = Vec::from_iter(stat.rsplit_once(") ").unwrap_or_default().1.split(' '));
                if is_first && ["T", "D"].contains(&fields[0]) {
                    wait = wait.max(LOOK_INTERVAL);
                }
                // These are its policy and its niceness.
                if fields.get(38) == Some(&"0") && fields[16].parse::<i32>().unwrap() <= 0 {
                    self.longest = self.longest.max(wait);
                }
            }
            self.sum += wait;
            read("children").split_whitespace().for_each(|child| self.add(child.parse().unwrap(), booked));
        }
    }
}

/// When the job in `dir` has had its leader replaced.
fn leader_changes(dir: &TempDir) -> Vec<SystemTime> {
    let logs =
        [1, 2].map(|it| fs::read_to_string(dir.path().join(format!("coordinator-{it}.log"))).unwrap_or_default());
    let is_change = |line: &&str| line.split_once("leading from epoch ").is_some_and(|(_, epoch)| epoch != "1");
    let time = |line: &str| humantime::parse_rfc3339(line.split_once(' ')?.0).ok();
    logs.iter().flat_map(|log| log.lines()).filter(is_change).filter_map(time).collect()
}
