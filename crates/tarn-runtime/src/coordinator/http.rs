//! A coordinator's HTTP.

use super::{Note, Process};
use crate::settings::Settings;
use crate::threads::die;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

/// Where others find the HTTP that is served at `bound`.
pub(super) fn advertised(settings: &Settings, bound: SocketAddr) -> String {
    match settings.advertise.as_ref().filter(|_| bound.ip().is_unspecified()) {
        Some(advertised) => format!("{}:{}", advertised.host, bound.port()),
        None => bound.to_string(),
    }
}

pub(super) async fn serve(process: Arc<Process>, listener: TcpListener) {
    let routes = Router::new().route("/status", get(status)).with_state(process);
    axum::serve(listener, routes).await.unwrap_or_else(|error| die(error));
}

/// A spare refuses, and says where the leader is if it knows.
async fn status(State(process): State<Arc<Process>>) -> Response {
    let (reply, answer) = oneshot::channel();
    let _ = process.notes.send(Note::Status(reply)).await;
    let leader = match answer.await {
        Ok(Ok(status)) => return Json(status).into_response(),
        Ok(Err(leader)) => process.notices.borrow().iter().find(|n| n.id == leader).and_then(|n| n.http.clone()),
        Err(_) => None,
    };
    let body = json!({ "error": "this coordinator is a spare; ask the leader", "leader": leader });
    (StatusCode::SERVICE_UNAVAILABLE, Json(body)).into_response()
}
