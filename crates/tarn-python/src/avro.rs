//! Avro values as Python objects, and back. The engine goes by the job's schema, exactly as it does for a Rust job.

use crate::formats::{Registry, invalid};
use crate::function::OrFail;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use pyo3::{IntoPyObjectExt, intern};
use std::borrow::Cow;
use tarn::Error;
use tarn::format::{self, AvroBuilder, AvroScalar, AvroShape, AvroValue as V};

type Object<'py> = Bound<'py, PyAny>;

#[pyclass(frozen)]
pub struct Avro(pub format::Avro);

#[pymethods]
impl Avro {
    #[new]
    fn new(registry: &Registry, schema: &str, subject: Option<&str>) -> PyResult<Avro> {
        let avro = format::Avro::new(&registry.0, schema).map_err(invalid)?;
        Ok(Avro(subject.into_iter().fold(avro, format::Avro::subject)))
    }

    fn datum_of(&self, record: &Object<'_>) -> PyResult<Vec<u8>> {
        self.0.datum_of(&value_of(record, 0)?).map_err(invalid)
    }

    fn records_to_tell_apart(&self) -> Option<Vec<&str>> {
        self.0.records_to_tell_apart()
    }
}

fn value_of(object: &Object<'_>, depth: usize) -> PyResult<V> {
    V::check_depth(depth).map_err(invalid)?;
    Ok(match object {
        _ if object.is_none() => V::Null,
        _ if let Ok(text) = object.cast_exact::<PyString>() => V::TextOrSymbol(text.to_str()?.to_owned()),
        _ if object.is_exact_instance_of::<PyInt>() => match object.extract() {
            Ok(number) => V::Integer(number),
            Err(_) => V::Decimal(object.str()?.extract()?),
        },
        _ if let Ok(number) = object.cast_exact::<PyFloat>() => V::Real(number.value()),
        _ if let Ok(truth) = object.cast_exact::<PyBool>() => V::Boolean(truth.is_true()),
        _ if let Ok(bytes) = object.cast_exact::<PyBytes>() => V::Bytes(bytes.as_bytes().to_vec()),
        _ if let Ok(entries) = object.cast_exact() => V::Fields(AvroShape::Dictionary, fields_of(entries, depth)?),
        _ if object.is_exact_instance_of::<PyList>() || object.is_exact_instance_of::<PyTuple>() => {
            let items = object.try_iter()?.map(|item| value_of(&item?, depth + 1)).collect::<PyResult<Vec<_>>>()?;
            match object.is_exact_instance_of::<PyTuple>() {
                true => items.try_into().map_or_else(V::Items, V::Pair),
                false => V::Items(items),
            }
        }
        _ => value_of_parts(object, depth)?,
    })
}

fn value_of_parts(object: &Object<'_>, depth: usize) -> PyResult<V> {
    static PARTS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let (kind, content): (Bound<'_, PyString>, Object<'_>) =
        PARTS.import(object.py(), "tarn._avro", "parts")?.call1((object,))?.extract()?;
    Ok(match kind.to_str()? {
        "plain" => value_of(&content, depth + 1)?,
        "named" => {
            let (name, content): (String, Object<'_>) = content.extract()?;
            V::Named(name.into(), value_of(&content, depth + 1)?.into())
        }
        kind @ ("object" | "named tuple") => {
            let (name, fields, tag): (String, Bound<'_, PyDict>, Option<(String, Object<'_>)>) = content.extract()?;
            let (mut fields, mut names) = (fields_of(&fields, depth)?, vec![name]);
            if let Some((field, tag)) = tag {
                fields.push((field.into(), V::Tag(value_of(&tag, depth + 1)?.into())));
                names.extend(tag.extract::<String>());
            }
            let shape = if kind == "object" { AvroShape::Object } else { AvroShape::NamedTuple };
            names.into_iter().fold(V::Fields(shape, fields), |value, name| V::Named(name.into(), value.into()))
        }
        "timestamp" => content.extract().map(|(ns, is_local)| V::Timestamp { ns, is_local })?,
        "date" => V::Date(content.extract()?),
        "time" => V::TimeOfDay { ns: content.extract()? },
        "duration" => content.extract().map(|(us, text)| V::Duration { us, text })?,
        "decimal" => V::Decimal(content.extract()?),
        "uuid" => V::Uuid(content.extract()?),
        _ => V::Other(content.extract()?),
    })
}

fn fields_of(entries: &Bound<'_, PyDict>, depth: usize) -> PyResult<Vec<(Cow<'static, str>, V)>> {
    fn text_of(key: V) -> PyResult<String> {
        match key {
            V::TextOrSymbol(text) => Ok(text),
            V::Named(_, key) => text_of(*key),
            other => Err(invalid(format!("a dictionary's key is {other}; Avro's keys are text"))),
        }
    }
    let field = |(key, value)| Ok((text_of(value_of(&key, depth + 1)?)?.into(), value_of(&value, depth + 1)?));
    entries.iter().map(field).collect()
}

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
