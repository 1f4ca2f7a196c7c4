//! Names the stage that holds up a worker's event loop or its lookups for good, or ends its process.
//!
//! Neither can be caught as a panic can, and the worker is lost either way. So all that it does is tell the leader
//! before it goes, which stops the job if the same stage does it again (`tarn-coordinator/src/crash_loops/mod.rs`).
//!
//! It also samples the event loop, to tell a step when its round is long, to tell the heartbeats when it stands still,
//! and to learn how long stages run and sleep.

use super::crash_report::{self, Culprit, SENDING_TIME};
use crate::Process;
use anyhow::Result;
use rustix::thread::{Pid, gettid};
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};
use tarn_connectors::retry;
use tarn_plan::program::{LongRound, ServiceThread, StageMarker};
use tarn_runtime::death_note::Strike;
use tarn_runtime::net::{FromWorker, Offence};
use tarn_runtime::threads::{self, die};
use tarn_threads::Mutex;
use tokio::sync::broadcast::Sender;

/// An event loop that has stopped for this many silences, while the process's other threads ran, is stuck for good.
const STUCK_SILENCES: u32 = 120;
const WARNING_SILENCES: u32 = 4;

const SAMPLES_PER_SILENCE: u32 = 32;
/// A standstill of three quarters of a silence is logged.
const EXPLAINED_AFTER_SAMPLES: u32 = 24;
/// How the names begin of the runtime's threads, the state's and RocksDB's. No stage hands its own code to those.
const OWN_THREADS: [&str; 4] = [threads::NAME_PREFIX, "state-", "segment-", "rocksdb:"];
/// Together they leave most of [`SENDING_TIME`] for the sending.
const WAITER_LOOKS: u32 = 4;
const WAITER_LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// What the event loop and its watchdog tell each other.
#[derive(Default)]
pub(crate) struct Activity {
    /// Rises with each round, and as a long step gets on with its records.
    progress: AtomicU64,
    /// How many samples in a row have found no progress.
    still_samples: AtomicU32,
    /// The time that the samples stand for which found the thread asleep in a stage.
    asleep_us: AtomicU64,
    /// The time that the samples stand for which found it in each stage, until the gauges take that.
    pub stage_times: Mutex<BTreeMap<StageMarker, Duration>>,
    /// The end of a failed job's last member would look like an operator's restart.
    pub has_job_failed: AtomicBool,
}

impl Activity {
    pub fn note_progress(&self) {
        self.progress.fetch_add(1, Relaxed);
        LongRound::flag(false);
    }

    /// For how long the event loop has stood still, while the process's other threads ran.
    pub fn standstill(&self, silence: Duration) -> Duration {
        silence * self.still_samples.load(Relaxed) / SAMPLES_PER_SILENCE
    }

    /// Roughly how long stages have slept or blocked since this was last asked.
    pub fn take_sleep(&self) -> Duration {
        Duration::from_micros(self.asleep_us.swap(0, Relaxed))
    }
}

/// Must be called on the event loop's thread.
pub(crate) fn start(process: Arc<Process>, news: Sender<FromWorker>) -> Result<()> {
    let (event_loop, last_words, dying) = (gettid(), news.clone(), process.clone());
    crash_report::catch(&process.lookups, move |culprit, offence| {
        report(&dying, culprit, offence, event_loop, &last_words)
    })?;
    threads::spawn("watchdog", move || watch_rounds(&process, event_loop, &news))?;
    Ok(())
}

fn report(process: &Arc<Process>, culprit: Culprit, offence: Offence, event_loop: Pid, news: &Sender<FromWorker>) {
    let culprit = match culprit {
        // Any stage may be waiting for the interpreter's lock, so only the service's own is named.
        Culprit::Thread(thread) if StageMarker::server(ServiceThread::Interpreter) == Some(thread) => {
            StageMarker::serving(ServiceThread::Interpreter).and_then(|it| it.name()).map_or(culprit, Culprit::Stage)
        }
        stage => stage,
    };
    match culprit {
        Culprit::Stage(stage) => {
            blame(process, news, &stage, offence, None);
            tracing::error!("stage \"{stage}\" {offence}");
        }
        Culprit::Thread(id) => {
            let thread = name_of(id);
            let _ = news.send(FromWorker::LostToThread { thread: thread.clone(), offence });
            let is_own = OWN_THREADS.iter().any(|own| thread.starts_with(own));
            let is_interpreter = StageMarker::server(ServiceThread::Interpreter) == Some(id);
            match if is_own || is_interpreter { None } else { waiting_stage(event_loop) } {
                Some(stage) => {
                    blame(process, news, &stage, offence, Some(thread.clone()));
                    tracing::error!("thread \"{thread}\" {offence}, while stage \"{stage}\" was asleep");
                }
                None => tracing::error!("thread \"{thread}\" {offence}"),
            }
        }
    }
}

/// Tells the coordinators and the next worker. The note has a thread of its own, since a disk that hangs must not keep the
/// process alive.
fn blame(process: &Arc<Process>, news: &Sender<FromWorker>, stage: &str, offence: Offence, thread: Option<String>) {
    let (process, stage) = (process.clone(), stage.to_owned());
    let _ = news.send(FromWorker::Lost { stage: stage.clone(), offence });
    let _ = threads::spawn("death-note", move || {
        process.death_notes.leave(stage, Strike::new(&process.me, offence, thread))
    });
}

fn name_of(thread: Pid) -> String {
    read_about(thread, "comm")
}

fn read_about(thread: Pid, file: &str) -> String {
    let text = std::fs::read_to_string(format!("/proc/self/task/{}/{file}", thread.as_raw_nonzero()));
    text.unwrap_or_default().trim_end().to_owned()
}

/// The stage that goes to sleep and stays so, as one does that has handed work to a thread which has crashed. So does
/// one that only sleeps, and nothing tells the two apart.
fn waiting_stage(event_loop: Pid) -> Option<String> {
    let look = || {
        sleep(WAITER_LOOK_INTERVAL);
        StageMarker::running().filter(|_| is_in_state(event_loop, ASLEEP))
    };
    let stage = look()?;
    (1..WAITER_LOOKS).all(|_| look().as_ref() == Some(&stage)).then_some(stage)
}

/// Counts wake-ups rather than time, so that a pause of the whole process is not taken for being stuck.
fn watch_rounds(process: &Arc<Process>, event_loop: Pid, news: &Sender<FromWorker>) {
    let silence = process.job.settings.silence;
    let threads = [ServiceThread::Lookups, ServiceThread::Interpreter];
    let (mut rounds, mut services) = (Stall::default(), threads.map(|_| Stall::default()));
    // An empty task shows whether the lookups' thread gets on, whichever of its tasks holds it.
    let mut probe = process.lookups.spawn(async {});
    let (stage, offence) = 'watch: loop {
        let (before, turns_before) = (process.activity.progress.load(Relaxed), threads.map(StageMarker::turn));
        if probe.is_finished() {
            probe = process.lookups.spawn(async {});
        }
        (0..SAMPLES_PER_SILENCE).for_each(|_| sample(&process.activity, event_loop, silence / SAMPLES_PER_SILENCE));
        let is_stuck = process.activity.progress.load(Relaxed) == before;
        // A stage is not to blame if its state is on a disk that has stopped, or in a store that is away.
        let lacks_rows = process.pool.is_awaiting_rows();
        let until = match lacks_rows {
            true => "has its state: the disk or the checkpoint store is very slow, or away",
            false => "returns: it is very slow, or in a loop",
        };
        if rounds.note(is_stuck, StageMarker::running, until) {
            let is_blameless = lacks_rows || is_in_state(event_loop, WAITING_FOR_DISK);
            let Some(stage) = StageMarker::running().filter(|_| !is_blameless) else {
                die("a step, the disk or the checkpoint store has held this worker up for too long")
            };
            break (stage, Offence::Hung(silence * STUCK_SILENCES));
        }
        for ((thread, turn_before), service) in threads.into_iter().zip(turns_before).zip(&mut services) {
            let serving = || StageMarker::last_served(thread);
            let is_held = match thread {
                ServiceThread::Lookups => !probe.is_finished(),
                ServiceThread::Interpreter => StageMarker::serving(thread).is_some(),
            };
            // While the event loop is stuck, a service may only be waiting for it, as for Python's lock.
            let is_blocked = !is_stuck && is_held && StageMarker::turn(thread) == turn_before;
            if service.note(is_blocked, serving, "has its service return: that blocks the thread of all lookups")
                && let Some(stage) = serving()
            {
                if !process.activity.has_job_failed.load(Relaxed) {
                    break 'watch (stage, Offence::Blocked(silence * STUCK_SILENCES));
                }
                if service.silences == STUCK_SILENCES {
                    tracing::warn!(
                        "stage \"{stage}\" is blocked for good; this worker stays, since the job has failed"
                    );
                }
            }
        }
    };
    blame(process, news, &stage, offence, None);
    sleep(SENDING_TIME);
    die(format_args!("stage \"{stage}\" {offence}"));
}

/// For how many silences a thread has not got on, and the warning about that.
#[derive(Default)]
struct Stall {
    silences: u32,
    warning: Option<Box<dyn Any>>,
}

impl Stall {
    /// Takes the last silence. Returns whether the thread is stuck for good.
    fn note(&mut self, is_stuck: bool, stage: impl Fn() -> Option<String>, until: &str) -> bool {
        self.silences = if is_stuck { self.silences + 1 } else { 0 };
        if !is_stuck {
            self.warning = None;
        } else if self.silences == WARNING_SILENCES
            && let Some(stage) = stage()
        {
            let warning = format!("cannot go on until stage \"{stage}\" {until}");
            tracing::warn!("{warning}");
            self.warning = Some(Box::new(retry::warn_while_kept(warning)));
        }
        self.silences >= STUCK_SILENCES
    }
}

fn sample(activity: &Activity, event_loop: Pid, interval: Duration) {
    let (before, started) = (activity.progress.load(Relaxed), Instant::now());
    sleep(interval);
    let is_still = activity.progress.load(Relaxed) == before;
    activity.still_samples.store(if is_still { activity.still_samples.load(Relaxed) + 1 } else { 0 }, Relaxed);
    if activity.still_samples.load(Relaxed) == EXPLAINED_AFTER_SAMPLES {
        explain_standstill(event_loop, interval * EXPLAINED_AFTER_SAMPLES);
    }
    if StageMarker::is_any_running() {
        LongRound::flag(is_still);
        *activity.stage_times.lock().entry(StageMarker::current()).or_default() += started.elapsed();
        if is_in_state(event_loop, ASLEEP) {
            activity.asleep_us.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
        }
    }
}

/// An eviction may follow, and the leader cannot tell why the loop stood still.
fn explain_standstill(event_loop: Pid, time: Duration) {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let threads = threads.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    let runnable = Vec::from_iter(threads.filter(|thread| is_in_state(*thread, RUNNABLE)).map(name_of));
    tracing::info!(
        stage = StageMarker::running(),
        sleeps_in = read_about(event_loop, "wchan"),
        system_call = read_about(event_loop, "syscall").split(' ').next(),
        ?runnable,
        "the event loop has stood still for {time:.0?}"
    );
}

/// Three of the kernel's letters for what a thread is doing.
const RUNNABLE: char = 'R';
const ASLEEP: char = 'S';
const WAITING_FOR_DISK: char = 'D';

fn is_in_state(thread: Pid, state: char) -> bool {
    read_about(thread, "stat").rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(state))
}
