//! Background threads, and ending them and the process.

use anyhow::{Context, Result};
use futures::FutureExt;
use rustix::process::{Signal, getpid, kill_process};
use std::fmt::Display;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Barrier, OnceLock, mpsc};
use std::time::Duration;
use tarn_state::{IDLE_THREAD_TIME_MAX, LOWERED_THREAD_LIFE};
use tarn_threads::{at_ordinary_priority, give_way};
use tokio::runtime::{Builder, Handle};
use tokio::task::AbortHandle;

/// How the name of every thread that is started here begins. The watchdog blames no stage for a crash on such a thread.
pub const NAME_PREFIX: &str = "tarn:";

/// Starts a thread that nobody waits for. The kernel keeps ten bytes of `name`.
pub fn spawn<T: Send + 'static>(name: &str, work: impl FnOnce() -> T + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(format!("{NAME_PREFIX}{name}")).spawn(work).map(drop)
}

/// A Tokio runtime on one thread of its own, for the life of the process.
pub fn runtime(name: &str) -> Result<Handle> {
    start(name, Builder::new_multi_thread().thread_keep_alive(IDLE_THREAD_TIME_MAX))
}

/// The same for the job's own lookups. Their code may count on Tokio's usual settings.
pub fn lookups_runtime() -> Result<Handle> {
    start("lookups", &mut Builder::new_multi_thread())
}

/// The same for the ledger, whose writes another thread begins. A write's timeout would wake this thread if it were the
/// runtime's earliest timer, so there is always an earlier one.
pub fn ledger_runtime() -> Result<Handle> {
    const BELOW_ANY_TIMEOUT: Duration = Duration::from_millis(200);
    let runtime = runtime("ledger")?;
    runtime.spawn(async {
        loop {
            tokio::time::sleep(BELOW_ANY_TIMEOUT).await;
        }
    });
    Ok(runtime)
}

/// Where checkpoints and other long work run, at the lowest priority.
#[derive(Clone)]
pub struct Bulk {
    lowered: Handle,
    /// It has ordinary priority, and waits for the other's locks in an event loop's place.
    go_between: Handle,
}

impl Bulk {
    /// The most blocking work that is done at once.
    const THREADS: usize = 16;

    /// Starts all its threads, since a lowered thread must start none.
    pub fn new() -> Result<Bulk> {
        let mut builder = Builder::new_multi_thread();
        builder.max_blocking_threads(Bulk::THREADS).thread_keep_alive(LOWERED_THREAD_LIFE).on_thread_start(give_way);
        let lowered = start("bulk", &mut builder)?;
        for together in std::iter::repeat_n(Arc::new(Barrier::new(Bulk::THREADS)), Bulk::THREADS) {
            lowered.spawn_blocking(move || together.wait());
        }
        Ok(Bulk { lowered, go_between: runtime("to-bulk")? })
    }

    /// Starts `work`, which ends when the result is dropped.
    pub fn start(&self, work: impl Future<Output = ()> + Send + 'static) -> BackgroundTask {
        let lowered = self.lowered.clone();
        BackgroundTask::start(&self.go_between, async move { run_on(&lowered, work).await })
    }

    /// Starts blocking `work`.
    pub fn hand_off(&self, work: impl FnOnce() + Send + 'static) {
        let lowered = self.lowered.clone();
        at_ordinary_priority(|| self.go_between.spawn(async move { drop(lowered.spawn_blocking(work)) }));
    }
}

fn start(name: &str, builder: &mut Builder) -> Result<Handle> {
    let runtime = builder.thread_name(format!("{NAME_PREFIX}{name}")).worker_threads(1).enable_all().build();
    Ok(Box::leak(Box::new(runtime.context("cannot start a thread")?)).handle().clone())
}

/// Awaits `work` on another runtime. A connection stays with the runtime that opens it, and so with that one's priority.
pub async fn run_on<T: Send + 'static>(runtime: &Handle, work: impl Future<Output = T> + Send + 'static) -> T {
    let (reply, outcome) = tokio::sync::oneshot::channel();
    let _errand = BackgroundTask::start(runtime, async {
        let done = work.await;
        // Waking the caller takes a lock of the caller's runtime.
        at_ordinary_priority(|| drop(reply.send(done)));
    });
    outcome.await.expect("a background task that fails ends the process")
}

/// Starts blocking `work`, and leaves it to the runtime to start or wake a thread for that.
pub fn hand_off(runtime: &Handle, work: impl FnOnce() + Send + 'static) {
    runtime.spawn(async { drop(tokio::task::spawn_blocking(work)) });
}

/// Whoever waits for work that has panicked would otherwise wait for ever, in a process that looks healthy.
pub fn dying_on_panic(work: impl Future<Output = ()>) -> impl Future<Output = ()> {
    AssertUnwindSafe(work).catch_unwind().map(|outcome| outcome.unwrap_or_else(|_| die("a background task panicked")))
}

/// Background work that ends when its owner is dropped.
pub struct BackgroundTask(AbortHandle);

impl BackgroundTask {
    pub fn start(runtime: &Handle, work: impl Future<Output = ()> + Send + 'static) -> BackgroundTask {
        BackgroundTask(at_ordinary_priority(|| runtime.spawn(dying_on_panic(work)).abort_handle()))
    }

    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl Drop for BackgroundTask {
    fn drop(&mut self) {
        at_ordinary_priority(|| self.0.abort());
    }
}

type LastAct = Box<dyn Fn(&str) + Send + Sync>;

static LAST_ACT: OnceLock<LastAct> = OnceLock::new();
/// It may be the disk that has failed, and never answers.
const LAST_ACT_TIME_MAX: Duration = Duration::from_millis(200);

/// Has [`die`] do this first, with its reason. Only the first call counts.
pub fn before_dying(act: impl Fn(&str) + Send + Sync + 'static) {
    let _ = LAST_ACT.set(Box::new(act));
}

/// Ends the process at once. A crash is the one failure that every other process is built to expect, and an orderly
/// exit would run RocksDB's static destructors under threads that still use them.
pub fn die(reason: impl Display) -> ! {
    let reason = format!("{reason:#}");
    tracing::error!("exiting: {reason}");
    if let Some(act) = LAST_ACT.get() {
        let (done, is_done) = mpsc::channel();
        let _ = spawn("last-act", move || (act(&reason), done.send(())));
        let _ = is_done.recv_timeout(LAST_ACT_TIME_MAX);
    }
    let _ = kill_process(getpid(), Signal::KILL);
    std::process::abort()
}

/// Ends the process at once and in success, also without running any destructor.
pub fn exit(reason: &str) -> ! {
    tracing::info!("exiting: {reason}");
    signal_hook::low_level::exit(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_work_is_lowered_and_a_burst_of_it_starts_no_thread() {
        let (bulk, (reply, answers)) = (Bulk::new().unwrap(), mpsc::channel());
        for reply in std::iter::repeat_n(reply.clone(), 20 * Bulk::THREADS) {
            bulk.hand_off(move || reply.send((tarn_threads::gives_way(), std::thread::current().id())).unwrap());
        }
        let _task =
            bulk.start(async move { reply.send((tarn_threads::gives_way(), std::thread::current().id())).unwrap() });
        let threads = std::collections::HashSet::<_>::from_iter(answers);
        assert!(threads.iter().all(|(gives_way, _)| *gives_way));
        assert!(threads.len() <= Bulk::THREADS + 1, "{} threads did it", threads.len());
    }

    /// Tokio names a new thread while it holds the lock of its pool.
    #[test]
    fn whoever_hands_work_off_does_not_take_the_lock_of_the_pool() {
        let ((named, namers), (done, is_done)) = (mpsc::channel(), mpsc::channel());
        let name = move || {
            named.send(std::thread::current().id()).unwrap();
            "low".to_owned()
        };
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name_fn(name).build().unwrap();
        assert_eq!(namers.recv().unwrap(), std::thread::current().id());
        hand_off(runtime.handle(), move || done.send(()).unwrap());
        is_done.recv().unwrap();
        assert_ne!(namers.recv().unwrap(), std::thread::current().id());
    }
}
