//! A coordinator's HTTP, on a thread of its own.

use crate::operations::admin::{Outcome, Request};
use crate::operations::recover::{self, Case};
use crate::operations::{edit, models, query, savepoint};
use crate::{Note, Process, Reply};
use axum::body::Bytes;
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::map_response_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde_json::json;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::retry;
use tarn_plan::edit::EditRequest;
use tarn_plan::models::Digest;
use tarn_protocol::coordinator::Ending;
use tarn_protocol::{CoordinatorId, Epoch, JobPhase, Tick};
use tarn_runtime::continuity::input_check;
use tarn_runtime::http::{COORDINATORS_HEADER, MaySeeKeys};
use tarn_runtime::monitor::{self, console, metrics};
use tarn_runtime::net::Notice;
use tarn_runtime::settings::Settings;
use tarn_runtime::status::{History, Status};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::time::timeout;

const PROBE_PATIENCE: Duration = Duration::from_secs(5);

/// Where others find the HTTP that is served at `bound`.
pub(crate) fn advertised(settings: &Settings, bound: SocketAddr) -> String {
    match settings.advertise.as_ref().filter(|_| bound.ip().is_unspecified()) {
        Some(advertised) => format!("{}:{}", advertised.host, bound.port()),
        None => bound.to_string(),
    }
}

pub(crate) async fn serve(process: Arc<Process>, listener: TcpListener) {
    let routes = Router::new()
        .route("/status", get(status))
        .route("/history", get(history))
        .route("/state", post(state))
        .route("/metrics", get(job_metrics))
        .route("/healthz", get(healthz))
        .route("/readyz", get(readyz))
        .nest("/admin", admin_routes())
        .merge(console::routes())
        .layer(map_response_with_state(process.clone(), name_coordinators))
        .with_state(process.clone());
    tarn_runtime::http::serve(listener, routes, &process.job.settings.security).await;
}

/// So that a command can go on at another when it loses this one.
async fn name_coordinators(State(process): State<Arc<Process>>, response: Response) -> Response {
    let is_loopback = |address: &str| address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback());
    let machine_of = |notice: &Notice| notice.address.rsplit_once(':').map(|(machine, _)| machine.to_owned());
    // Another machine's loopback address may be another job's here.
    let address_of = |notice: &Notice| {
        notice.http.clone().filter(|http| !is_loopback(http) || machine_of(notice) == machine_of(&process.me))
    };
    let addresses = BTreeSet::from_iter(process.notices.borrow().iter().chain([&process.me]).filter_map(address_of));
    let list = Vec::from_iter(addresses).join(",");
    (HeaderValue::try_from(list).ok().map(|list| [(COORDINATORS_HEADER, list)]), response).into_response()
}

/// A spare's refusal, which says where the leader is if it knows.
struct Spare {
    leader: Option<String>,
    knows_job: bool,
    is_in_doubt: bool,
}

impl IntoResponse for Spare {
    fn into_response(self) -> Response {
        let error = match self.is_in_doubt {
            true => {
                "this coordinator hears neither the control store nor most workers, and may no longer lead; ask another"
            }
            false => "this coordinator is a spare; ask the leader",
        };
        let body = json!({ "error": error, "leader": self.leader, "warnings": retry::warnings() });
        (StatusCode::SERVICE_UNAVAILABLE, Json(body)).into_response()
    }
}

async fn ask<T>(process: &Process, note: impl FnOnce(Reply<T>) -> Note) -> Result<T, Spare> {
    let (reply, answer) = oneshot::channel();
    let _ = process.notes.send(note(reply)).await;
    answer.await.unwrap_or(Err(CoordinatorId::default())).map_err(|leader| {
        let (notices, is_in_doubt) = (process.notices.borrow(), leader == process.me.id);
        let notice = notices.iter().find(|notice| notice.id == leader && !is_in_doubt);
        Spare {
            leader: notice.and_then(|it| it.http.clone()),
            knows_job: leader != CoordinatorId::default(),
            is_in_doubt,
        }
    })
}

async fn status(
    State(process): State<Arc<Process>>,
    may: Option<Extension<MaySeeKeys>>,
) -> Result<Json<Status>, Spare> {
    Ok(Json(ask(&process, Note::View).await?.status(&process).for_caller(may.map(|it| it.0))))
}

async fn history(State(process): State<Arc<Process>>) -> Result<Json<History>, Spare> {
    Ok(Json(ask(&process, Note::History).await?.history(&process.job)))
}

/// A POST, so that it needs the admin token, and so that keys stay out of URLs and the logs of proxies.
async fn state(State(process): State<Arc<Process>>, body: Bytes) -> Result<Response, Spare> {
    ask(&process, Note::Leads).await?;
    let malformed =
        |error| (StatusCode::BAD_REQUEST, format!(r#"the body is not {{"stage": NAME, "key": KEY}}: {error}"#));
    let body = tarn_connectors::without_byte_order_mark(&body);
    let answer = async { query::answer(&process, serde_json::from_slice(body).map_err(malformed)?).await };
    Ok(answer.await.map_or_else(|(code, error)| problem(code, error), |answer| Json(answer).into_response()))
}

async fn job_metrics(State(process): State<Arc<Process>>) -> Response {
    ask(&process, Note::View).await.map_or_else(|_| metrics::of_spare(), |view| metrics::of_job(&view.status(&process)))
}

async fn healthz(State(process): State<Arc<Process>>) -> Response {
    let answer = timeout(PROBE_PATIENCE, ask(&process, Note::History)).await;
    monitor::probe(answer.is_ok(), "the thread that issues ticks does not answer")
}

/// A spare is ready too, or a rolling restart would wait for it for ever.
async fn readyz(State(process): State<Arc<Process>>) -> Response {
    // Until then the old coordinators must not be removed, since they take the job back if this version fails.
    let is_reshaping = process.led.borrow().as_ref().is_some_and(|it| it.progress.phase == JobPhase::Reshaping);
    if is_reshaping && process.job.settings.rollout {
        return monitor::probe(false, "this version has yet to take on the job's state");
    }
    let answer = timeout(PROBE_PATIENCE, ask(&process, Note::History)).await;
    let is_ready = matches!(answer, Ok(Ok(_) | Err(Spare { knows_job: true, .. })));
    monitor::probe(is_ready, "this coordinator has yet to read the job's record from the control store")
}

/// Every route that changes anything.
pub(crate) fn admin_routes() -> Router<Arc<Process>> {
    let drain = async |State(process): State<Arc<Process>>, Path(name)| {
        // A worker that has just been sent SIGTERM gets this long to say so. One that takes longer comes second, and leaves
        // as any worker does that has no host to spare.
        tokio::time::sleep((process.job.settings.silence / 2).min(Duration::from_secs(1))).await;
        administer(process, Request::Drain(name)).await
    };
    Router::new()
        .route("/checkpoint", post(checkpoint))
        .route("/state/set", post(|process, query, body| edit(process, query, body, EditRequest::Set)))
        .route("/erase", post(|process, query, body| edit(process, query, body, EditRequest::Erase)))
        .route("/models/upload/{sha256}/{offset}", post(upload_model))
        .route("/models/set", post(set_model))
        .route("/savepoint/pin", post(pin))
        .route("/savepoint/hold/{milliseconds}/{takes_answers}", post(hold))
        .route("/stop", post(stop))
        .route("/upgrade", post(upgrade))
        .route("/upgrade/{from}", post(upgrade))
        .route("/revert", post(async |State(process)| administer(process, Request::Revert).await))
        .route("/revert/{from}/{logic}", post(revert))
        .route("/cancel", post(async |State(process)| administer(process, Request::End(Ending::Cancel)).await))
        .route("/drain/{worker}", post(drain))
        .route("/recover", post(async |State(process)| recover(process, None).await))
        .route("/recover/{consent}", post(consent))
}

async fn edit<T: serde::de::DeserializeOwned>(
    State(process): State<Arc<Process>>,
    RawQuery(query): RawQuery,
    body: Bytes,
    request: fn(T) -> EditRequest,
) -> Result<Response, Spare> {
    ask(&process, Note::Leads).await?;
    Ok(match serde_json::from_slice(tarn_connectors::without_byte_order_mark(&body)).map(request) {
        Ok(request) => respond(edit::answer(&process, request, query.as_deref()).await),
        Err(error) => problem(StatusCode::BAD_REQUEST, format!("the body does not describe an edit: {error}")),
    })
}

async fn upload_model(
    State(process): State<Arc<Process>>,
    Path((digest, offset)): Path<(Digest, usize)>,
    part: Bytes,
) -> Result<Response, Spare> {
    ask(&process, Note::Leads).await?;
    Ok(respond(models::upload(&process, digest, offset, &part)))
}

async fn set_model(State(process): State<Arc<Process>>, body: Bytes) -> Result<Response, Spare> {
    ask(&process, Note::Leads).await?;
    Ok(match serde_json::from_slice(tarn_connectors::without_byte_order_mark(&body)) {
        Ok(request) => respond(models::answer(&process, request)),
        Err(error) => problem(StatusCode::BAD_REQUEST, format!("the body does not name a model and a file: {error}")),
    })
}

async fn consent(State(process): State<Arc<Process>>, Path(id): Path<String>) -> Response {
    match u64::from_str_radix(&id, 16) {
        Ok(id) => recover(process, Some(id)).await,
        Err(_) => problem(StatusCode::BAD_REQUEST, format!("{id:?} is not from an answer of /admin/recover")),
    }
}

async fn recover(process: Arc<Process>, consent: Option<u64>) -> Response {
    let (record, instance) = match ask(&process, |reply| Note::Recover(consent, reply)).await {
        Ok(Case::Open(case)) => *case,
        Ok(Case::Settled(outcome)) => return respond(outcome),
        Err(spare) => return spare.into_response(),
    };
    match recover::assess(&process, &instance, &record).await {
        Ok(waiver) if consent == Some(waiver.id) => {
            tracing::warn!("an operator has consented to this: {}", recover::propose(&waiver).message);
            let waiver = recover::abridge(waiver, &record, process.clock.unix_us() / 1000);
            administer(process, Request::Waive(record.assignment.rollback, waiver.into())).await
        }
        Ok(_) if consent.is_some() => problem(
            StatusCode::CONFLICT,
            "the failure or the losses are no longer those that were shown; run `tarn recover` again".into(),
        ),
        assessed => respond(assessed.map(|waiver| recover::propose(&waiver))),
    }
}

async fn stop(State(process): State<Arc<Process>>, RawQuery(query): RawQuery) -> Response {
    match query.as_deref() {
        Some("verify=false") => administer(process, Request::End(Ending::Stop)).await,
        None | Some("verify=true") => administer(process, Request::End(Ending::VerifiedStop)).await,
        Some(query) => problem(
            StatusCode::BAD_REQUEST,
            format!("a stop takes verify=true, verify=false or nothing, not {query:?}"),
        ),
    }
}

async fn checkpoint(State(process): State<Arc<Process>>, query: RawQuery) -> Response {
    administer_after(process, query, Request::Checkpoint).await
}

async fn pin(State(process): State<Arc<Process>>) -> Result<Response, Spare> {
    ask(&process, Note::Leads).await?;
    let record = process.led.borrow().clone().ok_or(Spare { leader: None, knows_job: true, is_in_doubt: false })?;
    Ok(match savepoint::pin(&process, &record).await.map_err(input_check::sort) {
        Ok(pinned) => Json(pinned).into_response(),
        Err(tarn_connectors::Error::Unavailable(why)) => problem(StatusCode::SERVICE_UNAVAILABLE, why),
        Err(error) => problem(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
    })
}

/// The leader times the hold, since the caller may be slow or far away.
async fn hold(State(process): State<Arc<Process>>, Path((milliseconds, takes_answers)): Path<(u16, bool)>) -> Response {
    let time = Duration::from_millis(milliseconds.into());
    match ask(&process, |reply| Note::Admin(Request::HoldInput(time, takes_answers), reply)).await {
        Ok(Ok(answer)) if answer.done => tokio::time::sleep(time).await,
        other => return other.map_or_else(Spare::into_response, respond),
    }
    administer(process, Request::EndHold(takes_answers)).await
}

async fn upgrade(State(process): State<Arc<Process>>, from: Option<Path<u32>>, query: RawQuery) -> Response {
    administer_after(process, query, |after| Request::Upgrade(from.map(|Path(from)| Epoch(from)), after, None)).await
}

async fn revert(
    State(process): State<Arc<Process>>,
    Path((from, logic)): Path<(u32, u64)>,
    query: RawQuery,
) -> Response {
    administer_after(process, query, |after| Request::Upgrade(Some(Epoch(from)), after, Some(logic))).await
}

/// For a request that waits for a checkpoint after the tick in its query.
async fn administer_after(
    process: Arc<Process>,
    RawQuery(query): RawQuery,
    request: impl FnOnce(Option<Tick>) -> Request,
) -> Response {
    match query.map(|query| query.strip_prefix("after=").and_then(Tick::parse).ok_or(query)).transpose() {
        Ok(after) => administer(process, request(after)).await,
        Err(query) => {
            problem(StatusCode::BAD_REQUEST, format!("{query:?} is not from an earlier answer; leave it out"))
        }
    }
}

async fn administer(process: Arc<Process>, request: Request) -> Response {
    ask(&process, |reply| Note::Admin(request, reply)).await.map_or_else(Spare::into_response, respond)
}

fn respond(outcome: Outcome) -> Response {
    match outcome {
        Ok(answer) => (if answer.done { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(answer)).into_response(),
        Err((code, error)) => problem(code, error),
    }
}

fn problem(code: StatusCode, error: String) -> Response {
    (code, Json(json!({ "error": error }))).into_response()
}
