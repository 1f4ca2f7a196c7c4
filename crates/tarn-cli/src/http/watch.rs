//! What a coordinator serves for those who watch a job, at an address that outlives any one of them.

use super::{Api, Problem};
use axum::body::Bytes;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::value::RawValue;
use std::sync::Arc;
use tarn_runtime::monitor::{self, console, metrics};
use tarn_runtime::status::JobState;

pub fn routes(kill_button: bool) -> Router<Arc<Api>> {
    let routes = console::routes()
        .route("/history", get(history))
        .route("/state", post(state))
        .route("/metrics", get(job_metrics))
        .route("/healthz", get(async || monitor::probe(true, "")))
        .route("/readyz", get(readyz));
    if kill_button { routes.route("/workers/{name}/kill", post(kill)) } else { routes }
}

async fn history(State(api): State<Arc<Api>>) -> Result<Response, Problem> {
    let leaderless = || Problem::new(StatusCode::SERVICE_UNAVAILABLE, "no coordinator leads; try again in a moment");
    let body = api.leader.history().await.ok_or_else(leaderless)?;
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

async fn state(State(api): State<Arc<Api>>, body: Bytes) -> Result<Json<Box<RawValue>>, Problem> {
    Ok(Json(api.leader.post("/state", body).await?))
}

async fn job_metrics(State(api): State<Arc<Api>>) -> Response {
    metrics::of_launcher(&api.leader.status().await, &api.gateway)
}

async fn readyz(State(api): State<Arc<Api>>) -> Response {
    let state = api.leader.status().await.state;
    if state == JobState::Running && !api.gateway.is_ready() {
        return monitor::probe(false, "the gateway has not found the job's streams yet");
    }
    monitor::probe(matches!(state, JobState::Running | JobState::Recovering), &format!("the job's state is {state}"))
}

async fn kill(State(api): State<Arc<Api>>, name: Result<Path<String>, PathRejection>) -> Result<&'static str, Problem> {
    let Path(name) = name?;
    let pid = api.leader.worker_pid(&name).and_then(|pid| Pid::from_raw(pid as i32));
    let killed = pid.and_then(|pid| kill_process(pid, Signal::KILL).ok());
    let absent = || Problem::new(StatusCode::NOT_FOUND, format!("no worker called {name:?} is up; /status lists them"));
    killed.map(|()| "killed\n").ok_or_else(absent)
}
