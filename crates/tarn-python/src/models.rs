//! A model that has a name, and so can be replaced while the job runs.

use crate::function::python;
use crate::job::PlanError;
use pyo3::exceptions::PyBaseException;
use pyo3::prelude::*;
use std::path::PathBuf;

/// What a loader gave. It is freed by the thread that lets go of it, and not by the next step.
pub struct Value(Option<Py<PyAny>>);

impl Drop for Value {
    fn drop(&mut self) {
        Python::try_attach(|py| {
            drop(self.0.take());
            // Only the collector frees a cycle, and a steady job never makes enough objects to start it.
            let _ = py.import("gc").and_then(|gc| gc.call_method0("collect"));
        });
    }
}

#[pyclass(frozen)]
pub struct Model(pub tarn::Model<Value>);

impl Model {
    /// In a step, a failure is the job's, and must not make a dead letter of the record.
    fn get(&self) -> PyResult<tarn::ModelVersion<Value>> {
        let is_in_step = || crate::context::now_us(true).is_some();
        self.0
            .try_get()
            .map_err(|why| if is_in_step() { PyBaseException::new_err(why) } else { PlanError::new_err(why) })
    }
}

#[pymethods]
impl Model {
    #[new]
    fn new(name: &str, path: PathBuf, load: Py<PyAny>) -> PyResult<Model> {
        let load = move |path: &std::path::Path, is_candidate: bool| match python(|py| {
            load.call1(py, (path, is_candidate)).map_err(|it| it.to_string())
        }) {
            Ok(value) => Ok(Value(Some(value))),
            Err(why) => Err(why.into()),
        };
        tarn::Model::new(name, path, load).map(Model).map_err(|error| PlanError::new_err(error.to_string()))
    }

    fn value(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        Ok(self.get()?.0.as_ref().map(|value| value.clone_ref(py)))
    }

    fn version(&self) -> PyResult<String> {
        Ok(self.get()?.version().to_owned())
    }
}
