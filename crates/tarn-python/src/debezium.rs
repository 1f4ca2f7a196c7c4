//! Debezium's changes. The engine follows the table, and Python makes objects of its keys and rows, as it does of a file's.

use crate::formats::{Format, Registry, invalid};
use crate::function::{OrFail, python};
use crate::keys::{self, Key};
use crate::record::{NO_TIME, Record};
use pyo3::prelude::*;
use tarn::format::{self, DebeziumRows, Decode, Row};
use tarn::{Change, Error, Watermarks};

#[pyclass(frozen)]
#[derive(Clone)]
pub struct Debezium {
    format: format::Debezium,
    keys: Format,
    values: Format,
}

#[pymethods]
impl Debezium {
    #[new]
    fn new(
        keys: &Format,
        values: &Format,
        registry: Option<&Registry>,
        columns: Option<&str>,
        export_time: &str,
        skipped: Vec<(u32, u64)>,
        tables: Option<&str>,
    ) -> PyResult<Debezium> {
        let format = match (registry, columns) {
            (Some(registry), _) => format::Debezium::avro(&registry.0),
            (None, Some(columns)) => format::Debezium::json_without_schemas(columns).map_err(invalid)?,
            (None, None) => format::Debezium::json(),
        };
        let format = skipped.into_iter().fold(format, |it, (partition, offset)| it.skip(partition, offset));
        let format = format.tables(tables).map_err(invalid)?;
        Ok(Debezium { format: format.export_time(export_time), keys: keys.clone(), values: values.clone() })
    }
}

impl DebeziumRows for Debezium {
    type Key = Key;
    type Value = Record;
    type JoinKey = Key;

    fn key(&self, row: Row<'_>) -> Result<Key, Error> {
        let key: Py<PyAny> = row.as_key(|row| self.keys.decode_row(row))?;
        python(|py| keys::encode(key.bind(py)).or_reason(py))
    }

    fn value(&self, row: Row<'_>) -> Result<Record, Error> {
        let value: Py<PyAny> = self.values.decode_row(row)?;
        python(|py| Record::new(NO_TIME, value.into_bound(py)).or_reason(py))
    }

    fn key_of_joined(&self, joined: Key) -> Option<Key> {
        Some(joined)
    }
}

impl Debezium {
    /// With watermarks comes the class `Change`. Without, the records are pairs.
    pub fn source(
        &self,
        job: &tarn::Job,
        name: &str,
        stream: &str,
        timing: Option<(Watermarks, Py<PyAny>)>,
    ) -> tarn::Stream<Record> {
        let (watermarks, class) = timing.unzip();
        let record_of = move |py: Python<'_>, Change { key, value, time_us }: Change<Key, Record>| {
            let (key, value) = (keys::decode(py, &key)?, value.map(|it| it.into_object(py)));
            match &class {
                Some(class) => Record::new(time_us, class.bind(py).call1((key, value, time_us))?),
                None => Record::new(NO_TIME, (key, value).into_pyobject(py)?.into_any()),
            }
        };
        job.debezium_rows(name, stream, self.format.clone(), self.clone(), watermarks)
            .convert(move |change| python(|py| record_of(py, change).or_fail(py)))
    }
}
