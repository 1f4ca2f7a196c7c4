//! Shows `tarn/_keys.py` some of the keys that a job makes, so that it can warn of those that will never meet.

use crate::keys;
use pyo3::prelude::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// This many are shown at the start, and then one in as many.
const SAMPLE_INTERVAL: u64 = 1024;

/// With a `tarn._keys.Origin`.
pub struct KeySampler {
    origin: Py<PyAny>,
    count: AtomicU64,
}

impl KeySampler {
    pub fn new(origin: Py<PyAny>) -> KeySampler {
        KeySampler { origin, count: AtomicU64::new(0) }
    }

    /// Encodes a key, and may show it as it would come back.
    #[inline]
    pub fn encode(&self, key: &Bound<'_, PyAny>) -> PyResult<keys::Key> {
        let (encoded, count) = (keys::encode(key)?, self.count.load(Relaxed));
        self.count.store(count + 1, Relaxed);
        if count < SAMPLE_INTERVAL || count.is_multiple_of(SAMPLE_INTERVAL) {
            // A replay takes other samples, so no failure here may change a record's fate.
            let _ = keys::decode(key.py(), &encoded).and_then(|key| self.origin.call1(key.py(), (key,)));
        }
        Ok(encoded)
    }
}

/// A warning that the status shows for as long as this is kept.
#[pyclass(frozen)]
pub struct StatusWarning(#[expect(dead_code, reason = "it is only kept")] Arc<str>);

#[pymethods]
impl StatusWarning {
    #[new]
    fn new(warning: String) -> StatusWarning {
        tracing::warn!("{warning}");
        StatusWarning(tarn_connectors::retry::warn_while_kept(warning))
    }
}
