//! `JOB-BINARY gateway`: a process that is only a gateway. It needs the job's streams, and no other process.

use super::{ForeignStreams, Gateway, PATH_PREFIX};
use crate::http::{Exit, serve_callers};
use crate::monitor::{self, metrics};
use crate::settings::Settings;
use anyhow::{Context, Result, bail, ensure};
use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::transport::Https;
use tarn_plan::endpoint::messages::error_json;
use tarn_plan::program::Program;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

/// After SIGTERM it says that it is not ready, and takes calls for this long.
const LEAVING: Duration = Duration::from_secs(2);

pub fn run(settings: Settings, program: Arc<dyn Program>) -> Result<()> {
    let (job, mut endpoints) = (program.plan(settings.parallelism).name, program.endpoints());
    ensure!(!endpoints.is_empty(), "job {job:?} has no endpoint for a gateway; add one with `serve`");
    let address = settings.http.context("a gateway needs an address to serve on; give --http")?;
    ensure!(
        settings.kafka.is_some() || settings.local.is_some(),
        "a gateway needs the job's streams; give --kafka, or beside `tarn run` give --local $(cat tarn-data/local)"
    );
    let https = settings.security.gateway_tls.as_deref().map(Https::new).transpose()?;
    let http_runtime = Builder::new_multi_thread().thread_name("tarn:http").enable_all().build()?;
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let gateway = Gateway::new(&settings, &job, program.kafka_token_provider(), false);
        ForeignStreams::for_gateway(&settings, &job, &endpoints).await?.mark(&mut endpoints);
        gateway.deploy(&endpoints);
        if let Some(why) = gateway.endpoints.read().values().find_map(|endpoint| endpoint.line.as_ref().err()) {
            bail!("{why}");
        }
        let mut terminate = signal(SignalKind::terminate())?;
        let listener = http_runtime.spawn(async move { crate::listen(address) }).await??;
        tracing::info!("serving job {job:?} at {}", listener.local_addr()?);
        let exit = Exit::default();
        let (probed, measured, leaving) = (gateway.clone(), gateway.clone(), exit.clone());
        let ready = async move || {
            let is_ready = probed.is_ready() && !leaving.has_begun();
            monitor::probe(is_ready, "the gateway has not found the job's streams yet, or is leaving")
        };
        let lost = async || {
            let error = format!("a gateway has only POST {PATH_PREFIX}NAME, and GET /metrics, /healthz and /readyz");
            (StatusCode::NOT_FOUND, [(header::CONTENT_TYPE, "application/json")], error_json(&error))
        };
        let routes = Router::new()
            .route("/metrics", get(async move || metrics::of_gateway(&measured)))
            .route("/healthz", get(async || monitor::probe(true, "")))
            .route("/readyz", get(ready))
            .fallback(lost);
        http_runtime.spawn(serve_callers(listener, routes, &settings.security, https, Some(gateway), exit.clone()));
        terminate.recv().await;
        exit.leave(LEAVING).await;
        Ok(())
    })
}
