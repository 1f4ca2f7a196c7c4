//! Every route that changes the job. The launcher decides how many workers there are, and passes on the rest.

use super::{Api, Problem};
use crate::commands::counted;
use crate::run::remove_retired;
use axum::body::Bytes;
use axum::extract::rejection::PathRejection;
use axum::extract::{OriginalUri, Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use std::sync::Arc;
use tarn_runtime::status::{Answer, JobState};

/// Far more than one machine has a use for.
const WORKERS_MAX: u32 = 1000;

const NO_ORDER: &str = "`tarn run` starts the new processes itself; name the new binary after --, or a --parallelism";

type Outcome = Result<(StatusCode, Json<Answer>), Problem>;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/scale/{workers}", post(scale))
        .route("/checkpoint", post(pass_on))
        .route("/state/set", post(pass_on_with_body))
        .route("/erase", post(erase))
        .route("/models/upload/{sha256}/{offset}", post(pass_on_with_body))
        .route("/models/set", post(pass_on_with_body))
        .route("/savepoint/pin", post(pin))
        .route("/savepoint/hold/{milliseconds}/{takes_answers}", post(pass_on))
        .route("/stop", post(end))
        .route("/upgrade", post(async || Problem::bad_request(NO_ORDER)))
        .route("/launch/{order}", post(launch))
        .route("/launcher", post(async || StatusCode::NO_CONTENT))
        .route("/cancel", post(end))
        .route("/recover", post(pass_on))
        .route("/recover/{consent}", post(pass_on))
        .route("/drain/{worker}", post(drain))
}

async fn pass_on(api: State<Arc<Api>>, uri: OriginalUri) -> Outcome {
    pass_on_with_body(api, uri, Bytes::new()).await
}

async fn pass_on_with_body(State(api): State<Arc<Api>>, OriginalUri(uri): OriginalUri, body: Bytes) -> Outcome {
    respond(api.leader.post(uri.path_and_query().map_or("", |path| path.as_str()), body).await?)
}

/// No worker will clear the folder of one that has been retired.
async fn erase(State(api): State<Arc<Api>>, uri: OriginalUri, body: Bytes) -> Outcome {
    let (has_begun, answer) = (uri.query().is_some(), pass_on_with_body(State(api.clone()), uri, body).await?);
    if has_begun {
        let wanted = *api.deployment.borrow().workers.borrow();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || remove_retired(&api.dir, wanted)).await {
            let why = format!("cannot remove the folder of a worker that has been retired: {error}");
            return Err(Problem::new(StatusCode::INTERNAL_SERVER_ERROR, why));
        }
    }
    Ok(answer)
}

async fn pin(State(api): State<Arc<Api>>, OriginalUri(uri): OriginalUri) -> Result<Json<serde_json::Value>, Problem> {
    Ok(Json(api.leader.post(uri.path(), Default::default()).await?))
}

/// A caller that is told to ask again must still find the launcher there.
async fn end(State(api): State<Arc<Api>>, uri: OriginalUri) -> Outcome {
    let ending = api.deployment.borrow().ending.clone();
    ending.set_awaited(true);
    let outcome = pass_on_end(api, uri).await;
    ending.set_awaited(match &outcome {
        Ok((_, answer)) => !answer.done,
        Err(problem) => problem.status == StatusCode::SERVICE_UNAVAILABLE,
    });
    outcome
}

/// The launcher must know of the end before the caller does, since the coordinators could die at any moment after.
async fn pass_on_end(api: Arc<Api>, uri: OriginalUri) -> Outcome {
    let ending = api.deployment.borrow().ending.clone();
    let (code, answer) = pass_on(State(api.clone()), uri).await?;
    if answer.done && !ending.is_known() {
        let status = api.leader.status().await;
        if ending.note(status.state).is_none() && !status.coordinators.iter().any(|it| it.leader) {
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "no coordinator leads"));
        }
    }
    Ok((code, answer))
}

async fn drain(State(api): State<Arc<Api>>, name: Result<Path<String>, PathRejection>, uri: OriginalUri) -> Outcome {
    let Path(name) = name?;
    let answer = pass_on(State(api.clone()), uri).await?;
    api.leader.note_drained(&name);
    Ok(answer)
}

async fn launch(State(api): State<Arc<Api>>, order: Result<Path<u64>, PathRejection>) -> Outcome {
    respond(api.upgrades.ask(order?.0).map_err(|why| Problem::new(StatusCode::CONFLICT, why))?)
}

async fn scale(State(api): State<Arc<Api>>, count: Result<Path<u32>, PathRejection>) -> Outcome {
    let (Path(count), least) = (count?, api.tolerate + 1);
    if !(least..=WORKERS_MAX).contains(&count) {
        let why =
            format!("with tolerate = {} there must be {least} to {WORKERS_MAX} workers, not {count}", api.tolerate);
        return Err(Problem::bad_request(why));
    }
    api.deployment.borrow().workers.send_if_modified(|wanted| *wanted > 0 && std::mem::replace(wanted, count) != count);
    // A drained worker takes no task until it is restarted, so the job would never have that many.
    api.leader.end_drained(count);
    let status = api.leader.status().await;
    let has_settled = status.state == JobState::Running && !status.workers.iter().any(|worker| worker.leaving);
    let (members, up) = (status.workers.len(), api.leader.workers_up());
    let done = has_settled && up == count as usize && members == up;
    respond(Answer { done, message: format!("the job has {}", counted(members, "worker")), again: None })
}

fn respond(answer: Answer) -> Outcome {
    Ok((if answer.done { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(answer)))
}
