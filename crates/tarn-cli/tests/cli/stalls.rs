//! Tells what the machine did to a job from what the job did, so that a test can be strict and yet not measure the machine.
//!
//! A stall is a time in which the kernel kept a thread of the job waiting for a core, had a process frozen or its event
//! loop waiting for the disk, or was as late with this watcher's own sleep or small write.

use crate::harness::*;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A look takes some time on any machine.
const NOISE: Duration = Duration::from_millis(10);
/// No shorter stall explains an alarm. To be evicted as slow, a worker must lose more than this between two looks.
const ALARMING: Duration = Duration::from_millis(50);
/// How far from an alarm its stall may be.
const NEAR: Duration = Duration::from_secs(2);
const ROUNDS_MAX: u32 = 8;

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

    pub fn explain(&self, alarm: &Alarm) -> bool {
        let is_near = |span: &Range<SystemTime>| span.start <= alarm.at + NEAR && alarm.at <= span.end + NEAR;
        self.all.lock().unwrap().iter().any(|stall| stall.longest >= ALARMING && is_near(&stall.span))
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

/// A leader that was replaced, or a worker that was evicted for being late.
pub struct Alarm {
    at: SystemTime,
    pub line: String,
}

pub const NEW_LEADER: &str = "leading from epoch ";

/// Those of the job's first run in `dir`, oldest first.
pub fn alarms(dir: &TempDir) -> Vec<Alarm> {
    let logs =
        [1, 2].map(|it| fs::read_to_string(dir.path().join(format!("coordinator-{it}.log"))).unwrap_or_default());
    let is_alarm = |line: &&str| {
        let is_late = ["went silent", "stopped hearing", "stopped answering", "too slow"].map(|it| line.contains(it));
        line.contains("evicted in epoch") && is_late.contains(&true)
            || line.split_once(NEW_LEADER).is_some_and(|(_, epoch)| epoch != "1")
    };
    let parse =
        |line: &str| Some(Alarm { at: humantime::parse_rfc3339(line.split_once(' ')?.0).ok()?, line: line.into() });
    let mut alarms = Vec::from_iter(logs.iter().flat_map(|log| log.lines()).filter(is_alarm).filter_map(parse));
    alarms.sort_by_key(|alarm| alarm.at);
    alarms
}

/// Runs a test that a false alarm would fail. It passes only by a round that passes whole. One that gives an error is void,
/// and is run again, only if it had such an alarm and the machine was stalling the job at the first. A panic is final.
pub fn unless_the_machine_raises_an_alarm(
    command: impl Fn(&TempDir) -> Command,
    test: impl Fn(&Launcher) -> Result<(), String>,
) {
    for round in 1.. {
        let dir = TempDir::new().unwrap();
        let launcher = Launcher::start_as(&dir, &mut command(&dir));
        let stalls = Stalls::of(&launcher);
        let Err(failure) = test(&launcher) else { return };
        stalls.catch_up();
        let alarms = alarms(&dir);
        alarms.iter().for_each(|it| println!("round {round}, in a stall: {}: {}", stalls.explain(it), it.line));
        assert!(round < ROUNDS_MAX && alarms.first().is_some_and(|first| stalls.explain(first)), "{failure}");
    }
}

/// For steps that look at no output, and any of which an alarm could fail.
pub fn attempt(steps: impl FnOnce()) -> Result<(), String> {
    catch_unwind(AssertUnwindSafe(steps)).map_err(|_| "a step failed, as is told above".into())
}
