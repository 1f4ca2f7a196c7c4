//! The stages with a value for each key, and those that look records up in a changelog.

use crate::context::Access;
use crate::function::{Emitted, Function, OrFail, emitted, python};
use crate::key_samples::KeySampler;
use crate::keys::{BroadcastKey, Key};
use crate::record::{Encoded, Initial, NO_TIME, Record};
use crate::stream::{Keyed, Stream, any_key};
use crate::timed::WithLate;
use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;
use std::sync::Arc;
use std::time::Duration;
use tarn::{Change, Timed};

/// Calls a function with the record, if there is one, and the key's state, which it changes in place.
fn update(
    function: &Function,
    time_us: u64,
    record: Option<Record>,
    (initial, state): (&Initial, &mut Encoded),
    access: Access,
) -> Emitted {
    python(|py| {
        let (value, records) = access.open(|| {
            let value = initial.open(py, state);
            let result = match record {
                Some(record) => function.take(py, record, Some(&value)),
                None => function.call(py, &[&value]),
            };
            (value, emitted(time_us, result).or_fail(py))
        });
        initial.store(&value, state);
        records
    })
}

pub fn process(
    stream: Keyed,
    name: &str,
    initial: &Bound<'_, PyAny>,
    on_record: Function,
    on_timer: Option<Function>,
) -> PyResult<Stream> {
    let initial = Arc::new(Initial::new(initial)?);
    let Some(on_timer) = on_timer else {
        let stream = stream.process(name, move |record, state, cx| {
            update(&on_record, record.time_us, Some(record), (&initial, state), Access::State(cx, None))
        });
        return Ok(stream.into());
    };
    let for_timers = initial.clone();
    let stream = stream.process_with_timers(
        name,
        move |record, state, cx| {
            // A timer has 0 for no time.
            cx.set_event_time_us(if record.time_us == NO_TIME { 0 } else { record.time_us.max(1) });
            update(&on_record, record.time_us, Some(record), (&initial, state), Access::Timers(cx))
        },
        move |state, cx| {
            // Only now may there be a watermark to judge that time by.
            cx.set_event_time_us(cx.event_time_us());
            let is_by_clock = matches!(cx.timer(), Some(tarn::Timer::ProcessingTime(_)));
            let time_us = if is_by_clock && cx.event_time_us() == 0 { NO_TIME } else { cx.event_time_us() };
            let mut given = update(&on_timer, time_us, None, (&for_timers, state), Access::Timers(cx)).peekable();
            // The record has had its output. What the next timer gives will be of later records.
            if is_by_clock && cx.watermark_us() > 0 && given.peek().is_some() {
                cx.set_event_time_us(cx.watermark_us());
            }
            given
        },
    );
    Ok(stream.into())
}

pub fn process_with_broadcast(
    stream: Keyed,
    name: &str,
    initial: &Bound<'_, PyAny>,
    on_record: Function,
    broadcast: &str,
    changes: &Stream,
    sampler: KeySampler,
) -> PyResult<Stream> {
    let initial = Initial::new(initial)?;
    let change = move |record| {
        let (key, value) = change(record, &sampler);
        (BroadcastKey(key), value)
    };
    let broadcast = any_key!(changes, it => it.convert(change).broadcast(broadcast));
    let stream = stream.process_with_broadcast(name, broadcast, move |record, state, map, cx| {
        update(&on_record, record.time_us, Some(record), (&initial, state), Access::State(cx, Some(map)))
    });
    Ok(stream.into())
}

pub fn join_table(stream: Keyed, name: &str, table: &Stream, sampler: KeySampler, join: Function) -> Stream {
    any_key!(table, it => stream.join_table(name, it.convert(move |record| change(record, &sampler)), joining(join)).into())
}

pub fn join_as_of(
    stream: Keyed,
    name: &str,
    table: &Stream,
    sampler: KeySampler,
    history: Duration,
    join: Function,
) -> WithLate {
    let timed_change = move |record: Record| {
        let time_us = record.event_time_us();
        let (key, value) = change(record, &sampler);
        Change { key, value, time_us }
    };
    let (joined, late) =
        any_key!(table, it => stream.join_as_of(name, it.convert(timed_change), history, joining(join)));
    (joined.into(), late.into())
}

fn joining(join: Function) -> impl Fn(Record, Option<&Encoded>) -> Record {
    move |record, value| {
        python(|py| {
            let value = value.map_or_else(|| py.None().into_bound(py), |value| value.open(py));
            let (time_us, joined) = (record.time_us, join.take(py, record, Some(&value)));
            drop(value);
            Record::new(time_us, joined).or_fail(py)
        })
    }
}

/// A changelog's record: a key and its new value or `None`, as a pair or as a `Change`.
fn change(record: Record, sampler: &KeySampler) -> (Key, Option<Encoded>) {
    let split = |pair: Bound<'_, PyAny>| {
        let no_pair = || PyTypeError::new_err("a changelog's records must be pairs of a key and its value, or None");
        static CHANGE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let (key, value): (Bound<'_, PyAny>, Option<Bound<'_, PyAny>>) = match pair.cast::<PyTuple>() {
            Ok(pair) => pair.extract()?,
            Err(_) if pair.is_instance(CHANGE.import(pair.py(), "tarn.records", "Change")?)? => {
                (pair.getattr(intern!(pair.py(), "key"))?, pair.getattr(intern!(pair.py(), "value"))?.extract()?)
            }
            Err(_) => return Err(no_pair()),
        };
        Ok((sampler.encode(&key)?, value.as_ref().map(Encoded::of).transpose()?))
    };
    python(|py| split(record.open(py)).or_fail(py))
}
