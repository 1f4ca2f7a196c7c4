//! The answers for those who watch a job, which its processes and the launcher serve alike. See `docs/monitoring.md`.

pub mod console;
#[doc(hidden)]
pub mod counters;
pub mod metrics;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};

/// The answer of `/healthz` or `/readyz`.
pub fn probe(is_well: bool, otherwise: &str) -> Response {
    if is_well {
        return "ok\n".into_response();
    }
    (StatusCode::SERVICE_UNAVAILABLE, Json(serde_json::json!({ "error": otherwise }))).into_response()
}
