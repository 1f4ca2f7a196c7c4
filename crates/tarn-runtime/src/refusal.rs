//! How a process ends when it may not run, and the exit codes by which its supervisor knows.

use anyhow::Result;
use std::io::{self, Write};
use std::process::ExitCode;
use tarn_protocol::Halt;

/// The exit code of a process that would fail again in the same way, so that restarting it is no use.
pub const REFUSED_EXIT_CODE: u8 = 78;
/// The exit code, under `tarn run` only, of a process that has made way for the next version of the job.
pub const DISMISSED_EXIT_CODE: u8 = 79;

/// Why this job may not use the stores that it was given.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

impl From<Halt> for Refusal {
    fn from(halt: Halt) -> Refusal {
        Refusal(halt.message)
    }
}

/// Explains a failure on standard error, with its causes and without a stack trace.
pub fn exit_code(outcome: Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    // If standard error is closed, there is nobody left to tell.
    let _ = writeln!(io::stderr(), "error: {error:#}");
    if error.is::<Refusal>() { ExitCode::from(REFUSED_EXIT_CODE) } else { ExitCode::FAILURE }
}

/// Ends the process from any thread as [`exit_code`] would, but at once and without running any destructor.
pub fn exit_refused(refusal: Refusal) -> ! {
    // The lock is kept, so that these are the process's last words.
    let mut stderr = io::stderr().lock();
    let _ = writeln!(stderr, "error: {refusal}");
    signal_hook::low_level::exit(REFUSED_EXIT_CODE.into())
}
