//! The priority of background work.
//!
//! Uploading a checkpoint is a second or so of work for each worker, and at peak traffic records would wait for
//! as long. The lowest niceness is not enough: a core that runs such a thread does not count as free, so threads that
//! wake crowd onto the others. Linux's idle class mends that, but can starve a thread, so it is used only under watch.

use rustix::process::{Pid, getpriority_process, setpriority_process};
use std::cell::Cell;
use std::collections::HashMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The lowest there is, since a machine may have dozens of these threads and their shares add up. No other
/// thread may have it.
pub(crate) const NICENESS: i32 = 19;
/// A thread is starved if it gets less than this share of a core for so long, and has work all the while.
const STARVED_SHARE: f64 = 0.02;
const STARVED_AFTER: Duration = Duration::from_secs(3);
/// How long the idle class is then left alone.
const RESPITE: Duration = Duration::from_secs(15);

static IS_IDLE_CLASS: AtomicBool = AtomicBool::new(false);

thread_local! {
    static GIVES_WAY: Cell<bool> = const { Cell::new(false) };
}

/// Lowers the calling thread's priority, and that of the threads that it starts.
pub fn give_way() {
    // Where that is not allowed, the work only competes on equal terms.
    let _ = setpriority_process(None, NICENESS);
    set_idle_class(None, IS_IDLE_CLASS.load(Relaxed));
    GIVES_WAY.set(true);
}

pub(crate) fn gives_way() -> bool {
    GIVES_WAY.get()
}

/// Moves the threads that [give way](give_way) into the idle class and out of it.
pub struct IdleClass {
    /// For each one that has had work at every look: since when, and how much it had run by then.
    waiting: HashMap<Pid, (Instant, Duration)>,
    respite_until: Instant,
}

impl IdleClass {
    /// `None` if a thread could not leave that class again, which takes `CAP_SYS_NICE` or `ulimit -e 1`.
    pub fn new() -> Option<IdleClass> {
        let trial =
            || setpriority_process(None, NICENESS).is_ok() && set_idle_class(None, true) && set_idle_class(None, false);
        let is_allowed = std::thread::Builder::new().spawn(trial).ok()?.join().ok()?;
        is_allowed.then(|| IdleClass { waiting: HashMap::new(), respite_until: Instant::now() })
    }

    /// Call it a few times a second, from a thread that does not give way. `is_busy` is whether there is any need.
    pub fn review(&mut self, is_busy: bool) {
        let (now, is_wanted) = (Instant::now(), is_busy && Instant::now() >= self.respite_until);
        // A thread that was being born as the class changed may have missed that, so each time all are told again.
        if IS_IDLE_CLASS.swap(is_wanted, Relaxed) || is_wanted || !self.waiting.is_empty() {
            let earlier = std::mem::take(&mut self.waiting);
            for thread in patient_threads() {
                set_idle_class(Some(thread), is_wanted);
                let Some(run) = run_time_if_runnable(thread) else { continue };
                let is_starving =
                    |(since, then): &(Instant, Duration)| run < *then + (now - *since).mul_f64(STARVED_SHARE);
                let (since, then) = earlier.get(&thread).copied().filter(is_starving).unwrap_or((now, run));
                self.waiting.insert(thread, (since, then));
                if now >= since + STARVED_AFTER {
                    self.respite_until = now + RESPITE;
                }
            }
        }
    }
}

/// Some were started by libraries, and only their niceness tells.
fn patient_threads() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let threads = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    // In a process that was started at that niceness, none can be told from the rest.
    let is_told_apart = getpriority_process(None).is_ok_and(|own| own < NICENESS);
    threads.filter(move |thread| is_told_apart && getpriority_process(Some(*thread)) == Ok(NICENESS))
}

fn run_time_if_runnable(thread: Pid) -> Option<Duration> {
    let read = |file| fs::read_to_string(format!("/proc/self/task/{}/{file}", thread.as_raw_nonzero())).ok();
    read("stat")?.rsplit_once(") ")?.1.strip_prefix('R')?;
    read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
}

/// Returns whether it was allowed.
#[allow(unsafe_code)]
fn set_idle_class(thread: Option<Pid>, is_idle: bool) -> bool {
    let policy = if is_idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
    // SAFETY: the call only reads the parameter, which outlives it.
    unsafe { libc::sched_setscheduler(Pid::as_raw(thread), policy, &libc::sched_param { sched_priority: 0 }) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    fn is_idle_class(thread: Pid) -> bool {
        const POLICY_FIELD: usize = 38;
        let stat = fs::read_to_string(format!("/proc/self/task/{}/stat", thread.as_raw_nonzero())).unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(POLICY_FIELD).unwrap() == libc::SCHED_IDLE.to_string()
    }

    #[test]
    fn only_threads_that_give_way_are_in_the_idle_class_and_only_while_there_is_need() {
        let is_told_apart = getpriority_process(None).unwrap() < NICENESS;
        let Some(mut usher) = IdleClass::new().filter(|_| is_told_apart) else { return };
        let ((tell, told), (_keep, kept)) = (mpsc::channel(), mpsc::channel::<()>());
        std::thread::spawn(move || {
            give_way();
            tell.send(rustix::thread::gettid()).unwrap();
            kept.recv()
        });
        let threads = [told.recv().unwrap(), rustix::thread::gettid()];
        for is_busy in [true, false] {
            usher.review(is_busy);
            assert_eq!(threads.map(is_idle_class), [is_busy, false]);
        }
    }
}
