//! The engine's test run, for `tarn/testing.py`.

use crate::job::{Job, PlanError};
use pyo3::exceptions::{PyException, PyRuntimeError};
use pyo3::prelude::*;
use std::time::Duration;
use tarn::format::{Header, RawMessage};

pyo3::create_exception!(tarn.testing, JobFailed, PyException, "The job has failed, as it would on a cluster.");

/// A message's key, value, headers and timestamp.
type Parts = (Option<Vec<u8>>, Option<Vec<u8>>, Vec<(String, Option<Vec<u8>>)>, Option<u64>);

#[pyclass(unsendable)]
pub struct TestRun(Option<tarn::testing::TestRun>);

fn failed(error: tarn::Error) -> PyErr {
    if error.is::<tarn::PlanError>() {
        PlanError::new_err(error.to_string())
    } else {
        JobFailed::new_err(error.to_string())
    }
}

fn ended() -> PyErr {
    PyRuntimeError::new_err("the test run has ended")
}

/// For `Python::detach`, which asks for `Send` only to keep Python's own references out, and stays on its thread.
struct OnThisThread<T>(T);

// SAFETY: it is only passed through `detach`, and holds no reference that needs the GIL.
#[expect(unsafe_code)]
unsafe impl<T> Send for OnThisThread<T> {}

impl TestRun {
    fn run(&mut self) -> PyResult<&mut tarn::testing::TestRun> {
        self.0.as_mut().ok_or_else(ended)
    }
}

#[pymethods]
impl TestRun {
    #[new]
    fn new(job: &mut Job, parallelism: u32, fault_seed: Option<u64>) -> PyResult<TestRun> {
        let mut run = match fault_seed {
            Some(seed) => tarn::testing::TestRun::with_faults(job.take(), parallelism, seed),
            None => tarn::testing::TestRun::new(job.take(), parallelism),
        }
        .map_err(failed)?;
        run.start_recording();
        Ok(TestRun(Some(run)))
    }

    fn send(&mut self, stream: &str, message: Parts) -> PyResult<()> {
        let (key, value, headers, timestamp_ms) = message;
        let headers = headers.into_iter().map(|(name, value)| Header { name, value }).collect();
        let message =
            RawMessage { key, is_tombstone: value.is_none(), value: value.unwrap_or_default(), headers, timestamp_ms };
        self.run().map(|run| run.send_message(stream, &message))
    }

    fn take(&mut self, stream: &str) -> PyResult<Vec<Parts>> {
        let parts = |RawMessage { key, value, is_tombstone, headers, timestamp_ms }| {
            let headers = Vec::from_iter(headers.into_iter().map(|header: Header| (header.name, header.value)));
            (key, (!is_tombstone).then_some(value), headers, timestamp_ms)
        };
        Ok(self.run()?.take(stream).into_iter().map(parts).collect())
    }

    /// The streams that the job reads, and the streams and tables that it writes.
    fn streams(&mut self) -> PyResult<(Vec<String>, Vec<String>)> {
        let plan = self.run()?.plan();
        let outputs = plan.outputs.iter().chain(plan.tables().map(|(_, table)| &table.name));
        Ok((plan.inputs().map(str::to_owned).collect(), outputs.cloned().collect()))
    }

    fn written(&mut self, stream: &str) -> PyResult<usize> {
        Ok(self.run()?.written(stream))
    }

    fn counter(&mut self, stage: &str, name: &str) -> PyResult<u64> {
        Ok(self.run()?.counter(stage, name))
    }

    fn now_us(&mut self) -> PyResult<u64> {
        Ok(self.run()?.now_us())
    }

    fn advance(&mut self, time: Duration) -> PyResult<()> {
        self.run().map(|run| run.advance(time))
    }

    fn end_input(&mut self) -> PyResult<()> {
        self.run().map(|run| run.end_input())
    }

    fn step(&mut self) -> PyResult<()> {
        self.run()?.step().map_err(failed)
    }

    /// Gives the status, the body's JSON, and whether that is the fallback.
    fn request(&mut self, py: Python<'_>, endpoint: &str, body: &[u8]) -> PyResult<(u16, String, bool)> {
        let run = OnThisThread(self.run()?);
        // It waits for lookups, whose thread needs the GIL.
        let response = py.detach(move || { run }.0.request(endpoint, body)).map_err(failed)?;
        Ok((response.status, response.body.to_string(), response.is_fallback))
    }

    fn cut(&mut self) -> PyResult<usize> {
        self.run()?.cut().map_err(failed)
    }

    fn rows(&mut self) -> PyResult<u64> {
        self.run()?.rows().map_err(failed)
    }

    fn crash(&mut self) -> PyResult<()> {
        self.run()?.crash().map_err(failed)
    }

    fn roll_back(&mut self) -> PyResult<()> {
        self.run()?.roll_back().map_err(failed)
    }

    fn recording(&mut self) -> PyResult<Vec<u8>> {
        self.run()?.recording().map_err(failed)
    }

    fn check_recording(&mut self, recording: &[u8]) -> PyResult<()> {
        self.run()?.check_recording(recording).map_err(failed)
    }

    fn restart_as(&mut self, py: Python<'_>, job: &mut Job, parallelism: u32) -> PyResult<()> {
        let both = OnThisThread((self.0.take().ok_or_else(ended)?, job.take()));
        // It waits for lookups, whose thread needs the GIL.
        let next = py.detach(move || {
            let OnThisThread((run, job)) = { both };
            OnThisThread(run.restart_as(job, parallelism))
        });
        self.0.insert(next.0.map_err(failed)?).start_recording();
        Ok(())
    }

    fn close(&mut self) {
        self.0 = None;
    }
}
