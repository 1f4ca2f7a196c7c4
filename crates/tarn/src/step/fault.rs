//! Why an operator stopped, and how that becomes a failure with a stage's name on it.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use tarn_plan::program::Failure;

pub(crate) type Result<T, E = Fault> = std::result::Result<T, E>;

/// Boxed, so that the result of an operation on one record fits in a register.
pub(crate) struct Fault(Box<Cause>);

enum Cause {
    Record(String),
    Job(String),
    State(tarn_state::Error),
}

impl Fault {
    /// A fault of the job as a whole, which any other worker would meet too.
    #[cold]
    pub fn new(reason: impl Into<String>) -> Fault {
        Fault(Box::new(Cause::Job(reason.into())))
    }

    /// A fault of the job's code on one record. The job could go on without that record.
    #[cold]
    pub fn of_record(reason: impl ToString) -> Fault {
        Fault(Box::new(Cause::Record(reason.to_string())))
    }

    /// The same fault, as one that the job could go on from without the record at hand.
    #[cold]
    pub fn blame_record(self) -> Fault {
        if let Cause::Job(reason) = *self.0 { Fault::of_record(reason) } else { self }
    }

    /// The same fault, as one that no dead letter can get the job past.
    #[cold]
    pub fn blame_job(self) -> Fault {
        if let Cause::Record(reason) = *self.0 { Fault::new(reason) } else { self }
    }

    /// The same fault with more `words`, unless it is the disk's.
    #[cold]
    pub fn followed_by(mut self, words: &str) -> Fault {
        if let Cause::Record(reason) | Cause::Job(reason) = &mut *self.0 {
            reason.push_str(words);
        }
        self
    }

    /// The failure of a task whose `stage` has met this fault.
    pub fn in_stage(self, stage: &str) -> Failure {
        match *self.0 {
            Cause::Record(reason) | Cause::Job(reason) => Failure::Stage { stage: stage.to_owned(), reason },
            Cause::State(error) => Failure::State(error),
        }
    }

    pub fn record_reason(&self) -> Option<&str> {
        if let Cause::Record(reason) = &*self.0 { Some(reason) } else { None }
    }

    pub fn is_of_disk(&self) -> bool {
        matches!(*self.0, Cause::State(_))
    }

    /// Unwinds through the job's code to the nearest [`catch`]. A stage could do nothing sensible about a failed disk,
    /// and must not be able to carry on as if its state were empty.
    #[cold]
    pub fn escape(self) -> ! {
        resume_unwind(Box::new(self))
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

/// Does `work`, and turns a panic into a fault.
#[inline]
pub(crate) fn catch<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    // Nothing that a panic leaves half done is used again: it is undone, or else the task is dropped.
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| Err(fault_in(panic)))
}

#[cold]
fn fault_in(panic: Box<dyn Any + Send>) -> Fault {
    match panic.downcast() {
        Ok(escaped) => *escaped,
        Err(panic) => Fault::of_record(format!("it panicked: {}", panic_message(&*panic))),
    }
}

/// Does `work` on behalf of `stage`, which gets the blame for a fault or a panic.
pub(crate) fn blame<T>(stage: &str, work: impl FnOnce() -> Result<T>) -> Result<T, Failure> {
    catch(work).map_err(|fault| fault.in_stage(stage))
}

pub(crate) fn panic_message(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message")
}
