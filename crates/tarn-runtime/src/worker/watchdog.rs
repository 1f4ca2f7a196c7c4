//! Names the stage that holds a worker's event loop up for good, or ends its process.
//!
//! Neither can be caught as a panic can, and the worker is lost either way. So all that it does is tell the leader
//! before it goes, which stops the job if the same stage does it again (`coordinator/culprits.rs`).
//!
//! It also samples the event loop, to tell a step when its round is long, and to learn how long stages sleep.

use super::Process;
use crate::net::{FromWorker, Offence};
use crate::program::{LongRound, StageMarker};
use crate::retry;
use crate::threads::die;
use anyhow::Result;
use rustix::thread::{Pid, gettid};
use std::io::{PipeWriter, Read, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::{Duration, Instant};
use tokio::sync::broadcast::Sender;

/// An event loop that has stopped for this many silences, while the process's other threads ran, is stuck for good.
const STUCK_SILENCES: u32 = 120;
const WARNING_SILENCES: u32 = 4;
/// How long a process that is about to end waits for its report to be sent.
const SENDING_TIME: Duration = Duration::from_millis(200);
/// The stack that Rust gives its handler of stack overflows has no room for a second signal.
const SIGNAL_STACK_BYTES: usize = 128 << 10;

const SAMPLES_PER_SILENCE: u32 = 32;

/// What the event loop and its watchdog tell each other.
#[derive(Default)]
pub(super) struct Activity {
    /// Rises with each round, and as a long step gets on with its records.
    progress: AtomicU64,
    /// The time that the samples stand for which found the thread asleep in a stage.
    asleep_us: AtomicU64,
}

impl Activity {
    pub fn note_progress(&self) {
        self.progress.fetch_add(1, Relaxed);
        LongRound::flag(false);
    }

    /// Roughly how long stages have slept or blocked since this was last asked.
    pub fn take_sleep(&self) -> Duration {
        Duration::from_micros(self.asleep_us.swap(0, Relaxed))
    }
}

/// The event loop's thread, and the way for a signal handler to wake a thread that may allocate.
static ALARM: OnceLock<(Pid, PipeWriter)> = OnceLock::new();

/// Must be called on the event loop's thread.
pub(super) fn start(process: Arc<Process>, news: Sender<FromWorker>) -> Result<()> {
    let ((mut alarm, writer), event_loop, aborts) = (std::io::pipe()?, gettid(), news.clone());
    let _ = ALARM.set((event_loop, writer));
    std::thread::Builder::new().name("watchdog".into()).spawn(move || watch_rounds(&process, event_loop, &news))?;
    std::thread::Builder::new().name("abort-alarm".into()).spawn(move || {
        if let Some(stage) = alarm.read_exact(&mut [0]).ok().and_then(|()| StageMarker::running()) {
            let _ = aborts.send(FromWorker::Lost { stage: stage.clone(), offence: Offence::Aborted });
            tracing::error!("stage \"{stage}\" {}", Offence::Aborted);
        }
    })?;
    Ok(catch_aborts()?)
}

/// Counts wake-ups rather than time, so that a pause of the whole process is not taken for being stuck.
fn watch_rounds(process: &Process, event_loop: Pid, news: &Sender<FromWorker>) {
    let silence = process.job.settings.silence;
    let (mut stuck, mut _warning) = (0, None);
    while stuck < STUCK_SILENCES {
        let before = process.activity.progress.load(Relaxed);
        (0..SAMPLES_PER_SILENCE).for_each(|_| sample(&process.activity, event_loop, silence / SAMPLES_PER_SILENCE));
        stuck = if process.activity.progress.load(Relaxed) == before { stuck + 1 } else { 0 };
        if stuck == 0 {
            _warning = None;
        } else if stuck == WARNING_SILENCES
            && let Some(stage) = StageMarker::running()
        {
            let warning = format!("cannot go on until stage \"{stage}\" returns: it is very slow, or in a loop");
            tracing::warn!("{warning}");
            _warning = Some(retry::warn_while_kept(warning));
        }
    }
    // A stage whose state is on a disk that has stopped is not to blame.
    let Some(stage) = StageMarker::running().filter(|_| !is_in_state(event_loop, WAITING_FOR_DISK)) else {
        die("a step or the disk has held this worker up for too long")
    };
    let offence = Offence::Hung(silence * STUCK_SILENCES);
    let _ = news.send(FromWorker::Lost { stage: stage.clone(), offence });
    sleep(SENDING_TIME);
    die(format_args!("stage \"{stage}\" {offence}"));
}

fn sample(activity: &Activity, event_loop: Pid, interval: Duration) {
    let (before, started) = (activity.progress.load(Relaxed), Instant::now());
    sleep(interval);
    if StageMarker::is_any_running() {
        LongRound::flag(activity.progress.load(Relaxed) == before);
        if is_in_state(event_loop, ASLEEP) {
            activity.asleep_us.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
        }
    }
}

/// Two of the kernel's letters for what a thread is doing.
const ASLEEP: char = 'S';
const WAITING_FOR_DISK: char = 'D';

fn is_in_state(thread: Pid, state: char) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/self/task/{}/stat", thread.as_raw_nonzero()));
    stat.is_ok_and(|stat| stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(state)))
}

/// Rust ends a process that overflows its stack, or cannot allocate, with `abort`, which goes on once this has returned.
#[expect(unsafe_code)]
fn catch_aborts() -> std::io::Result<()> {
    let stack = vec![0u8; SIGNAL_STACK_BYTES].leak();
    let stack = libc::stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: stack.len() };
    // SAFETY: the stack is never freed. `raise_alarm` only loads atomics and makes system calls, which a handler may.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_abort as extern "C" fn(libc::c_int) as libc::sighandler_t;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        let failed = libc::sigaltstack(&stack, std::ptr::null_mut()) != 0
            || libc::sigaction(libc::SIGABRT, &action, std::ptr::null_mut()) != 0
            || libc::atexit(raise_alarm) != 0;
        if failed { Err(std::io::Error::last_os_error()) } else { Ok(()) }
    }
}

extern "C" fn on_abort(_: libc::c_int) {
    raise_alarm();
    // One that was sent from outside would otherwise be ignored. The handler has been reset.
    let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::ABORT);
}

extern "C" fn raise_alarm() {
    if let Some((event_loop, alarm)) = ALARM.get()
        && *event_loop == gettid()
        && StageMarker::is_any_running()
        && (&*alarm).write_all(&[0]).is_ok()
    {
        sleep(SENDING_TIME);
    }
}
