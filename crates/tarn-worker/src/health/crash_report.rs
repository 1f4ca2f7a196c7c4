//! Finds out which stage is ending the process, in the moment that is left.
//!
//! The handlers only load atomics and make system calls. They wake a thread that may allocate, and wait for it a little.
#![expect(unsafe_code)]

use libc::{c_int, c_void, siginfo_t};
use rustix::process::getpid;
use rustix::thread::{Pid, gettid};
use std::io::{self, PipeWriter, Read, Write};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::time::Duration;
use tarn_plan::program::{ServiceThread, StageMarker};
use tarn_runtime::net::Offence;
use tarn_runtime::threads;
use tokio::runtime::Handle;

/// How long a process that is about to end waits for its report to be sent.
pub(crate) const SENDING_TIME: Duration = Duration::from_millis(200);
/// The stack that Rust gives its handler of stack overflows has no room for a second signal.
const SIGNAL_STACK_BYTES: usize = 128 << 10;
/// What the kernel sends a thread for something that it did.
const FAULTS: [c_int; 4] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];

static ALARM: OnceLock<PipeWriter> = OnceLock::new();
/// A child that a stage has forked has the handlers and the alarm too.
static PROCESS: OnceLock<Pid> = OnceLock::new();
static EVENT_LOOP: OnceLock<Pid> = OnceLock::new();
static LOOKUPS: OnceLock<Pid> = OnceLock::new();
/// What was done about each of the faults before.
static FORMER: OnceLock<[libc::sigaction; FAULTS.len()]> = OnceLock::new();

/// What is ending the process.
pub(crate) enum Culprit {
    /// A stage, or its service.
    Stage(String),
    /// Something on another thread than theirs, such as one of a library's pool.
    Thread(Pid),
}

/// Has `report` called if the job's code ends the process. Must be called on the event loop's thread.
pub(crate) fn catch(lookups: &Handle, report: impl FnOnce(Culprit, Offence) + Send + 'static) -> io::Result<()> {
    let (mut alarm, writer) = io::pipe()?;
    let _ = (ALARM.set(writer), PROCESS.set(getpid()));
    threads::spawn("alarm", move || {
        let mut said = [0; 5];
        alarm.read_exact(&mut said).ok()?;
        let [thread @ .., is_fault] = said;
        let culprit = match Pid::from_raw(i32::from_ne_bytes(thread))? {
            thread if EVENT_LOOP.get() == Some(&thread) => StageMarker::running().map(Culprit::Stage),
            thread if LOOKUPS.get() == Some(&thread) => {
                StageMarker::serving(ServiceThread::Lookups)?.name().map(Culprit::Stage)
            }
            thread => Some(Culprit::Thread(thread)),
        };
        culprit.map(|culprit| report(culprit, if is_fault != 0 { Offence::Crashed } else { Offence::Aborted }))
    })?;
    enlist(&EVENT_LOOP)?;
    lookups.spawn(async { enlist(&LOOKUPS) });

    FORMER.get_or_init(|| FAULTS.map(action_for));
    // SAFETY: each handler has the signature that its flags call for, and does only what a handler may.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_abort as extern "C" fn(c_int) as libc::sighandler_t;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        check(libc::sigaction(libc::SIGABRT, &action, null_mut()))?;
        (action.sa_sigaction, action.sa_flags) = (ON_FAULT as libc::sighandler_t, libc::SA_ONSTACK | libc::SA_SIGINFO);
        FAULTS.into_iter().try_for_each(|signal| check(libc::sigaction(signal, &action, null_mut())))?;
        check(libc::atexit(on_exit))
    }
}

/// Notes this thread as one that runs the job's code, and gives it a stack for the handlers.
fn enlist(role: &OnceLock<Pid>) -> io::Result<()> {
    let _ = role.set(gettid());
    let stack = vec![0u8; SIGNAL_STACK_BYTES].leak();
    let stack = libc::stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: stack.len() };
    // SAFETY: the stack is never freed.
    check(unsafe { libc::sigaltstack(&stack, null_mut()) })
}

fn check(status: c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn action_for(signal: c_int) -> libc::sigaction {
    // SAFETY: all zeros are the default action, and the call only fills that in.
    unsafe {
        let mut action = std::mem::zeroed();
        libc::sigaction(signal, null(), &mut action);
        action
    }
}

/// Rust ends a process that overflows its stack, or cannot allocate, with `abort`, which goes on once this has returned.
extern "C" fn on_abort(_: c_int) {
    raise_alarm(false);
    // One that was sent from outside would otherwise be ignored. The handler has been reset.
    let _ = rustix::process::kill_process(getpid(), rustix::process::Signal::ABORT);
}

extern "C" fn on_exit() {
    // Tarn's other threads exit on purpose.
    if is_enlisted(gettid()) {
        raise_alarm(false);
    }
}

type FaultHandler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);
const ON_FAULT: FaultHandler = on_fault;

/// The former handler goes first. Rust's tells a stack overflow, and a virtual machine's may well mend the fault. One
/// that cannot mend it changes the signal's action, so that the fault ends the process when it recurs.
extern "C" fn on_fault(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let former = FORMER.get().zip(FAULTS.iter().position(|fault| *fault == signal)).map(|(all, index)| all[index]);
    if let Some(former) = former.filter(|it| ![libc::SIG_DFL, libc::SIG_IGN].contains(&it.sa_sigaction)) {
        let before = action_for(signal).sa_sigaction;
        // SAFETY: it was installed for this signal, and its flags say which signature it has.
        unsafe {
            match former.sa_flags & libc::SA_SIGINFO {
                0 => std::mem::transmute::<libc::sighandler_t, extern "C" fn(c_int)>(former.sa_sigaction)(signal),
                _ => {
                    std::mem::transmute::<libc::sighandler_t, FaultHandler>(former.sa_sigaction)(signal, info, context)
                }
            }
        }
        if action_for(signal).sa_sigaction == before && former.sa_flags & libc::SA_RESETHAND == 0 {
            return;
        }
    }
    raise_alarm(true);
    // SAFETY: a handler may call both. The signal is delivered once this has returned.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

fn is_enlisted(thread: Pid) -> bool {
    [EVENT_LOOP.get(), LOOKUPS.get()].contains(&Some(&thread))
}

fn raise_alarm(is_fault: bool) {
    let thread = gettid();
    let is_service = LOOKUPS.get() == Some(&thread) && StageMarker::serving(ServiceThread::Lookups).is_some();
    let is_stage = EVENT_LOOP.get() == Some(&thread) && StageMarker::is_any_running();
    let is_other = !is_enlisted(thread) && PROCESS.get() == Some(&getpid());
    let mut said = [is_fault.into(); 5];
    said[..4].copy_from_slice(&thread.as_raw_nonzero().get().to_ne_bytes());
    if let Some(mut alarm) = ALARM.get().filter(|_| is_stage || is_service || is_other)
        && alarm.write_all(&said).is_ok()
    {
        std::thread::sleep(SENDING_TIME);
    }
}
