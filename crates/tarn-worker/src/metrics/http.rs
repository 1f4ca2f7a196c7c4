//! A worker's HTTP, for a supervisor's probes and for Prometheus.

use crate::Process;
use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use std::net::SocketAddr;
use std::sync::Arc;
use tarn_protocol::{Record, Time};
use tarn_runtime::monitor::{self, metrics};
use tarn_runtime::net;
use tarn_runtime::threads::{self, BackgroundTask};

/// A worker whose rounds have stood still for this many silences is not healthy.
const STILL_SILENCES_MAX: u32 = 20;

/// What the rounds last found.
#[derive(Default)]
pub(crate) struct Health {
    at: Time,
    is_ready: bool,
}

impl Health {
    /// A worker is ready once it is a member of a protected job and has all its files, which is when a rolling restart may go on to the next.
    /// Another's failure does not take that back.
    pub fn note(&mut self, process: &Process, record: &Record) {
        let is_member = record.assignment.member(process.me.id).is_some();
        let is_protected =
            || record.is_protected(process.job.settings.tolerate as usize) && !process.lending.is_borrowing();
        self.is_ready = is_member && (self.is_ready || is_protected());
        self.at = process.clock.now();
    }
}

pub(crate) fn start(process: Arc<Process>, address: SocketAddr) -> Result<BackgroundTask> {
    let runtime = threads::runtime("http")?;
    let _inside = runtime.enter();
    let listener = net::listen(address)?;
    let routes = Router::new()
        .route("/healthz", get(healthz))
        .route("/readyz", get(readyz))
        .route("/metrics", get(own_metrics))
        .with_state(process.clone());
    let serving = tarn_runtime::http::serve(listener, routes, &process.job.settings.security);
    Ok(BackgroundTask::start(&runtime, async { match serving.await {} }))
}

fn is_healthy(process: &Process) -> bool {
    let at = process.health.lock().at;
    process.clock.now() < at + process.job.settings.silence * STILL_SILENCES_MAX
}

async fn healthz(State(process): State<Arc<Process>>) -> Response {
    monitor::probe(is_healthy(&process), "a step or the disk is holding this worker up")
}

async fn readyz(State(process): State<Arc<Process>>) -> Response {
    let is_ready = is_healthy(&process) && process.health.lock().is_ready;
    monitor::probe(is_ready, "this worker has yet to be a member of a protected job")
}

async fn own_metrics(State(process): State<Arc<Process>>) -> Response {
    metrics::of_worker(&process.me.name, &process.counters.by_name())
}
