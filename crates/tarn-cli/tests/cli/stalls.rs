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
const NOISE: Duration = Duration::from_millis(20);
/// No shorter stall explains an alarm. To be evicted as slow, a worker must lose more than this between two looks.
const ALARMING: Duration = Duration::from_millis(50);
/// How far from an alarm its stall may be. The kernel books a wait only when it is over.
const NEAR: Duration = Duration::from_secs(2);
const ROUNDS_MAX: u32 = 8;

/// The stalls of a launcher and its processes, from now until this is dropped.
pub struct Stalls {
    began: Instant,
    spans: Arc<Mutex<Vec<Range<SystemTime>>>>,
}

impl Stalls {
    pub fn of(launcher: &Launcher) -> Stalls {
        let (pid, spans) = (launcher.child.id(), Arc::<Mutex<Vec<_>>>::default());
        let (kept, mut probe) = (Arc::downgrade(&spans), tempfile::tempfile().unwrap());
        let (began, mut waits) = (Instant::now(), BTreeMap::new());
        longest_wait(pid, &mut waits);
        std::thread::spawn(move || {
            let mut looked_at = began;
            loop {
                std::thread::sleep(LOOK_INTERVAL);
                probe.write_all(b".").and_then(|()| probe.sync_data()).unwrap();
                let (wait, last) = (longest_wait(pid, &mut waits), std::mem::replace(&mut looked_at, Instant::now()));
                let (length, now) = (wait.max(looked_at - last - LOOK_INTERVAL), SystemTime::now());
                let Some(spans) = kept.upgrade() else { return };
                spans.lock().unwrap().extend((length > NOISE).then(|| now - length..now));
            }
        });
        Stalls { began, spans }
    }

    /// For how long anything has been stalled.
    pub fn total(&self) -> Duration {
        let (mut total, mut counted_from) = (Duration::ZERO, SystemTime::now());
        for span in self.spans.lock().unwrap().iter().rev() {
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
            // A stall that has only just ended is not booked yet.
            std::thread::sleep(NEAR);
            let stalled = self.total();
            assert!(elapsed.saturating_sub(stalled) <= limit, "{what} after {elapsed:?}, with stalls of {stalled:?}");
        }
    }

    pub fn explain(&self, alarm: &Alarm) -> bool {
        let is_long = |span: &Range<SystemTime>| span.start + ALARMING <= span.end;
        let is_near = |span: &Range<SystemTime>| span.start <= alarm.at + NEAR && alarm.at <= span.end + NEAR;
        self.spans.lock().unwrap().iter().any(|span| is_long(span) && is_near(span))
    }
}

/// The longest that any thread of a process or its descendants has been held up since `waits` was last brought up to date.
fn longest_wait(pid: u32, waits: &mut BTreeMap<PathBuf, u64>) -> Duration {
    let mut longest = Duration::ZERO;
    for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let read = |name: &str| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        let nanos: u64 = read("schedstat").split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0);
        let wait = Duration::from_nanos(nanos.saturating_sub(waits.insert(thread.path(), nanos).unwrap_or(nanos)));
        let is_first = thread.file_name() == *pid.to_string();
        if is_first || wait > longest.max(NOISE) {
            let stat = read("stat");
            let fields = Vec::from_iter(stat.rsplit_once(") ").unwrap_or_default().1.split(' '));
            // A thread that gives way, by its niceness or its policy, has chosen to wait.
            if fields.get(38) == Some(&"0") && fields[16].parse::<i32>().unwrap() <= 0 {
                let is_held = is_first && ["T", "D"].contains(&fields[0]);
                longest = longest.max(wait).max(if is_held { LOOK_INTERVAL } else { Duration::ZERO });
            }
        }
        for child in read("children").split_whitespace() {
            longest = longest.max(longest_wait(child.parse().unwrap(), waits));
        }
    }
    longest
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
        std::thread::sleep(NEAR);
        let alarms = alarms(&dir);
        alarms.iter().for_each(|it| println!("round {round}, in a stall: {}: {}", stalls.explain(it), it.line));
        assert!(round < ROUNDS_MAX && alarms.first().is_some_and(|first| stalls.explain(first)), "{failure}");
    }
}

/// For steps that look at no output, and any of which an alarm could fail.
pub fn attempt(steps: impl FnOnce()) -> Result<(), String> {
    catch_unwind(AssertUnwindSafe(steps)).map_err(|_| "a step failed, as is told above".into())
}
