//! What every HTTP request must pass before it reaches a route, as `docs/security.md` describes it.
//!
//! It goes by the method and not the path, so a new route is protected without anyone remembering to. Only the
//! serve token goes by the path, which it is confined to.

use crate::gateway::PATH_PREFIX;
use crate::settings::{Secret, Security};
use axum::Json;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use std::net::IpAddr;
use subtle::ConstantTimeEq;
use tarn_connectors::transport::listener::Ticket;
use tarn_connectors::transport::users::{self, User};
use tokio::net::TcpStream;

/// They say only yes or no, and what calls them often cannot send a token.
const PROBES: [&str; 2] = ["/healthz", "/readyz"];

/// Marks a `GET` whose caller may see state, and so may be told of keys.
#[derive(Clone, Copy)]
pub struct MaySeeKeys(());

/// The user behind a connection, if that alone is a reason to turn its requests away. With tokens, only they count.
pub(crate) fn stranger(security: &Security, tcp: &TcpStream) -> std::io::Result<Option<User>> {
    if security.admin_token.is_some() || security.insecure { Ok(None) } else { users::foreign_caller(tcp) }
}

/// Gives the request to `route`, unless it is turned away.
pub(crate) async fn guard<F: Future<Output = Response>>(
    security: &Security,
    stranger: Option<User>,
    mut request: Request,
    route: impl FnOnce(Request) -> F,
) -> Response {
    let is_probe = request.method().is_safe() && PROBES.contains(&request.uri().path());
    let admitted = match stranger {
        Some(user) => Err(Refusal::User(user.0)),
        None => admit(security, request.method(), request.uri().path(), request.headers()),
    };
    let mut response = match admitted {
        Err(refusal) if !is_probe => refusal.into_response(),
        // Its connection is still a stranger's, which must not be kept for a request that the deadline would cut short.
        Err(_) => ([(header::CONNECTION, "close")], route(request).await).into_response(),
        Ok(()) => {
            request.extensions().get().inspect(|ticket| Ticket::trust(ticket));
            if request.method().is_safe() && admit(security, &Method::POST, "/state", request.headers()).is_ok() {
                request.extensions_mut().insert(MaySeeKeys(()));
            }
            route(request).await
        }
    };
    // A page that framed the console could have its buttons pressed.
    response.headers_mut().insert(header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
    response
}

/// Why a request is turned away.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("a web page from another origin may not use this API")]
    Origin,
    #[error("without a token, Tarn answers only to localhost or an IP address; use one, or give it --admin-token")]
    Host,
    #[error("without a token, a job answers only to its own user, and not to user {0}; give it --admin-token")]
    User(u32),
    #[error("this needs a valid token; give --token, set TARN_TOKEN, or send `Authorization: Bearer TOKEN`")]
    Token,
    #[error("the read token can neither change anything nor see state; use the admin token")]
    ReadOnly,
    #[error("the serve token allows only POST /serve/NAME; use the read token or the admin token")]
    ServeOnly,
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let body = Json(serde_json::json!({ "error": self.to_string() }));
        match self {
            // This makes a browser ask for a password, which lets it load the console.
            Refusal::Token => {
                (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Basic realm=\"Tarn\"")], body).into_response()
            }
            _ => (StatusCode::FORBIDDEN, body).into_response(),
        }
    }
}

pub(crate) fn admit(security: &Security, method: &Method, path: &str, headers: &HeaderMap) -> Result<(), Refusal> {
    let text = |name| headers.get(name).map(|value: &HeaderValue| value.to_str().unwrap_or_default());
    let host = text(header::HOST);
    // A browser names the page behind every request that could change something.
    if text(header::ORIGIN).is_some_and(|origin| !is_same_origin(origin, host)) {
        return Err(Refusal::Origin);
    }
    if security.admin_token.is_none() {
        // A page whose own name has been pointed at this address has the same origin, but still bears that name.
        let is_rebound = !security.insecure && host.is_some_and(|host| !cannot_be_rebound(host));
        return if is_rebound { Err(Refusal::Host) } else { Ok(()) };
    }
    let shown = text(header::AUTHORIZATION).and_then(token_in).ok_or(Refusal::Token)?;
    let is =
        |token: &Option<Secret>| token.as_ref().is_some_and(|token| token.reveal().as_bytes().ct_eq(&shown).into());
    match (is(&security.admin_token), is(&security.read_token)) {
        (true, _) => Ok(()),
        (_, true) if method.is_safe() => Ok(()),
        (_, true) => Err(Refusal::ReadOnly),
        _ if is(&security.serve_token) => path.starts_with(PATH_PREFIX).then_some(()).ok_or(Refusal::ServeOnly),
        _ => Err(Refusal::Token),
    }
}

/// The scheme is not compared, since a proxy in front may add TLS.
fn is_same_origin(origin: &str, host: Option<&str>) -> bool {
    origin.split_once("://").zip(host).is_some_and(|((_, origin), host)| origin.eq_ignore_ascii_case(host))
}

fn cannot_be_rebound(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.eq_ignore_ascii_case("localhost") || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

/// A bearer token, or the password of basic authentication, whoever the user is.
fn token_in(authorization: &str) -> Option<Vec<u8>> {
    let (scheme, credentials) = authorization.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(credentials.trim().into());
    }
    let pair = BASE64_STANDARD.decode(credentials.trim()).ok().filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    pair.splitn(2, |byte| *byte == b':').nth(1).map(<[u8]>::to_vec)
}
