//! Background threads.
//!
//! A thread is born with the priority of the one that starts it, and may not raise it again.

use crate::error::{At, Result};
use crate::priority::{NICENESS, gives_way};
use rustix::process::{getpriority_process, setpriority_process};
use std::cell::Cell;
use std::path::Path;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

/// How long a pool keeps a thread that has no work. Threads take turns, so a few jobs a second would keep for good all
/// that the worst burst had started, if this were long. Each holds on to freed memory for as long as it lives.
pub const IDLE_THREAD_TIME_MAX: Duration = Duration::from_millis(500);
/// Nine such threads weigh as much as one ordinary one.
const CROWD_NICENESS: i32 = 10;

thread_local! {
    static IS_IN_CROWD: Cell<bool> = const { Cell::new(false) };
}

/// Whether a thread that this one started would have less than ordinary priority.
pub(crate) fn is_lowered() -> bool {
    gives_way() || IS_IN_CROWD.get()
}

/// Tokio's blocking pool: its threads start when there is work and end when there has been none.
pub(crate) struct Threads {
    runtime: Option<Runtime>,
}

impl Threads {
    /// For work that steps wait for. One idle thread is kept, to start the others for callers that give way.
    pub fn urgent(name: &str, count_max: usize) -> Result<Threads> {
        Threads::nicer_by(0, name, count_max)
    }

    /// For work that must not starve, but that on equal terms would starve the loop and the compactions.
    pub fn crowd(name: &str, count_max: usize) -> Result<Threads> {
        Threads::nicer_by(CROWD_NICENESS, name, count_max)
    }

    fn nicer_by(steps: i32, name: &str, count_max: usize) -> Result<Threads> {
        let own = getpriority_process(None).unwrap_or(0);
        let niceness = (own + steps).min(NICENESS - 1).max(own);
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name(name)
            .max_blocking_threads(count_max)
            .thread_keep_alive(IDLE_THREAD_TIME_MAX)
            .on_thread_start(move || {
                let _ = setpriority_process(None, niceness);
                IS_IN_CROWD.set(steps > 0);
            })
            .build();
        Ok(Threads { runtime: Some(runtime.at(Path::new(name))?) })
    }

    pub fn run(&self, work: impl FnOnce() + Send + 'static) {
        let runtime = self.runtime.as_ref().expect("it is there until it is dropped");
        if is_lowered() {
            runtime.spawn(async { drop(tokio::task::spawn_blocking(work)) });
        } else {
            runtime.spawn_blocking(work);
        }
    }
}

impl Drop for Threads {
    /// Does not wait, because the last owner may be async code, or one of these very threads.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    fn niceness() -> i32 {
        getpriority_process(None).unwrap()
    }

    /// A thread for each job at once, and then one job at a time. Were idle threads kept for Tokio's ten seconds, they would
    /// take turns and never end.
    #[test]
    fn the_threads_of_a_burst_end_though_a_little_work_goes_on() {
        const COUNT: usize = 16;
        let (pool, (reply, answer)) = (Threads::urgent("burst", COUNT).unwrap(), mpsc::channel());
        let together = std::sync::Arc::new(std::sync::Barrier::new(COUNT));
        for (reply, together) in std::iter::repeat_n((reply, together), COUNT) {
            pool.run(move || _ = (together.wait(), reply.send(rustix::thread::gettid())));
        }
        let burst = Vec::from_iter(answer);
        let lives = |thread: &&rustix::process::Pid| {
            Path::new(&format!("/proc/self/task/{}", thread.as_raw_nonzero())).exists()
        };
        let has_shrunk = (0..600).any(|_| {
            pool.run(|| ());
            std::thread::sleep(Duration::from_millis(200));
            burst.iter().filter(lives).count() <= COUNT / 2
        });
        assert!(has_shrunk, "the pool has kept its threads");
    }

    #[test]
    fn urgent_work_keeps_its_priority_whoever_asks_for_it() {
        for gives_way in [true, false] {
            let (urgent, (reply, answer)) =
                (std::sync::Arc::new(Threads::urgent("urgent", 1).unwrap()), mpsc::channel());
            let (asker, asked) = (Threads::crowd("crowd", 1).unwrap(), urgent.clone());
            asker.run(move || {
                if gives_way {
                    crate::give_way();
                }
                let was_lowered = is_lowered();
                asked.run(move || reply.send((was_lowered, niceness())).unwrap());
            });
            assert_eq!(answer.recv().unwrap(), (true, niceness()));
        }
    }
}
