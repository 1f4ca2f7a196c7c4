//! Streams, and the stages that any stream can have.

use crate::context::Access;
use crate::formats::{Format, Writing, invalid};
use crate::function::{Function, OrFail, each, python};
use crate::json::Json;
use crate::key_samples::KeySampler;
use crate::keys::Key;
use crate::record::Record;
use crate::timed::{Fold, WithLate};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use serde_json::value::RawValue;
use std::time::Duration;
use tarn::{BatchSize, Context, Either, Table, Unkeyed};

pub type Keyed = tarn::Stream<Record, Key>;

#[pyclass(unsendable, frozen)]
pub struct Stream(pub Either<tarn::Stream<Record>, Keyed>);

/// The two types of key that a stream may have.
pub trait KeyType: Sized + 'static {
    fn wrap(stream: tarn::Stream<Record, Self>) -> Stream;

    fn access<'a, 'b>(cx: &'a mut Context<'b, Self>) -> Access<'a, 'b>;
}

impl KeyType for Unkeyed {
    fn wrap(stream: tarn::Stream<Record>) -> Stream {
        Stream(Either::Left(stream))
    }

    fn access<'a, 'b>(cx: &'a mut Context<'b, Self>) -> Access<'a, 'b> {
        Access::Unkeyed(cx)
    }
}

impl KeyType for Key {
    fn wrap(stream: Keyed) -> Stream {
        Stream(Either::Right(stream))
    }

    fn access<'a, 'b>(cx: &'a mut Context<'b, Self>) -> Access<'a, 'b> {
        Access::Keyed(cx)
    }
}

impl<K: KeyType> From<tarn::Stream<Record, K>> for Stream {
    fn from(stream: tarn::Stream<Record, K>) -> Stream {
        K::wrap(stream)
    }
}

/// Does the same to a stream whether or not it has a key.
macro_rules! any_key {
    ($stream:expr, $it:ident => $work:expr) => {
        match $stream.0.clone() {
            tarn::Either::Left($it) => $work,
            tarn::Either::Right($it) => $work,
        }
    };
}
pub(crate) use any_key;

impl Stream {
    pub fn keyed(&self) -> PyResult<Keyed> {
        self.0.clone().right().ok_or_else(|| PyTypeError::new_err("the stream has no key; call key_by first"))
    }
}

#[pymethods]
impl Stream {
    fn map(&self, name: &str, map: Function) -> Stream {
        any_key!(self, it => it.map(name, move |record, cx| {
            map.consume(record, KeyType::access(cx), Record::new)
        }).into())
    }

    fn flat_map(&self, name: &str, map: Function) -> Stream {
        any_key!(self, it => it.flat_map(name, move |record, cx| {
            map.consume(record, KeyType::access(cx), each)
        }).into())
    }

    fn filter(&self, name: &str, keep: Function) -> Stream {
        any_key!(self, it => it.filter(name, move |record, cx| {
            keep.apply(record, KeyType::access(cx), |result| result.is_truthy())
        }).into())
    }

    fn split(&self, name: &str, choose: Function) -> (Stream, Stream) {
        any_key!(self, it => {
            let (chosen, rest) = it.split(name, move |record, cx| {
                let is_chosen = choose.apply(&record, KeyType::access(cx), |result| result.is_truthy());
                if is_chosen { Either::Left(record) } else { Either::Right(record) }
            });
            (chosen.into(), rest.into())
        })
    }

    fn map_batch(&self, name: &str, map: Function, size: Option<usize>) -> Stream {
        let size = size.map_or(BatchSize::Step, BatchSize::Exactly);
        any_key!(self, it => it.map_batch(name, size, move |records, cx| Ok(map_all(&map, records, cx))).into())
    }

    fn key_by(&self, key_of: Function, origin: Py<PyAny>) -> Stream {
        let sampler = KeySampler::new(origin);
        let key_of = move |record: &Record| python(|py| sampler.encode(&key_of.read(py, record)).or_fail(py));
        any_key!(self, it => it.key_by(key_of).into())
    }

    fn union(&self, other: &Stream) -> PyResult<Stream> {
        match (self.0.clone(), other.0.clone()) {
            (Either::Left(one), Either::Left(other)) => Ok(one.union(other).into()),
            _ => Ok(self.keyed()?.union(other.keyed()?).into()),
        }
    }

    fn parallelism(&self, tasks: u32) -> Stream {
        any_key!(self, it => it.parallelism(tasks).into())
    }

    fn load_first(&self) -> Stream {
        any_key!(self, it => it.load_first().into())
    }

    fn sink(&self, stream: &str, format: &Format, is_timed: bool) {
        let format = Writing(format.clone());
        any_key!(self, it => if is_timed { it.timed_sink(stream, format) } else { it.sink(stream, format) })
    }

    fn reply(&self, endpoint: &str, format: &Format) {
        any_key!(self, it => it.reply_with(endpoint, Writing(format.clone())))
    }

    fn sink_to_table(&self, name: &str, is_upsert: bool, writers: Option<u32>) {
        let table = if is_upsert { Table::upsert(name) } else { Table::insert(name) };
        any_key!(self, it => it.convert(row_of).sink_to_table(writers.into_iter().fold(table, Table::writers)))
    }

    // The stages that need a key are made in files of their own, since a class has one block of methods.

    fn process(
        &self,
        name: &str,
        initial: Bound<'_, PyAny>,
        on_record: Function,
        on_timer: Option<Function>,
    ) -> PyResult<Stream> {
        crate::keyed::process(self.keyed()?, name, &initial, on_record, on_timer)
    }

    fn process_with_broadcast(
        &self,
        name: &str,
        initial: Bound<'_, PyAny>,
        on_record: Function,
        broadcast: &str,
        changes: &Stream,
        origin: Py<PyAny>,
    ) -> PyResult<Stream> {
        crate::keyed::process_with_broadcast(
            self.keyed()?,
            name,
            &initial,
            on_record,
            broadcast,
            changes,
            KeySampler::new(origin),
        )
    }

    fn join_table(&self, name: &str, table: &Stream, origin: Py<PyAny>, join: Function) -> PyResult<Stream> {
        Ok(crate::keyed::join_table(self.keyed()?, name, table, KeySampler::new(origin), join))
    }

    fn join_as_of(
        &self,
        name: &str,
        table: &Stream,
        origin: Py<PyAny>,
        history: Duration,
        join: Function,
    ) -> PyResult<WithLate> {
        Ok(crate::keyed::join_as_of(self.keyed()?, name, table, KeySampler::new(origin), history, join))
    }

    fn reorder(&self, name: &str, first: u64, number_of: Function) -> PyResult<Stream> {
        let number_of = move |record: &Record| python(|py| number_of.read(py, record).extract().or_fail(py));
        Ok(self.keyed()?.reorder(name, first, number_of).into())
    }

    fn features(&self, py: Python<'_>, name: &str, given: crate::features::Given) -> PyResult<Stream> {
        crate::features::features(py, self.keyed()?, name, given)
    }

    fn queryable(&self, kind: &str, collection: &crate::collections::Collection) -> PyResult<Stream> {
        Ok(collection.show_in(kind, self.keyed()?).into())
    }

    fn lookup(
        &self,
        name: &str,
        service: crate::lookups::AnyService,
        limits: crate::lookups::Limits,
        functions: crate::lookups::Functions,
    ) -> PyResult<Stream> {
        crate::lookups::lookup(self.keyed()?, name, service, limits, functions)
    }

    fn window(
        &self,
        name: &str,
        length: Duration,
        step: Duration,
        time_zone: Option<&str>,
        initial: Bound<'_, PyAny>,
        functions: (Fold, Option<Fold>),
    ) -> PyResult<WithLate> {
        let (fold, merge) = functions;
        let windows = time_zone.into_iter().fold(tarn::Windows::sliding(length, step), tarn::Windows::time_zone);
        crate::timed::window(self.keyed()?, name, windows, &initial, fold, merge)
    }

    fn session_window(
        &self,
        name: &str,
        gap: Duration,
        initial: Bound<'_, PyAny>,
        fold: Fold,
        merge: Fold,
    ) -> PyResult<WithLate> {
        crate::timed::session_window(self.keyed()?, name, gap, &initial, fold, merge)
    }

    fn interval_join(&self, name: &str, other: &Stream, before: Duration, after: Duration) -> PyResult<WithLate> {
        Ok(crate::timed::interval_join(self.keyed()?, name, other.keyed()?, before, after))
    }

    fn left_interval_join(&self, name: &str, other: &Stream, before: Duration, after: Duration) -> PyResult<WithLate> {
        Ok(crate::timed::left_interval_join(self.keyed()?, name, other.keyed()?, before, after))
    }

    fn sort_by_time(&self, name: &str, tie_break: Option<Function>) -> PyResult<WithLate> {
        Ok(crate::timed::sort_by_time(self.keyed()?, name, tie_break))
    }

    fn rolling(
        &self,
        name: &str,
        ranges: Vec<Duration>,
        value_of: Function,
        empty: Option<Bound<'_, PyAny>>,
    ) -> PyResult<WithLate> {
        crate::timed::rolling(self.keyed()?, name, ranges, value_of, empty)
    }
}

fn row_of(record: Record) -> Json {
    python(|py| {
        let row = crate::helper(py, "tarn._table_rows", "row").and_then(|row| row.call1((record.open(py),))?.extract());
        Json(row.and_then(|row| RawValue::from_string(row).map_err(invalid)).or_fail(py))
    })
}

fn map_all(map: &Function, records: &[Record], cx: &mut Context<'_, Unkeyed>) -> Vec<Record> {
    let mut results = python(|py| {
        let batch = PyList::new(py, records.iter().map(|record| record.open(py))).or_fail(py);
        Access::Unkeyed(cx).open(|| {
            let results = map.call(py, &[batch.as_any()]);
            drop(batch);
            each(0, results).or_fail(py)
        })
    });
    results.iter_mut().zip(records).for_each(|(result, record)| result.time_us = record.time_us);
    results
}
