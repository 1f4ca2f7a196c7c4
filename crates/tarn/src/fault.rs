//! Why an operator stopped, and how that becomes a failure with a stage's name on it.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use tarn_runtime::program::Failure;

pub(crate) type Result<T, E = Fault> = std::result::Result<T, E>;

/// Boxed, so that the result of an operation on one record fits in a register.
pub(crate) struct Fault(Box<Cause>);

enum Cause {
    Job(String),
    State(tarn_state::Error),
}

impl Fault {
    /// A fault of the job's code or data, which any other worker would meet too.
    #[cold]
    pub fn new(reason: impl Into<String>) -> Fault {
        Fault(Box::new(Cause::Job(reason.into())))
    }
}

impl From<tarn_state::Error> for Fault {
    fn from(error: tarn_state::Error) -> Fault {
        Fault(Box::new(Cause::State(error)))
    }
}

impl From<postcard::Error> for Fault {
    fn from(error: postcard::Error) -> Fault {
        Fault::new(format!("what it saved does not fit its types ({error}); run the code that wrote it"))
    }
}

/// Does `work` on behalf of `stage`, which gets the blame for a fault or a panic.
pub(crate) fn blame<T>(stage: &str, work: impl FnOnce() -> Result<T>) -> Result<T, Failure> {
    // Nothing that a panic leaves half done is used again: a task that has failed is dropped.
    let outcome = catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|panic| Err(Fault::new(format!("it panicked: {}", panic_message(&*panic)))));
    outcome.map_err(|fault| match *fault.0 {
        Cause::Job(reason) => Failure::Stage { stage: stage.to_owned(), reason },
        Cause::State(error) => Failure::State(error),
    })
}

pub(crate) fn panic_message(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message")
}
