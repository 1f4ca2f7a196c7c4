//! The `features` stage, made from what `tarn/features.py` describes.

use crate::function::{Function, OrFail, python};
use crate::record::Record;
use crate::stream::{Keyed, Stream};
use crate::{helper, keys};
use bytes::Bytes;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyFloat, PyString, PyType};
use std::sync::OnceLock;
use std::time::Duration;
use tarn::features::{Amount, Feature, Featured, Features, Range, WhileFilling};

#[derive(FromPyObject)]
pub enum GivenRange {
    Text(String),
    Length(Duration),
}

impl From<GivenRange> for Range {
    fn from(given: GivenRange) -> Range {
        match given {
            GivenRange::Text(text) => text.as_str().into(),
            GivenRange::Length(length) => length.into(),
        }
    }
}

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct GivenFeature {
    name: String,
    kind: String,
    value: Option<Function>,
    rank: f64,
    condition: Option<Function>,
    over: Vec<GivenRange>,
    meaning: String,
    code: Option<(String, String)>,
}

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct Given {
    features: Vec<GivenFeature>,
    time: Option<Function>,
    precision: f64,
    lag: Option<Duration>,
    while_filling: Option<String>,
}

/// Calls `function` on a record, and has `convert` make a Rust value of the result.
fn getter<V>(function: Function, convert: fn(&Bound<'_, PyAny>) -> PyResult<V>) -> impl Fn(&Record) -> V {
    move |record| python(|py| convert(&function.read(py, record)).or_fail(py))
}

fn number(value: &Bound<'_, PyAny>) -> PyResult<Option<Amount>> {
    if value.is_none() {
        Ok(None)
    } else if value.is_instance_of::<PyFloat>() {
        value.extract().map(|float| Some(Amount::Float(float)))
    } else if let Ok(integer) = value.extract::<i64>().map(i128::from).or_else(|_| value.extract()) {
        Ok(Some(Amount::Integer(integer)))
    } else if value.is_instance(decimal_class(value.py())?)?
        && let Some(exact) = decimal(value)
    {
        Ok(Some(exact))
    } else {
        value.extract().map(|float| Some(Amount::Float(float)))
    }
}

fn decimal_class(py: Python<'_>) -> PyResult<&Bound<'_, PyType>> {
    static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    CLASS.import(py, "decimal", "Decimal")
}

/// If it is finite, and its digits fit in 128 bits.
fn decimal(value: &Bound<'_, PyAny>) -> Option<Amount> {
    let (sign, digits, exponent): (u8, Vec<u8>, i32) = value.call_method0("as_tuple").ok()?.extract().ok()?;
    let digits = digits.into_iter().try_fold(0i128, |sum, digit| sum.checked_mul(10)?.checked_add(digit.into()))?;
    let digits = digits.checked_mul(10i128.checked_pow(exponent.max(0).unsigned_abs())?)?;
    Some(Amount::Decimal(if sign == 0 { digits } else { -digits }, exponent.min(0).unsigned_abs().try_into().ok()?))
}

/// Values are the same if they are the same key. pandas has NaN for a missing value of any type. A NaN of any class
/// differs from itself.
fn identity(value: &Bound<'_, PyAny>) -> PyResult<Option<Bytes>> {
    let is_missing = value.is_none() || value.ne(value).unwrap_or(false);
    (!is_missing).then(|| keys::encode(value).map(Bytes::from)).transpose()
}

/// At the time zero, which stored format 23 had for none, a record would count for nothing.
fn source_time_us(record: &Record) -> u64 {
    if matches!(record.time_us, 0 | crate::record::NO_TIME) {
        tarn::interpreter::fail_record("a record has no event time; give time= to its source, or to features".into());
    }
    record.time_us
}

pub fn features(py: Python<'_>, stream: Keyed, stage: &str, given: Given) -> PyResult<Stream> {
    let mut all = Features::over(None::<Range>).precision(given.precision);
    all = match given.while_filling.as_deref() {
        None => all,
        Some("unknown") => all.while_filling(WhileFilling::Unknown),
        Some("partial") => all.while_filling(WhileFilling::Partial),
        Some(other) => {
            return Err(PyValueError::new_err(format!("while_filling is {other:?}; give \"unknown\" or \"partial\"")));
        }
    };
    for GivenFeature { name, kind, value, rank, condition, over, meaning, code } in given.features {
        let feature = match (kind.as_str(), value) {
            ("count", _) => Feature::count(),
            ("sum", Some(value)) => Feature::sum(getter(value, number)),
            ("mean", Some(value)) => Feature::mean(getter(value, number)),
            ("min", Some(value)) => Feature::min(getter(value, number)),
            ("max", Some(value)) => Feature::max(getter(value, number)),
            ("quantile", Some(value)) => Feature::quantile(getter(value, number), rank),
            ("distinct", Some(value)) => Feature::distinct(getter(value, identity)),
            _ => {
                return Err(PyValueError::new_err(format!(
                    "feature {name:?} has no value; give a field or a function"
                )));
            }
        };
        let conditions = condition.map(|condition| getter(condition, |result| result.is_truthy()));
        all = all
            .with(&name, conditions.into_iter().fold(feature, Feature::when).over(over).meaning(&meaning).code(code));
    }
    let all = match given.time {
        Some(time) => all.time(getter(time, |time_us| time_us.extract())),
        None if stream.has_event_time() => all.time(source_time_us),
        None => all,
    };
    let (class, names) = (helper(py, "tarn.features", "Featured")?.unbind(), OnceLock::<Vec<Py<PyString>>>::new());
    let featured = move |py: Python<'_>, Featured { record, features }: Featured<Record>| {
        let names = names.get_or_init(|| features.iter().map(|(name, _)| PyString::new(py, name).unbind()).collect());
        let values = PyDict::new(py);
        for (name, (_, value)) in names.iter().zip(features.amounts()) {
            let value = match value {
                Some(Amount::Integer(wide)) if let Ok(narrow) = i64::try_from(wide) => narrow.into_bound_py_any(py),
                Some(Amount::Integer(wide)) => wide.into_bound_py_any(py),
                Some(Amount::Decimal(digits, scale)) => decimal_class(py)?.call1((format!("{digits}e-{scale}"),)),
                _ => value.map(Amount::to_f64).into_bound_py_any(py),
            };
            values.set_item(name, value?)?;
        }
        record.wrap(py, |record| class.bind(py).call1((record, values)))
    };
    let answers = stream.features(stage, given.lag.into_iter().fold(all, Features::lag));
    Ok(answers.convert(move |answer| python(|py| featured(py, answer).or_fail(py))).into())
}
