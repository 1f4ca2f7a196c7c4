//! Calling the job's functions, and what becomes of their exceptions.

use crate::context::{self, Access};
use crate::helper;
use crate::reads::Reads;
use crate::record::Record;
use pyo3::exceptions::{PyException, PyMemoryError};
use pyo3::prelude::*;
use pyo3::types::{PyIterator, PyList, PyTuple};
use tarn::interpreter::{fail_job, fail_record};

/// Costs next to nothing in a step, which holds the GIL throughout.
#[inline]
pub fn python<T>(work: impl for<'py> FnOnce(Python<'py>) -> T) -> T {
    Python::attach(work)
}

/// One of the job's functions, and the arguments that follow the engine's: the context, if it takes that.
#[derive(FromPyObject)]
pub struct Function(#[pyo3(from_py_with = with_reads)] (Py<PyAny>, Option<Reads>), Vec<Py<PyAny>>);

fn with_reads(callable: &Bound<'_, PyAny>) -> PyResult<(Py<PyAny>, Option<Reads>)> {
    Ok((callable.clone().unbind(), Reads::of(callable)?))
}

impl Function {
    /// The record's own object, if the function cannot change that or keep a changeable part.
    #[inline]
    fn lend<'py>(&self, py: Python<'py>, record: &Record) -> Option<Bound<'py, PyAny>> {
        let (reads, object) = (self.0.1.as_ref()?, record.unseen(py));
        reads.are_harmless_to(object).then(|| object.clone())
    }

    /// Calls it on a record, which stays as it is.
    #[inline]
    pub fn read<'py>(&self, py: Python<'py>, record: &Record) -> Bound<'py, PyAny> {
        self.call(py, &[&self.lend(py, record).unwrap_or_else(|| record.open(py))])
    }

    /// Calls it on a record that is not needed afterwards, and perhaps on one more argument. Nothing here then refers
    /// to the record's object, so a result that contains it needs no copy.
    #[inline]
    pub fn take<'py>(&self, py: Python<'py>, record: Record, second: Option<&Bound<'py, PyAny>>) -> Bound<'py, PyAny> {
        let object = self.lend(py, &record).unwrap_or_else(|| record.into_object(py));
        match second {
            Some(second) => self.call(py, &[&object, second]),
            None => self.call(py, &[&object]),
        }
    }

    /// An exception fails the record.
    #[inline]
    pub fn call<'py>(&self, py: Python<'py>, arguments: &[&Bound<'py, PyAny>]) -> Bound<'py, PyAny> {
        let Function((callable, _), more) = self;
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

    /// Calls it on the record, with the context open.
    pub fn apply<T>(&self, record: &Record, access: Access, then: impl FnOnce(Bound<'_, PyAny>) -> PyResult<T>) -> T {
        python(|py| access.open(|| then(self.read(py, record)).or_fail(py)))
    }

    /// The same for a record that is not needed afterwards. `then` is given its time too.
    pub fn consume<T>(
        &self,
        record: Record,
        access: Access,
        then: impl FnOnce(u64, Bound<'_, PyAny>) -> PyResult<T>,
    ) -> T {
        python(|py| access.open(|| then(record.time_us, self.take(py, record, None)).or_fail(py)))
    }
}

/// What one call gave. Most give one record, which then needs no allocation.
pub type Emitted = std::iter::Chain<std::option::IntoIter<Record>, std::vec::IntoIter<Record>>;

/// The records that a stateful function gave: none for `None`, all that an iterator yields, or else the one.
pub fn emitted(time_us: u64, result: Bound<'_, PyAny>) -> PyResult<Emitted> {
    let (one, many) = if result.is_none() {
        (None, Vec::new())
    } else if result.is_instance_of::<PyIterator>() {
        (None, each(time_us, result)?)
    } else {
        (Some(Record::new(time_us, result)?), Vec::new())
    };
    Ok(one.into_iter().chain(many))
}

/// Each is copied as it is yielded, since a generator may go on to change it.
pub fn each(time_us: u64, records: Bound<'_, PyAny>) -> PyResult<Vec<Record>> {
    if let Ok(list) = records.cast_exact::<PyList>() {
        // Once the list has gone, its items may have no other holder.
        let items = Vec::from_iter(list.iter());
        drop(records);
        return items.into_iter().map(|record| Record::new(time_us, record)).collect();
    }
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
