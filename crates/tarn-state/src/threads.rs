//! Pools of background threads.

use crate::error::{At, Result};
use std::path::Path;
use std::time::Duration;
use tarn_threads::{at_ordinary_priority, join_crowd};
use tokio::runtime::{Builder, Runtime};

/// How long an ordinary pool keeps a thread that has no work. Threads take turns, so a few jobs a second would keep for good
/// all that the worst burst had started, if this were long. Each holds on to freed memory for as long as it lives.
pub const IDLE_THREAD_TIME_MAX: Duration = Duration::from_millis(500);
/// A lowered thread never ends. It would take the kernel's lock on the address space, which the event loop needs too.
pub const LOWERED_THREAD_LIFE: Duration = Duration::from_secs(u32::MAX as u64);

/// Tokio's blocking pool, whose threads start when there is work.
pub(crate) struct Threads {
    runtime: Option<Runtime>,
    is_crowd: bool,
}

impl Threads {
    /// For work that steps wait for.
    pub fn urgent(name: &str, count_max: usize) -> Result<Threads> {
        Threads::new(name, count_max, false)
    }

    /// For work that must not starve, but that on equal terms would starve the loop and the compactions.
    pub fn crowd(name: &str, count_max: usize) -> Result<Threads> {
        Threads::new(name, count_max, true)
    }

    fn new(name: &str, count_max: usize, is_crowd: bool) -> Result<Threads> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name(name)
            .max_blocking_threads(count_max)
            .thread_keep_alive(if is_crowd { LOWERED_THREAD_LIFE } else { IDLE_THREAD_TIME_MAX })
            .build();
        Ok(Threads { runtime: Some(runtime.at(Path::new(name))?), is_crowd })
    }

    pub fn run(&self, work: impl FnOnce() + Send + 'static) {
        let runtime = self.runtime.as_ref().expect("it is there until it is dropped");
        at_ordinary_priority(|| {
            if self.is_crowd {
                // The pool's threads hold its lock between jobs, so the runtime's own thread waits for that in the caller's place.
                runtime.spawn(async { drop(tokio::task::spawn_blocking(|| (join_crowd(), work()))) });
            } else {
                runtime.spawn_blocking(work);
            }
        });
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
    use rustix::process::getpriority_process;
    use std::sync::mpsc;
    use tarn_threads::is_lowered;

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
                    tarn_threads::give_way();
                }
                let was_lowered = is_lowered();
                asked.run(move || reply.send((was_lowered, niceness())).unwrap());
            });
            assert_eq!(answer.recv().unwrap(), (true, niceness()));
        }
    }
}
