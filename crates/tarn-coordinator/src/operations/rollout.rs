//! Does for a [rollout](tarn_runtime::admission::rollout) what `tarn upgrade` does for an operator, through the same routes.

use crate::Process;
use crate::status::http::admin_routes;
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde_json::Value;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

const ASK_INTERVAL: Duration = Duration::from_millis(100);
const FIRST_PATH: &str = "/admin/upgrade";

/// Asks this coordinator for the upgrade, and begins anew after any refusal. A spare may yet come to lead, and a new
/// process that was refused may come back.
pub(super) async fn keep_asking(process: &Arc<Process>) -> Infallible {
    let routes = TowerToHyperService::new(Router::new().nest("/admin", admin_routes()).with_state(process.clone()));
    let (mut path, mut told) = (FIRST_PATH.to_owned(), String::new());
    loop {
        let Ok(response) = routes.call(Request::post(path).body(Body::empty()).expect("it is a path")).await;
        let body = to_bytes(response.into_body(), usize::MAX).await.expect("the answer is in memory");
        let answer: Value = serde_json::from_slice(&body).expect("these routes answer in JSON");
        let news = answer["message"].as_str().or(answer["error"].as_str()).unwrap_or_default();
        if news != told {
            tracing::info!("a new version is rolling out: {news}");
            told = news.to_owned();
        }
        path = answer["again"].as_str().unwrap_or(FIRST_PATH).to_owned();
        tokio::time::sleep(ASK_INTERVAL).await;
    }
}
