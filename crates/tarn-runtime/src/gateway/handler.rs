//! `POST /serve/NAME`.

use super::line::{Line, Request};
use super::{Gateway, PATH_PREFIX};
use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::response::Response;
use std::time::Duration;
use tarn_connectors::transport::listener::Ticket;
use tarn_plan::endpoint::messages::{Identity, Verdict, error_json};
use tarn_plan::endpoint::{DEADLINE_MAX, Served};
use tokio::time::{Instant, timeout};

/// The largest body of a request. It leaves room in the megabyte that Kafka takes by default.
const REQUEST_BYTES_MAX: usize = 256 << 10;

/// With this a caller chooses a deadline of its own.
const DEADLINE_HEADER: HeaderName = HeaderName::from_static("tarn-deadline");
/// Marks the fallback, and says whether the job is sure to get the request.
const FALLBACK_HEADER: HeaderName = HeaderName::from_static("tarn-fallback");
/// Marks an answer that the job had given before.
const REPEATED_HEADER: HeaderName = HeaderName::from_static("tarn-repeated");

/// The room that a request takes beside its body.
const OVERHEAD_BYTES: usize = 256;

/// A request that is not appended.
struct Refusal(StatusCode, String);

impl Refusal {
    fn overloaded(why: &str) -> Refusal {
        Refusal(StatusCode::TOO_MANY_REQUESTS, why.to_owned())
    }

    fn invalid(why: String) -> Refusal {
        Refusal(StatusCode::BAD_REQUEST, why)
    }

    /// With its outcome, for the metrics.
    fn into_response(self) -> (&'static str, Response) {
        let response = json(self.0, error_json(&self.1));
        match self.0 {
            StatusCode::TOO_MANY_REQUESTS => ("overloaded", with_header(response, header::RETRY_AFTER, "1")),
            _ => (Verdict::Invalid.into(), response),
        }
    }
}

pub async fn serve(gateway: &Gateway, request: axum::extract::Request) -> Response {
    let (began, (head, body)) = (Instant::now(), request.into_parts());
    let name = head.uri.path()[PATH_PREFIX.len()..].trim_end_matches('/');
    let Some(endpoint) = gateway.endpoints.read().get(name).cloned() else {
        let names = Vec::from_iter(gateway.endpoints.read().keys().cloned());
        let error = format!("job {:?} has no endpoint {name:?}; it serves {names:?}", gateway.job);
        return json(StatusCode::NOT_FOUND, error_json(&error));
    };
    if head.method != Method::POST {
        let error = format!("{} is not allowed here; POST the request as a JSON object", head.method);
        return with_header(json(StatusCode::METHOD_NOT_ALLOWED, error_json(&error)), header::ALLOW, "POST");
    }
    let line = match &endpoint.line {
        Ok(line) => line,
        Err(why) => return json(StatusCode::FORBIDDEN, error_json(why)),
    };
    let (outcome, response) = answer(&endpoint.served, line, &head, body).await.unwrap_or_else(Refusal::into_response);
    line.count(outcome, began.elapsed());
    response
}

async fn answer(served: &Served, line: &Line, head: &Parts, body: Body) -> Result<(&'static str, Response), Refusal> {
    // Some connections stay free, so that there is room to refuse.
    let callers_max = head.extensions.get().map_or(usize::MAX, Ticket::expect_crowd) / 4 * 3;
    let received = crate::http::body::receive(body, REQUEST_BYTES_MAX, &line.room, OVERHEAD_BYTES).await;
    let (body, room) = received.map_err(|refusal| Refusal(refusal.0, refusal.1))?;
    let deadline = head.headers.get(DEADLINE_HEADER).map_or(Ok(served.deadline), parse_deadline)?;
    let identity = Identity::of(&body, &served.id_field, &served.order).map_err(Refusal::invalid)?;
    let (id, request) = (identity.id.clone(), Request { identity, body, _room: room });
    // One caller's short deadline must not make the job look overloaded to the rest.
    let mut call = line.call(request, deadline.max(served.deadline), callers_max).map_err(Refusal::overloaded)?;
    let Ok(Ok((verdict, body))) = timeout(deadline, &mut call.reply).await else {
        return Ok(("fallback", fallback(served, &id, call.is_stored())));
    };
    let response = json(StatusCode::from_u16(verdict.status()).expect("it is a status"), body);
    let is_repeated = verdict == Verdict::Repeated;
    Ok((verdict.into(), if is_repeated { with_header(response, REPEATED_HEADER, "true") } else { response }))
}

fn parse_deadline(given: &HeaderValue) -> Result<Duration, Refusal> {
    let deadline = given.to_str().ok().and_then(|text| humantime::parse_duration(text).ok());
    deadline.filter(|deadline| *deadline <= DEADLINE_MAX).ok_or_else(|| {
        Refusal::invalid(format!("Tarn-Deadline is {given:?}; it must be a time such as 250ms, up to {DEADLINE_MAX:?}"))
    })
}

fn fallback(served: &Served, id: &str, is_stored: bool) -> Response {
    let response = json(StatusCode::OK, served.fallback_for(id).to_string());
    with_header(response, FALLBACK_HEADER, if is_stored { "stored" } else { "unconfirmed" })
}

fn json(status: StatusCode, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    with_header(response, header::CONTENT_TYPE, "application/json")
}

fn with_header(mut response: Response, name: HeaderName, value: &'static str) -> Response {
    response.headers_mut().insert(name, HeaderValue::from_static(value));
    response
}
