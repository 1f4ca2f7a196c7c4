//! The engine as the Python module `tarn._native`. Jobs use the package in `python/tarn`, which wraps it.
//!
//! Every operator is the `tarn` crate's own, made with a closure that calls a Python function. Each call gets its
//! own copy of a record or a state, and sees exactly what a standby would decode.
#![cfg(feature = "python")]

mod avro;
mod classes;
mod codec;
mod collections;
mod context;
mod copy;
mod debezium;
mod features;
mod fields;
mod formats;
mod function;
mod job;
mod json;
mod key_samples;
mod keyed;
mod keys;
mod lookups;
mod models;
mod reads;
mod record;
mod stream;
mod testing;
mod timed;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        avro::Avro,
        collections::{Collection, broadcast_get, broadcast_keys},
        context::{count, key, now_us, random_word, secret, set_timer, suspend_checks, timer, watermark_us},
        debezium::Debezium,
        fields::blank_struct,
        formats::{Format, Registry},
        job::{Job, PlanError},
        key_samples::StatusWarning,
        lookups::{Calls, HttpService},
        models::Model,
        record::{decoded_old, encoded},
        stream::Stream,
        testing::{JobFailed, TestRun},
    };
}

/// Something that the package defines in Python.
fn helper<'py>(py: Python<'py>, module: &str, name: &str) -> PyResult<Bound<'py, PyAny>> {
    py.import(module)?.getattr(name)
}
