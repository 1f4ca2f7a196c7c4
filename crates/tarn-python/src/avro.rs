//! Avro values as Python objects. The engine resolves them to the job's schema, exactly as it does for a Rust job.

use crate::function::OrFail;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList};
use pyo3::{IntoPyObjectExt, intern};
use tarn::Error;
use tarn::format::{AvroBuilder, AvroScalar};

/// With the module `tarn._avro_values`, which makes the objects of the logical types.
pub struct Objects<'a, 'py>(pub &'a Bound<'py, PyAny>);

impl<'py> AvroBuilder for Objects<'_, 'py> {
    type Value = Bound<'py, PyAny>;

    fn scalar(&self, scalar: AvroScalar<'_>) -> Result<Self::Value, Error> {
        let (logical, py) = (self.0, self.0.py());
        match scalar {
            AvroScalar::Null => Ok(py.None().into_bound(py)),
            AvroScalar::Boolean(truth) => truth.into_bound_py_any(py),
            AvroScalar::Integer(number) => number.into_bound_py_any(py),
            AvroScalar::Float(number) => number.into_bound_py_any(py),
            AvroScalar::Text(text) => text.into_bound_py_any(py),
            AvroScalar::Bytes(bytes) => bytes.into_bound_py_any(py),
            AvroScalar::Uuid(text) => logical.call_method1(intern!(py, "to_uuid"), (text,)),
            AvroScalar::Decimal { unscaled, scale } => {
                logical.call_method1(intern!(py, "to_decimal"), (unscaled, scale))
            }
            AvroScalar::Duration(bytes) => logical.call_method1(intern!(py, "to_duration"), (bytes,)),
            AvroScalar::Date(days) => logical.call_method1(intern!(py, "to_date"), (days,)),
            AvroScalar::TimeOfDay { count, unit_ns } => logical.call_method1(intern!(py, "to_time"), (count, unit_ns)),
            AvroScalar::Timestamp { count, unit_ns, is_local } => {
                logical.call_method1(intern!(py, "to_timestamp"), (count, unit_ns, is_local))
            }
        }
        .or_reason(py)
    }

    fn array(&self, items: Vec<Self::Value>) -> Result<Self::Value, Error> {
        PyList::new(self.0.py(), items).map(Bound::into_any).or_reason(self.0.py())
    }

    fn fields(&self, fields: Vec<(&str, Self::Value)>, branch: Option<&str>) -> Result<Self::Value, Error> {
        let (py, dict) = (self.0.py(), PyDict::new(self.0.py()));
        fields.into_iter().try_for_each(|(name, value)| dict.set_item(name, value)).or_reason(py)?;
        let mark = |name| dict.set_item(self.0.getattr(intern!(py, "BRANCH"))?, name);
        branch.into_iter().try_for_each(mark).or_reason(py)?;
        Ok(dict.into_any())
    }
}
