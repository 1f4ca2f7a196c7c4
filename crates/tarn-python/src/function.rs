//! Calling the job's functions, and what becomes of their exceptions.

use crate::context::{self, Access};
use crate::helper;
use crate::record::Record;
use pyo3::exceptions::{PyException, PyMemoryError};
use pyo3::prelude::*;
use pyo3::types::{PyIterator, PyTuple};
use tarn::interpreter::{fail_job, fail_record};

/// Costs next to nothing in a step, which holds the GIL throughout.
#[inline]
pub fn python<T>(work: impl for<'py> FnOnce(Python<'py>) -> T) -> T {
    Python::attach(work)
}

/// One of the job's functions, and the arguments that follow the engine's: the context, if it takes that.
#[derive(FromPyObject)]
pub struct Function(Py<PyAny>, Vec<Py<PyAny>>);

impl Function {
    /// An exception fails the record.
    #[inline]
    pub fn call<'py>(&self, py: Python<'py>, arguments: &[&Bound<'py, PyAny>]) -> Bound<'py, PyAny> {
        let Function(callable, more) = self;
        match (arguments, &more[..]) {
            ([one], []) => callable.bind(py).call1((one,)),
            ([one, two], []) => callable.bind(py).call1((one, two)),
            ([one], [last]) => callable.bind(py).call1((one, last)),
            ([one, two], [last]) => callable.bind(py).call1((one, two, last)),
            _ => {
                let all = Vec::from_iter(arguments.iter().copied().chain(more.iter().map(|it| it.bind(py))));
                PyTuple::new(py, all).and_then(|all| callable.bind(py).call1(all))
            }
        }
        .or_fail(py)
    }

    /// Calls it on a copy of the record, with the context open.
    pub fn apply<T>(&self, record: &Record, access: Access, then: impl FnOnce(Bound<'_, PyAny>) -> PyResult<T>) -> T {
        python(|py| access.open(|| then(self.call(py, &[&record.open(py)])).or_fail(py)))
    }

    /// The same for a record that is not needed afterwards. `then` is given its time too.
    pub fn consume<T>(
        &self,
        record: Record,
        access: Access,
        then: impl FnOnce(u64, Bound<'_, PyAny>) -> PyResult<T>,
    ) -> T {
        python(|py| access.open(|| then(record.time_us, self.call(py, &[&record.into_object(py)])).or_fail(py)))
    }
}

/// What one call gave. Most give one record, which then needs no allocation.
pub type Emitted = std::iter::Chain<std::option::IntoIter<Record>, std::vec::IntoIter<Record>>;

/// The records that a stateful function gave: none for `None`, all that an iterator yields, or else the one.
pub fn emitted(time_us: u64, result: Bound<'_, PyAny>) -> PyResult<Emitted> {
    let (one, many) = if result.is_none() {
        (None, Vec::new())
    } else if result.is_instance_of::<PyIterator>() {
        (None, each(time_us, &result)?)
    } else {
        (Some(Record::new(time_us, result)?), Vec::new())
    };
    Ok(one.into_iter().chain(many))
}

/// Each is copied as it is yielded, since a generator may go on to change it.
pub fn each(time_us: u64, records: &Bound<'_, PyAny>) -> PyResult<Vec<Record>> {
    records.try_iter()?.map(|record| Record::new(time_us, record?)).collect()
}

pub trait OrFail<T> {
    /// An `Exception` makes the record a dead letter or stops the job. Any other `BaseException` always stops it.
    fn or_fail(self, py: Python<'_>) -> T;

    fn or_fail_job(self, py: Python<'_>) -> T;

    /// For a format: an `Exception` is given back in a line, without its traceback.
    fn or_reason(self, py: Python<'_>) -> Result<T, tarn::Error>;
}

impl<T> OrFail<T> for PyResult<T> {
    #[inline]
    fn or_fail(self, py: Python<'_>) -> T {
        self.unwrap_or_else(|error| match error.is_instance_of::<PyException>(py) {
            true => fail_record(explain(py, error, "with_traceback")),
            false => fail_job(explain(py, error, "with_traceback")),
        })
    }

    #[inline]
    fn or_fail_job(self, py: Python<'_>) -> T {
        self.unwrap_or_else(|error| fail_job(explain(py, error, "with_traceback")))
    }

    #[inline]
    fn or_reason(self, py: Python<'_>) -> Result<T, tarn::Error> {
        match self {
            Err(error) if error.is_instance_of::<PyException>(py) => Err(explain(py, error, "in_a_line").into()),
            other => Ok(other.or_fail_job(py)),
        }
    }
}

#[cold]
fn explain(py: Python<'_>, error: PyErr, how: &str) -> String {
    context::resume_escaped();
    if error.is_instance_of::<PyMemoryError>(py) {
        // A standby may have the memory, so this must not become a dead letter that a replay would not make.
        eprintln!("error: Python is out of memory");
        std::process::abort();
    }
    let explained =
        helper(py, "tarn._errors", how).and_then(|explain| explain.call1((error.clone_ref(py).into_value(py),)));
    explained.and_then(|text| text.extract()).unwrap_or_else(|_| error.get_type(py).to_string())
}
